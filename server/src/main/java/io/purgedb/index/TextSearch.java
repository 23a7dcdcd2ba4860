package io.purgedb.index;

import io.purgedb.model.DocumentKey;
import io.purgedb.storage.ShardStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One execution of a {@link Query} on one index. */
final class TextSearch {
  /** Finds the documents of a term in one part. */
  @FunctionalInterface
  interface TermLookup<E extends Exception> {
    DocumentSet findDocuments(TermQuery query) throws E;
  }

  /** The number of matches in a segment, and the ordinals of the first ones in key order. */
  record SegmentHits(int hitCount, int[] ordinals) {
    static final SegmentHits NONE = new SegmentHits(0, new int[0]);
  }

  private final ShardStore copy;
  private final Query query;
  private final @Nullable DocumentKey afterKey;
  private final int limit;
  private final long updateSequence;

  /** The lowest keys so far, highest first. */
  private final PriorityQueue<DocumentKey> lowestKeys =
      new PriorityQueue<>(1, Collections.reverseOrder());

  private long hitCount;

  TextSearch(
      ShardStore copy,
      Query query,
      @Nullable DocumentKey afterKey,
      int limit,
      long updateSequence) {
    this.copy = copy;
    this.query = query;
    this.afterKey = afterKey;
    this.limit = limit;
    this.updateSequence = updateSequence;
  }

  /** Evaluates {@code query} on documents 0 to {@code documentCount}, whether live or not. */
  static <E extends Exception> DocumentSet evaluateQuery(
      Query query, int documentCount, TermLookup<E> lookup) throws E {
    return switch (query) {
      case TermQuery term -> lookup.findDocuments(term);
      case Query.All() -> DocumentSet.EMPTY.computeComplement(documentCount);
      case Query.Not(Query clause) ->
          evaluateQuery(clause, documentCount, lookup).computeComplement(documentCount);
      case Query.Or(List<Query> clauses) -> {
        DocumentSet union = DocumentSet.EMPTY;
        for (Query clause : clauses) {
          union = union.unionWith(evaluateQuery(clause, documentCount, lookup), documentCount);
        }
        yield union;
      }
      case Query.And(List<Query> clauses) -> {
        DocumentSet common = evaluateQuery(clauses.getFirst(), documentCount, lookup);
        for (int index = 1; index < clauses.size() && !common.isKnownEmpty(); index++) {
          common = common.intersectWith(evaluateQuery(clauses.get(index), documentCount, lookup));
        }
        yield common;
      }
    };
  }

  /** Searches the buffers now, and the segments as they are now. */
  CompletableFuture<List<SegmentHits>> searchParts(SegmentIndex index) {
    for (TermBuffer buffer : index.parts.buffers) {
      searchBuffer(buffer);
    }
    int[] firstNumbers = new int[index.parts.segments.size()];
    for (int position = 0; afterKey != null && position < firstNumbers.length; position++) {
      firstNumbers[position] = findFirstNumber(index.parts.segments.get(position), afterKey);
    }
    return index.readSegments(
        (segmentIndex, segment, liveBits, reader) ->
            searchSegment(segment, liveBits, firstNumbers[segmentIndex], reader));
  }

  SearchResult createResult(List<SegmentHits> segmentHits) {
    for (SegmentHits hits : segmentHits) {
      hitCount += hits.hitCount();
      for (int ordinal : hits.ordinals()) {
        if (!offerKey(copy.getKey(ordinal))) {
          break;
        }
      }
    }
    List<DocumentKey> keys = new ArrayList<>(lowestKeys);
    Collections.sort(keys);
    return new SearchResult(hitCount, keys, updateSequence);
  }

  private void searchBuffer(TermBuffer buffer) {
    DocumentSet matches = evaluateQuery(query, buffer.documentCount, buffer::findDocuments);
    int count = matches.countLive(buffer.liveBits);
    hitCount += count;
    if (count > 0 && limit > 0) {
      long maxHighKey = -1L;
      for (int number : matches.listLive(buffer.liveBits, 0, count)) {
        if (Long.compareUnsigned(buffer.getHighKey(number), maxHighKey) > 0) {
          continue;
        }
        DocumentKey key = buffer.getKey(number);
        if (afterKey == null || key.compareTo(afterKey) > 0) {
          offerKey(key);
          maxHighKey = lowestKeys.size() == limit ? lowestKeys.element().high() : maxHighKey;
        }
      }
    }
  }

  private SegmentHits searchSegment(
      Segment segment, long[] liveBits, int firstNumber, RegionReader reader) throws IOException {
    DocumentSet matches =
        evaluateQuery(query, segment.documentCount, term -> segment.findDocuments(term, reader));
    int count = matches.countLive(liveBits);
    if (count == 0) {
      return SegmentHits.NONE;
    }
    int[] ordinals = matches.listLive(liveBits, firstNumber, Math.min(limit, count));
    for (int index = 0; index < ordinals.length; index++) {
      ordinals[index] = segment.ordinals[ordinals[index]];
    }
    return new SegmentHits(count, ordinals);
  }

  private int findFirstNumber(Segment segment, DocumentKey lowerBound) {
    int low = 0;
    int high = segment.documentCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (copy.getKey(segment.ordinals[middle]).compareTo(lowerBound) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns whether {@code key} is among the lowest so far. */
  private boolean offerKey(DocumentKey key) {
    if (lowestKeys.size() == limit) {
      if (key.compareTo(lowestKeys.element()) > 0) {
        return false;
      }
      lowestKeys.remove();
    }
    return lowestKeys.add(key);
  }
}
