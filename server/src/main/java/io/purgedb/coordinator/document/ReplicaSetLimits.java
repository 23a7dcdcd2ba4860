package io.purgedb.coordinator.document;

import io.purgedb.model.DatabaseException;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.ConcurrencyLimit;
import io.purgedb.runtime.scheduler.WorkClass;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One worker's {@link ConcurrencyLimit} for the point reads, and for the point writes, of each set
 * of nodes. Without them, requests for one slow set would hold every connection of the clients.
 */
final class ReplicaSetLimits {
  private final EventLoop loop;
  private final ConcurrentMap<Long, AtomicInteger> inFlightCountsByKey;
  private final Long2ObjectMap<ConcurrencyLimit> limitsByKey = new Long2ObjectOpenHashMap<>();

  /** The workers of a node share {@code inFlightCountsByKey}. */
  ReplicaSetLimits(EventLoop loop, ConcurrentMap<Long, AtomicInteger> inFlightCountsByKey) {
    this.loop = loop;
    this.inFlightCountsByKey = inFlightCountsByKey;
  }

  /**
   * Counts a request of the current work class in its limit, or throws status 503.
   *
   * @return the limit in which the caller must finish the request, or null if the class has none
   */
  @Nullable ConcurrencyLimit startRequest(ReplicaSet replicaSet, long startNanos) {
    WorkClass workClass = loop.getWorkClass();
    if (workClass != WorkClass.READ && workClass != WorkClass.WRITE) {
      return null;
    }
    long key = replicaSet.getNodeSetHash() + workClass.getIndex();
    ConcurrencyLimit limit = limitsByKey.get(key);
    if (limit == null) {
      limit =
          new ConcurrencyLimit(
              inFlightCountsByKey.computeIfAbsent(key, _ -> new AtomicInteger()), startNanos);
      limitsByKey.put(key, limit);
    }
    if (!limit.admitRequest(startNanos)) {
      throw DatabaseException.createUnavailable(
          "The nodes of shard " + replicaSet.getShard() + " are overloaded.");
    }
    limit.startRequest(startNanos);
    return limit;
  }
}
