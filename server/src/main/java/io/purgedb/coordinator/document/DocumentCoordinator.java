package io.purgedb.coordinator.document;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Partition;
import io.purgedb.model.ShardId;
import io.purgedb.replication.Replication;
import io.purgedb.replication.chunk.ChunkClaim;
import io.purgedb.replication.chunk.ChunkPermit;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.quorum.EditProtocol;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs each document request on the worker that owns its shard. */
public final class DocumentCoordinator implements DocumentService, ChunkService {
  private final List<Replication> workers;
  private final List<ReplicaSetLimits> limitsByWorkerIndex;
  private final WriteRouting routing;

  /** {@code workers} is ordered by worker index. */
  public DocumentCoordinator(List<Replication> workers, WriteRouting routing) {
    this.workers = List.copyOf(workers);
    this.routing = routing;
    ConcurrentHashMap<Long, AtomicInteger> inFlightCounts = new ConcurrentHashMap<>();
    limitsByWorkerIndex =
        workers.stream()
            .map(worker -> new ReplicaSetLimits(worker.getContext().loop(), inFlightCounts))
            .toList();
  }

  @Override
  public CompletableFuture<Document> read(
      DatabaseInfo database, byte[] id, boolean needsFullHistory) {
    return startRead(database, id, needsFullHistory, /* needsResolvedState= */ false);
  }

  @Override
  public CompletableFuture<Document> readResolved(
      DatabaseInfo database, byte[] id, boolean needsFullHistory) {
    return startRead(database, id, needsFullHistory, /* needsResolvedState= */ true);
  }

  private CompletableFuture<Document> startRead(
      DatabaseInfo database, byte[] id, boolean needsFullHistory, boolean needsResolvedState) {
    DocumentKey key = database.computeKey(id);
    // A read in another class may be a step of an erasure order.
    boolean isSheddable = WorkClass.getCurrent() == WorkClass.READ && !HiddenIds.isHidden(id);
    return new DocumentRead(
            database,
            database.getShard(key),
            isSheddable,
            key,
            id,
            needsFullHistory,
            needsResolvedState)
        .submitRequest();
  }

  /**
   * Repeats a failed read on the database that a restore has put in the place of {@code database},
   * if there is one.
   */
  private <T> CompletableFuture<T> retryOnReplacement(
      DatabaseInfo database, Throwable failure, Function<DatabaseInfo, CompletableFuture<T>> read) {
    DatabaseInfo replacement =
        RestoreRules.findReplacement(workers.getFirst().getMetadata(), database);
    return replacement == null ? CompletableFuture.failedFuture(failure) : read.apply(replacement);
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit) {
    return edit(database, edit, AccessGrant.INTERNAL);
  }

  @Override
  public CompletableFuture<EditResult> edit(DatabaseInfo database, Edit edit, AccessGrant grant) {
    if (database.isPartitioned()
        && (edit instanceof Edit.Update || edit instanceof Edit.Replicate)
        && !Partition.isValidDocumentId(edit.id())) {
      return CompletableFuture.failedFuture(Partition.createIdError());
    }
    DocumentKey key =
        edit instanceof Edit.PurgeAll purge && purge.key() != null
            ? purge.key()
            : database.computeKey(edit.id());
    return runRequest(
        database.getShard(key),
        EditProtocol.isSheddable(edit),
        (worker, replicaSet) ->
            new EditForwarding(
                    worker.getContext(),
                    worker.getReader(),
                    replicaSet,
                    routing,
                    key,
                    edit,
                    database.getHolds().getVersion(),
                    grant)
                .start());
  }

  private <T> CompletableFuture<T> runRequest(
      ShardId shard,
      boolean isSheddable,
      BiFunction<Replication, ReplicaSet, CompletableFuture<T>> operation) {
    return new ShardRequest<T>(getWorker(shard), shard, findLimits(shard, isSheddable)) {
      @Override
      void startOperation(ReplicaSet replicaSet) {
        Futures.attachCallback(getLoop(), operation.apply(worker, replicaSet), this);
      }
    }.submitRequest();
  }

  private Replication getWorker(ShardId shard) {
    return workers.get(shard.getWorkerIndex(workers.size()));
  }

  private @Nullable ReplicaSetLimits findLimits(ShardId shard, boolean isSheddable) {
    return isSheddable ? limitsByWorkerIndex.get(shard.getWorkerIndex(workers.size())) : null;
  }

  @Override
  public CompletableFuture<Boolean> storeChunk(
      DatabaseInfo database, Document owner, long chunkId, byte[] bytes, ChunkPermit permit) {
    return runOnWorker(
        database.getShard(owner.key()),
        (worker, replicaSet) ->
            worker.getChunkClient().storeChunk(replicaSet, owner, chunkId, bytes, permit));
  }

  @Override
  public CompletableFuture<Void> releaseChunks(
      DatabaseInfo database, DocumentKey owner, ChunkClaim claim) {
    return runOnWorker(
        database.getShard(owner),
        (worker, replicaSet) -> worker.getChunkClient().releaseChunks(replicaSet, owner, claim));
  }

  @Override
  public CompletableFuture<byte[]> readChunk(
      DatabaseInfo database, DocumentKey owner, long chunkId, Predicate<byte[]> isExpected) {
    return runOnWorker(
            database.getShard(owner),
            (worker, replicaSet) ->
                worker.getChunkClient().readChunk(replicaSet, owner, chunkId, isExpected))
        .exceptionallyCompose(
            failure ->
                retryOnReplacement(
                    database,
                    failure,
                    replacement -> readChunk(replacement, owner, chunkId, isExpected)));
  }

  /** Runs {@code operation} on the loop of the worker that owns {@code shard}. */
  public <T> CompletableFuture<T> runOnWorker(
      ShardId shard, BiFunction<Replication, ReplicaSet, CompletableFuture<T>> operation) {
    return runRequest(shard, false, operation);
  }

  private final class DocumentRead extends ShardRequest<Document> {
    private final DatabaseInfo database;
    private final DocumentKey key;
    private final byte[] id;
    private final boolean needsFullHistory;
    private final boolean needsResolvedState;

    DocumentRead(
        DatabaseInfo database,
        ShardId shard,
        boolean isSheddable,
        DocumentKey key,
        byte[] id,
        boolean needsFullHistory,
        boolean needsResolvedState) {
      super(getWorker(shard), shard, findLimits(shard, isSheddable));
      this.database = database;
      this.key = key;
      this.id = id;
      this.needsFullHistory = needsFullHistory;
      this.needsResolvedState = needsResolvedState;
    }

    @Override
    void startOperation(ReplicaSet replicaSet) {
      if (needsResolvedState) {
        worker.getReader().readResolvedDocument(replicaSet, key, id, needsFullHistory, this);
      } else {
        worker.getReader().readDocument(replicaSet, key, id, needsFullHistory, this);
      }
    }

    @Override
    void handleFailure(DatabaseException error) {
      if (HiddenIds.isHidden(id)) {
        super.handleFailure(error);
      } else {
        Futures.attachCallback(
            getLoop(),
            retryOnReplacement(
                database,
                error,
                replacement -> startRead(replacement, id, needsFullHistory, needsResolvedState)),
            Callback.createForFuture(result));
      }
    }
  }
}
