package io.purgedb.selector;

import io.purgedb.model.Hashing;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Encodes JSON values as bytes whose unsigned order is their {@link Collation} order. No key is a
 * prefix of another, and none starts with 0xFF, so concatenated keys order tuples. Indexes store
 * these keys, so another encoding needs another term version.
 *
 * <p>A key is a type tag, and then: for a number, the biased decimal exponent (8 bytes), the
 * significant digits and 0, all inverted if it is negative; for a string, the collation key and 0;
 * for an array or object, the keys of its elements or of its names and values, and 0.
 */
public final class SortKeys {
  /** Only this many bytes of a longer output are valid. */
  public static final int MAX_KEY_BYTES = 4096;

  private static final int END = 0;
  private static final int MISSING = 1;
  private static final int NULL = 2;
  private static final int FALSE = 3;
  private static final int TRUE = 4;
  private static final int ZERO = 6;
  private static final int STRING = 8;
  private static final int ARRAY = 9;
  private static final int OBJECT = 10;

  private SortKeys() {}

  /** Appends the key of the {@code value} at {@code path}. A missing value precedes all others. */
  public static void appendKey(
      ByteArrayOutputStream output, FieldPath path, @Nullable JsonNode value) {
    if (value == null) {
      output.write(MISSING);
    } else if (path.isDocumentId()) {
      output.write(STRING);
      for (byte next : value.stringValue().getBytes(StandardCharsets.UTF_8)) {
        output.write(next + 1);
      }
      output.write(END);
    } else {
      appendValue(output, value);
    }
  }

  /**
   * Returns the key of {@code value}. The bytes beyond {@link #MAX_KEY_BYTES} are replaced by a
   * hash of the value, so that different values have different keys.
   */
  public static byte[] computeBoundedKey(JsonNode value) {
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    appendValue(key, value);
    if (key.size() <= MAX_KEY_BYTES) {
      return key.toByteArray();
    }
    byte[] hash = Hashing.getSha256().digest(JsonTrees.serialize(value));
    return ByteBuffer.allocate(MAX_KEY_BYTES + hash.length)
        .put(key.toByteArray(), 0, MAX_KEY_BYTES)
        .put(hash)
        .array();
  }

  /**
   * Returns the offset after the first {@code elementCount} elements of the array whose key starts
   * {@code key}. Returns -1 for another type, a shorter array, or an offset beyond the valid bytes.
   */
  public static int findElementsEnd(byte[] key, int elementCount) {
    int offset = 1;
    for (int count = 0; count < elementCount; count++) {
      if (key[0] != ARRAY || key[offset] == END) {
        return -1;
      }
      offset = skipValue(key, offset);
      if (offset >= MAX_KEY_BYTES) {
        return -1;
      }
    }
    return offset;
  }

  private static int skipValue(byte[] key, int startOffset) {
    int offset = startOffset;
    int depth = 0;
    do {
      switch (key[offset++]) {
        case ARRAY, OBJECT -> depth++;
        case END -> depth--;
        case STRING -> offset = skipThrough(key, offset, END);
        case ZERO + 1 -> offset = skipThrough(key, offset + Long.BYTES, END);
        case ZERO - 1 -> offset = skipThrough(key, offset + Long.BYTES, ~END);
        default -> {}
      }
    } while (depth > 0 && offset < MAX_KEY_BYTES);
    return offset;
  }

  private static int skipThrough(byte[] key, int startOffset, int terminator) {
    int offset = startOffset;
    while (offset < MAX_KEY_BYTES && key[offset] != terminator) {
      offset++;
    }
    return offset + 1;
  }

  private static void appendValue(ByteArrayOutputStream output, JsonNode value) {
    switch (value.getNodeType()) {
      case BOOLEAN -> output.write(value.booleanValue() ? TRUE : FALSE);
      case NUMBER -> appendNumber(output, value.decimalValue());
      case STRING -> appendString(output, value.stringValue());
      case ARRAY -> {
        output.write(ARRAY);
        appendChildren(output, value, element -> appendValue(output, element));
      }
      case OBJECT -> {
        output.write(OBJECT);
        appendChildren(
            output,
            value.properties(),
            member -> {
              appendString(output, member.getKey());
              appendValue(output, member.getValue());
            });
      }
      default -> output.write(NULL);
    }
  }

  private static <T> void appendChildren(
      ByteArrayOutputStream output, Iterable<T> children, Consumer<T> appender) {
    Iterator<T> iterator = children.iterator();
    while (output.size() <= MAX_KEY_BYTES && iterator.hasNext()) {
      appender.accept(iterator.next());
    }
    output.write(END);
  }

  private static void appendString(ByteArrayOutputStream output, String text) {
    output.write(STRING);
    output.writeBytes(Collation.computeSortKey(text, MAX_KEY_BYTES));
  }

  private static void appendNumber(ByteArrayOutputStream output, BigDecimal number) {
    output.write(ZERO + number.signum());
    if (number.signum() == 0) {
      return;
    }
    byte[] digits = number.unscaledValue().abs().toString().getBytes(StandardCharsets.US_ASCII);
    int digitCount = digits.length;
    while (digits[digitCount - 1] == '0') {
      digitCount--;
    }
    long exponent = (long) digits.length - number.scale();
    ByteBuffer magnitude = ByteBuffer.allocate(Long.BYTES + digitCount + 1);
    magnitude.putLong(exponent ^ Long.MIN_VALUE).put(digits, 0, digitCount);
    for (int index = 0; index < magnitude.capacity(); index++) {
      output.write(number.signum() < 0 ? ~magnitude.get(index) : magnitude.get(index));
    }
  }
}
