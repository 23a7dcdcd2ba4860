package io.purgedb.replication.copy;

import io.purgedb.storage.ShardStore;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a copy that selector orders may have missed, because another disk served as that
 * copy for a time. It is an attribute of the copy until they are searched.
 *
 * @param startSequence exclusive; the peers had every earlier change
 * @param fenceNumber that of the {@link CopyFence} before the other disk served
 */
public record UnsearchedChanges(long startSequence, int fenceNumber) {
  private static final String ATTRIBUTE = "unsearched_changes";

  public static @Nullable UnsearchedChanges readAttribute(ShardStore copy) {
    byte[] saved = copy.getAttribute(ATTRIBUTE);
    if (saved == null || saved.length == 0) {
      return null;
    }
    ByteBuffer buffer = ByteBuffer.wrap(saved);
    return new UnsearchedChanges(buffer.getLong(), buffer.getInt());
  }

  /** Returns {@link Integer#MAX_VALUE} if {@code copy} has no unsearched changes. */
  public static int readFenceNumber(ShardStore copy) {
    UnsearchedChanges changes = readAttribute(copy);
    return changes == null ? Integer.MAX_VALUE : changes.fenceNumber();
  }

  /**
   * Marks every change of {@code copy}, unless {@code fenceNumber} is {@link Integer#MAX_VALUE}.
   */
  public static void requireFullSearch(ShardStore copy, int fenceNumber) {
    if (fenceNumber != Integer.MAX_VALUE) {
      new UnsearchedChanges(0, Math.min(fenceNumber, readFenceNumber(copy))).writeAttribute(copy);
    }
  }

  public static void clearAttribute(ShardStore copy) {
    copy.setAttribute(ATTRIBUTE, new byte[0]);
  }

  public void writeAttribute(ShardStore copy) {
    copy.setAttribute(
        ATTRIBUTE,
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
            .putLong(startSequence)
            .putInt(fenceNumber)
            .array());
  }
}
