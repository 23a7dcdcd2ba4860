package io.purgedb.index.buffer;

import io.purgedb.index.analysis.PartReader;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TermList;
import io.purgedb.index.analysis.TermMatcher;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.analysis.WordAnalyzer;
import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.postings.LengthCodes;
import io.purgedb.index.postings.TermIterator;
import io.purgedb.index.postings.ValueCursor;
import io.purgedb.model.Document;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The buffer of a text index. It stores each document as its <em>tokens</em>: the ids of its terms
 * in the order of their positions. Postings are derived from them by the flush and for searches, so
 * a buffer that is never searched does not pay for them.
 */
public final class WordBuffer extends PostingBuffer {
  /** Bounds the table at 16 MiB, and the time of a search that scans it. */
  private static final int MAX_TERM_COUNT = 450_000;

  /** Postings are kept up to date for this many tokens after a search. */
  private static final int MAX_UNSEARCHED_TOKEN_COUNT = 250_000;

  private final TermTable table;
  private final IntPages tokens = new IntPages();
  private final int[] groupIds = new int[TermTable.GROUP_SIZE];
  private final ByteBuilder values = new ByteBuilder(0);

  /** By document number, with one more element for the end of the last document. */
  private int[] tokenStarts = new int[2];

  /** As {@link #tokenStarts}, for {@link #values}. */
  private int[] valueStarts = new int[2];

  private @Nullable BufferPostings postings;

  /** The tokens that {@link #postings} reflects. A search on another thread may advance it. */
  private volatile int postedTokenCount;

  private int postedNumber;

  /** The number of tokens at the last search. */
  private volatile int searchedTokenCount;

  /** It changes only with the documents, so that a frozen buffer has a constant size. */
  private long postingBytes;

  public WordBuffer(long hashSeed) {
    table = new TermTable(hashSeed);
  }

  /**
   * Returns a buffer with {@code documents} under their indexes, none of them live. With a {@code
   * query} it keeps only the terms that the query needs, in much less memory.
   */
  public static WordBuffer analyzeDocuments(
      WordAnalyzer analyzer, List<Document> documents, @Nullable Query query, long hashSeed) {
    WordBuffer buffer = new WordBuffer(hashSeed);
    TermList terms = new TermList();
    List<TermMatcher> matchers =
        query == null ? null : query.listWords().stream().map(TermQuery::createMatcher).toList();
    for (Document document : documents) {
      buffer.addDocument(0, 0, document, analyzer.computeValues(document));
      analyzer.analyzeInChunks(
          document,
          terms,
          () -> {
            if (matchers != null) {
              terms.maskOtherWords(matchers);
            }
            buffer.addTerms(terms, 0, terms.count);
          });
    }
    return buffer;
  }

  @Override
  public int addDocument(int shard, int ordinal, Document document, byte[] fieldValues) {
    int number = super.addDocument(shard, ordinal, document, fieldValues);
    values.append(fieldValues, 0, fieldValues.length);
    tokenStarts = IntArrays.grow(tokenStarts, number + 2);
    valueStarts = IntArrays.grow(valueStarts, number + 2);
    tokenStarts[number + 1] = tokens.getSize();
    valueStarts[number + 1] = values.size;
    return number;
  }

  @Override
  public void addTerms(TermList terms, int startIndex, int endIndex) {
    for (int start = startIndex; start < endIndex; start += TermTable.GROUP_SIZE) {
      int count = Math.min(TermTable.GROUP_SIZE, endIndex - start);
      table.findOrAddTerms(terms, start, count, groupIds);
      tokens.appendAll(groupIds, count);
    }
    int number = documentCount - 1;
    tokenStarts[number + 1] = tokens.getSize();
    lengthCodes[number] = LengthCodes.encodeLength(tokens.getSize() - tokenStarts[number]);
    if (searchedTokenCount > 0
        && tokens.getSize() - searchedTokenCount < MAX_UNSEARCHED_TOKEN_COUNT) {
      postingBytes = updatePostings().getHeapSizeBytes();
    }
  }

  /** Returns the number of tokens that the next search must first add to the postings. */
  public int getPendingTokenCount() {
    return tokens.getSize() - postedTokenCount;
  }

  public int getTermCount() {
    return table.getEndId() - 1;
  }

  private synchronized BufferPostings updatePostings() {
    BufferPostings current = postings == null ? new BufferPostings() : postings;
    postings = current;
    for (int token = postedTokenCount; token < tokens.getSize(); ) {
      while (tokenStarts[postedNumber + 1] <= token) {
        postedNumber++;
      }
      int offset = token & IntPages.OFFSET_MASK;
      int length = Math.min(tokenStarts[postedNumber + 1] - token, IntPages.PAGE_LENGTH - offset);
      current.addOccurrences(
          tokens.getPage(token),
          offset,
          offset + length,
          postedNumber,
          token - tokenStarts[postedNumber],
          table.getEndId());
      token += length;
    }
    postedTokenCount = tokens.getSize();
    return current;
  }

  /**
   * Its {@link PartReader#visitTerms} must not overlap a change of this buffer. Its other results
   * stay valid, also on other threads, for the documents that are live now.
   */
  public PartReader openReader() {
    searchedTokenCount = tokens.getSize();
    BufferPostings current = updatePostings();
    IntPages tokenSnapshot = tokens.createSnapshot();
    int[] startSnapshot = tokenStarts;

    ValueCursor valueSnapshot = openValues();
    return new PartReader() {
      @Override
      public void visitTerms(TermQuery query, TermVisitor visitor) throws IOException {
        IntArrayList ids = new IntArrayList();
        table.visitMatches(query, ids::add);
        for (int index = 0; index < ids.size(); index++) {
          int id = ids.getInt(index);
          visitor.visitTerm(
              table.getFieldHash(id),
              new BufferCursor(id, current.readPostings(id), tokenSnapshot, startSnapshot));
        }
      }

      @Override
      public ValueCursor openValues() {
        return valueSnapshot;
      }
    };
  }

  @Override
  public ValueCursor openValues() {
    int[] starts = valueStarts;
    byte[] content = values.bytes;
    return new ValueCursor() {
      @Override
      public void seekDocument(int number) {
        bytes = content;
        start = starts[number];
        end = starts[number + 1];
      }
    };
  }

  @Override
  public TermIterator iterateTerms(int[] newNumbers) {
    return new PairInverter(table, tokens, tokenStarts, newNumbers);
  }

  @Override
  public int getStemCount() {
    return getTermCount();
  }

  /** Returns whether {@link #prepareGrowth} should precede the next terms. */
  public boolean needsLargeGrowth() {
    return table.needsLargeGrowth();
  }

  /** It may run on another thread, beside searches. Run the result before the next change. */
  public Runnable prepareGrowth() {
    return table.prepareGrowth();
  }

  public boolean isCrowded() {
    return getTermCount() > MAX_TERM_COUNT;
  }

  @Override
  public long getHeapSizeBytes() {
    return super.getHeapSizeBytes()
        + table.getHeapSizeBytes()
        + tokens.getHeapSizeBytes()
        + postingBytes
        + values.bytes.length
        + 4L * (2 * tokenStarts.length + groupIds.length);
  }
}
