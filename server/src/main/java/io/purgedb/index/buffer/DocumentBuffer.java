package io.purgedb.index.buffer;

import io.purgedb.index.analysis.TermList;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.postings.Bytes;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.postings.TermRecords;
import io.purgedb.model.Document;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.ints.IntHash;
import java.util.ArrayList;
import java.util.List;

/**
 * The buffer for one batch of a text index whose words could take 25 times its size in a {@link
 * WordBuffer}. It holds the documents themselves, which only its flush tokenizes, under a memory
 * reservation. Until then a search evaluates its query on their content.
 */
public final class DocumentBuffer extends PostingBuffer {
  /** The value of a term's record has one bit for each document. */
  public static final int MAX_BATCH_DOCUMENT_COUNT = Integer.SIZE;

  private static final int BUDGET_WEIGHT = 8;
  private static final int RECORD_BYTES_PER_BYTE = 3;
  private static final int FLUSH_BYTES_PER_BYTE = 14;

  private final TextAnalyzer analyzer;
  private final long hashSeed;
  private final List<Document> documents = new ArrayList<>();
  private long contentBytes;

  public DocumentBuffer(TextAnalyzer analyzer, long hashSeed) {
    this.analyzer = analyzer;
    this.hashSeed = hashSeed;
  }

  /** Adds a document that is not live yet, and returns its number. */
  public int addContent(int shard, int ordinal, Document document) {
    documents.add(document);
    contentBytes += document.getContentSizeBytes();
    return addDocument(shard, ordinal, document.key());
  }

  @Override
  public void addTerms(TermList terms, int startIndex, int endIndex) {
    throw new UnsupportedOperationException("a DocumentBuffer takes whole batches");
  }

  @Override
  public TermIterator iterateTerms() {
    TermRecords records = new TermRecords(Math.toIntExact(RECORD_BYTES_PER_BYTE * contentBytes));
    new TermCollector(records).collectTerms();
    return records.iterateSorted(
        (documentBits, newNumbers, postings) -> {
          int count = 0;
          for (int bits = documentBits; bits != 0; bits &= bits - 1) {
            postings.numbers[postings.count + count++] = Integer.numberOfTrailingZeros(bits);
          }
          postings.addRenumbered(count, newNumbers);
        });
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

  /** Adds one record for each distinct term. A key of its map is a record plus 1. */
  private final class TermCollector implements IntHash.Strategy {
    private static final int CURRENT_TERM = -1;

    private final TermRecords records;
    private final TermList terms = new TermList();
    private int termIndex;

    TermCollector(TermRecords records) {
      this.records = records;
    }

    void collectTerms() {
      Int2IntMap recordsByTerm = new Int2IntOpenCustomHashMap(this);
      for (int number = 0; number < documents.size(); number++) {
        int documentBit = 1 << number;
        analyzer.analyzeInChunks(
            documents.get(number), terms, () -> addChunk(recordsByTerm, documentBit));
      }
    }

    private void addChunk(Int2IntMap recordsByTerm, int documentBit) {
      terms.expandWords();
      for (termIndex = 0; termIndex < terms.count; termIndex++) {
        int record = recordsByTerm.getOrDefault(CURRENT_TERM, -1);
        if (record < 0) {
          record = records.getNextRecord();
          records.addRecord(
              terms.content.bytes, terms.getOffset(termIndex), terms.getLength(termIndex), 0);
          recordsByTerm.put(record + 1, record);
        }
        records.setValue(record, records.getValue(record) | documentBit);
      }
    }

    @Override
    public int hashCode(int key) {
      return Long.hashCode(
          key == CURRENT_TERM
              ? Bytes.computeHash(
                  terms.content.bytes,
                  terms.getOffset(termIndex),
                  terms.getLength(termIndex),
                  hashSeed)
              : records.computeHash(key - 1, hashSeed));
    }

    /** Stored terms are distinct, so only the current term can equal another key. */
    @Override
    public boolean equals(int first, int second) {
      int stored = Math.max(first, second);
      return first == second
          || (Math.min(first, second) == CURRENT_TERM
              && stored > 0
              && records.compareWithTerm(
                      stored - 1,
                      terms.content.bytes,
                      terms.getOffset(termIndex),
                      terms.getLength(termIndex))
                  == 0);
    }
  }
}
