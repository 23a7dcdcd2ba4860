package io.purgedb.index.segment;

import io.purgedb.index.postings.Bytes;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Maps the ordinals of one copy to nonzero locations; see {@link PartSet}. A page stores each in
 * three bytes, until one needs four. A location never reads as 0 while another thread replaces it.
 */
public final class LocationTable {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final byte[] EMPTY_PAGE = {};
  private static final int NARROW_BYTES = 3;

  /** The bits of the slots below 16 and the numbers below 2^20. */
  private static final int NARROW_MASK = 0xF << PartSet.NUMBER_BITS | 0xFFFFF;

  private byte[][] pages = new byte[0][];

  /** The number of ordinals that have a location. */
  private int count;

  private long sizeBytes;

  public boolean containsOrdinal(int ordinal) {
    return getLocation(ordinal) != 0;
  }

  /** Returns the location of {@code ordinal}, or 0. */
  int getLocation(int ordinal) {
    int pageIndex = ordinal >>> PAGE_BITS;
    return readEntry(pageIndex < pages.length ? pages[pageIndex] : EMPTY_PAGE, ordinal & PAGE_MASK);
  }

  private static int getEntryBytes(byte[] page) {
    return page.length >>> PAGE_BITS;
  }

  private static int readEntry(byte[] page, int index) {
    int entry = page.length == 0 ? 0 : Bytes.getInt(page, index * getEntryBytes(page));
    return getEntryBytes(page) == NARROW_BYTES ? Integer.expand(entry, NARROW_MASK) : entry;
  }

  private static void writeEntry(byte[] page, int index, int location) {
    int offset = index * getEntryBytes(page);
    Bytes.setInt(
        page,
        offset,
        getEntryBytes(page) == NARROW_BYTES
            ? page[offset + NARROW_BYTES] << 24 | Integer.compress(location, NARROW_MASK)
            : location);
  }

  /** Stores {@code location}, of which 0 removes the ordinal. */
  void setLocation(int ordinal, int location) {
    int pageIndex = ordinal >>> PAGE_BITS;
    int pageCount = pages.length;
    if (pageIndex >= pageCount) {
      pages = Arrays.copyOf(pages, pageIndex + 1 + pageCount / 2);
      Arrays.fill(pages, pageCount, pages.length, EMPTY_PAGE);
    }
    byte[] page = pages[pageIndex];
    int entryBytes = (location & ~NARROW_MASK) == 0 ? NARROW_BYTES : Integer.BYTES;
    if (getEntryBytes(page) < entryBytes) {
      page = widenPage(page, entryBytes);
      VarHandle.releaseFence();
      pages[pageIndex] = page;
    }
    count += (location == 0 ? 0 : 1) - (readEntry(page, ordinal & PAGE_MASK) == 0 ? 0 : 1);
    writeEntry(page, ordinal & PAGE_MASK, location);
  }

  private byte[] widenPage(byte[] page, int entryBytes) {
    byte[] widened = new byte[(entryBytes << PAGE_BITS) + 1];
    for (int index = 0; index <= PAGE_MASK && page.length > 0; index++) {
      writeEntry(widened, index, readEntry(page, index));
    }
    sizeBytes += widened.length - page.length;
    return widened;
  }

  void clear() {
    pages = new byte[0][];
    count = 0;
    sizeBytes = 0;
  }

  public int getCount() {
    return count;
  }

  public long getHeapSizeBytes() {
    return sizeBytes;
  }
}
