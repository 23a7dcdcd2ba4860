package io.purgedb.index;

import java.util.Arrays;

/** The terms of one document, back to back and possibly repeated. Reused for each document. */
final class TermList {
  final ByteBuilder content = new ByteBuilder(0);

  /** Term {@code i} occupies {@code offsets[i]} to {@code offsets[i + 1]} of the content. */
  int[] offsets = new int[1];

  int count;

  void clear() {
    content.size = 0;
    count = 0;
  }

  /** Makes room for {@code termCount} more terms and returns {@link #offsets}. */
  int[] reserveOffsets(int termCount) {
    if (count + termCount >= offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * (count + termCount));
    }
    return offsets;
  }

  /** Completes the term whose bytes were written up to {@code endOffset}. */
  void finishTerm(int endOffset) {
    reserveOffsets(1)[++count] = endOffset;
    content.size = endOffset;
  }

  int getLength(int termIndex) {
    return offsets[termIndex + 1] - offsets[termIndex];
  }
}
