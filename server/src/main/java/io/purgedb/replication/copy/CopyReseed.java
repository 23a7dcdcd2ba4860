package io.purgedb.replication.copy;

import io.purgedb.storage.PurgeLog;
import java.nio.ByteBuffer;

/**
 * The rules by which a {@link ShardCopy} reseeds. After a notice of expiry it refuses service until
 * it completes a later round with one peer that is not recovering. Every saved change is on two
 * copies, so it then holds them all. A round with a peer that expired it follows the registry
 * merge.
 *
 * <p>The notice is an attribute of the store, of one byte. Another holds the purge sequence after
 * the last merged registry page, in eight bytes.
 */
public final class CopyReseed {
  private static final String ATTRIBUTE = "expiry";
  private static final String SEQUENCE_ATTRIBUTE = "reseeded_purge_sequence";

  private final ShardCopy copy;
  private boolean hasExpiryNotice;
  private long noticeLogicalTime;
  private long lastPurgeSequence;

  CopyReseed(ShardCopy copy) {
    this.copy = copy;
  }

  /** Starts the registry merge that a peer demands at {@code logicalTime}. */
  public void startReseed(PeerLink source, long logicalTime) {
    source.registryCursor = 0;
    noticeLogicalTime = logicalTime;
    setExpiryNotice(true);
    copy.links.forEach(PeerLink::resumeRounds);
    copy.save();
  }

  /** Records a round that started at {@code logicalTime}, and applied all that the disk permits. */
  public void recordRound(PeerLink link, SyncProtocol.Page page, long logicalTime) {
    if (hasExpiryNotice
        && logicalTime > noticeLogicalTime
        && !page.isRecovering()
        && copy.links.contains(link)) {
      setExpiryNotice(false);
    }
  }

  /** Stops waiting for a round, because the operator declared both peers lost. */
  public void discardExpiryNotice() {
    setExpiryNotice(false);
  }

  boolean hasExpiryNotice() {
    return hasExpiryNotice;
  }

  /** Returns the copy's purge sequence after the last merged registry page, or 0. */
  public long getLastPurgeSequence() {
    return lastPurgeSequence;
  }

  void readAttributes() {
    byte[] saved = copy.store.getAttribute(ATTRIBUTE);
    hasExpiryNotice = saved != null && saved[0] != 0;
    // Formats before 5 store a notice as links that require a round outside a recovery.
    if (!copy.isRecovering() && copy.links.stream().anyMatch(PeerLink::isSyncRequired)) {
      copy.links.forEach(link -> link.isSyncRequired = false);
      setExpiryNotice(true);
    }
    byte[] savedSequence = copy.store.getAttribute(SEQUENCE_ATTRIBUTE);
    lastPurgeSequence = savedSequence == null ? 0 : ByteBuffer.wrap(savedSequence).getLong();
  }

  private void setExpiryNotice(boolean hasNotice) {
    if (hasExpiryNotice != hasNotice) {
      hasExpiryNotice = hasNotice;
      copy.store.setAttribute(ATTRIBUTE, new byte[] {(byte) (hasNotice ? 1 : 0)});
      copy.recordChange();
    }
  }

  /** Returns whether the copy cannot know of an expiry, because no peer has answered it yet. */
  boolean isCheckpointStateUnknown() {
    return !copy.links.isEmpty()
        && copy.links.stream().allMatch(link -> link.getState() == PeerLink.State.UNCONFIRMED);
  }

  /** Records a merged registry page. The log resumes at the sequence of the first page. */
  public void advanceReseed(
      PeerLink source, long registryCursor, long purgeSequence, boolean isComplete) {
    if (source.registryCursor == 0) {
      source.purgeCursor = purgeSequence;
    }
    source.registryCursor = isComplete ? PeerLink.NO_RESEED : registryCursor;
    if (lastPurgeSequence != copy.store.getPurgeLog().getSequence()) {
      lastPurgeSequence = copy.store.getPurgeLog().getSequence();
      copy.store.setAttribute(
          SEQUENCE_ATTRIBUTE, ByteBuffer.allocate(Long.BYTES).putLong(lastPurgeSequence).array());
    }
    if (isComplete) {
      copy.save();
    } else {
      copy.markDirty();
    }
  }

  /**
   * Registers each missing or unreadable peer checkpoint at sequence 0. Two expired peers mean that
   * the record that ended one expiry was lost; either may be stale, so both count as unreadable. A
   * peer whose cursor is below the log's floor still has to reseed.
   */
  void registerUnreadableCheckpoints() {
    PurgeLog log = copy.store.getPurgeLog();
    long expiredCount =
        copy.links.stream()
            .map(link -> log.findCheckpoint(link.consumer))
            .filter(checkpoint -> checkpoint != null && checkpoint.isExpired())
            .count();
    for (PeerLink link : copy.links) {
      if (expiredCount > 1 || log.findCheckpoint(link.consumer) == null) {
        log.registerCheckpoint(link.consumer, 0);
      }
    }
  }
}
