package io.purgedb.storage;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import java.util.List;
import java.util.function.Predicate;

/**
 * Document records in their stored form, which another copy can append without decoding them.
 *
 * <p>Each record is <em>self-contained</em>: it has leaves, all of their history, no cover and no
 * pending leaf, is no erasure rule, and is smaller than {@link ShardStore#LARGE_RECORD_BYTES}.
 */
public record RecordBatch(List<Entry> entries) {
  public static final RecordBatch EMPTY = new RecordBatch(List.of());

  /** Bounds what a log or a message adds to one payload. */
  private static final int MAX_OVERHEAD_BYTES = 96;

  /**
   * One record, without anything that depends on its log.
   *
   * @param flags those of {@link ShardStore}, and the bits that name the codec of {@code payload}
   * @param payload possibly compressed, and never encrypted
   */
  public record Entry(DocumentKey key, long digest, int flags, byte[] payload) {}

  /** Some records of the first {@code keyCount} keys of a request, in the order of those keys. */
  public record Prefix(int keyCount, RecordBatch batch) {}

  public RecordBatch selectEntries(Predicate<Entry> isSelected) {
    return new RecordBatch(entries.stream().filter(isSelected).toList());
  }

  /** Returns an upper bound of the size of the records, in a log or in a message. */
  public long estimateSizeBytes() {
    long sizeBytes = 0;
    for (Entry entry : entries) {
      sizeBytes += MAX_OVERHEAD_BYTES + entry.payload.length;
    }
    return sizeBytes;
  }

  public static void writeBatch(ByteBuf buffer, RecordBatch batch) {
    buffer.ensureWritable(Math.toIntExact(batch.estimateSizeBytes()));
    Encoding.writeList(buffer, batch.entries, RecordBatch::writeEntry);
  }

  public static RecordBatch readBatch(ByteBuf buffer) {
    return new RecordBatch(Encoding.readList(buffer, RecordBatch::readEntry));
  }

  private static void writeEntry(ByteBuf buffer, Entry entry) {
    DocumentCodec.writeKey(buffer, entry.key);
    Encoding.writeBytes(buffer.writeLong(entry.digest).writeByte(entry.flags), entry.payload);
  }

  private static Entry readEntry(ByteBuf buffer) {
    return new Entry(
        DocumentCodec.readKey(buffer),
        buffer.readLong(),
        buffer.readUnsignedByte(),
        Encoding.readBytes(buffer));
  }
}
