package io.purgedb.index.segment;

import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.Shares;
import java.io.IOException;

/**
 * Checks what a text segment derives from its postings, and what a search trusts without reading
 * them: the summaries, the shares of the pages, and the bits of a bitmap beyond its last page.
 */
final class ListAudit {
  private final Segment segment;
  private final PostingReader postings;
  private final int[] numbers = new int[PostingSink.PAGE_LENGTH];
  private final int[] frequencies = new int[numbers.length];

  private ListAudit(Segment segment) {
    this.segment = segment;
    this.postings = new PostingReader(segment, RegionReader.BLOCKING, RegionWindow.MAX_READ_BYTES);
  }

  /** Throws {@link CorruptIndexException} at the first difference. Blocks. */
  static void checkSegment(Segment segment) throws IOException {
    ListAudit audit = new ListAudit(segment);
    SegmentCursor terms =
        new SegmentCursor(segment, new RegionReader.Sequential(RegionReader.BLOCKING));
    while (terms.advanceTerm()) {
      StoredPostings.Entry entry = terms.getListEntry();
      PageTable table = entry.readTable(segment, RegionReader.BLOCKING);
      if (table != null) {
        audit.checkList(entry, table);
      }
    }
  }

  private void checkList(StoredPostings.Entry entry, PageTable table) throws IOException {
    StoredPostings.Summary summary = entry.summary();
    postings.openList(entry, table, null, false);
    int postingCount = 0;
    int maxShareCode = 0;
    for (int page = 0; page < table.pageCount(); page++) {
      int start = table.getLastNumber(page - 1) + 1;
      int count = postings.readPostings(start, table.getLastNumber(page) + 1, numbers, frequencies);
      checkValue(
          entry, "last number", table.getLastNumber(page), count == 0 ? -1 : numbers[count - 1]);
      float maxShare = 0;
      for (int index = 0; index < count; index++) {
        float norm =
            Shares.computeNorm(segment.lengthCodes[numbers[index]], summary.getAverageLength());
        maxShare = Math.max(maxShare, Shares.computeShare(frequencies[index], norm));
      }
      checkValue(entry, "page share", table.getShareCode(page), PageTable.encodeShare(maxShare));
      maxShareCode = Math.max(maxShareCode, table.getShareCode(page));
      postingCount += count;
    }
    checkValue(entry, "list share", summary.maxShareCode(), maxShareCode);
    checkValue(entry, "posting count", summary.postingCount(), postingCount);
    if (summary.isDense()) {
      long[] words = new long[Bitmaps.getWordCount(segment.documentCount)];
      RegionWindow window =
          new RegionWindow(segment, RegionReader.BLOCKING, RegionWindow.MAX_READ_BYTES);
      entry.openBitmap(segment, window, segment.documentCount).readWords(0, words, words.length);
      checkValue(
          entry, "bit count", Bitmaps.countRange(words, 0, words.length * Long.SIZE), postingCount);
    }
  }

  private void checkValue(StoredPostings.Entry entry, String name, int stored, int expected)
      throws CorruptIndexException {
    if (stored != expected) {
      throw new CorruptIndexException(
          segment.path,
          "the list at offset %d has the %s %d, expected %d"
              .formatted(entry.offset(), name, stored, expected),
          null);
    }
  }
}
