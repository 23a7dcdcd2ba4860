package io.purgedb.index.postings;

import java.io.IOException;

/** The postings of one term in one part. Later changes of a buffer do not affect them. */
public interface TermPostings {
  /** Returns a number of the order of magnitude of the postings. */
  int estimateCount();

  void addDocumentsTo(DocumentSet.Builder documents) throws IOException;

  PostingCursor openCursor() throws IOException;
}
