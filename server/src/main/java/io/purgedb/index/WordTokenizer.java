package io.purgedb.index;

import java.nio.charset.StandardCharsets;
import java.text.Normalizer;

/**
 * Splits a JSON string into terms. A word is a run of letters, digits, combining marks and
 * underscores, or one ideograph or hiragana. It is case-folded, put into normalization form C and
 * truncated to {@link #MAX_WORD_BYTES}. A term is the word, a zero byte and the field path's hash.
 */
final class WordTokenizer {
  static final int MAX_WORD_BYTES = 255;
  static final int FIELD_HASH_BYTES = Long.BYTES;

  private static final int MAX_TERM_BYTES = MAX_WORD_BYTES + 1 + FIELD_HASH_BYTES;
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = ONES << 7;
  private static final long CASE_BITS = 0x20 * ONES;

  /** A character class is 0 for a separator, and otherwise the folded code point and flags. */
  private static final int CODE_POINT_MASK = 0x1FFFFF;

  private static final int NEEDS_NORMALIZATION = 1 << 21;
  private static final int IS_WHOLE_WORD = 1 << 22;
  private static final int SHARP_S = 0xDF;
  private static final int[] CHARACTER_CLASSES = new int[0x800];

  static {
    for (int codePoint = 0; codePoint < CHARACTER_CLASSES.length; codePoint++) {
      CHARACTER_CLASSES[codePoint] = classifyCharacter(codePoint);
    }
  }

  private WordTokenizer() {}

  /**
   * Appends the terms of the string whose content starts at {@code offset}.
   *
   * @return the offset after the closing quote
   */
  static int tokenizeString(byte[] json, int offset, long fieldHash, TermList terms) {
    int position = offset;
    byte[] output = terms.content.reserve(MAX_TERM_BYTES);
    int start = terms.content.size;
    int end = start;
    int wordFlags = 0;
    while (true) {
      if (position <= json.length - Long.BYTES) {
        long chunk = Bytes.getLong(json, position);
        int runLength = countLeadingAlphanumerics(chunk);
        Bytes.setLong(output, end, chunk | CASE_BITS);
        end = Math.min(end + runLength, start + MAX_WORD_BYTES);
        position += runLength;
        if (runLength == Long.BYTES) {
          continue;
        }
      }
      int next = json[position];
      int length = 1;
      if (next != ' ' && next != '"') {
        int decoded = JsonStrings.decodeCharacter(json, position);
        int characterClass = getCharacterClass(JsonStrings.getCodePoint(decoded));
        length = JsonStrings.getEncodedLength(decoded);
        boolean isWholeWord = (characterClass & IS_WHOLE_WORD) != 0;
        if (isWholeWord && end > start) {
          // Finish the preceding word, and read this character again.
          length = 0;
        } else if (characterClass != 0) {
          end = writeFolded(output, end, characterClass & CODE_POINT_MASK);
          end = Math.min(end, start + MAX_WORD_BYTES);
          wordFlags |= characterClass;
          if (!isWholeWord) {
            position += length;
            continue;
          }
        }
      }
      position += length;
      if (end > start) {
        if ((wordFlags & NEEDS_NORMALIZATION) != 0) {
          end = normalizeWord(output, start, end);
        }
        output[end] = 0;
        Bytes.setLong(output, end + 1, fieldHash);
        start = end + 1 + FIELD_HASH_BYTES;
        end = start;
        wordFlags = 0;
        terms.finishTerm(start);
        output = terms.content.reserve(MAX_TERM_BYTES);
      }
      if (next == '"') {
        return position;
      }
    }
  }

  /** Counts the ASCII letters and digits at the start of eight little-endian bytes. */
  private static int countLeadingAlphanumerics(long chunk) {
    long ascii = chunk & ~HIGH_BITS;
    long matches = matchRange(ascii | CASE_BITS, 'a', 'z') | matchRange(ascii, '0', '9');
    return Long.numberOfTrailingZeros((~matches | chunk) & HIGH_BITS) >>> 3;
  }

  /** Sets the high bit of each 7-bit byte that is between {@code min} and {@code max}. */
  private static long matchRange(long ascii, int min, int max) {
    return (ascii + (0x80 - min) * ONES) & ~(ascii + (0x7F - max) * ONES);
  }

  private static int getCharacterClass(int codePoint) {
    return codePoint < CHARACTER_CLASSES.length
        ? CHARACTER_CLASSES[codePoint]
        : classifyCharacter(codePoint);
  }

  private static int classifyCharacter(int codePoint) {
    int type = Character.getType(codePoint);
    boolean isHangulJamo = codePoint >= 0x1100 && codePoint <= 0x11FF;
    if (type == Character.NON_SPACING_MARK
        || type == Character.COMBINING_SPACING_MARK
        || isHangulJamo) {
      boolean isVariationSelector = codePoint >= 0xFE00 && codePoint <= 0xFE0F;
      return isVariationSelector ? 0 : codePoint | NEEDS_NORMALIZATION;
    }
    if (Character.isIdeographic(codePoint) || (codePoint >= 0x3041 && codePoint <= 0x3096)) {
      return codePoint | IS_WHOLE_WORD;
    }
    return Character.isLetterOrDigit(codePoint) || codePoint == '_'
        ? Character.toLowerCase(Character.toUpperCase(codePoint))
        : 0;
  }

  /** Writes {@code codePoint} as UTF-8, a sharp s as "ss", and returns the offset after it. */
  private static int writeFolded(byte[] output, int offset, int codePoint) {
    if (codePoint < 0x80) {
      output[offset] = (byte) codePoint;
      return offset + 1;
    }
    if (codePoint == SHARP_S) {
      output[offset] = 's';
      output[offset + 1] = 's';
      return offset + 2;
    }
    int length = codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
    int rest = codePoint;
    for (int index = length - 1; index > 0; index--) {
      output[offset + index] = (byte) (0x80 | (rest & 0x3F));
      rest >>>= 6;
    }
    output[offset] = (byte) (0xFF00 >> length | rest);
    return offset + length;
  }

  private static int normalizeWord(byte[] output, int start, int end) {
    String word = new String(output, start, end - start, StandardCharsets.UTF_8);
    byte[] normalized =
        Normalizer.normalize(word, Normalizer.Form.NFC).getBytes(StandardCharsets.UTF_8);
    int length = Math.min(normalized.length, MAX_WORD_BYTES);
    System.arraycopy(normalized, 0, output, start, length);
    return start + length;
  }
}
