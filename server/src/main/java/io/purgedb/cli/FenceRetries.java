package io.purgedb.cli;

import io.purgedb.cluster.LostQuorums;
import java.io.IOException;
import java.time.Duration;

/** Repeats a request that accepts a loss, until the leases of the lost nodes have expired. */
final class FenceRetries {
  private static final Duration POLL_PERIOD = Duration.ofSeconds(30);

  private FenceRetries() {}

  static <T> T callUntilFenced(Retries.Operation<T> request)
      throws IOException, InterruptedException {
    // Once the wait has begun, one slow node or an election does not end it.
    for (boolean isWaiting = false; ; isWaiting = true) {
      try {
        return request.call();
      } catch (ApiException failure) {
        boolean isTransient =
            isWaiting && (failure.getStatus() == 409 || failure.getStatus() == 503);
        if (!isTransient && !failure.getError().equals(LostQuorums.FENCE_PENDING)) {
          throw failure;
        }
        System.err.println("Waiting. " + failure.getMessage());
      }
      Thread.sleep(POLL_PERIOD);
    }
  }
}
