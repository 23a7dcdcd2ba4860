package io.purgedb.selector;

import io.purgedb.selector.Condition.Operator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/**
 * Detects that the result of an exact selector depends on an array whose elements it does not test.
 * A Mango path does not descend into the elements of an array, whereas a search path does. An order
 * with such a path would omit a document, or with a negation erase one, against its intent.
 */
public final class ArrayPaths {
  /** The first field whose element-wise result differs from its plain one, by that result. */
  private final Map<Boolean, String> errorsByResult = new HashMap<>();

  private ArrayPaths() {}

  /**
   * Returns the reason why an order must fail, or null if {@code selector} has the same result for
   * {@code tree} when its paths and its tests of scalars apply to the elements of arrays. The text
   * holds field names of {@code selector}, but no operand and nothing of {@code tree}.
   *
   * @param tree a result of {@link Selector#createTree}, whether it matches or not
   */
  public static @Nullable String findError(Selector selector, JsonNode tree) {
    if (!containsArray(tree)) {
      return null;
    }
    JsonNode normalized = NfcTrees.normalize(tree);
    Condition condition = selector.getCondition();
    ArrayPaths evaluation = new ArrayPaths();
    boolean isMatch = evaluation.matchesElementWise(condition, normalized);
    return isMatch == condition.matches(normalized, Collation.CODE_POINT)
        ? null
        : evaluation.errorsByResult.get(isMatch);
  }

  private static boolean containsArray(JsonNode value) {
    return value.isArray()
        || (value.isObject() && value.valueStream().anyMatch(ArrayPaths::containsArray));
  }

  private boolean matchesElementWise(Condition condition, JsonNode value) {
    return switch (condition) {
      case Condition.And and ->
          and.conditions().stream().allMatch(next -> matchesElementWise(next, value));
      case Condition.Or or ->
          or.conditions().stream().anyMatch(next -> matchesElementWise(next, value));
      case Condition.Not not -> !matchesElementWise(not.condition(), value);
      case Condition.ElementMatch match when value.isArray() ->
          value.valueStream().anyMatch(element -> matchesElementWise(match.condition(), element));
      case Condition.AllMatch match when value.isArray() && !value.isEmpty() ->
          value.valueStream().allMatch(element -> matchesElementWise(match.condition(), element));
      case Condition.Field field -> matchesField(field, value);
      default -> condition.matches(value, Collation.CODE_POINT);
    };
  }

  private boolean matchesField(Condition.Field field, JsonNode root) {
    boolean isPlainMatch = field.matches(root, Collation.CODE_POINT);
    if (field.condition() instanceof Condition.Exists exists && !exists.isExpected()) {
      return isPlainMatch;
    }
    Condition negated = findNegatedTest(field.condition());
    Condition test = negated != null ? negated : field.condition();
    List<String> names = field.path().names();
    String form = findForm(root, names, testsScalar(test), next -> matchesElementWise(test, next));
    boolean isMatch = form != null && negated == null;
    if (form == null && negated != null) {
      form = findForm(root, names, false, _ -> true);
      isMatch = form != null;
    }
    if (isMatch != isPlainMatch && form != null) {
      errorsByResult.putIfAbsent(
          isMatch, formatError(field.path(), negated == null ? form : formatObject("$not", form)));
    }
    return isMatch;
  }

  private static @Nullable Condition findNegatedTest(Condition test) {
    return switch (test) {
      case Condition.Not not -> not.condition();
      case Condition.Comparison comparison when comparison.operator() == Operator.NE ->
          new Condition.Comparison(Operator.EQ, comparison.operand());
      default -> null;
    };
  }

  /** A selector with one of the other operators states which type it expects. */
  private static boolean testsScalar(Condition test) {
    return switch (test) {
      case Condition.Type _,
          Condition.Size _,
          Condition.All _,
          Condition.ElementMatch _,
          Condition.AllMatch _ ->
          false;
      default -> true;
    };
  }

  /**
   * Returns a selector that leads along {@code names} to a value that passes {@code test}, with an
   * {@code $elemMatch} for each array, or null if there is no such value.
   */
  private static @Nullable String findForm(
      JsonNode value, List<String> names, boolean testsElements, Predicate<JsonNode> test) {
    if (names.isEmpty() && test.test(value)) {
      return "CONDITION";
    }
    if (value.isArray()
        && (names.isEmpty() ? testsElements : !FieldPath.isArrayIndex(names.getFirst()))) {
      for (JsonNode element : value) {
        String form = findForm(element, names, testsElements, test);
        if (form != null) {
          return formatObject("$elemMatch", form);
        }
      }
      return null;
    }
    JsonNode child = names.isEmpty() ? null : new FieldPath(names.subList(0, 1)).findValue(value);
    String form =
        child == null ? null : findForm(child, names.subList(1, names.size()), testsElements, test);
    return form == null ? null : formatObject(names.getFirst().replace(".", "\\."), form);
  }

  private static String formatObject(String name, String json) {
    return "{" + StringNode.valueOf(name) + ":" + json + "}";
  }

  private static String formatError(FieldPath path, String form) {
    return "A document has an array on the path `"
        + path
        + "`, and `selector` does not test its elements. To test them, write "
        + form
        + ", where CONDITION is an operator such as {\"$eq\":\"text\"}. To select documents without"
        + " that array, add a `$type` condition on its field. `$or` combines both.";
  }
}
