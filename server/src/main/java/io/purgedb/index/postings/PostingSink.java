package io.purgedb.index.postings;

import java.io.IOException;

/**
 * Receives the postings of one term in ascending order, a page at a time. A producer fills the
 * arrays itself, so that its loop has no call.
 */
public abstract class PostingSink {
  public static final int PAGE_LENGTH = 256;

  private static final int MAX_PAGE_POSITION_BYTES = 16 << 10;

  /** These two have a spare element. */
  public final int[] numbers = new int[PAGE_LENGTH + 1];

  public final int[] frequencies = new int[PAGE_LENGTH + 1];

  /**
   * The ascending positions of each posting, each with the {@link LengthCodes#getPositionWidth} of
   * its document.
   */
  public final BitWriter positions = new BitWriter();

  public int count;

  private long consumedCount;

  /** Returns a counter that each added posting increments. */
  public final long getTotalCount() {
    return consumedCount + count;
  }

  /** Adds the posting whose {@code frequency} positions have been appended. */
  public final void addPosting(int number, int frequency) throws IOException {
    numbers[count] = number;
    frequencies[count++] = frequency;
    finishPostings();
  }

  /** Follows the addition of whole postings, and leaves room for at least one more. */
  public final void finishPostings() throws IOException {
    if (count == PAGE_LENGTH || positions.getSizeBytes() >= MAX_PAGE_POSITION_BYTES) {
      consumedCount += count;
      consumePage();
    }
  }

  /** Takes the collected postings, and clears {@link #count} and {@link #positions}. */
  public abstract void consumePage() throws IOException;
}
