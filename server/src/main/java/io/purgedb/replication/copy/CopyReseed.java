package io.purgedb.replication.copy;

import io.purgedb.storage.PurgeLog;

/** The rules by which a {@link ShardCopy} refuses service and reseeds after a checkpoint expiry. */
public final class CopyReseed {
  private final ShardCopy copy;

  CopyReseed(ShardCopy copy) {
    this.copy = copy;
  }

  /** Starts the registry merge that a peer demands, and applies the rules of refusal. */
  public void startReseed(PeerLink source, long nowNanos) {
    source.registryCursor = 0;
    // The merge that the first peer demanded may be complete before the second peer answers.
    if (source.isExpiryUnconfirmed || copy.links.stream().allMatch(PeerLink::isReseeding)) {
      for (PeerLink link : copy.links) {
        link.isSyncRequired = true;
        link.isExpiryUnconfirmed = false;
      }
    } else {
      awaitConfirmations(nowNanos);
    }
    copy.save();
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
    copy.reseededPurgeSequence = copy.store.getPurgeLog().getSequence();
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

  void awaitConfirmations(long nowNanos) {
    for (PeerLink link : copy.links) {
      if (!link.isReseeding()) {
        link.awaitConfirmation(nowNanos);
      }
    }
  }
}
