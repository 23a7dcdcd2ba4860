package io.purgedb.coordinator.document;

import io.purgedb.replication.quorum.EditProtocol;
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

  /** Runs the checks, and returns a fence with the number of {@code refusal}. */
  CompletableFuture<EditFence> renewNumber(EditProtocol.Fenced refusal, long nowNanos) {
    long editAgeNanos = nowNanos - arrivalNanos;
    long fenceAgeNanos = refusal.ageNanosByNumber().getOrDefault(refusal.fenceNumber(), 0L);
    // The delay of the refusal can only lower the second number.
    int arrivalNumber =
        Math.max(knownNumbers.getNumberAt(arrivalNanos), refusal.findNumberOlderThan(editAgeNanos));
    knownNumbers.recordNumber(refusal.fenceNumber(), nowNanos);
    boolean isStalled = editAgeNanos > Math.max(fenceAgeNanos, LateWriteCheck.MIN_STALL_NANOS);
    CompletableFuture<Void> checked = check.get();
    return checked
        .thenCompose(_ -> lateCheck.checkWrite(arrivalNumber, isStalled))
        .thenApply(
            _ ->
                new EditFence(refusal.fenceNumber(), knownNumbers, arrivalNanos, check, lateCheck));
  }
}
