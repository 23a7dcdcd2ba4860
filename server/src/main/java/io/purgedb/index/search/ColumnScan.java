package io.purgedb.index.search;

import io.purgedb.index.analysis.ValueFields;
import io.purgedb.index.analysis.ValueRange;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.ValueCursor;
import io.purgedb.index.segment.SegmentReader;
import io.purgedb.index.segment.ValueColumnReader;
import java.io.IOException;

/**
 * Ranges and counts of one value field in one segment. It reads either the ranks of some documents
 * or the entries of some values, whichever costs less.
 */
final class ColumnScan {
  /** The costs of the ranks of a document, and of loading their page, in entries. */
  private static final int DOCUMENT_COST = 2;

  private static final int PAGE_COST = 128;

  /**
   * With more values for each match, counting the rows costs less than a counter for each value.
   */
  private static final int MAX_VALUES_PER_MATCH = 256;

  final ValueColumnReader column;

  private final int field;
  private final ValueCursor rows;
  private final int[] buffer = new int[ValueColumnReader.BUFFER_LENGTH];

  ColumnScan(SegmentReader reader, int field) {
    this.field = field;
    column = reader.openColumn(field);
    rows = reader.openValues();
  }

  /** Returns the number of entries that cost as much as the ranks of {@code documents}. */
  static long estimateCost(DocumentSet documents) {
    int pageCount = ValueColumnReader.countPages(documents.end - documents.start);
    return (long) DOCUMENT_COST * documents.getSize()
        + (long) PAGE_COST * Math.min(documents.getSize(), pageCount);
  }

  /** Returns the members of {@code scope} with a value in {@code range}. */
  DocumentSet matchRange(ValueRange range, DocumentSet scope) throws IOException {
    int startRank = countLowerValues(range.lowerBound());
    int endRank = countLowerValues(range.upperBound());
    if (startRank >= endRank || scope.isEmpty()) {
      return DocumentSet.EMPTY;
    }
    long startEntry = column.findFirstEntry(startRank);
    long endEntry = column.findFirstEntry(endRank);
    if (endEntry - startEntry <= estimateCost(scope)) {
      return collectEntries(startEntry, endEntry, scope.convertToBitmap());
    }
    return scope.selectMembers(
        number -> {
          int count = column.readRanks(number, buffer);
          boolean isMatch =
              count == ValueColumnReader.OVERFLOW && range.matchesDocument(seekRow(number));
          for (int index = 0; index < count; index++) {
            isMatch |= buffer[index] >= startRank && buffer[index] < endRank;
          }
          return isMatch;
        });
  }

  private int countLowerValues(byte[] value) throws IOException {
    int rank = column.findRank(value);
    return rank < 0 ? ~rank : rank;
  }

  /** Returns the members of the bitmap {@code scope} that have one of some entries. */
  DocumentSet collectEntries(long startEntry, long endEntry, DocumentSet scope) throws IOException {
    DocumentSet.Builder found = scope.createBuilder();
    int[] numbers = buffer;
    boolean isDense = endEntry - startEntry > (scope.end - scope.start) / Long.SIZE;
    for (long entry = startEntry; entry < endEntry; ) {
      int count = column.readEntries(entry, endEntry, numbers);
      entry += count;
      if (isDense) {
        found.addUnsorted(numbers, count);
        continue;
      }
      int keptCount = 0;
      for (int index = 0; index < count; index++) {
        int number = numbers[index];
        numbers[keptCount] = number;
        keptCount += number >= scope.start && number < scope.end && scope.contains(number) ? 1 : 0;
      }
      for (int index = 0; index < keptCount; index++) {
        found.addNumber(numbers[index]);
      }
    }
    return isDense ? found.buildIntersection(scope) : found.build();
  }

  /** Adds the values of {@code matches} to {@code facets}. */
  void countValues(FacetCounts.Request request, DocumentSet matches, FacetCounts facets)
      throws IOException {
    int[] counts =
        countRanks(matches, new RowCounter(facets, request, 1L << field, 0), Integer.MAX_VALUE);
    for (int rank = 0; rank < counts.length && facets.isComplete(); rank++) {
      if (counts[rank] > 0) {
        facets.addEntry(ValueFields.createEntry(field, column.readValue(rank)), 0, counts[rank]);
      }
    }
  }

  /** Adds {@code matches} to the counts of this field's ranges in {@code facets}. */
  void countRanges(FacetCounts.Request request, DocumentSet matches, FacetCounts facets)
      throws IOException {
    // A document with two values in a range counts once.
    int[] counts = countRanks(matches, new RowCounter(facets, request, 0, 1L << field), 1);
    for (int index = 0; index < request.ranges().size() && counts.length > 0; index++) {
      ValueRange range = request.ranges().get(index);
      if (range.field() == field) {
        int endRank = countLowerValues(range.upperBound());
        long sum = 0;
        for (int rank = countLowerValues(range.lowerBound()); rank < endRank; rank++) {
          sum += counts[rank];
        }
        facets.rangeCounts()[index] += sum;
      }
    }
  }

  /**
   * Returns the number of matches for each rank, or none if they are few. The matches that it does
   * not count, including those with more than {@code maxRankCount} values, go to {@code others}.
   */
  private int[] countRanks(DocumentSet matches, RowCounter others, int maxRankCount)
      throws IOException {
    if (column.getValueCount() / MAX_VALUES_PER_MATCH > matches.getSize()) {
      matches.visitMembers(number -> others.addRow(seekRow(number)));
      return new int[0];
    }
    int[] counts = new int[column.getValueCount()];
    int[] ranks = buffer;
    matches.visitWindows(
        ValueColumnReader.BUFFER_LENGTH,
        (numbers, numberCount) -> {
          int otherCount = column.countSingleRanks(numbers, numberCount, counts);
          for (int position = 0; position < otherCount; position++) {
            int count = column.readRanks(numbers[position], ranks);
            if (count == 1) {
              counts[ranks[0]]++;
            } else if (count == ValueColumnReader.OVERFLOW || count > maxRankCount) {
              others.addRow(seekRow(numbers[position]));
            } else {
              for (int index = 0; index < count; index++) {
                counts[ranks[index]]++;
              }
            }
          }
        });
    return counts;
  }

  private ValueCursor seekRow(int number) throws IOException {
    rows.seekDocument(number);
    return rows;
  }
}
