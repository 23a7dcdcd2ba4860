package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * The rules of {@link WordTokenizer} for a point or a comma between two digits. It stays in its
 * word, because {@code 5 mg} would otherwise match {@code 0.5 mg}.
 */
final class DecimalNumbers {
  private DecimalNumbers() {}

  /**
   * Returns the point or comma for which {@code codePoint} stands in a number, or 0. The full-width
   * comma only separates the items of a list.
   */
  static int normalizeSeparator(int codePoint) {
    return switch (codePoint) {
      case '.', '·', '\u0387', '٫', '．' -> '.';
      case ',', '٬' -> ',';
      default -> 0;
    };
  }

  /**
   * Returns whether {@code separator} belongs to the word that has {@code length} bytes so far. A
   * point may also start a word.
   *
   * @param nextOffset the offset in {@code json} after the separator
   */
  static boolean continuesNumber(
      byte[] word, int start, int length, int separator, byte[] json, int nextOffset) {
    return (length == 0 ? separator == '.' : endsWithDigit(word, start, length))
        && startsWithDigit(json, nextOffset);
  }

  private static boolean endsWithDigit(byte[] word, int start, int length) {
    int last = word[start + length - 1];
    if (last >= 0) {
      return Character.isDigit(last);
    }
    String text = new String(word, start, length, UTF_8);
    return Character.isDigit(text.codePointBefore(text.length()));
  }

  private static boolean startsWithDigit(byte[] json, int offset) {
    for (int position = offset; json[position] != '"'; ) {
      int decoded = JsonStrings.decodeCharacter(json, position);
      int codePoint = JsonStrings.getCodePoint(decoded);
      if (CharacterClasses.getCharacterClass(codePoint) != CharacterClasses.IS_IGNORABLE) {
        return Character.isDigit(codePoint);
      }
      position += JsonStrings.getEncodedLength(decoded);
    }
    return false;
  }

  /**
   * Returns the offset after the points at {@code offset}, so that an ellipsis starts no number.
   */
  static int skipPoints(byte[] json, int offset) {
    int position = offset;
    while (json[position] != '"') {
      int decoded = JsonStrings.decodeCharacter(json, position);
      if (JsonStrings.getCodePoint(decoded) != '.') {
        break;
      }
      position += JsonStrings.getEncodedLength(decoded);
    }
    return position;
  }

  /**
   * Adds the word with a separator that follows the content of {@code terms}. A number stays whole,
   * and gets a missing leading zero. Any other word, such as {@code e11.9}, becomes {@code e11} and
   * {@code .9}, so that a category finds its codes.
   */
  static void addWords(TermList terms, int length, long fieldHash) {
    byte[] bytes = terms.content.bytes;
    int start = terms.content.size;
    int headLength = 0;
    while (headLength < length && !isSeparator(bytes[start + headLength])) {
      headLength++;
    }
    if (headLength == 0) {
      int movedLength = Math.min(length, WordTokenizer.MAX_WORD_BYTES - 1);
      System.arraycopy(bytes, start, bytes, start + 1, movedLength);
      bytes[start] = '0';
      terms.addWord(movedLength + 1, fieldHash);
    } else if (headLength == length || isNumber(bytes, start, headLength)) {
      terms.addWord(length, fieldHash);
    } else {
      byte[] tail = Arrays.copyOfRange(bytes, start + headLength, start + length);
      terms.addWord(headLength, fieldHash);
      terms.addWord(tail, fieldHash);
    }
  }

  private static boolean isSeparator(byte value) {
    return value == '.' || value == ',';
  }

  private static boolean isNumber(byte[] bytes, int start, int length) {
    for (int offset = start; offset < start + length; ) {
      int decoded = JsonStrings.decodeCharacter(bytes, offset);
      if (!Character.isDigit(JsonStrings.getCodePoint(decoded))) {
        return false;
      }
      offset += JsonStrings.getEncodedLength(decoded);
    }
    return true;
  }
}
