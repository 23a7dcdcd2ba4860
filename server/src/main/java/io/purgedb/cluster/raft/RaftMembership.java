package io.purgedb.cluster.raft;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a voter needs to know about the nodes of the cluster, including those that do not vote. */
public interface RaftMembership {
  /**
   * Makes sure that the next leader knows every committed state that a node has cached.
   *
   * @param logVersion the version that the most advanced log leads to, or 0 if all are empty
   * @param emptyVoterIds the voters that answered without any Raft state
   * @return why the recovery must wait, if it must; never a failure
   */
  CompletableFuture<Optional<String>> collectCaches(
      Set<Integer> lostNodeIds, long logVersion, List<Integer> emptyVoterIds);

  /** Returns whether an operator gave up committed states that a returning disk may hold. */
  boolean hasAbandonedHistory();

  /** Replaces the stopped voter of {@code epoch}, whose data directory is superseded. */
  void restartVoter(long epoch);

  /** Returns whether the group has committed that the disk of {@code nodeId} is lost. */
  boolean isDiskLost(int nodeId);

  /** Returns the shortest recent round trip between {@code voterId} and any other voter, or 0. */
  long getMinRoundTripNanos(int voterId);
}
