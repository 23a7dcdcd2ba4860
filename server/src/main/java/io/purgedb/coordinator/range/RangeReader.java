package io.purgedb.coordinator.range;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.fanout.FanOut;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Document;
import io.purgedb.model.Partition;
import io.purgedb.shard.DocumentLoader;
import io.purgedb.shard.IdScanEvaluator;
import io.purgedb.shard.MergedIdPage;
import io.purgedb.shard.ShardQuery;
import io.purgedb.shard.ShardQuery.Answer;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the live documents of an id range in order. It merges a page of ids from the id indexes,
 * and then fetches the rows that it returns, so each batch is checked again after a new barrier.
 * Skipped rows are fetched only if a legal hold may block their reads. A caller has at most one
 * read pending.
 */
public final class RangeReader {
  private static final int MAX_PAGE_SIZE = 8192;

  private final FanOut fanOut;
  private final DatabaseInfo database;
  private final DocumentFetcher fetcher;
  private final DocumentFetcher skippedRowFetcher;
  private BitSet shards;
  private @Nullable IdRange unscannedRange;
  private List<byte[]> unfetchedIds = List.of();
  private long remainingSkipCount;
  private long remainingRowCount;
  private long documentCount = -1;
  private long offset;
  private boolean mayBlockReads;

  public RangeReader(
      FanOut fanOut,
      DatabaseInfo database,
      IdRange range,
      long skipCount,
      long limit,
      boolean includesBodies) {
    this.fanOut = fanOut;
    this.database = database;
    this.mayBlockReads = database.getHolds().blocksReads();
    this.fetcher = new DocumentFetcher(fanOut, database, includesBodies);
    this.skippedRowFetcher = new DocumentFetcher(fanOut, database, false);
    this.unscannedRange = range;
    this.shards = ShardQuery.getAllShards(database);
    this.remainingSkipCount = skipCount;
    this.remainingRowCount = limit;
  }

  /** Scans, and counts in, only the shard of {@code partition}. Call it before the first read. */
  public RangeReader restrictToShardOf(Partition partition) {
    mayBlockReads = database.getHolds().mayBlockReadsIn(partition);
    shards = ShardQuery.getShardOf(database, partition);
    return this;
  }

  public boolean isFinished() {
    return documentCount >= 0
        && (remainingRowCount == 0 || (unscannedRange == null && unfetchedIds.isEmpty()));
  }

  /** Returns the live documents of the range's scope, as of the first batch. */
  public long getDocumentCount() {
    return documentCount;
  }

  /**
   * Returns the position of the first row among those documents, as of the first batch, or -1 if
   * that could reveal an id whose reads a legal hold blocks.
   */
  public long getOffset() {
    return mayBlockReads ? -1 : offset;
  }

  /** Returns the next documents. There may be none although the reader is not finished. */
  public CompletableFuture<List<Document>> readBatch() {
    IdRange range = unscannedRange;
    return unfetchedIds.isEmpty() && range != null
        ? scanPage(range).thenCompose(_ -> fetchRows())
        : fetchRows();
  }

  /** Reads a batch, and returns {@link #getDocumentCount}. */
  public CompletableFuture<Long> readDocumentCount() {
    return readBatch().thenApply(_ -> documentCount);
  }

  /** Passes each remaining document to {@code action}, in order. */
  public CompletableFuture<Void> forEachDocument(Consumer<Document> action) {
    if (isFinished()) {
      return CompletableFuture.completedFuture(null);
    }
    return readBatch()
        .thenCompose(
            documents -> {
              documents.forEach(action);
              return forEachDocument(action);
            });
  }

  private CompletableFuture<Void> scanPage(IdRange range) {
    long neededCount =
        Math.min(remainingSkipCount, MAX_PAGE_SIZE) + Math.min(remainingRowCount, MAX_PAGE_SIZE);
    int pageSize = Math.clamp(neededCount, 1, MAX_PAGE_SIZE);
    int shardPageSize = computeShardPageSize(pageSize, shards.cardinality());
    IdScanEvaluator.Parameters parameters = new IdScanEvaluator.Parameters(range, shardPageSize);
    return fanOut
        .run(new ShardQuery<>(database, IdScanEvaluator.METHOD, shards, _ -> parameters))
        .thenAccept(
            answers ->
                acceptPage(
                    MergedIdPage.merge(answers.stream().map(Answer::result).toList(), range),
                    range));
  }

  /** A keyed hash spreads ids over shards, so three standard deviations usually cover the page. */
  public static int computeShardPageSize(int pageSize, int shardCount) {
    double mean = (double) pageSize / shardCount;
    return Math.min(pageSize, (int) (mean + 3 * Math.sqrt(mean) + 3));
  }

  private void acceptPage(MergedIdPage page, IdRange range) {
    if (documentCount < 0) {
      documentCount = page.documentCount();
      offset = page.offset() + Math.min(remainingSkipCount, documentCount - page.offset());
    }
    byte[] boundary = page.boundary();
    unscannedRange = boundary == null ? null : range.resumeAfter(boundary);
    int skipCount = mayBlockReads ? 0 : (int) Math.min(remainingSkipCount, page.ids().size());
    remainingSkipCount -= skipCount;
    unfetchedIds = page.ids().subList(skipCount, page.ids().size());
  }

  private CompletableFuture<List<Document>> fetchRows() {
    if (remainingRowCount == 0 || unfetchedIds.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    if (remainingSkipCount > 0) {
      return fetchLiveDocuments(skippedRowFetcher, remainingSkipCount)
          .thenApply(
              skipped -> {
                remainingSkipCount -= skipped.size();
                return List.of();
              });
    }
    return fetchLiveDocuments(fetcher, remainingRowCount)
        .thenApply(
            rows -> {
              remainingRowCount -= rows.size();
              return rows;
            });
  }

  /** Consumes up to {@code maxIdCount} of {@link #unfetchedIds}. */
  private CompletableFuture<List<Document>> fetchLiveDocuments(
      DocumentFetcher source, long maxIdCount) {
    return source
        .fetchPrefix(unfetchedIds.stream().limit(maxIdCount))
        .thenApply(
            documents -> {
              unfetchedIds = unfetchedIds.subList(documents.size(), unfetchedIds.size());
              return documents.stream().filter(DocumentLoader::hasLiveWinner).toList();
            });
  }
}
