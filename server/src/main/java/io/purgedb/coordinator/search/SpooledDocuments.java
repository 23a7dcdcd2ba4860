package io.purgedb.coordinator.search;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.coordinator.find.RowSpool;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Retains the documents of a search page between its batches: the first in memory, and the others
 * in a {@link RowSpool}. A caller runs one method at a time. Its methods block.
 */
final class SpooledDocuments {
  private static final int MAX_MEMORY_BYTES = 256 << 10;

  /**
   * The location of an encoded document.
   *
   * @param bytes null unless it is in memory
   * @param offset its position in the spool, or -1 if it is not there
   */
  record Entry(byte @Nullable [] bytes, long offset, int length) {}

  private final @Nullable RowSpool spool;
  private int memoryBytes;

  SpooledDocuments(@Nullable RowSpool spool) {
    this.spool = spool;
  }

  /** Returns an entry for each document. An I/O error fails only {@link #readDocument}. */
  List<Entry> addDocuments(List<Document> documents) {
    List<Entry> entries = new ArrayList<>(documents.size());
    ByteBuf buffer = Unpooled.buffer();
    for (Document document : documents) {
      int start = buffer.writerIndex();
      DocumentCodec.writeKeyedDocument(buffer, document);
      int length = buffer.writerIndex() - start;
      if (memoryBytes + length <= MAX_MEMORY_BYTES) {
        memoryBytes += length;
        entries.add(new Entry(ByteBufUtil.getBytes(buffer, start, length), -1, length));
        buffer.writerIndex(start);
      } else {
        entries.add(new Entry(null, start, length));
      }
    }
    long baseOffset = appendBuffer(buffer);
    entries.replaceAll(
        entry ->
            entry.bytes() != null
                ? entry
                : new Entry(
                    null, baseOffset < 0 ? -1 : baseOffset + entry.offset(), entry.length()));
    return entries;
  }

  /** Returns the offset of {@code buffer} in the spool, or -1 if it was not written. */
  private long appendBuffer(ByteBuf buffer) {
    try {
      return spool == null || !buffer.isReadable()
          ? -1
          : spool.appendBytes(ByteBufUtil.getBytes(buffer));
    } catch (IOException _) {
      return -1;
    }
  }

  /** Throws status 503 if the spool lacks {@code entry}. */
  Document readDocument(Entry entry) {
    byte[] bytes = entry.bytes();
    return DocumentCodec.readKeyedDocument(
        Unpooled.wrappedBuffer(bytes != null ? bytes : readFromSpool(entry)));
  }

  private byte[] readFromSpool(Entry entry) {
    try {
      if (spool == null || entry.offset() < 0) {
        throw new IOException("the entry was not written");
      }
      return spool.readBytes(entry.offset(), entry.length());
    } catch (IOException _) {
      throw DatabaseException.createUnavailable(
          "A hit changed its rank, and the node could not spool its earlier revision.");
    }
  }
}
