package io.purgedb.storage.segment;

import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The decoded records that a store has recently loaded or appended. A hit needs no system call,
 * checksum or copy. See journal/request-cpu.md.
 *
 * <p>The cache is direct-mapped by key, and an entry is valid for one log position. An entry with a
 * hit survives the next collision, so a scan does not evict the frequent keys.
 */
final class DocumentCache {
  /** Each young collection copies the entries, which cancels the gain of 8,192 slots. */
  static final int SLOT_COUNT = 1 << 10;

  static final int MAX_ENTRY_BYTES = 16 << 10;

  /** The objects of an entry whose document has one leaf. Other documents are not cached. */
  private static final int OBJECT_BYTES = 400;

  private static final class Entry {
    final long position;
    final int sizeBytes;
    final Document document;
    boolean isReferenced;

    Entry(long position, int sizeBytes, Document document) {
      this.position = position;
      this.sizeBytes = sizeBytes;
      this.document = document;
    }
  }

  private final @Nullable Entry[] entries = new Entry[SLOT_COUNT];
  private final long maxSizeBytes;
  private long sizeBytes;

  /** {@code maxSizeBytes} bounds the estimated heap size of the entries. */
  DocumentCache(long maxSizeBytes) {
    this.maxSizeBytes = maxSizeBytes;
  }

  /** Returns the state of {@code key} that the record at {@code position} holds, or null. */
  @Nullable Document findDocument(DocumentKey key, long position) {
    Entry entry = entries[getSlot(key)];
    if (entry == null || entry.position != position) {
      return null;
    }
    entry.isReferenced = true;
    return entry.document;
  }

  /** Offers the content of a record. In any case, the cache drops other states of its key. */
  void offerDocument(Document document, long position, int recordSizeBytes) {
    int slot = getSlot(document.key());
    Entry previous = entries[slot];
    if (previous != null) {
      if (previous.isReferenced && !previous.document.key().equals(document.key())) {
        previous.isReferenced = false;
        return;
      }
      entries[slot] = null;
      sizeBytes -= previous.sizeBytes;
    }
    // A download or transfer of a chunk must notice a damaged record.
    if (document.leaves().size() != 1
        || document.covers().getExactCount() > 0
        || Chunks.isChunkDocumentId(document.id())) {
      return;
    }
    // The record may be compressed.
    int entryBytes = OBJECT_BYTES + Math.max(recordSizeBytes, document.getContentSizeBytes());
    if (entryBytes <= Math.min(MAX_ENTRY_BYTES, maxSizeBytes - sizeBytes)) {
      entries[slot] = new Entry(position, entryBytes, document);
      sizeBytes += entryBytes;
    }
  }

  void removeEntries() {
    Arrays.fill(entries, null);
    sizeBytes = 0;
  }

  private static int getSlot(DocumentKey key) {
    return (int) key.low() & (SLOT_COUNT - 1);
  }
}
