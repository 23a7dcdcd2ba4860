package io.purgedb.shard;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.model.ShardId;
import io.purgedb.replication.sync.Barrier;
import io.purgedb.shard.ShardMethod.Request;
import io.purgedb.shard.ShardMethod.Response;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps that let one copy answer alone. The barrier gives it every saved write and purge,
 * the evaluator catches up its indexes and reads, and the final sync keeps state that a crash could
 * undo from leaving the node.
 */
public final class ShardResponder {
  private record LocalShards(
      long databaseId, List<List<Integer>> placement, BitSet indexes, List<ShardId> shards) {}

  private final Rpc rpc;
  private final Store store;
  private final Barrier barrier;
  private final MetadataService metadata;
  private @Nullable LocalShards last;

  public ShardResponder(Rpc rpc, Store store, Barrier barrier, MetadataService metadata) {
    this.rpc = rpc;
    this.store = store;
    this.barrier = barrier;
    this.metadata = metadata;
  }

  public <Q, R> void register(ShardMethod<Q, R> method, ShardEvaluator<Q, R> evaluator) {
    rpc.register(method.method(), request -> serveRequest(request, evaluator));
  }

  private <Q, R> CompletableFuture<Response<R>> serveRequest(
      Request<Q> request, ShardEvaluator<Q, R> evaluator) {
    DatabaseInfo database = metadata.getCurrent().databases().get(request.databaseName());
    if (database == null || database.id() != request.databaseId()) {
      return declineShards();
    }
    return barrier
        .await(listLocalShards(database, request.shards()))
        .thenCompose(currentShards -> evaluateShards(database, currentShards, evaluator, request));
  }

  /** Consecutive searches name the same shards, so the last result is kept. */
  @SuppressWarnings("ReferenceEquality") // Changed metadata has a new instance.
  private List<ShardId> listLocalShards(DatabaseInfo database, BitSet indexes) {
    if (last == null
        || last.placement != database.placement()
        || last.databaseId != database.id()
        || !last.indexes.equals(indexes)) {
      List<ShardId> shards =
          indexes.stream()
              .filter(index -> database.placement().get(index).contains(rpc.getLocalNodeId()))
              .mapToObj(index -> new ShardId(database.id(), index))
              .toList();
      last = new LocalShards(database.id(), database.placement(), indexes, shards);
    }
    return last.shards;
  }

  private <Q, R> CompletableFuture<Response<R>> evaluateShards(
      DatabaseInfo database,
      List<ShardId> shards,
      ShardEvaluator<Q, R> evaluator,
      Request<Q> request) {
    List<ShardStore> copies = new ArrayList<>(shards.size());
    for (ShardId shard : shards) {
      ShardStore copy = store.findShard(shard);
      if (copy != null) {
        copies.add(copy);
      }
    }
    if (copies.isEmpty()) {
      return declineShards();
    }
    Evaluation evaluation = new Evaluation(database, rpc.getLocalNodeId(), copies);
    long[] integrityIds = getIntegrityIds(copies);
    return evaluator
        .evaluate(evaluation, request.parameters())
        .thenCompose(
            result ->
                evaluation.getAnsweredShards().isEmpty()
                        || !Arrays.equals(integrityIds, getIntegrityIds(copies))
                    ? declineShards()
                    : (evaluator.awaitsSync()
                            ? CompletableFuture.<Void>completedFuture(null)
                            : store.awaitSync())
                        .thenApply(_ -> new Response<>(evaluation.getAnsweredShards(), result)));
  }

  /** A copy that finds a damaged record forgets its key, so a concurrent result may lack a row. */
  private static long[] getIntegrityIds(List<ShardStore> copies) {
    long[] integrityIds = new long[copies.size()];
    Arrays.setAll(integrityIds, index -> copies.get(index).getIntegrityId());
    return integrityIds;
  }

  private static <R> CompletableFuture<Response<R>> declineShards() {
    return CompletableFuture.completedFuture(new Response<>(new BitSet(), null));
  }
}
