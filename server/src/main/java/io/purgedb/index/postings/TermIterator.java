package io.purgedb.index.postings;

import java.io.IOException;

/** Visits terms in unsigned byte order. */
public abstract class TermIterator {
  /** The padded array that holds the current term. */
  public byte[] term = new byte[64];

  public int termOffset;
  public int termLength;

  /** Moves to the next term, or returns false at the end. */
  public abstract boolean advanceTerm() throws IOException;

  /**
   * Appends {@code newNumbers[n]} for each posting {@code n} of the term, unless it is negative.
   */
  public abstract void collectPostings(int[] newNumbers, PostingList postings) throws IOException;
}
