package io.purgedb.replication.copy;

import io.purgedb.storage.ShardStore;
import java.nio.ByteBuffer;

/**
 * The end of the purge records in which a copy repeats earlier ids for its external consumers. It
 * is an attribute of the store, of eight bytes.
 */
public final class TransferredRecords {
  private static final String ATTRIBUTE = "backlog_transfer_end";

  private TransferredRecords() {}

  /** Returns the sequence of the last such record, or 0. */
  public static long getEndSequence(ShardStore copy) {
    byte[] value = copy.getAttribute(ATTRIBUTE);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Call it in the task that appends such records. */
  public static void recordEndSequence(ShardStore copy) {
    long sequence = copy.getPurgeLog().getSequence();
    copy.setAttribute(ATTRIBUTE, ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
  }
}
