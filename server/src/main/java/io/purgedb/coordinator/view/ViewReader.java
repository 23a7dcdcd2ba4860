package io.purgedb.coordinator.view;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.coordinator.range.DocumentFetcher;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.index.view.BuiltInReducer;
import io.purgedb.index.view.Reducer;
import io.purgedb.index.view.ReductionPlan;
import io.purgedb.index.view.ScriptReducer;
import io.purgedb.index.view.ViewDefinition;
import io.purgedb.index.view.ViewPage;
import io.purgedb.index.view.ViewRange;
import io.purgedb.index.view.ViewRequest;
import io.purgedb.index.view.ViewRow;
import io.purgedb.index.view.ViewTerms;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Partition;
import io.purgedb.rule.HoldSet;
import io.purgedb.script.Script;
import io.purgedb.script.ScriptQueue;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ViewEvaluator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a view in pages. Each page follows a new barrier, and shows one state of each shard. The
 * reader keeps only a position between pages, so a caller must render a page before it pauses. A
 * caller has at most one read pending.
 */
public final class ViewReader {
  /** A row of the current page. {@code inclusion} is its {@code doc}, or null. */
  public record Row(ViewRow emitted, @Nullable Inclusion inclusion) {}

  /** The {@code leaf} of {@code document} that a row includes. */
  public record Inclusion(Document document, Leaf leaf) {}

  private static final int MAX_PAGE_SIZE = 8192;
  private static final int MAX_RANGE_COUNT = 1024;

  /** Larger reductions are combined off the event loop. */
  private static final int MAX_INLINE_BYTES = 64 << 10;

  /** These bound the answers of all shards together. */
  private static final int MAX_SCANNED_ROW_COUNT = 1 << 16;

  private static final int MAX_SCANNED_BYTES = 8 << 20;

  /** Bounds the reductions of one group in all shards together. */
  private static final int MAX_GROUP_BYTES = 32 << 20;

  private final FanOut fanOut;
  private final ScriptQueue scripts;
  private final DatabaseInfo database;
  private final long indexId;
  private final ViewDefinition view;
  private final ViewOptions options;
  private final boolean isReduced;
  private final BitSet shards;
  private final DocumentService documents;
  private final MetadataService metadata;
  private final DocumentFetcher fetcher;
  private final LongFunction<CompletableFuture<Void>> reserveMemory;
  private boolean mayBlockReads;

  /** Follows the number of rows whose documents fit in a page, because the others are discarded. */
  private int maxPageSize = MAX_PAGE_SIZE;

  private int nextRangeIndex;

  /** The position of the last scanned row, if it is in the range at {@link #nextRangeIndex}. */
  private byte @Nullable [] lastPosition;

  /**
   * The rows with the key and the id of that row, and the number of them that were scanned. An
   * update of their document can change their positions, but not this number.
   */
  private @Nullable ViewRange lastEqualRange;

  private int lastEqualCount;

  private long remainingSkipCount;
  private long remainingRowCount;
  private long totalRowCount = -1;
  private long offset;
  private List<Row> rows = List.of();

  /**
   * Throws status 400 if {@code options} do not fit the view.
   *
   * @param reserveMemory completes once the reader may hold that many bytes besides a usual page
   */
  public ViewReader(
      FanOut fanOut,
      ScriptQueue scripts,
      DocumentService documents,
      MetadataService metadata,
      DatabaseInfo database,
      IndexDefinition index,
      ViewOptions options,
      LongFunction<CompletableFuture<Void>> reserveMemory) {
    this.reserveMemory = reserveMemory;
    this.fanOut = fanOut;
    this.scripts = scripts;
    this.documents = documents;
    this.metadata = metadata;
    fetcher = new DocumentFetcher(fanOut, database, true);
    this.database = database;
    this.options = options;
    indexId = index.id();
    view = ViewDefinition.parseFields(index.fields());
    isReduced = options.checkView(view, database.isPartitioned());
    Partition partition = options.partition();
    applyHolds(database.getHolds());
    shards =
        partition == null
            ? ShardQuery.getAllShards(database)
            : ShardQuery.getShardOf(database, partition);
    remainingSkipCount = options.skipCount();
    remainingRowCount = options.limit();
  }

  private void applyHolds(HoldSet holds) {
    mayBlockReads |= holds.mayBlockReadsIn(options.partition());
    if (isReduced && mayBlockReads) {
      throw DatabaseException.createForbidden(
          "A legal hold blocks reads, and a reduction cannot omit its documents. Use `reduce=false` or `_aggregate`.");
    }
  }

  /** Includes the holds that were saved since the query started. */
  private HoldSet getCurrentHolds() {
    return metadata.getCurrent().findDatabase(database.id()).orElse(database).getHolds();
  }

  public boolean isReduced() {
    return isReduced;
  }

  /** Returns whether the row count and the offset may include documents whose reads are blocked. */
  public boolean mayCountBlockedRows() {
    return mayBlockReads;
  }

  /** Returns whether no page follows the current one. */
  public boolean isFinished() {
    return remainingRowCount == 0 || nextRangeIndex == options.ranges().size();
  }

  /** Returns the rows of the view or its partition, as of the first page. */
  public long getTotalRowCount() {
    return totalRowCount;
  }

  /** Returns the number of those rows before the first range, plus the rows skipped so far. */
  public long getOffset() {
    return offset + options.skipCount() - remainingSkipCount;
  }

  /**
   * Removes the rows of the current page. There may be none although the reader is not finished.
   */
  public List<Row> takeRows() {
    List<Row> taken = rows;
    rows = List.of();
    return taken;
  }

  public CompletableFuture<Void> readPage() {
    applyHolds(getCurrentHolds());
    int pageSize =
        Math.clamp(
            Math.min(remainingSkipCount, MAX_PAGE_SIZE)
                + Math.min(remainingRowCount, MAX_PAGE_SIZE),
            1,
            maxPageSize);
    List<ViewRange> ranges =
        new ArrayList<>(
            options
                .ranges()
                .subList(
                    nextRangeIndex,
                    Math.min(options.ranges().size(), nextRangeIndex + MAX_RANGE_COUNT)));
    if (lastEqualRange != null) {
      ranges.set(0, ranges.getFirst().resumeAt(lastEqualRange, options.isDescending()));
    } else if (lastPosition != null) {
      ranges.set(0, ranges.getFirst().resumeAfter(lastPosition, options.isDescending()));
    }
    return scanShards(
        ranges,
        pageSize,
        RangeReader.computeShardPageSize(pageSize, isReduced ? 1 : shards.cardinality()));
  }

  /** Repeats the scan with a higher {@code shardLimit} if few shards have most rows of the page. */
  private CompletableFuture<Void> scanShards(List<ViewRange> ranges, int pageSize, int shardLimit) {
    int maxShardLimit = Math.min(pageSize, MAX_SCANNED_ROW_COUNT / shards.cardinality());
    ViewRequest request =
        new ViewRequest(
            indexId,
            options.partition(),
            ranges,
            options.isDescending(),
            isReduced ? options.groupLevel() : ViewRequest.NO_REDUCTION,
            Math.min(shardLimit, maxShardLimit),
            MAX_SCANNED_BYTES / shards.cardinality(),
            mayBlockReads,
            /* defersLargeValues= */ true,
            lastEqualCount);
    return runRequest(request)
        .thenCompose(
            page -> {
              if (page.rows().stream().anyMatch(ViewRow::isDeferred)) {
                return resolveDeferredRow(request, page)
                    .thenCompose(
                        resolved ->
                            resolved.rows().isEmpty()
                                ? scanShards(ranges, pageSize, shardLimit)
                                : acceptPage(resolved, ranges.size()));
              }
              return !page.isComplete()
                      && page.rows().size() < pageSize
                      && shardLimit < maxShardLimit
                  ? scanShards(ranges, pageSize, maxShardLimit)
                  : acceptPage(page, ranges.size());
            });
  }

  private CompletableFuture<ViewPage> runRequest(ViewRequest request) {
    return fanOut
        .run(new ShardQuery<>(database, ViewEvaluator.METHOD, shards, _ -> request))
        .thenApply(
            answers ->
                ViewPage.mergePages(
                    answers.stream().map(ShardQuery.Answer::result).toList(),
                    options.isDescending()));
  }

  /**
   * Returns the rows before the deferred last row or group of {@code page}, or if there are none, a
   * new page with its value. That is empty if the row was removed meanwhile.
   */
  private CompletableFuture<ViewPage> resolveDeferredRow(ViewRequest request, ViewPage page) {
    List<ViewRow> deferred = splitGroups(page.rows()).getLast();
    if (deferred.size() < page.rows().size()) {
      return completedFuture(
          page.withLeadingRows(page.rows().subList(0, page.rows().size() - deferred.size())));
    }
    long sizeBytes = deferred.stream().mapToLong(ViewRow::getValueLength).sum();
    if (isReduced && sizeBytes > MAX_GROUP_BYTES) {
      throw ReductionPlan.createOverflowError(
          "The total of a group's reductions in all shards", sizeBytes, MAX_GROUP_BYTES);
    }
    // The reservation of a batch follows the size of the response, which covers a single row.
    return reserveMemory
        .apply(isReduced ? sizeBytes : 0)
        .thenCompose(_ -> runRequest(request.createRequestThrough(deferred.getFirst())))
        .thenApply(loaded -> loaded.withLeadingRows(loaded.rows()));
  }

  private CompletableFuture<Void> acceptPage(ViewPage page, int rangeCount) {
    if (totalRowCount < 0) {
      totalRowCount = page.totalRowCount();
      offset = page.offset();
    }
    if (isReduced) {
      advancePastPage(page, rangeCount);
      return reduceGroups(applyLimits(splitGroups(page.rows()))).thenAccept(this::setRows);
    }
    return omitBlockedRows(page.rows())
        .thenCompose(
            visible -> {
              if (options.includesDocuments()) {
                return includeDocuments(page, rangeCount, visible);
              }
              advancePastPage(page, rangeCount);
              setRows(applyLimits(visible));
              return completedFuture(null);
            });
  }

  private void setRows(List<ViewRow> selected) {
    rows = selected.stream().map(row -> new Row(row, null)).toList();
  }

  /** Ends the page after the last of the {@code visible} rows whose document fits in it. */
  private CompletableFuture<Void> includeDocuments(
      ViewPage page, int rangeCount, List<ViewRow> visible) {
    long skipCount = Math.min(remainingSkipCount, visible.size());
    List<ViewRow> selected = applyLimits(visible);
    IncludedDocuments included =
        new IncludedDocuments(fetcher, this::readAllLeaves, options.partition(), selected);
    return included
        .loadRows()
        .thenAccept(
            loaded -> {
              rows = loaded;
              remainingRowCount += selected.size() - loaded.size();
              int consumedCount = included.getConsumedCount();
              if (consumedCount == 0 || skipCount + consumedCount == visible.size()) {
                advancePastPage(page, rangeCount);
                maxPageSize = Math.min(MAX_PAGE_SIZE, 2 * maxPageSize);
              } else {
                advancePastRow(page, selected.get(consumedCount - 1));
                maxPageSize = consumedCount;
              }
            });
  }

  private CompletableFuture<Document> readAllLeaves(byte[] id) {
    return documents
        .read(database, id, false)
        .thenApply(document -> getCurrentHolds().omitIfBlocked(document));
  }

  private void advancePastPage(ViewPage page, int rangeCount) {
    if (page.isComplete()) {
      nextRangeIndex += rangeCount;
      lastPosition = null;
      lastEqualRange = null;
      lastEqualCount = 0;
    } else {
      advancePastRow(page, page.rows().getLast());
    }
  }

  private void advancePastRow(ViewPage page, ViewRow row) {
    if (!isReduced) {
      ViewRange equalRange = ViewTerms.createEqualRange(row);
      boolean isContinued =
          row.rangeIndex() == 0
              && lastEqualRange != null
              && lastEqualRange.startsWith(equalRange, false);
      lastEqualCount = (isContinued ? lastEqualCount : 0) + countEqualRows(page, row, equalRange);
      lastEqualRange = equalRange;
    }
    nextRangeIndex += row.rangeIndex();
    lastPosition = row.position();
  }

  /** Returns the number of rows of {@code page} in {@code equalRange}, through {@code last}. */
  private static int countEqualRows(ViewPage page, ViewRow last, ViewRange equalRange) {
    return (int)
        page.rows().subList(0, page.rows().lastIndexOf(last) + 1).reversed().stream()
            .takeWhile(
                row ->
                    row.rangeIndex() == last.rangeIndex()
                        && equalRange.startsWith(ViewTerms.createEqualRange(row), false))
            .count();
  }

  /**
   * The index has the rows of the documents whose reads a legal hold blocks, but a fetch omits
   * those.
   */
  private CompletableFuture<List<ViewRow>> omitBlockedRows(List<ViewRow> scanned) {
    return mayBlockReads
        ? selectFetchedRows(
            new DocumentFetcher(fanOut, database, false), scanned, new ArrayList<>())
        : completedFuture(scanned);
  }

  private static CompletableFuture<List<ViewRow>> selectFetchedRows(
      DocumentFetcher fetcher, List<ViewRow> remaining, List<ViewRow> selected) {
    if (remaining.isEmpty()) {
      return completedFuture(selected);
    }
    return fetcher
        .fetchPrefix(remaining.stream().map(ViewRow::id))
        .thenCompose(
            documents -> {
              for (int index = 0; index < documents.size(); index++) {
                if (!documents.get(index).leaves().isEmpty()) {
                  selected.add(remaining.get(index));
                }
              }
              return selectFetchedRows(
                  fetcher, remaining.subList(documents.size(), remaining.size()), selected);
            });
  }

  private <T> List<T> applyLimits(List<T> scanned) {
    int skipCount = (int) Math.min(remainingSkipCount, scanned.size());
    int rowCount = (int) Math.min(remainingRowCount, scanned.size() - skipCount);
    remainingSkipCount -= skipCount;
    remainingRowCount -= rowCount;
    return scanned.subList(skipCount, skipCount + rowCount);
  }

  private static List<List<ViewRow>> splitGroups(List<ViewRow> partialGroups) {
    Comparator<ViewRow> order = ViewRow.getScanOrder(false);
    List<List<ViewRow>> groups = new ArrayList<>();
    for (ViewRow row : partialGroups) {
      if (groups.isEmpty() || order.compare(groups.getLast().getFirst(), row) != 0) {
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(row);
    }
    return groups;
  }

  private CompletableFuture<List<ViewRow>> reduceGroups(List<List<ViewRow>> groups) {
    Script script = view.findReduceScript(database.id());
    if (script != null) {
      return scripts.offloadTask(
          script, runner -> combineShards(groups, new ScriptReducer(runner, script)));
    }
    Reducer reducer = BuiltInReducer.findByName(view.reduce()).orElseThrow();
    return groups.stream().flatMap(List::stream).mapToLong(ViewRow::getSizeBytes).sum()
            <= MAX_INLINE_BYTES
        ? completedFuture(combineShards(groups, reducer))
        : fanOut.offloadTask(() -> combineShards(groups, reducer));
  }

  private static List<ViewRow> combineShards(List<List<ViewRow>> groups, Reducer reducer) {
    Iterator<byte[]> combined =
        ReductionPlan.combineGroups(
                groups.stream().map(group -> group.stream().map(ViewRow::value).toList()).toList(),
                reducer)
            .iterator();
    List<ViewRow> reduced = new ArrayList<>(groups.size());
    for (List<ViewRow> group : groups) {
      reduced.add(group.getFirst().withValue(reducer.finishReduction(combined.next())));
    }
    return reduced;
  }
}
