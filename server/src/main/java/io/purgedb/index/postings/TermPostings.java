package io.purgedb.index.postings;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The postings of one term in one part. Later changes of a buffer do not affect them. */
public interface TermPostings {
  /** Returns a number of the order of magnitude of the postings. */
  int estimateCount();

  void addDocumentsTo(DocumentSet.Builder documents) throws IOException;

  PostingCursor openCursor() throws IOException;

  /** Returns whether {@link #findPair} applies to {@code next}, a word of the same field. */
  default boolean isPairedWith(TermPostings next) {
    return false;
  }

  /** Returns the list of {@link PairTerms}, or null if {@code next} never follows this word. */
  default @Nullable TermPostings findPair(TermPostings next) throws IOException {
    throw new UnsupportedOperationException("only the words of a segment are paired");
  }
}
