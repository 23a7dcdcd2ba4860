package io.purgedb.coordinator.fanout;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.index.IndexManager;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.replication.sync.Barrier;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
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
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and observes the requested compactions of one worker's shards, on all of their copies. */
final class CompactionService {
  private record Request(long databaseId, boolean startsCompaction) {}

  /** Returns whether a requested compaction of the database is running. */
  private static final Method<Request, Boolean> METHOD =
      new Method<Request, Boolean>(
              MethodId.COMPACT_DATABASE,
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
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A start waits for a sync. */
  private static final long START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Holds {@link #runningDatabaseIds}. */
  private static final String REQUESTS_ATTRIBUTE = "compaction_requests";

  private final EventLoop loop;
  private final Rpc rpc;
  private final Store store;
  private final Barrier barrier;
  private final IndexManager indexes;
  private final Set<Long> runningDatabaseIds = new HashSet<>();

  /** A running compaction may keep what was purged after its start, so a new request repeats it. */
  private final Set<Long> repeatedDatabaseIds = new HashSet<>();

  CompactionService(EventLoop loop, Rpc rpc, Store store, Barrier barrier, IndexManager indexes) {
    this.loop = loop;
    this.rpc = rpc;
    this.store = store;
    this.barrier = barrier;
    this.indexes = indexes;
    rpc.register(METHOD, this::serveRequest);
    resumeRequests();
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
    long timeoutNanos = startsCompaction ? START_TIMEOUT_NANOS : TIMEOUT_NANOS;
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (int nodeId : nodeIds) {
      if (rpc.isResponsive(nodeId)) {
        calls.add(rpc.call(nodeId, METHOD, request, timeoutNanos).exceptionally(_ -> false));
      } else if (startsCompaction) {
        rpc.call(nodeId, METHOD, request, TIMEOUT_NANOS);
      }
    }
    return Futures.collectAll(calls).thenApply(results -> results.contains(true));
  }

  private CompletableFuture<Boolean> serveRequest(Request request) {
    long databaseId = request.databaseId();
    if (!request.startsCompaction()) {
      return CompletableFuture.completedFuture(runningDatabaseIds.contains(databaseId));
    }
    if (runningDatabaseIds.add(databaseId)) {
      saveRequests();
      compactDatabase(databaseId, false);
    } else {
      repeatedDatabaseIds.add(databaseId);
    }
    return store.awaitSync().thenApply(_ -> true);
  }

  private void resumeRequests() {
    byte[] saved = store.getAttribute(REQUESTS_ATTRIBUTE);
    if (saved != null) {
      for (long databaseId :
          Encoding.readList(Unpooled.wrappedBuffer(saved), Encoding::readVarLong)) {
        runningDatabaseIds.add(databaseId);
        scheduleAttempt(databaseId, false);
      }
    }
  }

  private void saveRequests() {
    ByteBuf buffer = Unpooled.buffer();
    Encoding.writeList(buffer, List.copyOf(runningDatabaseIds), Encoding::writeVarLong);
    store.setAttribute(REQUESTS_ATTRIBUTE, ByteBufUtil.getBytes(buffer));
  }

  private void scheduleAttempt(long databaseId, boolean isRetry) {
    loop.schedule(
        WorkClass.MAINTENANCE, RETRY_DELAY_NANOS, () -> compactDatabase(databaseId, isRetry));
  }

  /** Repeats the compaction until every copy passed its barrier and every index was rewritten. */
  private void compactDatabase(long databaseId, boolean isRetry) {
    boolean isNewRequest = repeatedDatabaseIds.remove(databaseId) || !isRetry;
    tryCompaction(databaseId, isNewRequest)
        .exceptionally(failure -> logFailure("database " + databaseId, failure))
        .thenAccept(
            isComplete -> {
              if (repeatedDatabaseIds.contains(databaseId)) {
                compactDatabase(databaseId, false);
              } else if (isComplete) {
                runningDatabaseIds.remove(databaseId);
                saveRequests();
              } else {
                scheduleAttempt(databaseId, true);
              }
            });
  }

  /**
   * The barrier delivers the saved purges. Indexes go before the store, because their checkpoints
   * pin purge records.
   *
   * @param runsAllSteps whether the steps after a failed one run too, to erase what they can
   * @return whether every step succeeded
   */
  private CompletableFuture<Boolean> tryCompaction(long databaseId, boolean runsAllSteps) {
    List<ShardId> shards =
        store.getShards().stream()
            .map(ShardStore::getShard)
            .filter(shard -> shard.databaseId() == databaseId)
            .toList();
    CompletableFuture<Boolean> result =
        barrier.await(shards).thenApply(current -> current.size() == shards.size());
    List<Supplier<CompletableFuture<Boolean>>> steps =
        List.of(() -> compactIndexes(databaseId), () -> store.compact().thenApply(_ -> true));
    for (Supplier<CompletableFuture<Boolean>> step : steps) {
      result =
          result.thenCompose(
              isComplete ->
                  isComplete || runsAllSteps
                      ? step.get().thenApply(hasSucceeded -> hasSucceeded && isComplete)
                      : CompletableFuture.completedFuture(false));
    }
    return result;
  }

  private CompletableFuture<Boolean> compactIndexes(long databaseId) {
    return indexes
        .getErasure()
        .compact(databaseId)
        .thenApply(_ -> true)
        .exceptionally(failure -> logFailure("the indexes of database " + databaseId, failure));
  }

  /** Returns false, the result of a failed step. */
  private static boolean logFailure(String subject, Throwable failure) {
    LOGGER.warn(
        "The compaction of {} will be retried after {}",
        subject,
        DatabaseException.unwrap(failure).toString());
    return false;
  }
}
