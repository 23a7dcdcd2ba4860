package io.purgedb.index.analysis;

import java.nio.charset.StandardCharsets;

/** Reads the strings of validated UTF-8 JSON without allocating. */
public final class JsonStrings {
  private static final int ESCAPE_LENGTH = 6;

  private JsonStrings() {}

  /** Decodes the character or escape at {@code offset}, for the two getters below. */
  static int decodeCharacter(byte[] json, int offset) {
    int first = json[offset];
    if (first >= 0) {
      return first == '\\' ? decodeEscape(json, offset) : packCodePoint(first, 1);
    }
    if (first < (byte) 0xE0) {
      return packCodePoint((first & 0x1F) << 6 | (json[offset + 1] & 0x3F), 2);
    }
    int length = Integer.numberOfLeadingZeros(~first << 24);
    int codePoint = first & (0x7F >> length);
    for (int index = 1; index < length; index++) {
      codePoint = codePoint << 6 | (json[offset + index] & 0x3F);
    }
    return packCodePoint(codePoint, length);
  }

  static int getCodePoint(int decoded) {
    return decoded >>> 4;
  }

  static int getEncodedLength(int decoded) {
    return decoded & 15;
  }

  /** Returns {@code text} as the content of a JSON string, followed by the closing quote. */
  public static byte[] encodeContent(String text) {
    return (text.replace("\\", "\\\\").replace("\"", "\\\"") + '"')
        .getBytes(StandardCharsets.UTF_8);
  }

  private static int decodeEscape(byte[] json, int offset) {
    int letter = json[offset + 1];
    if (letter != 'u') {
      int controlIndex = "bfnrt".indexOf(letter);
      return packCodePoint(controlIndex < 0 ? letter : "\b\f\n\r\t".charAt(controlIndex), 2);
    }
    char unit = parseHexUnit(json, offset + 2);
    int nextOffset = offset + ESCAPE_LENGTH;
    if (Character.isHighSurrogate(unit)
        && json[nextOffset] == '\\'
        && json[nextOffset + 1] == 'u') {
      char lowUnit = parseHexUnit(json, nextOffset + 2);
      if (Character.isLowSurrogate(lowUnit)) {
        return packCodePoint(Character.toCodePoint(unit, lowUnit), 2 * ESCAPE_LENGTH);
      }
    }
    return packCodePoint(unit, ESCAPE_LENGTH);
  }

  private static char parseHexUnit(byte[] json, int offset) {
    int unit = 0;
    for (int index = 0; index < 4; index++) {
      unit = unit << 4 | Character.digit(json[offset + index], 16);
    }
    return (char) unit;
  }

  private static int packCodePoint(int codePoint, int encodedLength) {
    return codePoint << 4 | encodedLength;
  }
}
