package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.TermList;
import io.purgedb.index.analysis.WordAnalyzer;
import io.purgedb.index.buffer.DocumentBuffer;
import io.purgedb.index.buffer.PostingBuffer;
import io.purgedb.index.segment.IndexConsumer.Batch;
import io.purgedb.model.Document;
import java.util.concurrent.CompletableFuture;

/**
 * Applies one batch to a buffer. Other members' queries run between the tasks of a large batch, so
 * a document replaces its earlier state only when it has all its terms.
 */
final class BatchWriter {
  /** The number of document bytes that take as long to index as one term takes to insert. */
  private static final int TERM_COST_BYTES = 8;

  private final IndexResources resources;
  private final Analyzer analyzer;
  private final PartSet parts;
  private final PostingBuffer buffer;
  private final IndexMember member;
  private final Batch batch;
  private int documentIndex;
  private int termIndex;

  /** The number of the document whose terms are being added, or -1. */
  private int number = -1;

  BatchWriter(
      IndexResources resources,
      Analyzer analyzer,
      PartSet parts,
      PostingBuffer buffer,
      IndexMember member,
      Batch batch) {
    this.resources = resources;
    this.analyzer = analyzer;
    this.parts = parts;
    this.buffer = buffer;
    this.member = member;
    this.batch = batch;
  }

  /** Applies the batch in the current task. */
  void writeInline() {
    if (batch.analyzed() != null) {
      writeTerms(batch.analyzed(), Integer.MAX_VALUE);
      return;
    }
    TermList terms = resources.terms;
    for (; documentIndex < batch.documents().size(); documentIndex++) {
      terms.clear();
      boolean isIncluded = analyzer.analyze(batch.documents().get(documentIndex), terms);
      if (analyzer.isOrderedByTerm()) {
        replaceRows(terms, 0, terms.count);
        continue;
      }
      if (isIncluded) {
        startDocument(analyzer.computeValues(batch.documents().get(documentIndex)));
        buffer.addTerms(terms, 0, terms.count);
      }
      finishDocument();
    }
  }

  /** Applies the batch without its terms, given each {@link WordAnalyzer#countPositions}. */
  static void writeContent(
      int[] lengths, PartSet parts, DocumentBuffer buffer, IndexMember member, Batch batch) {
    for (int index = 0; index < batch.documents().size(); index++) {
      Document document = batch.documents().get(index);
      int ordinal = batch.reindexedOrdinals().getInt(index);
      parts.removeOrdinal(member, ordinal);
      if (lengths[index] >= 0) {
        parts.markLive(
            member, buffer, buffer.addContent(member.shard, ordinal, document, lengths[index]));
      }
    }
  }

  /**
   * Analyzes the batch on another thread if necessary, and applies it in several tasks. The caller
   * holds the lock of the index.
   */
  CompletableFuture<Void> writeInSlices() {
    CompletableFuture<Void> written = new CompletableFuture<>();
    CompletableFuture<AnalyzedBatch> analysis =
        batch.analyzed() != null
            ? CompletableFuture.completedFuture(batch.analyzed())
            : resources.loop.offload(
                () -> AnalyzedBatch.analyzeDocuments(analyzer, batch.documents()));
    return analysis.thenAccept(analyzed -> writeSlice(analyzed, written)).thenCompose(_ -> written);
  }

  private void writeSlice(AnalyzedBatch analyzed, CompletableFuture<Void> written) {
    int sliceEnd = termIndex + Math.max(16, resources.config.maxInlineBytes() / TERM_COST_BYTES);
    if (writeTerms(analyzed, sliceEnd)) {
      written.complete(null);
    } else {
      resources.loop.execute(() -> writeSlice(analyzed, written));
    }
  }

  /** Adds the terms up to about the index {@code sliceEnd}, and returns whether they were all. */
  private boolean writeTerms(AnalyzedBatch analyzed, int sliceEnd) {
    for (; documentIndex < analyzed.endIndexes().length; documentIndex++) {
      if (analyzer.isOrderedByTerm()) {
        if (termIndex >= sliceEnd) {
          return false;
        }
        replaceRows(analyzed.terms(), termIndex, analyzed.endIndexes()[documentIndex]);
        termIndex = analyzed.endIndexes()[documentIndex];
        continue;
      }
      byte[] values = analyzed.values()[documentIndex];
      if (values != null) {
        if (number < 0) {
          startDocument(values);
        }
        int endIndex = Math.min(sliceEnd, analyzed.endIndexes()[documentIndex]);
        buffer.addTerms(analyzed.terms(), termIndex, endIndex);
        termIndex = endIndex;
        if (termIndex < analyzed.endIndexes()[documentIndex]) {
          return false;
        }
      }
      finishDocument();
    }
    return true;
  }

  /** Replaces a document of an index in term order, in which each term has its own number. */
  private void replaceRows(TermList terms, int startIndex, int endIndex) {
    parts.removeOrdinal(member, batch.reindexedOrdinals().getInt(documentIndex));
    for (int index = startIndex; index < endIndex; index++) {
      startDocument(Analyzer.NO_VALUES);
      buffer.addTerms(terms, index, index + 1);
      parts.markLive(member, buffer, number);
    }
  }

  private void startDocument(byte[] values) {
    number =
        buffer.addDocument(
            member.shard,
            batch.reindexedOrdinals().getInt(documentIndex),
            batch.documents().get(documentIndex),
            values);
  }

  private void finishDocument() {
    parts.removeOrdinal(member, batch.reindexedOrdinals().getInt(documentIndex));
    if (number >= 0) {
      parts.markLive(member, buffer, number);
      number = -1;
    }
  }
}
