package io.purgedb.storage.segment;

import io.purgedb.storage.log.LogSegmentFiles;
import java.nio.ByteBuffer;

/**
 * Replaces the plaintext of a store once its encryption has begun: compaction rewrites the log up
 * to that point, which also makes the snapshot obsolete, and {@link RegistryMaintenance} its files.
 */
final class PlaintextRewrite {
  /** A position after the last plaintext record, or 0. Absent until encryption begins. */
  private static final String END_ATTRIBUTE = "plaintext_end";

  private final SegmentStore store;
  private final LogSegmentFiles files;
  private final boolean hasReplayedRecords;
  private boolean isStarted;

  PlaintextRewrite(SegmentStore store, boolean hasReplayedRecords) {
    this.store = store;
    this.files = store.log.getFiles();
    this.hasReplayedRecords = hasReplayedRecords;
  }

  void startIfDue() {
    if (isStarted || !files.getEncryption().isEncrypting()) {
      return;
    }
    isStarted = true;
    store.state.shards.values().forEach(store.state.activity::markActive);
    if (store.getAttribute(END_ATTRIBUTE) == null) {
      long endPosition =
          hasReplayedRecords || store.log.hasAppendedPlaintext() ? store.log.getEndPosition() : 0;
      store.setAttribute(
          END_ATTRIBUTE, ByteBuffer.allocate(Long.BYTES).putLong(endPosition).array());
      store.compactor.raiseTarget(endPosition);
    }
  }

  /** Returns the size of the log that may hold plaintext, which is positive until its wipe. */
  long getRemainingBytes() {
    byte[] attribute = store.getAttribute(END_ATTRIBUTE);
    long storedBytes = files.getStoredBytes(store.log.getEndPosition());
    if (attribute == null) {
      return Math.max(1, storedBytes);
    }
    long endPosition = ByteBuffer.wrap(attribute).getLong();
    return store.compactor.hasWiped(endPosition)
        ? 0
        : Math.max(1, Math.min(storedBytes, endPosition - files.getStartPosition()));
  }
}
