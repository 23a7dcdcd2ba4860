package io.purgedb.replication.copy;

import io.purgedb.model.ShardId;
import java.util.List;

/**
 * A snapshot of one local copy for operators.
 *
 * @param awaitedNodeIds the peers that the copy must sync from before it serves; in a reseed, one
 *     of them
 * @param awaitsMetadata the copy must also read from the metadata group before it serves
 * @param pendingCount an upper bound of the peers' changes and purges that it has yet to check
 * @param hasLostState the copy provably lost saved state, and has not recovered since
 * @param hasUnacceptedLoss the copy lost state that its peers cannot restore, and waits for an
 *     operator
 */
public record CopyStatus(
    ShardId shard,
    int copyIndex,
    State state,
    List<Integer> awaitedNodeIds,
    boolean awaitsMetadata,
    long pendingCount,
    boolean hasLostState,
    boolean hasUnacceptedLoss) {
  /** Why a copy with {@link #hasUnacceptedLoss} refuses service. */
  public static final String LOSS_REASON =
      "lost saved changes that no other copy is known to hold; start the nodes on their latest data"
          + " directories, restore a backup or run accept-loss";

  /** Returns what a copy that refuses service waits for, as a verb phrase. */
  public String describeWait() {
    return (state == State.RESEEDING ? "must sync from one of the nodes " : "must sync from nodes ")
        + awaitedNodeIds
        + (awaitsMetadata ? " and reach a metadata leader and its witnesses" : "");
  }

  /** See {@link ShardCopy} for the transitions. */
  public enum State {
    SERVING,
    CATCHING_UP,
    RESEEDING,
    RECOVERING
  }
}
