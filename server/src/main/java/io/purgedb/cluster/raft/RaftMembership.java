package io.purgedb.cluster.raft;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a voter needs to know about the nodes of the cluster, including those that do not vote. */
public interface RaftMembership {
  /** How a recovery continues. */
  sealed interface Decision {}

  /** The voter adopts the log at {@code logIndex}. */
  record Resume(int logIndex) implements Decision {}

  record Wait(String reason) implements Decision {}

  /** What the members knew to be committed at one time. */
  interface CommitEvidence {
    /**
     * Selects the log to continue from.
     *
     * @param logs fetched after the evidence was collected, the most advanced first
     * @param emptyVoterIds the voters that answered without any Raft state
     * @param lostVoterIds the voters that were declared lost, and have not answered
     */
    Decision selectLog(List<RaftLog> logs, List<Integer> emptyVoterIds, List<Integer> lostVoterIds);
  }

  /** Asks the leader, and all members except {@code lostNodeIds}. Never fails. */
  CompletableFuture<CommitEvidence> collectEvidence(Set<Integer> lostNodeIds);

  /** Receives each state of the log before it is stored. Its end may never commit. */
  void inspectLog(RaftLog log);

  /** Replaces the stopped voter of {@code epoch}, whose data directory is superseded. */
  void restartVoter(long epoch);

  /** Returns false if the Raft messages of {@code nodeId} may belong to another history. */
  boolean acceptsMessagesFrom(int nodeId);

  /** Returns the shortest recent round trip between {@code voterId} and any other voter, or 0. */
  long getMinRoundTripNanos(int voterId);
}
