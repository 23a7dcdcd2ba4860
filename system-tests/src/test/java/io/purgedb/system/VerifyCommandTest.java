package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code verify} against a mock, since no request makes the copies of a cluster differ. */
class VerifyCommandTest {
  private static final String STATUS =
      """
      {"is_converged":true,"has_metadata_majority":true,
       "databases":[{"name":"patients","placement":[[0]],"move_count":0}]}""";
  private static final String STEP =
      """
      {"checked_count":5,"total_count":10,"changing_count":0,"differences":[%s],"next_cursor":%s}""";
  private static final String DIFFERENCE =
      "{\"kind\":\"covers\",\"subject\":\"node 1\",\"count\":2}";

  private static final String REFUSAL = "{\"error\":\"%s\",\"reason\":\"%s\"}";

  private String status = STATUS;

  @TempDir private Path directory;

  private final List<String> requestedCursors = new CopyOnWriteArrayList<>();

  @Test
  void followsTheCursorAndExitsWithStatus3OnADifference() throws IOException {
    assertThat(runVerify(3, STEP.formatted("", 5), STEP.formatted(DIFFERENCE, null)))
        .contains("patients shard 0 on node 0: 2 purge cover(s) differ from node 1", "Checked 10 ");
    assertThat(requestedCursors).containsExactly("0", "5");
  }

  @Test
  void repeatsAStepThatAnOverloadedNodeRefused() throws IOException {
    String refusal = REFUSAL.formatted("service_unavailable", "Overloaded.");
    assertThat(runVerify(0, STEP.formatted("", 5), refusal, STEP.formatted("", null)))
        .contains("identical");
    assertThat(requestedCursors).containsExactly("0", "5", "5");
  }

  @Test
  void reportsAnUnavailableCopyWithoutARetry() throws IOException {
    String refusal = REFUSAL.formatted("copy_unavailable", "Node 2 did not respond.");
    assertThat(runVerify(1, refusal, STEP.formatted("", null)))
        .contains("Node 2 did not respond.", "1 copies are unverified");
    assertThat(requestedCursors).containsExactly("0");
  }

  @Test
  void verifiesTheCopiesOfAStandby() throws IOException {
    status = STATUS.replaceFirst("\"name\": ?\"", "$0_standby/");
    String refusal = REFUSAL.formatted("copy_unavailable", "Node 2 did not respond.");
    assertThat(runVerify(1, refusal)).contains("_standby/", "1 copies are unverified");
  }

  /** Answers the steps with {@code stepBodies} in order, and returns the command's output. */
  private String runVerify(int expectedExitCode, String... stepBodies) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String uri = exchange.getRequestURI().toString();
          String body = status;
          if (uri.contains("_verify")) {
            body = stepBodies[requestedCursors.size()];
            requestedCursors.add(uri.replaceFirst(".*cursor=", ""));
          }
          exchange.sendResponseHeaders(body.contains("\"error\"") ? 503 : 200, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      Path outputFile = directory.resolve("output");
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      Process command = Launcher.startCommand(outputFile, List.of("verify", "--url", url));
      Polling.waitUntil("the exit of verify", command::isAlive, isAlive -> !isAlive);
      String output = Launcher.readFile(outputFile);
      assertThat(command.exitValue()).as(output).isEqualTo(expectedExitCode);
      return output;
    } finally {
      server.stop(0);
    }
  }
}
