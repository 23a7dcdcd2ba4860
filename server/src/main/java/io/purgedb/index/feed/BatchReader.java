package io.purgedb.index.feed;

import io.purgedb.index.segment.IndexConsumer;
import io.purgedb.index.segment.IndexConsumer.Batch;
import io.purgedb.index.segment.IndexConsumer.Position;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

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
  private final @Nullable SharedDocuments shared;
  private final WrittenDocuments written;
  private final long maxSequence;
  private final IntArrayList removedOrdinals = new IntArrayList();
  private final IntArrayList reindexedOrdinals = new IntArrayList();
  private final LongArrayList reindexedSequences = new LongArrayList();
  private final List<CompletableFuture<Document>> loads = new ArrayList<>();
  private long scannedSequence;
  private long endSequence;
  private int scannedCount;
  private int coldCount;
  private boolean isComplete;

  /** With {@code shared}, the batch ends no later than the one that it came from. */
  BatchReader(
      ShardStore copy,
      IndexConsumer consumer,
      int maxDocumentCount,
      @Nullable SharedDocuments shared,
      WrittenDocuments written) {
    this.written = written;
    this.shared = shared;
    this.maxSequence = shared == null ? Long.MAX_VALUE : shared.endSequence;
    this.copy = copy;
    this.consumer = consumer;
    this.maxDocumentCount = maxDocumentCount;
  }

  /** Returns the last update sequence of the batch, as soon as its read has started. */
  long getEndSequence() {
    return endSequence;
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
    Position scanned = scanChanges(start);
    long cachedBytes = 0;
    while (loads.size() < reindexedOrdinals.size()
        && cachedBytes < MAX_BATCH_BYTES
        && coldCount < maxColdLoadCount) {
      Document sharedDocument = findSharedDocument(loads.size());
      if (sharedDocument != null) {
        loads.add(CompletableFuture.completedFuture(sharedDocument));
        continue;
      }
      Document writtenDocument = written.findDocument(reindexedSequences.getLong(loads.size()));
      CompletableFuture<Document> load =
          writtenDocument != null
              ? CompletableFuture.completedFuture(writtenDocument)
              : copy.load(copy.getKey(reindexedOrdinals.getInt(loads.size())), false);
      loads.add(load);
      if (load.isCompletedExceptionally()) {
        return CompletableFuture.failedFuture(load.exceptionNow());
      } else if (load.isDone()) {
        cachedBytes += load.join().getContentSizeBytes();
      } else {
        coldCount++;
      }
    }
    Position end = limitBatch(loads.size(), start, scanned);
    endSequence = end.updateSequence();
    return coldCount == 0
        ? CompletableFuture.completedFuture(createBatch(end, listLoadedDocuments()))
        : Futures.awaitAll(loads).thenApply(_ -> createBatch(end, listLoadedDocuments()));
  }

  /** As {@link #readBatch}, but reads and decodes the records on another thread. */
  CompletableFuture<Batch> readBatchOffLoop(Position start) {
    Position scanned = scanChanges(start);
    List<DocumentKey> keys = new ArrayList<>(reindexedOrdinals.size());
    List<@Nullable Document> knownDocuments = new ArrayList<>(reindexedOrdinals.size());
    for (long sizeBytes = 0;
        knownDocuments.size() < reindexedOrdinals.size() && sizeBytes < MAX_BATCH_BYTES; ) {
      int index = knownDocuments.size();
      Document document = findSharedDocument(index);
      if (document == null) {
        document = written.findDocument(reindexedSequences.getLong(index));
        sizeBytes += document == null ? 0 : document.getContentSizeBytes();
      }
      knownDocuments.add(document);
      if (document == null) {
        keys.add(copy.getKey(reindexedOrdinals.getInt(index)));
        sizeBytes += copy.getRecordSizeBytes(keys.getLast());
      }
    }
    Position end = limitBatch(knownDocuments.size(), start, scanned);
    endSequence = end.updateSequence();
    return copy.loadAll(keys, false)
        .thenApply(
            loaded -> {
              Iterator<Document> nextLoaded = loaded.iterator();
              List<Document> documents = new ArrayList<>(knownDocuments.size());
              knownDocuments.forEach(
                  document -> documents.add(document == null ? nextLoaded.next() : document));
              return createBatch(end, documents);
            });
  }

  /** Returns the position after the changes that it has classified. */
  private Position scanChanges(Position start) {
    scannedSequence = start.updateSequence();
    while (!isComplete && scannedSequence < maxSequence && getRemainingCount() > 0) {
      isComplete = scanGroup(getRemainingCount());
    }
    return isComplete
        ? new Position(copy.getUpdateSequence(), copy.getPurgeLog().getSequence())
        : new Position(scannedSequence, start.purgeSequence());
  }

  /** Retains the first {@code documentCount} documents, and returns the position after them. */
  private Position limitBatch(int documentCount, Position start, Position scanned) {
    if (documentCount == reindexedOrdinals.size()) {
      return scanned;
    }
    // Removals beyond the new position are applied early; their second scan finds nothing to do.
    isComplete = false;
    reindexedOrdinals.size(documentCount);
    return new Position(reindexedSequences.getLong(documentCount - 1), start.purgeSequence());
  }

  private @Nullable Document findSharedDocument(int index) {
    return shared == null ? null : shared.findDocument(reindexedSequences.getLong(index));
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
                sequence <= maxSequence
                    && reindexedOrdinals.size() < startIndex + maxCount
                    && reindexedOrdinals.add(ordinal)
                    && reindexedSequences.add(sequence));
    if (!isLast && reindexedOrdinals.size() == startIndex) {
      // The next change follows maxSequence.
      scannedSequence = maxSequence;
    }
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

  private List<Document> listLoadedDocuments() {
    List<Document> documents = new ArrayList<>(loads.size());
    loads.forEach(load -> documents.add(load.join()));
    return documents;
  }

  private Batch createBatch(Position position, List<Document> documents) {
    long sizeBytes = 0;
    for (Document document : documents) {
      sizeBytes += document.getContentSizeBytes();
    }
    return new Batch(
        removedOrdinals,
        reindexedOrdinals,
        reindexedSequences,
        documents,
        sizeBytes,
        position,
        null);
  }
}
