package io.purgedb.coordinator.document;

import io.purgedb.replication.quorum.EditProtocol;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * The {@link io.purgedb.model.FenceHistory fence number} with which a coordinator sends one edit.
 *
 * @param number was known before the latest run of {@code check} started
 * @param latestNumber the highest number of the database that the coordinator knows
 * @param startNanos when the edit started
 * @param check fails if the edit must not be sent
 * @param lateCheck fails if the edit matches an order that raised the fence above the given number
 */
record EditFence(
    int number,
    AtomicInteger latestNumber,
    long startNanos,
    Supplier<CompletableFuture<Void>> check,
    IntFunction<CompletableFuture<Void>> lateCheck) {
  /** The delay of a refusal makes a younger edit appear to precede an order that it followed. */
  private static final long MIN_LATE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Runs the checks, and returns a fence whose number is at least that of {@code refusal}. */
  CompletableFuture<EditFence> renewNumber(EditProtocol.Fenced refusal, long nowNanos) {
    int next = latestNumber.accumulateAndGet(refusal.fenceNumber(), Math::max);
    boolean isLate = nowNanos - startNanos > Math.max(refusal.ageNanos(), MIN_LATE_AGE_NANOS);
    CompletableFuture<Void> checked = check.get();
    return (isLate ? checked.thenCompose(_ -> lateCheck.apply(number)) : checked)
        .thenApply(_ -> new EditFence(next, latestNumber, startNanos, check, lateCheck));
  }
}
