package io.purgedb.index.segment;

import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PageTable;
import io.purgedb.index.postings.PostingList;
import io.purgedb.index.postings.PostingProbe;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Tests ascending document numbers against a posting list, and reads only their pages. */
final class PageProbe implements DocumentSet.MemberTest<IOException> {
  private final Segment segment;
  private final CachedRegionReader reader;
  private final long listOffset;
  private final int postingCount;
  private final PageTable table;

  private byte[] pageBytes = {};

  /** The numbers in {@link #pageBytes} are relative to this one. */
  private int baseNumber;

  private int lastNumber = -1;

  /** Is null in a bitmap. */
  private @Nullable PostingProbe differences;

  PageProbe(
      Segment segment,
      CachedRegionReader reader,
      long listOffset,
      int postingCount,
      PageTable table) {
    this.segment = segment;
    this.reader = reader;
    this.listOffset = listOffset;
    this.postingCount = postingCount;
    this.table = table;
  }

  @Override
  public boolean test(int number) throws IOException {
    if (number > lastNumber) {
      int page = table.findPage(number);
      if (page == table.pageCount()) {
        return false;
      }
      loadPage(page);
    }
    return differences == null
        ? Bitmaps.isSet(pageBytes, 0, number - baseNumber)
        : differences.test(number - baseNumber);
  }

  private void loadPage(int page) throws IOException {
    int offset = table.getOffset(page);
    pageBytes =
        reader.readPage(
            segment,
            listOffset + offset,
            table.getOffset(page + 1) - offset,
            table.getChecksum(page));
    lastNumber = table.getLastNumber(page);
    if (PostingList.isBitmap(postingCount, segment.documentCount)) {
      baseNumber = offset * Byte.SIZE;
    } else {
      baseNumber = page == 0 ? 0 : table.getLastNumber(page - 1);
      int remainingCount = postingCount - page * PageTable.POSTINGS_PER_PAGE;
      differences =
          new PostingProbe(pageBytes, 0, Math.min(remainingCount, PageTable.POSTINGS_PER_PAGE));
    }
  }
}
