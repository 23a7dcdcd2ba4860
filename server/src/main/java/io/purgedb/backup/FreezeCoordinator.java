package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.replication.Replication;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.ShardQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Waits until other nodes have applied a freeze or a publication. Thread-safe. */
public final class FreezeCoordinator {
  private final List<Replication> workers;
  private final MetadataService metadata;

  /** {@code workers} is ordered by worker index. */
  FreezeCoordinator(List<Replication> workers, MetadataService metadata) {
    this.workers = List.copyOf(workers);
    this.metadata = metadata;
  }

  /** Fails with status 409 if a member is down, because {@link #freezeMembers} needs them all. */
  public CompletableFuture<Void> checkMembers() {
    QuorumContext context = workers.getFirst().getContext();
    return CompletableFuture.runAsync(
        () -> {
          for (int nodeId : listMemberIds()) {
            if (!context.rpc().isReachable(nodeId)) {
              throw DatabaseException.createConflict(
                  "The command needs every node, but node " + nodeId + " is down.");
            }
          }
        },
        context.loop());
  }

  /**
   * Completes when the registry of the database that {@code stagingId} replaces is final. Every
   * member confirms that, because one with older metadata could save a purge that the restore never
   * reads.
   */
  public CompletableFuture<Void> freezeMembers(long stagingId) {
    return checkMembers()
        .thenCompose(
            _ -> callMembers((protocol, nodeId) -> protocol.awaitFrozen(nodeId, stagingId)));
  }

  /**
   * Fails with status 503 unless every member has applied the publication of {@code databaseId}.
   */
  CompletableFuture<Void> confirmPublication(long databaseId) {
    return callMembers((protocol, nodeId) -> protocol.confirmPublished(nodeId, databaseId));
  }

  /**
   * Returns copies that together hold every purge which {@code database} can still save.
   *
   * @param operationId see {@code EditGate#awaitFrozen}
   */
  public CompletableFuture<List<StateReader.Source>> freezeCopies(
      DatabaseInfo database, long operationId) {
    return Futures.concatenateAll(
        IntStream.range(0, database.getShardCount())
            .mapToObj(index -> freezeShard(database, index, operationId))
            .toList());
  }

  private CompletableFuture<List<StateReader.Source>> freezeShard(
      DatabaseInfo database, int shardIndex, long operationId) {
    Replication worker =
        workers.get(new ShardId(database.id(), shardIndex).getWorkerIndex(workers.size()));
    List<CompletableFuture<Boolean>> confirmations = new ArrayList<>();
    for (int nodeId : database.placement().get(shardIndex)) {
      confirmations.add(
          callOnLoop(
                  worker,
                  protocol ->
                      worker.getContext().rpc().isReachable(nodeId)
                          ? protocol.awaitFrozen(nodeId, operationId)
                          : completedFuture(false))
              .exceptionally(_ -> false));
    }
    return Futures.collectAll(confirmations)
        .thenApply(isFrozen -> selectSources(database, shardIndex, isFrozen));
  }

  /**
   * A copy that is not frozen may yet complete a purge that one frozen copy holds, which a barrier
   * would miss. Each frozen copy is then scanned.
   */
  private static List<StateReader.Source> selectSources(
      DatabaseInfo database, int shardIndex, List<Boolean> isFrozen) {
    List<StateReader.Source> frozen =
        IntStream.range(0, isFrozen.size())
            .filter(isFrozen::get)
            .mapToObj(copyIndex -> new StateReader.Source(database, shardIndex, copyIndex))
            .toList();
    if (frozen.size() <= isFrozen.size() / 2) {
      throw DatabaseException.createUnavailable("Shard " + shardIndex + " has no quorum.");
    }
    return frozen.size() < isFrozen.size()
        ? frozen
        : List.of(new StateReader.Source(database, shardIndex, ShardQuery.ANY_COPY));
  }

  /** Applies {@code call} to each member's node id on the loop of each worker. */
  private CompletableFuture<Void> callMembers(
      BiFunction<RestoreProtocol, Integer, CompletableFuture<Boolean>> call) {
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    for (Replication worker : workers) {
      for (int nodeId : listMemberIds()) {
        calls.add(callOnLoop(worker, protocol -> call.apply(protocol, nodeId)));
      }
    }
    return Futures.awaitAll(calls);
  }

  private static CompletableFuture<Boolean> callOnLoop(
      Replication worker, Function<RestoreProtocol, CompletableFuture<Boolean>> call) {
    return completedFuture(worker.getRestoreProtocol())
        .thenComposeAsync(call, worker.getContext().loop());
  }

  private List<Integer> listMemberIds() {
    return metadata.getCurrent().nodes().values().stream()
        .filter(node -> node.isActive() || node.state() == NodeInfo.State.LEAVING)
        .map(NodeInfo::id)
        .toList();
  }
}
