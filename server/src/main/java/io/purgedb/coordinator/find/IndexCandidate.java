package io.purgedb.coordinator.find;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.search.IdRange;
import io.purgedb.selector.Condition;
import io.purgedb.selector.Condition.Comparison;
import io.purgedb.selector.FieldPath;
import io.purgedb.selector.SortKeys;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What one index can do for one selector. */
final class IndexCandidate {
  private static final FieldPath ID = FieldPath.parse("_id");

  /** No key or id starts with this byte, so it follows every entry with a given prefix. */
  private static final byte AFTER_PREFIX = (byte) 0xFF;

  /** Null for the id-order index. */
  final @Nullable IndexDefinition index;

  private final Condition condition;
  private final List<FieldPath> paths;
  private final List<FieldBounds> bounds;

  /** The number of leading fields that the selector compares for equality. */
  private final int equalityCount;

  IndexCandidate(@Nullable IndexDefinition index, Condition condition) {
    this.index = index;
    this.condition = condition;
    this.paths =
        index == null ? List.of(ID) : index.fields().stream().map(FieldPath::parse).toList();
    this.bounds = paths.stream().map(path -> FieldBounds.derive(condition, path)).toList();
    this.equalityCount = (int) bounds.stream().takeWhile(FieldBounds::isEquality).count();
  }

  long getIndexId() {
    return index == null ? IndexManager.ID_INDEX : index.id();
  }

  /** Returns whether the index holds every match, in the order of {@code sortPaths}. */
  boolean isUsable(List<FieldPath> sortPaths) {
    int sortedCount = 0;
    for (int column = 0; column <= paths.size() && sortedCount < sortPaths.size(); column++) {
      // Entries with equal keys are in id order.
      FieldPath path = column < paths.size() ? paths.get(column) : ID;
      if (path.equals(sortPaths.get(sortedCount))) {
        sortedCount++;
      } else if (column == paths.size() || !bounds.get(column).isEquality()) {
        return false;
      }
    }
    return sortedCount == sortPaths.size()
        && (paths.getFirst().isDocumentId()
            || FieldBounds.requiresField(condition, paths.getFirst()));
  }

  /** Returns a measure of how narrow the range is, which is 0 for the whole index. */
  int getScore() {
    if (index == null && equalityCount == 1) {
      return Integer.MAX_VALUE;
    }
    return 2 * equalityCount + (getRangeBounds().isBounded() ? 1 : 0);
  }

  int getFieldCount() {
    return paths.size();
  }

  IdRange createRange(boolean isDescending) {
    FieldBounds range = index == null ? bounds.getFirst() : getRangeBounds();
    byte[] lower = index == null ? encodeId(range.lower()) : encodeBound(range.lower(), false);
    byte[] upper = index == null ? encodeId(range.upper()) : encodeBound(range.upper(), true);
    // No entry equals a bound of a JSON index, so these flags matter only for ids.
    boolean includesLower = FieldBounds.isInclusive(range.lower());
    boolean includesUpper = FieldBounds.isInclusive(range.upper());
    return isDescending
        ? new IdRange(upper, includesUpper, lower, includesLower, true, false)
        : new IdRange(lower, includesLower, upper, includesUpper, false, false);
  }

  private FieldBounds getRangeBounds() {
    return equalityCount < bounds.size() ? bounds.get(equalityCount) : new FieldBounds(null, null);
  }

  private static byte @Nullable [] encodeId(@Nullable Comparison bound) {
    return bound == null ? null : bound.operand().stringValue().getBytes(StandardCharsets.UTF_8);
  }

  private byte[] encodeBound(@Nullable Comparison bound, boolean isUpper) {
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    for (int column = 0; column < equalityCount; column++) {
      Comparison equality = Objects.requireNonNull(bounds.get(column).lower());
      SortKeys.appendKey(key, paths.get(column), equality.operand());
    }
    if (bound != null) {
      SortKeys.appendKey(key, paths.get(equalityCount), bound.operand());
    }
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
