package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import java.util.concurrent.atomic.AtomicInteger;

/** Bounds the requests of one kind that are in flight on all connections. Thread-safe. */
final class RequestSlots {
  private final int maxCount;
  private final String description;
  private final AtomicInteger usedCount = new AtomicInteger();

  /** {@code description} follows {@code maxCount} in the reason of a refusal. */
  RequestSlots(int maxCount, String description) {
    this.maxCount = maxCount;
    this.description = description;
  }

  /** Takes one slot, or throws status 503. */
  void acquireSlot() {
    if (usedCount.incrementAndGet() > maxCount) {
      releaseSlot();
      throw DatabaseException.createUnavailable(
          "The node has " + maxCount + " " + description + ".");
    }
  }

  int getUsedCount() {
    return usedCount.get();
  }

  void releaseSlot() {
    usedCount.decrementAndGet();
  }
}
