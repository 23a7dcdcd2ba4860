package io.purgedb.index.search;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.postings.DocumentSet;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.PostingCursor;
import io.purgedb.index.postings.PostingSink;
import io.purgedb.index.segment.SegmentReader;
import io.purgedb.model.DocumentKey;
import it.unimi.dsi.fastutil.ints.IntArrays;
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

  /**
   * What the count has found out about the possible matches of a part.
   *
   * @param documents a superset of the matches
   * @param verified the matches below {@code verifiedEnd} that are not {@code certain}
   */
  private record CountedPart(
      PartMatches part,
      DocumentSet documents,
      DocumentSet certain,
      DocumentSet verified,
      int verifiedEnd) {
    /** Returns whether a member of {@link #documents} matches. */
    boolean matchesDocument(int number) throws IOException {
      if (documents.getSize() == certain.getSize() || certain.contains(number)) {
        return true;
      }
      return number < verifiedEnd ? verified.contains(number) : part.verifyMatch(number);
    }
  }

  /** Fewer documents are scored without a {@link CompetitiveScan}. */
  private static final int MIN_SCANNED_COUNT = 32;

  /** A {@link CompetitiveScan} passes over this many documents in the time of one score. */
  private static final int SCANNED_COUNT_PER_SCORE = 16;

  /** Up to this many times the count limit, verifying all documents is cheap enough. */
  private static final int VERIFICATIONS_PER_COUNTED_MATCH = 8;

  /**
   * From this many times the count limit, the other shards reach their limits too, so a lower bound
   * causes no second round.
   */
  private static final int MIN_SURPLUS_FACTOR = 3;

  /** A verification, which may decode a page of each word, costs as much as this many scores. */
  private static final int SCORES_PER_VERIFICATION = 10;

  private final SearchRequest request;
  private final SortOrder order;
  private final List<PartMatches> parts;
  private final ScoreWeights.Statistics statistics;
  private final ScoreWeights weights;
  private final FacetCounts facets;
  private final long countLimit;

  /** Whether the count may continue beyond {@link #countLimit}. */
  private final boolean isCountCheap;

  /** The possible matches that the count has yet to verify. */
  private long uncertainCount;

  private long verificationCount;
  private long verifiedMatchCount;
  private final int[] frequencies;
  private final int[] clausesByRarity;

  /** For each scored clause, whether every match has it. */
  private final boolean[] isRequired;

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
    List<Query> clauses = request.listScoredClauses();
    isRequired = new boolean[frequencies.length];
    markRequired(request.query(), clauses);
    long possibleCount = 0;
    for (PartMatches part : parts) {
      matchCount += part.getCertainMatches().getSize();
      possibleCount += part.getPossibleMatches().getSize();
    }

    weights =
        Objects.requireNonNullElseGet(request.weights(), () -> statistics.computeWeights(clauses));
    facets = request.facets().createCounts();
    long requestedLimit = (long) request.countLimitPerShard() * shardCount;
    uncertainCount = possibleCount - matchCount;
    isCountCheap = uncertainCount <= VERIFICATIONS_PER_COUNTED_MATCH * requestedLimit;
    countLimit = Math.max(request.limit(), requestedLimit);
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

  private void markRequired(Query query, List<Query> clauses) {
    if (query instanceof Query.And(List<Query> operands)) {
      operands.forEach(operand -> markRequired(operand, clauses));
    } else if (clauses.contains(query)) {
      isRequired[clauses.indexOf(query)] = true;
    }
  }

  private static SortOrder.Position createPosition(
      double score, byte[] @Nullable [] values, char keyPrefix) {
    return new SortOrder.Position(score, values, new DocumentKey((long) keyPrefix << 48, 0));
  }

  /** Returns the cost of {@link #collectHits} for each word of the query, in scored documents. */
  long estimateCost() {
    long possibleCount = 0;
    for (PartMatches part : parts) {
      possibleCount += part.getPossibleMatches().getSize();
    }
    long scoreCount = needsVisits() ? possibleCount : 0;
    if (skipsDocuments() && request.facets().isEmpty()) {
      // A single list is scored in about one page for each hit.
      boolean skipsPages = frequencies.length == 1 && !request.mayTakeLong();
      long scannedCount =
          skipsPages
              ? Math.min(possibleCount, 4L * request.limit() * PostingSink.PAGE_LENGTH)
              : possibleCount;
      scoreCount =
          request.after() != null
              ? possibleCount
              : Math.min(
                  possibleCount, scannedCount / SCANNED_COUNT_PER_SCORE + 8L * request.limit());
    }
    return scoreCount
        + SCORES_PER_VERIFICATION
            * Math.min(uncertainCount, VERIFICATIONS_PER_COUNTED_MATCH * countLimit);
  }

  private boolean needsVisits() {
    return request.limit() > 0 || !request.facets().isEmpty();
  }

  private boolean skipsDocuments() {
    return isScoreOrder && request.limit() > 0;
  }

  HitCollector collectHits() throws IOException {
    List<CountedPart> countedParts = new ArrayList<>(parts.size());
    long documentCount = 0;
    for (PartMatches part : parts) {
      CountedPart counted = countMatches(part);
      if (!counted.documents.isEmpty() && !request.facets().isEmpty()) {
        countFacets(counted);
      }
      if (!counted.documents.isEmpty() && request.limit() > 0) {
        countedParts.add(counted);
        documentCount += counted.documents.getSize();
      }
    }
    if (skipsDocuments() && documentCount >= MIN_SCANNED_COUNT) {
      scanCompetitive(countedParts);
    } else {
      for (CountedPart counted : countedParts) {
        visitPart(counted);
      }
    }
    truncateCandidates();
    return this;
  }

  /** Verifies the possible matches of {@code part} in ascending order, up to the count limit. */
  private CountedPart countMatches(PartMatches part) throws IOException {
    DocumentSet possible = part.getPossibleMatches();
    DocumentSet certain = part.getCertainMatches();
    if (possible.getSize() == certain.getSize() || mayStopCounting()) {
      isCountExact &= possible.getSize() == certain.getSize();
      return new CountedPart(part, possible, certain, DocumentSet.EMPTY, 0);
    }
    DocumentSet uncertain = possible.subtract(certain);
    DocumentSet.Builder verified = possible.createBuilder();
    int[] numbers = new int[Math.min(uncertain.getSize(), PostingSink.PAGE_LENGTH)];
    for (int start = 0, count;
        (count = uncertain.listMembers(start, PostingCursor.END, numbers)) > 0;
        start = numbers[count - 1] + 1) {
      for (int index = 0; index < count; index++) {
        if (mayStopCounting()) {
          isCountExact = false;
          return new CountedPart(part, possible, certain, verified.build(), numbers[index]);
        }
        part.seekDocument(numbers[index]);
        uncertainCount--;
        verificationCount++;
        if (part.verifyMatch(numbers[index])) {
          verified.addNumber(numbers[index]);
          verifiedMatchCount++;
          matchCount++;
        }
      }
    }
    DocumentSet matches = DocumentSet.uniteAll(List.of(certain, verified.build()));
    return new CountedPart(part, matches, matches, DocumentSet.EMPTY, 0);
  }

  private boolean mayStopCounting() {
    if (matchCount < countLimit || !isCountCheap) {
      return matchCount >= countLimit;
    }
    long expectedCount = matchCount + uncertainCount * verifiedMatchCount / (verificationCount + 1);
    return uncertainCount > countLimit && expectedCount >= MIN_SURPLUS_FACTOR * countLimit;
  }

  private void scanCompetitive(List<CountedPart> countedParts) throws IOException {
    int leadClause = frequencies.length == 0 ? -1 : clausesByRarity[0];
    for (int index = clausesByRarity.length - 1; index >= 0; index--) {
      leadClause = isRequired[clausesByRarity[index]] ? clausesByRarity[index] : leadClause;
    }
    boolean isLeadRequired = leadClause >= 0 && isRequired[leadClause];
    List<RankedPart> rankedParts = new ArrayList<>(countedParts.size());
    for (CountedPart counted : countedParts) {
      rankedParts.add(
          new RankedPart(
              counted.part,
              counted.documents,
              counted.documents.getSize() > counted.certain.getSize(),
              new ScoredLists(counted.part, weights, leadClause, isLeadRequired),
              number -> visitDocument(counted, number)));
    }
    CandidateBatch batch =
        new CandidateBatch(weights.averageLength(), request.limit(), () -> threshold);
    new CompetitiveScan(rankedParts, batch, request.limit()).scanParts();
  }

  private void visitPart(CountedPart counted) throws IOException {
    PartMatches part = counted.part;
    SegmentReader segment = part.findSegmentReader();
    if (!order.startsWithField()) {
      counted.documents.visitMembers(number -> visitDocument(counted, number));
    } else if (segment != null && counted.documents.getSize() == counted.certain.getSize()) {
      new SortedScan(segment, order, part.keyPrefixes, request.limit())
          .selectCandidates(counted.documents, afterPrefix, threshold)
          .visitMembers(number -> visitDocument(counted, number));
    } else {
      visitRows(counted);
    }
  }

  /** Values such as times rise with the arrival, so a descending order starts at the end. */
  private void visitRows(CountedPart counted) throws IOException {
    int[] numbers = new int[counted.documents.getSize()];
    counted.documents.listMembers(0, PostingCursor.END, numbers);
    if (order.keys().getFirst().isDescending()) {
      IntArrays.reverse(numbers);
    }
    for (int number : numbers) {
      if (threshold == null || !order.followsPosition(counted.part.seekValues(number), threshold)) {
        visitDocument(counted, number);
      }
    }
  }

  /** With facets there is no count limit, so all documents of {@code counted} match. */
  private void countFacets(CountedPart counted) throws IOException {
    SegmentReader segment = counted.part.findSegmentReader();
    if (segment != null) {
      facets.addSegment(request.facets(), segment, counted.documents);
    } else {
      RowCounter counter = new RowCounter(facets, request.facets(), -1, -1);
      counted.documents.visitMembers(number -> counter.addRow(counted.part.seekValues(number)));
    }
  }

  private void visitDocument(CountedPart counted, int number) throws IOException {
    counted.part.seekDocument(number);
    if (readFrequencies(counted.part, number) && counted.matchesDocument(number)) {
      offerMatch(counted.part, number);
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
      if (!isRequired[clause] && matches.needsPositions() && !matches.matchesDocument(number)) {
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
    if (candidates.size() >= maxCandidateCount) {
      truncateCandidates();
    }
  }

  private void truncateCandidates() {
    if (candidates.size() < request.limit() || candidates.isEmpty()) {
      return;
    }
    candidates.sort((first, second) -> order.compare(first.hit.position(), second.hit.position()));
    SortOrder.Position last = candidates.get(request.limit() - 1).hit.position();
    while (order.compare(candidates.getLast().hit.position(), last) > 0) {
      candidates.removeLast();
    }
    threshold = last;
    maxCandidateCount = candidates.size() + candidates.size() / 8L + 1;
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
