package io.purgedb.coordinator.document;

import io.purgedb.model.DatabaseException;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.ConcurrencyLimit;
import io.purgedb.runtime.scheduler.WorkClass;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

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
   * Starts {@code request}, which must complete on the loop, or throws status 503. A write waits
   * among the loop's new requests.
   */
  <T> CompletableFuture<T> runRequest(
      ReplicaSet replicaSet, Supplier<CompletableFuture<T>> request) {
    WorkClass workClass = loop.getWorkClass();
    if (workClass != WorkClass.READ && workClass != WorkClass.WRITE) {
      return request.get();
    }
    long startNanos = loop.getNanos();
    ConcurrencyLimit limit =
        limitsByKey.computeIfAbsent(computeKey(replicaSet, workClass), this::createLimit);
    if (!limit.admitRequest(startNanos)) {
      throw DatabaseException.createUnavailable(
          "The nodes of shard " + replicaSet.getShard() + " are overloaded.");
    }
    CompletableFuture<T> result =
        workClass == WorkClass.WRITE ? queueWrite(request) : request.get();
    limit.startRequest(startNanos);
    result.whenComplete((_, _) -> limit.finishRequest(startNanos));
    return result;
  }

  private <T> CompletableFuture<T> queueWrite(Supplier<CompletableFuture<T>> write) {
    return CompletableFuture.completedFuture(write)
        .thenComposeAsync(Supplier::get, task -> loop.executeRequest(WorkClass.WRITE, task));
  }

  private ConcurrencyLimit createLimit(long key) {
    return new ConcurrencyLimit(
        inFlightCountsByKey.computeIfAbsent(key, _ -> new AtomicInteger()), loop.getNanos());
  }

  /** The result does not depend on the order of the copies. */
  private static long computeKey(ReplicaSet replicaSet, WorkClass workClass) {
    long key = workClass.getIndex();
    for (int copyIndex = 0; copyIndex < replicaSet.getCopyCount(); copyIndex++) {
      key += HashCommon.murmurHash3(replicaSet.getNodeId(copyIndex) + 1L);
    }
    return key;
  }
}
