package io.purgedb.index.analysis;

import io.purgedb.index.postings.Bytes;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Matches a word, the words with a prefix, or similar words, in one field or in any. */
public final class TermQuery implements Query {
  /** The padded leading bytes of every matching term: the whole stem if {@link #isExact}. */
  public final byte[] bytes;

  public final int length;
  public final long stemHash;

  /** The most insertions, deletions, replacements and swaps of characters in a matching word. */
  public final int maxEditCount;

  /** In a fuzzy term of several words, the most edits of all of them together; otherwise 0. */
  public final int phraseEditCount;

  /** In a proximity query, the most moves by one position between its words; otherwise 0. */
  public final int slop;

  /** The factor of the score of the clause with this word. */
  public final float boost;

  /** The length of the word at the start of {@link #bytes}. */
  final int wordLength;

  /** Is null for any field. */
  private final @Nullable LongPredicate field;

  /** Takes the word of the external term {@code termIndex}. A null {@code field} is any field. */
  TermQuery(TermList terms, int termIndex, @Nullable LongPredicate field, boolean isPrefix) {
    int offset = terms.getOffset(termIndex);
    int wordLength = terms.getLength(termIndex) - WordTokenizer.FIELD_HASH_BYTES - 1;
    byte[] bytes =
        Arrays.copyOfRange(terms.content.bytes, offset, offset + wordLength + 2 * Bytes.PADDING);
    this(bytes, wordLength, field, isPrefix, 0, 0, 0, 1);
  }

  private TermQuery(
      byte[] bytes,
      int wordLength,
      @Nullable LongPredicate field,
      boolean isPrefix,
      int maxEditCount,
      int phraseEditCount,
      int slop,
      float boost) {
    this.slop = slop;
    this.boost = boost;
    this.bytes = bytes;
    this.wordLength = wordLength;
    this.field = field;
    this.maxEditCount = maxEditCount;
    this.phraseEditCount = phraseEditCount;
    this.length = maxEditCount > 0 ? 0 : wordLength + (isPrefix ? 0 : 1);
    this.stemHash = Bytes.computeHash(bytes, 0, length, 0);
  }

  public TermQuery withMaxEditCount(int editCount) {
    return new TermQuery(bytes, wordLength, field, false, editCount, 0, 0, boost);
  }

  /** A letter of a script without spaces stays exact: an edit affects it as a whole word. */
  TermQuery withPhraseEditCount(int editCount) {
    return new TermQuery(
        bytes, wordLength, field, false, isUnspacedLetter() ? 0 : editCount, editCount, 0, boost);
  }

  TermQuery withSlop(int newSlop) {
    return new TermQuery(bytes, wordLength, field, false, 0, 0, newSlop, boost);
  }

  TermQuery multiplyBoost(float factor) {
    return new TermQuery(
        bytes, wordLength, field, !isExact(), maxEditCount, phraseEditCount, slop, boost * factor);
  }

  boolean hasSameWord(TermQuery other) {
    return Arrays.equals(bytes, 0, wordLength, other.bytes, 0, other.wordLength);
  }

  boolean isUnspacedLetter() {
    return WordTokenizer.isUnspacedLetter(bytes, 0);
  }

  public boolean matchesField(long fieldHash) {
    return field == null ? (fieldHash & FieldFilter.IS_BOOLEAN) == 0 : field.test(fieldHash);
  }

  public static long getFieldHash(byte[] term, int offset, int termLength) {
    return Bytes.getLong(term, offset + termLength - WordTokenizer.FIELD_HASH_BYTES);
  }

  /** Returns whether only one word matches. */
  public boolean isExact() {
    return length > wordLength;
  }

  public boolean hasLeadingBytes(byte[] term, int offset, int termLength) {
    return termLength > length && Bytes.countCommonPrefix(bytes, 0, term, offset, length) == length;
  }

  public TermMatcher createMatcher() {
    return new TermMatcher(this);
  }
}
