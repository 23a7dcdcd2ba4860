package io.purgedb.runtime.memory;

import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * Divides part of a node's heap into one {@link MemoryShare} for each pool and work class. No class
 * can use the share of another. Thread-safe.
 */
public final class MemoryBudget {
  private static final int BURST_HEAP_PERCENT = 23;

  private final Map<MemoryPool, List<MemoryShare>> sharesByPool = new EnumMap<>(MemoryPool.class);
  private final long maxHeapBytes;

  /** Creates a budget that ignores the actual usage of the heap. */
  public MemoryBudget(long maxHeapBytes) {
    this(maxHeapBytes, () -> true);
  }

  /** Once {@code hasHeapHeadroom} has returned false, a call of {@link #grantWaiters} is due. */
  public MemoryBudget(long maxHeapBytes, BooleanSupplier hasHeapHeadroom) {
    this.maxHeapBytes = maxHeapBytes;
    BurstLimit burstLimit = new BurstLimit(maxHeapBytes / 100 * BURST_HEAP_PERCENT);
    for (MemoryPool pool : MemoryPool.values()) {
      // Every query reserves a batch of results. If its rows are large, their loads wait instead.
      BooleanSupplier mayAllocate =
          pool == MemoryPool.RESULT
                  || pool == MemoryPool.ADMIN_RESULT
                  || pool == MemoryPool.VIEW_RESULT
              ? () -> true
              : hasHeapHeadroom;
      sharesByPool.put(
          pool,
          Arrays.stream(WorkClass.values())
              .map(
                  each ->
                      new MemoryShare(
                          each,
                          maxHeapBytes / 100 * pool.getHeapPercent(each),
                          burstLimit,
                          mayAllocate))
              .toList());
    }
  }

  /** Resumes the reservations that wait for headroom in the heap. */
  public void grantWaiters() {
    sharesByPool.values().forEach(shares -> shares.forEach(MemoryShare::grantWaiters));
  }

  public long getMaxHeapBytes() {
    return maxHeapBytes;
  }

  public MemoryShare getShare(MemoryPool pool, WorkClass workClass) {
    return Objects.requireNonNull(sharesByPool.get(pool)).get(workClass.getIndex());
  }
}
