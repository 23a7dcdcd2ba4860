package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.segment.SegmentReader;
import io.purgedb.index.segment.ValueColumnReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongComparators;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Selects the matches of one segment that can be hits in an order whose first key is a field. It
 * walks the documents in value order until it has enough, or reads the ranks of all matches.
 *
 * <p>It compares <em>sort keys</em>: the {@link #getPosition} of the first key, above the prefix of
 * the document key if no other key precedes that.
 */
final class SortedScan {
  private static final int PREFIX_BITS = Character.SIZE;

  /** The sort key of a document whose ranks are not in the column. */
  private static final long UNKNOWN = -1;

  private final ColumnScan scan;
  private final ValueColumnReader column;
  private final boolean isDescending;
  private final char[] keyPrefixes;
  private final int prefixMask;
  private final int limit;
  private final int[] ranks = new int[ValueColumnReader.BUFFER_LENGTH];

  /** The position of a missing value, which is the last one in both directions. */
  private final long missingPosition;

  /** No hit has a sort key outside these two. Those with the first may precede the page. */
  private long minKey = -1;

  private long maxKey = Long.MAX_VALUE;

  SortedScan(SegmentReader segment, SortOrder order, char[] keyPrefixes, int limit) {
    scan = new ColumnScan(segment, order.keys().getFirst().field());
    this.keyPrefixes = keyPrefixes;
    this.limit = limit;
    column = scan.column;
    isDescending = order.keys().getFirst().isDescending();
    prefixMask = order.keys().size() == 1 ? Character.MAX_VALUE : 0;
    missingPosition = 2L * column.getValueCount() + 1;
  }

  /** Returns a superset of the first {@code matches} after {@code start}, up to {@code end}. */
  DocumentSet selectCandidates(
      DocumentSet matches, SortOrder.@Nullable Position start, SortOrder.@Nullable Position end)
      throws IOException {
    minKey = start == null ? minKey : findSortKey(start);
    maxKey = end == null ? maxKey : findSortKey(end);
    long maxLength = ColumnScan.estimateCost(matches);
    long startEntry = countEntries(Math.max(0, minKey >> PREFIX_BITS));
    long remainingCount = column.getEntryCount() - startEntry;
    // It has twice the expected number of hits, if the values are independent of the query.
    long length = 2L * limit * keyPrefixes.length / matches.getSize();
    if (Math.min(length, countCompetitive(startEntry)) > maxLength) {
      return selectLeast(matches);
    }
    DocumentSet bitmap = matches.convertToBitmap();
    long initialMaxKey = maxKey;
    for (;
        maxKey == initialMaxKey && length < countCompetitive(startEntry) && length <= maxLength;
        length *= 4) {
      selectLeast(collectEntries(startEntry, Math.min(length, remainingCount), bitmap));
      if (length >= remainingCount) {
        break;
      }
    }
    long competitiveCount = countCompetitive(startEntry);
    return selectLeast(
        competitiveCount <= maxLength
            ? collectEntries(startEntry, competitiveCount, bitmap)
            : matches);
  }

  /** Returns the entries up to {@link #maxKey}, or the maximum if missing values compete. */
  private long countCompetitive(long startEntry) throws IOException {
    long position = maxKey >> PREFIX_BITS;
    return position >= missingPosition
        ? Long.MAX_VALUE
        : Math.max(0, countEntries(position + 1) - startEntry);
  }

  /** Returns the number of entries before {@code position}, in the direction of the order. */
  private long countEntries(long position) throws IOException {
    int count = (int) (position / 2);
    return isDescending
        ? column.getEntryCount() - column.findFirstEntry(column.getValueCount() - count)
        : column.findFirstEntry(count);
  }

  private DocumentSet collectEntries(long startEntry, long count, DocumentSet matches)
      throws IOException {
    long first = isDescending ? column.getEntryCount() - startEntry - count : startEntry;
    return scan.collectEntries(first, first + count, matches);
  }

  /** Lowers {@link #maxKey} by {@code matches}, and returns those of them that can be hits. */
  private DocumentSet selectLeast(DocumentSet matches) throws IOException {
    LongHeapPriorityQueue leastKeys =
        new LongHeapPriorityQueue(LongComparators.OPPOSITE_COMPARATOR);
    IntArrayList keptNumbers = new IntArrayList();
    LongArrayList keptKeys = new LongArrayList();
    matches.visitMembers(
        number -> {
          long key = readSortKey(number);
          if (key == UNKNOWN || (key <= maxKey && key >= minKey)) {
            keptNumbers.add(number);
            keptKeys.add(key);
            if (key > minKey) {
              addKey(leastKeys, key);
            }
          }
        });
    DocumentSet.Builder selected = matches.createBuilder();
    for (int index = 0; index < keptNumbers.size(); index++) {
      if (keptKeys.getLong(index) <= maxKey) {
        selected.addNumber(keptNumbers.getInt(index));
      }
    }
    return selected.build();
  }

  private void addKey(LongHeapPriorityQueue leastKeys, long key) {
    leastKeys.enqueue(key);
    if (leastKeys.size() > limit) {
      leastKeys.dequeueLong();
    }
    maxKey = leastKeys.size() == limit ? leastKeys.firstLong() : maxKey;
  }

  private long readSortKey(int number) throws IOException {
    int count = column.readRanks(number, ranks);
    if (count == ValueColumnReader.OVERFLOW) {
      return UNKNOWN;
    }
    long position = count == 0 ? missingPosition : getPosition(ranks[isDescending ? count - 1 : 0]);
    return position << PREFIX_BITS | (keyPrefixes[number] & prefixMask);
  }

  private long findSortKey(SortOrder.Position position) throws IOException {
    byte[] value = position.values()[0];
    return (value == null ? missingPosition : getPosition(column.findRank(value))) << PREFIX_BITS
        | (position.documentKey().high() >>> (Long.SIZE - PREFIX_BITS) & prefixMask);
  }

  /** Orders the results of {@link ValueColumnReader#findRank}. Stored values get odd numbers. */
  private long getPosition(int rank) {
    long ascending = rank >= 0 ? 2L * rank + 1 : 2L * ~rank;
    return isDescending ? missingPosition - 1 - ascending : ascending;
  }
}
