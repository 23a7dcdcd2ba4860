package io.purgedb.replication.quorum;

import io.purgedb.model.Mutation;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.Store;
import java.nio.ByteBuffer;

/**
 * Orders the proposals of one replicated revision, so that a merge keeps the saved content.
 *
 * <p>If a failed proposal is on one peer, its proposer is one of the two copies that can save
 * another. So a worker refuses every stamp up to those of its failed proposals, and the refused
 * proposer continues above them.
 */
public final class ContentStamps {
  private static final int STAMPS_PER_MILLISECOND = 1 << 20;

  /** Limits the updates of {@link #ATTRIBUTE} to about one per second. */
  private static final long RESERVED_STAMP_COUNT = 1000L * STAMPS_PER_MILLISECOND;

  private static final String ATTRIBUTE = "max_content_stamp";
  private static final int MARKER_FIELD = 0;

  private final EventLoop loop;
  private final Store store;

  /** Its initial value bounds the stamps of this node's earlier processes. */
  private long maxRefusedStamp;

  private long maxPeerRefusedStamp;

  /**
   * The value of {@link #ATTRIBUTE}: a bound of all stamps that this worker proposed or applied.
   */
  private long maxReservedStamp;

  public ContentStamps(EventLoop loop, Store store) {
    this.loop = loop;
    this.store = store;
    byte[] saved = store.getAttribute(ATTRIBUTE);
    maxReservedStamp =
        Math.max(
            saved == null ? 0 : ByteBuffer.wrap(saved).getLong(),
            store.getStampMarker().get(MARKER_FIELD));
    maxRefusedStamp = Math.max(maxReservedStamp, loop.getEpochMillis() * STAMPS_PER_MILLISECOND);
  }

  /** The random part distinguishes the stamps of concurrent proposers. */
  long createStamp() {
    long clockStamp = loop.getEpochMillis() * STAMPS_PER_MILLISECOND;
    return Math.max(clockStamp, Math.max(maxRefusedStamp, maxPeerRefusedStamp))
        + loop.getRandom().nextInt(1, STAMPS_PER_MILLISECOND);
  }

  /**
   * Makes the next process refuse the stamps up to that of {@code mutation}. It does not wait for
   * the sync, because two peers can save a proposal while the local disk is stalled. The marker
   * survives a restart, and after a reboot each copy fetches the proposals that its peers store.
   */
  void reserveStamp(Mutation mutation) {
    if (getStamp(mutation) > maxReservedStamp) {
      maxReservedStamp = getStamp(mutation) + RESERVED_STAMP_COUNT;
      store.getStampMarker().set(MARKER_FIELD, maxReservedStamp);
      store.setAttribute(
          ATTRIBUTE, ByteBuffer.allocate(Long.BYTES).putLong(maxReservedStamp).array());
    }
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
    return switch (mutation) {
      case Mutation.AddLeaf write -> write.contentStamp();
      case Mutation.RaiseStamp raise -> raise.contentStamp();
      case Mutation.AddCovers _ -> 0;
    };
  }
}
