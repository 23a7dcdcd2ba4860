package io.purgedb.index.analysis;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Derives the terms of a document. Immutable. */
public interface Analyzer {
  @SuppressWarnings("MutablePublicArray") // It is empty.
  byte[] NO_VALUES = {};

  /**
   * Returns what {@link #analyze} takes in place of the stored {@code documents}, for a prefix of
   * them that fits in memory, at least for the first.
   */
  default CompletableFuture<List<Document>> mapDocuments(List<Document> documents) {
    return CompletableFuture.completedFuture(documents);
  }

  /** Returns false if {@link #mapDocuments} always returns its argument. */
  default boolean mapsDocuments() {
    return false;
  }

  /** Discards what {@link #mapDocuments} has recorded for the keys that match {@code isRemoved}. */
  default void discardRemovedKeys(Predicate<DocumentKey> isRemoved) {}

  /** Appends the terms of {@code document}, or returns false if the index excludes it. */
  boolean analyze(Document document, TermList terms);

  /**
   * Returns whether the term at {@code offset} is the only one of a document that could not be
   * analyzed. Another analysis of that document may have any result.
   */
  default boolean isPlaceholderTerm(byte[] bytes, int offset) {
    return false;
  }

  /** Returns the {@link ValueFields} entries of a document that the index includes. */
  default byte[] computeValues(Document document) {
    return NO_VALUES;
  }

  /** Returns whether a document with these {@code ShardStore} flags can be in the index. */
  boolean acceptsFlags(int flags);

  /** Returns whether the terms of an accepted document can differ between its revisions. */
  boolean dependsOnContent();

  /**
   * Returns true if no term occurs twice. Each term then has a document number of its own, and a
   * segment assigns them in term order. Otherwise the terms are words, and a segment stores their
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
