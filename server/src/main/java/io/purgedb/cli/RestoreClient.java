package io.purgedb.cli;

import io.purgedb.cluster.lifecycle.RestorePhase;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Sends the requests of the restore whose staging database has {@code id}. Thread-safe. */
record RestoreClient(ApiClient client, long id) {
  private static final Duration POLL_PERIOD = Duration.ofMillis(50);

  byte[] sendRequest(String name, byte[] body) throws IOException, InterruptedException {
    return Retries.callWithRetries(
        () -> client.sendBytes("PUT", "/_restores/" + name + "?id=" + id, body));
  }

  JsonNode sendRequest(String name) throws IOException, InterruptedException {
    return ApiClient.MAPPER.readTree(sendRequest(name, new byte[0]));
  }

  /** Throws if the restore fails. */
  void waitWhileInPhase(RestorePhase... phases) throws IOException, InterruptedException {
    while (true) {
      String phase = sendRequest("status").path("phase").asString();
      if (Stream.of(phases).map(RestorePhase::name).noneMatch(phase::equals)) {
        return;
      }
      Thread.sleep(POLL_PERIOD);
    }
  }
}
