package io.purgedb.index.postings;

import java.io.IOException;

/**
 * Visits terms in unsigned byte order, and their postings under the new numbers that {@link
 * IndexPart#iterateTerms} got.
 */
public abstract class TermIterator {
  /** The padded array that holds the current term. */
  public byte[] term = new byte[64];

  public int termOffset;
  public int termLength;

  /** The new number of the term's next posting, or {@link PostingCursor#END}. */
  public int nextNumber;

  /** The stored code of the current word, or else a limit for its code; see {@link PairTerms}. */
  public int pairCode;

  /**
   * Gives the current word, which has a {@link #pairCode}, a code of at most that level. The
   * iterator ends with the pair terms for those codes.
   */
  public void assignPairCode(int newCode) {}

  /** Moves to the next term, or returns false at the end. */
  public abstract boolean advanceTerm() throws IOException;

  /**
   * Passes the next postings with new numbers below {@code endNumber}, which exceeds {@link
   * #nextNumber}, to {@code sink}. In an index in term order that is one posting without positions.
   */
  public void copyPostings(int endNumber, PostingSink sink) throws IOException {
    sink.addPosting(nextNumber, 0);
    nextNumber = PostingCursor.END;
  }
}
