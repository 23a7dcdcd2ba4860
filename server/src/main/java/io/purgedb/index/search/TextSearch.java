package io.purgedb.index.search;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.buffer.PostingBuffer;
import io.purgedb.index.buffer.WordBuffer;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.search.PhraseVerifier.Candidates;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.RegionReader;
import io.purgedb.index.segment.Segment;
import io.purgedb.index.segment.Segment.Section;
import io.purgedb.index.segment.SegmentIndex;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** One execution of a {@link Query} for some members of one text index. */
final class TextSearch {
  /** The matches of one member in a segment: their number, and the first ones in key order. */
  record SectionHits(int shard, int hitCount, int[] ordinals) {}

  /**
   * What the postings of one segment prove to match, and the candidates that they cannot decide.
   */
  record SegmentHits(List<SectionHits> sections, List<Candidates> candidates) {}

  /** The matches of one member so far. */
  private static final class ShardHits {
    /** Highest first. */
    final PriorityQueue<DocumentKey> lowestKeys = new PriorityQueue<>(1, Comparator.reverseOrder());

    long hitCount;
    long maxHighKey = -1L;

    /** Returns whether {@code key} is among the {@code limit} lowest so far. */
    boolean offerKey(DocumentKey key, int limit) {
      if (lowestKeys.size() >= limit) {
        if (key.compareTo(lowestKeys.element()) > 0) {
          return false;
        }
        lowestKeys.remove();
      }
      lowestKeys.add(key);
      maxHighKey = lowestKeys.size() >= limit ? lowestKeys.element().high() : maxHighKey;
      return true;
    }
  }

  /** A search that may read more postings of the buffers does so on another thread. */
  private static final int MAX_INLINE_POSTING_COUNT = 500_000;

  private static final int POSTINGS_PER_PREFIX = 500;
  private static final int[] NO_ORDINALS = {};

  private final SearchRequest request;
  private final QueryBounds bounds;
  private final List<Candidates> candidates = new ArrayList<>();

  /** These arrays are indexed by shard. A shard that is not searched has no member. */
  private final @Nullable IndexMember[] members;

  private final long[] updateSequences;
  private final @Nullable ShardHits[] hits;
  private long totalCount;

  TextSearch(SearchRequest request, QueryBounds bounds, List<IndexMember> searchedMembers) {
    this.bounds = bounds;
    this.request = request;
    int shardCount = 0;
    for (IndexMember member : searchedMembers) {
      shardCount = Math.max(shardCount, member.shard + 1);
    }
    members = new IndexMember[shardCount];
    updateSequences = new long[shardCount];
    hits = new ShardHits[shardCount];
    for (IndexMember member : searchedMembers) {
      members[member.shard] = member;
      updateSequences[member.shard] = member.position.updateSequence();
    }
  }

  /** Searches the buffers now, and the segments as they are now. */
  CompletableFuture<List<SegmentHits>> searchParts(SegmentIndex index, EventLoop loop) {
    long documentCount = 0;
    for (PostingBuffer buffer : index.parts.buffers) {
      documentCount += buffer.documentCount;
    }
    if (documentCount * estimatePostingsPerDocument(bounds.upper()) <= MAX_INLINE_POSTING_COUNT) {
      searchBuffers(index.parts.buffers);
      return searchSegments(index);
    }
    CompletableFuture<CompletableFuture<List<SegmentHits>>> bufferSearch =
        index.readLocked(
            () -> {
              List<PostingBuffer> buffers = List.copyOf(index.parts.buffers);
              CompletableFuture<List<SegmentHits>> segmentSearch = searchSegments(index);
              return loop.offload(
                  () -> {
                    searchBuffers(buffers);
                    return segmentSearch;
                  });
            });
    return bufferSearch.thenCompose(Function.identity());
  }

  private static int estimatePostingsPerDocument(Query query) {
    return switch (query) {
      case TermQuery term -> term.isPrefix ? POSTINGS_PER_PREFIX : 1;
      case Query.All _, Query.Phrase _ -> 1;
      case Query.Not(Query clause) -> estimatePostingsPerDocument(clause);
      case Query.And(List<Query> clauses) -> estimatePostingsPerDocument(new Query.Or(clauses));
      case Query.Or(List<Query> clauses) ->
          clauses.stream().mapToInt(TextSearch::estimatePostingsPerDocument).sum();
    };
  }

  private void searchBuffers(List<PostingBuffer> buffers) {
    for (PostingBuffer buffer : buffers) {
      if (buffer instanceof WordBuffer words) {
        searchBuffer(words);
      } else {
        candidates.addAll(
            groupCandidates(
                DocumentSet.wrapBitmap(buffer.liveBits),
                buffer,
                number -> buffer.listShards()[number]));
      }
    }
  }

  private CompletableFuture<List<SegmentHits>> searchSegments(SegmentIndex index) {
    DocumentKey afterKey = request.afterKey();
    List<int[]> firstNumbers = new ArrayList<>(index.parts.segments.size());
    for (Segment segment : index.parts.segments) {
      firstNumbers.add(
          afterKey == null ? segment.sectionStarts : findFirstNumbers(index, segment, afterKey));
    }
    return index.readSegments(
        (segmentIndex, segment, liveBits, reader) ->
            searchSegment(segment, liveBits, firstNumbers.get(segmentIndex), reader));
  }

  /** Adds the results of {@link #searchParts}, while their ordinals are still valid. */
  void addSegmentHits(List<SegmentHits> segmentHits) {
    for (SegmentHits next : segmentHits) {
      next.sections().forEach(section -> countHits(section.shard(), section.hitCount()));
      candidates.addAll(next.candidates());
    }
    for (SegmentHits next : segmentHits) {
      for (SectionHits section : next.sections()) {
        IndexMember member = Objects.requireNonNull(members[section.shard()]);
        int limit = member.isClosed ? 0 : getLimit(member.shard, totalCount);
        ShardHits shardHits = getHits(member.shard);
        for (int index = 0; index < Math.min(limit, section.ordinals().length); index++) {
          if (!shardHits.offerKey(member.copy.getKey(section.ordinals()[index]), limit)) {
            break;
          }
        }
      }
    }
  }

  /** Returns the documents whose content must decide whether they match. */
  List<Candidates> getCandidates() {
    return candidates;
  }

  /** Adds a candidate whose content matches. */
  void addVerifiedHit(DocumentKey key, int shard) {
    countHits(shard, 1);
    int limit = getLimit(shard, totalCount);
    DocumentKey afterKey = request.afterKey();
    if (limit > 0 && (afterKey == null || key.compareTo(afterKey) > 0)) {
      getHits(shard).offerKey(key, limit);
    }
  }

  SearchResult createResult(int shard) {
    ShardHits shardHits = hits[shard];
    if (shardHits == null) {
      return new SearchResult(0, List.of(), updateSequences[shard]);
    }
    List<DocumentKey> keys = new ArrayList<>(shardHits.lowestKeys);
    Collections.sort(keys);
    return new SearchResult(
        shardHits.hitCount,
        keys.subList(0, Math.min(keys.size(), getLimit(shard, totalCount))),
        updateSequences[shard]);
  }

  private void searchBuffer(WordBuffer buffer) {
    char[] shards = buffer.listShards();
    QueryEvaluator<RuntimeException> evaluator =
        new QueryEvaluator<>(
            buffer.documentCount,
            number -> Bitmaps.isSet(buffer.liveBits, number) && isSearched(shards[number]),
            buffer::findDocuments);
    if (!bounds.isExact()) {
      DocumentSet numbers = evaluator.evaluateQuery(bounds.createCandidateQuery());
      candidates.addAll(
          groupCandidates(numbers.retainLive(buffer.liveBits), buffer, number -> shards[number]));
    }
    DocumentSet matches = evaluator.evaluateQuery(bounds.lower()).retainLive(buffer.liveBits);
    if (matches.isKnownEmpty()) {
      return;
    }
    int[] numbers = matches.listRange(0, buffer.documentCount, Integer.MAX_VALUE);
    int[] counts = new int[members.length + 1];
    for (int number : numbers) {
      counts[Math.min(shards[number], members.length)]++;
    }
    for (int shard = 0; shard < members.length; shard++) {
      if (counts[shard] > 0 && isSearched(shard)) {
        countHits(shard, counts[shard]);
      }
    }
    int[] limits = new int[members.length + 1];
    for (int shard = 0; shard < members.length; shard++) {
      limits[shard] = counts[shard] > 0 && isSearched(shard) ? getLimit(shard, totalCount) : 0;
    }
    DocumentKey afterKey = request.afterKey();
    for (int number : numbers) {
      int limit = limits[Math.min(shards[number], members.length)];
      if (limit > 0) {
        ShardHits shardHits = getHits(shards[number]);
        if (Long.compareUnsigned(buffer.getHighKey(number), shardHits.maxHighKey) <= 0) {
          DocumentKey key = buffer.getKey(number);
          if (afterKey == null || key.compareTo(afterKey) > 0) {
            shardHits.offerKey(key, limit);
          }
        }
      }
    }
  }

  /** It may run on another thread, so it uses no mutable field. */
  private SegmentHits searchSegment(
      Segment segment, long[] liveBits, int[] firstNumbers, RegionReader reader)
      throws IOException {
    QueryEvaluator<IOException> evaluator =
        new QueryEvaluator<>(
            segment.documentCount,
            number -> Bitmaps.isSet(liveBits, number),
            (term, relevant) -> segment.findDocuments(term, relevant, reader));
    DocumentSet matches = evaluator.evaluateQuery(bounds.lower()).retainLive(liveBits);
    return new SegmentHits(
        listSectionHits(segment, matches, firstNumbers),
        bounds.isExact()
            ? List.of()
            : groupCandidates(
                evaluator.evaluateQuery(bounds.createCandidateQuery()).retainLive(liveBits),
                segment,
                segment::getShard));
  }

  private List<Candidates> groupCandidates(
      DocumentSet numbers, IndexPart part, IntUnaryOperator getShard) {
    Int2ObjectMap<RoaringBitmap> ordinalsByShard = new Int2ObjectOpenHashMap<>();
    numbers.forEachMember(
        number -> {
          int shard = getShard.applyAsInt(number);
          if (isSearched(shard)) {
            ordinalsByShard
                .computeIfAbsent(shard, _ -> new RoaringBitmap())
                .add(part.ordinals[number]);
          }
        });
    List<Candidates> result = new ArrayList<>();
    ordinalsByShard.forEach(
        (shard, ordinals) ->
            result.add(
                new Candidates(Objects.requireNonNull(members[shard]), ordinals.getIntIterator())));
    return result;
  }

  private List<SectionHits> listSectionHits(
      Segment segment, DocumentSet matches, int[] firstNumbers) {
    if (matches.isKnownEmpty()) {
      return List.of();
    }
    List<SectionHits> results = new ArrayList<>();
    int[] starts = segment.sectionStarts;
    long segmentCount = 0;
    int[] counts = matches.countRanges(starts);
    for (int section = 0; section < counts.length; section++) {
      int shard = segment.sectionShards[section];
      int count = counts[section];
      if (count > 0 && isSearched(shard)) {
        segmentCount += count;
        int limit = getLimit(shard, segmentCount);
        int[] ordinals =
            limit == 0
                ? NO_ORDINALS
                : matches.listRange(firstNumbers[section], starts[section + 1], limit);
        for (int index = 0; index < ordinals.length; index++) {
          ordinals[index] = segment.ordinals[ordinals[index]];
        }
        results.add(new SectionHits(shard, count, ordinals));
      }
    }
    return results;
  }

  /** Returns, for each section, the number of its first document after {@code afterKey}. */
  private int[] findFirstNumbers(SegmentIndex index, Segment segment, DocumentKey afterKey) {
    int[] firstNumbers = new int[segment.sections.size()];
    for (int position = 0; position < firstNumbers.length; position++) {
      Section section = segment.sections.get(position);
      IndexMember member = isSearched(section.shard()) ? index.parts.findMember(section) : null;
      int low = section.start();
      int high = section.end();
      while (member != null && !member.isClosed && low < high) {
        int middle = (low + high) >>> 1;
        if (member.copy.getKey(segment.ordinals[middle]).compareTo(afterKey) <= 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      firstNumbers[position] = low;
    }
    return firstNumbers;
  }

  private boolean isSearched(int shard) {
    return shard < members.length && members[shard] != null;
  }

  /**
   * Returns the hit limit of {@code shard}, if all shards have at least {@code knownCount} hits.
   */
  private int getLimit(int shard, long knownCount) {
    return request.hitLimits().getHitLimit(shard, knownCount);
  }

  private void countHits(int shard, int hitCount) {
    getHits(shard).hitCount += hitCount;
    totalCount += hitCount;
  }

  private ShardHits getHits(int shard) {
    ShardHits shardHits = hits[shard];
    if (shardHits == null) {
      shardHits = new ShardHits();
      hits[shard] = shardHits;
    }
    return shardHits;
  }
}
