package io.purgedb.index.segment;

import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PairTerms;
import io.purgedb.index.postings.PostingCursor;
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
   */
  record Entry(byte[] block, int pageCount, int documentBytes, long positionBytes, long offset) {
    long getDocumentOffset() {
      return offset + positionBytes;
    }

    int getTableBytes() {
      return pageCount > 1 ? pageCount * PostingWriter.TABLE_ENTRY_BYTES : 0;
    }
  }

  /** Reading this many bytes costs little more than reading one page. */
  private static final int MAX_SHORT_LIST_BYTES = 8 << 10;

  private final Segment segment;
  private final SegmentReader reader;
  private final Entry entry;
  private final int pairCode;

  /** The verified document parts and table, once a pass has read all of them. */
  private byte @Nullable [] content;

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
    return entry.pageCount > 1
        ? entry.pageCount * PostingWriter.PAGE_LENGTH
        : entry.documentBytes / 2;
  }

  @Override
  public void addDocumentsTo(DocumentSet.Builder documents) throws IOException {
    int length =
        entry.documentBytes + (entry.pageCount > 1 ? entry.getTableBytes() + Integer.BYTES : 0);
    if (content == null
        && entry.pageCount > 0
        && (length <= MAX_SHORT_LIST_BYTES
            || documents.end - documents.start > segment.documentCount / 2)
        && reader.tryRetainBytes(length)) {
      byte[] bytes = new byte[length + Bytes.PADDING];
      reader.readUnverified(segment, entry.getDocumentOffset(), bytes, length);
      verifyContent(bytes);
      content = bytes;
    }
    openReader(RegionWindow.MAX_READ_BYTES).addDocumentsTo(documents);
  }

  private void verifyContent(byte[] bytes) throws CorruptIndexException {
    if (entry.pageCount > 1) {
      verifyRegion(bytes, entry.documentBytes, bytes.length - Bytes.PADDING);
    }
    int start = 0;
    for (int page = 0; page < entry.pageCount - 1; page++) {
      int end =
          Bytes.getInt(
              bytes, entry.documentBytes + page * PostingWriter.TABLE_ENTRY_BYTES + Integer.BYTES);
      verifyRegion(bytes, start, end);
      start = end;
    }
    verifyRegion(bytes, start, entry.documentBytes);
  }

  private void verifyRegion(byte[] bytes, int start, int end) throws CorruptIndexException {
    RegionReader.verifyRegion(
        segment.path, bytes, start, end - start - Integer.BYTES, entry.getDocumentOffset() + start);
  }

  @Override
  public PostingCursor openCursor() throws IOException {
    return openReader(0);
  }

  private PostingReader openReader(int minReadBytes) throws IOException {
    PostingReader postings = new PostingReader(segment, reader, minReadBytes);
    postings.openList(entry, content, false);
    return postings;
  }
}
