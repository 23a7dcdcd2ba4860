package io.purgedb.coordinator.find;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.changes.ChangeWatcher;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.coordinator.fanout.ShardRouter;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import io.purgedb.selector.Aggregation;
import io.purgedb.shard.AggregateEvaluator;
import io.purgedb.shard.Bookmark;
import io.purgedb.shard.ChangeFilter;
import io.purgedb.shard.ChangeToken;
import io.purgedb.shard.FindEvaluator;
import io.purgedb.shard.FindEvaluator.Match;
import io.purgedb.shard.FindEvaluator.Page;
import io.purgedb.shard.IdRanges;
import io.purgedb.shard.ScannedRanges;
import io.purgedb.shard.ShardPosition;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ShardQuery.Answer;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the results of a {@link FindRequest} in index order. Each batch follows a new barrier, and
 * no document is returned without a read or a check in that batch. A caller has at most one read
 * pending.
 *
 * <p>An update can move an entry of a JSON index across the cursor. So the reader remembers the
 * keys of its matches, and after the scan an unsorted query appends the other matches that have
 * changed since its first page. A sorted query cannot append them. Unless one snapshot answers it,
 * it defers its rows until it knows those changes, and then reads the changed ones again. If they
 * exceed one batch, it streams them in a second scan. That returns a document whose entry has moved
 * in the state of the first scan, from {@link SpooledRows}, and fails at its end if it has still
 * missed one.
 */
public final class FindReader {
  private static final int MAX_PAGE_SIZE = 4096;
  private static final int MAX_PAGE_RANGE_COUNT = 64;
  private static final int PAGE_GROWTH_FACTOR = 4;

  /** The first scan of a streamed result exceeds the limit by this fraction, for removed rows. */
  private static final int LIMIT_MARGIN_DIVISOR = 4;

  /** A sorted query reads its last skipped matches as rows, because updates can shift them. */
  private static final int MIN_SKIPPED_ROW_COUNT = 256;

  /** A {@link DocumentKey} and its slots in {@link #matchedKeys}. */
  private static final int BYTES_PER_KEY = 48;

  private final FanOut fanOut;
  private final ChangeWatcher watcher;
  private final SupersededRowFilter supersededRows;
  private final DatabaseInfo database;
  private final FindPlanner planner;
  private final boolean isSorted;

  private final long requestSkipCount;
  private final long requestLimit;
  private final @Nullable Bookmark requestStart;
  private final @Nullable Partition partition;
  private final BitSet shards;
  private final ShardPosition[] startPositions;

  private Set<DocumentKey> matchedKeys = new ObjectOpenHashSet<>();

  /** The skipped matches that are read as rows. {@link #limit} includes them. */
  private long skippedRowCount;

  private long skippedKeyCount;
  private long limit;
  private FindPlan plan;
  private List<IdRange> unscannedRanges;
  private @Nullable Bookmark bookmark;
  private long remainingSkipCount;
  private long remainingRowCount;
  private long remainingSkippedRowCount;
  private int pageSize;
  private long examinedCount;
  private boolean hasReadPage;
  private @Nullable ChangeFeed concurrentChanges;
  private @Nullable DeferredRows deferredRows;
  private boolean hasLimitMargin;
  private @Nullable ExpectedRows expectedRows;
  private @Nullable RowSpool spool;
  private @Nullable SpooledRows spooledRows;

  /** The position after the first {@link #skippedKeyCount} matches. */
  private @Nullable Bookmark resultStart;

  public FindReader(
      FanOut fanOut,
      ChangeWatcher watcher,
      SupersededRowFilter supersededRows,
      DatabaseInfo database,
      FindRequest request) {
    this.supersededRows = supersededRows;
    this.watcher = watcher;
    this.startPositions = createInitialPositions(database);
    this.fanOut = fanOut;
    this.database = database;
    this.partition = request.partition();
    this.shards =
        partition == null
            ? ShardQuery.getAllShards(database)
            : ShardQuery.getShardOf(database, partition);
    this.planner = new FindPlanner(request);
    this.isSorted = !request.sort().isEmpty();
    this.plan = planner.createPlan(database.indexes());
    this.requestStart = request.bookmark();
    this.requestSkipCount = request.skipCount();
    this.requestLimit = Math.min(request.limit(), Long.MAX_VALUE / 2);
    startQuery(isSorted && request.limit() > 0 ? MIN_SKIPPED_ROW_COUNT : 0);
  }

  /** Starts at the first entry, and will read up to {@code rowCount} skipped matches as rows. */
  private void startQuery(long rowCount) {
    skippedRowCount = Math.min(requestSkipCount, rowCount);
    skippedKeyCount = requestSkipCount - skippedRowCount;
    limit = requestLimit + skippedRowCount;
    matchedKeys.clear();
    unscannedRanges = plan.ranges();
    bookmark = requestStart;
    resultStart = requestStart;
    remainingSkipCount = skippedKeyCount;
    remainingSkippedRowCount = skippedRowCount;
    remainingRowCount = limit;
    pageSize = getMatchLimit();
    hasReadPage = false;
    hasLimitMargin = false;
    concurrentChanges = null;
    deferredRows = null;
    spooledRows = null;
  }

  /**
   * Lets a streamed, sorted result complete although its documents move. Call it before any read.
   */
  public void setSpool(RowSpool newSpool) {
    spool = newSpool;
  }

  /** The first batch replaces the plan by a full scan if its index cannot answer. */
  public FindPlan getPlan() {
    return plan;
  }

  public boolean isFinished() {
    return deferredRows == null
        && expectedRows == null
        && (remainingRowCount == 0
            || (unscannedRanges.isEmpty()
                && (concurrentChanges == null || concurrentChanges.isFinished())));
  }

  private boolean isScanFinished() {
    return remainingRowCount == 0 || unscannedRanges.isEmpty();
  }

  /** Returns the memory that the reader retains between batches. */
  public long getStateBytes() {
    long expectedCount = expectedRows == null ? 0 : expectedRows.getKeyCount();
    return (matchedKeys.size() + expectedCount) * BYTES_PER_KEY
        + (spooledRows == null ? 0 : spooledRows.getStateBytes());
  }

  /**
   * Returns whether the last batch was empty and left documents in the reader. The next must then
   * follow at once, under the same memory reservation.
   */
  public boolean retainsDocuments() {
    return deferredRows != null && deferredRows.retainsDocuments();
  }

  /** Returns the position of the last match in index order that was returned or skipped. */
  public @Nullable Bookmark getBookmark() {
    return bookmark;
  }

  public long getExaminedCount() {
    return examinedCount;
  }

  /** Returns the next documents. There may be none although the reader is not finished. */
  public CompletableFuture<List<Document>> readBatch() {
    return readNextRows()
        .thenCompose(
            documents -> {
              SpooledRows spooled = spooledRows;
              return spooled != null && deferredRows != null && spooled.needsWrite()
                  ? supersededRows
                      .recordOrders(database, shards)
                      .thenCompose(_ -> fanOut.offloadTask(spooled::writePendingRows))
                      .thenApply(_ -> documents)
                  : CompletableFuture.completedFuture(documents);
            });
  }

  private CompletableFuture<List<Document>> readNextRows() {
    if (isFinished()) {
      return CompletableFuture.completedFuture(List.of());
    }
    if (deferredRows != null && isScanFinished()) {
      return readDeferredRows(deferredRows);
    }
    if (expectedRows != null && isScanFinished()) {
      return checkStreamedRows(expectedRows);
    }
    if (concurrentChanges != null) {
      return concurrentChanges.readBatch().thenApply(this::acceptChanges);
    }
    return readPage().thenCompose(documents -> checkLastRow().thenApply(_ -> documents));
  }

  /** Reads past the last row as long as a later match could have the same truncated key. */
  private CompletableFuture<Void> checkLastRow() {
    byte[] nextEntry = unscannedRanges.isEmpty() ? null : unscannedRanges.getFirst().startId();
    return remainingRowCount == 0 && nextEntry != null && sharesTruncatedKey(nextEntry)
        ? readPage().thenCompose(_ -> checkLastRow())
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<List<Document>> readPage() {
    int rangeCount = Math.min(unscannedRanges.size(), MAX_PAGE_RANGE_COUNT);
    FindEvaluator.Parameters parameters =
        new FindEvaluator.Parameters(
            plan.getIndexId(),
            plan.getFields(),
            unscannedRanges.subList(0, rangeCount),
            plan.selector(),
            partition,
            RangeReader.computeShardPageSize(pageSize, shards.cardinality()),
            getMatchLimit());
    return fanOut
        .run(new ShardQuery<>(database, FindEvaluator.METHOD, shards, _ -> parameters))
        .thenCompose(answers -> acceptPages(answers, rangeCount))
        .exceptionallyCompose(failure -> fallBackToFullScan(failure, this::readBatch));
  }

  /** Instead of any {@link #readBatch}, returns each worker's {@link Aggregation#encodeRows}. */
  public CompletableFuture<List<byte[]>> aggregateMatches(Aggregation aggregation) {
    AggregateEvaluator.Parameters parameters =
        new AggregateEvaluator.Parameters(
            new FindEvaluator.Parameters(
                plan.getIndexId(),
                plan.getFields(),
                plan.ranges(),
                plan.selector(),
                partition,
                0,
                0),
            aggregation.encodeDefinition());
    return fanOut
        .run(new ShardQuery<>(database, AggregateEvaluator.METHOD, shards, _ -> parameters))
        .thenApply(answers -> answers.stream().map(Answer::result).toList())
        .exceptionallyCompose(
            failure -> fallBackToFullScan(failure, () -> aggregateMatches(aggregation)));
  }

  private int getMatchLimit() {
    long neededCount =
        Math.min(remainingSkipCount, MAX_PAGE_SIZE) + Math.min(remainingRowCount, MAX_PAGE_SIZE);
    return Math.clamp(neededCount, 1, MAX_PAGE_SIZE);
  }

  /** Keeps a query working while a new index for it is built, or after its index is deleted. */
  private <T> CompletableFuture<T> fallBackToFullScan(
      Throwable failure, Supplier<CompletableFuture<T>> restart) {
    if (hasReadPage
        || plan.index() == null
        || !DatabaseException.hasStatus(failure, 503)
        || ShardRouter.isOverloadError(failure)
        || !planner.canFallBack()) {
      return CompletableFuture.failedFuture(failure);
    }
    plan = planner.createPlan(List.of());
    unscannedRanges = plan.ranges();
    return restart.get();
  }

  private CompletableFuture<List<Document>> acceptPages(
      List<Answer<Page>> answers, int rangeCount) {
    IdRange range = unscannedRanges.getFirst();
    List<Match> matches = new ArrayList<>();
    byte[] boundary = null;
    boolean isFirstPage = !hasReadPage;
    boolean isSnapshot = isFirstPage;
    for (Answer<Page> answer : answers) {
      if (isFirstPage) {
        answer.result().heads().forEach(head -> startPositions[head.shard()] = head.position());
      }
      isSnapshot &= answer.result().isSnapshot();
      matches.addAll(answer.result().matches());
      boundary = IdRanges.selectEarlierBoundary(range, boundary, answer.result().boundary());
      examinedCount += answer.result().examinedCount();
    }
    hasReadPage = true;
    unscannedRanges =
        boundary == null
            ? unscannedRanges.subList(rangeCount, unscannedRanges.size())
            : IdRanges.resumeAfter(unscannedRanges, boundary);
    pageSize = Math.min(MAX_PAGE_SIZE, pageSize * PAGE_GROWTH_FACTOR);
    if (expectedRows != null && spooledRows != null && remainingRowCount > 0) {
      return acceptStreamedPage(expectedRows, spooledRows, matches, boundary);
    }
    List<Match> rows = acceptMatches(matches, boundary);
    if (plan.hasMovingEntries() && !(isSnapshot && isScanFinished())) {
      if (isSorted && isFirstPage) {
        deferredRows = new DeferredRows();
        spooledRows = spool == null ? null : new SpooledRows(spool, range);
        spool = null;
      } else if (!isSorted && unscannedRanges.isEmpty()) {
        concurrentChanges = openChanges(startPositions, null);
      }
    }
    return CompletableFuture.completedFuture(
        deferredRows == null ? emitRows(rows) : deferRows(deferredRows, rows));
  }

  /** Adds to {@code matches} the rows of the first scan that updates have moved out of the page. */
  private CompletableFuture<List<Document>> acceptStreamedPage(
      ExpectedRows expected, SpooledRows spooled, List<Match> matches, byte @Nullable [] boundary) {
    Predicate<Match> isScanned = row -> !IdRanges.containsId(unscannedRanges, row.entry());
    Set<DocumentKey> pageKeys = new ObjectOpenHashSet<>();
    matches.stream().filter(isScanned).forEach(match -> pageKeys.add(match.document().key()));
    Predicate<Match> isMissing =
        row ->
            !pageKeys.contains(row.document().key()) && !matchedKeys.contains(row.document().key());
    return fanOut
        .offloadTask(() -> spooled.takeRows(isScanned, isMissing))
        .thenCompose(missing -> supersededRows.selectRows(database, missing, this::matchesQuery))
        .thenCompose(
            moved -> {
              moved.unmatchedKeys().forEach(expected::removeKey);
              matches.addAll(moved.rows());
              List<Document> documents = emitRows(acceptMatches(matches, boundary));
              return remainingRowCount > 0
                  ? CompletableFuture.completedFuture(documents)
                  : fanOut
                      .offloadTask(spooled::takeRemainingKeys)
                      .thenApply(
                          keys -> {
                            // These were read in a state after the last row, so the result need not
                            // have them.
                            matches.forEach(match -> expected.removeKey(match.document().key()));
                            keys.forEach(expected::removeKey);
                            return documents;
                          });
            });
  }

  private boolean matchesQuery(Document document) {
    return JsonAnalyzer.findQueriedWinner(document) != null
        && plan.selector().matches(document, document.leaves().getFirst());
  }

  /** Returns the documents of {@code rows} after the skipped ones. */
  private List<Document> emitRows(List<Match> rows) {
    long skipCount = Math.min(remainingSkippedRowCount, rows.size());
    remainingSkippedRowCount -= skipCount;
    return rows.stream().skip(skipCount).map(Match::document).toList();
  }

  /** Returns the rows of {@code matches} through {@code boundary}, in index order. */
  private List<Match> acceptMatches(List<Match> matches, byte @Nullable [] boundary) {
    IdRange range = plan.ranges().getFirst();
    matches.sort(Comparator.comparing(Match::entry, IdRanges.getScanOrder(range)));
    List<Match> rows = new ArrayList<>();
    for (Match match : matches) {
      if (IdRanges.isAfterBoundary(range, match.entry(), boundary)) {
        break;
      }
      if (matchedKeys.contains(match.document().key())) {
        continue;
      }
      requireExactOrder(match);
      if (remainingRowCount == 0) {
        break;
      }
      acceptMatch(match, rows);
    }
    return rows;
  }

  /** Lists the matches that changed after {@code positions}, among {@code keys} if not null. */
  private ChangeFeed openChanges(ShardPosition[] positions, @Nullable List<DocumentKey> keys) {
    ChangeFilter filter = new ChangeFilter(keys, plan.selector(), false, getScannedRanges(null));
    ChangeFeed feed =
        new ChangeFeed(
            fanOut,
            watcher,
            database,
            new ChangeFeed.Options("0", Long.MAX_VALUE, Integer.MAX_VALUE, true, filter),
            new ChangeToken(database, positions.clone()),
            true);
    feed.resume(
        new ChangeFeed.Wakeup(database, keys == null ? shards : filter.getShards(database)));
    return feed;
  }

  private List<Document> acceptChanges(List<ChangeFeed.Row> changes) {
    List<Match> rows = new ArrayList<>();
    for (Match match : selectChanged(changes, null)) {
      if (remainingRowCount > 0 && !matchedKeys.contains(match.document().key())) {
        acceptMatch(match, rows);
      }
    }
    return emitRows(rows);
  }

  private List<Match> selectChanged(List<ChangeFeed.Row> changes, @Nullable Bookmark start) {
    return selectScanned(changes.stream().map(ChangeFeed.Row::document).toList(), start);
  }

  /** Returns the {@code documents} whose entries are in the scanned ranges after {@code start}. */
  private List<Match> selectScanned(Collection<Document> documents, @Nullable Bookmark start) {
    ScannedRanges scanned = getScannedRanges(start);
    List<Match> matches = new ArrayList<>();
    for (Document document : documents) {
      byte[] entry = scanned.findEntry(document);
      if (entry != null) {
        matches.add(new Match(entry, document, ShardStore.UNKNOWN_DIGEST));
      }
    }
    return matches;
  }

  private ScannedRanges getScannedRanges(@Nullable Bookmark start) {
    return new ScannedRanges(plan.getFields(), getRangesAfter(start), unscannedRanges);
  }

  private List<IdRange> getRangesAfter(@Nullable Bookmark start) {
    return start == null ? plan.ranges() : IdRanges.resumeAfter(plan.ranges(), start.entry());
  }

  /** Returns the changes since the first page, to the entries through the last row. */
  private ChangeFeed getConcurrentChanges() {
    if (concurrentChanges == null) {
      if (remainingRowCount == 0) {
        unscannedRanges = getRangesAfter(bookmark);
      }
      concurrentChanges = openChanges(startPositions, null);
    }
    return concurrentChanges;
  }

  /** Returns the last row of a finished scan, or null if no entry follows it. */
  private @Nullable Bookmark findScanEnd() {
    return unscannedRanges.isEmpty() ? null : bookmark;
  }

  /** Reads a batch of the changes since the first page, and after the last one the rows. */
  private CompletableFuture<List<Document>> readDeferredRows(DeferredRows deferred) {
    if (!deferred.fitsInBatch() && remainingRowCount == 0 && !hasLimitMargin) {
      hasLimitMargin = true;
      unscannedRanges = getRangesAfter(bookmark);
      extendScan(Math.ceilDiv(limit, LIMIT_MARGIN_DIVISOR));
      return readBatch();
    }
    ChangeFeed changes = getConcurrentChanges();
    if (!changes.isFinished()) {
      return changes.readBatch().thenApply(rows -> deferChanges(deferred, rows));
    }
    if (!deferred.fitsInBatch()) {
      return CompletableFuture.completedFuture(startStreaming(deferred));
    }
    return deferred
        .readUnchanged(fanOut, database)
        .thenCompose(unchanged -> readChangedRows(deferred, unchanged));
  }

  private CompletableFuture<List<Document>> readChangedRows(
      DeferredRows deferred, Collection<Match> unchanged) {
    return deferred
        .readDocuments(openChanges(createInitialPositions(database), deferred.listUnretainedKeys()))
        .thenApply(
            documents -> {
              if (documents.isEmpty()) {
                return startStreaming(deferred);
              }
              List<Match> matches = selectScanned(documents.get(), requestStart);
              matches.addAll(unchanged);
              return acceptDeferredRows(deferred, matches);
            });
  }

  /** Returns an empty batch. */
  private List<Document> startStreaming(DeferredRows deferred) {
    expectedRows = new ExpectedRows(matchedKeys, plan.ranges().getFirst(), findScanEnd());
    matchedKeys = new ObjectOpenHashSet<>();
    resultStart = requestStart;
    remainingSkipCount = skippedKeyCount;
    restartScan(deferred);
    return List.of();
  }

  /** Returns an empty batch, or fails with status 503 if the streamed rows lack a document. */
  private CompletableFuture<List<Document>> checkStreamedRows(ExpectedRows expected) {
    ChangeFeed changes = getConcurrentChanges();
    return changes
        .readBatch()
        .thenApply(
            rows -> {
              for (Match match : selectChanged(rows, requestStart)) {
                if (!matchedKeys.contains(match.document().key())) {
                  expected.checkOmission(match.document().key(), findScanEnd());
                }
              }
              if (changes.isFinished()) {
                expectedRows = null;
              }
              return List.of();
            });
  }

  private static ShardPosition[] createInitialPositions(DatabaseInfo database) {
    ShardPosition[] positions = new ShardPosition[database.getShardCount()];
    Arrays.fill(positions, ShardPosition.INITIAL);
    return positions;
  }

  private List<Document> deferChanges(DeferredRows deferred, List<ChangeFeed.Row> changes) {
    List<Match> rows = new ArrayList<>();
    for (Match match : selectChanged(changes, requestStart)) {
      if (matchedKeys.add(match.document().key())) {
        rows.add(match);
      }
    }
    return deferRows(deferred, rows);
  }

  /** Returns an empty batch. */
  private List<Document> deferRows(DeferredRows deferred, List<Match> rows) {
    if (spooledRows != null) {
      rows.forEach(spooledRows::addRow);
    }
    deferred.addBatch(rows);
    return List.of();
  }

  private List<Document> acceptDeferredRows(DeferredRows deferred, List<Match> matches) {
    // A row that moved among the skipped keys has an unknown rank, so it must be skipped too.
    List<IdRange> resultRanges = getRangesAfter(resultStart);
    long movedCount =
        matches.stream().filter(match -> !IdRanges.containsId(resultRanges, match.entry())).count();
    long excessCount = Math.max(0, movedCount - skippedRowCount);
    boolean isBelowLimit = matches.size() < limit + excessCount;
    if (isBelowLimit && !unscannedRanges.isEmpty()) {
      // Updates have removed rows. Doubling the keys bounds the number of attempts.
      extendScan(deferred.getKeys().size());
      return List.of();
    }
    if (isBelowLimit && excessCount > 0) {
      // No row has been sent. Doubling ends at the latest once every skipped match is a row.
      startQuery(2 * movedCount);
      return List.of();
    }
    restartScan(deferred);
    unscannedRanges = List.of();
    remainingRowCount += excessCount;
    remainingSkippedRowCount += excessCount;
    return emitRows(acceptMatches(matches, null));
  }

  private void extendScan(long rowCount) {
    remainingRowCount = rowCount;
    concurrentChanges = null;
  }

  /** Discards {@code deferred}, and resumes at the first row without deferring any. */
  private void restartScan(DeferredRows deferred) {
    deferred.getKeys().forEach(matchedKeys::remove);
    deferredRows = null;
    concurrentChanges = null;
    bookmark = resultStart;
    unscannedRanges = getRangesAfter(resultStart);
    remainingRowCount = limit;
  }

  private void acceptMatch(Match match, List<Match> rows) {
    if (expectedRows != null) {
      expectedRows.removeKey(match.document().key());
    }
    if (plan.hasMovingEntries()) {
      matchedKeys.add(match.document().key());
    }
    if (bookmark == null
        || IdRanges.isAfterBoundary(plan.ranges().getFirst(), match.entry(), bookmark.entry())) {
      bookmark = new Bookmark(FindPlan.getBookmarkIndexId(plan.index()), match.entry());
    }
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      resultStart = bookmark;
    } else {
      remainingRowCount--;
      rows.add(match);
    }
  }

  /** Entries whose truncated keys are equal are in id order, which is not the requested one. */
  private void requireExactOrder(Match match) {
    int maxLength = JsonAnalyzer.MAX_KEY_BYTES;
    if (match.entry().length - match.document().id().length == maxLength
        && sharesTruncatedKey(match.entry())) {
      throw DatabaseException.createBadRequest(
          "Cannot sort documents whose index keys share their first " + maxLength + " bytes.");
    }
  }

  private boolean sharesTruncatedKey(byte[] entry) {
    int length = JsonAnalyzer.MAX_KEY_BYTES;
    return isSorted
        && bookmark != null
        && Math.min(bookmark.entry().length, entry.length) >= length
        && Arrays.equals(bookmark.entry(), 0, length, entry, 0, length);
  }
}
