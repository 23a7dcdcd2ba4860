package io.purgedb.runtime.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes that all shares together reserve above their guarantees. Concurrent grants of
 * different shares can exceed it by one reservation each. Thread-safe.
 */
final class BurstLimit {
  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  BurstLimit(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  boolean hasCapacityFor(long growthBytes) {
    return growthBytes <= 0 || reservedBytes.get() + growthBytes <= limitBytes;
  }

  void addBytes(long growthBytes) {
    if (growthBytes != 0) {
      reservedBytes.addAndGet(growthBytes);
    }
  }
}
