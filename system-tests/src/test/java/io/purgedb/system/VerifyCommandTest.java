package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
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

  @Test
  void followsTheCursorAndExitsWithStatus3OnADifference(@TempDir Path directory) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String uri = exchange.getRequestURI().toString();
          String step =
              uri.endsWith("cursor=5") ? STEP.formatted(DIFFERENCE, null) : STEP.formatted("", 5);
          byte[] body = (uri.contains("_verify") ? step : STATUS).getBytes(UTF_8);
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    try {
      Path outputFile = directory.resolve("output");
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      Process command = Launcher.startCommand(outputFile, List.of("verify", "--url", url));
      Polling.waitUntil("the exit of verify", command::isAlive, isAlive -> !isAlive);
      assertThat(Launcher.readFile(outputFile))
          .contains(
              "patients shard 0 on node 0: 2 purge cover(s) differ from node 1", "Checked 10 ");
      assertThat(command.exitValue()).isEqualTo(3);
    } finally {
      server.stop(0);
    }
  }
}
