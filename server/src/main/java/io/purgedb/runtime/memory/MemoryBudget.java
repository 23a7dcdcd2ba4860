package io.purgedb.runtime.memory;

import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Divides part of a node's heap into one {@link MemoryShare} for each pool and work class. No class
 * can use the share of another. Thread-safe.
 */
public final class MemoryBudget {
  private final Map<MemoryPool, List<MemoryShare>> sharesByPool = new EnumMap<>(MemoryPool.class);

  public MemoryBudget(long maxHeapBytes) {
    for (MemoryPool pool : MemoryPool.values()) {
      sharesByPool.put(
          pool,
          Arrays.stream(WorkClass.values())
              .map(each -> new MemoryShare(each, maxHeapBytes / 100 * pool.getHeapPercent(each)))
              .toList());
    }
  }

  public MemoryShare getShare(MemoryPool pool, WorkClass workClass) {
    return Objects.requireNonNull(sharesByPool.get(pool)).get(workClass.getIndex());
  }
}
