package io.purgedb.index.postings;

import java.io.IOException;

/** Receives the postings of one term in ascending order. */
public interface PostingSink {
  /**
   * Returns the target for the ascending positions of the next posting, each with the {@link
   * LengthCodes#getPositionWidth} of its document.
   */
  BitWriter getPositions();

  /** Adds the posting whose {@code frequency} positions have been appended. */
  void addPosting(int number, int frequency) throws IOException;
}
