package io.purgedb.index.view;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.segment.RegionReader;
import io.purgedb.index.view.ReductionPlan.Reduction;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Consumes the live rows of one part in scan order, singly or as reductions. */
final class PartCursor {
  /** The most rows in one reduction, and the most reductions in a combination. */
  private static final int FAN_OUT = 64;

  private static final int MAX_INPUT_BYTES = 1 << 20;

  private final PartRows part;
  private final PartRows.TermReader terms;
  private final byte[] scope;
  private final boolean isDescending;
  private int rangeIndex;

  /** The unconsumed ranks of the range are those from this up to, not including, the end. */
  private int startRank;

  private int endRank;
  private @Nullable ViewRow nextRow;

  PartCursor(PartRows part, RegionReader regions, ViewRequest request) {
    this.part = part;
    this.terms = part.openReader(regions);
    this.scope = ViewTerms.createScope(request.partition());
    this.isDescending = request.isDescending();
  }

  /**
   * Returns the first live term that starts with {@code prefix} and that {@code filter} accepts.
   */
  byte @Nullable [] findLiveTerm(byte[] prefix, Predicate<byte[]> filter) throws IOException {
    ViewRange range = ViewRange.createForPrefix(prefix);
    int end = findTermRank(range.upper());
    for (int rank = findTermRank(range.lower()); rank < end; rank++) {
      byte[] term = Bitmaps.isSet(part.liveRanks(), rank) ? terms.readTerm(rank) : null;
      if (term != null && filter.test(term)) {
        return term;
      }
    }
    return null;
  }

  private int findTermRank(byte[] term) throws IOException {
    return terms.findRank(Arrays.copyOf(term, term.length + Bytes.PADDING), term.length);
  }

  int countRows(ViewRange range) throws IOException {
    return Bitmaps.countRange(part.liveRanks(), findRank(range.lower()), findRank(range.upper()));
  }

  void openRange(int index, ViewRange range) throws IOException {
    rangeIndex = index;
    endRank = findRank(range.upper());
    startRank = findRank(range.lower());
    readNextRow();
  }

  /** Returns null at the end of the range. */
  @Nullable ViewRow peekRow() {
    return nextRow;
  }

  void skipRow() throws IOException {
    advanceTo(isDescending ? endRank - 1 : startRank + 1);
  }

  /**
   * Consumes the rows of {@code group}, which has the next row. A null {@code plan} counts them.
   */
  Reduction reduceGroup(ViewRange group, @Nullable ReductionPlan plan) throws IOException {
    int start = isDescending ? Math.max(startRank, findRank(group.lower())) : startRank;
    int end = isDescending ? endRank : Math.min(endRank, findRank(group.upper()));
    Reduction reduction =
        plan == null
            ? Reduction.createComputed(Integer.toString(countLive(start, end)).getBytes(UTF_8))
            : reduceRanks(start, end, plan);
    advanceTo(isDescending ? start : end);
    return reduction;
  }

  /**
   * Divides ranks with a live row at multiples of a power of the fan-out, so that queries share
   * entries of the cache.
   */
  private Reduction reduceRanks(int start, int end, ReductionPlan plan) throws IOException {
    int liveCount = countLive(start, end);
    byte[] cached = part.reductions().findValue(start, end, liveCount);
    if (cached != null) {
      return Reduction.createComputed(cached);
    }
    int step = 1;
    while (step * FAN_OUT < end - start) {
      step *= FAN_OUT;
    }
    List<Reduction> children = step == 1 ? reduceRows(start, end, plan) : new ArrayList<>();
    for (int childStart = start; step > 1 && childStart < end; ) {
      int childEnd = Math.min(end, (childStart / step + 1) * step);
      if (countLive(childStart, childEnd) > 0) {
        children.add(reduceRanks(childStart, childEnd, plan));
        plan.combineIfLarge(children);
      }
      childStart = childEnd;
    }
    Reduction reduction = plan.combineReductions(children);
    reduction
        .value()
        .thenAccept(value -> part.reductions().offerValue(start, end, liveCount, value));
    return reduction;
  }

  private List<Reduction> reduceRows(int start, int end, ReductionPlan plan) throws IOException {
    List<Reduction> reductions = new ArrayList<>(1);
    for (int rank = start; rank < end; ) {
      List<ViewRow> rows = new ArrayList<>();
      for (long sizeBytes = 0; rank < end && sizeBytes < MAX_INPUT_BYTES; rank++) {
        if (Bitmaps.isSet(part.liveRanks(), rank)) {
          rows.add(readRow(rank));
          sizeBytes += rows.getLast().getSizeBytes();
        }
      }
      if (!rows.isEmpty()) {
        reductions.add(plan.reduceRows(rows));
        plan.combineIfLarge(reductions);
      }
    }
    return reductions;
  }

  private void advanceTo(int rank) throws IOException {
    if (isDescending) {
      endRank = rank;
    } else {
      startRank = rank;
    }
    readNextRow();
  }

  private void readNextRow() throws IOException {
    while (startRank < endRank && !Bitmaps.isSet(part.liveRanks(), startRank)) {
      startRank++;
    }
    while (startRank < endRank && !Bitmaps.isSet(part.liveRanks(), endRank - 1)) {
      endRank--;
    }
    nextRow = startRank < endRank ? readRow(isDescending ? endRank - 1 : startRank) : null;
  }

  private ViewRow readRow(int rank) throws IOException {
    return ViewTerms.parseRow(terms.readTerm(rank), scope.length, rangeIndex);
  }

  private int countLive(int start, int end) {
    return Bitmaps.countRange(part.liveRanks(), start, end);
  }

  private int findRank(byte[] position) throws IOException {
    int length = scope.length + position.length;
    return terms.findRank(
        ByteBuffer.allocate(length + Bytes.PADDING).put(scope).put(position).array(), length);
  }
}
