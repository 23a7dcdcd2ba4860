package io.purgedb.index.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.index.postings.Bytes;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Tests terms against a {@link TermQuery}, on one thread. */
public final class TermMatcher {
  /** A position in sorted terms. */
  public interface SortedTerms {
    /** Moves to the next term, or returns false at the end. */
    boolean advanceTerm() throws IOException;

    /** Moves to the first term at or above a padded later term, or returns false at the end. */
    boolean advanceTo(byte[] target, int length) throws IOException;

    /** Returns false only if no term has a stem with that {@link TermQuery#stemHash}. */
    boolean mightContainStem(long stemHash);
  }

  static final int MAX_EDIT_COUNT = 2;
  static final int MAX_FUZZY_CHARACTER_COUNT = Long.SIZE - 2;

  private final TermQuery query;

  /** Is null unless the query is fuzzy. */
  private final @Nullable EditAutomaton automaton;

  /** The leading bytes of each matching word, and their mask. */
  private final long prefix;

  private final long prefixMask;

  TermMatcher(TermQuery query) {
    this.query = query;
    int halfBitCount = 4 * Math.min(query.length, Long.BYTES);
    prefixMask = ~(-1L << halfBitCount << halfBitCount);
    prefix = Bytes.getLong(query.bytes, 0) & prefixMask;
    this.automaton =
        query.maxEditCount == 0
            ? null
            : new EditAutomaton(
                new String(query.bytes, 0, query.wordLength, UTF_8), query.maxEditCount);
  }

  int getCharacterCount() {
    return automaton == null ? 0 : automaton.getCharacterCount();
  }

  /** A quick test of the first eight bytes of a word, zero-extended, that every match passes. */
  public boolean mayMatchWord(long leadingBytes) {
    return automaton == null
        ? (leadingBytes & prefixMask) == prefix
        : automaton.mayMatchWord(leadingBytes);
  }

  public boolean matchesTerm(byte[] term, int offset, int termLength) {
    boolean matchesWord =
        automaton == null
            ? query.hasLeadingBytes(term, offset, termLength)
            : automaton.matchesWord(term, offset, termLength - WordTokenizer.FIELD_HASH_BYTES - 1);
    return matchesWord && query.matchesField(TermQuery.getFieldHash(term, offset, termLength));
  }

  /** Moves from the last tested term to the next one that may match, or returns false. */
  public boolean skipTerms(SortedTerms terms) throws IOException {
    if (automaton == null || automaton.isLivePrefix()) {
      return terms.advanceTerm();
    }
    int length = automaton.findSuccessor();
    while (length >= 0
        && automaton.isSuccessorWord()
        && !terms.mightContainStem(Bytes.computeHash(automaton.word, 0, length, 0))) {
      length = automaton.findSuccessor();
    }
    return length >= 0 && terms.advanceTo(automaton.word, length);
  }
}
