package io.purgedb.storage.segment;

import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.log.Log;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A token bucket for the bytes that compaction scans. Time and writes to the log fill it. */
final class CompactionPacer {
  /** A pass over wholly live data then lets the log grow by at most a sixth of the live bytes. */
  private static final int SCANNED_BYTES_PER_WRITTEN_BYTE = 6;

  /** The share of the configured rate at which time fills the bucket unless a round is urgent. */
  private static final double BACKGROUND_RATE_SHARE = 0.25;

  private static final int MAX_CREDIT_BYTES = 1 << 20;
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

  /** Charges {@code scannedBytes}, and completes in a later task once the credit covers them. */
  CompletableFuture<Void> awaitTurn(long scannedBytes, boolean isUrgent) {
    double bytesPerNanosecond =
        bytesPerSecond * (isUrgent ? 1 : BACKGROUND_RATE_SHARE) / NANOS_PER_SECOND;
    long nowNanos = loop.getNanos();
    double earnedBytes =
        (nowNanos - refillNanos) * bytesPerNanosecond
            + (double) (log.getEndPosition() - refillPosition) * SCANNED_BYTES_PER_WRITTEN_BYTE;
    creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + earnedBytes) - scannedBytes;
    refillNanos = nowNanos;
    refillPosition = log.getEndPosition();
    // A timer would allow only one step in each iteration of a busy loop.
    return creditBytes >= 0
        ? CompletableFuture.runAsync(() -> {}, loop)
        : loop.delay((long) (-creditBytes / bytesPerNanosecond));
  }
}
