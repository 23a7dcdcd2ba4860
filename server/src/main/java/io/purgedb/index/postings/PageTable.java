package io.purgedb.index.postings;

import io.purgedb.model.Checksums;

/**
 * Divides a long {@link PostingList} into pages, so that a test for a few documents reads and
 * verifies only their pages. An entry is the highest document number that the page covers, the
 * offset of its end in the list, and its CRC-32C, at four little-endian bytes each.
 */
public record PageTable(byte[] entries, int pageCount) {
  public static final int ENTRY_BYTES = 12;

  public static final int POSTINGS_PER_PAGE = 128;
  static final int BITMAP_PAGE_BYTES = 512;

  private static final int MIN_POSTING_COUNT = 2048;

  /** Returns the number of pages of a list, or 0 if it has no table. */
  public static int getPageCount(int postingCount, int documentCount) {
    if (postingCount < MIN_POSTING_COUNT) {
      return 0;
    }
    return PostingList.isBitmap(postingCount, documentCount)
        ? Math.ceilDiv(documentCount, Byte.SIZE * BITMAP_PAGE_BYTES)
        : Math.ceilDiv(postingCount, POSTINGS_PER_PAGE);
  }

  /** Appends the entry of the page from {@code startOffset} to the end of {@code list}. */
  static void appendEntry(ByteBuilder entries, int lastNumber, ByteBuilder list, int startOffset) {
    entries.appendInt(lastNumber);
    entries.appendInt(list.size);
    entries.appendInt(Checksums.computeCrc32c(list.bytes, startOffset, list.size - startOffset));
  }

  /** Returns the page that covers {@code number}, or {@link #pageCount} if none does. */
  public int findPage(int number) {
    int low = 0;
    for (int rest = pageCount + 1; rest > 1; rest -= rest / 2) {
      low += getLastNumber(low + rest / 2 - 1) < number ? rest / 2 : 0;
    }
    return low;
  }

  public int getLastNumber(int page) {
    return Bytes.getInt(entries, page * ENTRY_BYTES);
  }

  public int getOffset(int page) {
    return page == 0 ? 0 : Bytes.getInt(entries, (page - 1) * ENTRY_BYTES + Integer.BYTES);
  }

  public int getChecksum(int page) {
    return Bytes.getInt(entries, page * ENTRY_BYTES + 2 * Integer.BYTES);
  }
}
