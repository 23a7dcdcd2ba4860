package io.purgedb.storage.state;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Keeps the cost of a store's periodic work independent of the number of its idle copies. A copy is
 * <em>active</em> from each change until it needs no maintenance. The sizes of the others are
 * summed.
 */
public final class ShardActivity {
  /** The size of one or several copies. The counts and {@code maxRecordBytes} are upper bounds. */
  public record Totals(long liveBytes, long recordCount, long keyCount, int maxRecordBytes) {
    static Totals measureShard(ShardState shard) {
      return new Totals(
          shard.getStatistics().liveBytes(),
          shard.getRecordCount(),
          shard.keys.getOrdinalCount(),
          shard.getMaxRecordBytes());
    }

    Totals addTotals(Totals other) {
      return new Totals(
          liveBytes + other.liveBytes,
          recordCount + other.recordCount,
          keyCount + other.keyCount,
          Math.max(maxRecordBytes, other.maxRecordBytes));
    }
  }

  private final TreeMap<Integer, ShardState> activeShardsByHandle = new TreeMap<>();
  private final TreeMap<Integer, Integer> idleCountsByMaxRecordBytes = new TreeMap<>();
  private Totals idleTotals = new Totals(0, 0, 0, 0);

  /** Call it in the task that changes {@code shard}. */
  public void markActive(ShardState shard) {
    if (shard.idleTotals != null) {
      removeShard(shard);
      addShard(shard);
    }
  }

  public void addShard(ShardState shard) {
    activeShardsByHandle.put(shard.handle, shard);
  }

  public void removeShard(ShardState shard) {
    Totals totals = shard.idleTotals;
    if (totals == null) {
      activeShardsByHandle.remove(shard.handle);
      return;
    }
    shard.idleTotals = null;
    idleCountsByMaxRecordBytes.computeIfPresent(
        totals.maxRecordBytes, (_, count) -> count == 1 ? null : count - 1);
    idleTotals =
        new Totals(
            idleTotals.liveBytes - totals.liveBytes,
            idleTotals.recordCount - totals.recordCount,
            idleTotals.keyCount - totals.keyCount,
            idleCountsByMaxRecordBytes.isEmpty() ? 0 : idleCountsByMaxRecordBytes.lastKey());
  }

  /** {@code isIdle} accepts the copies that need no maintenance before their next change. */
  public void markIdleIf(Predicate<ShardState> isIdle) {
    for (ShardState shard : List.copyOf(activeShardsByHandle.values())) {
      if (isIdle.test(shard)) {
        Totals totals = Totals.measureShard(shard);
        activeShardsByHandle.remove(shard.handle);
        shard.idleTotals = totals;
        idleTotals = idleTotals.addTotals(totals);
        idleCountsByMaxRecordBytes.merge(totals.maxRecordBytes, 1, Integer::sum);
      }
    }
  }

  public NavigableMap<Integer, ShardState> getActiveShardsByHandle() {
    return Collections.unmodifiableNavigableMap(activeShardsByHandle);
  }

  /** Returns the size of all copies. */
  public Totals computeTotals() {
    Totals totals = idleTotals;
    for (ShardState shard : activeShardsByHandle.values()) {
      totals = totals.addTotals(Totals.measureShard(shard));
    }
    return totals;
  }
}
