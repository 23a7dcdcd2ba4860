package io.purgedb.coordinator.find;

import io.purgedb.selector.Collation;
import io.purgedb.selector.Condition;
import io.purgedb.selector.Condition.Comparison;
import io.purgedb.selector.Condition.Operator;
import io.purgedb.selector.FieldPath;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.StringNode;

/** An interval of the values of one field. A null bound is open. */
record FieldBounds(@Nullable Comparison lower, @Nullable Comparison upper) {
  static final FieldBounds UNBOUNDED = new FieldBounds(null, null);

  /** Each interval costs an index lookup in every shard. */
  static final int MAX_INTERVAL_COUNT = 10_000;

  private static final FieldBounds ARRAYS =
      new FieldBounds(
          new Comparison(Operator.GTE, JsonNodeFactory.instance.arrayNode()),
          new Comparison(Operator.LT, JsonNodeFactory.instance.objectNode()));

  /** Returns intervals, one of which holds the value at {@code path} of every match. */
  static List<FieldBounds> deriveIntervals(Condition condition, FieldPath path) {
    List<FieldBounds> intervals =
        switch (condition) {
          case Condition.And and ->
              and.conditions().stream()
                  .map(next -> deriveIntervals(next, path))
                  .reduce(List.of(UNBOUNDED), (left, right) -> narrowIntervals(left, right, path));
          case Condition.Or or ->
              or.conditions().stream()
                  .flatMap(next -> deriveIntervals(next, path).stream())
                  .toList();
          case Condition.Field field when field.path().equals(path) ->
              deriveFromOperator(field.condition(), path);
          default -> List.of(UNBOUNDED);
        };
    return intervals.size() > MAX_INTERVAL_COUNT || intervals.contains(UNBOUNDED)
        ? List.of(UNBOUNDED)
        : intervals;
  }

  /** Returns whether every match of {@code condition} has a value at {@code path}. */
  static boolean requiresField(Condition condition, FieldPath path) {
    return switch (condition) {
      case Condition.And and ->
          and.conditions().stream().anyMatch(next -> requiresField(next, path));
      case Condition.Or or -> or.conditions().stream().allMatch(next -> requiresField(next, path));
      case Condition.Field field ->
          field.path().equals(path) && !field.condition().equals(new Condition.Exists(false));
      default -> false;
    };
  }

  boolean isEquality() {
    return lower != null && lower.operator() == Operator.EQ;
  }

  static boolean isInclusive(@Nullable Comparison bound) {
    return bound == null || (bound.operator() != Operator.GT && bound.operator() != Operator.LT);
  }

  private static List<FieldBounds> deriveFromOperator(Condition operator, FieldPath path) {
    return switch (operator) {
      case Comparison comparison when isIndexable(comparison.operand(), path) ->
          List.of(
              switch (comparison.operator()) {
                case EQ -> new FieldBounds(comparison, comparison);
                case GT, GTE -> new FieldBounds(comparison, null);
                case LT, LTE -> new FieldBounds(null, comparison);
                case NE -> UNBOUNDED;
              });
      // $in tests the elements of an array, so any array may match.
      case Condition.In in ->
          Stream.concat(
                  in.operands().stream()
                      .filter(operand -> isIndexable(operand, path))
                      .limit(MAX_INTERVAL_COUNT + 1)
                      .map(operand -> new Comparison(Operator.EQ, operand))
                      .map(equality -> new FieldBounds(equality, equality)),
                  path.isDocumentId() ? Stream.empty() : Stream.of(ARRAYS))
              .toList();
      case Condition.BeginsWith(String prefix) -> {
        Collation collation = getCollation(path);
        String stablePrefix = collation.computeStablePrefix(prefix);
        yield List.of(
            new FieldBounds(
                new Comparison(Operator.GTE, StringNode.valueOf(stablePrefix)),
                new Comparison(
                    Operator.LTE, StringNode.valueOf(stablePrefix + collation.getMaxSuffix()))));
      }
      default -> List.of(UNBOUNDED);
    };
  }

  /** Returns intervals that contain the intersection of {@code left} and {@code right}. */
  private static List<FieldBounds> narrowIntervals(
      List<FieldBounds> left, List<FieldBounds> right, FieldPath path) {
    if (!isSingleRange(left) || !isSingleRange(right)) {
      return isSingleRange(left) || (!isSingleRange(right) && right.size() < left.size())
          ? right
          : left;
    }
    Comparator<Comparison> order = Comparator.comparing(Comparison::operand, getCollation(path));
    return List.of(
        new FieldBounds(
            selectLaterBound(left.getFirst().lower, right.getFirst().lower, order),
            selectLaterBound(left.getFirst().upper, right.getFirst().upper, order.reversed())));
  }

  private static boolean isSingleRange(List<FieldBounds> intervals) {
    return intervals.size() == 1 && !intervals.getFirst().isEquality();
  }

  private static @Nullable Comparison selectLaterBound(
      @Nullable Comparison first, @Nullable Comparison second, Comparator<Comparison> order) {
    return first == null || (second != null && order.compare(second, first) > 0) ? second : first;
  }

  private static Collation getCollation(FieldPath path) {
    return path.isDocumentId() ? Collation.DOCUMENT_ID : Collation.UNICODE;
  }

  private static boolean isIndexable(JsonNode operand, FieldPath path) {
    return !path.isDocumentId()
        || (operand.isString()
            && StandardCharsets.UTF_8.newEncoder().canEncode(operand.stringValue()));
  }
}
