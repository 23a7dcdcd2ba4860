package io.purgedb.index.analysis;

import io.purgedb.index.postings.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Matches a word, the words with a prefix, or similar words, in one field or in any. */
public final class TermQuery implements Query {
  /** The padded leading bytes of every matching term: the whole stem if {@link #isExact}. */
  public final byte[] bytes;

  public final int length;
  public final long stemHash;
  public final boolean hasField;
  public final long fieldHash;

  /** The length of the word at the start of {@link #bytes}. */
  final int wordLength;

  /** The most insertions, deletions, replacements and swaps of characters in a matching word. */
  final int maxEditCount;

  /** Takes the word of the external term {@code termIndex}. A null {@code field} is any field. */
  TermQuery(TermList terms, int termIndex, @Nullable String field, boolean isPrefix) {
    this(terms, termIndex, field, isPrefix, 0);
  }

  TermQuery(
      TermList terms, int termIndex, @Nullable String field, boolean isPrefix, int maxEditCount) {
    int offset = terms.getOffset(termIndex);
    this.wordLength = terms.getLength(termIndex) - WordTokenizer.FIELD_HASH_BYTES - 1;
    this.maxEditCount = maxEditCount;
    this.length = maxEditCount > 0 ? 0 : wordLength + (isPrefix ? 0 : 1);
    this.bytes =
        Arrays.copyOfRange(terms.content.bytes, offset, offset + wordLength + 2 * Bytes.PADDING);
    this.stemHash = Bytes.computeHash(bytes, 0, length, 0);
    this.hasField = field != null;
    this.fieldHash = field == null ? 0 : StringValueCursor.computeFieldHash(field);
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
