package io.purgedb.index.postings;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;

/** Visits the postings of one term in ascending order. */
public interface PostingCursor {
  /** The number after the last posting, and the new number of a dropped document. */
  int END = Integer.MAX_VALUE;

  /** Returns the first document number from {@code target} on. It never moves backward. */
  int advanceTo(int target) throws IOException;

  /** Returns the number of the term's occurrences in the current document. */
  int getFrequency();

  /**
   * Adds the frequency in each document from {@code start} up to {@code end} to {@code sums}, at
   * its number minus {@code start}, and moves beyond those documents.
   */
  void addFrequencies(int start, int end, int[] sums) throws IOException;

  /** Replaces {@code positions} by those of the term in the current document, ascending. */
  void readPositions(IntArrayList positions) throws IOException;

  /** Retains those of the ascending {@code positions} that have the term at {@code distance}. */
  void retainPositions(IntArrayList positions, int distance) throws IOException;
}
