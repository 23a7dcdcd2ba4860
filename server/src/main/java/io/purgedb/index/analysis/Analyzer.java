package io.purgedb.index.analysis;

import io.purgedb.model.Document;

/** Derives the terms of a document. Immutable. */
public interface Analyzer {
  @SuppressWarnings("MutablePublicArray") // It is empty.
  byte[] NO_VALUES = {};

  /** Appends the terms of {@code document}, or returns false if the index excludes it. */
  boolean analyze(Document document, TermList terms);

  /** Returns the {@link ValueFields} entries of a document that the index includes. */
  default byte[] computeValues(Document document) {
    return NO_VALUES;
  }

  /** Returns whether a document with these {@code ShardStore} flags can be in the index. */
  boolean acceptsFlags(int flags);

  /** Returns whether the terms of an accepted document can differ between its revisions. */
  boolean dependsOnContent();

  /**
   * Returns true if each document has exactly one term, which no other has; a segment then numbers
   * its documents in term order. Otherwise the terms are words, and a segment stores their
   * positions.
   */
  boolean isOrderedByTerm();

  /** Returns the length of a term's suffix. The bytes before it are the term's <em>stem</em>. */
  int getSuffixLength();

  /**
   * Identifies the library data that the terms depend on. An index of another version is rebuilt.
   * It is 0 for the terms of release 0.1.0, which recorded none.
   */
  default long getTermVersion() {
    return 0;
  }
}
