package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Tests terms against a {@link TermQuery}, on one thread. For a fuzzy query it runs a bit-parallel
 * Levenshtein automaton: bit {@code i} of the state for {@code d} edits is set if the characters so
 * far are within {@code d} edits of the first {@code i} characters of the query's word.
 */
public final class TermMatcher {
  static final int MAX_EDIT_COUNT = 2;
  static final int MAX_FUZZY_CHARACTER_COUNT = Long.SIZE - 2;

  private final TermQuery query;
  private final int[] codePoints;

  /** The result of {@link #findCharacter} for each ASCII character. */
  private final long[] asciiMatches;

  private int rejectedPrefixLength;

  TermMatcher(TermQuery query) {
    this.query = query;
    this.codePoints =
        query.maxEditCount == 0
            ? IntArrays.EMPTY_ARRAY
            : new String(query.bytes, 0, query.wordLength, UTF_8).codePoints().toArray();
    this.asciiMatches = new long[query.maxEditCount == 0 ? 0 : 128];
    Arrays.setAll(asciiMatches, this::findCharacter);
  }

  int getCharacterCount() {
    return codePoints.length;
  }

  public boolean matchesTerm(byte[] term, int offset, int termLength) {
    rejectedPrefixLength = 0;
    boolean matchesWord =
        query.maxEditCount == 0
            ? query.hasLeadingBytes(term, offset, termLength)
            : isSimilar(term, offset, termLength - WordTokenizer.FIELD_HASH_BYTES - 1);
    return matchesWord && query.matchesField(TermQuery.getFieldHash(term, offset, termLength));
  }

  /** Returns the length of a prefix of the last tested term that no matching term has, or 0. */
  public int getRejectedPrefixLength() {
    return rejectedPrefixLength;
  }

  private boolean isSimilar(byte[] word, int offset, int length) {
    if (word[offset] == TermList.INTERNAL_MARKER) {
      rejectedPrefixLength = 1;
      return false;
    }
    long validBits = (2L << codePoints.length) - 1;
    long noEdit = 0b1;
    long oneEdit = 0b11;
    long twoEdits = 0b111;
    // The states that the next character reaches if it was swapped with the previous one.
    long firstSwap = 0;
    long secondSwap = 0;
    for (int position = 0; position < length; ) {
      long matches;
      if (word[offset + position] >= 0) {
        matches = asciiMatches[word[offset + position++]];
      } else {
        int decoded = JsonStrings.decodeCharacter(word, offset + position);
        position += JsonStrings.getEncodedLength(decoded);
        matches = findCharacter(JsonStrings.getCodePoint(decoded));
      }
      long nextNone = noEdit << 1 & matches;
      long nextOne =
          (oneEdit << 1 & matches) | noEdit | (noEdit | nextNone) << 1 | (firstSwap & matches << 1);
      twoEdits =
          (twoEdits << 1 & matches)
              | oneEdit
              | (oneEdit | nextOne) << 1
              | (secondSwap & matches << 1);
      firstSwap = noEdit << 2 & matches;
      secondSwap = oneEdit << 2 & matches;
      noEdit = nextNone;
      oneEdit = nextOne;
      if (((query.maxEditCount == 1 ? oneEdit : twoEdits) & validBits) == 0) {
        // Truncation may have cut the last character.
        rejectedPrefixLength = position <= length ? position : 0;
        return false;
      }
    }
    return ((query.maxEditCount == 1 ? oneEdit : twoEdits) >>> codePoints.length & 1) != 0;
  }

  /** Sets bit {@code i + 1} for each character {@code i} of the query that is {@code codePoint}. */
  private long findCharacter(int codePoint) {
    long matches = 0;
    for (int index = 0; index < codePoints.length; index++) {
      matches |= codePoints[index] == codePoint ? 2L << index : 0;
    }
    return matches;
  }
}
