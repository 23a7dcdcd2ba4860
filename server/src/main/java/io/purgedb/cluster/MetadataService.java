package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.transport.LeaseFence;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's access to the cluster metadata. Thread-safe. Futures complete and listeners run on the
 * service's own thread, so callbacks must not block and must pass work to their own event loop.
 */
public interface MetadataService {
  /** How long a {@link #readFromQuorum} may grant access, counted from its start. */
  Duration ACCESS_LEASE = Duration.ofSeconds(1);

  /** How long after their last linearizable reads two holders of a shard can renew a lease. */
  Duration MEMBERSHIP_TIMEOUT = Duration.ofMinutes(10);

  /** A node's part in the metadata group. */
  enum VoterState {
    NON_VOTER,
    /** Its disk is not provably current, so it waits for the logs of all other voters. */
    RECOVERING,
    VOTING
  }

  /**
   * Returns the newest state that this node has cached. Never blocks. Until a node with an empty
   * disk has reached the metadata group, the state has version 0 and no databases, which does not
   * mean that none exist. Likewise after a restart on an old disk: an absent database has been
   * deleted only if its id is at most the state's version.
   */
  ClusterMetadata getCurrent();

  /** Returns the fence that all loops of this node share. */
  LeaseFence getLeaseFence();

  /**
   * Calls {@code listener} with the current state during this call, and later with newer states in
   * version order; versions may be skipped. A task that the listener queues on an event loop
   * precedes any request that starts after the {@link #submit} of that state has completed.
   */
  void addListener(Consumer<ClusterMetadata> listener);

  /**
   * Returns a state that includes every command completed before this call, and makes {@link
   * #getCurrent} at least as new. Fails with a 503 {@link DatabaseException} without a majority of
   * the voters.
   */
  CompletableFuture<ClusterMetadata> readLatest();

  /**
   * Like {@link #readLatest}, but without a Raft leader makes {@link #getCurrent} as new as the
   * current caches of a quorum of a shard's nodes, and those of the responsive holders and voters.
   * A change of the security object or a deletion of {@code database} is not acknowledged until one
   * {@link #ACCESS_LEASE} after the start of any such read that misses it. Fails with a 503 {@link
   * DatabaseException}.
   */
  CompletableFuture<ClusterMetadata> readFromQuorum(DatabaseInfo database);

  /**
   * Returns how long {@code lostIds}, which were removed or declared as lost, may still get a lease
   * for {@code database} if they run. Fails with status 409 if they may be a majority of the
   * voters, and with 503 if their fence is not established yet. The default suits a service that
   * grants no lease without a leader.
   */
  default CompletableFuture<Duration> computeFenceDelay(
      DatabaseInfo database, Set<Integer> lostIds) {
    return CompletableFuture.completedFuture(Duration.ZERO);
  }

  /** Returns whether {@code nodeId} answers this node, also if it is fenced. Never fails. */
  default CompletableFuture<Boolean> probeNode(int nodeId) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Applies {@code command} at most once, and returns a state that includes it. On success every
   * reachable node has that state; the wait for other nodes is bounded. Fails with a {@link
   * DatabaseException}: a 4xx status means that nothing changed, and 503 that the outcome is
   * unknown. A deletion or a change of a setting applies only to the target in {@link #getCurrent};
   * see {@link Preconditions}.
   */
  CompletableFuture<ClusterMetadata> submit(MetadataCommand command);

  /**
   * Returns whether this node's files hold no index definition that was removed before the call.
   * Fails like {@link #readLatest}. The default suits a service whose only file is its cache.
   */
  default CompletableFuture<Boolean> hasErasedFormerStates() {
    return readLatest().thenApply(_ -> true);
  }

  /**
   * Erases the metadata from the files of a removed node, which must have erased its copies. Fails
   * like {@link #readLatest}.
   */
  default CompletableFuture<?> eraseFiles() {
    return readLatest();
  }

  VoterState getVoterState();

  /** Returns why the metadata waits for a disk or for {@link #acceptLoss}, if this node knows. */
  default Optional<String> findLossReason() {
    return Optional.empty();
  }

  /**
   * Lets the group continue from the newest remaining state. Call it on one node. Fails with status
   * 409 while a member that is not declared lost does not answer.
   *
   * @param sourceNodeId the node whose history stays; with diverged nodes, null fails with status
   *     409
   * @return whether the group was waiting for lost metadata, or had diverged
   */
  default CompletableFuture<Boolean> acceptLoss(@Nullable Integer sourceNodeId, boolean isDryRun) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Fences the data directory of {@code nodeId} durably, and lets this node's voter finish its
   * running recovery without that node. Needs no majority of the voters.
   *
   * @return whether it was waiting for that node
   */
  CompletableFuture<Boolean> declareLost(int nodeId);

  /** Completes once the metadata includes each {@link #declareLost} that this node has received. */
  default CompletableFuture<Void> commitDeclarations() {
    return CompletableFuture.completedFuture(null);
  }

  /** As {@link #declareLost}, but without the fence, so the directory may still return. */
  default CompletableFuture<Boolean> releaseVoter(int nodeId) {
    return CompletableFuture.completedFuture(false);
  }

  /**
   * Returns the nodes that must exchange no document with any other: those that were removed, the
   * {@link PendingLosses}, and those that were declared lost and have no new data directory. It may
   * include the local node.
   */
  Set<Integer> listFencedNodeIds();

  /**
   * Returns the members with another metadata history, in which a database id may name another
   * database. They must exchange no document with this node, whose metadata reads fail meanwhile.
   */
  default Set<Integer> listDivergedNodeIds() {
    return Set.of();
  }
}
