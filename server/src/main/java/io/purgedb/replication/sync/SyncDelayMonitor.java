package io.purgedb.replication.sync;

import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.Store;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Measures how long a change waits for the local disk, and compares that with the peers' disks. */
public final class SyncDelayMonitor {
  private static final long MIN_SLOW_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_SLOW_FACTOR = 8;
  private static final int MIN_SLOW_SAMPLE_COUNT = 10;
  private static final int AVERAGE_SAMPLE_COUNT = 4;

  private final EventLoop loop;
  private final Store store;
  private CompletableFuture<Long> probe = CompletableFuture.completedFuture(0L);
  private long probeStartNanos;
  private long averageNanos;
  private int slowSampleCount;

  public SyncDelayMonitor(EventLoop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  /**
   * Returns why clients should prefer other nodes, if the local disk is much slower than theirs.
   */
  public Optional<String> findSlowDiskReason() {
    return slowSampleCount < MIN_SLOW_SAMPLE_COUNT
        ? Optional.empty()
        : Optional.of(
            "The disk takes %d ms for a sync, over %d times as long as those of the peers."
                .formatted(TimeUnit.NANOSECONDS.toMillis(averageNanos), MIN_SLOW_FACTOR));
  }

  public long getAverageNanos() {
    return averageNanos;
  }

  /** Call it once per anti-entropy period, with the averages of the reachable peers. */
  void takeSample(LongSummaryStatistics peerNanos) {
    long sampleNanos = probe.getNow(loop.getNanos() - probeStartNanos);
    averageNanos += (sampleNanos - averageNanos) / AVERAGE_SAMPLE_COUNT;
    // With fewer than two other disks, every write waits for this one anyway.
    boolean isSlow =
        peerNanos.getCount() > 1
            && averageNanos > Math.max(MIN_SLOW_DELAY_NANOS, MIN_SLOW_FACTOR * peerNanos.getMax());
    slowSampleCount = isSlow ? Math.min(slowSampleCount + 1, MIN_SLOW_SAMPLE_COUNT) : 0;
    if (probe.isDone()) {
      probeStartNanos = loop.getNanos();
      probe = store.awaitSync().handle((_, _) -> loop.getNanos() - probeStartNanos);
    }
  }
}
