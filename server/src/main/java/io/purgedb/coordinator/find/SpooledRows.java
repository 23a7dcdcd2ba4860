package io.purgedb.coordinator.find;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.shard.FindEvaluator.Match;
import io.purgedb.shard.IdRanges;
import io.purgedb.storage.ShardStore;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a sorted query's first scan, which its streamed scan reads back in index order. It
 * loses rows beyond its limits or after an I/O error, which {@link ExpectedRows} detects if they
 * are needed. A caller runs one method at a time.
 */
final class SpooledRows {
  private static final int MIN_WRITE_BYTES = 256 << 10;

  /** Bounds the rows that arrive out of order, and those that one call returns. */
  private static final int MAX_MEMORY_BYTES = 4 << 20;

  private final RowSpool spool;
  private final Comparator<byte[]> order;

  /** The rows in index order that await their write. */
  private final List<Match> pendingRows = new ArrayList<>();

  private final PriorityQueue<Match> unorderedRows;
  private long pendingBytes;
  private long unorderedBytes;
  private byte @Nullable [] lastOrderedEntry;
  private long unreadCount;
  private @Nullable DataInputStream input;
  private @Nullable Match nextRow;
  private boolean hasFailed;

  SpooledRows(RowSpool spool, IdRange range) {
    this.spool = spool;
    order = IdRanges.getScanOrder(range);
    unorderedRows = new PriorityQueue<>(Comparator.comparing(Match::entry, order));
  }

  long getStateBytes() {
    return pendingBytes
        + unorderedBytes
        + (nextRow == null ? 0 : DeferredRows.getRowBytes(nextRow.document()));
  }

  void addRow(Match row) {
    if (lastOrderedEntry == null || order.compare(row.entry(), lastOrderedEntry) > 0) {
      lastOrderedEntry = row.entry();
      pendingRows.add(row);
      pendingBytes += DeferredRows.getRowBytes(row.document());
    } else if (unorderedBytes < MAX_MEMORY_BYTES) {
      addUnorderedRow(row);
    }
  }

  private void addUnorderedRow(Match row) {
    unorderedRows.add(row);
    unorderedBytes += DeferredRows.getRowBytes(row.document());
  }

  boolean needsWrite() {
    return pendingBytes >= MIN_WRITE_BYTES;
  }

  /** Blocks. Returns false if the spool has failed. */
  boolean writePendingRows() {
    ByteBuf buffer = Unpooled.buffer();
    for (Match row : pendingRows) {
      int start = buffer.writerIndex();
      Encoding.writeBytes(buffer.writeInt(0), row.entry());
      DocumentCodec.writeKeyedDocument(buffer, row.document());
      buffer.setInt(start, buffer.writerIndex() - start - Integer.BYTES);
    }
    unreadCount += pendingRows.size();
    pendingRows.clear();
    pendingBytes = 0;
    try {
      if (!hasFailed) {
        spool.appendBytes(ByteBufUtil.getBytes(buffer));
      }
    } catch (IOException _) {
      hasFailed = true;
    }
    return !hasFailed;
  }

  /**
   * Removes the leading rows for which {@code isScanned} holds, and returns those for which {@code
   * isMissing} does too. No row may be added afterwards. Blocks.
   */
  List<Match> takeRows(Predicate<Match> isScanned, Predicate<Match> isMissing) {
    pendingRows.forEach(this::addUnorderedRow);
    pendingRows.clear();
    pendingBytes = 0;
    List<Match> rows = new ArrayList<>();
    long sizeBytes = 0;
    for (Match row = pollRow(isScanned); row != null; row = pollRow(isScanned)) {
      if (sizeBytes < MAX_MEMORY_BYTES && isMissing.test(row)) {
        rows.add(row);
        sizeBytes += DeferredRows.getRowBytes(row.document());
      }
    }
    return rows;
  }

  /** Removes the rows that {@link #takeRows} has left, and returns their keys. Blocks. */
  List<DocumentKey> takeRemainingKeys() {
    List<DocumentKey> keys = new ArrayList<>();
    for (Match row = pollRow(_ -> true); row != null; row = pollRow(_ -> true)) {
      keys.add(row.document().key());
    }
    return keys;
  }

  private @Nullable Match pollRow(Predicate<Match> isScanned) {
    if (!unorderedRows.isEmpty() && isScanned.test(unorderedRows.element())) {
      unorderedBytes -= DeferredRows.getRowBytes(unorderedRows.element().document());
      return unorderedRows.remove();
    }
    Match row = nextRow == null ? readRow() : nextRow;
    boolean isTaken = row != null && isScanned.test(row);
    nextRow = isTaken ? null : row;
    return isTaken ? row : null;
  }

  private @Nullable Match readRow() {
    if (hasFailed || unreadCount == 0) {
      return null;
    }
    unreadCount--;
    try {
      input = input == null ? new DataInputStream(spool.openInput()) : input;
      byte[] record = new byte[input.readInt()];
      input.readFully(record);
      ByteBuf buffer = Unpooled.wrappedBuffer(record);
      return new Match(
          Encoding.readBytes(buffer),
          DocumentCodec.readKeyedDocument(buffer),
          ShardStore.UNKNOWN_DIGEST);
    } catch (IOException _) {
      hasFailed = true;
      return null;
    }
  }
}
