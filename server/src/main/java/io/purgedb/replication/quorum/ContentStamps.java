package io.purgedb.replication.quorum;

import io.purgedb.model.Mutation;
import io.purgedb.runtime.EventLoop;

/**
 * Orders the proposals of one replicated revision, so that a merge keeps the saved content.
 *
 * <p>If a failed proposal is on one peer, its proposer is one of the two copies that can save
 * another. So a worker refuses every stamp up to those of its failed proposals, and the refused
 * proposer continues above them.
 */
public final class ContentStamps {
  private static final int STAMPS_PER_MILLISECOND = 1 << 20;

  private final EventLoop loop;

  /** Its initial value bounds the stamps of this node's earlier processes. */
  private long maxRefusedStamp;

  private long maxPeerRefusedStamp;

  public ContentStamps(EventLoop loop) {
    this.loop = loop;
    maxRefusedStamp = loop.getEpochMillis() * STAMPS_PER_MILLISECOND;
  }

  /** The random part distinguishes the stamps of concurrent proposers. */
  long createStamp() {
    long clockStamp = loop.getEpochMillis() * STAMPS_PER_MILLISECOND;
    return Math.max(clockStamp, Math.max(maxRefusedStamp, maxPeerRefusedStamp))
        + loop.getRandom().nextInt(1, STAMPS_PER_MILLISECOND);
  }

  long getMaxRefusedStamp() {
    return maxRefusedStamp;
  }

  boolean refusesMutation(Mutation mutation) {
    long stamp = getStamp(mutation);
    return stamp != 0 && stamp <= maxRefusedStamp;
  }

  /** Records that a peer may store {@code mutation}, which the local copy has not applied. */
  void recordFailedProposal(Mutation mutation) {
    maxRefusedStamp = Math.max(maxRefusedStamp, getStamp(mutation));
  }

  /** Records the result of {@link #getMaxRefusedStamp} on a peer. */
  void recordPeerRefusal(long stamp) {
    maxPeerRefusedStamp = Math.max(maxPeerRefusedStamp, stamp);
  }

  private static long getStamp(Mutation mutation) {
    return mutation instanceof Mutation.AddLeaf write ? write.contentStamp() : 0;
  }
}
