package io.purgedb.storage.segment;

import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.log.Log;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A token bucket for the bytes that compaction scans. Time and writes to the log fill it. */
final class CompactionPacer {
  /** The bytes to scan for each written byte, at the lowest and at the highest pressure. */
  private static final int MIN_SCAN_FACTOR = 2;

  private static final int MAX_SCAN_FACTOR = 7;

  /** The share of the configured rate at which time fills the bucket unless a round is urgent. */
  private static final double BACKGROUND_RATE_SHARE = 0.125;

  private static final int MAX_CREDIT_BYTES = 1 << 20;

  /** A waiting step checks this often whether writes have earned its credit. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final double NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Log log;
  private final long bytesPerSecond;

  /** The end of the log at the last refill, plus the bytes that compaction has copied since. */
  private long refillPosition;

  private long refillNanos;
  private double creditBytes;

  CompactionPacer(EventLoop loop, Log log, long bytesPerSecond) {
    this.loop = loop;
    this.log = log;
    this.bytesPerSecond = bytesPerSecond;
    this.refillPosition = log.getEndPosition();
    this.refillNanos = loop.getNanos();
  }

  /** Records that compaction appended {@code sizeBytes}, which earn no credit. */
  void recordCopy(int sizeBytes) {
    refillPosition += sizeBytes;
  }

  /**
   * Charges {@code scannedBytes}, and completes in a later task once the credit covers them.
   *
   * @param pressure from 0 to 1; at 1, scanning is free
   */
  CompletableFuture<Void> awaitTurn(long scannedBytes, double pressure, boolean isUrgent) {
    double scanFactor = MIN_SCAN_FACTOR + pressure * (MAX_SCAN_FACTOR - MIN_SCAN_FACTOR);
    double bytesPerNanosecond =
        bytesPerSecond * (isUrgent ? 1 : BACKGROUND_RATE_SHARE) / NANOS_PER_SECOND;
    long nowNanos = loop.getNanos();
    double earnedBytes =
        (nowNanos - refillNanos) * bytesPerNanosecond
            + (log.getEndPosition() - refillPosition) * scanFactor;
    creditBytes =
        pressure >= 1 ? 0 : Math.min(MAX_CREDIT_BYTES, creditBytes + earnedBytes) - scannedBytes;
    refillNanos = nowNanos;
    refillPosition = log.getEndPosition();
    // A timer would allow only one step in each iteration of a busy loop.
    return creditBytes >= 0
        ? CompletableFuture.runAsync(() -> {}, loop)
        : loop.delay(Math.min(MAX_DELAY_NANOS, (long) Math.ceil(-creditBytes / bytesPerNanosecond)))
            .thenCompose(_ -> awaitTurn(0, pressure, isUrgent));
  }
}
