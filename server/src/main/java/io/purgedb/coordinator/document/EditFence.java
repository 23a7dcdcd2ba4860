package io.purgedb.coordinator.document;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * The {@link io.purgedb.model.FenceHistory fence number} with which a coordinator sends one edit.
 *
 * @param number was known before the latest run of {@code check} started
 * @param latestNumber the highest number of the database that the coordinator knows
 * @param check fails if the edit must not be sent
 */
record EditFence(int number, AtomicInteger latestNumber, Supplier<CompletableFuture<Void>> check) {
  /** Runs the check, and returns a fence whose number is at least {@code minNumber}. */
  CompletableFuture<EditFence> renewNumber(int minNumber) {
    int next = latestNumber.accumulateAndGet(minNumber, Math::max);
    return check.get().thenApply(_ -> new EditFence(next, latestNumber, check));
  }
}
