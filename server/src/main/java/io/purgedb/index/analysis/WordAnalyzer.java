package io.purgedb.index.analysis;

import io.purgedb.model.Document;

/** An analyzer that can deliver the words of a large document in bounded memory. */
public interface WordAnalyzer extends Analyzer {
  int CHUNK_TERM_COUNT = 1024;

  boolean includesDocument(Document document);

  /** As {@link #analyze}, but runs {@code consumer} after each refill of {@code terms}. */
  void analyzeInChunks(Document document, TermList terms, Runnable consumer);

  /** Returns the number of terms of {@code document}, or -1 if the index excludes it. */
  default int countPositions(Document document) {
    TermList terms = new TermList();
    int[] count = {includesDocument(document) ? 0 : -1};
    analyzeInChunks(document, terms, () -> count[0] += terms.count);
    return count[0];
  }
}
