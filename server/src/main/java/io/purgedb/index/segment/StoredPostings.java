package io.purgedb.index.segment;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.TermPostings;
import java.io.IOException;

/**
 * The entry of a posting list; see {@link PostingWriter}.
 *
 * @param block the term block
 * @param offset that of the list in {@code block} if {@code pageCount} is 0, and else in the file
 */
record StoredPostings(
    Segment segment,
    RegionReader reader,
    byte[] block,
    int pageCount,
    int documentBytes,
    long positionBytes,
    long offset)
    implements TermPostings {

  @Override
  public int estimateCount() {
    return pageCount > 1 ? pageCount * PostingWriter.PAGE_LENGTH : documentBytes / 2;
  }

  @Override
  public void addDocumentsTo(DocumentSet.Builder documents) throws IOException {
    PostingReader postings = new PostingReader(segment, reader, RegionWindow.MAX_READ_BYTES);
    postings.openList(this, false);
    postings.addDocumentsTo(documents);
  }

  @Override
  public PostingCursor openCursor() throws IOException {
    PostingReader postings = new PostingReader(segment, reader, 0);
    postings.openList(this, false);
    return postings;
  }
}
