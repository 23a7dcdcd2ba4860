package io.purgedb.index;

import java.io.IOException;

/** Visits terms in unsigned byte order. */
abstract class TermIterator {
  /** The padded array that holds the current term. */
  byte[] term = new byte[64];

  int termOffset;
  int termLength;

  /** Moves to the next term, or returns false at the end. */
  abstract boolean advanceTerm() throws IOException;

  /**
   * Appends {@code newNumbers[n]} for each posting {@code n} of the term, unless it is negative.
   */
  abstract void collectPostings(int[] newNumbers, PostingList postings) throws IOException;
}
