package io.purgedb.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One node of a {@link TestCluster}: its process, directory and HTTP endpoint. */
public final class TestNode {

  private final Path directory;
  private final HttpEndpoint endpoint;
  private volatile @Nullable ProcessHandle process;
  private boolean isPaused;

  TestNode(Path directory, int httpPort, HttpClient client) {
    this.directory = directory;
    this.endpoint =
        new HttpEndpoint(client, "http://127.0.0.1:" + httpPort, Launcher.USER, Launcher.PASSWORD);
  }

  /** Returns the directory that holds {@code node.yaml}, {@code pid} and {@code data/}. */
  public Path getDirectory() {
    return directory;
  }

  public String getUrl() {
    return endpoint.getUrl();
  }

  public HttpEndpoint getEndpoint() {
    return endpoint;
  }

  public NodeFiles getFiles() {
    return new NodeFiles(directory);
  }

  /** Returns the disk of a node in a cluster with {@link ClusterOptions#hasLoopDisks}. */
  public LoopDisk getLoopDisk() {
    return new LoopDisk(directory.resolveSibling(this + ".img"), directory.resolve("data"));
  }

  public boolean isRunning() {
    ProcessHandle handle = process;
    return handle != null && handle.isAlive();
  }

  public Duration getCpuTime() {
    return Objects.requireNonNull(process).info().totalCpuDuration().orElseThrow();
  }

  /** Returns the size of the live objects. It pauses the process. */
  public long measureHeapBytes() {
    Path logFile = getDirectory().resolve("heap.log");
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Launcher.startProgram(
            logFile,
            List.of(jcmd, "" + Objects.requireNonNull(process).pid(), "GC.class_histogram"))
        .onExit()
        .join();
    String histogram = Launcher.readFile(logFile).strip();
    return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
  }

  /** Sends SIGKILL and waits for the process to exit. */
  public void killProcess() {
    endProcess(getRunningProcess(), ProcessHandle::destroyForcibly);
  }

  /** Like {@link #killProcess}, for a process that may have exited by itself. */
  public void killProcessIfRunning() {
    ProcessHandle handle = process;
    if (handle != null) {
      endProcess(handle, ProcessHandle::destroyForcibly);
    }
  }

  /** Sends SIGTERM and waits for the process to exit. */
  public void stopProcess() {
    endProcess(getRunningProcess(), ProcessHandle::destroy);
  }

  private void endProcess(ProcessHandle handle, Consumer<ProcessHandle> sendSignal) {
    sendSignal.accept(handle);
    Polling.waitUntil("the exit of " + this, handle::isAlive, isAlive -> !isAlive);
    process = null;
    isPaused = false;
  }

  /** Starts {@code bin/purgedb server}, without waiting for the node to serve. */
  public void startProcess() {
    startProcess(Launcher.getCheckout());
  }

  /** As the other overload, for the checkout or release in {@code home}. */
  public void startProcess(Path home) {
    assertThat(isRunning()).as("%s is running", this).isFalse();
    List<String> arguments =
        List.of("server", "--config", directory.resolve("node.yaml").toString());
    process = Launcher.startCommand(home, getLogFile(), arguments).toHandle();
  }

  /** Runs a command of {@code bin/purgedb} against this node, and returns its output. */
  public String runCommand(int expectedExitCode, String... arguments) {
    Path outputFile = createOutputPath();
    List<String> command = appendUrl(arguments);
    Process child = Launcher.startCommand(outputFile, command);
    try {
      Polling.waitUntil("the exit of " + command, child::isAlive, isAlive -> !isAlive);
    } catch (AssertionError timeout) {
      child.destroyForcibly();
      throw new AssertionError(
          command + " did not exit, and printed:\n" + Launcher.readFile(outputFile), timeout);
    }
    String output = Launcher.readFile(outputFile);
    assertThat(child.exitValue())
        .as("%s printed:%n%s", command, output)
        .isEqualTo(expectedExitCode);
    return output;
  }

  /** Like {@link #runCommand}, without waiting for the command. */
  public Process startCommand(String... arguments) {
    return Launcher.startCommand(createOutputPath(), appendUrl(arguments));
  }

  private Path createOutputPath() {
    return directory.resolveSibling("command-" + UUID.randomUUID() + ".log");
  }

  private List<String> appendUrl(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.add("--url=" + getUrl());
    return command;
  }

  public String readLog() {
    return Launcher.readFile(getLogFile());
  }

  public void pauseProcess() {
    sendSignal("STOP");
    isPaused = true;
  }

  public void resumeProcess() {
    sendSignal("CONT");
    isPaused = false;
  }

  /** Runs {@code action} while the process is paused for 10 ms of every 20 ms. */
  public void halveCpuDuring(Runnable action) {
    // The loop ends when its standard input is closed, and always with SIGCONT.
    String script =
        "while kill -STOP $0; read -t 0.01; kill -CONT $0 || exit; read -t 0.01; (($? > 128)); do :; done";
    Process loop =
        Launcher.startProgram(
            directory.resolveSibling("half-cpu.log"),
            List.of("bash", "-c", script, Long.toString(getRunningProcess().pid())));
    try (OutputStream _ = loop.getOutputStream()) {
      action.run();
      assertThat(loop.isAlive()).as("the signal loop of %s is running", this).isTrue();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    loop.onExit().join();
  }

  /** Copies the data directory while the process is paused. */
  public void saveBackup() {
    pauseProcess();
    getFiles().saveBackup();
    resumeProcess();
  }

  /** Waits until the node answers clients, possibly with 503. */
  public void waitUntilListening() {
    Polling.waitUntil(
        this + " to answer",
        () -> sendToRunningNode("GET", "/", null),
        reply -> reply.status() <= 503);
  }

  /** Like {@link #waitUntilListening}, for a node that may refuse to start. */
  public void waitUntilListeningOrExited() {
    Polling.waitUntil(
        this + " to answer or exit",
        () -> sendRequest("GET", "/", null),
        reply -> reply.status() <= 503 || !isRunning());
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
    return endpoint.sendRequest(method, path, body);
  }

  /** Repeats a request until the node gives a verdict, and returns the first verdict. */
  public Reply sendUntilDefinite(String method, String path, @Nullable Object body) {
    return Polling.waitUntil(
        "a status below 500", () -> sendToRunningNode(method, path, body), Reply::isDefinite);
  }

  /** Saves a document that no other client writes, and returns its new revision. */
  public String putDocument(String path, Object body) {
    Reply reply = sendRequest("PUT", path, body);
    boolean isRetried = !reply.isDefinite();
    if (isRetried) {
      reply = sendUntilDefinite("PUT", path, body);
    }
    return isRetried && reply.status() == 409
        ? sendUntilDefinite("GET", path, null).expectStatus(200).required("_rev").stringValue()
        : reply.expectStatus(201).required("rev").stringValue();
  }

  private Reply sendToRunningNode(String method, String path, @Nullable Object body) {
    getRunningProcess();
    return sendRequest(method, path, body);
  }

  private ProcessHandle getRunningProcess() {
    ProcessHandle handle = process;
    if (handle == null || !handle.isAlive()) {
      throw new AssertionError(this + " is not running. Log:\n" + Launcher.readFile(getLogFile()));
    }
    return handle;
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
  public void restoreProcess() {
    if (process == null) {
      startProcess();
    } else if (isPaused) {
      resumeProcess();
    }
  }

  private void sendSignal(String signalName) {
    long pid = getRunningProcess().pid();
    try {
      Process kill = new ProcessBuilder("bash", "-c", "kill -" + signalName + " " + pid).start();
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
