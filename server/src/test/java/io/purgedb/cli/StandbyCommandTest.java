package io.purgedb.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.http.backup.StandbyRoutes.StatusList;
import io.purgedb.standby.LinkStatus;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StandbyCommandTest {
  @Test
  void statusFailsUnlessEachExpectedDatabaseHasAStandby() {
    StandbyCommand.Status command = new StandbyCommand.Status();
    StatusList linked =
        new StatusList(
            List.of(
                new LinkStatus(
                    "patients",
                    LinkStatus.Role.PRIMARY,
                    LinkPhase.PRIMARY,
                    0,
                    "2027-01-01T00:00:00Z",
                    null)));

    assertThat(command.isSuccessful(new StatusList(List.of()))).isFalse();
    assertThat(command.isSuccessful(linked)).isTrue();
    command.expectedNames = List.of("patients", "_users");
    assertThat(command.isSuccessful(linked)).isFalse();
  }

  @Test
  void unconfirmedForcedPromotionReportsTheTimeOfEveryDatabase() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body =
              "{\"error\":\"conflict\",\"reason\":\"time of %s\"}"
                  .formatted(exchange.getRequestURI().getQuery())
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(409, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    StandbyCommand.Promote command = new StandbyCommand.Promote();
    command.connection.url = "http://127.0.0.1:" + server.getAddress().getPort();
    command.connection.password = "password";
    command.names = List.of("patients", "_users");
    command.isForced = true;
    try {
      assertThatThrownBy(command::call)
          .hasMessageContainingAll("time of db=patients", "time of db=_users", "earliest");
    } finally {
      server.stop(0);
    }
  }
}
