package io.purgedb.coordinator.find;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.changes.ChangeWatcher;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.index.analysis.JsonAnalyzer;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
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
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the results of a {@link FindRequest} in index order. Each batch follows a new barrier, and
 * no document is kept for a later batch. A caller has at most one read pending.
 *
 * <p>An update can move an entry of a JSON index across the cursor. So the reader remembers the
 * keys of its matches, and after the scan an unsorted query appends the other matches that have
 * changed since its first page. A sorted query cannot append them. Unless one snapshot answers it,
 * it defers its rows until it knows those changes, and then reads and sorts them again. If they
 * exceed one batch, it streams them instead.
 */
public final class FindReader {
  private static final int MAX_PAGE_SIZE = 4096;
  private static final int MAX_PAGE_RANGE_COUNT = 64;
  private static final int PAGE_GROWTH_FACTOR = 4;

  /** A {@link DocumentKey} and its slots in {@link #matchedKeys}. */
  private static final int BYTES_PER_KEY = 48;

  private final FanOut fanOut;
  private final ChangeWatcher watcher;
  private final DatabaseInfo database;
  private final FindPlanner planner;
  private final boolean isSorted;
  private final long limit;
  private final BitSet shards;
  private final Set<DocumentKey> matchedKeys = new ObjectOpenHashSet<>();
  private final ShardPosition[] startPositions;

  private FindPlan plan;
  private List<IdRange> unscannedRanges;
  private @Nullable Bookmark bookmark;
  private long remainingSkipCount;
  private long remainingRowCount;
  private int pageSize;
  private long examinedCount;
  private boolean hasReadPage;
  private @Nullable ChangeFeed concurrentChanges;
  private @Nullable DeferredRows deferredRows;

  /** The position after the skipped matches. */
  private @Nullable Bookmark resultStart;

  public FindReader(
      FanOut fanOut, ChangeWatcher watcher, DatabaseInfo database, FindRequest request) {
    this.watcher = watcher;
    this.startPositions = createInitialPositions(database);
    this.fanOut = fanOut;
    this.database = database;
    Partition partition = request.partition();
    this.shards =
        partition == null
            ? ShardQuery.getAllShards(database)
            : ShardQuery.getShardOf(database, partition);
    this.planner = new FindPlanner(request);
    this.isSorted = !request.sort().isEmpty();
    this.plan = planner.createPlan(database.indexes());
    this.unscannedRanges = plan.ranges();
    this.bookmark = request.bookmark();
    this.resultStart = bookmark;
    this.limit = request.limit();
    this.remainingSkipCount = request.skipCount();
    this.remainingRowCount = request.limit();
    this.pageSize = getMatchLimit();
  }

  /** The first batch replaces the plan by a full scan if its index cannot answer. */
  public FindPlan getPlan() {
    return plan;
  }

  public boolean isFinished() {
    return deferredRows == null
        && (remainingRowCount == 0
            || (unscannedRanges.isEmpty()
                && (concurrentChanges == null || concurrentChanges.isFinished())));
  }

  private boolean isScanFinished() {
    return remainingRowCount == 0 || unscannedRanges.isEmpty();
  }

  /** Returns the memory that the reader retains between batches. */
  public long getStateBytes() {
    return (long) matchedKeys.size() * BYTES_PER_KEY;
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
    if (isFinished()) {
      return CompletableFuture.completedFuture(List.of());
    }
    if (deferredRows != null && isScanFinished()) {
      return readDeferredRows(deferredRows);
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
            RangeReader.computeShardPageSize(pageSize, shards.cardinality()),
            getMatchLimit());
    return fanOut
        .run(new ShardQuery<>(database, FindEvaluator.METHOD, shards, _ -> parameters))
        .thenApply(answers -> acceptPages(answers, rangeCount))
        .exceptionallyCompose(this::fallBackToFullScan);
  }

  private int getMatchLimit() {
    long neededCount =
        Math.min(remainingSkipCount, MAX_PAGE_SIZE) + Math.min(remainingRowCount, MAX_PAGE_SIZE);
    return Math.clamp(neededCount, 1, MAX_PAGE_SIZE);
  }

  /** Keeps a query working while a new index for it is built, or after its index is deleted. */
  private CompletableFuture<List<Document>> fallBackToFullScan(Throwable failure) {
    if (hasReadPage
        || plan.index() == null
        || !DatabaseException.hasStatus(failure, 503)
        || !planner.canFallBack()) {
      return CompletableFuture.failedFuture(failure);
    }
    plan = planner.createPlan(List.of());
    unscannedRanges = plan.ranges();
    return readBatch();
  }

  private List<Document> acceptPages(List<Answer<Page>> answers, int rangeCount) {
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
    List<Document> documents = acceptMatches(matches, boundary);
    if (plan.index() != null && !(isSnapshot && isScanFinished())) {
      if (isSorted && isFirstPage) {
        deferredRows = new DeferredRows();
      } else if (!isSorted && unscannedRanges.isEmpty()) {
        concurrentChanges = openChanges(startPositions, null);
      }
    }
    return deferredRows == null ? documents : deferRows(deferredRows, documents);
  }

  /** Returns the rows of {@code matches} through {@code boundary}, in index order. */
  private List<Document> acceptMatches(List<Match> matches, byte @Nullable [] boundary) {
    IdRange range = plan.ranges().getFirst();
    matches.sort(Comparator.comparing(Match::entry, IdRanges.getScanOrder(range)));
    List<Document> documents = new ArrayList<>();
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
      acceptMatch(match, documents);
    }
    return documents;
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

  private List<Document> acceptChanges(List<ChangeFeed.Row> rows) {
    List<Document> documents = new ArrayList<>();
    for (Match match : selectScanned(rows.stream().map(ChangeFeed.Row::document).toList(), null)) {
      if (remainingRowCount > 0 && !matchedKeys.contains(match.document().key())) {
        acceptMatch(match, documents);
      }
    }
    return documents;
  }

  /** Returns the {@code documents} whose entries are in the scanned ranges after {@code start}. */
  private List<Match> selectScanned(Collection<Document> documents, @Nullable Bookmark start) {
    ScannedRanges scanned = getScannedRanges(start);
    List<Match> matches = new ArrayList<>();
    for (Document document : documents) {
      byte[] entry = scanned.findEntry(document);
      if (entry != null) {
        matches.add(new Match(entry, document));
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

  /** Reads a batch of the changes since the first page, and after the last one the rows. */
  private CompletableFuture<List<Document>> readDeferredRows(DeferredRows deferred) {
    if (concurrentChanges == null) {
      if (remainingRowCount == 0) {
        unscannedRanges = getRangesAfter(bookmark);
      }
      concurrentChanges = openChanges(startPositions, null);
    }
    if (!concurrentChanges.isFinished()) {
      return concurrentChanges.readBatch().thenApply(rows -> deferChanges(deferred, rows));
    }
    List<DocumentKey> keys = deferred.getKeys().stream().sorted().toList();
    return DeferredRows.readDocuments(openChanges(createInitialPositions(database), keys))
        .thenApply(
            documents -> {
              if (documents.isEmpty()) {
                restartScan(deferred);
                return List.of();
              }
              return acceptDeferredRows(deferred, selectScanned(documents.get(), resultStart));
            });
  }

  private static ShardPosition[] createInitialPositions(DatabaseInfo database) {
    ShardPosition[] positions = new ShardPosition[database.getShardCount()];
    Arrays.fill(positions, ShardPosition.INITIAL);
    return positions;
  }

  private List<Document> deferChanges(DeferredRows deferred, List<ChangeFeed.Row> rows) {
    List<Document> documents = new ArrayList<>();
    for (Match match :
        selectScanned(rows.stream().map(ChangeFeed.Row::document).toList(), resultStart)) {
      if (matchedKeys.add(match.document().key())) {
        documents.add(match.document());
      }
    }
    return deferRows(deferred, documents);
  }

  /** Returns an empty batch. */
  private List<Document> deferRows(DeferredRows deferred, List<Document> documents) {
    documents.forEach(deferred::addRow);
    if (!deferred.fitsInBatch()) {
      restartScan(deferred);
    }
    return List.of();
  }

  private List<Document> acceptDeferredRows(DeferredRows deferred, List<Match> matches) {
    if (matches.size() < limit && !unscannedRanges.isEmpty()) {
      // Updates have removed rows. Doubling the keys bounds the number of attempts.
      remainingRowCount = deferred.getKeys().size();
      concurrentChanges = null;
      return List.of();
    }
    restartScan(deferred);
    unscannedRanges = List.of();
    return acceptMatches(matches, null);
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

  private void acceptMatch(Match match, List<Document> documents) {
    if (plan.index() != null) {
      matchedKeys.add(match.document().key());
    }
    if (bookmark == null
        || IdRanges.isAfterBoundary(plan.ranges().getFirst(), match.entry(), bookmark.entry())) {
      bookmark = new Bookmark(plan.getIndexId(), match.entry());
    }
    if (remainingSkipCount > 0) {
      remainingSkipCount--;
      resultStart = bookmark;
    } else {
      remainingRowCount--;
      documents.add(match.document());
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
