package io.purgedb.index.segment;

import java.util.Arrays;

/** Maps the ordinals of one copy to nonzero locations; see {@link PartSet}. */
public final class LocationTable {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final int[] EMPTY_PAGE = {};

  private int[][] pages = new int[0][];

  /** The number of ordinals that have a location. */
  private int count;

  private int usedPageCount;

  boolean containsOrdinal(int ordinal) {
    return getLocation(ordinal) != 0;
  }

  /** Returns the location of {@code ordinal}, or 0. */
  int getLocation(int ordinal) {
    int pageIndex = ordinal >>> PAGE_BITS;
    int[] page = pageIndex < pages.length ? pages[pageIndex] : EMPTY_PAGE;
    return page.length == 0 ? 0 : page[ordinal & PAGE_MASK];
  }

  /** Stores {@code location}, of which 0 removes the ordinal. */
  void setLocation(int ordinal, int location) {
    int pageIndex = ordinal >>> PAGE_BITS;
    int pageCount = pages.length;
    if (pageIndex >= pageCount) {
      pages = Arrays.copyOf(pages, pageIndex + 1 + pageCount / 2);
      Arrays.fill(pages, pageCount, pages.length, EMPTY_PAGE);
    }
    if (pages[pageIndex].length == 0) {
      pages[pageIndex] = new int[PAGE_MASK + 1];
      usedPageCount++;
    }
    int[] page = pages[pageIndex];
    count += (location == 0 ? 0 : 1) - (page[ordinal & PAGE_MASK] == 0 ? 0 : 1);
    page[ordinal & PAGE_MASK] = location;
  }

  void clear() {
    pages = new int[0][];
    count = 0;
    usedPageCount = 0;
  }

  public int getCount() {
    return count;
  }

  public long getHeapSizeBytes() {
    return 4L * (PAGE_MASK + 1) * usedPageCount;
  }
}
