package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * One {@link MetadataService#readFromQuorum}: a linearizable read and, unless that succeeds soon, a
 * poll of the holders of the database's copies. Only a proven cache counts, because any other may
 * have lost a revocation that its node confirmed.
 */
final class LeaseRead {
  private static final long HEDGE_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final EventLoop loop;
  private final Rpc rpc;
  private final MetadataService metadata;
  private final MetadataDistributor distributor;
  private final DatabaseInfo database;
  private final Set<Integer> polledIds = new TreeSet<>();
  private final Set<Integer> finishedIds = new TreeSet<>();
  private final Set<Integer> provenIds = new TreeSet<>();
  private final CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
  private boolean isReadingFromLeader;

  LeaseRead(
      EventLoop loop,
      Rpc rpc,
      MetadataService metadata,
      MetadataDistributor distributor,
      DatabaseInfo database) {
    this.loop = loop;
    this.rpc = rpc;
    this.metadata = metadata;
    this.distributor = distributor;
    this.database = database;
  }

  CompletableFuture<ClusterMetadata> start() {
    isReadingFromLeader = metadata.getCurrent().hasVoterMajority(rpc::isResponsive);
    if (isReadingFromLeader) {
      metadata
          .readLatest()
          .whenComplete(
              (state, failure) -> {
                isReadingFromLeader = false;
                if (failure == null) {
                  result.complete(state);
                } else {
                  pollHolders();
                }
              });
      loop.schedule(HEDGE_DELAY_NANOS, this::pollHolders);
    } else {
      pollHolders();
    }
    return result;
  }

  /** An answer may change the placement, so each call uses the current state. */
  private void pollHolders() {
    if (result.isDone()) {
      return;
    }
    ClusterMetadata current = metadata.getCurrent();
    DatabaseInfo latest = current.databases().getOrDefault(database.name(), database);
    provenIds.removeAll(metadata.listFencedNodeIds());
    if (hasHolderQuorum(latest)) {
      result.complete(current);
      return;
    }
    latest.placement().forEach(nodeIds -> nodeIds.forEach(this::pollOnce));
    if (finishedIds.size() == polledIds.size()
        && !(isReadingFromLeader && current.hasVoterMajority(rpc::isResponsive))) {
      result.completeExceptionally(
          DatabaseException.createUnavailable(
              "The rights cannot be confirmed: this node reaches no metadata leader, and no quorum"
                  + " of any shard whose cached metadata is provably current."));
    }
  }

  /**
   * A majority of each shard confirms a revocation, so the majority of one shard includes a node
   * that has it. That suffices once no other holder is expected to answer, and keeps the shards
   * with a quorum in service.
   */
  private boolean hasHolderQuorum(DatabaseInfo latest) {
    return latest.hasMajorityOfEachShard(provenIds::contains)
        || (latest.hasMajorityOfAnyShard(provenIds::contains)
            && latest.placement().stream()
                .flatMap(List::stream)
                .allMatch(
                    id ->
                        finishedIds.contains(id)
                            || (polledIds.contains(id) && !rpc.isResponsive(id))));
  }

  private void pollOnce(int nodeId) {
    if (polledIds.add(nodeId)) {
      distributor
          .pollNode(nodeId, CALL_TIMEOUT_NANOS)
          .whenCompleteAsync(
              (response, failure) -> {
                finishedIds.add(nodeId);
                if (failure == null && response.isProven()) {
                  provenIds.add(nodeId);
                }
                pollHolders();
              },
              loop);
    }
  }
}
