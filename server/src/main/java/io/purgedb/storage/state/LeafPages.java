package io.purgedb.storage.state;

import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Covers;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Leaf;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.RecordType;
import io.purgedb.storage.table.ArchiveTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores the leaves of a document with many conflicts in separate records, the <em>pages</em>, so
 * that an edit writes only those that it changes. A leaf's revision selects its page, and a page's
 * id is a hash of its leaves. Pages hold bodies, so they are part of their key's chain.
 */
public final class LeafPages {
  /**
   * @param ids the sorted ids of all pages of the document
   * @param chainHead the position of the key's newest record
   */
  record Appended(long[] ids, long chainHead) {}

  private static final int MIN_AVERAGE_LEAVES_PER_PAGE = 4;
  private static final byte[] NO_ID = {};

  private LeafPages() {}

  static boolean needsPages(Document document) {
    return document.leaves().size() >= 2 * MIN_AVERAGE_LEAVES_PER_PAGE;
  }

  /** Appends those pages of {@code document} that {@code ordinal} does not have. */
  static Appended appendPages(
      Log log, ShardState shard, int ordinal, Document document, long previousPosition) {
    int pageCount = Integer.highestOneBit(document.leaves().size() / MIN_AVERAGE_LEAVES_PER_PAGE);
    Map<Integer, List<Leaf>> leavesByPage = new TreeMap<>();
    for (Leaf leaf : document.leaves()) {
      int pageIndex = Math.floorMod(leaf.revision().mixInto(document.key().low()), pageCount);
      leavesByPage.computeIfAbsent(pageIndex, _ -> new ArrayList<>()).add(leaf);
    }
    long[] ids = new long[leavesByPage.size()];
    int idCount = 0;
    long chainHead = previousPosition;
    for (List<Leaf> leaves : leavesByPage.values()) {
      long id = document.key().low();
      for (Leaf leaf : leaves) {
        id = leaf.mixInto(id);
      }
      ids[idCount++] = id;
      if (shard.pages.findEntry(ordinal, id) == null) {
        ByteBuf metadata = DataRecords.beginMetadata(log, shard);
        writeVarLong(metadata, ordinal);
        ByteBuf payload = log.beginPayload();
        DocumentCodec.writeDocument(
            payload, new Document(document.key(), NO_ID, leaves, Covers.NONE, 0, 0));
        chainHead = log.append(RecordType.PAGE, chainHead, metadata.writeLong(id), payload);
        shard.pages.setEntry(ordinal, id, chainHead, log.getSizeBytesFrom(chainHead));
      }
    }
    Arrays.sort(ids);
    return new Appended(ids, chainHead);
  }

  /**
   * Returns {@code document} with the leaves of its pages, or null if damage has removed one.
   *
   * @param ids the sorted page ids that the record of {@code document} names
   * @param records the record of each of {@code entries}, which after damage may include others
   */
  public static @Nullable Document addLeaves(
      Document document, long[] ids, List<ArchiveTable.Entry> entries, List<LogRecord> records) {
    List<Leaf> leaves = new ArrayList<>();
    int pageCount = 0;
    for (int index = 0; index < entries.size(); index++) {
      LogRecord record = records.get(index);
      if (record.type() == RecordType.PAGE
          && Arrays.binarySearch(ids, entries.get(index).archiveId()) >= 0) {
        leaves.addAll(DocumentCodec.readDocument(record.getPayload(), document.key()).leaves());
        pageCount++;
      }
    }
    return pageCount == ids.length ? document.withLeaves(leaves) : null;
  }
}
