package io.purgedb.index.segment;

import io.purgedb.index.postings.BitmapSource;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.Intersection;
import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.postings.PageBounds;
import io.purgedb.index.postings.PairTerms;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.postings.TermPostings;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One search's access to a posting list. Its passes share one read of the document parts. */
final class StoredPostings implements TermPostings {
  /**
   * The entry of a posting list; see {@link PostingWriter}.
   *
   * @param block the term block
   * @param offset that of the list in {@code block} if {@code pageCount} is 0, and else in the file
   * @param summary {@link Summary#NONE} unless the list has several pages
   */
  record Entry(
      byte[] block,
      int pageCount,
      int documentBytes,
      long positionBytes,
      long offset,
      Summary summary) {
    long getDocumentOffset() {
      return offset + positionBytes;
    }

    long getTableOffset() {
      return getDocumentOffset() + documentBytes;
    }

    /** Returns the length of the table's region, or 0. */
    int getTableBytes() {
      return pageCount > 1 ? pageCount * PageTable.ENTRY_BYTES + Integer.BYTES : 0;
    }

    /** Returns null for a single page. */
    @Nullable PageTable readTable(Segment segment, RegionReader reader) throws IOException {
      return pageCount > 1
          ? new PageTable(
              reader.read(segment, getTableOffset(), getTableBytes() - Integer.BYTES), 0, pageCount)
          : null;
    }

    StoredBitmap openBitmap(Segment segment, RegionWindow window, int endNumber) {
      return new StoredBitmap(
          window, getTableOffset() + getTableBytes(), segment.documentCount, endNumber);
    }
  }

  /**
   * Describes a list of several pages, in 8 bytes.
   *
   * @param averageLengthCode the average length that the shares of the {@link PageTable} assume
   * @param maxShareCode the highest of those shares
   */
  record Summary(int postingCount, boolean isDense, byte averageLengthCode, int maxShareCode) {
    static final Summary NONE = new Summary(0, false, (byte) 0, 0);

    static Summary decodeFields(long bits) {
      return new Summary(
          (int) bits, (bits >>> 32 & 1) != 0, (byte) (bits >>> 40), (int) (bits >>> 48));
    }

    long encodeFields() {
      return postingCount
          | (isDense ? 1L << 32 : 0)
          | Byte.toUnsignedLong(averageLengthCode) << 40
          | (long) maxShareCode << 48;
    }

    int getAverageLength() {
      return LengthCodes.decodeLength(averageLengthCode);
    }
  }

  /** Reading this many bytes costs little more than reading one page. */
  private static final int MAX_SHORT_LIST_BYTES = 8 << 10;

  /** With a probe for this many pages, all pages are read at once. */
  private static final int PAGES_PER_PROBE = 16;

  /** With a probe for this many chunks, a bitmap is read in large windows. */
  private static final int CHUNKS_PER_PROBE = 8;

  /**
   * A list with more than one in this many documents is cached as a bitmap, even if it has gaps.
   */
  private static final int CACHED_BITMAP_DIVISOR = 64;

  /** Reading this many words of a cached bitmap costs as much as decoding a posting. */
  private static final int WORDS_PER_POSTING = 2;

  private final Segment segment;
  private final SegmentReader reader;
  private final Entry entry;
  private final int pairCode;

  /** The verified document parts and table, once a pass has read all of them. */
  private byte @Nullable [] content;

  private @Nullable PageTable table;

  /** The numbers as a bitmap, once the cache has had it. */
  private long @Nullable [] words;

  StoredPostings(Segment segment, SegmentReader reader, Entry entry, int pairCode) {
    this.segment = segment;
    this.reader = reader;
    this.entry = entry;
    this.pairCode = pairCode;
  }

  @Override
  public boolean isPairedWith(TermPostings next) {
    return next instanceof StoredPostings stored && PairTerms.arePaired(pairCode, stored.pairCode);
  }

  @Override
  public @Nullable TermPostings findPair(TermPostings next) throws IOException {
    return reader.findPair(pairCode, ((StoredPostings) next).pairCode);
  }

  @Override
  public int estimateCount() {
    return switch (entry.pageCount) {
      case 0 -> Byte.toUnsignedInt(entry.block[(int) entry.offset]) + 1;
      case 1 -> Math.min(PostingSink.PAGE_LENGTH, entry.documentBytes / 2);
      default -> entry.summary.postingCount;
    };
  }

  @Override
  public void addDocumentsTo(DocumentSet.Builder documents) throws IOException {
    int rangeLength = documents.end - documents.start;
    long[] bitmap = findWords(rangeLength);
    if (bitmap != null) {
      reader.chargeDecoding(rangeLength / Long.SIZE / WORDS_PER_POSTING);
      documents.addWords(bitmap);
    } else if (entry.summary.isDense) {
      documents.addBitmap(openBitmap(documents.end, RegionWindow.MAX_READ_BYTES));
    } else {
      visitPages(documents.start, documents.end, true, documents::addNumbers);
    }
  }

  @Override
  public void retainIn(Intersection intersection) throws IOException {
    int rangeLength = intersection.getEnd() - intersection.getStart();
    boolean isLastUse = intersection.isLastUse();
    if (intersection.getSize() == 0) {
      return;
    }
    boolean readsBitmap =
        intersection.getSize() >= StoredBitmap.countChunks(rangeLength) / CHUNKS_PER_PROBE;
    long[] bitmap = findWords(readsBitmap ? rangeLength : 0);
    if (bitmap != null) {
      reader.chargeDecoding(
          Math.min(intersection.getSize(), rangeLength / Long.SIZE / WORDS_PER_POSTING));
      intersection.retainWords(bitmap, entry.summary.postingCount);
    } else if (entry.summary.isDense) {
      intersection.retainBitmap(
          openBitmap(intersection.getEnd(), readsBitmap ? RegionWindow.MAX_READ_BYTES : 0));
    } else if (intersection.prefersProbes(
        (long) estimateCount() * rangeLength / segment.documentCount)) {
      boolean readsAll = intersection.getSize() >= entry.pageCount / PAGES_PER_PROBE;
      intersection.retainCursor(openReader(readsAll ? rangeLength : 0, isLastUse, 0));
    } else {
      intersection.retainNumbers(
          (start, end, visitor) -> visitPages(start, end, isLastUse, visitor));
    }
  }

  /** The list of a partition has consecutive numbers, unless its hash equals that of another. */
  @Override
  public DocumentSet intersectInRange(DocumentSet documents) throws IOException {
    PageTable pages = readTable();
    if (pages != null) {
      int endNumber = pages.getLastNumber(entry.pageCount - 1) + 1;
      int startNumber = openCursor().advanceTo(0);
      if (endNumber - startNumber == entry.summary.postingCount) {
        return documents.selectRange(startNumber, endNumber);
      }
    }
    return TermPostings.super.intersectInRange(documents);
  }

  /**
   * Returns the numbers as a bitmap if that is cached or worth caching, for a pass that would read
   * those of {@code rangeLength} documents.
   */
  private long @Nullable [] findWords(int rangeLength) throws IOException {
    int documentCount = segment.documentCount;
    if (words != null || entry.summary.postingCount <= documentCount / CACHED_BITMAP_DIVISOR) {
      return words;
    }
    // No other range starts within the document parts.
    long key = entry.getDocumentOffset() + 1;
    words = segment.cache.findWords(key);
    int wordCount = Bitmaps.getWordCount(documentCount);
    long storedBytes = entry.summary.isDense ? documentCount / Byte.SIZE : entry.documentBytes;
    if (words == null
        && segment.cache.recordMiss(
            key, wordCount * Long.BYTES, storedBytes * rangeLength / documentCount)) {
      long[] bitmap = new long[wordCount];
      if (entry.summary.isDense) {
        openBitmap(documentCount, RegionWindow.MAX_READ_BYTES).readWords(0, bitmap, wordCount);
      } else {
        visitPages(
            0,
            documentCount,
            true,
            (numbers, count) -> Bitmaps.setBits(bitmap, numbers, 0, count, 0));
      }
      segment.cache.addWords(key, bitmap);
      words = bitmap;
    }
    return words;
  }

  /**
   * Sets {@link #content} if it is cached or worth caching, for a pass that would read {@code
   * readBytes}.
   */
  private void findContent(long readBytes) throws IOException {
    if (content != null || entry.pageCount == 0) {
      return;
    }
    long offset = entry.getDocumentOffset();
    int length = entry.documentBytes + entry.getTableBytes();
    byte[] bytes = segment.cache.findBytes(offset);
    if (bytes == null && segment.cache.recordMiss(offset, length, readBytes)) {
      bytes = new byte[length + Bytes.PADDING];
      readContent(bytes, length);
      segment.cache.addBytes(offset, bytes);
    }
    if (bytes != null) {
      content = bytes;
      table =
          entry.pageCount > 1 ? new PageTable(bytes, entry.documentBytes, entry.pageCount) : null;
    }
  }

  private StoredBitmap openBitmap(int endNumber, int minReadBytes) {
    RegionWindow window = new RegionWindow(segment, reader, minReadBytes);
    window.bytes = RegionWindow.getThreadBuffer();
    return entry.openBitmap(segment, window, endNumber);
  }

  private void visitPages(
      int startNumber, int endNumber, boolean isLastUse, DocumentSet.WindowVisitor visitor)
      throws IOException {
    openReader(endNumber - startNumber, isLastUse, RegionWindow.MAX_READ_BYTES)
        .visitPages(startNumber, endNumber, visitor);
  }

  /**
   * Opens a list that is not dense, for one pass over {@code rangeLength} documents. If that needs
   * many of the document parts, it reads all of them, and retains them unless {@code isLastUse}.
   */
  private PostingReader openReader(int rangeLength, boolean isLastUse, int minReadBytes)
      throws IOException {
    int length = entry.documentBytes + entry.getTableBytes();
    findContent((long) length * rangeLength / segment.documentCount);
    if (content != null
        || entry.pageCount == 0
        || (length > MAX_SHORT_LIST_BYTES && rangeLength <= segment.documentCount / 2)) {
      return openReader(readTable(), content, minReadBytes);
    }
    if (!isLastUse && reader.tryRetainBytes(length)) {
      byte[] bytes = new byte[length + Bytes.PADDING];
      table = readContent(bytes, length);
      content = bytes;
      return openReader(table, bytes, minReadBytes);
    }
    if (length > RegionWindow.MAX_READ_BYTES) {
      return openReader(readTable(), null, minReadBytes);
    }
    byte[] bytes = RegionWindow.getThreadBuffer();
    return openReader(readContent(bytes, length), bytes, minReadBytes);
  }

  /** Reads and verifies the document parts and the table, and returns the table. */
  private @Nullable PageTable readContent(byte[] bytes, int length) throws IOException {
    reader.readUnverified(segment, entry.getDocumentOffset(), bytes, length);
    if (entry.pageCount == 1) {
      verifyRegion(bytes, 0, length);
      return null;
    }
    verifyRegion(bytes, entry.documentBytes, length);
    PageTable pages = new PageTable(bytes, entry.documentBytes, entry.pageCount);
    for (int page = 0; page < entry.pageCount; page++) {
      verifyRegion(bytes, pages.getDocumentEnd(page - 1), pages.getDocumentEnd(page));
    }
    return pages;
  }

  private void verifyRegion(byte[] bytes, int start, int end) throws CorruptIndexException {
    RegionReader.verifyRegion(
        segment.path, bytes, start, end - start - Integer.BYTES, entry.getDocumentOffset() + start);
  }

  private @Nullable PageTable readTable() throws IOException {
    if (table == null) {
      table = entry.readTable(segment, reader);
    }
    return table;
  }

  @Override
  public PostingCursor openCursor() throws IOException {
    findContent(0);
    PostingReader postings = openReader(readTable(), content, 0);
    long[] bitmap = entry.summary.isDense ? findWords(0) : null;
    if (bitmap != null) {
      postings.replaceBitmap(BitmapSource.wrapWords(bitmap));
    }
    return postings;
  }

  private PostingReader openReader(
      @Nullable PageTable pages, byte @Nullable [] parts, int minReadBytes) {
    PostingReader postings = new PostingReader(segment, reader, minReadBytes);
    postings.openList(entry, pages, parts, false);
    return postings;
  }

  @Override
  public double getMaxShare(int averageLength) {
    Summary summary = entry.summary;
    return entry.pageCount > 1
        ? PageTable.decodeShare(summary.maxShareCode, summary.getAverageLength(), averageLength)
        : 1;
  }

  @Override
  public PageBounds readPageBounds(int averageLength) throws IOException {
    PageTable pages = readTable();
    return pages == null
        ? PageBounds.NONE
        : pages.createBounds(entry.summary.getAverageLength(), averageLength);
  }
}
