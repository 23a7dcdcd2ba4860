package io.purgedb.shard;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.ClusterSettings;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.ShardId;
import io.purgedb.replication.Replication;
import io.purgedb.replication.copy.CopyRules;
import io.purgedb.replication.sync.Barrier;
import io.purgedb.replication.sync.ChangeConfirmation;
import io.purgedb.rule.HoldSet;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.shard.ShardMethod.Request;
import io.purgedb.shard.ShardMethod.Response;
import io.purgedb.shard.ShardQuery.Answer;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Divides a request among the workers of the node, and on each runs the steps that let one copy
 * answer alone. The barrier gives it every saved write and purge, the evaluator catches up its
 * indexes and reads, and the final sync keeps state that a crash could undo from leaving the node.
 * A scan also waits for a {@link ChangeConfirmation}, so that the loss of a disk cannot undo it.
 * See also {@link PendingLeafCheck}.
 */
public final class ShardResponder {
  private record Registration<Q, R>(ShardEvaluator<Q, R> evaluator, Barrier barrier) {}

  /** What the workers of one call share. */
  private record Call<Q, R>(
      ShardMethod<Q, R> method, Request<Q> request, QueryTicket ticket, ResponseBudget budget) {}

  /** The answer of one worker, or null if it declines its shards or defers some. */
  private record WorkerResult<R>(@Nullable Answer<R> answer, @Nullable BitSet deferredShards) {}

  private final EventLoop loop;
  private final QueryBatcher batcher;
  private final Rpc rpc;
  private final Store store;
  private final Barrier barrier;
  private final ChangeConfirmation confirmation;
  private final Function<ShardId, @Nullable CopyRules> findRules;
  private final MetadataService metadata;
  private final Map<Integer, Registration<?, ?>> registrationsByMethodId = new HashMap<>();

  /** The responders of the node, in worker order. Empty until the node has started. */
  private volatile List<ShardResponder> responders = List.of();

  /** The version of the metadata that {@link #batchesSearches} was read from. */
  private long settingsVersion = -1;

  private boolean batchesSearches;

  public ShardResponder(
      EventLoop loop, Rpc rpc, Store store, Replication replication, MetadataService metadata) {
    this.loop = loop;
    this.batcher = new QueryBatcher(loop);
    this.rpc = rpc;
    this.store = store;
    this.barrier = replication.getQueryBarrier();
    this.confirmation = replication.getChangeConfirmation();
    this.findRules = replication::findRules;
    this.metadata = metadata;
  }

  /** Sets the responders of all workers of the node, in worker order. Thread-safe. */
  public void setResponders(List<ShardResponder> nodeResponders) {
    responders = nodeResponders;
  }

  public <Q, R> void register(ShardMethod<Q, R> method, ShardEvaluator<Q, R> evaluator) {
    register(method, evaluator, barrier);
  }

  /** Registers a method that waits for {@code methodBarrier} instead of the worker's barrier. */
  public <Q, R> void register(
      ShardMethod<Q, R> method, ShardEvaluator<Q, R> evaluator, Barrier methodBarrier) {
    registrationsByMethodId.put(method.method().id(), new Registration<>(evaluator, methodBarrier));
    rpc.register(
        method.method(),
        (sourceNodeId, request, _) ->
            dispatchRequest(method, request, sourceNodeId == rpc.getLocalNodeId()));
  }

  private <Q, R> CompletableFuture<Response<R>> dispatchRequest(
      ShardMethod<Q, R> method, Request<Q> request, boolean isLocal) {
    DatabaseInfo database = metadata.getCurrent().databases().get(request.databaseName());
    List<ShardResponder> owners = responders;
    if (database == null
        || database.id() != request.databaseId()
        || database.getHolds().getVersion() < request.holdVersion()
        || owners.isEmpty()) {
      return CompletableFuture.completedFuture(new Response<>(List.of()));
    }
    List<List<ShardId>> shardsByWorker = new ArrayList<>(owners.size());
    owners.forEach(_ -> shardsByWorker.add(new ArrayList<>()));
    Integer localNodeId = rpc.getLocalNodeId();
    BitSet requested = request.shards();
    for (int index = requested.nextSetBit(0); index >= 0; index = requested.nextSetBit(index + 1)) {
      if (database.placement().get(index).contains(localNodeId)) {
        ShardId shard = new ShardId(database.id(), index);
        shardsByWorker.get(shard.getWorkerIndex(owners.size())).add(shard);
      }
    }
    // Rpc completes the response early if the caller cancels the call.
    CompletableFuture<Response<R>> response = new CompletableFuture<>();
    QueryTicket ticket =
        new QueryTicket(method.isContinuation(request), response::isDone, request.tenantId());
    ResponseBudget budget =
        new ResponseBudget(
            loop.getMemoryBudget()
                .getShare(MemoryPool.TRANSFER, loop.getWorkClass())
                .createReservation(),
            isLocal);
    response.whenComplete((_, _) -> budget.releaseReservation());
    if (loop.getWorkClass() == WorkClass.QUERY) {
      response.thenAccept(completed -> recordDeclinedShare(requested, completed));
    }
    Call<Q, R> call = new Call<>(method, request, ticket, budget);
    List<CompletableFuture<WorkerResult<R>>> results = new ArrayList<>(owners.size());
    for (int workerIndex = 0; workerIndex < owners.size(); workerIndex++) {
      ShardResponder owner = owners.get(workerIndex);
      List<ShardId> shards = shardsByWorker.get(workerIndex);
      if (!shards.isEmpty()) {
        results.add(
            CompletableFuture.completedFuture(shards)
                .thenComposeAsync(
                    _ -> owner.serveShards(call, database, shards), owner.loop::executeHandoff));
      }
    }
    // The first failure cancels the other workers.
    results.forEach(
        result ->
            result.whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    loop.executeHandoff(() -> response.completeExceptionally(failure));
                  }
                }));
    Futures.collectAll(results)
        .thenApply(ShardResponder::createResponse)
        .thenAcceptAsync(response::complete, loop::executeHandoff);
    return response;
  }

  private void recordDeclinedShare(BitSet requestedShards, Response<?> response) {
    int declinedCount = requestedShards.cardinality() - response.deferredShards().cardinality();
    for (Answer<?> answer : response.answers()) {
      declinedCount -= answer.shards().cardinality();
    }
    rpc.getQueryQueueMeter()
        .recordResponse(
            (double) declinedCount / Math.max(1, requestedShards.cardinality()), loop.getNanos());
  }

  private static <R> Response<R> createResponse(List<WorkerResult<R>> results) {
    Response<R> response = new Response<>(new ArrayList<>(results.size()));
    for (WorkerResult<R> result : results) {
      if (result.answer != null) {
        response.answers().add(result.answer);
      } else if (result.deferredShards != null) {
        response.deferredShards().or(result.deferredShards);
      }
    }
    return response;
  }

  private <Q, R> CompletableFuture<WorkerResult<R>> serveShards(
      Call<Q, R> call, DatabaseInfo database, List<ShardId> shards) {
    @SuppressWarnings("unchecked") // A method id has one pair of types.
    Registration<Q, R> registration =
        (Registration<Q, R>)
            Objects.requireNonNull(registrationsByMethodId.get(call.method.method().id()));
    return registration.evaluator.isBatched(call.request.parameters()) && isBatchingEnabled()
        ? batcher.submitQuery(() -> answerShards(registration, call, database, shards))
        : answerShards(registration, call, database, shards);
  }

  private boolean isBatchingEnabled() {
    ClusterMetadata state = metadata.getCurrent();
    if (state.version() != settingsVersion) {
      settingsVersion = state.version();
      batchesSearches =
          ClusterSettings.read(state).searchBatching() == ClusterSettings.SearchBatching.ON;
    }
    return batchesSearches;
  }

  private <Q, R> CompletableFuture<WorkerResult<R>> answerShards(
      Registration<Q, R> registration,
      Call<Q, R> call,
      DatabaseInfo database,
      List<ShardId> shards) {
    boolean isChecked = registration.evaluator.readsSelectableLeaves(call.request.parameters());
    PendingLeafCheck check = new PendingLeafCheck(findRules, isChecked ? shards : List.of());
    CompletableFuture<List<ShardId>> passed = registration.barrier.await(shards);
    // A barrier that waits completes in the queue of the work class. No evaluation bypasses that.
    return (passed.isDone() ? passed.whenCompleteAsync((_, _) -> {}, loop) : passed)
        .thenCompose(
            currentShards ->
                evaluateShards(database, currentShards, registration.evaluator, call, check))
        .thenApply(result -> check.hasFilteredChange() ? new WorkerResult<R>(null, null) : result);
  }

  private <Q, R> CompletableFuture<WorkerResult<R>> evaluateShards(
      DatabaseInfo database,
      List<ShardId> shards,
      ShardEvaluator<Q, R> evaluator,
      Call<Q, R> call,
      PendingLeafCheck check) {
    Request<Q> request = call.request;
    QueryTicket ticket = call.ticket;
    ticket.checkNotCancelled();
    List<ShardStore> copies = new ArrayList<>(shards.size());
    Predicate<DocumentKey> isRead = key -> evaluator.readsKey(request.parameters(), key);
    for (ShardId shard : shards) {
      ShardStore copy = store.findShard(shard);
      if (copy != null && !check.hasPendingLeaf(shard, isRead)) {
        copies.add(copy);
      }
    }
    if (copies.isEmpty()) {
      return declineShards();
    }
    DocumentLoader loader =
        new DocumentLoader(
            loop,
            ticket,
            evaluator.readsBlockedDocuments() ? HoldSet.NONE : database.getHolds(),
            (double) copies.size() / request.queryShardCount());
    Evaluation evaluation =
        new Evaluation(
            database, rpc.getLocalNodeId(), copies, loader, ticket, request.isFirstChoice(), loop);
    long[] integrityIds = getIntegrityIds(copies);
    return evaluator
        .evaluate(evaluation, request.parameters())
        .thenCompose(
            result -> {
              BitSet answeredShards = evaluation.getAnsweredShards();
              if (answeredShards.isEmpty()) {
                return declineShards();
              }
              long resultBytes = call.method.estimateResultBytes().applyAsLong(result);
              if (!call.budget.tryAddResult(
                  resultBytes > 0 ? resultBytes : loader.getVisitedBytes())) {
                return CompletableFuture.completedFuture(new WorkerResult<R>(null, answeredShards));
              }
              return awaitDurability(evaluation, evaluator.requiresSavedState(request.parameters()))
                  .thenApply(
                      isDurable ->
                          new WorkerResult<>(
                              !isDurable || !Arrays.equals(integrityIds, getIntegrityIds(copies))
                                  ? null
                                  : new Answer<>(answeredShards, result),
                              null));
            });
  }

  /** Returns whether all that {@code evaluation} can have read is synced, or saved if required. */
  private CompletableFuture<Boolean> awaitDurability(
      Evaluation evaluation, boolean requiresSavedState) {
    if (!requiresSavedState) {
      return store.awaitSync().thenApply(_ -> true);
    }
    List<ShardId> answeredShards = new ArrayList<>(evaluation.getCopies().size());
    for (ShardStore copy : evaluation.getCopies()) {
      if (evaluation.getAnsweredShards().get(copy.getShard().index())) {
        answeredShards.add(copy.getShard());
      }
    }
    return confirmation.confirmChanges(answeredShards);
  }

  /** A copy that finds a damaged record forgets its key, so a concurrent result may lack a row. */
  private static long[] getIntegrityIds(List<ShardStore> copies) {
    long[] integrityIds = new long[copies.size()];
    Arrays.setAll(integrityIds, index -> copies.get(index).getIntegrityId());
    return integrityIds;
  }

  private static <R> CompletableFuture<WorkerResult<R>> declineShards() {
    return CompletableFuture.completedFuture(new WorkerResult<>(null, null));
  }
}
