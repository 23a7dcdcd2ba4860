package io.purgedb.index.analysis;

import io.purgedb.index.postings.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Matches one word or word prefix, in one field or in any. */
public final class TermQuery implements Query {
  /** The padded leading bytes of every matching term: the whole stem unless {@link #isPrefix}. */
  public final byte[] bytes;

  public final int length;
  public final boolean isPrefix;
  public final long stemHash;

  public final boolean hasField;
  public final long fieldHash;

  /** Takes the word of the external term {@code termIndex}. A null {@code field} is any field. */
  TermQuery(TermList terms, int termIndex, @Nullable String field, boolean isPrefix) {
    int offset = terms.getOffset(termIndex);
    this.length = terms.getLength(termIndex) - WordTokenizer.FIELD_HASH_BYTES - (isPrefix ? 1 : 0);
    this.bytes =
        Arrays.copyOfRange(terms.content.bytes, offset, offset + length + 2 * Bytes.PADDING);
    this.isPrefix = isPrefix;
    this.stemHash = Bytes.computeHash(bytes, 0, length, 0);
    this.hasField = field != null;
    this.fieldHash = field == null ? 0 : StringValueCursor.computeFieldHash(field);
  }

  public boolean matchesWord(byte[] term, int offset, int termLength) {
    return termLength > length && Bytes.countCommonPrefix(bytes, 0, term, offset, length) == length;
  }

  public boolean matchesField(byte[] term, int offset, int termLength) {
    return !hasField
        || Bytes.getLong(term, offset + termLength - WordTokenizer.FIELD_HASH_BYTES) == fieldHash;
  }

  public boolean matchesTerm(byte[] term, int offset, int termLength) {
    return matchesWord(term, offset, termLength) && matchesField(term, offset, termLength);
  }
}
