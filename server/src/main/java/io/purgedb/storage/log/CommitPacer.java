package io.purgedb.storage.log;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a log commits. A lone write commits at once. Under load, commits start at multiples
 * of an interval on the node's clock, so that those of all workers form one group. The interval
 * grows on a saturated loop, whose requests wait longer for the CPU than for a commit. It also
 * doubles at a high rate of writes, where fewer commits save CPU and padding; see
 * journal/group-commit.md.
 */
final class CommitPacer {
  /** The records of one purge. A batch with no more, and no successor, indicates a lone client. */
  private static final int IDLE_RECORD_COUNT = 2;

  /**
   * After this many such batches in a row, commits ignore their interval. Independent clients often
   * cause a single one.
   */
  private static final int MIN_IDLE_BATCH_COUNT = 4;

  /** A flush for this many logs shows a node under load, however few records each one has. */
  private static final int MIN_LOADED_GROUP_SIZE = 3;

  /**
   * A flush waits for this fraction of the interval, because a busy loop starts its commit late.
   */
  private static final int FLUSH_DELAY_DIVISOR = 4;

  private static final long MAX_GROWN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DOUBLED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** The records in each configured interval from which it doubles. A few clients stay below. */
  private static final int MIN_DOUBLING_RECORD_COUNT = 8;

  /** The same for a log that is larger than the page cache, whose reads share the device. */
  private static final int MIN_UNCACHED_DOUBLING_RECORD_COUNT = 1;

  private static final int RATE_SAMPLE_COUNT = 32;
  private static final long OVERDUE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int AVERAGE_SAMPLE_COUNT = 8;

  private final EventLoop loop;
  private final long minIntervalNanos;
  private long lastStartNanos;
  private long flushNanos;
  private long averageQueueDelayNanos;

  /** The recent rate of records, as a multiple of that from which the interval doubles. */
  private double relativeRate;

  private int idleBatchCount = MIN_IDLE_BATCH_COUNT;
  private boolean isNodeLoaded;
  private boolean isProbeQueued;

  CommitPacer(EventLoop loop, long minIntervalNanos) {
    this.loop = loop;
    this.minIntervalNanos = minIntervalNanos;
    lastStartNanos = loop.getNanos();
  }

  /** Sets the time of the next commit, and returns the delay until then. */
  long planCommit() {
    long nowNanos = loop.getNanos();
    long intervalNanos = computeIntervalNanos();
    if (intervalNanos == 0
        || idleBatchCount == MIN_IDLE_BATCH_COUNT
        || (!isNodeLoaded && nowNanos - lastStartNanos >= 2 * intervalNanos)) {
      lastStartNanos = nowNanos;
      flushNanos = nowNanos;
      return 0;
    }
    long flushDelayNanos = intervalNanos / FLUSH_DELAY_DIVISOR;
    // The current interval counts while its flush is still ahead, unless the log has used it.
    long earliestNanos = Math.max(lastStartNanos + 1, nowNanos - flushDelayNanos / 2);
    lastStartNanos = Math.ceilDiv(earliestNanos, intervalNanos) * intervalNanos;
    flushNanos = lastStartNanos + flushDelayNanos;
    return Math.max(0, lastStartNanos - nowNanos);
  }

  /** Returns the time until which the flush of the planned commit may wait for other logs. */
  long getFlushNanos() {
    return flushNanos;
  }

  /** Returns whether the planned commit, if it is unfinished, shows a slow or stalled disk. */
  boolean isCommitOverdue() {
    return loop.getNanos() - lastStartNanos > OVERDUE_NANOS;
  }

  /**
   * Records a finished commit.
   *
   * @param hasSuccessor whether records were appended while it ran
   * @param groupSize the number of commits in its group
   */
  void recordCommit(int recordCount, boolean hasSuccessor, int groupSize) {
    isNodeLoaded = groupSize >= MIN_LOADED_GROUP_SIZE;
    boolean isIdle = !isNodeLoaded && !hasSuccessor && recordCount <= IDLE_RECORD_COUNT;
    idleBatchCount = isIdle ? Math.min(idleBatchCount + 1, MIN_IDLE_BATCH_COUNT) : 0;
    if (!isProbeQueued) {
      isProbeQueued = true;
      long queuedNanos = loop.getNanos();
      loop.executeRequest(WorkClass.WRITE, () -> recordQueueDelay(loop.getNanos() - queuedNanos));
    }
  }

  /** Records how many records of a continuous stream of writes a finished commit held. */
  void recordWrites(int recordCount, boolean exceedsPageCache) {
    double intervalCount =
        (double) Math.max(1, computeIntervalNanos()) / Math.max(1, minIntervalNanos);
    int minCount =
        exceedsPageCache ? MIN_UNCACHED_DOUBLING_RECORD_COUNT : MIN_DOUBLING_RECORD_COUNT;
    relativeRate += (recordCount / intervalCount / minCount - relativeRate) / RATE_SAMPLE_COUNT;
  }

  private void recordQueueDelay(long delayNanos) {
    isProbeQueued = false;
    averageQueueDelayNanos +=
        (Math.min(delayNanos, MAX_GROWN_INTERVAL_NANOS) - averageQueueDelayNanos)
            / AVERAGE_SAMPLE_COUNT;
  }

  /**
   * Doubles the interval while the average wait for a commit, which is half of it, stays below that
   * for the CPU. The commits of logs with different intervals therefore still coincide.
   */
  private long computeIntervalNanos() {
    long limitNanos = Math.min(2 * averageQueueDelayNanos, MAX_GROWN_INTERVAL_NANOS);
    if (relativeRate >= 1) {
      limitNanos = Math.max(limitNanos, Math.min(2 * minIntervalNanos, MAX_DOUBLED_INTERVAL_NANOS));
    }
    return minIntervalNanos
        * Long.highestOneBit(Math.max(1, limitNanos / Math.max(1, minIntervalNanos)));
  }
}
