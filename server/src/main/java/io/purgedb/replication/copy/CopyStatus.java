package io.purgedb.replication.copy;

import io.purgedb.model.ShardId;
import java.util.List;

/**
 * A snapshot of one local copy for operators.
 *
 * @param awaitedNodeIds the peers that the copy must sync from before it serves
 * @param pendingCount an upper bound of the peers' changes and purges that it has yet to check
 * @param hasUnacceptedLoss the copy lost records, has no peer, and waits for an operator
 */
public record CopyStatus(
    ShardId shard,
    int copyIndex,
    State state,
    List<Integer> awaitedNodeIds,
    long pendingCount,
    boolean hasUnacceptedLoss) {
  /** Why a copy with {@link #hasUnacceptedLoss} refuses service. */
  public static final String LOSS_REASON =
      "lost records and has no peer; restore a backup or run accept-loss";

  /** See {@link ShardCopy} for the transitions. */
  public enum State {
    SERVING,
    CATCHING_UP,
    RESEEDING,
    RECOVERING
  }
}
