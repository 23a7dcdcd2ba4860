package io.purgedb.http;

import java.util.concurrent.TimeUnit;

/**
 * Starts the queries of a loaded node at multiples of a period on its clock. They then share their
 * barriers, their index batches and the cache misses of their code. See
 * journal/request-cpu-cache-misses.md. Thread-safe.
 */
record QueryPacer(RequestSlots reads, RequestSlots queries, int workerCount) {
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /** Without other load, the period would limit the rate of a closed loop of queries. */
  static final int MIN_READS_PER_WORKER = 8;

  /** Fewer queries in flight, the new one included, would rarely share a period. */
  static final int MIN_QUERY_COUNT = 3;

  /** Returns how long a query that arrives at {@code nowNanos} waits before it is queued. */
  long computeDelayNanos(long nowNanos) {
    return reads.getUsedCount() >= MIN_READS_PER_WORKER * workerCount
            && queries.getUsedCount() >= MIN_QUERY_COUNT
        ? Math.floorMod(-nowNanos, PERIOD_NANOS)
        : 0;
  }
}
