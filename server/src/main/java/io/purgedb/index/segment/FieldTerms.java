package io.purgedb.index.segment;

import io.purgedb.index.analysis.TermMatcher;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PairTerms;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The terms of some fields of a segment, in the {@link RegionCache}. The dictionary mixes the words
 * of all fields with their short lists, so a fuzzy name would otherwise pass over all of that.
 * Immutable. See journal/search-cache.md.
 */
final class FieldTerms {
  /** Receives a padded term. */
  @FunctionalInterface
  interface TermVisitor {
    void visitTerm(byte[] term, int length) throws IOException;
  }

  /** The keys are negative, unlike file offsets. That of the terms of some fields is even. */
  private static final long FIELD_SIZES_KEY = -1;

  /** Reading the whole dictionary costs as much as this many fuzzy terms. */
  private static final int QUERIES_PER_SCAN = 8;

  /** Fields with more than this fraction of the terms gain too little for their memory. */
  private static final int MIN_GAIN = 4;

  private static final int MAX_FIELD_COUNT = 4096;

  private final long[] fieldHashes;
  private final byte[] bytes;

  /** Has one more element than there are terms. */
  private final int[] offsets;

  private FieldTerms(long[] fieldHashes, byte[] bytes, int[] offsets) {
    this.fieldHashes = fieldHashes;
    this.bytes = bytes;
    this.offsets = offsets;
  }

  /** Returns those of the fields of {@code query} if they are cached or worth caching. */
  static @Nullable FieldTerms findTerms(Segment segment, SegmentReader reader, TermQuery query)
      throws IOException {
    long[] fieldSizes = segment.cache.findWords(FIELD_SIZES_KEY);
    if (fieldSizes == null) {
      if (!isScanDue(segment, reader, FIELD_SIZES_KEY, segment.getStemCount())) {
        return null;
      }
      fieldSizes = readFieldSizes(segment, reader);
      segment.cache.addWords(FIELD_SIZES_KEY, fieldSizes);
    }
    LongArrayList selected = new LongArrayList();
    long key = 0;
    long selectedBytes = 0;
    long totalBytes = 0;
    for (int index = 0; index < fieldSizes.length; index += 2) {
      totalBytes += fieldSizes[index + 1];
      if (query.matchesField(fieldSizes[index])) {
        selected.add(fieldSizes[index]);
        key = HashCommon.murmurHash3(key + fieldSizes[index]);
        selectedBytes += fieldSizes[index + 1];
      }
    }
    key = (key | Long.MIN_VALUE) & ~1L;
    if (selectedBytes >= Math.min(totalBytes / MIN_GAIN, Integer.MAX_VALUE / 2)) {
      return null;
    }
    long[] fieldHashes = selected.toLongArray();
    FieldTerms terms = segment.cache.findTerms(key);
    if (terms == null && isScanDue(segment, reader, key, (int) selectedBytes)) {
      terms = readTerms(segment, reader, query, fieldHashes);
      segment.cache.addValue(key, terms, (int) selectedBytes + Long.BYTES * fieldHashes.length);
    }
    return terms != null && Arrays.equals(terms.fieldHashes, fieldHashes) ? terms : null;
  }

  /** A scan would exceed the budget of the event loop. */
  private static boolean isScanDue(Segment segment, SegmentReader reader, long key, int length) {
    return reader.mayBlock() && segment.cache.recordMiss(key, length, length / QUERIES_PER_SCAN);
  }

  private static void scanWords(Segment segment, RegionReader reader, TermVisitor visitor)
      throws IOException {
    SegmentCursor cursor = new SegmentCursor(segment, new RegionReader.Sequential(reader));
    while (cursor.advanceTerm() && !PairTerms.isPairTerm(cursor.term, 0)) {
      visitor.visitTerm(cursor.term, cursor.termLength);
    }
  }

  /** Returns the hash and the heap size of each field, or none if there are too many fields. */
  private static long[] readFieldSizes(Segment segment, RegionReader reader) throws IOException {
    Long2LongLinkedOpenHashMap sizes = new Long2LongLinkedOpenHashMap();
    scanWords(
        segment,
        reader,
        (term, length) -> {
          if (sizes.size() <= MAX_FIELD_COUNT) {
            sizes.addTo(TermQuery.getFieldHash(term, 0, length), (long) length + Integer.BYTES);
          }
        });
    LongArrayList fieldSizes = new LongArrayList();
    if (sizes.size() <= MAX_FIELD_COUNT) {
      for (long fieldHash : sizes.keySet().toLongArray()) {
        fieldSizes.add(fieldHash);
        fieldSizes.add(sizes.get(fieldHash));
      }
    }
    return fieldSizes.toLongArray();
  }

  private static FieldTerms readTerms(
      Segment segment, RegionReader reader, TermQuery query, long[] fieldHashes)
      throws IOException {
    ByteBuilder content = new ByteBuilder(0);
    IntArrayList offsets = IntArrayList.of(0);
    scanWords(
        segment,
        reader,
        (term, length) -> {
          if (query.matchesField(TermQuery.getFieldHash(term, 0, length))) {
            content.append(term, 0, length);
            offsets.add(content.size);
          }
        });
    return new FieldTerms(
        fieldHashes,
        Arrays.copyOf(content.bytes, content.size + Bytes.PADDING),
        offsets.toIntArray());
  }

  /** Visits the terms that {@code matcher} accepts, in ascending order. */
  void visitMatches(TermMatcher matcher, TermVisitor visitor) throws IOException {
    Cursor cursor = new Cursor();
    for (boolean hasTerm = cursor.advanceTerm(); hasTerm; hasTerm = matcher.skipTerms(cursor)) {
      int offset = offsets[cursor.index];
      int length = offsets[cursor.index + 1] - offset;
      if (matcher.matchesTerm(bytes, offset, length)) {
        visitor.visitTerm(
            Arrays.copyOfRange(bytes, offset, offset + length + Bytes.PADDING), length);
      }
    }
  }

  private final class Cursor implements TermMatcher.SortedTerms {
    int index = -1;

    @Override
    public boolean advanceTerm() {
      return ++index < offsets.length - 1;
    }

    @Override
    public boolean advanceTo(byte[] target, int length) {
      int step = 1;
      for (; isBelow(index + step, target, length); step *= 2) {
        index += step;
      }
      for (step /= 2; step > 0; step /= 2) {
        index += isBelow(index + step, target, length) ? step : 0;
      }
      return advanceTerm();
    }

    private boolean isBelow(int termIndex, byte[] target, int length) {
      return termIndex < offsets.length - 1
          && Bytes.compare(
                  bytes,
                  offsets[termIndex],
                  offsets[termIndex + 1] - offsets[termIndex],
                  target,
                  0,
                  length)
              < 0;
    }

    /** A seek here costs less than a test of the Bloom filter, and may skip more words. */
    @Override
    public boolean mightContainStem(long stemHash) {
      return true;
    }
  }
}
