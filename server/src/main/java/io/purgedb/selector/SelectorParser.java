package io.purgedb.selector;

import io.purgedb.model.DatabaseException;
import io.purgedb.selector.Condition.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Converts the JSON form of a selector to a normalized {@link Condition}. */
final class SelectorParser {
  private static final int MAX_MEMBER_COUNT = 10_000;
  private static final int MAX_PATH_LENGTH = 256;

  private int memberCount;
  private int regexInstructionCount;

  private SelectorParser() {}

  static Condition parse(JsonNode source) {
    if (!source.isObject()) {
      throw new DatabaseException(400, "invalid_selector_json", "Selector must be a JSON object.");
    }
    Condition condition = new SelectorParser().parseObject(source, List.of(), false);
    requireFields(condition);
    return condition;
  }

  private static void requireFields(Condition condition) {
    switch (condition) {
      case Condition.And and -> and.conditions().forEach(SelectorParser::requireFields);
      case Condition.Or or -> or.conditions().forEach(SelectorParser::requireFields);
      case Condition.Field _ -> {}
      default ->
          throw new DatabaseException(
              400, "invalid_selector", "One or more conditions is missing a field name.");
    }
  }

  /** Parses the members of {@code object}, all of which apply to the value at {@code path}. */
  private Condition parseObject(JsonNode object, List<String> path, boolean isNegated) {
    memberCount += Math.max(object.size(), 1);
    if (memberCount > MAX_MEMBER_COUNT || path.size() > MAX_PATH_LENGTH) {
      throw new DatabaseException(
          400,
          "invalid_selector",
          "A selector has at most %d members, and a field path at most %d names."
              .formatted(MAX_MEMBER_COUNT, MAX_PATH_LENGTH));
    }
    List<Condition> conditions = new ArrayList<>();
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      String name = member.getKey();
      if (name.startsWith("$")) {
        conditions.add(parseOperator(name, member.getValue(), path, isNegated));
      } else {
        List<String> childPath =
            Stream.concat(path.stream(), FieldPath.parse(name).names().stream()).toList();
        conditions.add(parseValue(member.getValue(), childPath, isNegated));
      }
    }
    return combineConditions(conditions, !isNegated);
  }

  /** A value that is not a selector is an implicit {@code $eq}. */
  private Condition parseValue(JsonNode value, List<String> path, boolean isNegated) {
    return value.isObject() && (!value.isEmpty() || path.isEmpty())
        ? parseObject(value, path, isNegated)
        : parseObject(wrapInEquality(value), path, isNegated);
  }

  private static JsonNode wrapInEquality(JsonNode value) {
    return JsonNodeFactory.instance.objectNode().set("$eq", value);
  }

  private Condition parseOperator(
      String name, JsonNode argument, List<String> path, boolean isNegated) {
    if (name.equals("$not")) {
      return parseValue(requireObject(name, argument), path, !isNegated);
    }
    if (name.equals("$and") || name.equals("$or") || name.equals("$nor")) {
      boolean negatesOperands = isNegated != name.equals("$nor");
      List<Condition> conditions =
          requireArray(name, argument).stream()
              .map(operand -> parseValue(operand, path, negatesOperands))
              .toList();
      return combineConditions(conditions, negatesOperands != name.equals("$and"));
    }
    Condition test = parseTest(name, argument);
    Condition condition = isNegated ? negateCondition(test) : test;
    return path.isEmpty() ? condition : new Condition.Field(new FieldPath(path), condition);
  }

  private Condition parseTest(String name, JsonNode argument) {
    return switch (name) {
      case "$lt", "$lte", "$eq", "$ne", "$gte", "$gt" ->
          new Condition.Comparison(
              Operator.valueOf(name.substring(1).toUpperCase(Locale.ROOT)), argument);
      case "$in" -> createIn(requireArray(name, argument));
      case "$nin" -> new Condition.Not(createIn(requireArray(name, argument)));
      case "$all" -> new Condition.All(requireArray(name, argument));
      case "$exists" ->
          new Condition.Exists(
              requireArgument(name, argument, JsonNode::isBoolean, "true or false").booleanValue());
      case "$type" -> new Condition.Type(requireString(name, argument));
      case "$beginsWith" -> new Condition.BeginsWith(requireString(name, argument));
      case "$regex" -> parseRegex(requireString(name, argument));
      case "$size" ->
          new Condition.Size(
              requireArgument(name, argument, SelectorParser::isSize, "a non-negative integer")
                  .intValue());
      case "$mod" -> {
        requireArgument(name, argument, SelectorParser::isDivision, "[nonzero divisor, remainder]");
        yield new Condition.Modulo(
            argument.get(0).bigIntegerValue(), argument.get(1).bigIntegerValue());
      }
      case "$elemMatch" -> new Condition.ElementMatch(parseNested(name, argument));
      case "$allMatch" -> new Condition.AllMatch(parseNested(name, argument));
      case "$keyMapMatch" -> new Condition.KeyMapMatch(parseNested(name, argument));
      default -> throw new DatabaseException(400, "invalid_operator", "Invalid operator: " + name);
    };
  }

  private Condition parseNested(String name, JsonNode argument) {
    return parseObject(requireObject(name, argument), List.of(), false);
  }

  private Condition parseRegex(String pattern) {
    BoundedRegex regex = BoundedRegex.compile(pattern);
    regexInstructionCount += regex.getInstructionCount();
    if (regexInstructionCount > BoundedRegex.MAX_INSTRUCTION_COUNT) {
      throw BoundedRegex.createError(
          "the patterns exceed " + BoundedRegex.MAX_INSTRUCTION_COUNT + " instructions");
    }
    return new Condition.Regex(regex);
  }

  private static Condition createIn(List<JsonNode> operands) {
    return new Condition.In(
        operands.stream().sorted(Collation.UNICODE).toList(),
        operands.stream().sorted(Collation.CODE_POINT).toList());
  }

  private static Condition negateCondition(Condition test) {
    return switch (test) {
      case Condition.Comparison comparison ->
          new Condition.Comparison(comparison.operator().negate(), comparison.operand());
      case Condition.Exists exists -> new Condition.Exists(!exists.isExpected());
      case Condition.Not not -> not.condition();
      default -> new Condition.Not(test);
    };
  }

  private static Condition combineConditions(List<Condition> conditions, boolean isConjunction) {
    if (conditions.size() == 1) {
      return conditions.getFirst();
    }
    if (!isConjunction) {
      return new Condition.Or(List.copyOf(conditions));
    }
    return new Condition.And(
        conditions.stream()
            .flatMap(
                next ->
                    next instanceof Condition.And and ? and.conditions().stream() : Stream.of(next))
            .toList());
  }

  private static boolean isSize(JsonNode value) {
    return value.isIntegralNumber() && value.canConvertToInt() && value.intValue() >= 0;
  }

  private static boolean isDivision(JsonNode value) {
    return value.isArray()
        && value.size() == 2
        && value.valueStream().allMatch(JsonNode::isIntegralNumber)
        && value.get(0).bigIntegerValue().signum() != 0;
  }

  private static List<JsonNode> requireArray(String name, JsonNode argument) {
    return requireArgument(name, argument, JsonNode::isArray, "an array").valueStream().toList();
  }

  private static JsonNode requireObject(String name, JsonNode argument) {
    return requireArgument(name, argument, JsonNode::isObject, "an object");
  }

  private static String requireString(String name, JsonNode argument) {
    return requireArgument(name, argument, JsonNode::isString, "a string").stringValue();
  }

  private static JsonNode requireArgument(
      String name, JsonNode argument, Predicate<JsonNode> isValid, String expected) {
    if (!isValid.test(argument)) {
      throw createArgumentError(name, "expected " + expected);
    }
    return argument;
  }

  static DatabaseException createArgumentError(String name, String cause) {
    return new DatabaseException(
        400, "bad_arg", "Bad argument for operator " + name + ": " + cause + ".");
  }
}
