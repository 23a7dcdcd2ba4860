package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the requests and bytes in flight on all connections. While an event loop is congested,
 * lower limits shed the load on databases, so that the admitted requests stay fast. Thread-safe.
 */
final class InFlightBudget {
  /** Above a client pool of 1,024 connections, which bounds its own queue. */
  static final int MIN_CONGESTED_REQUEST_COUNT = 1536;

  private static final int CONGESTED_REQUESTS_PER_LOOP = 512;

  /** The concurrent edits of batches may be this many times the requests. */
  static final int CONGESTED_EDIT_FACTOR = 4;

  private final HttpLimits limits;
  private final List<CongestionDetector> detectors;
  private final int congestedRequestCount;
  private final AtomicInteger editCount = new AtomicInteger();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicInteger feedCount = new AtomicInteger();
  private final AtomicLong byteCount = new AtomicLong();

  /** {@code detectors} has one element for each event loop. */
  InFlightBudget(HttpLimits limits, List<CongestionDetector> detectors) {
    this.limits = limits;
    this.detectors = detectors;
    congestedRequestCount =
        Math.max(MIN_CONGESTED_REQUEST_COUNT, CONGESTED_REQUESTS_PER_LOOP * detectors.size());
  }

  /**
   * Admits one request, or throws status 503. Health checks and administration are not sheddable.
   */
  Reservation reserveRequest(boolean isSheddable) {
    if (isSheddable && requestCount.get() >= congestedRequestCount) {
      checkCongestion();
    }
    if (byteCount.get() > limits.maxInFlightBytes()) {
      throw createByteLimitError();
    }
    if (requestCount.incrementAndGet() > limits.maxInFlightRequestCount()) {
      requestCount.decrementAndGet();
      throw DatabaseException.createUnavailable(
          "The node has " + limits.maxInFlightRequestCount() + " requests in flight.");
    }
    return new Reservation();
  }

  private void checkCongestion() {
    for (CongestionDetector detector : detectors) {
      if (detector.isCongested()) {
        throw DatabaseException.createUnavailable("The node is overloaded. Nothing was stored.");
      }
    }
  }

  private DatabaseException createByteLimitError() {
    return DatabaseException.createUnavailable(
        "The node's limit of " + limits.maxInFlightBytes() + " bytes in flight is reached.");
  }

  /** The share of one request. One thread at a time may use it. */
  final class Reservation {
    private long reservedBytes;
    private int reservedEditCount;
    private AtomicInteger counter = requestCount;

    /** Counts the request as a change feed from now on, or throws status 503. */
    void convertToFeed() {
      if (feedCount.incrementAndGet() > limits.getMaxFeedCount()) {
        feedCount.decrementAndGet();
        throw DatabaseException.createUnavailable(
            "The node has " + limits.getMaxFeedCount() + " open change feeds.");
      }
      counter.decrementAndGet();
      counter = feedCount;
    }

    /** Reserves memory that is not yet allocated, or throws status 503. */
    void reserveBytes(int sizeBytes) {
      if (byteCount.addAndGet(sizeBytes) > limits.maxInFlightBytes()) {
        byteCount.addAndGet(-sizeBytes);
        throw createByteLimitError();
      }
      reservedBytes += sizeBytes;
    }

    /** Reserves the edits that a batch runs concurrently, or throws status 503. */
    void reserveEdits(int count) {
      if (editCount.get() >= CONGESTED_EDIT_FACTOR * congestedRequestCount) {
        checkCongestion();
      }
      editCount.addAndGet(count);
      reservedEditCount += count;
    }

    /** Counts memory that is already allocated. Above the limit, later requests are refused. */
    void chargeBytes(int sizeBytes) {
      byteCount.addAndGet(sizeBytes);
      reservedBytes += sizeBytes;
    }

    /** Must be called exactly once. */
    void release() {
      counter.decrementAndGet();
      if (reservedEditCount > 0) {
        editCount.addAndGet(-reservedEditCount);
      }
      if (reservedBytes > 0) {
        byteCount.addAndGet(-reservedBytes);
      }
    }
  }
}
