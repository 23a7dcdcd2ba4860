package io.purgedb.system.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.util.RawValue;

/**
 * Saturates one node with expensive writes and queries, so that it sheds those of the other
 * clients. Its requests store nothing, and are not recorded.
 */
final class OverloadClient {
  private static final int CONNECTION_COUNT = 600;
  private static final Duration FAILURE_BACKOFF = Duration.ofMillis(200);
  private static final Object FULL_SCAN =
      Map.of("selector", Map.of("write", Map.of("$regex", "absent$")));
  private static final Object UPDATE_OF_UNKNOWN_REVISION =
      new RawValue(
          JsonMapper.shared()
              .writeValueAsString(
                  Map.of(
                      "_rev",
                      "1-" + "0".repeat(32),
                      "values",
                      Collections.nCopies(6_000, Map.of("a", 1.5)))));

  private final RecordingClient client;
  private volatile boolean isStopped;

  OverloadClient(RecordingClient client) {
    this.client = client;
  }

  void sendRequestsDuring(Runnable action) {
    List<CompletableFuture<Void>> tasks =
        IntStream.range(0, CONNECTION_COUNT)
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(
                        () -> sendRequests(index % 2 == 0), Thread::startVirtualThread))
            .toList();
    try {
      action.run();
    } finally {
      isStopped = true;
    }
    tasks.forEach(CompletableFuture::join);
  }

  private void sendRequests(boolean sendsWrites) {
    while (!isStopped) {
      Reply reply =
          sendsWrites
              ? client.sendUnrecordedRequest("PUT", "/overload:absent", UPDATE_OF_UNKNOWN_REVISION)
              : client.sendUnrecordedRequest("POST", "/_find", FULL_SCAN);
      assertThat(reply.status())
          .as("status of %s", reply)
          .isIn(sendsWrites ? 409 : 200, 503, Reply.NOT_SENT, Reply.NO_RESPONSE);
      if (!reply.isDefinite()) {
        Polling.sleepFor(FAILURE_BACKOFF);
      }
    }
  }
}
