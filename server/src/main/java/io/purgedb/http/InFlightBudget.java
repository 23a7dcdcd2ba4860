package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the requests and bytes in flight on all connections. Thread-safe. */
final class InFlightBudget {
  private final HttpLimits limits;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final AtomicInteger feedCount = new AtomicInteger();
  private final AtomicLong byteCount = new AtomicLong();

  InFlightBudget(HttpLimits limits) {
    this.limits = limits;
  }

  /** Admits one request, or throws status 503. */
  Reservation reserveRequest() {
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

  private DatabaseException createByteLimitError() {
    return DatabaseException.createUnavailable(
        "The node's limit of " + limits.maxInFlightBytes() + " bytes in flight is reached.");
  }

  /** The share of one request. One thread at a time may use it. */
  final class Reservation {
    private long reservedBytes;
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

    /** Counts memory that is already allocated. Above the limit, later requests are refused. */
    void chargeBytes(int sizeBytes) {
      byteCount.addAndGet(sizeBytes);
      reservedBytes += sizeBytes;
    }

    /** Must be called exactly once. */
    void release() {
      counter.decrementAndGet();
      if (reservedBytes > 0) {
        byteCount.addAndGet(-reservedBytes);
      }
    }
  }
}
