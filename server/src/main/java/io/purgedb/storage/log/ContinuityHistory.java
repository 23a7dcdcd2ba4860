package io.purgedb.storage.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The last continuity ids of a log, oldest first, each with the position at which it ended. It
 * tells an outdated {@link SyncMarker} of this log from the marker of another. An entry is encoded
 * as two longs.
 */
public final class ContinuityHistory {
  private static final int ENTRY_BYTES = 2 * Long.BYTES;
  private static final int MAX_ENTRY_COUNT = 64;

  private final byte[] entries;

  /** Adds one entry to {@code saved}, an earlier result of {@link #getBytes}. */
  public ContinuityHistory(byte @Nullable [] saved, long continuityId, long endPosition) {
    int keptBytes = saved == null ? 0 : Math.min(saved.length, (MAX_ENTRY_COUNT - 1) * ENTRY_BYTES);
    ByteBuffer buffer = ByteBuffer.allocate(keptBytes + ENTRY_BYTES);
    if (saved != null) {
      buffer.put(saved, saved.length - keptBytes, keptBytes);
    }
    entries = buffer.putLong(continuityId).putLong(endPosition).array();
  }

  public byte[] getBytes() {
    return entries;
  }

  /** Returns whether the log reached {@code position} while it had {@code continuityId}. */
  public boolean includesPosition(long continuityId, long position) {
    ByteBuffer buffer = ByteBuffer.wrap(entries);
    for (int offset = 0; offset < entries.length; offset += ENTRY_BYTES) {
      if (buffer.getLong(offset) == continuityId
          && position <= buffer.getLong(offset + Long.BYTES)) {
        return continuityId != 0;
      }
    }
    return false;
  }
}
