package io.purgedb.coordinator.find;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.ElementAnalyzer;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Partition;
import io.purgedb.selector.Condition;
import io.purgedb.selector.Condition.Comparison;
import io.purgedb.selector.FieldPath;
import io.purgedb.selector.SortKeys;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one index can do for one selector. */
final class IndexCandidate {
  /** The entries from {@code lower} up to, not including, {@code upper}. */
  private record EntryRange(byte[] lower, byte[] upper) {}

  private static final FieldPath ID = FieldPath.parse("_id");

  /** No key or id starts with this byte, so it follows every entry with a given prefix. */
  private static final byte AFTER_PREFIX = (byte) 0xFF;

  /** Null for the id-order index. */
  final @Nullable IndexDefinition index;

  private final Condition condition;
  private final List<FieldPath> paths;

  /** For each field, the intervals of its values. */
  private final List<List<FieldBounds>> intervals;

  /** The number of leading fields that the selector compares for equality. */
  private final int equalityCount;

  IndexCandidate(@Nullable IndexDefinition index, Condition condition) {
    this.index = index;
    this.condition = condition;
    this.paths =
        index == null ? List.of(ID) : index.fields().stream().map(FieldPath::parse).toList();
    this.intervals =
        paths.stream().map(path -> FieldBounds.deriveIntervals(condition, path)).toList();
    this.equalityCount = (int) intervals.stream().takeWhile(IndexCandidate::isSingleValue).count();
  }

  private boolean isOnElements() {
    return index != null && ElementAnalyzer.hasElementPath(index.fields());
  }

  /** Returns whether an index on the array elements at {@code fields} can narrow the selector. */
  private boolean narrowsSelector(List<String> fields) {
    return new ElementAnalyzer(fields).createQuery(condition) != null;
  }

  long getIndexId() {
    return index == null ? IndexManager.ID_INDEX : index.id();
  }

  /** Returns whether the index holds every match, in the order of {@code sortPaths}. */
  boolean isUsable(List<FieldPath> sortPaths) {
    if (index != null && isOnElements()) {
      return sortPaths.isEmpty() && narrowsSelector(index.fields());
    }
    int sortedCount = 0;
    for (int column = 0; column <= paths.size() && sortedCount < sortPaths.size(); column++) {
      // Entries with equal keys are in id order.
      FieldPath path = column < paths.size() ? paths.get(column) : ID;
      if (path.equals(sortPaths.get(sortedCount))) {
        sortedCount++;
      } else if (column == paths.size() || !isSingleValue(intervals.get(column))) {
        return false;
      }
    }
    return sortedCount == sortPaths.size()
        && (paths.getFirst().isDocumentId()
            || FieldBounds.requiresField(condition, paths.getFirst()));
  }

  /** Returns a measure of how narrow the range is, which is 0 for the whole index. */
  int getScore() {
    if (index == null && intervals.getFirst().stream().allMatch(FieldBounds::isEquality)) {
      return Integer.MAX_VALUE;
    }
    if (index != null && isOnElements()) {
      return 2 * (int) index.fields().stream().map(List::of).filter(this::narrowsSelector).count()
          + 1;
    }
    boolean hasRange =
        equalityCount < paths.size()
            && !intervals.get(equalityCount).contains(FieldBounds.UNBOUNDED);
    return 2 * equalityCount + (hasRange ? 1 : 0);
  }

  int getFieldCount() {
    return paths.size();
  }

  /**
   * Returns disjoint ranges in scan order. Those of the id-order index lie within {@code
   * partition}, if that is not null.
   */
  List<IdRange> createRanges(@Nullable Partition partition, boolean isDescending) {
    if (isOnElements()) {
      return List.of(IdRange.ALL);
    }
    List<EntryRange> ranges = new ArrayList<>();
    collectRanges(new byte[0], 0, 1, ranges);
    if (index == null && partition != null) {
      IdRange.Scope scope = new IdRange.Scope(partition.getLowerBound(), partition.getUpperBound());
      ranges.replaceAll(
          range -> new EntryRange(scope.clampId(range.lower), scope.clampId(range.upper)));
    }
    ranges.removeIf(range -> Arrays.compareUnsigned(range.lower, range.upper) >= 0);
    ranges.sort(Comparator.comparing(EntryRange::lower, Arrays::compareUnsigned));
    List<EntryRange> merged = new ArrayList<>();
    for (EntryRange range : ranges) {
      if (merged.isEmpty() || Arrays.compareUnsigned(range.lower, merged.getLast().upper) >= 0) {
        merged.add(range);
      } else if (Arrays.compareUnsigned(range.upper, merged.getLast().upper) > 0) {
        merged.add(new EntryRange(merged.removeLast().lower, range.upper));
      }
    }
    return (isDescending ? merged.reversed() : merged)
        .stream()
            .map(
                range ->
                    isDescending
                        ? new IdRange(range.upper, false, range.lower, true, true, false)
                        : new IdRange(range.lower, true, range.upper, false, false, false))
            .toList();
  }

  /** Adds the ranges that start with {@code prefix}, one of {@code prefixCount} for the column. */
  private void collectRanges(byte[] prefix, int column, int prefixCount, List<EntryRange> ranges) {
    List<FieldBounds> alternatives =
        column < paths.size()
                && prefixCount * intervals.get(column).size() <= FieldBounds.MAX_INTERVAL_COUNT
            ? intervals.get(column)
            : List.of(FieldBounds.UNBOUNDED);
    for (FieldBounds bounds : alternatives) {
      if (index == null) {
        ranges.add(new EntryRange(encodeId(bounds.lower(), false), encodeId(bounds.upper(), true)));
      } else if (bounds.isEquality() && prefix.length < JsonAnalyzer.MAX_KEY_BYTES) {
        collectRanges(
            extendKey(prefix, column, bounds.lower()).toByteArray(),
            column + 1,
            prefixCount * alternatives.size(),
            ranges);
      } else {
        ranges.add(
            new EntryRange(
                encodeBound(prefix, column, bounds.lower(), false),
                encodeBound(prefix, column, bounds.upper(), true)));
      }
    }
  }

  private static boolean isSingleValue(List<FieldBounds> alternatives) {
    return alternatives.size() == 1 && alternatives.getFirst().isEquality();
  }

  /** An id followed by a zero byte is the lowest id above it. */
  private static byte[] encodeId(@Nullable Comparison bound, boolean isUpper) {
    if (bound == null) {
      return isUpper ? new byte[] {AFTER_PREFIX} : new byte[0];
    }
    byte[] id = bound.operand().stringValue().getBytes(StandardCharsets.UTF_8);
    return isUpper == FieldBounds.isInclusive(bound) ? Arrays.copyOf(id, id.length + 1) : id;
  }

  private ByteArrayOutputStream extendKey(byte[] prefix, int column, @Nullable Comparison bound) {
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    key.write(prefix, 0, Math.min(prefix.length, JsonAnalyzer.MAX_KEY_BYTES + 1));
    if (bound != null) {
      SortKeys.appendKey(key, paths.get(column), bound.operand());
    }
    return key;
  }

  private byte[] encodeBound(
      byte[] prefix, int column, @Nullable Comparison bound, boolean isUpper) {
    ByteArrayOutputStream key = extendKey(prefix, column, bound);
    int length = Math.min(key.size(), JsonAnalyzer.MAX_KEY_BYTES);
    // A truncated key also stands for values on the other side of the bound.
    boolean isInclusive = length < key.size() || FieldBounds.isInclusive(bound);
    if (isUpper != isInclusive) {
      return Arrays.copyOf(key.toByteArray(), length);
    }
    byte[] bytes = Arrays.copyOf(key.toByteArray(), length + 1);
    bytes[length] = AFTER_PREFIX;
    return bytes;
  }
}
