package io.purgedb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.purgedb.http.backup.BackupProtocol;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

/** The last step of a restore, against a mock node that answers with a list of statuses. */
final class StagingDatabaseTest {
  private static final long STAGING_ID = 7;
  private static final String FINISH = "/_restores/finish";
  private static final String CONFIRM = "/_restores/confirm";
  private static final String HEADER = "/patients/_backup";

  private final List<String> requestedPaths = new CopyOnWriteArrayList<>();

  @Test
  void replacementWithAnUnknownOutcomeWaitsForTheConfirmationOfEveryMember() throws Exception {
    publishDatabase(true, 503, 404, 200, 503, 200);
    assertThat(requestedPaths).containsExactly(FINISH, FINISH, HEADER, CONFIRM, CONFIRM);
  }

  @Test
  void restoreWithoutASurvivorNeedsNoConfirmation() throws Exception {
    publishDatabase(false, 503, 404, 200);
    assertThat(requestedPaths).containsExactly(FINISH, FINISH, HEADER);
  }

  private void publishDatabase(boolean replacesSurvivor, Integer... statuses) throws Exception {
    Queue<Integer> remainingStatuses = new ArrayDeque<>(List.of(statuses));
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", exchange -> sendResponse(exchange, remainingStatuses.remove()));
    server.start();
    URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    try (ApiClient client = new ApiClient(uri, "admin", "password", SSLContext.getDefault())) {
      new StagingDatabase(client, STAGING_ID).publishAs("patients", replacesSurvivor);
    } finally {
      server.stop(0);
    }
  }

  private void sendResponse(HttpExchange exchange, int status) throws IOException {
    String path = exchange.getRequestURI().getPath();
    requestedPaths.add(path);
    byte[] body =
        path.equals(HEADER)
            ? BackupProtocol.encodeBody(
                BackupProtocol.HEADER,
                new BackupProtocol.Header(
                    STAGING_ID, "patients", Instant.EPOCH, new byte[16], 1, 1, Map.of()))
            : new byte[] {'{', '}'};
    try (exchange) {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
