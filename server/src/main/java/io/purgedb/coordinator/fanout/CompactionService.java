package io.purgedb.coordinator.fanout;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.index.IndexManager;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.replication.sync.Barrier;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and observes the requested compactions of one worker's shards, on all of their copies. */
final class CompactionService {
  private record Request(long databaseId, boolean startsCompaction) {}

  /** Returns whether a requested compaction of the database is running. */
  private static final Method<Request, Boolean> METHOD =
      new Method<Request, Boolean>(
              37,
              new Codec<>(
                  (buffer, request) -> {
                    Encoding.writeVarLong(buffer, request.databaseId());
                    buffer.writeBoolean(request.startsCompaction());
                  },
                  buffer -> new Request(Encoding.readVarLong(buffer), buffer.readBoolean())),
              new Codec<>(
                  (buffer, value) -> buffer.writeBoolean(value), buffer -> buffer.readBoolean()))
          .withRouting(WorkerRouting.toAllWorkers());

  private static final Logger LOGGER = LoggerFactory.getLogger(CompactionService.class);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Rpc rpc;
  private final Store store;
  private final Barrier barrier;
  private final IndexManager indexes;
  private final Set<Long> runningDatabaseIds = new HashSet<>();

  /** A running compaction may keep what was purged after its start, so a new request repeats it. */
  private final Set<Long> repeatedDatabaseIds = new HashSet<>();

  CompactionService(Rpc rpc, Store store, Barrier barrier, IndexManager indexes) {
    this.rpc = rpc;
    this.store = store;
    this.barrier = barrier;
    this.indexes = indexes;
    rpc.register(METHOD, request -> CompletableFuture.completedFuture(serveRequest(request)));
  }

  /**
   * Calls every node that holds one of {@code shards}, and returns whether any of those that
   * respond is compacting. A start is sent to unresponsive nodes too, but awaits none of them.
   */
  CompletableFuture<Boolean> callCopies(
      DatabaseInfo database, BitSet shards, boolean startsCompaction) {
    SortedSet<Integer> nodeIds = new TreeSet<>();
    shards.stream().forEach(shard -> nodeIds.addAll(database.placement().get(shard)));
    Request request = new Request(database.id(), startsCompaction);
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (int nodeId : nodeIds) {
      if (rpc.isResponsive(nodeId)) {
        calls.add(rpc.call(nodeId, METHOD, request, TIMEOUT_NANOS).exceptionally(_ -> false));
      } else if (startsCompaction) {
        rpc.call(nodeId, METHOD, request, TIMEOUT_NANOS);
      }
    }
    return Futures.collectAll(calls).thenApply(results -> results.contains(true));
  }

  private boolean serveRequest(Request request) {
    long databaseId = request.databaseId();
    if (!request.startsCompaction()) {
      return runningDatabaseIds.contains(databaseId);
    }
    if (runningDatabaseIds.add(databaseId)) {
      compactDatabase(databaseId);
    } else {
      repeatedDatabaseIds.add(databaseId);
    }
    return true;
  }

  /**
   * The barrier delivers the saved purges. Indexes go before the store, because their checkpoints
   * pin purge records.
   */
  private void compactDatabase(long databaseId) {
    List<ShardId> shards =
        store.getShards().stream()
            .map(ShardStore::getShard)
            .filter(shard -> shard.databaseId() == databaseId)
            .toList();
    barrier
        .await(shards)
        .thenCompose(_ -> compactIndexes(databaseId))
        .thenCompose(_ -> store.compact())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                logFailure("database " + databaseId, failure);
              }
              if (repeatedDatabaseIds.remove(databaseId)) {
                compactDatabase(databaseId);
              } else {
                runningDatabaseIds.remove(databaseId);
              }
            });
  }

  private CompletableFuture<Boolean> compactIndexes(long databaseId) {
    return indexes
        .compact(databaseId)
        .handle(
            (_, failure) -> {
              if (failure != null) {
                logFailure("the indexes of database " + databaseId, failure);
              }
              return failure == null;
            });
  }

  private static void logFailure(String subject, Throwable failure) {
    LOGGER.warn("The compaction of {} failed", subject, DatabaseException.unwrap(failure));
  }
}
