package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Converts between bytes and object trees, for values that are not documents. */
public final class Json {
  /** Bounds a tree at about 100 MB. An empty object takes 3 bytes as text and 80 as a node. */
  private static final int MAX_TOKEN_COUNT = 2_000_000;

  /** Names are not cached, because they can be the ids of purged documents. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(MAX_TOKEN_COUNT).build())
                  .build())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private Json() {}

  /** Parses one JSON value, or throws a {@link DatabaseException} with status 400. */
  public static JsonNode parse(byte[] bytes) {
    return parseValidated(bytes, scanText(bytes), bytes.length);
  }

  /** Applies the syntax rules and limits of {@link #parse}, without building a tree. */
  public static void validateText(byte[] bytes) {
    int start = scanText(bytes);
    try (JsonParser parser = MAPPER.createParser(bytes, start, bytes.length - start)) {
      parser.nextToken();
      parser.skipChildren();
    } catch (JacksonException exception) {
      throw createLimitError();
    }
  }

  /** Checks the syntax, and returns the offset after a byte order mark. */
  private static int scanText(byte[] bytes) {
    JsonScanner scanner = new JsonScanner(bytes);
    int start = scanner.getOffset();
    scanner.skipValue();
    scanner.expectEnd();
    return start;
  }

  /** Throws status 400 if an object repeats a member name. {@link #parse} must accept the bytes. */
  public static void requireUniqueMembers(byte[] bytes) {
    try {
      MAPPER.reader().with(StreamReadFeature.STRICT_DUPLICATE_DETECTION).readTree(bytes);
    } catch (JacksonException exception) {
      throw DatabaseException.createBadRequest(
          "A JSON object repeats a member: " + exception.getOriginalMessage());
    }
  }

  /** Parses a range that {@link JsonScanner} accepted. Jackson's limits on numbers still apply. */
  static JsonNode parseValidated(byte[] bytes, int start, int end) {
    try {
      return MAPPER.readValue(bytes, start, end - start, JsonNode.class);
    } catch (JacksonException | NumberFormatException exception) {
      throw createLimitError();
    }
  }

  private static DatabaseException createLimitError() {
    return DatabaseException.createBadRequest(
        "A JSON name or number is too long, or the text exceeds " + MAX_TOKEN_COUNT + " tokens.");
  }

  /** Serializes maps, lists, records, strings, numbers, booleans and {@link JsonNode}s. */
  public static byte[] serialize(Object value) {
    return MAPPER.writeValueAsBytes(value);
  }

  /** As {@link #serialize}, with escapes for non-ASCII characters, for a log in any charset. */
  public static String serializeToAscii(Object value) {
    return MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(value);
  }
}
