package io.purgedb.index.view;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Hashing;
import io.purgedb.selector.JsonTrees;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * CouchDB's built-in reducers. Sums are exact until they are finished, so their order has no
 * effect.
 */
public enum BuiltInReducer implements Reducer {
  COUNT,
  SUM,
  STATS,
  /** Keeps the {@link #MAX_HASH_COUNT} smallest hashes of keys, and estimates from the largest. */
  APPROX_COUNT_DISTINCT;

  private static final class InvalidSummandException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    InvalidSummandException() {
      super(null, null, false, false);
    }
  }

  /** Gives a standard error of 2.2%. */
  private static final int MAX_HASH_COUNT = 2048;

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final List<String> STATISTICS = List.of("sum", "count", "min", "max", "sumsqr");

  /**
   * The partial result of a {@code _sum} that has a value which it cannot add. No sum is a string.
   */
  private static final JsonNode INVALID_SUM = NODES.stringNode("");

  private static final String ERROR_NAME = "builtin_reduce_error";
  private static final String SUM_ERROR_REASON =
      "`_sum` needs numbers, arrays of numbers, or objects of these, and cannot add an object to a number or an array.";

  /** As in CouchDB, text such as a comment may follow the name with which {@code source} starts. */
  public static Optional<BuiltInReducer> findByName(String source) {
    return Arrays.stream(values()).filter(reducer -> reducer.matchesStartOf(source)).findFirst();
  }

  private String getSourceName() {
    return "_" + name().toLowerCase(Locale.ROOT);
  }

  private boolean matchesStartOf(String source) {
    String name = getSourceName();
    return source.startsWith(name)
        && (source.length() == name.length()
            || !Character.isJavaIdentifierPart(source.charAt(name.length())));
  }

  @Override
  public List<byte[]> reduceInputs(List<Input> inputs) {
    return inputs.stream().map(input -> JsonTrees.serialize(reduceInput(input))).toList();
  }

  @Override
  public byte[] finishReduction(byte[] reduction) {
    JsonNode value = JsonTrees.parse(reduction);
    if (value.equals(INVALID_SUM)) {
      return JsonTrees.serialize(
          NODES.objectNode().put("error", ERROR_NAME).put("reason", SUM_ERROR_REASON));
    }
    return JsonTrees.serialize(
        this == APPROX_COUNT_DISTINCT ? estimateKeyCount(value) : roundNumbers(value));
  }

  private JsonNode reduceInput(Input input) {
    Stream<JsonNode> reductions =
        Stream.concat(
            input.rows().stream().map(this::reduceRow),
            input.reductions().stream().map(JsonTrees::parse));
    return switch (this) {
      case COUNT, SUM -> computeSum(reductions);
      case STATS -> reductions.reduce(BuiltInReducer::mergeStatistics).orElseThrow();
      case APPROX_COUNT_DISTINCT -> {
        ArrayNode hashes = NODES.arrayNode();
        reductions
            .flatMap(JsonNode::valueStream)
            .mapToLong(JsonNode::longValue)
            .sorted()
            .distinct()
            .limit(MAX_HASH_COUNT)
            .forEach(hashes::add);
        yield hashes;
      }
    };
  }

  private JsonNode reduceRow(ViewRow row) {
    return switch (this) {
      case COUNT -> NODES.numberNode(1);
      case SUM -> JsonTrees.parse(row.value());
      case STATS -> {
        JsonNode value = JsonTrees.parse(row.value());
        yield value.isArray()
            ? NODES
                .arrayNode()
                .addAll(value.valueStream().map(BuiltInReducer::createStatistics).toList())
            : createStatistics(value);
      }
      case APPROX_COUNT_DISTINCT -> {
        byte[] sortKey = Arrays.copyOf(row.position(), ViewTerms.getSortKeyLength(row));
        yield NODES
            .arrayNode()
            .add(ByteBuffer.wrap(Hashing.getSha256().digest(sortKey)).getLong() >>> 1);
      }
    };
  }

  private static JsonNode computeSum(Stream<JsonNode> values) {
    try {
      return values
          .map(BuiltInReducer::checkSummand)
          .reduce(BuiltInReducer::addValues)
          .orElseThrow();
    } catch (InvalidSummandException _) {
      return INVALID_SUM;
    }
  }

  private static JsonNode checkSummand(JsonNode value) {
    if (value.isObject()) {
      value.forEach(BuiltInReducer::checkSummand);
    } else if (!value.isNumber()
        && !(value.isArray() && value.valueStream().allMatch(JsonNode::isNumber))) {
      throw new InvalidSummandException();
    }
    return value;
  }

  private static JsonNode addValues(JsonNode total, JsonNode value) {
    if (total.isMissingNode() || value.isMissingNode()) {
      return total.isMissingNode() ? value : total;
    }
    if (total.isNumber() && value.isNumber()) {
      return NODES.numberNode(total.decimalValue().add(value.decimalValue()));
    }
    if (total.isObject() != value.isObject()) {
      throw new InvalidSummandException();
    }
    if (total instanceof ObjectNode members) {
      value.forEachEntry(
          (name, member) -> members.set(name, addValues(members.path(name), member)));
      return members;
    }
    // A number counts as an array of one element.
    JsonNode first = total.isArray() ? total : NODES.arrayNode().add(total);
    JsonNode second = value.isArray() ? value : NODES.arrayNode().add(value);
    return combineElements(first, second, BuiltInReducer::addValues);
  }

  private static JsonNode createStatistics(JsonNode value) {
    ObjectNode statistics = NODES.objectNode();
    if (value.isNumber()) {
      BigDecimal number = value.decimalValue();
      return statistics
          .put("sum", number)
          .put("count", 1)
          .put("min", number)
          .put("max", number)
          .put("sumsqr", number.multiply(number));
    }
    for (String name : STATISTICS) {
      if (!value.path(name).isNumber()) {
        throw createError(
            "`_stats` needs numbers, objects with the numbers "
                + STATISTICS
                + ", or arrays of these.");
      }
      statistics.set(name, value.path(name));
    }
    return statistics;
  }

  private static JsonNode mergeStatistics(JsonNode first, JsonNode second) {
    if (first.isArray() != second.isArray() || first.size() != second.size()) {
      throw createError("`_stats` needs arrays of one length, or no arrays.");
    }
    if (first.isArray()) {
      return combineElements(first, second, BuiltInReducer::mergeStatistics);
    }
    ObjectNode merged = NODES.objectNode();
    for (String name : STATISTICS) {
      BigDecimal left = first.path(name).decimalValue();
      BigDecimal right = second.path(name).decimalValue();
      merged.put(
          name,
          switch (name) {
            case "min" -> left.min(right);
            case "max" -> left.max(right);
            default -> left.add(right);
          });
    }
    return merged;
  }

  private static JsonNode combineElements(
      JsonNode first, JsonNode second, BinaryOperator<JsonNode> combiner) {
    ArrayNode result = NODES.arrayNode();
    for (int index = 0; index < Math.max(first.size(), second.size()); index++) {
      result.add(combiner.apply(first.path(index), second.path(index)));
    }
    return result;
  }

  private static JsonNode roundNumbers(JsonNode value) {
    if (value.isNumber()) {
      BigDecimal number = value.decimalValue().stripTrailingZeros();
      return number.scale() <= 0 || Double.isInfinite(number.doubleValue())
          ? NODES.numberNode(number.toBigInteger())
          : NODES.numberNode(number.doubleValue());
    }
    if (value.isArray()) {
      return NODES
          .arrayNode()
          .addAll(value.valueStream().map(BuiltInReducer::roundNumbers).toList());
    }
    ObjectNode rounded = NODES.objectNode();
    value.forEachEntry((name, member) -> rounded.set(name, roundNumbers(member)));
    return rounded;
  }

  private static JsonNode estimateKeyCount(JsonNode hashes) {
    return NODES.numberNode(
        hashes.size() < MAX_HASH_COUNT
            ? hashes.size()
            : Math.round(
                (MAX_HASH_COUNT - 1)
                    * 0x1p63
                    / (double) hashes.path(MAX_HASH_COUNT - 1).longValue()));
  }

  private static DatabaseException createError(String reason) {
    return new DatabaseException(400, ERROR_NAME, reason);
  }
}
