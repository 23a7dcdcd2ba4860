package io.purgedb.index;

import java.util.Arrays;

/** The terms of one document, back to back and possibly repeated. Reused for each document. */
final class TermList {
  final ByteBuilder content = new ByteBuilder(4096);

  /** Term {@code i} occupies {@code offsets[i]} to {@code offsets[i + 1]} of the content. */
  int[] offsets = new int[256];

  /** Scratch space for one value per term. */
  int[] hashes = new int[256];

  int count;

  void clear() {
    content.size = 0;
    count = 0;
  }

  /** Completes the term whose bytes were written up to {@code endOffset}. */
  void finishTerm(int endOffset) {
    if (++count == offsets.length) {
      offsets = Arrays.copyOf(offsets, count * 2);
      hashes = new int[count * 2];
    }
    offsets[count] = endOffset;
    content.size = endOffset;
  }

  int getLength(int termIndex) {
    return offsets[termIndex + 1] - offsets[termIndex];
  }
}
