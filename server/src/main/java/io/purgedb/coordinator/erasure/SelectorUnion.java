package io.purgedb.coordinator.erasure;

import io.purgedb.selector.Condition;
import io.purgedb.selector.FieldPath;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds a selector that matches at least the documents of many exact selectors. Equalities on the
 * same fields become one {@code $in} for each field, so the cost of a test is logarithmic in their
 * number.
 */
final class SelectorUnion {
  private final ObjectNode union = JsonNodeFactory.instance.objectNode();
  private final ArrayNode branches = union.putArray("$or");
  private final Map<Set<String>, ObjectNode> branchesByFields = new HashMap<>();

  private SelectorUnion() {}

  /** Throws status 400 if the result exceeds the limits of a selector. */
  static Selector combineSelectors(List<Selector> selectors) {
    if (selectors.size() == 1) {
      return selectors.getFirst();
    }
    SelectorUnion builder = new SelectorUnion();
    selectors.forEach(builder::addSelector);
    return Selector.parseExact(builder.union);
  }

  private void addSelector(Selector selector) {
    Condition root = selector.getCondition();
    List<Map<String, List<JsonNode>>> alternatives =
        (root instanceof Condition.Or or ? or.conditions() : List.of(root))
            .stream().map(SelectorUnion::collectEqualities).toList();
    if (alternatives.stream().anyMatch(Map::isEmpty)) {
      branches.add(JsonTrees.parse(selector.getJson()));
      return;
    }
    for (Map<String, List<JsonNode>> operandsByField : alternatives) {
      ObjectNode branch =
          branchesByFields.computeIfAbsent(operandsByField.keySet(), _ -> branches.addObject());
      operandsByField.forEach(
          (field, operands) ->
              branch.withObjectProperty(field).withArrayProperty("$in").addAll(operands));
    }
  }

  /**
   * Returns fields that satisfy {@code $in} of their operands in every match of {@code condition}.
   */
  private static Map<String, List<JsonNode>> collectEqualities(Condition condition) {
    Map<String, List<JsonNode>> operandsByField = new TreeMap<>();
    for (Condition term :
        condition instanceof Condition.And and ? and.conditions() : List.of(condition)) {
      // The dotted form of a path does not escape these two characters.
      if (term instanceof Condition.Field(FieldPath path, Condition test)
          && path.names().stream().noneMatch(name -> name.contains("$") || name.contains("\\"))) {
        if (test instanceof Condition.In in) {
          operandsByField.put(path.toString(), in.operands());
        } else if (test
                instanceof Condition.Comparison(Condition.Operator operator, JsonNode operand)
            && operator == Condition.Operator.EQ
            && operand.isValueNode()) {
          operandsByField.put(path.toString(), List.of(operand));
        }
      }
    }
    return operandsByField;
  }
}
