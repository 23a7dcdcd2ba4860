package io.purgedb.index.feed;

import io.purgedb.index.segment.IndexConfig;
import io.purgedb.index.segment.IndexConsumer;
import io.purgedb.index.segment.IndexConsumer.Batch;
import io.purgedb.index.segment.IndexConsumer.Position;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the next batch of one copy's index and applies it, off the event loop if it is large. */
final class BatchRunner {
  private static final int MAX_COLD_LOAD_COUNT = 32;

  /**
   * A batch that other threads load and analyze has this many slices of an ordinary batch's size.
   */
  private static final int OFFLOADED_SLICE_COUNT = 8;

  /** A smaller backlog is not worth the two thread handoffs, for which a query may wait. */
  private static final int MIN_OFFLOADED_BACKLOG_SLICE_COUNT = 2 * OFFLOADED_SLICE_COUNT;

  record Read(BatchReader reader, CompletableFuture<Batch> batch, boolean isOffloaded) {}

  private final IndexResources resources;
  private final IndexFeeder feeder;
  private final ShardStore copy;
  private final IndexConsumer consumer;
  private final WrittenDocuments written;
  private final Supplier<CompletableFuture<Void>> queueSlice;
  private int maxColdLoadCount = 1;

  /** The future of {@code queueSlice} completes when the next slice of a batch may start. */
  BatchRunner(
      IndexResources resources,
      IndexFeeder feeder,
      ShardStore copy,
      IndexConsumer consumer,
      WrittenDocuments written,
      Supplier<CompletableFuture<Void>> queueSlice) {
    this.written = written;
    this.resources = resources;
    this.feeder = feeder;
    this.copy = copy;
    this.consumer = consumer;
    this.queueSlice = queueSlice;
  }

  /** Removes the documents with a purge among the changes after {@code sequence}. */
  CompletableFuture<Void> removePurgedAfter(long sequence) {
    PurgeScan scan = PurgeScan.scanChanges(copy, consumer, sequence);
    if (scan.includesLive()) {
      feeder.suspendReads();
    }
    return consumer
        .applyBatch(
            new Batch(
                scan.ordinals(),
                IntList.of(),
                LongList.of(),
                List.of(),
                0,
                feeder.getPosition(),
                null))
        .thenCompose(
            _ ->
                scan.isComplete()
                    ? CompletableFuture.completedFuture(null)
                    : resources
                        .queueTask(WorkClass.MAINTENANCE)
                        .thenCompose(
                            _ ->
                                feeder.checkValidity()
                                    ? removePurgedAfter(scan.lastSequence())
                                    : CompletableFuture.completedFuture(null)));
  }

  /** Returns the number of documents of a batch that another thread analyzes. */
  static int getOffloadedDocumentCount(IndexConfig config) {
    return OFFLOADED_SLICE_COUNT * config.maxBatchDocumentCount();
  }

  /** With {@code prefersOffload}, only a batch below two slices is analyzed on the event loop. */
  Read startRead(@Nullable SharedDocuments shared, boolean prefersOffload) {
    Position position = feeder.getPosition();
    int sliceDocumentCount = resources.config.maxBatchDocumentCount();
    boolean isOffloaded =
        shared != null
            ? shared.isOffloaded
            : consumer.canAnalyzeAhead()
                && copy.estimateChangeCount(position.updateSequence())
                    >= (prefersOffload ? 2L : MIN_OFFLOADED_BACKLOG_SLICE_COUNT)
                        * sliceDocumentCount;
    // A bulk batch also takes the writes that have arrived since its request.
    int maxDocumentCount =
        isOffloaded
            ? getOffloadedDocumentCount(resources.config) * (prefersOffload ? 2 : 1)
            : sliceDocumentCount;
    BatchReader reader = new BatchReader(copy, consumer, maxDocumentCount, shared, written);
    return new Read(
        reader,
        isOffloaded
            ? reader.readBatchOffLoop(position)
            : reader.readBatch(position, maxColdLoadCount),
        isOffloaded);
  }

  CompletableFuture<Void> applyRead(Read read) {
    return read.batch.thenCompose(
        batch -> {
          resources.loadedBatchBytes += batch.sizeBytes();
          return (read.isOffloaded
                  ? consumer
                      .analyzeAhead(batch, resources.config.maxBatchDocumentCount())
                      .thenCompose(slices -> applySlices(slices, read.reader.isComplete()))
                  : applyBatch(batch, read.reader.isComplete()))
              .whenComplete((_, _) -> resources.loadedBatchBytes -= batch.sizeBytes());
        });
  }

  private CompletableFuture<Void> applySlices(List<Batch> slices, boolean isComplete) {
    return queueSlice
        .get()
        .thenCompose(_ -> applyBatch(slices.getFirst(), isComplete && slices.size() == 1))
        .thenCompose(
            _ ->
                slices.size() > 1 && feeder.getPosition().equals(slices.getFirst().position())
                    ? applySlices(slices.subList(1, slices.size()), isComplete)
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> applyBatch(Batch batch, boolean isComplete) {
    if (!feeder.checkValidity()) {
      return CompletableFuture.completedFuture(null);
    }
    if (!batch.documents().isEmpty()) {
      long meanBytes = 1 + batch.sizeBytes() / batch.documents().size();
      maxColdLoadCount =
          Math.clamp(BatchReader.MAX_BATCH_BYTES / meanBytes, 1, MAX_COLD_LOAD_COUNT);
    }
    return consumer
        .applyBatch(batch)
        .thenAccept(
            position ->
                feeder.finishBatch(position, isComplete && position.equals(batch.position())));
  }
}
