package io.purgedb.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.StringNode;

/** One node of a {@link TestCluster}: its process, directory and HTTP endpoint. */
public final class TestNode {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
  private static final String AUTHORIZATION =
      "Basic "
          + Base64.getEncoder()
              .encodeToString((Launcher.USER + ":" + Launcher.PASSWORD).getBytes(UTF_8));

  private final Path directory;
  private final int httpPort;
  private final HttpClient client;
  private @Nullable ProcessHandle process;
  private boolean isPaused;

  TestNode(Path directory, int httpPort, HttpClient client) {
    this.directory = directory;
    this.httpPort = httpPort;
    this.client = client;
  }

  /** Returns the directory that holds {@code node.yaml}, {@code pid} and {@code data/}. */
  public Path getDirectory() {
    return directory;
  }

  public String getUrl() {
    return "http://127.0.0.1:" + httpPort;
  }

  public boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** Sends SIGKILL and waits for the process to exit. */
  public void killProcess() {
    assertThat(isRunning()).as("%s is running", this).isTrue();
    process.destroyForcibly();
    Polling.waitUntil("the exit of " + this, process::isAlive, isAlive -> !isAlive);
    process = null;
    isPaused = false;
  }

  /** Starts {@code bin/purgedb server}, without waiting for the node to serve. */
  public void startProcess() {
    assertThat(isRunning()).as("%s is running", this).isFalse();
    List<String> arguments =
        List.of("server", "--config", directory.resolve("node.yaml").toString());
    process = Launcher.startCommand(getLogFile(), arguments).toHandle();
  }

  public void pauseProcess() {
    sendSignal("STOP");
    isPaused = true;
  }

  public void resumeProcess() {
    sendSignal("CONT");
    isPaused = false;
  }

  /** Waits until {@code /_up} answers 200. */
  public void waitUntilUp() {
    Polling.waitUntil(
        this + " to serve",
        () -> sendToRunningNode("GET", "/_up", null),
        reply -> reply.status() == 200);
  }

  /** Sends one request. {@code body} is serialized as JSON. */
  public Reply sendRequest(String method, String path, @Nullable Object body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(getUrl() + path))
            .header("Authorization", AUTHORIZATION)
            .header("Content-Type", "application/json")
            .timeout(REQUEST_TIMEOUT)
            .method(
                method,
                body == null
                    ? BodyPublishers.noBody()
                    : BodyPublishers.ofByteArray(JsonMapper.shared().writeValueAsBytes(body)))
            .build();
    String description = method + " " + path + " via " + this;
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        .orTimeout(2 * REQUEST_TIMEOUT.toSeconds(), SECONDS)
        .handle(
            (response, failure) ->
                failure == null
                    ? new Reply(
                        description,
                        response.statusCode(),
                        JsonMapper.shared().readTree(response.body()))
                    : new Reply(
                        description, Reply.NO_RESPONSE, StringNode.valueOf(failure.toString())))
        .join();
  }

  /** Repeats a request until the node gives a verdict, and returns the first verdict. */
  public Reply sendUntilDefinite(String method, String path, @Nullable Object body) {
    return Polling.waitUntil(
        "a status below 500", () -> sendToRunningNode(method, path, body), Reply::isDefinite);
  }

  private Reply sendToRunningNode(String method, String path, @Nullable Object body) {
    assertThat(isRunning())
        .withFailMessage(() -> this + " is not running. Log:\n" + Launcher.readFile(getLogFile()))
        .isTrue();
    return sendRequest(method, path, body);
  }

  /** Takes over the child of {@code devProcess} that has written this node's pid file. */
  void attachProcess(Process devProcess, Path devLogFile) {
    process =
        Polling.waitUntil(
                "the pid file of " + this,
                () -> {
                  assertThat(devProcess.isAlive())
                      .withFailMessage(() -> "dev exited:\n" + Launcher.readFile(devLogFile))
                      .isTrue();
                  String pid = Launcher.readFile(directory.resolve("pid")).strip();
                  return devProcess
                      .descendants()
                      .filter(child -> pid.equals(Long.toString(child.pid())))
                      .toList();
                },
                matches -> !matches.isEmpty())
            .getFirst();
  }

  /** Undoes {@link #killProcess} or {@link #pauseProcess}. Fails if the node exited by itself. */
  void restoreProcess() {
    if (process == null) {
      startProcess();
    } else if (isPaused) {
      resumeProcess();
    }
  }

  private void sendSignal(String signalName) {
    assertThat(isRunning()).as("%s is running", this).isTrue();
    try {
      Process kill =
          new ProcessBuilder("bash", "-c", "kill -" + signalName + " " + process.pid()).start();
      assertThat(kill.onExit().join().exitValue()).as("exit status of kill").isZero();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private Path getLogFile() {
    return directory.resolve("node.log");
  }

  @Override
  public String toString() {
    return directory.getFileName().toString();
  }
}
