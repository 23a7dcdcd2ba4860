package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.analysis.WordAnalyzer;
import io.purgedb.index.buffer.DocumentBuffer;
import io.purgedb.index.buffer.PostingBuffer;
import io.purgedb.index.buffer.TermBuffer;
import io.purgedb.index.buffer.WordBuffer;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.postings.LiveSnapshots;
import io.purgedb.index.segment.IndexConsumer.Batch;
import io.purgedb.index.segment.IndexConsumer.Commit;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOFunction;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An index made of memory buffers and segments, which hold the documents of one or more copies of a
 * database: its <em>members</em>.
 *
 * <p>Removals are never written. On opening, a segment's document is live only if the copy has not
 * changed it since the segment's update sequence; any later state is in a later segment or is
 * replayed. So a commit that records purges needs no new segment.
 */
public final class SegmentIndex {
  /** Reads one segment. It may be abandoned on the event loop and repeated on another thread. */
  @FunctionalInterface
  public interface SegmentRead<T> {
    T readSegment(int segmentIndex, Segment segment, long[] liveBits, RegionReader reader)
        throws IOException;
  }

  /** A scan sorts the new terms of a buffer on the event loop, so such a buffer stays small. */
  private static final int MAX_ORDERED_BUFFER_COUNT = 4096;

  /** A batch above this fraction of the buffer budget gets a {@link DocumentBuffer}. */
  private static final int MIN_BATCHES_PER_BUDGET = 96;

  private static final int MAX_CONCURRENT_READ_COUNT = 8;

  /** An index is large once its segments hold the documents of this many full buffers. */
  private static final int MIN_LARGE_BUFFER_COUNT = 8;

  private static final long FLUSH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_FROZEN_COUNT = 2;
  private static final int MAX_MERGEABLE_COUNT = 64;

  public final PartSet parts = new PartSet();

  final IndexResources resources;
  private final Analyzer analyzer;
  private final SegmentFiles files;
  private final SegmentMaintenance maintenance;

  /** Held while a batch, a new segment or a change of the members is applied. */
  private final TaskLimiter mutationLock = new TaskLimiter(1);

  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  private @Nullable PostingBuffer activeBuffer;

  /** The share of {@link IndexResources#activeBufferBytes} that belongs to this index. */
  private long activeBufferBytes;

  /** {@code failureListener} receives the I/O errors of background work, which is then retried. */
  public SegmentIndex(
      IndexResources resources,
      Analyzer analyzer,
      Path directory,
      Consumer<Throwable> failureListener) {
    this.resources = resources;
    this.analyzer = analyzer;
    this.files = new SegmentFiles(resources, analyzer, directory);
    this.maintenance =
        new SegmentMaintenance(resources, analyzer, parts, files, mutationLock, failureListener);
    resources.openIndexes.add(this);
  }

  public Path getPath() {
    return files.getPath();
  }

  /** Returns the size of the segments and of the spare files. */
  public long getDiskSizeBytes() {
    return parts.getDiskSizeBytes() + files.getSpareBytes();
  }

  /** Adds {@code copy}, whose shard has no open member. */
  public IndexMember addMember(ShardStore copy, boolean isFirstCopy) {
    IndexMember member = new IndexMember(this, analyzer, copy, isFirstCopy);
    runLocked(() -> parts.members.put(member.shard, member));
    return member;
  }

  void removeMember(IndexMember member) {
    if (!files.isClosed()) {
      runLocked(() -> parts.removeMember(member));
    }
  }

  private void runLocked(Runnable action) {
    resources.haltOnFailure(
        mutationLock.submitTask(() -> CompletableFuture.completedFuture(null).thenRun(action)));
  }

  /**
   * Opens the files, restores the members that have a valid commit, and returns whether the index
   * is new.
   */
  public CompletableFuture<Boolean> open() {
    return files
        .openSnapshot()
        .thenCompose(
            snapshot -> {
              snapshot.segments().forEach(parts::assignSlot);
              snapshot.segments().forEach(parts::addSegment);
              return new LivenessRestorer(resources, parts, snapshot.commits())
                  .restoreMembers()
                  .thenRun(() -> opened.complete(null))
                  .thenApply(_ -> snapshot.commits().isEmpty() && snapshot.allPaths().isEmpty());
            });
  }

  /** Completes after {@link #open} has succeeded, and never fails. */
  public CompletableFuture<Void> awaitOpen() {
    return opened;
  }

  boolean isStalled() {
    int segmentCount = parts.segments.size();
    if (segmentCount >= MAX_MERGEABLE_COUNT
        && (segmentCount >= PartSet.MAX_SEGMENT_COUNT
            || MergePolicy.countMergeable(parts.segments) >= MAX_MERGEABLE_COUNT)) {
      maintenance.startWork();
      return true;
    }
    // Frozen buffers may use what the active ones leave, because the flushes of two indexes
    // overlap.
    long budgetBytes = resources.config.bufferBudgetBytes();
    return maintenance.getFrozenCount() >= MAX_FROZEN_COUNT
        || resources.frozenBufferBytes
            > Math.max(budgetBytes, 2 * budgetBytes - resources.activeBufferBytes);
  }

  CompletableFuture<Void> applyBatch(IndexMember member, Batch batch) {
    CompletableFuture<Void> applied =
        mutationLock.isIdle() && isInline(batch) && findGrowingBuffer() == null
            ? applyLocked(member, batch)
            : mutationLock.submitTask(
                // The batches of many copies may have queued for the lock, and queries for them.
                () ->
                    growBuffer()
                        .thenCompose(
                            _ ->
                                resources.runInQuantum(
                                    WorkClass.BACKLOG, () -> applyLocked(member, batch))));
    return applied.thenRun(resources::enforceBufferBudget);
  }

  private @Nullable WordBuffer findGrowingBuffer() {
    return activeBuffer instanceof WordBuffer words && words.needsLargeGrowth() ? words : null;
  }

  private CompletableFuture<Void> growBuffer() {
    WordBuffer words = findGrowingBuffer();
    return words == null
        ? CompletableFuture.completedFuture(null)
        : resources.offloadUnderLock(words::prepareGrowth).thenAccept(Runnable::run);
  }

  private boolean isInline(Batch batch) {
    return !analyzer.dependsOnContent() || batch.sizeBytes() <= resources.config.maxInlineBytes();
  }

  private CompletableFuture<Void> applyLocked(IndexMember member, Batch batch) {
    if (member.isClosed) {
      return CompletableFuture.failedFuture(new IndexClosedException());
    }
    for (int index = 0; index < batch.removedOrdinals().size(); index++) {
      parts.removeOrdinal(member, batch.removedOrdinals().getInt(index));
    }
    if (batch.documents().isEmpty()) {
      member.position = batch.position();
      return CompletableFuture.completedFuture(null);
    }
    if (analyzer instanceof WordAnalyzer text
        && batch.sizeBytes() > resources.config.bufferBudgetBytes() / MIN_BATCHES_PER_BUDGET) {
      Supplier<int[]> countPositions =
          () -> batch.documents().stream().mapToInt(text::countPositions).toArray();
      CompletableFuture<int[]> lengths =
          isInline(batch)
              ? CompletableFuture.completedFuture(countPositions.get())
              : resources.loop.offload(countPositions::get);
      return lengths.thenAccept(counted -> addDocumentBuffer(text, member, batch, counted));
    }
    PostingBuffer buffer = activeBuffer == null ? createBuffer() : activeBuffer;
    BatchWriter writer = new BatchWriter(resources, analyzer, parts, buffer, member, batch);
    if (!isInline(batch)) {
      return writer.writeInSlices().thenRun(() -> finishBatch(member, batch, buffer));
    }
    writer.writeInline();
    finishBatch(member, batch, buffer);
    return CompletableFuture.completedFuture(null);
  }

  private void addDocumentBuffer(
      WordAnalyzer text, IndexMember member, Batch batch, int[] lengths) {
    freezeBuffer();
    DocumentBuffer documents = new DocumentBuffer(text, resources.loop.getRandom().nextLong());
    activateBuffer(documents);
    BatchWriter.writeContent(lengths, parts, documents, member, batch);
    finishBatch(member, batch, documents);
    freezeBuffer();
  }

  private PostingBuffer createBuffer() {
    PostingBuffer buffer =
        analyzer.isOrderedByTerm()
            ? new TermBuffer()
            : new WordBuffer(resources.loop.getRandom().nextLong());
    activateBuffer(buffer);
    return buffer;
  }

  private void activateBuffer(PostingBuffer buffer) {
    parts.assignSlot(buffer);
    parts.buffers.add(buffer);
    activeBuffer = buffer;
  }

  private void finishBatch(IndexMember member, Batch batch, PostingBuffer buffer) {
    buffer.extendSequenceRange(
        member.shard,
        member.buildId,
        member.position.updateSequence(),
        batch.position().updateSequence());
    member.position = batch.position();
    setActiveBufferBytes(files.isClosed() ? 0 : buffer.getHeapSizeBytes());
    if ((buffer instanceof WordBuffer words && words.isCrowded())
        || buffer.documentCount >= resources.config.maxBufferDocumentCount()
        || (analyzer.isOrderedByTerm() && buffer.documentCount >= MAX_ORDERED_BUFFER_COUNT)
        // One frozen buffer then stays within the budget, so its flush stalls no batch.
        || activeBufferBytes > resources.config.bufferBudgetBytes() / 4 * 3) {
      freezeBuffer();
    }
  }

  /** Returns the bytes that {@link #freezeBuffer} would release, or 0 if it may not run now. */
  long getFlushableBytes() {
    return mutationLock.isIdle() ? activeBufferBytes : 0;
  }

  void freezeBuffer() {
    if (activeBuffer != null && !files.isClosed()) {

      activeBuffer = null;
      setActiveBufferBytes(0);
      maintenance.addFrozenBuffer();
    }
  }

  private void setActiveBufferBytes(long sizeBytes) {
    resources.activeBufferBytes += sizeBytes - activeBufferBytes;
    activeBufferBytes = sizeBytes;
  }

  /**
   * Applies {@code read} to each segment as of the call, on the event loop as far as possible. The
   * segments that need the device are read concurrently. The results are in no order.
   */
  public <T> CompletableFuture<List<T>> readSegments(SegmentRead<T> read) {
    return readSegments(read, _ -> {});
  }

  /**
   * As the other overload. If one other thread reads the last of the segments, it then passes the
   * results of all to {@code continuation}.
   */
  public <T> CompletableFuture<List<T>> readSegments(
      SegmentRead<T> read, Continuation<T> continuation) {
    maintenance.countQuery();
    int segmentCount = parts.segments.size();
    List<T> results = new ArrayList<>(segmentCount);
    List<CompletableFuture<List<T>>> reads = new ArrayList<>(1);
    reads.add(CompletableFuture.completedFuture(results));
    for (int start = 0, end; start < segmentCount; start = end) {
      Segment segment = parts.segments.get(start);
      end = start + 1;
      try {
        results.add(read.readSegment(start, segment, segment.liveBits, resources.cachedReader));
      } catch (IOException exception) {
        return CompletableFuture.failedFuture(exception);
      } catch (CachedRegionReader.WouldBlockException exception) {
        end =
            exception.isCacheMiss && reads.size() < MAX_CONCURRENT_READ_COUNT ? end : segmentCount;
        Continuation<T> continueWithAll =
            reads.size() > 1 || end < segmentCount
                ? _ -> {}
                : lastResults ->
                    continuation.continueBlocking(
                        Stream.concat(results.stream(), lastResults.stream()).toList());
        reads.add(offloadSegments(read, start, end, continueWithAll));
      }
    }
    return Futures.concatenateAll(reads);
  }

  /**
   * In a large index, leaves the current query only a few lookups on the event loop. Searches that
   * use the whole budget fill the loop while other cores idle; see journal/search-threads.md.
   */
  public void limitInlineReadsIfLarge() {
    long documentCount = parts.segments.stream().mapToLong(segment -> segment.documentCount).sum();
    if (documentCount
        >= (long) MIN_LARGE_BUFFER_COUNT * resources.config.maxBufferDocumentCount()) {
      resources.cachedReader.limitBudget(resources.config.maxInlineBytes() / 3);
    }
  }

  /** Uses the results of a {@link SegmentRead} on a thread that may block. */
  public interface Continuation<T> {
    void continueBlocking(List<T> results) throws IOException;
  }

  private <T> CompletableFuture<List<T>> offloadSegments(
      SegmentRead<T> read, int start, int end, Continuation<T> continuation) {
    List<Segment> segments = List.copyOf(parts.segments.subList(start, end));
    List<LiveSnapshots.Snapshot> snapshots = new ArrayList<>(segments.size());
    segments.forEach(
        segment -> snapshots.add(segment.liveSnapshots.acquireSnapshot(segment.liveBits)));
    return files
        .offloadRead(
            () -> {
              List<T> results = new ArrayList<>(segments.size());
              for (int index = 0; index < segments.size(); index++) {
                results.add(
                    read.readSegment(
                        start + index,
                        segments.get(index),
                        snapshots.get(index).bits,
                        RegionReader.BLOCKING));
              }
              continuation.continueBlocking(results);
              return results;
            })
        .whenComplete((_, _) -> snapshots.forEach(LiveSnapshots.Snapshot::releaseSnapshot));
  }

  /**
   * Continues a {@link #readSegments} under {@link #retainOrdinals}: with {@code cachedRead} on the
   * event loop or, if that is null or would block, with {@code blockingRead} on another thread.
   */
  public <T> CompletableFuture<T> continueRead(
      @Nullable IOSupplier<T> cachedRead, Callable<T> blockingRead) {
    try {
      return cachedRead == null
          ? files.offloadRead(blockingRead)
          : CompletableFuture.completedFuture(cachedRead.get());
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    } catch (CachedRegionReader.WouldBlockException exception) {
      return files.offloadRead(blockingRead);
    }
  }

  /**
   * Runs {@code read} of the present segments on another thread, or first tries it on the event
   * loop.
   */
  public <T> CompletableFuture<T> readParts(
      boolean triesEventLoop, IOFunction<RegionReader, T> read) {
    return continueRead(
        triesEventLoop ? () -> read.apply(resources.cachedReader) : null,
        () -> read.apply(RegionReader.BLOCKING));
  }

  /** Runs the read that {@code startRead} begins while no batch or flush changes the buffers. */
  public <T> CompletableFuture<T> readLocked(Supplier<CompletableFuture<T>> startRead) {
    return mutationLock.submitTask(startRead);
  }

  /** Keeps the members from reusing the ordinals of the live documents until {@code read} ends. */
  public <T> CompletableFuture<T> retainOrdinals(CompletableFuture<T> read) {
    return read.isDone() ? read : files.trackRead(read);
  }

  SegmentImport createImport(IndexMember member) {
    return new SegmentImport(resources, parts, files, mutationLock, member);
  }

  /**
   * Starts an export of {@code member}, which the caller must close. It first flushes the buffers,
   * if they are worth a transfer, unless that takes until {@code deadlineNanos}.
   */
  public CompletableFuture<SegmentExport> startExport(IndexMember member, long deadlineNanos) {
    return mutationLock
        .submitTask(
            () -> {
              if (activeBuffer != null
                  && activeBuffer.liveCount >= resources.transferLimits.minDocumentCount()
                  && activeBuffer.findReplaySequence(member.shard, member.buildId) >= 0) {
                freezeBuffer();
              }
              return CompletableFuture.completedFuture(
                  List.copyOf(parts.buffers.subList(0, maintenance.getFrozenCount())));
            })
        .thenCompose(frozenBuffers -> awaitFlush(frozenBuffers, deadlineNanos))
        .thenCompose(
            _ ->
                mutationLock.submitTask(
                    () ->
                        files.isClosed() || member.isClosed
                            ? CompletableFuture.failedFuture(new IndexClosedException())
                            : CompletableFuture.completedFuture(
                                new SegmentExport(member, analyzer, resources, files, parts))));
  }

  private CompletableFuture<Void> awaitFlush(List<PostingBuffer> buffers, long deadlineNanos) {
    return Collections.disjoint(buffers, parts.buffers)
            || resources.loop.getNanos() - deadlineNanos >= 0
        ? CompletableFuture.completedFuture(null)
        : resources
            .loop
            .delay(FLUSH_POLL_NANOS)
            .thenCompose(_ -> awaitFlush(buffers, deadlineNanos));
  }

  /** Adds the postings of every part to {@code audits}, on another thread. */
  public CompletableFuture<List<IndexAudit>> readForAudits(List<IndexAudit> audits) {
    Supplier<CompletableFuture<List<IndexAudit>>> startRead =
        () -> {
          for (IndexAudit audit : audits) {
            audit.recordPosition();
            IndexMember member = audit.getMember();
            if (activeBuffer != null
                && activeBuffer.findReplaySequence(member.shard, member.buildId) >= 0) {
              freezeBuffer();
            }
          }
          List<IndexPart> snapshot = new ArrayList<>(parts.buffers);
          snapshot.remove(activeBuffer);
          snapshot.addAll(parts.segments);
          List<long[]> liveBits = snapshot.stream().map(part -> part.liveBits.clone()).toList();
          return files.offloadRead(
              () -> {
                for (int index = 0; index < snapshot.size(); index++) {
                  IndexAudit.readPart(snapshot.get(index), liveBits.get(index), audits);
                }
                return audits;
              });
        };
    // The lock covers the snapshot, but not the read.
    return mutationLock
        .submitTask(() -> CompletableFuture.completedFuture(startRead.get()))
        .thenCompose(Function.identity());
  }

  /**
   * Returns whether files that {@link #expungePurged} selected still await a rewrite or a commit.
   */
  public boolean hasUnerasedFiles() {
    return files.hasReleasedFiles() || parts.segments.stream().anyMatch(each -> each.needsErasure);
  }

  /** Returns whether a commit would release a file that the running erasure pass can overwrite. */
  public boolean awaitsSpareFile() {
    return files.hasReleasedFiles() && maintenance.hasLargeRewrite();
  }

  /** Returns whether a new manifest would save replay work or release files. */
  public boolean needsCommit() {
    // Removals alone start no work, so this is where mostly dead segments are noticed.
    maintenance.startWork();
    return files.differsFromCommit(parts.segments);
  }

  /**
   * Makes the current segments durable with the {@code commits} of the members, but writes nothing
   * before {@code copySync} completes. Completes once the files that it released are erased.
   */
  public CompletableFuture<Void> commit(
      Map<Integer, Commit> commits, CompletableFuture<Void> copySync) {
    return files.commit(commits, parts.segments, copySync);
  }

  /**
   * Completes when the next commit will leave no file with data of the purges applied so far, or of
   * the members removed so far, or with {@code includesSuperseded} of any superseded revision, and
   * no running read holds their ordinals.
   */
  public CompletableFuture<Void> expungePurged(boolean includesSuperseded) {
    return runErasurePass(() -> maintenance.expungePurged(includesSuperseded));
  }

  /**
   * As {@link #expungePurged}, for only the removed members and the former states of some
   * documents.
   */
  public CompletableFuture<Void> expungeOrdinals(Map<ShardId, IntSet> ordinalsByShard) {
    return runErasurePass(() -> maintenance.expungeOrdinals(ordinalsByShard));
  }

  private CompletableFuture<Void> runErasurePass(Supplier<CompletableFuture<Void>> startPass) {
    // The lock makes this follow the removals that are still queued.
    return mutationLock
        .submitTask(() -> CompletableFuture.completedFuture(null))
        .thenCompose(
            _ ->
                files.isClosed() || !opened.isDone()
                    ? CompletableFuture.failedFuture(new IndexClosedException())
                    : startPass.get())
        .thenCompose(_ -> files.awaitReads());
  }

  /** Completes when no file is open any more. It does not commit. */
  public CompletableFuture<Void> close() {
    CompletableFuture<Void> closed = files.close();
    resources.openIndexes.remove(this);
    parts.segments.forEach(segment -> segment.cache.close());
    setActiveBufferBytes(0);
    maintenance.close();
    return closed;
  }
}
