package io.purgedb.selector;

import io.purgedb.model.DatabaseException;
import java.io.ByteArrayOutputStream;
import java.io.Reader;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/**
 * Builds trees from validated JSON, such as stored bodies, whose names, strings and numbers exceed
 * Jackson's default limits. The last of duplicate members counts.
 */
public final class JsonTrees {
  @FunctionalInterface
  private interface NumberReader {
    JsonNode readNumber(JsonParser parser);
  }

  /** Accepts the names, numbers and strings of any stored document. */
  public static final StreamReadConstraints UNLIMITED_LENGTHS =
      StreamReadConstraints.builder()
          .maxNameLength(Integer.MAX_VALUE)
          .maxNumberLength(Integer.MAX_VALUE)
          .maxStringLength(Integer.MAX_VALUE)
          .build();

  /** Longer numbers are rounded to a double, because an exact conversion is not linear. */
  private static final int MAX_EXACT_NUMBER_LENGTH = 1000;

  /** The most by which indentation and escapes plausibly enlarge a JSON text. */
  private static final int MAX_SOURCE_SIZE_RATIO = 16;

  private static final long MAX_SOURCE_EXCESS_BYTES = 256 << 10;

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Names are not canonicalized, because that table would retain those of purged documents. */
  private static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder()
              .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
              .streamReadConstraints(UNLIMITED_LENGTHS)
              // The threads that analyze documents would contend for the default pool.
              .recyclerPool(JsonRecyclerPools.threadLocalPool())
              .build());

  private JsonTrees() {}

  /** Throws status 400 for an unknown member of {@code object}, on which the client may rely. */
  public static void checkMemberNames(JsonNode object, List<String> knownNames) {
    for (String name : object.propertyNames()) {
      if (!knownNames.contains(name)) {
        throw DatabaseException.createBadRequest(
            "`" + name + "` would have no effect: expected only " + knownNames + ".");
      }
    }
  }

  public static JsonNode parse(byte[] json) {
    return parseValue(json, JsonTrees::readNumber);
  }

  /** As {@link #parse}, with the numbers of {@link #parseMembersWithRawNumbers}. */
  public static JsonNode parseWithRawNumbers(byte[] json) {
    return parseValue(json, JsonTrees::readRawNumber);
  }

  public static JsonParser createParser(Reader input) {
    return MAPPER.createParser(input);
  }

  /** As {@link #parseWithRawNumbers}, for the value at the current token of {@code parser}. */
  public static JsonNode readWithRawNumbers(JsonParser parser) {
    return readValue(parser, JsonTrees::readRawNumber);
  }

  private static JsonNode parseValue(byte[] json, NumberReader numberReader) {
    try (JsonParser parser = MAPPER.createParser(json)) {
      parser.nextToken();
      return readValue(parser, numberReader);
    }
  }

  /**
   * Parses those members of {@code object} whose names {@code isIncluded} accepts. Only the result
   * itself may be modified, because its values can be {@link LazyJson} views.
   */
  public static ObjectNode parseMembers(byte[] object, Predicate<String> isIncluded) {
    return parseObject(object, isIncluded, JsonTrees::readNumber);
  }

  /**
   * As {@link #parseMembers}, for a tree that is serialized again. Each number is a raw value that
   * keeps its token, and has no {@link Collation} order.
   */
  public static ObjectNode parseMembersWithRawNumbers(byte[] object, Predicate<String> isIncluded) {
    return parseObject(object, isIncluded, JsonTrees::readRawNumber);
  }

  private static JsonNode readRawNumber(JsonParser parser) {
    return NODES.rawValueNode(new RawValue(parser.getString()));
  }

  private static ObjectNode parseObject(
      byte[] object, Predicate<String> isIncluded, NumberReader numberReader) {
    if (object.length > LazyJson.MAX_TREE_BYTES) {
      return new LazyJson(object, part -> parseValue(part, numberReader)).selectMembers(isIncluded);
    }
    byte[] members = extractMembers(object, isIncluded);
    return members == null ? NODES.objectNode() : (ObjectNode) parseValue(members, numberReader);
  }

  /**
   * Returns an object of the included members, or null if there is none. The parser would decode
   * every byte of the others; see journal/batch-path.md.
   */
  private static byte @Nullable [] extractMembers(byte[] object, Predicate<String> isIncluded) {
    JsonOffsets offsets = new JsonOffsets(object);
    ByteArrayOutputStream members = null;
    int start = offsets.findNextStart(offsets.findNextStart(0) + 1);
    while (start >= 0) {
      int nameEnd = offsets.findEnd(start);
      int end = offsets.findEnd(offsets.findNextStart(nameEnd));
      if (isIncluded.test(parseName(object, start, nameEnd))) {
        members = members == null ? new ByteArrayOutputStream(end - start + 2) : members;
        members.write(members.size() == 0 ? '{' : ',');
        members.write(object, start, end - start);
      }
      start = offsets.findNextStart(end);
    }
    if (members == null) {
      return null;
    }
    members.write('}');
    return members.toByteArray();
  }

  static String parseName(byte[] json, int start, int end) {
    String name = new String(json, start + 1, end - start - 2, StandardCharsets.UTF_8);
    return name.indexOf('\\') < 0
        ? name
        : parse(Arrays.copyOfRange(json, start, end)).stringValue();
  }

  /**
   * Returns whether the compact JSON of {@code value} exceeds {@code maxBytes}. A value whose
   * source is far larger counts as exceeding it, and is not parsed.
   */
  public static boolean exceedsSize(JsonNode value, int maxBytes) {
    return (value instanceof LazyJson.View view
            && view.getSourceSizeBytes()
                > Math.min(
                    (long) MAX_SOURCE_SIZE_RATIO * maxBytes, maxBytes + MAX_SOURCE_EXCESS_BYTES))
        || value.toString().getBytes(StandardCharsets.UTF_8).length > maxBytes;
  }

  public static byte[] serialize(JsonNode value) {
    return MAPPER.writeValueAsBytes(value);
  }

  public static JsonParser createParser(byte[] json) {
    return MAPPER.createParser(json);
  }

  /** Reads the value that starts at the current token of {@code parser}. */
  public static JsonNode readValue(JsonParser parser) {
    return readValue(parser, JsonTrees::readNumber);
  }

  private static JsonNode readValue(JsonParser parser, NumberReader numberReader) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject(parser, numberReader);
      case START_ARRAY -> readArray(parser, numberReader);
      case VALUE_STRING -> NODES.stringNode(parser.getString());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> numberReader.readNumber(parser);
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      default -> NODES.nullNode();
    };
  }

  private static ObjectNode readObject(JsonParser parser, NumberReader numberReader) {
    ObjectNode object = NODES.objectNode();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      object.set(name, readValue(parser, numberReader));
    }
    return object;
  }

  private static ArrayNode readArray(JsonParser parser, NumberReader numberReader) {
    ArrayNode array = NODES.arrayNode();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      array.add(readValue(parser, numberReader));
    }
    return array;
  }

  private static JsonNode readNumber(JsonParser parser) {
    String text = parser.getString();
    if (text.length() > MAX_EXACT_NUMBER_LENGTH) {
      return roundNumber(text);
    }
    if (parser.currentToken() == JsonToken.VALUE_NUMBER_INT) {
      return NODES.numberNode(parser.getBigIntegerValue());
    }
    try {
      return NODES.numberNode(new BigDecimal(text));
    } catch (NumberFormatException exponentOverflow) {
      return roundNumber(text);
    }
  }

  private static JsonNode roundNumber(String text) {
    return NODES.numberNode(
        Math.clamp(Double.parseDouble(text), -Double.MAX_VALUE, Double.MAX_VALUE));
  }
}
