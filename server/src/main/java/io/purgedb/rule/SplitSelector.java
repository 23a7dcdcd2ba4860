package io.purgedb.rule;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.DatabaseException;
import io.purgedb.selector.Condition;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * An exact selector as the conjunction of two, in JSON text. At least one is present.
 *
 * @param hashedJson the conditions that {@link JsonHasher} can express
 * @param plainJson the others, such as ranges and patterns
 */
public record SplitSelector(@Nullable String hashedJson, @Nullable String plainJson) {
  static SplitSelector splitSelector(Selector selector, byte[] hashKey) {
    List<JsonNode> conjuncts = new ArrayList<>();
    collectConjuncts(JsonTrees.parse(selector.getJson()), false, conjuncts);
    ArrayNode hashed = JsonNodeFactory.instance.arrayNode();
    ArrayNode plain = JsonNodeFactory.instance.arrayNode();
    JsonHasher hasher = new JsonHasher(hashKey);
    for (JsonNode conjunct : conjuncts) {
      Condition condition = Selector.parseExact(conjunct).getCondition();
      try {
        hashed.add(hasher.hashCondition(condition));
      } catch (DatabaseException inexpressible) {
        plain.add(conjunct);
      }
    }
    return new SplitSelector(formatConjunction(hashed), formatConjunction(plain));
  }

  private static void collectConjuncts(
      JsonNode selector, boolean isInField, List<JsonNode> conjuncts) {
    if (isInField && (!selector.isObject() || selector.isEmpty())) {
      conjuncts.add(JsonNodeFactory.instance.objectNode().set("$eq", selector));
      return;
    }
    selector.forEachEntry(
        (name, argument) -> {
          if (name.equals("$and") && !argument.isEmpty()) {
            argument.forEach(operand -> collectConjuncts(operand, isInField, conjuncts));
          } else if (!name.startsWith("$") && argument.isObject() && !argument.isEmpty()) {
            List<JsonNode> nested = new ArrayList<>();
            collectConjuncts(argument, true, nested);
            nested.forEach(
                each -> conjuncts.add(JsonNodeFactory.instance.objectNode().set(name, each)));
          } else {
            conjuncts.add(JsonNodeFactory.instance.objectNode().set(name, argument));
          }
        });
  }

  private static @Nullable String formatConjunction(ArrayNode operands) {
    return operands.isEmpty()
        ? null
        : new String(
            Selector.parse(JsonNodeFactory.instance.objectNode().set("$and", operands)).getJson(),
            UTF_8);
  }
}
