package io.purgedb.index.analysis;

import io.purgedb.index.postings.TermPostings;
import io.purgedb.index.postings.ValueCursor;
import java.io.IOException;

/** One search's access to a buffer or a segment of a text index. */
public interface PartReader {
  /** Receives a term that a query matches. */
  @FunctionalInterface
  interface TermVisitor {
    void visitTerm(long fieldHash, TermPostings postings) throws IOException;
  }

  void visitTerms(TermQuery query, TermVisitor visitor) throws IOException;

  ValueCursor openValues();
}
