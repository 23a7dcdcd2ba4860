package io.purgedb.index.buffer;

import java.util.Arrays;

/**
 * A growing array of integers in pages. Elements that were set before a thread handoff stay
 * readable on that thread through a {@link #createSnapshot}.
 */
final class IntPages {
  /**
   * ZGC allocates arrays of this size apart from short-lived objects, and so rarely copies them.
   */
  static final int PAGE_BITS = 18;

  static final int PAGE_LENGTH = 1 << PAGE_BITS;
  static final int OFFSET_MASK = PAGE_LENGTH - 1;

  /** The first page grows up to the length of the others. */
  private int[][] pages = {new int[0]};

  private int pageCount = 1;
  private int size;

  int getSize() {
    return size;
  }

  int[] getPage(int index) {
    return pages[index >>> PAGE_BITS];
  }

  int getElement(int index) {
    return pages[index >>> PAGE_BITS][index & OFFSET_MASK];
  }

  /** Appends the first {@code count} of {@code values}. */
  void appendAll(int[] values, int count) {
    for (int copiedCount = 0; copiedCount < count; ) {
      int length = Math.min(count - copiedCount, PAGE_LENGTH - (size & OFFSET_MASK));
      int index = allocateRange(length);
      System.arraycopy(values, copiedCount, getPage(index), index & OFFSET_MASK, length);
      copiedCount += length;
    }
  }

  /** Returns the first index of {@code length} new elements that share a page. */
  int allocateRange(int length) {
    if (size + length > pageCount * PAGE_LENGTH) {
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageCount);
      }
      size = pageCount * PAGE_LENGTH;
      pages[pageCount++] = new int[PAGE_LENGTH];
    } else if (pageCount == 1 && size + length > pages[0].length) {
      pages = new int[][] {Arrays.copyOf(pages[0], Math.min(PAGE_LENGTH, 2 * (size + length)))};
    }
    size += length;
    return size - length;
  }

  /** Returns a view of the present elements, which later appends do not affect. */
  IntPages createSnapshot() {
    IntPages snapshot = new IntPages();
    snapshot.pages = pages;
    snapshot.size = size;
    return snapshot;
  }

  long getHeapSizeBytes() {
    return 4L * (pages[0].length + PAGE_LENGTH * (pageCount - 1L));
  }
}
