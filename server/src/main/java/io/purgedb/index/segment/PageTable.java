package io.purgedb.index.segment;

import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.PageBounds;
import io.purgedb.index.postings.Shares;

/**
 * The table of a posting list with several pages. For each page it has the last number (4 bytes),
 * the end of the document part (4), the end of the position part (6), and the highest of the {@link
 * Shares} of its postings, rounded up (2). The ends are counted from the first part of their kind.
 *
 * @param start the index of the table in {@code bytes}
 */
record PageTable(byte[] bytes, int start, int pageCount) {
  static final int ENTRY_BYTES = 16;

  private static final int SHARE_OFFSET = 14;
  private static final int POSITION_END_BITS = 48;
  private static final double SHARE_SCALE = Character.MAX_VALUE;

  /** Appends an entry without the end of the document part. */
  static void appendEntry(ByteBuilder table, int lastNumber, long positionEnd, int shareCode) {
    table.appendInt(lastNumber);
    table.appendInt(0);
    table.appendLong(positionEnd | (long) shareCode << POSITION_END_BITS);
  }

  static void setDocumentEnd(ByteBuilder table, int page, int documentEnd) {
    Bytes.setInt(table.bytes, page * ENTRY_BYTES + Integer.BYTES, documentEnd);
  }

  static int encodeShare(float share) {
    return (int) Math.ceil(share * SHARE_SCALE);
  }

  /** Returns the bound under {@code averageLength} for a code under {@code storedLength}. */
  static double decodeShare(int shareCode, int storedLength, int averageLength) {
    return Shares.scaleBound(shareCode / SHARE_SCALE, storedLength, averageLength);
  }

  /** Returns -1 for page -1. */
  int getLastNumber(int page) {
    return page < 0 ? -1 : Bytes.getInt(bytes, start + page * ENTRY_BYTES);
  }

  /** Returns 0 for page -1. */
  int getDocumentEnd(int page) {
    return page < 0 ? 0 : Bytes.getInt(bytes, start + page * ENTRY_BYTES + Integer.BYTES);
  }

  /** Returns 0 for page -1. */
  long getPositionEnd(int page) {
    return page < 0
        ? 0
        : Bytes.getLong(bytes, start + page * ENTRY_BYTES + Long.BYTES)
            & ~(-1L << POSITION_END_BITS);
  }

  int getShareCode(int page) {
    return Bytes.getChar(bytes, start + page * ENTRY_BYTES + SHARE_OFFSET);
  }

  /**
   * Returns the first page from {@code startPage} on that ends at or after {@code number}, or else
   * the last page.
   */
  int findPage(int startPage, int number) {
    int low = startPage;
    int high = pageCount - 1;
    if (low >= high || getLastNumber(low) >= number) {
      return low;
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getLastNumber(middle) < number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the bounds under {@code averageLength} of shares under {@code storedLength}. */
  PageBounds createBounds(int storedLength, int averageLength) {
    return new PageBounds() {
      private double encodedShare = -1;
      private int minShareCode;

      @Override
      public int getPageCount() {
        return pageCount;
      }

      @Override
      public int getEndNumber(int page) {
        return getLastNumber(page) + 1;
      }

      @Override
      public double getMaxShare(int page) {
        return decodeShare(getShareCode(page), storedLength, averageLength);
      }

      @Override
      public int findPage(int startPage, double minShare, int number) {
        if (minShare != encodedShare) {
          encodedShare = minShare;
          minShareCode = findMinCode(minShare);
        }
        int page = startPage;
        while (page < pageCount
            && getShareCode(page) < minShareCode
            && getLastNumber(page) < number) {
          page++;
        }
        return page;
      }

      // Returns the lowest code whose bound is at least minShare.
      private int findMinCode(double minShare) {
        int code = 0;
        for (int step = 1 << Character.SIZE; step > 0; step >>>= 1) {
          code += decodeShare(code + step - 1, storedLength, averageLength) < minShare ? step : 0;
        }
        return code;
      }
    };
  }
}
