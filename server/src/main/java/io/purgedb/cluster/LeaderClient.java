package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Finds the leader of the metadata group by trying the voters in turn. Each timeout is a constant
 * plus a number of measured round trips.
 */
final class LeaderClient {
  /**
   * A leader whose round trips take under a second does not step down. A read waits for the
   * leadership check in flight and then for its own, and each takes up to two of them.
   */
  private static final long ATTEMPT_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  /** Covers the detection of a failed leader and a repeated election. */
  private static final long TOTAL_TIMEOUT_NANOS = Duration.ofSeconds(8).toNanos();

  /** A read may wait for the leadership check in flight, and then for its own. */
  private static final int ATTEMPT_ROUND_TRIP_COUNT = 3;

  /** Covers a repeated election, a call to each voter, and a wait for the attempt in flight. */
  private static final int TOTAL_ROUND_TRIP_COUNT = 20;

  private final EventLoop loop;
  private final Rpc rpc;
  private final Supplier<List<Integer>> voterIds;
  private final LongSupplier roundTripNanos;

  /** Selects the voter that is presumed to lead. */
  private long failureCount;

  LeaderClient(
      EventLoop loop, Rpc rpc, Supplier<List<Integer>> voterIds, LongSupplier roundTripNanos) {
    this.loop = loop;
    this.rpc = rpc;
    this.voterIds = voterIds;
    this.roundTripNanos = roundTripNanos;
  }

  /** Calls the presumed leader once. After a failure, the next voter is presumed to lead. */
  <Q, R> CompletableFuture<R> callLeader(Method<Q, R> method, Q request) {
    List<Integer> voters = voterIds.get();
    long selector = failureCount;
    int voterId = voters.get(Math.floorMod(selector, voters.size()));
    long timeoutNanos =
        ATTEMPT_TIMEOUT_NANOS + ATTEMPT_ROUND_TRIP_COUNT * roundTripNanos.getAsLong();
    CompletableFuture<R> call =
        rpc.isResponsive(voterId)
            ? rpc.call(voterId, method, request, timeoutNanos).copy()
            : CompletableFuture.failedFuture(createNoMajorityError());
    if (voterId == rpc.getLocalNodeId()) {
      scheduleTimeout(call, timeoutNanos);
    }
    return call.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            failureCount = Math.max(failureCount, selector + 1);
          }
        });
  }

  /** Repeats {@code attempt} until it succeeds, or fails with status 503 after the timeout. */
  <R> CompletableFuture<R> retryUntilTimeout(Supplier<CompletableFuture<R>> attempt) {
    CompletableFuture<R> result = new CompletableFuture<>();
    scheduleTimeout(
        result, TOTAL_TIMEOUT_NANOS + TOTAL_ROUND_TRIP_COUNT * roundTripNanos.getAsLong());
    runAttempt(attempt, result);
    return result;
  }

  /** The timer drops a completed {@code future}, whose result is a whole copy of the metadata. */
  private void scheduleTimeout(CompletableFuture<?> future, long timeoutNanos) {
    CompletableFuture<Void> timeout = loop.delay(timeoutNanos);
    timeout.thenRun(() -> future.completeExceptionally(createNoMajorityError()));
    future.thenRun(() -> timeout.cancel(false));
  }

  private <R> void runAttempt(Supplier<CompletableFuture<R>> attempt, CompletableFuture<R> result) {
    if (result.isDone()) {
      return;
    }
    attempt
        .get()
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else {
                loop.schedule(RETRY_DELAY_NANOS, () -> runAttempt(attempt, result));
              }
            });
  }

  private DatabaseException createNoMajorityError() {
    return DatabaseException.createUnavailable(
        "No majority of the metadata voters " + voterIds.get() + " is available.");
  }
}
