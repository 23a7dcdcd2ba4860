package io.purgedb.index.postings;

/**
 * The rules for <em>pair terms</em>. A pair term lists the documents in which one word directly
 * follows another in a field. Its postings have the lower frequency of the two words, and no
 * positions. See journal/pair-terms.md.
 *
 * <p>In a segment, each word has a <em>level</em>, which rises by 2 when its share of the documents
 * doubles. The segment has all pairs of two words whose levels add up to more than {@link
 * #MAX_LEVEL}, and no others. A word of level 1 or more has a <em>pair code</em>: its number among
 * those words in term order, from 1, above its bonus (4 bits) and its level (5 bits).
 *
 * <p>A pair term is the byte 0xFF and the two numbers (3 bytes each, big-endian). So it follows all
 * words, and means nothing without their dictionary entries.
 */
public final class PairTerms {
  /** The pair code of a word that is in no pair. */
  public static final int NO_CODE = 0;

  public static final int TERM_LENGTH = 7;
  public static final int NUMBER_BITS = 20;
  public static final int LEVEL_BITS = 5;

  /** The level of a word that all documents have. */
  public static final int MAX_LEVEL = 19;

  private static final int BONUS_BITS = 4;
  private static final int NUMBER_SHIFT = BONUS_BITS + LEVEL_BITS;
  private static final byte MARKER = (byte) 0xFF;

  /** A field with fewer words for each document has a bonus, because its pairs take few bytes. */
  private static final int LONG_FIELD_WORD_COUNT = 160;

  private static final int MAX_FIELD_BONUS = 14;

  /** Marks a letter of a script without spaces. Any two of them are paired. */
  private static final int LETTER_BONUS = MAX_FIELD_BONUS + 1;

  private static final int MIN_LETTER_LEVEL = MAX_LEVEL / 2 + 1;

  private PairTerms() {}

  /** Returns the limit for {@link #createCode} of a word whose pairs are all available. */
  public static int createLimit(boolean isUnspacedLetter, double fieldWordsPerDocument) {
    int bonus =
        isUnspacedLetter
            ? LETTER_BONUS
            : Math.clamp(
                countHalfOctaves(LONG_FIELD_WORD_COUNT / fieldWordsPerDocument),
                0,
                MAX_FIELD_BONUS);
    return bonus << LEVEL_BITS | MAX_LEVEL;
  }

  /** Returns the limit of a word that two inputs have: only the pairs of both are complete. */
  public static int combineLimits(int firstCode, int secondCode) {
    return Math.max(getBonus(firstCode), getBonus(secondCode)) << LEVEL_BITS
        | Math.min(getLevel(firstCode), getLevel(secondCode));
  }

  /**
   * Returns the code of a word in {@code postingCount} of {@code documentCount} documents, with at
   * most the level of the code {@code limit}.
   */
  public static int createCode(int number, int limit, int postingCount, int documentCount) {
    // A merge cannot raise a level, so it is based on an upper confidence bound of the share.
    double share = (postingCount + 2 * Math.sqrt(postingCount) + 2) / documentCount;
    int bonus = getBonus(limit);
    int shareLevel = MAX_LEVEL + countHalfOctaves(share);
    int level =
        Math.min(
            getLevel(limit),
            bonus == LETTER_BONUS ? Math.max(MIN_LETTER_LEVEL, shareLevel) : shareLevel + bonus);
    return level <= 0 || number >= 1 << NUMBER_BITS
        ? NO_CODE
        : number << NUMBER_SHIFT | bonus << LEVEL_BITS | level;
  }

  /** Returns twice the binary logarithm of {@code ratio}, rounded down. */
  private static int countHalfOctaves(double ratio) {
    return Math.getExponent(ratio * ratio);
  }

  public static int getNumber(int code) {
    return code >>> NUMBER_SHIFT;
  }

  public static int getLevel(int code) {
    return code & ~(-1 << LEVEL_BITS);
  }

  private static int getBonus(int code) {
    return code >>> LEVEL_BITS & ~(-1 << BONUS_BITS);
  }

  /** Returns whether a segment has the pair of two words of one field, if any document has it. */
  public static boolean arePaired(int firstCode, int secondCode) {
    return getLevel(firstCode) + getLevel(secondCode) > MAX_LEVEL;
  }

  /** No word starts with the marker, which UTF-8 never contains. */
  public static boolean isPairTerm(byte[] bytes, int offset) {
    return bytes[offset] == MARKER;
  }

  /** Writes a term to the padded array {@code target}. */
  public static void writeTerm(byte[] target, int offset, int firstNumber, int secondNumber) {
    long term = (long) MARKER << 56 | (long) firstNumber << 32 | (long) secondNumber << 8;
    Bytes.setLong(target, offset, Long.reverseBytes(term));
  }

  public static int getFirstNumber(byte[] term, int offset) {
    return Integer.reverseBytes(Bytes.getInt(term, offset)) & 0xFFFFFF;
  }

  public static int getSecondNumber(byte[] term, int offset) {
    return getFirstNumber(term, offset + 3);
  }
}
