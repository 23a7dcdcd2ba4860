package io.purgedb.index;

import io.purgedb.model.Document;
import io.purgedb.storage.ShardStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An index of one copy, made of memory buffers and segments.
 *
 * <p>Removals are never written. On opening, a segment's document is live only if the copy has not
 * changed it since the segment's update sequence; any later state is in a later segment or is
 * replayed. So a commit that records purges needs only a new manifest.
 */
final class SegmentIndex implements IndexConsumer {
  /** Reads one segment. It may be abandoned on the event loop and repeated on another thread. */
  @FunctionalInterface
  interface SegmentRead<T> {
    T readSegment(int segmentIndex, Segment segment, long[] liveBits, RegionReader reader)
        throws IOException;
  }

  private static final int MAX_BUFFER_BYTES = 16 << 20;
  private static final int MAX_FROZEN_COUNT = 2;
  private static final int MAX_SEGMENT_COUNT = 64;

  final PartSet parts = new PartSet();

  private final IndexResources resources;
  private final ShardStore copy;
  private final Analyzer analyzer;
  private final SegmentFiles files;
  private final SegmentMaintenance maintenance;

  /** Held while a batch is applied or a segment is installed, since both may be offloaded. */
  private final TaskLimiter mutationLock = new TaskLimiter(1);

  private Position position = new Position(0, 0);
  private @Nullable TermBuffer activeBuffer;

  /** The share of {@link IndexResources#activeBufferBytes} that belongs to this index. */
  private long activeBufferBytes;

  /** {@code failureListener} receives the I/O errors of background work, which is then retried. */
  SegmentIndex(
      IndexResources resources,
      ShardStore copy,
      Analyzer analyzer,
      Path directory,
      Consumer<Throwable> failureListener) {
    this.resources = resources;
    this.copy = copy;
    this.analyzer = analyzer;
    this.files = new SegmentFiles(resources, directory);
    this.maintenance =
        new SegmentMaintenance(
            resources,
            analyzer,
            parts,
            files,
            mutationLock,
            () -> position.purgeSequence(),
            failureListener);
    resources.openIndexes.add(this);
  }

  @Override
  public CompletableFuture<Optional<Commit>> open(Predicate<Commit> isValid) {
    return files
        .openSnapshot()
        .thenCompose(
            snapshot -> {
              CompletableFuture<Void> restored = new CompletableFuture<>();
              snapshot.segments().forEach(parts::assignSlot);
              parts.segments.addAll(snapshot.segments());
              snapshot
                  .commit()
                  .ifPresentOrElse(
                      commit -> restoreLiveness(commit, isValid, 0, 0, restored),
                      () -> restored.complete(null));
              return restored.thenApply(ignored -> snapshot.commit());
            });
  }

  /** Restores a slice of one segment in each event loop task. */
  private void restoreLiveness(
      Commit commit,
      Predicate<Commit> isValid,
      int segmentIndex,
      int firstNumber,
      CompletableFuture<Void> restored) {
    if (files.isClosed()) {
      restored.completeExceptionally(new IndexClosedException());
    } else if (!isValid.test(commit)) {
      restored.completeExceptionally(
          new CorruptIndexException(files.getPath(), commit + " does not fit the copy", null));
    } else if (segmentIndex == parts.segments.size()) {
      position = commit.position();
      restored.complete(null);
    } else {
      Segment segment = parts.segments.get(segmentIndex);
      int sliceSize = 64 * resources.config.maxBatchDocumentCount();
      int endNumber = Math.min(segment.documentCount, firstNumber + sliceSize);
      for (int number = firstNumber; number < endNumber; number++) {
        int ordinal = segment.ordinals[number];
        boolean isCurrent =
            analyzer.dependsOnContent()
                ? copy.getUpdateSequence(ordinal) <= segment.updateSequence
                : analyzer.acceptsFlags(copy.getFlags(ordinal));
        if (isCurrent && !parts.containsOrdinal(ordinal)) {
          parts.markLive(segment, number);
        }
      }
      boolean isFinished = endNumber == segment.documentCount;
      int nextIndex = isFinished ? segmentIndex + 1 : segmentIndex;
      resources.loop.execute(
          () -> restoreLiveness(commit, isValid, nextIndex, isFinished ? 0 : endNumber, restored));
    }
  }

  @Override
  public void startBuild(Position initialPosition) {
    position = initialPosition;
  }

  @Override
  public Action classifyChange(int ordinal, int flags) {
    // An offloaded installation may run now, but it changes no location from or to zero.
    if (!analyzer.acceptsFlags(flags)) {
      return parts.containsOrdinal(ordinal) ? Action.REMOVE : Action.SKIP;
    }
    return analyzer.dependsOnContent() || !parts.containsOrdinal(ordinal)
        ? Action.REINDEX
        : Action.SKIP;
  }

  @Override
  public boolean isStalled() {
    if (parts.segments.size() >= MAX_SEGMENT_COUNT) {
      maintenance.startWork();
      return true;
    }
    return maintenance.getFrozenCount() >= MAX_FROZEN_COUNT
        || resources.frozenBufferBytes > resources.config.bufferBudgetBytes() / 2;
  }

  @Override
  public CompletableFuture<Void> applyBatch(Batch batch) {
    return mutationLock.submitTask(() -> applyLocked(batch)).thenRun(this::flushIfDue);
  }

  private CompletableFuture<Void> applyLocked(Batch batch) {
    if (files.isClosed()) {
      return CompletableFuture.failedFuture(new IndexClosedException());
    }
    batch.removedOrdinals().forEach(parts::removeOrdinal);
    batch.reindexedOrdinals().forEach(parts::removeOrdinal);
    if (batch.documents().isEmpty()) {
      position = batch.position();
      return CompletableFuture.completedFuture(null);
    }
    TermBuffer buffer = activeBuffer == null ? createBuffer() : activeBuffer;
    int firstNumber = buffer.documentCount;
    CompletableFuture<TermBuffer> added =
        !analyzer.dependsOnContent() || batch.sizeBytes() <= resources.config.maxInlineBytes()
            ? CompletableFuture.completedFuture(addDocuments(batch, buffer, resources.terms))
            : resources.loop.offload(() -> addDocuments(batch, buffer, new TermList()));
    return added.thenRun(
        () -> {
          for (int number = firstNumber; number < buffer.documentCount; number++) {
            parts.setLocation(buffer, number);
          }
          position = batch.position();
          setActiveBufferBytes(files.isClosed() ? 0 : buffer.getHeapSizeBytes());
        });
  }

  private TermBuffer createBuffer() {
    long seed = resources.loop.getRandom().nextLong();
    TermBuffer buffer = new TermBuffer(analyzer.getSuffixLength(), seed, position.updateSequence());
    parts.assignSlot(buffer);
    parts.buffers.add(buffer);
    activeBuffer = buffer;
    return buffer;
  }

  private TermBuffer addDocuments(Batch batch, TermBuffer buffer, TermList terms) {
    for (int index = 0; index < batch.documents().size(); index++) {
      Document document = batch.documents().get(index);
      terms.clear();
      if (analyzer.analyze(document, terms)) {
        buffer.addDocument(batch.reindexedOrdinals().getInt(index), document.key(), terms);
      }
    }
    return buffer;
  }

  private void flushIfDue() {
    if (activeBuffer != null
        && (activeBuffer.documentCount >= resources.config.maxBufferDocumentCount()
            || activeBufferBytes > MAX_BUFFER_BYTES)) {
      freezeBuffer();
    }
    resources.enforceBufferBudget();
  }

  /** Returns the bytes that {@link #freezeBuffer} would release, or 0 if it may not run now. */
  long getFlushableBytes() {
    return mutationLock.isIdle() ? activeBufferBytes : 0;
  }

  void freezeBuffer() {
    if (activeBuffer != null && !files.isClosed()) {
      activeBuffer.updateSequence = position.updateSequence();
      activeBuffer = null;
      setActiveBufferBytes(0);
      maintenance.addFrozenBuffer();
    }
  }

  private void setActiveBufferBytes(long sizeBytes) {
    resources.activeBufferBytes += sizeBytes - activeBufferBytes;
    activeBufferBytes = sizeBytes;
  }

  /** Applies {@code read} to each segment as of the call, on the event loop as far as possible. */
  <T> CompletableFuture<List<T>> readSegments(SegmentRead<T> read) {
    List<T> results = new ArrayList<>(parts.segments.size());
    try {
      for (Segment segment : parts.segments) {
        results.add(
            read.readSegment(results.size(), segment, segment.liveBits, resources.cachedReader));
      }
      return CompletableFuture.completedFuture(results);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    } catch (CachedRegionReader.WouldBlockException exception) {
      List<Segment> rest =
          List.copyOf(parts.segments.subList(results.size(), parts.segments.size()));
      List<long[]> liveBits = rest.stream().map(segment -> segment.liveBits.clone()).toList();
      return files.offloadRead(
          () -> {
            for (int index = 0; index < rest.size(); index++) {
              results.add(
                  read.readSegment(
                      results.size(), rest.get(index), liveBits.get(index), RegionReader.BLOCKING));
            }
            return results;
          });
    }
  }

  @Override
  public boolean needsCommit() {
    return files.differsFromCommit(parts.segments);
  }

  @Override
  public CompletableFuture<Position> commit(Origin origin, CompletableFuture<Void> copySync) {
    // Removals alone start no work, so this is where mostly dead segments are noticed.
    maintenance.startWork();
    long replaySequence =
        parts.buffers.isEmpty()
            ? position.updateSequence()
            : parts.buffers.getFirst().replaySequence;
    Commit commit = new Commit(origin, new Position(replaySequence, position.purgeSequence()));
    return files.commit(commit, parts.segments, copySync).thenApply(ignored -> commit.position());
  }

  @Override
  public CompletableFuture<Void> expungePurged() {
    return maintenance.expungePurged();
  }

  @Override
  public CompletableFuture<Void> close() {
    CompletableFuture<Void> closed = files.close();
    resources.openIndexes.remove(this);
    setActiveBufferBytes(0);
    maintenance.close();
    return closed;
  }
}
