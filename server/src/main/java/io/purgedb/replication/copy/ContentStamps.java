package io.purgedb.replication.copy;

import io.purgedb.model.DocumentKey;
import io.purgedb.model.Mutation;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.Store;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * The promises of one worker as a Paxos acceptor for the content of replicated revisions. A {@link
 * io.purgedb.model.Leaf#contentStamp} is a ballot number.
 *
 * <p>A worker that sends a stamp to a peer promises to store no lower one for that key. The promise
 * ends when the local copy has stored the stamp. If the outcome is unknown, it remains, and extends
 * to all keys.
 */
public final class ContentStamps {
  private static final int STAMPS_PER_MILLISECOND = 1 << 20;

  /** Limits the updates of {@link #ATTRIBUTE} to about one per second. */
  private static final long RESERVED_STAMP_COUNT = 1000L * STAMPS_PER_MILLISECOND;

  private static final String ATTRIBUTE = "max_content_stamp";
  private static final int MARKER_FIELD = 0;

  private final EventLoop loop;
  private final Store store;
  private final Map<DocumentKey, LongList> pendingStampsByKey = new HashMap<>();

  /** The promise for all keys. Its initial value bounds the stamps of earlier processes. */
  private long promisedStamp;

  private long maxPeerPromisedStamp;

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
    promisedStamp = maxReservedStamp;
  }

  /** Returns the stamp of the leaf that {@code mutation} adds, or 0. */
  public static long getStamp(Mutation mutation) {
    return mutation instanceof Mutation.AddLeaf write ? write.contentStamp() : 0;
  }

  /** The random part distinguishes the stamps of concurrent proposers. */
  public long createStamp(DocumentKey key) {
    long clockStamp = loop.getEpochMillis() * STAMPS_PER_MILLISECOND;
    return Math.max(clockStamp, Math.max(getPromisedStamp(key), maxPeerPromisedStamp))
        + loop.getRandom().nextInt(1, STAMPS_PER_MILLISECOND);
  }

  /**
   * Makes the next process promise {@code stamp}. It does not wait for the sync, because two peers
   * can save a proposal while the local disk is stalled. The marker survives a restart, and after a
   * reboot each copy fetches the proposals that its peers store.
   */
  public void reserveStamp(long stamp) {
    if (stamp > maxReservedStamp) {
      maxReservedStamp = stamp + RESERVED_STAMP_COUNT;
      store.getStampMarker().set(MARKER_FIELD, maxReservedStamp);
      store.setAttribute(
          ATTRIBUTE, ByteBuffer.allocate(Long.BYTES).putLong(maxReservedStamp).array());
    }
  }

  /** Returns the lowest stamp that the local copy of {@code key} may store. */
  public long getPromisedStamp(DocumentKey key) {
    LongList pendingStamps = pendingStampsByKey.isEmpty() ? null : pendingStampsByKey.get(key);
    return pendingStamps == null
        ? promisedStamp
        : pendingStamps.longStream().reduce(promisedStamp, Math::max);
  }

  /** Promises {@code stamp} for {@code key} until {@link #finishProposal}. */
  public void startProposal(DocumentKey key, long stamp) {
    reserveStamp(stamp);
    pendingStampsByKey.computeIfAbsent(key, _ -> new LongArrayList(1)).add(stamp);
  }

  /** Ends the promise of {@link #startProposal}, unless {@link #retainPromise} was called. */
  public void finishProposal(DocumentKey key, long stamp) {
    pendingStampsByKey.computeIfPresent(
        key, (_, stamps) -> stamps.rem(stamp) && stamps.isEmpty() ? null : stamps);
  }

  /** Records that a peer may store {@code stamp}, which the local copy has not stored. */
  public void retainPromise(long stamp) {
    promisedStamp = Math.max(promisedStamp, stamp);
  }

  /** Records the result of {@link #getPromisedStamp} on a peer. */
  public void recordPeerPromise(long stamp) {
    maxPeerPromisedStamp = Math.max(maxPeerPromisedStamp, stamp);
  }

  /**
   * Returns whether {@code copy} may store {@code stamp}, which the peer behind {@code peerVote}
   * has promised or stored. A peer that has since taken a new incarnation has lost that promise.
   */
  public boolean acceptsStamp(ShardCopy copy, DocumentKey key, long stamp, Vote peerVote) {
    return stamp == 0 || (stamp >= getPromisedStamp(key) && !copy.getVote().voidsVote(peerVote));
  }
}
