package io.purgedb.index.search;

import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.model.DocumentKey;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The second phase of a search: it counts the matches of some parts, and keeps the first ones.
 *
 * <p>A score needs no positions, so once counting has stopped it verifies only the documents that
 * would be among the first. It knows only the prefix of each document key, and keeps all documents
 * whose rank the rest of the key decides.
 */
final class HitCollector {
  /** Returns the key of a live document. */
  @FunctionalInterface
  interface KeyLookup {
    DocumentKey getKey(int shard, int ordinal);
  }

  /** The key of {@code hit} is only a prefix. */
  private record Candidate(SearchResult.Hit hit, IndexPart part, int number) {}

  /** Up to this many times the count limit, verifying all documents is cheap enough. */
  private static final int VERIFICATIONS_PER_COUNTED_MATCH = 8;

  /** A verification, which may decode a page of each word, costs as much as this many scores. */
  private static final int SCORES_PER_VERIFICATION = 10;

  private final SearchRequest request;
  private final SortOrder order;
  private final List<PartMatches> parts;
  private final ScoreWeights.Statistics statistics;
  private final ScoreWeights weights;
  private final FacetCounts facets;
  private final long countLimit;
  private final int[] frequencies;
  private final int[] clausesByRarity;
  private final byte[] @Nullable [] noValues;
  private final boolean usesValues;

  /** Whether the order is by descending score, which is constant if the order has no key. */
  private final boolean isScoreOrder;

  private final SortOrder.@Nullable Position afterPrefix;

  /** The documents that may precede the start position, so that they do not count as hits yet. */
  private final List<Candidate> startCandidates = new ArrayList<>();

  private final List<Candidate> candidates = new ArrayList<>();
  private long maxCandidateCount;

  /** At least as many candidates as the limit precede or equal it. */
  private SortOrder.@Nullable Position threshold;

  private long matchCount;
  private boolean isCountExact = true;

  HitCollector(
      SearchRequest request,
      List<PartMatches> parts,
      ScoreWeights.Statistics statistics,
      int shardCount) {
    this.statistics = statistics;
    this.request = request;
    this.order = request.order();
    this.parts = parts;
    frequencies = new int[statistics.documentFrequencies().length];
    clausesByRarity = new int[frequencies.length];
    Arrays.setAll(clausesByRarity, clause -> clause);
    LongArrays.quickSortIndirect(clausesByRarity, statistics.documentFrequencies());
    long possibleCount = 0;
    for (PartMatches part : parts) {

      matchCount += part.getCertainMatches().getSize();
      possibleCount += part.getPossibleMatches().getSize();
    }

    weights = Objects.requireNonNullElseGet(request.weights(), statistics::computeWeights);
    facets = request.facets().createCounts();
    long requestedLimit = (long) request.countLimitPerShard() * shardCount;
    boolean isCheap =
        possibleCount - matchCount <= VERIFICATIONS_PER_COUNTED_MATCH * requestedLimit;
    countLimit = isCheap ? Long.MAX_VALUE : Math.max(request.limit(), requestedLimit);
    noValues = new byte[order.keys().size()][];
    usesValues = order.usesValues();
    isScoreOrder = order.equals(SortOrder.RELEVANCE) || order.keys().isEmpty();
    SortOrder.Position after = request.after();
    afterPrefix =
        after == null
            ? null
            : createPosition(
                after.score(), after.values(), (char) (after.documentKey().high() >>> 48));
    maxCandidateCount = request.limit();
  }

  private static SortOrder.Position createPosition(
      double score, byte[] @Nullable [] values, char keyPrefix) {
    return new SortOrder.Position(score, values, new DocumentKey((long) keyPrefix << 48, 0));
  }

  /** Returns the cost of {@link #collectHits} for each word of the query, in scored documents. */
  long estimateCost() {
    long cost = 0;
    for (PartMatches part : parts) {
      long possibleCount = part.getPossibleMatches().getSize();
      cost += needsVisit(part) ? possibleCount : 0;
      cost += SCORES_PER_VERIFICATION * (possibleCount - part.getCertainMatches().getSize());
    }
    return cost;
  }

  private boolean needsVisit(PartMatches part) {
    return request.limit() > 0 || !request.facets().isEmpty() || !isExact(part);
  }

  private static boolean isExact(PartMatches part) {
    return part.getPossibleMatches().getSize() == part.getCertainMatches().getSize();
  }

  HitCollector collectHits() throws IOException {
    for (PartMatches part : parts) {
      if (needsVisit(part) && !part.getPossibleMatches().isEmpty()) {
        visitPart(part);
      }
    }
    truncateCandidates();
    return this;
  }

  private void visitPart(PartMatches part) throws IOException {
    DocumentSet certain = part.getCertainMatches();
    boolean isExact = isExact(part);
    ScoreFilter filter =
        isScoreOrder && request.limit() > 0 && request.facets().isEmpty()
            ? ScoreFilter.tryCreate(part, weights)
            : null;
    part.getPossibleMatches()
        .visitWindows(
            ScoreFilter.WINDOW_LENGTH,
            (numbers, count) -> {
              int keptCount = count;
              if (filter != null && threshold != null && (isExact || !isCountExact)) {
                keptCount = filter.retainCompetitive(numbers, count, threshold);
              }
              for (int index = 0; index < keptCount; index++) {
                visitDocument(part, numbers[index], isExact || certain.contains(numbers[index]));
              }
            });
  }

  private void visitDocument(PartMatches part, int number, boolean isCertain) throws IOException {
    boolean isMatch = isCertain;
    if (!isCertain && matchCount < countLimit) {
      if (!part.verifyMatch(number)) {
        return;
      }
      matchCount++;
      isMatch = true;
    }
    isCountExact &= isMatch;
    if (!request.facets().isEmpty()) {
      facets.addDocument(request.facets(), part.seekValues(number));
    }
    if (request.limit() == 0) {
      return;
    }
    if (readFrequencies(part, number) && (isMatch || part.verifyMatch(number))) {
      offerMatch(part, number);
    }
  }

  /**
   * Lowers the bounds in {@link #frequencies}, from the shortest lists on, while the document is
   * competitive.
   */
  private boolean readFrequencies(PartMatches part, int number) throws IOException {
    Arrays.fill(frequencies, Integer.MAX_VALUE);
    for (int clause : clausesByRarity) {
      ClauseMatches matches = part.scoredMatches[clause];
      if (matches.needsPositions()) {
        frequencies[clause] = matches.readFrequencyBound(number);
        if (!isCompetitive(part, number)) {
          return false;
        }
      }
      frequencies[clause] = matches.readFrequency(number);
      if (!isCompetitive(part, number)) {
        return false;
      }
    }
    return frequencies.length > 0 || isCompetitive(part, number);
  }

  /** The score is an upper bound here, because it assumes that each phrase matches. */
  private boolean isCompetitive(PartMatches part, int number) {
    if (threshold == null || !isScoreOrder) {
      return true;
    }
    double score = weights.computeScore(part.lengthCodes[number], frequencies);
    return score > threshold.score()
        || (score == threshold.score()
            && part.keyPrefixes[number] <= threshold.documentKey().high() >>> 48);
  }

  private void offerMatch(PartMatches part, int number) throws IOException {
    for (int clause = 0; clause < frequencies.length; clause++) {
      ClauseMatches matches = part.scoredMatches[clause];
      if (matches.needsPositions() && !matches.matchesDocument(number)) {
        frequencies[clause] = 0;
      }
    }
    byte lengthCode = part.lengthCodes[number];
    SortOrder.Position position =
        createPosition(
            weights.computeScore(lengthCode, frequencies),
            usesValues ? order.readValues(part.seekValues(number)) : noValues,
            part.keyPrefixes[number]);
    int startOrder = afterPrefix == null ? 1 : order.compare(position, afterPrefix);
    if (startOrder < 0 || (threshold != null && order.compare(position, threshold) > 0)) {
      return;
    }
    SearchResult.Hit hit =
        new SearchResult.Hit(
            part.getShard.applyAsInt(number), position, lengthCode, frequencies.clone());
    (startOrder == 0 ? startCandidates : candidates).add(new Candidate(hit, part.part, number));
    if (candidates.size() > maxCandidateCount) {
      truncateCandidates();
    }
  }

  private void truncateCandidates() {
    if (candidates.size() <= request.limit()) {
      return;
    }
    candidates.sort((first, second) -> order.compare(first.hit.position(), second.hit.position()));
    SortOrder.Position last = candidates.get(request.limit() - 1).hit.position();
    while (order.compare(candidates.getLast().hit.position(), last) > 0) {
      candidates.removeLast();
    }
    threshold = last;
    maxCandidateCount = candidates.size() * 3L / 2;
  }

  /** Runs on the event loop, while the ordinals of the hits are still valid. */
  SearchResult createResult(long[] updateSequences, KeyLookup keys) {
    candidates.addAll(startCandidates);
    SortOrder.Position after = request.after();
    List<SearchResult.Hit> hits = new ArrayList<>(candidates.size());
    for (Candidate candidate : candidates) {
      SearchResult.Hit hit = candidate.hit;
      SortOrder.Position position =
          new SortOrder.Position(
              hit.position().score(),
              hit.position().values(),
              keys.getKey(hit.shard(), candidate.part.getOrdinal(candidate.number)));
      if (after == null || order.compare(position, after) > 0) {
        hits.add(new SearchResult.Hit(hit.shard(), position, hit.lengthCode(), hit.frequencies()));
      }
    }
    hits.sort((first, second) -> order.compare(first.position(), second.position()));
    return new SearchResult(
        updateSequences,
        matchCount,
        isCountExact,
        statistics,
        weights,
        hits.subList(0, Math.min(hits.size(), request.limit())),
        facets);
  }
}
