package io.purgedb.index.search;

import io.purgedb.index.analysis.IdAnalyzer;
import io.purgedb.index.buffer.PostingBuffer;
import io.purgedb.index.buffer.TermBuffer;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.segment.RegionReader;
import io.purgedb.index.segment.Segment;
import io.purgedb.index.segment.SegmentCursor;
import io.purgedb.index.segment.SegmentIndex;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One scan of an {@link IdRange} on the id-order index or a JSON index. */
public final class IdScan {
  /** An id and its ordinal. */
  record Entry(byte[] id, int ordinal) {}

  /** For each bound the number of a part's live ids below it, and the part's first entries. */
  public record PartResult(int[] liveCounts, List<Entry> entries) {}

  private static final int NAMESPACE_START = 0;
  private static final int RANGE_START = 1;
  private static final int RANGE_END = 2;
  private static final int NAMESPACE_END = 3;
  private static final Comparator<Entry> ID_ORDER =
      (first, second) -> Arrays.compareUnsigned(first.id(), second.id());

  private final ShardStore copy;
  private final boolean isDescending;
  private final int limit;

  /** Padded terms, indexed by the constants above. Starts are inclusive and ends exclusive. */
  private final byte[][] bounds = new byte[4][];

  private final List<PartResult> bufferResults = new ArrayList<>();

  public IdScan(ShardStore copy, IdRange range, int limit) {
    this.copy = copy;
    this.isDescending = range.isDescending();
    this.limit = limit;
    int namespace = IdAnalyzer.getNamespace(range.isLocal());
    byte[] lowerId = isDescending ? range.endId() : range.startId();
    byte[] upperId = isDescending ? range.startId() : range.endId();
    boolean includesLower = isDescending ? range.isEndInclusive() : range.isStartInclusive();
    boolean includesUpper = isDescending ? range.isStartInclusive() : range.isEndInclusive();
    IdRange.Scope scope = range.scope();
    bounds[NAMESPACE_START] = createBound(namespace, scope == null ? null : scope.lowerId(), false);
    bounds[RANGE_START] = createBound(namespace, lowerId, !includesLower);
    bounds[NAMESPACE_END] =
        scope == null
            ? createBound(namespace + 1, null, false)
            : createBound(namespace, scope.upperId(), false);
    bounds[RANGE_END] =
        upperId == null ? bounds[NAMESPACE_END] : createBound(namespace, upperId, includesUpper);
  }

  /** Returns the term of {@code id}, or the lowest term above it if {@code isAfterId}. */
  private static byte[] createBound(int namespace, byte @Nullable [] id, boolean isAfterId) {
    int idLength = id == null ? 0 : id.length + (isAfterId ? 1 : 0);
    byte[] bound = new byte[1 + idLength + Bytes.PADDING];
    bound[0] = (byte) namespace;
    if (id != null) {
      System.arraycopy(id, 0, bound, 1, id.length);
    }
    return bound;
  }

  /** Scans the buffers now, and the segments as they are now. */
  public CompletableFuture<List<PartResult>> scanParts(SegmentIndex index) {
    for (PostingBuffer buffer : index.parts.buffers) {
      bufferResults.add(scanBuffer((TermBuffer) buffer));
    }
    return index.readSegments(
        (segmentIndex, segment, liveBits, reader) -> scanSegment(segment, liveBits, reader));
  }

  /** As {@link #scanParts}, but returns only the ordinals, which needs no read of an id. */
  public CompletableFuture<IntArrayList> scanOrdinals(SegmentIndex index) {
    IntArrayList ordinals = new IntArrayList();
    for (PostingBuffer part : index.parts.buffers) {
      TermBuffer buffer = (TermBuffer) part;
      int[] records = buffer.getSortedRecords();
      int endRank = buffer.findRank(bounds[RANGE_END], 0, getBoundLength(RANGE_END));
      for (int rank = buffer.findRank(bounds[RANGE_START], 0, getBoundLength(RANGE_START));
          rank < endRank;
          rank++) {
        int number = buffer.records.getValue(records[rank]);
        if (Bitmaps.isSet(buffer.liveBits, number)) {
          ordinals.add(buffer.getOrdinal(number));
        }
      }
    }
    return index
        .readSegments(
            (_, segment, liveBits, reader) -> {
              SegmentCursor cursor = new SegmentCursor(segment, reader);
              int endRank = findRank(cursor, segment, RANGE_END);
              int startRank = findRank(cursor, segment, RANGE_START);
              IntArrayList selected = new IntArrayList(Math.max(0, endRank - startRank));
              for (int number = startRank; number < endRank; number++) {
                if (Bitmaps.isSet(liveBits, number)) {
                  selected.add(segment.getOrdinal(number));
                }
              }
              return selected;
            })
        .thenApply(
            results -> {
              results.forEach(ordinals::addAll);
              return ordinals;
            });
  }

  private int findRank(SegmentCursor cursor, Segment segment, int bound) throws IOException {
    return cursor.seekTerm(bounds[bound], getBoundLength(bound))
        ? cursor.getTermIndex()
        : segment.documentCount;
  }

  public IdPage createPage(List<PartResult> segmentResults) {
    long[] counts = new long[bounds.length];
    List<Entry> entries = new ArrayList<>();
    for (List<PartResult> results : List.of(bufferResults, segmentResults)) {
      for (PartResult result : results) {
        Arrays.setAll(counts, bound -> counts[bound] + result.liveCounts()[bound]);
        entries.addAll(result.entries());
      }
    }
    entries.sort(isDescending ? ID_ORDER.reversed() : ID_ORDER);
    return new IdPage(
        counts[NAMESPACE_END] - counts[NAMESPACE_START],
        isDescending
            ? counts[NAMESPACE_END] - counts[RANGE_END]
            : counts[RANGE_START] - counts[NAMESPACE_START],
        Math.max(0, counts[RANGE_END] - counts[RANGE_START]),
        entries.stream()
            .limit(limit)
            .map(entry -> new IdPage.Row(entry.id(), copy.getKey(entry.ordinal())))
            .toList());
  }

  private PartResult scanBuffer(TermBuffer buffer) {
    int[] records = buffer.getSortedRecords();
    long[] liveRanks = buffer.computeLiveRanks();
    int[] ranks = new int[bounds.length];
    Arrays.setAll(ranks, bound -> buffer.findRank(bounds[bound], 0, getBoundLength(bound)));
    List<Entry> entries = new ArrayList<>();
    for (int rank : selectRanks(ranks, candidate -> Bitmaps.isSet(liveRanks, candidate))) {
      int ordinal = buffer.getOrdinal(buffer.records.getValue(records[rank]));
      entries.add(new Entry(buffer.records.copyTerm(records[rank], 1), ordinal));
    }
    return new PartResult(countLive(ranks, liveRanks), entries);
  }

  /** In a segment, a term's index is its document number. */
  private PartResult scanSegment(Segment segment, long[] liveBits, RegionReader reader)
      throws IOException {
    SegmentCursor cursor = new SegmentCursor(segment, reader);
    int[] ranks = new int[bounds.length];
    for (int bound = bounds.length - 1; bound >= 0; bound--) {
      ranks[bound] = findRank(cursor, segment, bound);
    }
    List<Entry> entries = new ArrayList<>();
    for (int number : selectRanks(ranks, candidate -> Bitmaps.isSet(liveBits, candidate))) {
      cursor.seekIndex(number);
      entries.add(
          new Entry(
              Arrays.copyOfRange(cursor.term, 1, cursor.termLength), segment.getOrdinal(number)));
    }
    return new PartResult(countLive(ranks, liveBits), entries);
  }

  /** Returns, in ascending order, the first {@code limit} live ranks of the range in scan order. */
  private int[] selectRanks(int[] ranks, IntPredicate isLive) {
    IntArrayList selected = new IntArrayList();
    int rankCount = ranks[RANGE_END] - ranks[RANGE_START];
    for (int step = 0; step < rankCount && selected.size() < limit; step++) {
      int rank = isDescending ? ranks[RANGE_END] - 1 - step : ranks[RANGE_START] + step;
      if (isLive.test(rank)) {
        selected.add(rank);
      }
    }
    int[] result = selected.toIntArray();
    Arrays.sort(result);
    return result;
  }

  private static int[] countLive(int[] ranks, long[] liveBits) {
    return Arrays.stream(ranks).map(rank -> Bitmaps.countRange(liveBits, 0, rank)).toArray();
  }

  private int getBoundLength(int bound) {
    return bounds[bound].length - Bytes.PADDING;
  }
}
