package io.purgedb.http.erasure;

import io.purgedb.model.DatabaseException;
import io.purgedb.selector.Selector;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Parses the selector of an order, and refuses the forms that an undefined or empty variable
 * produces in a client. It checks the JSON, because normalization drops empty conjunctions.
 */
final class OrderSelectors {
  private OrderSelectors() {}

  /** Throws status 400 if {@code source} is invalid or has a branch without a condition. */
  static Selector parseSelector(JsonNode source) {
    Selector selector = Selector.parseExact(source);
    checkBranch(source, "selector");
    return selector;
  }

  private static void checkBranch(JsonNode branch, String path) {
    checkNotNull(branch, path);
    if (branch.isObject() && branch.isEmpty()) {
      throw createError(path, "has no condition");
    }
    branch.forEachEntry((name, argument) -> checkMember(name, argument, path + "." + name));
  }

  private static void checkMember(String name, JsonNode argument, String path) {
    switch (name) {
      case "$and", "$or", "$nor" -> {
        checkNotEmpty(argument, path);
        for (int index = 0; index < argument.size(); index++) {
          checkBranch(argument.get(index), path + "[" + index + "]");
        }
      }
      case "$in", "$nin", "$all" -> {
        checkNotEmpty(argument, path);
        argument.forEach(operand -> checkNotNull(operand, path));
      }
      case "$beginsWith", "$regex" -> {
        if (matchesArbitraryStrings(name, argument)) {
          throw createError(path, "matches every string");
        }
      }
      case "$eq", "$ne", "$lt", "$lte", "$gt", "$gte" -> {}
      default -> checkBranch(argument, path);
    }
  }

  /** Detects a pattern that requires no character, such as {@code ^} or {@code p1|}. */
  private static boolean matchesArbitraryStrings(String operator, JsonNode pattern) {
    ObjectNode source = JsonNodeFactory.instance.objectNode();
    source.putObject("value").set(operator, pattern);
    Selector selector = Selector.parse(source);
    return Stream.of("", Character.toString(Character.MAX_CODE_POINT))
        .allMatch(text -> selector.matches(source.objectNode().put("value", text)));
  }

  private static void checkNotEmpty(JsonNode array, String path) {
    if (array.isEmpty()) {
      throw createError(path, "has no operand");
    }
  }

  private static void checkNotNull(JsonNode value, String path) {
    if (value.isNull()) {
      throw createError(path, "has the operand null; to select null values, use {\"$eq\":null}");
    }
  }

  private static DatabaseException createError(String path, String problem) {
    return DatabaseException.createBadRequest("`" + path + "` " + problem + ".");
  }
}
