package io.purgedb.index.feed;

import io.purgedb.index.segment.IndexConsumer;
import io.purgedb.index.segment.IndexConsumer.Batch;
import io.purgedb.index.segment.IndexConsumer.Position;
import io.purgedb.model.Document;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one batch of a copy's changes.
 *
 * <p>A later change of a key hides its earlier one from a scan, so only a scan that reaches the end
 * proves that the index reflects the copy as of some moment. Such a batch is <em>complete</em>.
 * Every purge record is committed with a change of its key, so a complete batch has also reindexed
 * the key of every purge record, and only it advances the purge sequence.
 */
final class BatchReader {
  static final int MAX_BATCH_BYTES = 1 << 20;

  /** The number of changes that take as long to classify as one document takes to load. */
  private static final int SCANS_PER_LOAD = 64;

  private final ShardStore copy;
  private final IndexConsumer consumer;
  private final int maxDocumentCount;
  private final IntArrayList removedOrdinals = new IntArrayList();
  private final IntArrayList reindexedOrdinals = new IntArrayList();
  private final LongArrayList reindexedSequences = new LongArrayList();
  private final List<CompletableFuture<Document>> loads = new ArrayList<>();
  private long scannedSequence;
  private int scannedCount;
  private int coldCount;
  private boolean isComplete;

  BatchReader(ShardStore copy, IndexConsumer consumer, int maxDocumentCount) {
    this.copy = copy;
    this.consumer = consumer;
    this.maxDocumentCount = maxDocumentCount;
  }

  boolean isComplete() {
    return isComplete;
  }

  /**
   * Scans and loads the changes after {@code start}. They may be unsynced: a manifest waits for the
   * sync.
   *
   * @param maxColdLoadCount the limit for documents that are not cached, whose size is unknown
   */
  CompletableFuture<Batch> readBatch(Position start, int maxColdLoadCount) {
    scannedSequence = start.updateSequence();
    while (!isComplete && getRemainingCount() > 0) {
      isComplete = scanGroup(getRemainingCount());
    }
    Position position =
        isComplete
            ? new Position(copy.getUpdateSequence(), copy.getPurgeLog().getSequence())
            : new Position(scannedSequence, start.purgeSequence());
    long cachedBytes = 0;
    while (loads.size() < reindexedOrdinals.size()
        && cachedBytes < MAX_BATCH_BYTES
        && coldCount < maxColdLoadCount) {
      CompletableFuture<Document> load =
          copy.load(copy.getKey(reindexedOrdinals.getInt(loads.size())), false);
      loads.add(load);
      if (load.isCompletedExceptionally()) {
        return CompletableFuture.failedFuture(load.exceptionNow());
      } else if (load.isDone()) {
        cachedBytes += load.join().getContentSizeBytes();
      } else {
        coldCount++;
      }
    }
    if (loads.size() < reindexedOrdinals.size()) {
      // Removals beyond the new position are applied early; their second scan finds nothing to do.
      isComplete = false;
      position = new Position(reindexedSequences.getLong(loads.size() - 1), start.purgeSequence());
      reindexedOrdinals.size(loads.size());
    }
    Position end = position;
    return coldCount == 0
        ? CompletableFuture.completedFuture(createBatch(end))
        : Futures.awaitAll(loads).thenApply(ignored -> createBatch(end));
  }

  private int getRemainingCount() {
    return maxDocumentCount - reindexedOrdinals.size() - scannedCount / SCANS_PER_LOAD;
  }

  /**
   * Classifies up to {@code maxCount} more changes, and returns whether they were the last. Listing
   * and classifying are separate loops, so that more of their cache misses overlap.
   */
  private boolean scanGroup(int maxCount) {
    int startIndex = reindexedOrdinals.size();
    boolean isLast =
        copy.scanTable(
            scannedSequence,
            (sequence, ordinal) ->
                reindexedOrdinals.size() < startIndex + maxCount
                    && reindexedOrdinals.add(ordinal)
                    && reindexedSequences.add(sequence));
    int keptCount = startIndex;
    for (int index = startIndex; index < reindexedOrdinals.size(); index++) {
      scannedCount++;
      scannedSequence = reindexedSequences.getLong(index);
      int scannedOrdinal = reindexedOrdinals.getInt(index);
      switch (consumer.classifyChange(scannedOrdinal, copy.getFlags(scannedOrdinal))) {
        case REMOVE -> removedOrdinals.add(scannedOrdinal);
        case REINDEX -> {
          reindexedOrdinals.set(keptCount, scannedOrdinal);
          reindexedSequences.set(keptCount++, scannedSequence);
        }
        case SKIP -> {}
      }
    }
    reindexedOrdinals.size(keptCount);
    reindexedSequences.size(keptCount);
    return isLast;
  }

  private Batch createBatch(Position position) {
    List<Document> documents = new ArrayList<>(loads.size());
    long sizeBytes = 0;
    for (CompletableFuture<Document> load : loads) {
      documents.add(load.join());
      sizeBytes += documents.getLast().getContentSizeBytes();
    }
    return new Batch(
        removedOrdinals, reindexedOrdinals, reindexedSequences, documents, sizeBytes, position);
  }
}
