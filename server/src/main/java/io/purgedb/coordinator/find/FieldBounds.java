package io.purgedb.coordinator.find;

import io.purgedb.selector.Collation;
import io.purgedb.selector.Condition;
import io.purgedb.selector.Condition.Comparison;
import io.purgedb.selector.Condition.Operator;
import io.purgedb.selector.FieldPath;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The narrowest comparisons that every match of a selector satisfies for one field. */
record FieldBounds(@Nullable Comparison lower, @Nullable Comparison upper) {
  static FieldBounds derive(Condition root, FieldPath path) {
    List<Condition> conditions =
        root instanceof Condition.And and ? and.conditions() : List.of(root);
    Comparator<JsonNode> order = path.isDocumentId() ? Collation.CODE_POINT : Collation.UNICODE;
    Comparison lower = null;
    Comparison upper = null;
    for (Condition condition : conditions) {
      if (condition instanceof Condition.Field field
          && field.path().equals(path)
          && field.condition() instanceof Comparison next
          && (!path.isDocumentId() || isValidId(next.operand()))) {
        switch (next.operator()) {
          case EQ -> {
            return new FieldBounds(next, next);
          }
          case GT, GTE ->
              lower =
                  lower == null || order.compare(next.operand(), lower.operand()) > 0
                      ? next
                      : lower;
          case LT, LTE ->
              upper =
                  upper == null || order.compare(next.operand(), upper.operand()) < 0
                      ? next
                      : upper;
          case NE -> {}
        }
      }
    }
    return new FieldBounds(lower, upper);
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

  boolean isBounded() {
    return lower != null || upper != null;
  }

  static boolean isInclusive(@Nullable Comparison bound) {
    return bound == null || (bound.operator() != Operator.GT && bound.operator() != Operator.LT);
  }

  private static boolean isValidId(JsonNode operand) {
    return operand.isString()
        && StandardCharsets.UTF_8.newEncoder().canEncode(operand.stringValue());
  }
}
