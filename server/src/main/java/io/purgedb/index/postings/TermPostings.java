package io.purgedb.index.postings;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The postings of one term in one part. Later changes of a buffer do not affect them. */
public interface TermPostings {
  /** Returns a number of the order of magnitude of the postings. */
  int estimateCount();

  void addDocumentsTo(DocumentSet.Builder documents) throws IOException;

  /** Removes the documents without the term from {@code intersection}. */
  default void retainIn(Intersection intersection) throws IOException {
    if (intersection.prefersProbes(estimateCount())) {
      intersection.retainCursor(openCursor());
      return;
    }
    intersection.retainNumbers(
        (start, end, visitor) -> {
          PostingCursor cursor = openCursor();
          int[] numbers = new int[Math.clamp(estimateCount(), 1, PostingSink.PAGE_LENGTH)];
          int[] frequencies = new int[numbers.length];
          for (int next = start, count;
              (count = cursor.readPostings(next, end, numbers, frequencies)) > 0; ) {
            next = numbers[count - 1] + 1;
            visitor.visitWindow(numbers, count);
          }
        });
  }

  /** Returns the members of {@code documents} with the term, which wrap no bitmap. */
  default DocumentSet intersectWith(DocumentSet documents) throws IOException {
    Intersection intersection = Intersection.startWith(documents, false);
    retainIn(intersection);
    return intersection.finishSet();
  }

  /** As {@link #intersectWith}, as a bitmap whose range ends at or near its outer members. */
  default DocumentSet intersectInRange(DocumentSet documents) throws IOException {
    return intersectWith(documents).narrowRange();
  }

  PostingCursor openCursor() throws IOException;

  /** Returns whether {@link #findPair} applies to {@code next}, a word of the same field. */
  default boolean isPairedWith(TermPostings next) {
    return false;
  }

  /** Returns the list of {@link PairTerms}, or null if {@code next} never follows this word. */
  default @Nullable TermPostings findPair(TermPostings next) throws IOException {
    throw new UnsupportedOperationException("only the words of a segment are paired");
  }

  /** Returns an upper bound of the {@link Shares} of the postings under {@code averageLength}. */
  default double getMaxShare(int averageLength) {
    return 1;
  }

  default PageBounds readPageBounds(int averageLength) throws IOException {
    return PageBounds.NONE;
  }
}
