package io.purgedb.runtime.scheduler;

import io.purgedb.runtime.scheduler.DiskScheduler.Operation;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The completed operations of a {@link DiskScheduler}. Thread-safe. */
public final class DiskStatistics {
  /** The operations of one kind in one class. */
  public record Series(WorkClass workClass, Operation operation) {}

  /** The sums over the operations of a series. */
  public record Totals(long operationCount, long sizeBytes, long queueDelayNanos, long runNanos) {
    Totals add(Totals other) {
      return new Totals(
          operationCount + other.operationCount,
          sizeBytes + other.sizeBytes,
          queueDelayNanos + other.queueDelayNanos,
          runNanos + other.runNanos);
    }
  }

  private final Map<Series, Totals> totals = new ConcurrentHashMap<>();

  public Map<Series, Totals> getTotals() {
    return Map.copyOf(totals);
  }

  void recordOperation(
      WorkClass workClass,
      Operation operation,
      long sizeBytes,
      long queueDelayNanos,
      long runNanos) {
    totals.merge(
        new Series(workClass, operation),
        new Totals(1, sizeBytes, queueDelayNanos, runNanos),
        Totals::add);
  }
}
