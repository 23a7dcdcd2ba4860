package io.purgedb.coordinator.document;

import io.purgedb.replication.quorum.CopyPolls;
import io.purgedb.replication.quorum.EditProtocol;
import io.purgedb.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The {@link io.purgedb.model.FenceHistory fence number} with which a coordinator sends one edit.
 *
 * @param number was known before the latest run of {@code check} started
 * @param arrivalNanos when the request of the edit reached the coordinator
 * @param check fails if the edit must not be sent
 */
record EditFence(
    int number,
    KnownFenceNumbers knownNumbers,
    long arrivalNanos,
    Supplier<CompletableFuture<Void>> check,
    LateWriteCheck lateCheck) {

  /**
   * Runs the checks, and returns a fence with the number of {@code refusal}. Starts and completes
   * on the loop of {@code polls}.
   */
  CompletableFuture<EditFence> renewNumber(EditProtocol.Fenced refusal, CopyPolls polls) {
    EventLoop loop = polls.context().loop();
    long nowNanos = loop.getNanos();
    long editAgeNanos = nowNanos - arrivalNanos;
    long fenceAgeNanos = refusal.ageNanosByNumber().getOrDefault(refusal.fenceNumber(), 0L);
    // The delay of the refusal can only lower the second number.
    int arrivalNumber =
        Math.max(knownNumbers.getNumberAt(arrivalNanos), refusal.findNumberOlderThan(editAgeNanos));
    knownNumbers.recordNumber(refusal.fenceNumber(), nowNanos);
    boolean isStalled = editAgeNanos > Math.max(fenceAgeNanos, LateWriteCheck.MIN_STALL_NANOS);
    CompletableFuture<Void> checked = check.get();
    return checked
        .thenCompose(
            _ ->
                isStalled
                    ? checkStalledWrite(arrivalNumber, polls)
                    : lateCheck.checkWrite(arrivalNumber, false))
        .whenCompleteAsync((_, _) -> {}, loop)
        .thenApply(
            _ ->
                new EditFence(refusal.fenceNumber(), knownNumbers, arrivalNanos, check, lateCheck));
  }

  /**
   * Before a refusal, asks all copies whether a higher number than {@code arrivalNumber} preceded
   * the write.
   */
  private CompletableFuture<Void> checkStalledWrite(int arrivalNumber, CopyPolls polls) {
    CompletableFuture<Void> result = lateCheck.checkWrite(arrivalNumber, true);
    return result.exceptionallyComposeAsync(
        _ ->
            polls
                .findFenceNumberAt(arrivalNanos)
                .thenCompose(
                    number -> number > arrivalNumber ? lateCheck.checkWrite(number, true) : result),
        polls.context().loop());
  }
}
