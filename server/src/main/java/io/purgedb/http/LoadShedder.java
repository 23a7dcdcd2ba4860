package io.purgedb.http;

import io.purgedb.runtime.scheduler.ConcurrencyLimit;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Selects the requests that a worker's connections refuse, lowest work class first. Thread-safe.
 */
final class LoadShedder {
  /** The requests of a class that a node still runs at a time while a higher class is shed. */
  static final int RESERVED_REQUEST_COUNT = 8;

  /**
   * The queries, and the bulk requests, that a node runs at a time shortly after that. Refused
   * clients back off together, so shedding pauses during an overload, and each pause would
   * otherwise admit a queue of seconds.
   */
  static final int RECOVERY_REQUEST_COUNT = 32;

  /** Changes with each refusal. */
  final AtomicInteger refusalCount = new AtomicInteger();

  /** By the index of the work class. */
  private final List<ConcurrencyLimit> limits;

  /** The workers of a node share {@code inFlightCounts}, which has one element for each class. */
  LoadShedder(List<AtomicInteger> inFlightCounts, long nowNanos) {
    limits = inFlightCounts.stream().map(count -> new ConcurrencyLimit(count, nowNanos)).toList();
  }

  ConcurrencyLimit getLimit(WorkClass workClass) {
    return limits.get(workClass.getIndex());
  }

  /** Returns whether a request that arrives now may start. */
  boolean admitRequest(WorkClass workClass, long nowNanos) {
    return !isPreempted(workClass, nowNanos) && getLimit(workClass).admitRequest(nowNanos);
  }

  boolean isShedding(WorkClass workClass, long nowNanos) {
    return isPreempted(workClass, nowNanos) || getLimit(workClass).isShedding(nowNanos);
  }

  private boolean isPreempted(WorkClass workClass, long nowNanos) {
    int inFlightCount = getLimit(workClass).getInFlightCount();
    boolean exceedsRecoveryLimit =
        workClass.getIndex() >= WorkClass.QUERY.getIndex()
            && inFlightCount >= RECOVERY_REQUEST_COUNT;
    for (int index = 0;
        index < workClass.getIndex() && inFlightCount >= RESERVED_REQUEST_COUNT;
        index++) {
      ConcurrencyLimit higher = limits.get(index);
      if (higher.isShedding(nowNanos)
          || (exceedsRecoveryLimit && higher.hasRecentRefusal(nowNanos))) {
        return true;
      }
    }
    return false;
  }
}
