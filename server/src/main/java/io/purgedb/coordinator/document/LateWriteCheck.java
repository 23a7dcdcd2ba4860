package io.purgedb.coordinator.document;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Decides whether a write that a fence refused may be sent again with the fence's number. */
@FunctionalInterface
public interface LateWriteCheck {
  /** The delay of a refusal makes a younger write appear to precede a fence that it followed. */
  long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  LateWriteCheck NONE = (_, _) -> CompletableFuture.completedFuture(null);

  /**
   * Fails if the write may match a selector order that followed its arrival.
   *
   * @param arrivalNumber a fence number that was raised before that time
   * @param isStalled whether the write is older than both the fence and {@link #MIN_STALL_NANOS}
   */
  CompletableFuture<Void> checkWrite(int arrivalNumber, boolean isStalled);
}
