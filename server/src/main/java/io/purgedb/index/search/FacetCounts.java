package io.purgedb.index.search;

import io.purgedb.index.analysis.ValueFields;
import io.purgedb.index.analysis.ValueRange;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.segment.SegmentReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Counts of matching documents.
 *
 * @param valueCounts by {@link ValueFields} entry; incomplete above {@link #MAX_VALUE_COUNT}
 * @param rangeCounts for each requested range
 */
public record FacetCounts(Map<ByteBuffer, long[]> valueCounts, long[] rangeCounts) {
  public static final int MAX_VALUE_COUNT = 32_768;

  private static final int ENTRY_OVERHEAD_BYTES = 128;

  /** The {@code countedFields} have one bit for each index in {@link ValueFields}. */
  public record Request(long countedFields, List<ValueRange> ranges) {
    public static final Request NONE = new Request(0, List.of());

    public boolean isEmpty() {
      return countedFields == 0 && ranges.isEmpty();
    }

    long getRangeFields() {
      long fields = 0;
      for (ValueRange range : ranges) {
        fields |= 1L << range.field();
      }
      return fields;
    }

    public FacetCounts createCounts() {
      return new FacetCounts(new LinkedHashMap<>(), new long[ranges.size()]);
    }
  }

  /** Counts the {@code matches} of a segment. */
  void addSegment(Request request, SegmentReader segment, DocumentSet matches) throws IOException {
    for (long fields = request.countedFields; fields != 0; fields &= fields - 1) {
      new ColumnScan(segment, Long.numberOfTrailingZeros(fields))
          .countValues(request, matches, this);
    }
    for (long fields = request.getRangeFields(); fields != 0; fields &= fields - 1) {
      new ColumnScan(segment, Long.numberOfTrailingZeros(fields))
          .countRanges(request, matches, this);
    }
  }

  boolean isComplete() {
    return valueCounts.size() <= MAX_VALUE_COUNT;
  }

  /** Adds {@code count} for the entry at {@code offset}. */
  public void addEntry(byte[] entries, int offset, long count) {
    getCounter(entries, offset)[0] += count;
  }

  /** Returns the counter of the entry at {@code offset}. It is not retained beyond the limit. */
  long[] getCounter(byte[] entries, int offset) {
    int end = ValueFields.getEntryEnd(entries, offset);
    long[] counter = valueCounts.get(ByteBuffer.wrap(entries, offset, end - offset));
    if (counter == null) {
      counter = new long[1];
      if (isComplete()) {
        valueCounts.put(ByteBuffer.wrap(Arrays.copyOfRange(entries, offset, end)), counter);
      }
    }
    return counter;
  }

  public long estimateSizeBytes() {
    long sizeBytes = 0;
    for (ByteBuffer entry : valueCounts.keySet()) {
      sizeBytes += ENTRY_OVERHEAD_BYTES + entry.remaining();
    }
    return sizeBytes;
  }

  public void visitEntries(BiConsumer<byte[], Long> visitor) {
    valueCounts.forEach(
        (buffer, count) -> {
          byte[] entry = new byte[buffer.remaining()];
          buffer.get(0, entry);
          visitor.accept(entry, count[0]);
        });
  }

  public void addAll(FacetCounts other) {
    other.visitEntries((entry, count) -> addEntry(entry, 0, count));
    Arrays.setAll(rangeCounts, index -> rangeCounts[index] + other.rangeCounts[index]);
  }
}
