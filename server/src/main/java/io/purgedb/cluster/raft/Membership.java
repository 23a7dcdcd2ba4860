package io.purgedb.cluster.raft;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What a voter needs to know about the nodes of the cluster, including those that do not vote. */
public interface Membership {
  /**
   * Makes sure that the next leader knows every committed state that a node has cached.
   *
   * @return the nodes outside {@code lostNodeIds} that must answer first; never a failure
   */
  CompletableFuture<List<Integer>> collectCaches(Set<Integer> lostNodeIds);

  /** Returns whether the group has committed that the disk of {@code nodeId} is lost. */
  boolean isDiskLost(int nodeId);
}
