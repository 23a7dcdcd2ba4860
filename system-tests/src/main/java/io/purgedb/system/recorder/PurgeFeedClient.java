package io.purgedb.system.recorder;

import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Follows the purge feed as docs/reference/erasure.md prescribes, each request through a random
 * URL.
 */
final class PurgeFeedClient {
  private static final String CONSUMER_PATH = "/_purge_consumers/recorder";

  private final List<RecordingClient> clients;
  private final RandomGenerator random;
  private @Nullable String cursor;

  PurgeFeedClient(List<RecordingClient> clients, RandomGenerator random) {
    this.clients = clients;
    this.random = random;
  }

  /** Returns whether the batch ended at the head of the feed. */
  boolean readBatch() {
    if (cursor == null) {
      registerConsumer();
      return false;
    }
    String query = "/purges?cursor=" + cursor + (random.nextBoolean() ? "&limit=1" : "");
    RecordedExchange batch = sendRequest(Kind.FEED_READ, "GET", query, null);
    if (batch.status() != 200) {
      if (batch.status() < 500) {
        cursor = null;
      }
      return false;
    }
    cursor = batch.response().required("cursor").stringValue();
    sendRequest(Kind.FEED_COMMIT, "PUT", "/checkpoint", Map.of("cursor", cursor));
    return !batch.response().required("has_more").booleanValue();
  }

  /** Returns whether the consumer is gone, so that it retains no purge records. */
  boolean unregisterConsumer() {
    return sendRequest(Kind.FEED_UNREGISTER, "DELETE", "", null).status() < 500;
  }

  private void registerConsumer() {
    RecordedExchange registration = sendRequest(Kind.FEED_REGISTER, "PUT", "", null);
    if (registration.status() == 201) {
      cursor = registration.response().required("cursor").stringValue();
    } else if (registration.status() == 412) {
      unregisterConsumer();
    }
  }

  private RecordedExchange sendRequest(
      Kind kind, String method, String suffix, @Nullable Object body) {
    return clients
        .get(random.nextInt(clients.size()))
        .sendRequest(kind, List.of(), method, CONSUMER_PATH + suffix, body);
  }
}
