package io.purgedb.index.analysis;

import static io.purgedb.index.analysis.CharacterClasses.CODE_POINT_MASK;
import static io.purgedb.index.analysis.CharacterClasses.ENDS_WORD;
import static io.purgedb.index.analysis.CharacterClasses.IS_IGNORABLE;
import static io.purgedb.index.analysis.CharacterClasses.IS_MARK;
import static io.purgedb.index.analysis.CharacterClasses.IS_NON_STARTER;
import static io.purgedb.index.analysis.CharacterClasses.IS_REPLACED;
import static io.purgedb.index.analysis.CharacterClasses.IS_WHOLE_WORD;
import static io.purgedb.index.analysis.CharacterClasses.NEEDS_NORMALIZATION;
import static io.purgedb.index.analysis.CharacterClasses.STARTS_WORD;
import static io.purgedb.index.analysis.CharacterClasses.getCharacterClass;

import io.purgedb.index.postings.Bytes;
import io.purgedb.selector.NfcTrees;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Splits a JSON string into terms. A word is a run of letters, digits, combining marks and
 * underscores, or one letter of a script without spaces with its marks. An accent starts no word,
 * because it may compose with the separator before it. A word loses its ignorable characters, and
 * is put into normalization form KC, case-folded and truncated to {@link #MAX_WORD_BYTES}. A point
 * or comma in a number follows {@link DecimalNumbers}. A term is the word, a zero byte and the
 * field path's hash.
 */
public final class WordTokenizer {
  static final int MAX_WORD_BYTES = 255;
  public static final int FIELD_HASH_BYTES = Long.BYTES;

  private static final int MAX_TERM_BYTES = MAX_WORD_BYTES + 1 + FIELD_HASH_BYTES;
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = ONES << 7;
  private static final long CASE_BITS = 0x20 * ONES;

  /** No character of two bytes or more decomposes into over twice as many code points. */
  private static final int MAX_NORMALIZED_CODE_POINT_COUNT = 4 * MAX_WORD_BYTES;

  /** The longest unit, such as "cm", to which an exponent belongs. */
  private static final int MAX_UNIT_LETTER_COUNT = 2;

  private static final int SHARP_S = 0xDF;

  /**
   * A byte ends a word by itself, and is neither an escape nor the closing quote, if its element
   * has a bit in common with that of the next byte in {@link #SUCCESSOR_MASKS}.
   */
  private static final byte[] SEPARATOR_MASKS = new byte[256];

  private static final byte[] SUCCESSOR_MASKS = new byte[256];
  private static final byte ANY_SUCCESSOR = 1;
  private static final byte NO_DIGIT_FOLLOWS = 2;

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
    for (int codePoint = 0; codePoint < FOLDED_CHARACTERS.length; codePoint++) {
      int characterClass = getCharacterClass(codePoint);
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
    Arrays.fill(SUCCESSOR_MASKS, ANY_SUCCESSOR);
    for (int ascii = 0; ascii < 0x80; ascii++) {
      if (getCharacterClass(ascii) == 0 && ascii != '"' && ascii != '\\') {
        SEPARATOR_MASKS[ascii] =
            DecimalNumbers.normalizeSeparator(ascii) == 0 ? ANY_SUCCESSOR : NO_DIGIT_FOLLOWS;
      }
      if (!Character.isDigit(ascii) && ascii != '.' && ascii != '\\') {
        SUCCESSOR_MASKS[ascii] = ANY_SUCCESSOR | NO_DIGIT_FOLLOWS;
      }
    }
  }

  private WordTokenizer() {}

  /**
   * Appends the terms of a string's content from {@code offset}, until the string ends or {@code
   * terms} has {@code termLimit} terms. The words of one character, such as a fraction, or of one
   * code are appended together, and can exceed that limit.
   *
   * @return the offset of the closing quote, or else the offset at which to continue
   */
  public static int tokenizeWords(
      byte[] json, int offset, long fieldHash, TermList terms, int termLimit) {
    int position = offset;
    while (json[position] != '"' && terms.count < termLimit) {
      if ((json[position] & 0xFF) < 0xE0) {
        position = tokenizeShortWords(json, position, fieldHash, terms, termLimit - 1);
      } else {
        position = tokenizeUnspacedLetters(json, position, fieldHash, terms, termLimit - 1);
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
    // A word, its separator and the next byte are read.
    int lastStart = json.length - TermList.MAX_INLINE_BYTES - 2;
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
        boolean isPlain = (SEPARATOR_MASKS[separator] & SUCCESSOR_MASKS[json[end + 1] & 0xFF]) != 0;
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
   * Appends three-byte letters of scripts without spaces, each with at most one mark, as long as
   * they need no normalization. Returns the offset after them.
   */
  private static int tokenizeUnspacedLetters(
      byte[] json, int offset, long fieldHash, TermList terms, int termLimit) {
    int start = offset;
    // A letter, a mark and the next character are read.
    int lastStart = json.length - 2 * Long.BYTES;
    int flags = start <= lastStart ? getThreeByteFlags(json, start) : 0;
    while (flags == IS_WHOLE_WORD && start <= lastStart && terms.count < termLimit) {
      int length = 3;
      flags = getThreeByteFlags(json, start + length);
      if ((flags & ~IS_NON_STARTER) == IS_MARK) {
        length = 6;
        flags = getThreeByteFlags(json, start + length);
      }
      if (flags != IS_WHOLE_WORD) {
        break;
      }
      long[] keys = terms.reserveKeys(1);
      int keyIndex = TermList.KEY_LENGTH * terms.count++;
      keys[keyIndex] = Bytes.getLeadingBytes(json, start, length);
      keys[keyIndex + 1] = 0;
      keys[keyIndex + 2] = fieldHash;
      start += length;
    }
    return start;
  }

  /** Returns whether the word at {@code offset} is a letter of a script without spaces. */
  public static boolean isUnspacedLetter(byte[] term, int offset) {
    return (term[offset] & 0xFF) >= 0xE0
        && (getCharacterClass(JsonStrings.getCodePoint(JsonStrings.decodeCharacter(term, offset)))
                & IS_WHOLE_WORD)
            != 0;
  }

  /** Returns the flags of the class of a character of three bytes, and 0 for any other. */
  private static int getThreeByteFlags(byte[] json, int offset) {
    int bytes = Bytes.getInt(json, offset);
    int codePoint = (bytes & 0xF) << 12 | (bytes >>> 2 & 0xFC0) | (bytes >>> 16 & 0x3F);
    return (bytes & 0xF0) == 0xE0 ? getCharacterClass(codePoint) & ~CODE_POINT_MASK : 0;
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
  static int tokenizeWord(byte[] json, int offset, long fieldHash, TermList terms) {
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
    boolean hasSeparator = false;
    while (json[position] != '"') {
      int decoded = JsonStrings.decodeCharacter(json, position);
      int characterClass = getCharacterClass(JsonStrings.getCodePoint(decoded));
      if (characterClass == IS_IGNORABLE) {
        position += JsonStrings.getEncodedLength(decoded);
        continue;
      }
      boolean startsWord =
          (characterClass & IS_MARK) == 0 && ((characterClass | wordFlags) & IS_WHOLE_WORD) != 0;
      if (end > start
          && (startsWord
              || ((characterClass & STARTS_WORD) != 0
                  && !isExponentOfUnit(characterClass, output, start, end)))) {
        break;
      }
      position += JsonStrings.getEncodedLength(decoded);
      if ((characterClass & ENDS_WORD) != 0) {
        byte[] replacement = JsonStrings.encodeContent(decodeWord(json, offset, position));
        tokenizeWords(replacement, 0, fieldHash, terms, Integer.MAX_VALUE);
        return position;
      }
      if (characterClass == 0) {
        int separator = DecimalNumbers.normalizeSeparator(JsonStrings.getCodePoint(decoded));
        if (separator == 0) {
          break;
        }
        if (!DecimalNumbers.continuesNumber(
            output, start, end - start, JsonStrings.getCodePoint(decoded), json, position)) {
          position = DecimalNumbers.skipPoints(json, position);
          break;
        }
        characterClass = separator;
        hasSeparator = true;
      } else if ((characterClass & IS_NON_STARTER) != 0 && end == start) {
        break;
      }
      end =
          Math.min(
              writeFolded(output, end, characterClass & CODE_POINT_MASK), start + MAX_WORD_BYTES);
      // Only a second mark can be out of canonical order.
      wordFlags |= (wordFlags & characterClass & IS_NON_STARTER) != 0 ? NEEDS_NORMALIZATION : 0;
      wordFlags |= characterClass;
      wordEnd = position;
    }
    if (end > start) {
      if ((wordFlags & NEEDS_NORMALIZATION) != 0) {
        end = writeNormalizedWord(decodeWord(json, offset, wordEnd), output, start);
      }
      if (hasSeparator) {
        DecimalNumbers.addWords(terms, end - start, fieldHash);
      } else {
        terms.addWord(end - start, fieldHash);
      }
    }
    return position;
  }

  /** After a longer word or a number, a superscript is a footnote mark or a power. */
  private static boolean isExponentOfUnit(int characterClass, byte[] word, int start, int end) {
    if ("²³".indexOf(characterClass & CODE_POINT_MASK) < 0) {
      return false;
    }
    String unit =
        NfcTrees.normalizeText(new String(word, start, end - start, StandardCharsets.UTF_8));
    return unit.codePointCount(0, unit.length()) <= MAX_UNIT_LETTER_COUNT
        && !Character.isDigit(unit.codePointBefore(unit.length()));
  }

  /** Sets the high bit of each 7-bit byte that is between {@code min} and {@code max}. */
  private static long matchRange(long ascii, int min, int max) {
    return (ascii + (0x80 - min) * ONES) & ~(ascii + (0x7F - max) * ONES);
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

  /** Returns the text without ignorable characters and compatibility forms. */
  private static String decodeWord(byte[] json, int start, int end) {
    StringBuilder word = new StringBuilder();
    for (int offset = start, count = 0; offset < end && count < MAX_NORMALIZED_CODE_POINT_COUNT; ) {
      int decoded = JsonStrings.decodeCharacter(json, offset);
      int codePoint = JsonStrings.getCodePoint(decoded);
      int characterClass = getCharacterClass(codePoint);
      if ((characterClass & IS_REPLACED) != 0) {
        word.append(CharacterClasses.decomposeCharacter(codePoint));
        count++;
      } else if (characterClass != IS_IGNORABLE) {
        word.appendCodePoint(codePoint);
        count++;
      }
      offset += JsonStrings.getEncodedLength(decoded);
    }
    return word.toString();
  }

  /** Normalizes again after folding, because some accents compose only with a small letter. */
  private static int writeNormalizedWord(String word, byte[] output, int start) {
    StringBuilder folded = new StringBuilder();
    NfcTrees.normalizeText(word)
        .codePoints()
        .map(
            next ->
                (getCharacterClass(next) & CODE_POINT_MASK)
                    | DecimalNumbers.normalizeSeparator(next))
        .forEach(folded::appendCodePoint);
    byte[] normalized =
        NfcTrees.normalizeText(folded.toString().replace(Character.toString(SHARP_S), "ss"))
            .getBytes(StandardCharsets.UTF_8);
    int length = Math.min(normalized.length, MAX_WORD_BYTES);
    System.arraycopy(normalized, 0, output, start, length);
    return start + length;
  }
}
