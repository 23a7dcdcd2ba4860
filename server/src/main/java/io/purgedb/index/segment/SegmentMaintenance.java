package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.buffer.PostingBuffer;
import io.purgedb.index.postings.Bitmaps;
import io.purgedb.index.postings.IndexPart;
import io.purgedb.index.segment.Segment.Section;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.scheduler.WorkClass;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Flushes, merges and expunges the parts of one index: one flush and one merge at a time. */
final class SegmentMaintenance {
  /** The number of document bytes that take as long to index as one location takes to update. */
  private static final int TRANSFER_COST_BYTES = 64;

  /** From this many queries for each flush, further segments cost more than further merges. */
  private static final int MIN_FREQUENT_QUERY_COUNT = 20_000;

  private final IndexResources resources;
  private final Analyzer analyzer;
  private final PartSet parts;
  private final SegmentFiles files;
  private final TaskLimiter mutationLock;
  private final Consumer<Throwable> failureListener;

  /** The first {@code frozenCount} buffers accept no more documents. */
  private int frozenCount;

  /** Each flush halves it. */
  private long recentQueryCount;

  private boolean isFlushing;
  private boolean isMerging;

  /** Whether the running flush began before the last call of {@link #expungePurged}. */
  private boolean isFlushOutdated;

  /** Counts the calls of {@link #expungePurged} that included superseded revisions. */
  private int supersededPassCount;

  private @Nullable CompletableFuture<Void> erasure;

  /** By shard index, the arguments of {@link #expungeOrdinals} for which {@link #erasure} waits. */
  private final Map<Integer, IntSet> erasedOrdinalsByShard = new HashMap<>();

  private int ordinalPassCount;

  SegmentMaintenance(
      IndexResources resources,
      Analyzer analyzer,
      PartSet parts,
      SegmentFiles files,
      TaskLimiter mutationLock,
      Consumer<Throwable> failureListener) {
    this.resources = resources;
    this.analyzer = analyzer;
    this.parts = parts;
    this.files = files;
    this.mutationLock = mutationLock;
    this.failureListener = failureListener;
  }

  void countQuery() {
    recentQueryCount++;
  }

  int getFrozenCount() {
    return frozenCount;
  }

  /** Queues the newest buffer for a flush. */
  void addFrozenBuffer() {
    recentQueryCount /= 2;
    frozenCount++;
    resources.frozenBufferBytes += parts.buffers.getLast().getHeapSizeBytes();
    // The batch that fills a buffer may run in the class of a query.
    resources.loop.runAs(WorkClass.MAINTENANCE, this::startWork);
  }

  /**
   * Completes when no unreleased file holds data of the purges that are applied at the call, and
   * with {@code includesSuperseded} none of the revisions that are superseded at the call.
   */
  CompletableFuture<Void> expungePurged(boolean includesSuperseded) {
    if (includesSuperseded) {
      supersededPassCount++;
      parts.segments.forEach(SegmentMaintenance::markIfObsolete);
    }
    parts.members.values().forEach(next -> next.erasureSequence = next.position.purgeSequence());
    parts.segments.forEach(this::markForErasure);
    return awaitErasure();
  }

  /**
   * As {@link #expungePurged}, for only the removed members and the former states of some
   * documents.
   */
  CompletableFuture<Void> expungeOrdinals(Map<ShardId, IntSet> ordinalsByShard) {
    ordinalPassCount++;
    ordinalsByShard.forEach(
        (shard, ordinals) ->
            erasedOrdinalsByShard
                .computeIfAbsent(shard.index(), _ -> new IntOpenHashSet())
                .addAll(ordinals));
    parts.segments.forEach(this::markForOrdinals);
    return awaitErasure();
  }

  private void markForOrdinals(Segment segment) {
    BitSet liveNumbers = BitSet.valueOf(segment.liveBits);
    for (Section section : segment.sections) {
      segment.needsErasure |= parts.findMember(section) == null;
      IntSet ordinals = erasedOrdinalsByShard.getOrDefault(section.shard(), IntSet.of());
      for (int number = liveNumbers.nextClearBit(section.start());
          number < section.end() && !ordinals.isEmpty() && !segment.needsErasure;
          number = liveNumbers.nextClearBit(number + 1)) {
        segment.needsErasure = ordinals.contains(segment.getOrdinal(number));
      }
    }
  }

  private CompletableFuture<Void> awaitErasure() {
    isFlushOutdated = isFlushing;
    CompletableFuture<Void> result = erasure == null ? new CompletableFuture<>() : erasure;
    erasure = result;
    startWork();
    return result.thenCompose(_ -> files.releaseSpareFiles());
  }

  private static void markIfObsolete(Segment segment) {
    segment.needsErasure |= segment.liveCount < segment.documentCount;
  }

  /** Marks a file that may hold purged data, or that holds data of a removed member. */
  private void markForErasure(Segment segment) {
    for (Section section : segment.sections) {
      IndexMember member = parts.findMember(section);
      segment.needsErasure |=
          member == null
              || (section.purgeSequence() < member.erasureSequence
                  && Bitmaps.countRange(segment.liveBits, section.start(), section.end())
                      < section.end() - section.start());
    }
  }

  void close() {
    for (PostingBuffer buffer : parts.buffers.subList(0, frozenCount)) {
      resources.frozenBufferBytes -= buffer.getHeapSizeBytes();
    }
    frozenCount = 0;
    finishErasure(new IndexClosedException());
  }

  /** Starts the flush and the merge that are due, if any. */
  void startWork() {
    if (files.isClosed()) {
      return;
    }
    if (!isFlushing && frozenCount > 0) {
      isFlushing = true;
      isFlushOutdated = false;
      finishJob(flushBuffer(parts.buffers.getFirst()), () -> isFlushing = false);
    }
    if (!isMerging && !selectMergeInputs().isEmpty()) {
      isMerging = true;
      finishJob(
          resources
              .merges
              .submitTask(() -> rewriteParts(selectMergeInputs()))
              .thenCompose(_ -> awaitSpareFile()),
          () -> isMerging = false);
    }
    if (erasure != null
        && !(isFlushing && isFlushOutdated)
        && parts.segments.stream().noneMatch(segment -> segment.needsErasure)) {
      finishErasure(null);
    }
  }

  boolean hasLargeRewrite() {
    return parts.segments.stream()
        .anyMatch(
            next -> next.needsErasure && next.liveCount > MergePolicy.LARGE_DOCUMENT_COUNT / 2);
  }

  /** Lets the next commit release the inputs of a merge, if a large rewrite can then reuse one. */
  private CompletableFuture<Void> awaitSpareFile() {
    return hasLargeRewrite()
        ? resources.loop.delay(2 * resources.config.pollIntervalNanos())
        : CompletableFuture.completedFuture(null);
  }

  private CompletableFuture<Void> flushBuffer(PostingBuffer buffer) {
    long sizeBytes = buffer.estimateFlushBytes();
    return sizeBytes == 0
        ? rewriteParts(List.of(buffer))
        : resources.loop.runWithMemory(
            MemoryPool.BATCH, sizeBytes, () -> rewriteParts(List.of(buffer)));
  }

  private List<Segment> selectMergeInputs() {
    boolean isQueried =
        recentQueryCount >= MIN_FREQUENT_QUERY_COUNT
            || parts.members.values().stream().anyMatch(IndexMember::isQueried);
    List<Segment> inputs =
        MergePolicy.selectInputs(
            parts.segments, resources.config.mergeFactor() * (isQueried ? 1 : 2));
    return inputs.isEmpty() && resources.fileSystem.isEncrypting()
        ? parts.segments.stream().filter(each -> !each.file.isEncrypted()).limit(1).toList()
        : inputs;
  }

  private CompletableFuture<Void> rewriteParts(List<? extends IndexPart> inputs) {
    if (inputs.stream().allMatch(input -> input.liveCount == 0)) {
      return CompletableFuture.runAsync(() -> replaceParts(inputs, null, _ -> {}), resources.loop);
    }
    Consumer<Segment> outputMarker = createOutputMarker();
    return files
        .buildSegment(
            new SegmentBuilder(analyzer, inputs, parts.members.values()),
            inputs.stream().mapToInt(input -> input.liveCount).sum())
        .thenCompose(
            output -> mutationLock.submitTask(() -> installSegment(inputs, output, outputMarker)));
  }

  /**
   * Returns what applies the erasure passes that begin after the call to the output of a rewrite.
   */
  private Consumer<Segment> createOutputMarker() {
    int initialSupersededCount = supersededPassCount;
    int initialOrdinalCount = ordinalPassCount;
    return output -> {
      markForErasure(output);
      if (initialSupersededCount != supersededPassCount) {
        markIfObsolete(output);
      }
      if (initialOrdinalCount != ordinalPassCount) {
        markForOrdinals(output);
      }
    };
  }

  private CompletableFuture<Void> installSegment(
      List<? extends IndexPart> inputs, Segment output, Consumer<Segment> outputMarker) {
    parts.assignSlot(output);
    if (output.documentCount * TRANSFER_COST_BYTES <= resources.config.maxInlineBytes()) {
      parts.transferLiveness(inputs, output);
      replaceParts(inputs, output, outputMarker);
      return CompletableFuture.completedFuture(null);
    }
    return resources
        .offloadUnderLock(
            () -> {
              parts.transferLiveness(inputs, output);
              return output;
            })
        .thenRun(() -> replaceParts(inputs, output, outputMarker));
  }

  private void replaceParts(
      List<? extends IndexPart> inputs, @Nullable Segment output, Consumer<Segment> outputMarker) {
    if (files.isClosed()) {
      return;
    }
    for (IndexPart input : inputs) {
      parts.removePart(input);
      if (input instanceof Segment segment) {
        files.releaseSegment(segment);
      } else {
        frozenCount--;
        resources.frozenBufferBytes -= input.getHeapSizeBytes();
      }
    }
    if (output != null) {
      parts.addSegment(output);
      if (erasure != null) {
        outputMarker.accept(output);
      }
    }
  }

  /** Runs {@code markIdle} and starts more work after {@code job}; later, if the job failed. */
  private void finishJob(CompletableFuture<Void> job, Runnable markIdle) {
    WorkClass workClass = resources.loop.getWorkClass();
    Runnable resume =
        () -> {
          markIdle.run();
          startWork();
        };
    job.whenComplete(
        (ignored, failure) -> {
          if (failure == null) {
            resources.loop.execute(workClass, resume);
          } else if (DatabaseException.unwrap(failure) instanceof IOException cause) {
            resources.loop.schedule(resources.config.pollIntervalNanos(), resume);
            finishErasure(cause);
            failureListener.accept(cause);
          } else {
            resources.loop.halt(failure);
          }
        });
  }

  private void finishErasure(@Nullable Throwable failure) {
    CompletableFuture<Void> finished = erasure;
    erasure = null;
    erasedOrdinalsByShard.clear();
    if (finished != null && failure == null) {
      finished.complete(null);
    } else if (finished != null) {
      finished.completeExceptionally(failure);
    }
  }
}
