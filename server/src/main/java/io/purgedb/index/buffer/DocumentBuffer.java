package io.purgedb.index.buffer;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.PartReader;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TermList;
import io.purgedb.index.analysis.WordAnalyzer;
import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.postings.ValueCursor;
import io.purgedb.model.Document;
import java.util.ArrayList;
import java.util.List;

/**
 * The buffer for one batch of a text index whose words could take 15 times its size in a {@link
 * WordBuffer}. It holds the documents themselves. Its flush tokenizes them under a memory
 * reservation, and until then each search tokenizes them for its own words.
 */
public final class DocumentBuffer extends PostingBuffer {
  private static final int BUDGET_WEIGHT = 8;
  private static final int FLUSH_BYTES_PER_BYTE = 20;

  private final WordAnalyzer analyzer;
  private final long hashSeed;
  private final List<Document> documents = new ArrayList<>();
  private long contentBytes;

  public DocumentBuffer(WordAnalyzer analyzer, long hashSeed) {
    this.analyzer = analyzer;
    this.hashSeed = hashSeed;
  }

  /** Adds a document of {@code length} positions that is not live yet, and returns its number. */
  public int addContent(int shard, int ordinal, Document document, int length) {
    documents.add(document);
    contentBytes += document.getContentSizeBytes();
    int number = addDocument(shard, ordinal, document, Analyzer.NO_VALUES);
    lengthCodes[number] = LengthCodes.encodeLength(length);
    return number;
  }

  @Override
  public void addTerms(TermList terms, int startIndex, int endIndex) {
    throw new UnsupportedOperationException("a DocumentBuffer takes whole batches");
  }

  /** Returns a reader that knows only the terms of {@code query} and of partitions. Takes long. */
  public PartReader openReader(Query query) {
    return WordBuffer.analyzeDocuments(analyzer, documents, query, hashSeed).openReader();
  }

  @Override
  public TermIterator iterateTerms(int[] newNumbers) {
    return WordBuffer.analyzeDocuments(analyzer, documents, null, hashSeed)
        .iterateTerms(newNumbers);
  }

  @Override
  public ValueCursor openValues() {
    return new ValueCursor() {
      @Override
      public void seekDocument(int number) {
        bytes = analyzer.computeValues(documents.get(number));
        end = bytes.length;
      }
    };
  }

  @Override
  public int getStemCount() {
    return Math.toIntExact(contentBytes / 2 + documentCount);
  }

  @Override
  public long estimateFlushBytes() {
    return FLUSH_BYTES_PER_BYTE * contentBytes;
  }

  /**
   * It counts the documents several times, because those that wait long reach the old generation.
   */
  @Override
  public long getHeapSizeBytes() {
    return super.getHeapSizeBytes() + BUDGET_WEIGHT * contentBytes;
  }
}
