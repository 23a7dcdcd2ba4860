package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PageBounds;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.Shares;
import io.purgedb.index.postings.TermPostings;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Documents with frequencies that add to a score. Reads are fastest in ascending order. */
abstract sealed class ScoredList {
  final double weight;
  final double maxScore;
  final int postingCount;

  /** The pages whose documents have been scored. */
  final IntSet scannedPages = new IntOpenHashSet(0);

  private ScoredList(double weight, double maxShare, int postingCount) {
    this.weight = weight;
    this.maxScore = weight * maxShare;
    this.postingCount = postingCount;
  }

  abstract PageBounds readBounds() throws IOException;

  /** Returns whether nothing bounds its scores, so that all of its documents must be scored. */
  abstract boolean needsFullScan() throws IOException;

  /** Returns the first number from {@code start} on, or {@link PostingCursor#END}. */
  abstract int findNumber(int start) throws IOException;

  /** See {@link PostingCursor#readPostings}. */
  abstract int readPostings(int start, int end, int[] numbers, int[] frequencies)
      throws IOException;

  /** See {@link PostingCursor#readFrequencies}. */
  abstract void readFrequencies(int[] numbers, int count, int[] frequencies) throws IOException;

  /** The postings of a clause in one field. */
  static final class Postings extends ScoredList {
    private final TermPostings postings;
    private final int averageLength;
    private @Nullable PostingCursor cursor;
    private @Nullable PageBounds bounds;

    /** The cursor has been asked for no later number. */
    private int cursorNumber;

    /** The list has no posting from {@link #cursorNumber} up to this number. */
    private int nextNumber = -1;

    Postings(TermPostings postings, double weight, int averageLength) {
      super(weight, postings.getMaxShare(averageLength), postings.estimateCount());
      this.postings = postings;
      this.averageLength = averageLength;
    }

    @Override
    PageBounds readBounds() throws IOException {
      if (bounds == null) {
        bounds = postings.readPageBounds(averageLength);
      }
      return bounds;
    }

    @Override
    boolean needsFullScan() throws IOException {
      return readBounds().getPageCount() == 1;
    }

    private PostingCursor seekCursor(int number) throws IOException {
      if (cursor == null || number < cursorNumber) {
        cursor = postings.openCursor();
      }
      cursorNumber = number;
      nextNumber = -1;
      return cursor;
    }

    @Override
    int findNumber(int start) throws IOException {
      if (start < cursorNumber || start > nextNumber) {
        nextNumber = seekCursor(start).advanceTo(start);
      }
      return nextNumber;
    }

    @Override
    int readPostings(int start, int end, int[] numbers, int[] frequencies) throws IOException {
      if (start >= cursorNumber && end <= nextNumber) {
        return 0;
      }
      int count = seekCursor(start).readPostings(start, end, numbers, frequencies);
      cursorNumber = count == 0 ? start : numbers[count - 1] + 1;
      return count;
    }

    @Override
    void readFrequencies(int[] numbers, int count, int[] frequencies) throws IOException {
      seekCursor(numbers[0]).readFrequencies(numbers, count, frequencies);
      cursorNumber = numbers[count - 1];
    }
  }

  /**
   * The documents of a clause that counts once. Those below a length may be left to another list,
   * and then count here only in {@link #readPostings}.
   */
  static final class Members extends ScoredList {
    private final DocumentSet documents;
    private final byte[] lengthCodes;
    private final int minLengthCode;

    Members(
        DocumentSet documents,
        double weight,
        int averageLength,
        byte[] lengthCodes,
        byte minLengthCode) {
      super(
          weight,
          Shares.computeShare(1, Shares.computeNorm(minLengthCode, averageLength)),
          documents.getSize());
      this.documents = documents;
      this.lengthCodes = lengthCodes;
      this.minLengthCode = Byte.toUnsignedInt(minLengthCode);
    }

    @Override
    PageBounds readBounds() {
      return PageBounds.NONE;
    }

    @Override
    boolean needsFullScan() {
      return minLengthCode == 0;
    }

    @Override
    int findNumber(int start) {
      int[] first = {PostingCursor.END};
      documents.listMembers(start, PostingCursor.END, first);
      return first[0];
    }

    @Override
    int readPostings(int start, int end, int[] numbers, int[] frequencies) {
      int count = documents.listMembers(start, end, numbers);
      Arrays.fill(frequencies, 0, count, 1);
      return count;
    }

    @Override
    void readFrequencies(int[] numbers, int count, int[] frequencies) {
      for (int index = 0; index < count; index++) {
        int number = numbers[index];
        frequencies[index] =
            (lengthCodes[number] & 0xFF) >= minLengthCode && documents.contains(number) ? 1 : 0;
      }
    }
  }
}
