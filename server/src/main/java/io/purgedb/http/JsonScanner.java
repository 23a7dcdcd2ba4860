package io.purgedb.http;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.JsonTokenizer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Validates JSON (RFC 8259) in place and exposes byte offsets, so that a document is stored without
 * being decoded. It refuses invalid UTF-8 and unpaired surrogates, which Jackson accepts in skipped
 * strings. Invalid input raises status 400 with the offset. Not thread-safe.
 */
public final class JsonScanner {
  /** The maximum nesting of arrays and objects in a skipped value. */
  public static final int MAX_DEPTH = 256;

  private static final int END = -1;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final byte[] bytes;
  private int offset;
  private int whitespaceCount;
  private long baseOffset;

  /** Starts at the beginning of {@code bytes}, after a byte order mark. */
  public JsonScanner(byte[] bytes) {
    this.bytes = bytes;
    int markLength = BYTE_ORDER_MARK.length;
    if (bytes.length >= markLength
        && Arrays.equals(bytes, 0, markLength, BYTE_ORDER_MARK, 0, markLength)) {
      offset = markLength;
    }
  }

  /** Sets the offset of the bytes in a larger body, for error messages. */
  public JsonScanner setBaseOffset(long newBaseOffset) {
    baseOffset = newBaseOffset;
    return this;
  }

  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the offset of the next unread byte. */
  public int getOffset() {
    return offset;
  }

  /** Returns to an earlier {@link #getOffset}. */
  public void setOffset(int newOffset) {
    offset = newOffset;
  }

  /** Returns how many whitespace bytes outside strings have been read. */
  public int getWhitespaceCount() {
    return whitespaceCount;
  }

  /** Skips whitespace and returns the next byte without reading it, or -1 at the end. */
  public int peekByte() {
    int next = getByte(offset);
    while (next <= ' ' && (next == ' ' || next == '\n' || next == '\r' || next == '\t')) {
      whitespaceCount++;
      next = getByte(++offset);
    }
    return next;
  }

  /** Reads the opening brace, and returns whether a member follows; if not, the closing one too. */
  public boolean beginObject() {
    expectByte('{');
    return !tryReadByte('}');
  }

  /** After a member's value, reads the comma and returns true, or reads the closing brace. */
  public boolean continueObject() {
    return continueContainer('}');
  }

  /** As {@link #beginObject}, for an array. */
  public boolean beginArray() {
    expectByte('[');
    return !tryReadByte(']');
  }

  /** As {@link #continueObject}, for an array. */
  public boolean continueArray() {
    return continueContainer(']');
  }

  /** Reads a member's name and the colon. */
  public String readName() {
    String name = readString();
    expectByte(':');
    return name;
  }

  /** As {@link #readName}, but skips a name that is not valid Unicode, and returns "" for it. */
  public String readNameIfValid() {
    int start = offset;
    try {
      return readName();
    } catch (DatabaseException error) {
      offset = start;
      if (peekByte() != '"') {
        throw error;
      }
      skipValueUnchecked();
      expectByte(':');
      return "";
    }
  }

  public void skipName() {
    skipString();
    expectByte(':');
  }

  public String readString() {
    peekByte();
    int start = offset;
    return skipString()
        ? Json.parseValidated(bytes, start, offset).stringValue()
        : new String(bytes, start + 1, offset - start - 2, StandardCharsets.UTF_8);
  }

  /** Reads a boolean, or throws status 400 with {@code memberName}. */
  public boolean readBoolean(String memberName) {
    int first = peekByte();
    if (first != 't' && first != 'f') {
      throw DatabaseException.createBadRequest("`" + memberName + "` must be a boolean.");
    }
    skipValue();
    return first == 't';
  }

  /** Reads a value, and returns its JSON text. */
  public byte[] readRawValue() {
    peekByte();
    int start = offset;
    skipValue();
    return Arrays.copyOfRange(bytes, start, offset);
  }

  public void skipValue() {
    skipNestedValue(0);
  }

  /** Skips a value of any depth. Of its strings and containers, it checks only that they end. */
  public void skipValueUnchecked() {
    int first = peekByte();
    if (first != '"' && first != '{' && first != '[') {
      skipValue();
      return;
    }
    JsonTokenizer tokenizer = new JsonTokenizer();
    do {
      if (offset == bytes.length) {
        throw createError("unterminated value");
      }
      offset = tokenizer.readToken(bytes, offset, bytes.length);
    } while (tokenizer.isInString() || tokenizer.getDepth() > 0);
  }

  /** Returns the valid {@code json} without whitespace between tokens. Overwrites its argument. */
  public static byte[] removeWhitespace(byte[] json) {
    JsonScanner scanner = new JsonScanner(json);
    int size = 0;
    for (int next = scanner.peekByte(); next != END; next = scanner.peekByte()) {
      if (next == '"') {
        int start = scanner.offset;
        scanner.offset = JsonTokenizer.skipString(json, start + 1);
        System.arraycopy(json, start, json, size, scanner.offset - start);
        size += scanner.offset - start;
      } else {
        json[size++] = json[scanner.offset++];
      }
    }
    return Arrays.copyOf(json, size);
  }

  /** Requires that only whitespace remains. */
  public void expectEnd() {
    if (peekByte() != END) {
      throw createError("expected the end of the input");
    }
  }

  private void skipNestedValue(int depth) {
    int first = peekByte();
    switch (first) {
      case '"' -> skipString();
      case '{', '[' -> skipContainer(first == '{', depth + 1);
      case 't' -> skipLiteral("true");
      case 'f' -> skipLiteral("false");
      case 'n' -> skipLiteral("null");
      default -> skipNumber();
    }
  }

  private void skipContainer(boolean isObject, int depth) {
    if (depth > MAX_DEPTH) {
      throw createError("the nesting exceeds " + MAX_DEPTH + " levels");
    }
    char closer = isObject ? '}' : ']';
    offset++;
    for (boolean hasNext = !tryReadByte(closer); hasNext; hasNext = continueContainer(closer)) {
      if (isObject) {
        skipName();
      }
      skipNestedValue(depth);
    }
  }

  private boolean continueContainer(char closer) {
    int next = peekByte();
    if (next != ',' && next != closer) {
      throw createError("expected , or " + closer);
    }
    offset++;
    return next == ',';
  }

  /** Returns whether the string has an escape sequence. */
  private boolean skipString() {
    expectByte('"');
    boolean hasEscape = false;
    while (true) {
      offset = JsonTokenizer.skipPlainAscii(bytes, offset);
      int next = getByte(offset);
      if (next == '"') {
        offset++;
        return hasEscape;
      } else if (next == '\\') {
        hasEscape = true;
        skipEscape();
      } else if (next >= 0x80) {
        do {
          skipMultibyteSequence(next);
          next = getByte(offset);
        } while (next >= 0x80);
      } else if (next >= ' ') {
        offset++;
      } else {
        throw createError(next == END ? "unterminated string" : "control character in a string");
      }
    }
  }

  private void skipEscape() {
    int type = getByte(offset + 1);
    if (type != 'u') {
      if ("\"\\/bfnrt".indexOf(type) < 0) {
        throw createError("invalid escape sequence");
      }
      offset += 2;
      return;
    }
    char unit = readUnicodeEscape();
    if (Character.isSurrogate(unit)
        && !(getByte(offset) == '\\'
            && getByte(offset + 1) == 'u'
            && Character.isSurrogatePair(unit, readUnicodeEscape()))) {
      throw createError("unpaired surrogate");
    }
  }

  private char readUnicodeEscape() {
    int unit = 0;
    for (int index = offset + 2; index < offset + 6; index++) {
      int digit = getByte(index);
      if (!HexFormat.isHexDigit(digit)) {
        throw createError("invalid escape sequence");
      }
      unit = unit << 4 | HexFormat.fromHexDigit(digit);
    }
    offset += 6;
    return (char) unit;
  }

  /** Accepts the well-formed sequences of RFC 3629: no overlong form and no surrogate. */
  private void skipMultibyteSequence(int first) {
    int length = first < 0xE0 ? 2 : first < 0xF0 ? 3 : 4;
    int minSecond = first == 0xE0 ? 0xA0 : first == 0xF0 ? 0x90 : 0x80;
    int maxSecond = first == 0xED ? 0x9F : first == 0xF4 ? 0x8F : 0xBF;
    int second = getByte(offset + 1);
    boolean isValid = first >= 0xC2 && first <= 0xF4 && second >= minSecond && second <= maxSecond;
    for (int index = 2; index < length; index++) {
      isValid &= (getByte(offset + index) & 0xC0) == 0x80;
    }
    if (!isValid) {
      throw createError("invalid UTF-8");
    }
    offset += length;
  }

  private void skipLiteral(String literal) {
    for (int index = 0; index < literal.length(); index++) {
      if (getByte(offset + index) != literal.charAt(index)) {
        throw createError("expected " + literal);
      }
    }
    offset += literal.length();
  }

  private void skipNumber() {
    boolean isNegative = getByte(offset) == '-';
    if (isNegative) {
      offset++;
    }
    if (getByte(offset) == '0') {
      offset++;
    } else {
      skipDigits(isNegative ? "expected a digit" : "expected a value");
    }
    if (getByte(offset) == '.') {
      offset++;
      skipDigits("expected a digit");
    }
    if ((getByte(offset) | 0x20) == 'e') {
      int sign = getByte(++offset);
      if (sign == '+' || sign == '-') {
        offset++;
      }
      skipDigits("expected a digit");
    }
  }

  private void skipDigits(String errorMessage) {
    int index = offset;
    while (index < bytes.length && bytes[index] >= '0' && bytes[index] <= '9') {
      index++;
    }
    if (index == offset) {
      throw createError(errorMessage);
    }
    offset = index;
  }

  private void expectByte(char expected) {
    if (!tryReadByte(expected)) {
      throw createError("expected " + expected);
    }
  }

  private boolean tryReadByte(char expected) {
    boolean matches = peekByte() == expected;
    if (matches) {
      offset++;
    }
    return matches;
  }

  private int getByte(int index) {
    return index < bytes.length ? bytes[index] & 0xFF : END;
  }

  private DatabaseException createError(String cause) {
    return DatabaseException.createBadRequest(
        "Invalid JSON at byte " + (baseOffset + offset) + ": " + cause + ".");
  }
}
