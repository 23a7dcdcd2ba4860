package io.purgedb.replication.sync;

import io.purgedb.model.Document;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The rate limit that all catch-up of one worker shares, as sender and as receiver. It is a token
 * bucket whose unit is one document of about 2 KB. The rate halves while foreground reads are slow
 * and otherwise grows, between a floor and a ceiling.
 */
public final class CatchUpBudget {
  private static final long ADAPTATION_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MIN_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(200);
  private static final double NANOS_PER_SECOND = 1e9;
  private static final double GROWTH_FACTOR = 1.05;
  private static final double MAX_SLOW_READ_FRACTION = 0.01;
  private static final double BYTES_PER_UNIT = 4096;
  private static final double UNITS_PER_DOCUMENT = 0.5;
  private static final double UNITS_PER_PURGE = 0.25;

  /**
   * Sending or comparing a purge record. In a burst, nearly all were applied by their proposals.
   */
  private static final double UNITS_PER_PURGE_RECORD = 0.01;

  private static final double UNITS_PER_CHANGE = 0.004;

  private final EventLoop loop;
  private final ReplicationConfig.CatchUp config;
  private final long targetLatencyNanos;
  private final ArrayDeque<CompletableFuture<Void>> waiters = new ArrayDeque<>();
  private double ratePerSecond;

  /** Charged units that time has yet to repay. */
  private double debt;

  private long lastRepaymentNanos;
  private long lastAdaptationNanos;
  private boolean wasLimiting;
  private int readCount;
  private int slowReadCount;

  public CatchUpBudget(EventLoop loop, ReplicationConfig.CatchUp config) {
    this.loop = loop;
    this.config = config;
    this.targetLatencyNanos = config.targetReadLatency().toNanos();
    this.ratePerSecond = config.minRate();
    this.lastRepaymentNanos = loop.getNanos();
    this.lastAdaptationNanos = lastRepaymentNanos;
    loop.scheduleRepeatedly(ADAPTATION_PERIOD_NANOS, this::adaptRate);
  }

  /** Completes, in order, once the work charged so far is repaid. */
  CompletableFuture<Void> acquire() {
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    waiters.add(waiter);
    if (waiters.size() == 1) {
      loop.execute(this::releaseWaiter);
    }
    return waiter;
  }

  void chargeDocuments(List<Document> documents) {
    for (Document document : documents) {
      debt += UNITS_PER_DOCUMENT + document.getContentSizeBytes() / BYTES_PER_UNIT;
    }
  }

  void chargePage(int purgeRecordCount, int changeCount) {
    debt += purgeRecordCount * UNITS_PER_PURGE_RECORD + changeCount * UNITS_PER_CHANGE;
  }

  /** Charges purges that the receiver applies, or that the sender loads from its registry. */
  void chargePurges(int purgeCount) {
    debt += purgeCount * UNITS_PER_PURGE;
  }

  public void recordReadLatency(long latencyNanos) {
    readCount++;
    if (latencyNanos > targetLatencyNanos) {
      slowReadCount++;
    }
  }

  public double getRatePerSecond() {
    return ratePerSecond;
  }

  private void releaseWaiter() {
    repayDebt();
    if (debt > 0) {
      wasLimiting = true;
      long waitNanos = (long) (debt / ratePerSecond * NANOS_PER_SECOND);
      loop.schedule(
          Math.clamp(waitNanos, MIN_WAIT_NANOS, ADAPTATION_PERIOD_NANOS), this::releaseWaiter);
      return;
    }
    CompletableFuture<Void> waiter = waiters.remove();
    if (!waiters.isEmpty()) {
      loop.schedule(MIN_WAIT_NANOS, this::releaseWaiter);
    }
    waiter.complete(null);
  }

  private void repayDebt() {
    long nowNanos = loop.getNanos();
    debt = Math.max(0, debt - (nowNanos - lastRepaymentNanos) * ratePerSecond / NANOS_PER_SECOND);
    lastRepaymentNanos = nowNanos;
  }

  /** An unused rate decays too, so that the next catch-up starts at the floor. */
  private void adaptRate() {
    repayDebt();
    // A late timer shows the queueing ahead of a read, which its own latency does not include.
    long latenessNanos = lastRepaymentNanos - lastAdaptationNanos - ADAPTATION_PERIOD_NANOS;
    lastAdaptationNanos = lastRepaymentNanos;
    double factor;
    if (slowReadCount > readCount * MAX_SLOW_READ_FRACTION
        || (readCount > 0 && latenessNanos > targetLatencyNanos / 2)) {
      factor = 0.5;
    } else {
      factor = wasLimiting ? GROWTH_FACTOR : 1 / GROWTH_FACTOR;
    }
    ratePerSecond = Math.clamp(ratePerSecond * factor, config.minRate(), config.maxRate());
    wasLimiting = debt > 0;
    readCount = 0;
    slowReadCount = 0;
  }
}
