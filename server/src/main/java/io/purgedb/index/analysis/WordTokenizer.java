package io.purgedb.index.analysis;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.text.Normalizer2;
import io.purgedb.index.postings.Bytes;
import io.purgedb.selector.NfcTrees;
import java.nio.charset.StandardCharsets;

/**
 * Splits a JSON string into terms. A word is a run of letters, digits, combining marks and
 * underscores, or one ideograph or hiragana with its accents. An accent starts no word, because it
 * may compose with the separator before it. A word is put into normalization form C, case-folded
 * and truncated to {@link #MAX_WORD_BYTES}. A term is the word, a zero byte and the field path's
 * hash.
 */
public final class WordTokenizer {
  static final int MAX_WORD_BYTES = 255;
  public static final int FIELD_HASH_BYTES = Long.BYTES;

  private static final int MAX_TERM_BYTES = MAX_WORD_BYTES + 1 + FIELD_HASH_BYTES;
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = ONES << 7;
  private static final long CASE_BITS = 0x20 * ONES;

  /** A character class is 0 for a separator, and otherwise the folded code point and flags. */
  private static final int CODE_POINT_MASK = 0x1FFFFF;

  private static final int NEEDS_NORMALIZATION = 1 << 21;
  private static final int IS_WHOLE_WORD = 1 << 22;
  private static final int IS_NON_STARTER = 1 << 23;

  /** No character of two bytes or more decomposes into over twice as many code points. */
  private static final int MAX_NORMALIZED_CODE_POINT_COUNT = 4 * MAX_WORD_BYTES;

  private static final int QUICK_CHECK_YES = 1;
  private static final int SHARP_S = 0xDF;
  private static final int[] CHARACTER_CLASSES = new int[0x800];

  /** The bytes that end a word by themselves, and are neither an escape nor the closing quote. */
  private static final boolean[] IS_PLAIN_SEPARATOR = new boolean[256];

  /**
   * For a code point below 0x800 that is part of a word and needs no special treatment: the length
   * of its folded UTF-8 form, above that form. Otherwise 0.
   */
  private static final int[] FOLDED_CHARACTERS = new int[0x800];

  /**
   * By the low six bits of a lead byte, a bit for each continuation byte with which folding keeps
   * the character.
   */
  private static final long[] FOLDED_CONTINUATIONS = new long[64];

  /** For each length of an inline word, the masks of its bytes in its two halves. */
  private static final long[] WORD_MASKS = new long[64];

  static {
    for (int codePoint = 0; codePoint < CHARACTER_CLASSES.length; codePoint++) {
      int characterClass = classifyCharacter(codePoint);
      CHARACTER_CLASSES[codePoint] = characterClass;
      FOLDED_CONTINUATIONS[codePoint >>> 6] |=
          characterClass == codePoint && codePoint != SHARP_S ? 1L << codePoint : 0;
      if (characterClass != 0 && characterClass < 0x800) {
        byte[] folded = new byte[Integer.BYTES];
        FOLDED_CHARACTERS[codePoint] =
            writeFolded(folded, 0, characterClass) << 16 | Bytes.getInt(folded, 0);
      }
    }
    for (int length = 1; length <= TermList.MAX_INLINE_BYTES; length++) {
      WORD_MASKS[2 * length] = -1;
      WORD_MASKS[2 * length + (length - 1) / Long.BYTES] = -1L >>> (-length * Byte.SIZE);
    }
    for (int ascii = 0; ascii < 0x80; ascii++) {
      IS_PLAIN_SEPARATOR[ascii] = CHARACTER_CLASSES[ascii] == 0 && ascii != '"' && ascii != '\\';
    }
  }

  private WordTokenizer() {}

  /**
   * Appends the terms of a string's content from {@code offset}, until the string ends or {@code
   * terms} has {@code termLimit} terms.
   *
   * @return the offset of the closing quote, or else the offset at which to continue
   */
  public static int tokenizeWords(
      byte[] json, int offset, long fieldHash, TermList terms, int termLimit) {
    int position = offset;
    while (json[position] != '"' && terms.count < termLimit) {
      if ((json[position] & 0xFF) < 0xE0) {
        position = tokenizeShortWords(json, position, fieldHash, terms, termLimit - 1);
      }
      position = tokenizeWord(json, position, fieldHash, terms);
    }
    return position;
  }

  /**
   * Appends words as long as they are short, change at most in the case of ASCII letters, and are
   * followed by a plain separator or the closing quote. Returns the offset after them. It finds the
   * separators of a window first, so that no word waits for the length of the previous one.
   */
  private static int tokenizeShortWords(
      byte[] json, int offset, long fieldHash, TermList terms, int termLimit) {
    int start = offset;
    int lastStart = json.length - TermList.MAX_INLINE_BYTES;
    for (int window = offset;
        window - start <= TermList.MAX_INLINE_BYTES && start <= lastStart;
        window += Long.SIZE) {
      long[] keys = terms.reserveKeys(Long.SIZE);
      for (long ends = findSeparators(json, window); ends != 0; ends &= ends - 1) {
        int end = window + Long.numberOfTrailingZeros(ends);
        int length = end - start;
        int count = terms.count;
        if (length > TermList.MAX_INLINE_BYTES || start > lastStart || count >= termLimit) {
          return start;
        }
        int separator = json[end] & 0xFF;
        long firstMask = WORD_MASKS[(2 * length) & 63];
        long secondMask = WORD_MASKS[(2 * length + 1) & 63];
        long first = Bytes.getLong(json, start) & firstMask;
        long second = Bytes.getLong(json, start + Long.BYTES) & secondMask;
        if (((first | second) & HIGH_BITS) != 0) {
          if (!isFolded(json, start, first, second)) {
            return start;
          }
          firstMask &= ~first >>> 2;
          secondMask &= ~second >>> 2;
        }
        keys[TermList.KEY_LENGTH * count] = first | (firstMask & CASE_BITS);
        keys[TermList.KEY_LENGTH * count + 1] = second | (secondMask & CASE_BITS);
        keys[TermList.KEY_LENGTH * count + 2] = fieldHash;
        boolean isPlain = IS_PLAIN_SEPARATOR[separator];
        if (!isPlain && separator != '"') {
          return start;
        }
        terms.count = count + (-length >>> 31);
        if (!isPlain) {
          return end;
        }
        start = end + 1;
      }
    }
    return start;
  }

  /**
   * Returns a bit for each of up to 64 bytes, set if it is ASCII but neither a letter nor a digit.
   */
  private static long findSeparators(byte[] json, int offset) {
    long bits = 0;
    int length = Math.min(Long.SIZE, json.length - offset) & -Long.BYTES;
    for (int index = 0; index < length; index += Long.BYTES) {
      long chunk = Bytes.getLong(json, offset + index);
      long ascii = chunk & ~HIGH_BITS;
      long matches = matchRange(ascii | CASE_BITS, 'a', 'z') | matchRange(ascii, '0', '9');
      bits |= gatherHighBits(~(matches | chunk)) << index;
    }
    return bits;
  }

  /**
   * Returns whether the non-ASCII characters of the word at {@code offset} have two bytes, and are
   * folded letters or digits.
   */
  private static boolean isFolded(byte[] json, int offset, long first, long second) {
    long leads =
        gatherHighBits(first & first << 1) | gatherHighBits(second & second << 1) << Long.BYTES;
    long result = 1;
    for (; leads != 0; leads &= leads - 1) {
      int position = offset + Long.numberOfTrailingZeros(leads);
      result &= FOLDED_CONTINUATIONS[json[position] & 0x3F] >>> json[position + 1];
    }
    return result != 0;
  }

  private static long gatherHighBits(long chunk) {
    return ((chunk & HIGH_BITS) * 0x0002040810204081L) >>> 56;
  }

  /**
   * Appends the word at {@code offset}, if one starts there. Returns the offset after its
   * separator, or that of the closing quote.
   */
  private static int tokenizeWord(byte[] json, int offset, long fieldHash, TermList terms) {
    byte[] output = terms.content.reserve(MAX_TERM_BYTES);
    int start = terms.content.size;
    int end = start;
    int position = offset;
    int wordFlags = 0;
    // Characters of one or two bytes take no branch on their length.
    while (end < start + MAX_WORD_BYTES - 2 && position + 1 < json.length) {
      int lead = json[position];
      int continuation = lead >> 31;
      int codePoint =
          lead ^ ((lead ^ ((lead & 0x1F) << 6 | (json[position + 1] & 0x3F))) & continuation);
      int folded = FOLDED_CHARACTERS[codePoint & 0x7FF];
      if (folded == 0 || (lead & 0xFF) >= 0xE0) {
        break;
      }
      Bytes.setChar(output, end, folded);
      end += folded >>> 16;
      position += 1 - continuation;
    }
    int wordEnd = position;
    while (json[position] != '"') {
      int decoded = JsonStrings.decodeCharacter(json, position);
      int characterClass = getCharacterClass(JsonStrings.getCodePoint(decoded));
      boolean isStarter = (characterClass & IS_NON_STARTER) == 0;
      if (isStarter && ((characterClass | wordFlags) & IS_WHOLE_WORD) != 0 && end > start) {
        break;
      }
      position += JsonStrings.getEncodedLength(decoded);
      if (characterClass == 0 || (!isStarter && end == start)) {
        break;
      }
      end =
          Math.min(
              writeFolded(output, end, characterClass & CODE_POINT_MASK), start + MAX_WORD_BYTES);
      wordFlags |= characterClass;
      wordEnd = position;
    }
    if (end > start) {
      if ((wordFlags & NEEDS_NORMALIZATION) != 0) {
        end = writeNormalizedWord(decodeWord(json, offset, wordEnd), output, start);
      }
      terms.addWord(end - start, fieldHash);
    }
    return position;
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
    int characterClass = classifyCategory(codePoint);
    if (characterClass == 0) {
      return 0;
    }
    boolean isNormalized =
        UCharacter.getIntPropertyValue(codePoint, UProperty.NFC_QUICK_CHECK) == QUICK_CHECK_YES;
    return characterClass
        | (isNormalized ? 0 : NEEDS_NORMALIZATION)
        | (Normalizer2.getNFDInstance().hasBoundaryBefore(codePoint) ? 0 : IS_NON_STARTER);
  }

  private static int classifyCategory(int codePoint) {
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
    if (codePoint < 0x800) {
      Bytes.setChar(output, offset, 0x80C0 | codePoint >>> 6 | (codePoint & 0x3F) << 8);
      return offset + 2;
    }
    int length = codePoint < 0x10000 ? 3 : 4;
    int rest = codePoint;
    for (int index = length - 1; index > 0; index--) {
      output[offset + index] = (byte) (0x80 | (rest & 0x3F));
      rest >>>= 6;
    }
    output[offset] = (byte) (0xFF00 >> length | rest);
    return offset + length;
  }

  private static String decodeWord(byte[] json, int start, int end) {
    StringBuilder word = new StringBuilder();
    for (int offset = start, count = 0;
        offset < end && count < MAX_NORMALIZED_CODE_POINT_COUNT;
        count++) {
      int decoded = JsonStrings.decodeCharacter(json, offset);
      word.appendCodePoint(JsonStrings.getCodePoint(decoded));
      offset += JsonStrings.getEncodedLength(decoded);
    }
    return word.toString();
  }

  /** Normalizes again after folding, because some accents compose only with a small letter. */
  private static int writeNormalizedWord(String word, byte[] output, int start) {
    StringBuilder folded = new StringBuilder();
    NfcTrees.normalizeText(word)
        .codePoints()
        .forEach(next -> folded.appendCodePoint(getCharacterClass(next) & CODE_POINT_MASK));
    byte[] normalized =
        NfcTrees.normalizeText(folded.toString().replace(Character.toString(SHARP_S), "ss"))
            .getBytes(StandardCharsets.UTF_8);
    int length = Math.min(normalized.length, MAX_WORD_BYTES);
    System.arraycopy(normalized, 0, output, start, length);
    return start + length;
  }
}
