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
 * poll of the voters and of the holders of the database's copies.
 */
final class LeaseRead {
  private static final long HEDGE_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(50).toNanos();
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** How long a quorum waits for the other responsive nodes, which may know of its removal. */
  private static final long GRACE_PERIOD_NANOS = Duration.ofMillis(100).toNanos();

  private final EventLoop loop;
  private final Rpc rpc;
  private final MetadataService metadata;
  private final MetadataDistributor distributor;
  private final DatabaseInfo database;
  private final Set<Integer> polledIds = new TreeSet<>();
  private final Set<Integer> finishedIds = new TreeSet<>();
  private final Set<Integer> failedIds = new TreeSet<>();
  private final Set<Integer> provenIds = new TreeSet<>();
  private final Set<Integer> validatedIds = new TreeSet<>();
  private final CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
  private final long startNanos;
  private boolean isRetryScheduled;
  private boolean isReadingFromLeader;
  private boolean hasGracePeriodEnded;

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
    startNanos = loop.getNanos();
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
    Set<Integer> holderIds = new TreeSet<>();
    latest.placement().forEach(holderIds::addAll);
    if (polledIds.isEmpty()) {
      loop.schedule(GRACE_PERIOD_NANOS, this::endGracePeriod);
    }
    holderIds.forEach(this::pollOnce);
    current.getVoterIds().forEach(this::pollOnce);

    Set<Integer> fencedIds = metadata.listFencedNodeIds();
    provenIds.removeAll(fencedIds);
    validatedIds.removeAll(fencedIds);
    if (hasHolderQuorum(latest, holderIds)) {
      if (hasGracePeriodEnded || polledIds.stream().noneMatch(this::isResponseExpected)) {
        result.complete(current);
      }
    } else if (finishedIds.containsAll(holderIds)
        && !(isReadingFromLeader && current.hasVoterMajority(rpc::isResponsive))) {
      failUnlessReconnecting();
    }
  }

  private void failUnlessReconnecting() {
    if (rpc.hasReturningPeer() && loop.getNanos() - startNanos < CALL_TIMEOUT_NANOS) {
      if (!isRetryScheduled) {
        isRetryScheduled = true;
        loop.schedule(RETRY_DELAY_NANOS, this::repeatFailedPolls);
      }
    } else {
      result.completeExceptionally(
          DatabaseException.createUnavailable(
              "The rights cannot be confirmed: this node reaches no metadata leader, and no quorum"
                  + " of any shard whose cached metadata is provably current."));
    }
  }

  private void repeatFailedPolls() {
    isRetryScheduled = false;
    polledIds.removeAll(failedIds);
    finishedIds.removeAll(failedIds);
    failedIds.clear();
    pollHolders();
  }

  /**
   * A majority of each shard confirms a revocation, so the majority of one shard includes a node
   * that has it. That suffices once no other holder is expected to answer, and keeps the shards
   * with a quorum in service.
   */
  private boolean hasHolderQuorum(DatabaseInfo latest, Set<Integer> holderIds) {
    return latest.placement().stream().allMatch(this::hasShardQuorum)
        || (latest.hasQuorumOfAnyShard(this::hasShardQuorum)
            && holderIds.stream().noneMatch(this::isResponseExpected));
  }

  /**
   * A cache that only its marker proves may lack a revocation that its node confirmed on another
   * machine, so it counts only together with those of all other holders.
   */
  private boolean hasShardQuorum(List<Integer> nodeIds) {
    return Placement.isMajority(nodeIds, validatedIds::contains) || provenIds.containsAll(nodeIds);
  }

  private boolean isResponseExpected(int nodeId) {
    return !finishedIds.contains(nodeId) && rpc.isResponsive(nodeId);
  }

  private void endGracePeriod() {
    hasGracePeriodEnded = true;
    pollHolders();
  }

  private void pollOnce(int nodeId) {
    if (polledIds.add(nodeId)) {
      distributor
          .pollNode(nodeId, CALL_TIMEOUT_NANOS)
          .whenCompleteAsync(
              (response, failure) -> {
                finishedIds.add(nodeId);
                if (failure != null) {
                  failedIds.add(nodeId);
                }
                if (failure == null && response.isProven()) {
                  provenIds.add(nodeId);
                }
                if (failure == null && response.isValidated()) {
                  validatedIds.add(nodeId);
                }
                pollHolders();
              },
              loop);
    }
  }
}
