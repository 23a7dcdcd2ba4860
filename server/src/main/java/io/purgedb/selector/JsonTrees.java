package io.purgedb.selector;

import java.math.BigDecimal;
import java.util.function.Predicate;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds trees from validated JSON, such as stored bodies, whose names, strings and numbers exceed
 * Jackson's default limits. The last of duplicate members counts.
 */
public final class JsonTrees {
  /** Accepts the names, numbers and strings of any stored document. */
  public static final StreamReadConstraints UNLIMITED_LENGTHS =
      StreamReadConstraints.builder()
          .maxNameLength(Integer.MAX_VALUE)
          .maxNumberLength(Integer.MAX_VALUE)
          .maxStringLength(Integer.MAX_VALUE)
          .build();

  /** Longer numbers are rounded to a double, because an exact conversion is not linear. */
  private static final int MAX_EXACT_NUMBER_LENGTH = 1000;

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Names are not canonicalized, because that table would retain those of purged documents. */
  private static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder()
              .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
              .streamReadConstraints(UNLIMITED_LENGTHS)
              .build());

  private JsonTrees() {}

  public static JsonNode parse(byte[] json) {
    try (JsonParser parser = MAPPER.createParser(json)) {
      parser.nextToken();
      return readValue(parser);
    }
  }

  /** Parses those members of {@code object} whose names {@code isIncluded} accepts. */
  public static ObjectNode parseMembers(byte[] object, Predicate<String> isIncluded) {
    try (JsonParser parser = MAPPER.createParser(object)) {
      parser.nextToken();
      return readObject(parser, isIncluded);
    }
  }

  static byte[] serialize(JsonNode value) {
    return MAPPER.writeValueAsBytes(value);
  }

  private static JsonNode readValue(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject(parser, name -> true);
      case START_ARRAY -> readArray(parser);
      case VALUE_STRING -> NODES.stringNode(parser.getString());
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> readNumber(parser);
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      default -> NODES.nullNode();
    };
  }

  private static ObjectNode readObject(JsonParser parser, Predicate<String> isIncluded) {
    ObjectNode object = NODES.objectNode();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      if (isIncluded.test(name)) {
        object.set(name, readValue(parser));
      } else {
        parser.skipChildren();
      }
    }
    return object;
  }

  private static ArrayNode readArray(JsonParser parser) {
    ArrayNode array = NODES.arrayNode();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      array.add(readValue(parser));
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
