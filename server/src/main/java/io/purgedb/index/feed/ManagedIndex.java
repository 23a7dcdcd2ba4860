package io.purgedb.index.feed;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.segment.CorruptIndexException;
import io.purgedb.index.segment.IndexClosedException;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.index.segment.IndexConsumer.Commit;
import io.purgedb.index.segment.IndexMember;
import io.purgedb.index.segment.IndexResources;
import io.purgedb.index.segment.SegmentIndex;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link SegmentIndex} with a feeder for each of its copies, from its opening until it is
 * closed or dropped. It schedules the commits and the erasure passes.
 */
public final class ManagedIndex {
  /** A copy of the index, until it is removed or replaced by a rebuild. */
  public record FedCopy(ManagedIndex index, IndexMember member, IndexFeeder feeder) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(ManagedIndex.class);

  /**
   * The number of new keys with covers, about 32 MiB of heap, that starts an erasure pass early.
   */
  private static final long MIN_EARLY_PURGE_COUNT = 1 << 19;

  /** The least time between the start of an erasure pass and that of an unscheduled one. */
  private static final long MIN_EXTRA_PASS_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  public final long databaseId;
  public final long indexId;
  public final Analyzer analyzer;
  public final SegmentIndex segments;
  public final AuditReader auditReader;
  public final List<FedCopy> copies = new ArrayList<>();

  /** The start of the last complete erasure pass, or else the time of opening. */
  public long erasedAtNanos;

  private final IndexResources resources;
  private final BiConsumer<List<FedCopy>, String> invalidationListener;
  private final TaskLimiter commitLock = new TaskLimiter(1);
  private boolean isClosed;
  private boolean isDropped;
  private long polledSequenceSum;
  private long changedAtNanos;
  private long nextCommitNanos;
  private long nextErasureNanos;
  private long lastErasureStartNanos;

  /** The purge sequence of each copy at the start of the last complete pass, if that is known. */
  private Map<IndexMember, Long> erasedPurgeSequences = Map.of();

  /** The time from which a pass that fails for lack of space starts a rebuild. */
  private OptionalLong rebuildNanos = OptionalLong.empty();

  private CompletableFuture<Void> lastErasure = CompletableFuture.completedFuture(null);

  /** {@code invalidationListener} must remove the copies that it receives, and may add new ones. */
  public ManagedIndex(
      IndexResources resources,
      long databaseId,
      long indexId,
      Analyzer analyzer,
      Path path,
      BiConsumer<List<FedCopy>, String> invalidationListener) {
    this.resources = resources;
    this.databaseId = databaseId;
    this.indexId = indexId;
    this.analyzer = analyzer;
    this.invalidationListener = invalidationListener;
    this.segments = new SegmentIndex(resources, analyzer, path, this::handleFailure);
    auditReader = new AuditReader(resources, this);
    erasedAtNanos = resources.loop.getNanos();
    changedAtNanos = resources.loop.getNanos();
    lastErasureStartNanos = resources.loop.getNanos();
    // The age of the purges in existing files is unknown, so the first erasure is early.
    nextErasureNanos = resources.drawTime(0, resources.config.erasureDeadlineNanos() / 10);
    nextCommitNanos = resources.drawTime(0, resources.config.commitIntervalNanos());
  }

  /** Restores the last commit for the copies that have been added when its files are read. */
  public void open() {
    handleOutcome(
        segments
            .open()
            .thenAccept(
                isNew -> {
                  if (isNew) {
                    scheduleRegularErasure();
                  }
                }));
  }

  private void scheduleRegularErasure() {
    long deadlineNanos = resources.config.erasureDeadlineNanos();
    nextErasureNanos = resources.drawTime(deadlineNanos / 2, deadlineNanos / 6);
  }

  public FedCopy addCopy(
      ShardStore copy, CopyFeeders siblings, boolean isFirstCopy, boolean isRebuild) {
    IndexMember member = segments.addMember(copy, isFirstCopy);
    IndexFeeder feeder =
        new IndexFeeder(
            resources,
            copy,
            indexId,
            analyzer,
            siblings,
            member,
            isRebuild,
            reason -> invalidateCopy(copy, reason));
    FedCopy added = new FedCopy(this, member, feeder);
    copies.add(added);
    return added;
  }

  private void invalidateCopy(ShardStore copy, String reason) {
    invalidationListener.accept(
        copies.stream().filter(next -> next.member.copy.equals(copy)).toList(), reason);
  }

  /** Brings the next erasure pass forward, since the files hold the terms of a removed copy. */
  public void scheduleEarlyErasure() {
    erasedPurgeSequences = Map.of();
    advanceNextErasure();
  }

  private void advanceNextErasure() {
    long latestNanos = resources.loop.getNanos() + resources.config.erasureDeadlineNanos() / 60;
    nextErasureNanos = nextErasureNanos - latestNanos < 0 ? nextErasureNanos : latestNanos;
  }

  /**
   * Starts the background work that is due. Returns false if the next call may wait for a batch
   * interval, because no copy has changed for two intervals and no erasure pass is due.
   */
  public boolean pollWork(long nowNanos) {
    long sequenceSum = 0;
    for (FedCopy copy : copies) {
      sequenceSum += copy.member.copy.getUpdateSequence() + copy.member.position.updateSequence();
    }
    changedAtNanos = sequenceSum == polledSequenceSum ? changedAtNanos : nowNanos;
    polledSequenceSum = sequenceSum;
    startDueWork(nowNanos);
    long idleNanos = 2 * resources.config.batchIntervalNanos();
    return nowNanos - changedAtNanos <= idleNanos || nextErasureNanos - nowNanos <= idleNanos;
  }

  private void startDueWork(long nowNanos) {
    List.copyOf(copies).forEach(copy -> copy.feeder.pollWork(nowNanos));
    if (isClosed || !segments.awaitOpen().isDone()) {
      return;
    }
    IndexConfig config = resources.config;
    if (nowNanos - nextErasureNanos >= 0 || (lastErasure.isDone() && retainsTooManyKeys())) {
      scheduleRegularErasure();
      handleOutcome(
          startBackgroundErasure(nowNanos)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null
                        && DatabaseException.unwrap(failure) instanceof IOException cause) {
                      handleErasureFailure(cause, nowNanos);
                    }
                  }));
    } else if (needsExtraPass(nowNanos)
        && resources.tryReserveExtraPass(segments.parts.getDiskSizeBytes())) {
      // The scheduled pass meets the deadline, so a failure of this one starts no rebuild.
      handleOutcome(startBackgroundErasure(nowNanos));
    }
    if ((nowNanos - nextCommitNanos >= 0 || segments.awaitsSpareFile()) && commitLock.isIdle()) {
      nextCommitNanos = nowNanos + config.commitIntervalNanos();
      handleOutcome(commitIfChanged());
    }
  }

  private CompletableFuture<Void> startBackgroundErasure(long nowNanos) {
    lastErasureStartNanos = nowNanos;
    // Version 0.1.0 could remove a last leaf without a purge record, so a first pass trusts none.
    lastErasure =
        erasePurged(copies.stream().anyMatch(copy -> copy.feeder.commits.awaitsFirstErasure()));
    return lastErasure;
  }

  /** Returns whether the files may hold purged content that should not wait for the schedule. */
  private boolean needsExtraPass(long nowNanos) {
    return analyzer.dependsOnContent()
        && lastErasure.isDone()
        && nowNanos - lastErasureStartNanos
            >= Math.max(MIN_EXTRA_PASS_INTERVAL_NANOS, resources.config.erasureDeadlineNanos() / 60)
        && hasUnerasedPurges();
  }

  /** Returns whether a copy has a purge that no complete pass is known to cover. */
  private boolean hasUnerasedPurges() {
    return copies.stream()
        .anyMatch(
            copy ->
                copy.member.copy.getPurgeLog().getSequence()
                    > erasedPurgeSequences.getOrDefault(copy.member, 0L));
  }

  /**
   * Repeats the pass that began at {@code startNanos} soon. If the disk stays too full for it, the
   * index is rebuilt before the deadline, because erasing all its files needs no space.
   */
  private void handleErasureFailure(IOException cause, long startNanos) {
    advanceNextErasure();
    if (isClosed
        || !(cause instanceof DiskFullException)
        || erasedPurgeSequences.equals(getPurgeSequences())
        || !segments.hasUnerasedFiles()) {
      return;
    }
    // A regular pass starts within two thirds of the deadline after the previous one.
    rebuildNanos =
        OptionalLong.of(
            rebuildNanos.orElse(startNanos + resources.config.erasureDeadlineNanos() / 5));
    if (resources.loop.getNanos() - rebuildNanos.orElseThrow() >= 0) {
      invalidationListener.accept(
          List.copyOf(copies), "the disk has no space to rewrite the files with purged terms");
    }
  }

  private Map<IndexMember, Long> getPurgeSequences() {
    return copies.stream()
        .collect(
            Collectors.toMap(
                FedCopy::member, copy -> copy.member.copy.getPurgeLog().getSequence()));
  }

  /**
   * Returns whether the purged keys that wait for a pass to leave memory outnumber the documents
   * that it may rewrite. A reseed or a restore can deliver a registry that exceeds the heap.
   */
  private boolean retainsTooManyKeys() {
    long purgeCount = 0;
    long documentCount = 0;
    for (FedCopy copy : copies) {
      ShardStore.Statistics statistics = copy.member.copy.getStatistics();
      purgeCount += statistics.registryCount() - copy.member.registryCountAtErasure;
      documentCount += statistics.documentCount();
    }
    return purgeCount >= Math.max(MIN_EARLY_PURGE_COUNT, documentCount);
  }

  /**
   * Like {@link #erasePurged}, but includes superseded revisions and fails only with status 503. A
   * dropped index is being erased.
   */
  public CompletableFuture<Void> compact() {
    return convertFailure(erasePurged(true));
  }

  /** As {@link #compact}, for only the removed copies and the former states of some documents. */
  public CompletableFuture<Void> eraseFormerStates(Map<ShardId, IntSet> ordinalsByShard) {
    return convertFailure(
        Futures.awaitAll(
                List.copyOf(copies).stream().map(ManagedIndex::awaitCurrentOrRemoval).toList())
            .thenCompose(_ -> segments.expungeOrdinals(ordinalsByShard))
            .thenCompose(_ -> commitIfChanged()));
  }

  private CompletableFuture<Void> convertFailure(CompletableFuture<Void> erasure) {
    return erasure.exceptionally(
        failure -> {
          handleFailure(failure);
          if (isDropped) {
            return null;
          }
          throw DatabaseException.unwrap(failure) instanceof IOException cause
              ? DatabaseException.createUnavailable("cannot compact an index: " + cause)
              : new CompletionException(DatabaseException.unwrap(failure));
        });
  }

  /**
   * Completes when no file holds data that was purged before the call, or data of a removed copy. A
   * copy that cannot catch up fails the result, but does not prevent the pass.
   */
  private CompletableFuture<Void> erasePurged(boolean includesSuperseded) {
    if (isClosed) {
      return CompletableFuture.failedFuture(new IndexClosedException());
    }
    long startNanos = resources.loop.getNanos();
    Map<IndexMember, Long> purgeSequences = getPurgeSequences();
    List<Runnable> releases = new ArrayList<>();
    for (FedCopy copy : copies) {
      long updateSequence = copy.member.copy.getUpdateSequence();
      copy.member.registryCountAtErasure = copy.member.copy.getStatistics().registryCount();
      releases.add(() -> copy.feeder.commits.finishErasure(updateSequence));
    }
    CompletableFuture<Void> catchUp =
        Futures.awaitAll(
            List.copyOf(copies).stream().map(ManagedIndex::awaitCurrentOrRemoval).toList());
    resources.loop.schedule(
        resources.config.erasureDeadlineNanos() / 10,
        () -> {
          if (!catchUp.isDone() && !isClosed) {
            handleOutcome(eraseAheadOfScan());
          }
        });
    return catchUp
        .exceptionally(_ -> null)
        .thenCompose(_ -> segments.expungePurged(includesSuperseded))
        .thenCompose(_ -> commitIfChanged())
        .thenCompose(_ -> catchUp)
        .thenRun(
            () -> {
              erasedAtNanos = startNanos;
              erasedPurgeSequences = purgeSequences;
              rebuildNanos = OptionalLong.empty();
              releases.forEach(Runnable::run);
            });
  }

  /**
   * Meets the deadline while a build or a backlog delays the regular pass. Only a complete batch
   * advances the purge sequence, so after a purge this rewrites every file with a removed document.
   */
  private CompletableFuture<Void> eraseAheadOfScan() {
    return Futures.awaitAll(
            List.copyOf(copies).stream()
                .map(
                    copy ->
                        CompletableFuture.anyOf(
                            copy.feeder.batches.removePurgedAhead(), awaitCurrentOrRemoval(copy)))
                .toList())
        .thenCompose(_ -> segments.expungePurged(hasUnerasedPurges()))
        .thenCompose(_ -> commitIfChanged());
  }

  private static CompletableFuture<Void> awaitCurrentOrRemoval(FedCopy copy) {
    return copy.feeder
        .awaitCurrent(false)
        .exceptionallyCompose(
            failure ->
                copy.member.isClosed
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> commitIfChanged() {
    return commitLock.submitTask(this::commitLocked);
  }

  private CompletableFuture<Void> commitLocked() {
    List.copyOf(copies).forEach(copy -> copy.feeder.checkValidity());
    if (isClosed) {
      return CompletableFuture.failedFuture(new IndexClosedException());
    }
    List<FedCopy> openCopies = copies.stream().filter(copy -> copy.feeder.isOpen()).toList();
    if (!segments.needsCommit()
        && openCopies.stream().noneMatch(copy -> copy.feeder.commits.needsManifest())) {
      openCopies.forEach(copy -> copy.feeder.commits.extendCommit());
      return CompletableFuture.completedFuture(null);
    }
    Map<Integer, Commit> commits = new TreeMap<>();
    openCopies.forEach(copy -> commits.put(copy.member.shard, copy.feeder.commits.prepareCommit()));
    CompletableFuture<Void> copySync =
        Futures.awaitAll(openCopies.stream().map(copy -> copy.member.copy.awaitSync()).toList());
    return segments
        .commit(commits, copySync)
        .thenRun(
            () -> {
              for (FedCopy copy : openCopies) {
                copy.feeder.commits.finishCommit(
                    Objects.requireNonNull(commits.get(copy.member.shard)));
              }
            });
  }

  /**
   * Rebuilds all copies after corruption, logs other I/O errors, and stops the node on a defect.
   */
  public void handleFailure(Throwable failure) {
    Throwable cause = DatabaseException.unwrap(failure);
    if (!(cause instanceof IOException || cause instanceof DatabaseException)) {
      resources.loop.halt(cause);
    } else if (!isClosed && cause instanceof CorruptIndexException) {
      invalidationListener.accept(List.copyOf(copies), String.valueOf(cause.getMessage()));
    } else if (!isClosed) {
      LOGGER.warn("{} will retry after {}", segments.getPath(), cause.toString());
    }
  }

  private void handleOutcome(CompletableFuture<Void> task) {
    resources.haltOnFailure(
        task.exceptionally(
            failure -> {
              handleFailure(failure);
              return null;
            }));
  }

  /** Closes the index, whose files the caller erases when the result completes. */
  public CompletableFuture<Void> drop() {
    isDropped = true;
    return close();
  }

  /** Completes when no file is open any more. It does not commit. */
  public CompletableFuture<Void> close() {
    isClosed = true;
    CompletableFuture<Void> closed = segments.close();
    List.copyOf(copies).forEach(copy -> copy.feeder.close());
    return closed;
  }
}
