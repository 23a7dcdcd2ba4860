package io.purgedb.index.search;

import io.purgedb.index.analysis.PartReader;
import io.purgedb.index.analysis.Query;
import io.purgedb.index.analysis.TermQuery;
import io.purgedb.index.analysis.TextAnalyzer;
import io.purgedb.index.buffer.DocumentBuffer;
import io.purgedb.index.buffer.PostingBuffer;
import io.purgedb.index.buffer.WordBuffer;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.RegionReader;
import io.purgedb.index.segment.Segment;
import io.purgedb.index.segment.SegmentIndex;
import io.purgedb.index.segment.SegmentReader;
import io.purgedb.model.Document;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.QueryTicket;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link SearchRequest} for some members of one index. Each step runs on the
 * event loop if it is short and its files are cached, and otherwise on another thread.
 */
public final class TextSearch {
  /** The postings of the buffers that one event loop task may read. */
  private static final int MAX_INLINE_POSTING_COUNT = 500_000;

  /** Adding a token to the postings of a buffer costs as much as reading this many. */
  private static final int POSTINGS_PER_TOKEN = 10;

  /** This many exact words are taken to read one posting for each document. */
  private static final int WORDS_PER_POSTING = 2;

  /** A prefix or a fuzzy term is taken to read this many postings for each document. */
  private static final int POSTINGS_PER_EXPANSION = 500;

  /** The documents, times the words of the query, that one event loop task may rank. */
  private static final int MAX_INLINE_VISIT_COUNT = 20_000;

  /** The posting lists that a search keeps in memory between its passes. */
  private static final int MAX_RETAINED_BYTES = 3 << 20;

  private final SearchRequest request;
  private final List<Query> scoredClauses;
  private final List<TermQuery> words;
  private final SegmentIndex index;
  private final EventLoop loop;
  private final List<IndexMember> members;
  private final QueryTicket ticket;
  private final long[] updateSequences;

  /** The number and the total length of the members' documents, unless a partition is searched. */
  private long documentCount;

  private long totalLength;

  /** Is set if the thread that found the matches has also ranked them. */
  private @Nullable HitCollector offloadedCollector;

  TextSearch(
      SearchRequest request,
      SegmentIndex index,
      EventLoop loop,
      List<IndexMember> members,
      QueryTicket ticket) {
    this.ticket = ticket;
    this.request = request;
    this.scoredClauses = request.listScoredClauses();
    this.words = request.query().listWords();
    this.index = index;
    this.loop = loop;
    this.members = members;
    int endShard = 0;
    for (IndexMember member : members) {
      endShard = Math.max(endShard, member.shard + 1);
    }
    updateSequences = new long[endShard];
    Arrays.fill(updateSequences, -1);
  }

  /** Returns {@code document} as a hit of {@code query} in {@code order}, or null. */
  public static SearchResult.@Nullable Hit matchDocument(
      TextAnalyzer analyzer, Query query, SortOrder order, Document document) {
    if (!analyzer.includesDocument(document)) {
      return null;
    }
    SearchRequest request =
        new SearchRequest(
            0,
            query,
            null,
            order,
            null,
            1,
            null,
            FacetCounts.Request.NONE,
            SearchRequest.NO_COUNT_LIMIT);
    // The key is secret, so no client can choose words whose hashes collide.
    WordBuffer buffer =
        WordBuffer.analyzeDocuments(analyzer, List.of(document), query, document.key().low());
    SearchScope scope = new SearchScope(buffer, DocumentSet.wrapBitmap(new long[] {1}, 1, 1), null);
    List<Query> clauses = request.listScoredClauses();
    try {
      PartMatches matches = new PartMatches(request, clauses, buffer, buffer.openReader(), scope);
      List<SearchResult.Hit> hits =
          new HitCollector(
                  request,
                  List.of(matches),
                  new ScoreWeights.Statistics(0, 0, new long[clauses.size()]),
                  1)
              .collectHits()
              .createResult(new long[0], (_, _) -> document.key())
              .hits();
      return hits.isEmpty() ? null : hits.getFirst();
    } catch (IOException exception) {
      throw new IllegalStateException("a buffer reads no file", exception);
    }
  }

  /** Searches one state of the parts: the present one, or that after the queued changes. */
  CompletableFuture<HitCollector> start() {
    return findMatches()
        .thenCompose(
            parts ->
                offloadedCollector != null
                    ? CompletableFuture.completedFuture(offloadedCollector)
                    : collectHits(parts));
  }

  private CompletableFuture<List<PartMatches>> findMatches() {
    return estimateBufferPostings() <= MAX_INLINE_POSTING_COUNT
        ? startInline()
        : index.readLocked(this::startOffloaded).thenCompose(Function.identity());
  }

  private CompletableFuture<List<PartMatches>> startInline() {
    IntPredicate isSearched = recordMembers();
    return addSegments(
        CompletableFuture.completedFuture(searchBuffers(index.parts.buffers, isSearched)),
        isSearched);
  }

  /** The outer future completes once the buffers may change again. */
  private CompletableFuture<CompletableFuture<List<PartMatches>>> startOffloaded() {
    // An earlier search may have inverted the buffers meanwhile.
    if (estimateBufferPostings() <= MAX_INLINE_POSTING_COUNT) {
      return CompletableFuture.completedFuture(
          CompletableFuture.completedFuture(null).thenComposeAsync(_ -> findMatches(), loop));
    }
    List<PostingBuffer> buffers = List.copyOf(index.parts.buffers);
    IntPredicate isSearched = recordMembers();
    CompletableFuture<List<PartMatches>> bufferParts =
        loop.offload(() -> searchBuffers(buffers, isSearched));
    CompletableFuture<List<PartMatches>> parts = addSegments(bufferParts, isSearched);
    return bufferParts.thenApply(_ -> parts);
  }

  /** Records the state of the members, and returns the test of a shard if one is needed. */
  private @Nullable IntPredicate recordMembers() {
    boolean isGlobal = request.partition() == null;
    for (IndexMember member : members) {
      updateSequences[member.shard] = member.position.updateSequence();
      documentCount += isGlobal ? member.locations.getCount() : 0;
      totalLength += isGlobal ? member.liveLength : 0;
    }
    return isGlobal && members.size() != index.parts.getMemberCount()
        ? shard -> shard < updateSequences.length && updateSequences[shard] >= 0
        : null;
  }

  private long estimateBufferPostings() {
    long expansionCount = 0;
    for (TermQuery word : words) {
      expansionCount += word.isExact() ? 0 : 1;
    }
    long postingsPerDocument =
        1 + words.size() / WORDS_PER_POSTING + POSTINGS_PER_EXPANSION * expansionCount;
    long count = 0;
    for (PostingBuffer buffer : index.parts.buffers) {
      count +=
          buffer instanceof WordBuffer wordBuffer
              ? postingsPerDocument * buffer.documentCount
                  + (long) POSTINGS_PER_TOKEN * wordBuffer.getPendingTokenCount()
              : Integer.MAX_VALUE;
    }
    return count;
  }

  private List<PartMatches> searchBuffers(
      List<PostingBuffer> buffers, @Nullable IntPredicate isSearched) {
    List<PartMatches> parts = new ArrayList<>();
    for (PostingBuffer buffer : buffers) {
      PartReader reader =
          buffer instanceof DocumentBuffer documents
              ? documents.openReader(request.query())
              : ((WordBuffer) buffer).openReader();
      DocumentSet live =
          DocumentSet.wrapBitmap(buffer.liveBits, buffer.documentCount, buffer.liveCount);
      try {
        parts.add(
            new PartMatches(
                request, scoredClauses, buffer, reader, new SearchScope(buffer, live, isSearched)));
      } catch (IOException exception) {
        throw new IllegalStateException("a buffer reads no file", exception);
      }
    }
    return parts;
  }

  private CompletableFuture<List<PartMatches>> addSegments(
      CompletableFuture<List<PartMatches>> bufferParts, @Nullable IntPredicate isSearched) {
    List<Segment> segments = index.parts.segments;
    int[] liveCounts = new int[segments.size()];

    Arrays.setAll(liveCounts, position -> segments.get(position).liveCount);
    if (request.partition() == null) {
      index.limitInlineReadsIfLarge();
    }
    List<PartMatches> finishedParts =
        bufferParts.state() == Future.State.SUCCESS ? bufferParts.resultNow() : null;

    return index
        .readSegments(
            (position, segment, liveBits, reader) -> {
              // On the loop, an exception would release the lock of buffers that another thread
              // reads.
              if (reader.equals(RegionReader.BLOCKING)) {
                ticket.checkNotCancelled();
              }
              return new PartMatches(
                  request,
                  scoredClauses,
                  segment,
                  new SegmentReader(segment, reader, MAX_RETAINED_BYTES / liveCounts.length),
                  new SearchScope(
                      segment,
                      DocumentSet.wrapBitmap(liveBits, segment.documentCount, liveCounts[position]),
                      isSearched));
            },
            segmentParts -> {
              if (finishedParts != null) {
                List<PartMatches> parts = new ArrayList<>(segmentParts);
                parts.addAll(finishedParts);
                offloadedCollector = collectHitsBlocking(parts, sumStatistics(parts));
              }
            })
        .thenCombine(
            bufferParts,
            (parts, otherParts) -> {
              parts.addAll(otherParts);
              return parts;
            });
  }

  private CompletableFuture<HitCollector> collectHits(List<PartMatches> parts) {
    ticket.checkNotCancelled();
    ScoreWeights.Statistics statistics = sumStatistics(parts);
    HitCollector inlineCollector = new HitCollector(request, parts, statistics, members.size());
    boolean isShort =
        inlineCollector.estimateCost() * Math.max(1, words.size()) <= MAX_INLINE_VISIT_COUNT
            && parts.stream().noneMatch(PartMatches::mayBlock);
    return index.continueRead(
        isShort ? inlineCollector::collectHits : null,
        () -> collectHitsBlocking(parts, statistics));
  }

  private HitCollector collectHitsBlocking(
      List<PartMatches> parts, ScoreWeights.Statistics statistics) throws IOException {
    ticket.checkNotCancelled();
    parts.forEach(PartMatches::restartBlocking);
    return new HitCollector(request, parts, statistics, members.size()).collectHits();
  }

  private ScoreWeights.Statistics sumStatistics(List<PartMatches> parts) {
    long[] documentFrequencies = new long[scoredClauses.size()];
    long searchedCount = documentCount;
    long searchedLength = totalLength;
    for (PartMatches part : parts) {
      searchedCount += part.partitionCount;
      searchedLength += part.partitionLength;
      for (int clause = 0; clause < documentFrequencies.length; clause++) {
        documentFrequencies[clause] += part.scoredMatches[clause].documentFrequency;
      }
    }
    return new ScoreWeights.Statistics(searchedCount, searchedLength, documentFrequencies);
  }

  /** Runs while the ordinals of the hits are still valid. */
  SearchResult createResult(HitCollector collector) {
    @Nullable IndexMember[] membersByShard = new IndexMember[updateSequences.length];
    members.forEach(member -> membersByShard[member.shard] = member);
    return collector.createResult(
        updateSequences,
        (shard, ordinal) -> Objects.requireNonNull(membersByShard[shard]).copy.getKey(ordinal));
  }
}
