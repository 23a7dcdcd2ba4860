package io.purgedb.cli;

import io.purgedb.cluster.LostQuorums;
import io.purgedb.transfer.ApiException;
import io.purgedb.transfer.BlockingOperation;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;

/** Repeats a request that accepts a loss, until the leases of the lost nodes have expired. */
final class FenceRetries {
  private static final Duration POLL_PERIOD = Duration.ofSeconds(30);

  private FenceRetries() {}

  /** Once the wait has begun, one slow node or an election does not end it. */
  static <T> T callUntilFenced(BlockingOperation<T> request)
      throws IOException, InterruptedException {
    return callUntilFenced(request, Set.of(409, 503));
  }

  /** Once the wait has begun, it continues after an error with one of {@code transientStatuses}. */
  static <T> T callUntilFenced(BlockingOperation<T> request, Set<Integer> transientStatuses)
      throws IOException, InterruptedException {
    for (boolean isWaiting = false; ; isWaiting = true) {
      try {
        return request.call();
      } catch (ApiException failure) {
        boolean isTransient = isWaiting && transientStatuses.contains(failure.getStatus());
        if (!isTransient && !failure.getError().equals(LostQuorums.FENCE_PENDING)) {
          throw failure;
        }
        System.err.println("Waiting. " + failure.getMessage());
      }
      Thread.sleep(POLL_PERIOD);
    }
  }
}
