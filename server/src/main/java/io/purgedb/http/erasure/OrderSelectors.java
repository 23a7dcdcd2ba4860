package io.purgedb.http.erasure;

import io.purgedb.model.DatabaseException;
import io.purgedb.selector.BoundedRegex;
import io.purgedb.selector.NfcTrees;
import io.purgedb.selector.Selector;
import tools.jackson.databind.JsonNode;

/**
 * Parses the selector of an order, and refuses the forms that an undefined or empty variable
 * produces in a client. It checks the JSON, because normalization drops empty conjunctions.
 */
final class OrderSelectors {
  private OrderSelectors() {}

  /** Throws status 400 if {@code source} is invalid or has a branch without a condition. */
  static Selector parseSelector(JsonNode source) {
    Selector selector = Selector.parseExact(source);
    checkBranch(NfcTrees.normalize(source), "selector");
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
      case "$beginsWith" -> checkPattern(!argument.stringValue().isEmpty(), path);
      case "$regex" -> {
        // This one matches only the empty string.
        String pattern = argument.stringValue();
        checkPattern(pattern.equals("^$") || BoundedRegex.requiresCharacter(pattern), path);
      }
      case "$lt", "$lte", "$gt", "$gte" -> {
        if (!argument.isString() && !argument.isNumber()) {
          throw createError(path, "needs a string or a number; to select any value, use `$exists`");
        }
      }
      case "$eq", "$ne" -> {}
      default -> checkBranch(argument, path);
    }
  }

  private static void checkPattern(boolean requiresCharacter, String path) {
    if (!requiresCharacter) {
      throw createError(path, "requires no character");
    }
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
