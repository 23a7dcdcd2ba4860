package io.purgedb.shard;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Revision;
import io.purgedb.replication.sync.ChangeCursors;
import io.purgedb.shard.ChangesEvaluator.Change;
import io.purgedb.shard.ChangesEvaluator.ShardChanges;
import io.purgedb.shard.ChangesEvaluator.ShardRange;
import io.purgedb.shard.DocumentLoader.Target;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntComparator;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One copy's part of a batch of changes. {@link #run} appends the documents to load to the targets
 * of the whole response, and {@link #finish} turns them into rows.
 *
 * <p>A <em>cursor</em> is the last key that was passed: its sequence, or in a sweep its ordinal. In
 * a descending scan it is the sequence below that of the key.
 */
final class ChangeScan {
  /** A loaded document and the filter's verdict. A purged document has no row. */
  record Candidate(Document document, List<Revision> rejectedLeaves) {
    boolean hasRow() {
      return rejectedLeaves.size() < document.leaves().size();
    }
  }

  /** Up to this many changes, the pending count omits local and purged documents. */
  private static final int MAX_COUNTED_CHANGE_COUNT = 256;

  private final ShardStore copy;
  private final int copyIndex;
  private final ShardRange range;
  private final @Nullable List<DocumentKey> keys;
  private final @Nullable PartitionOrdinals partition;
  private final List<Target> targets;
  private final int firstTargetIndex;
  private final LongArrayList candidateCursors = new LongArrayList(0);
  private ShardPosition start;
  private boolean isDescending;
  private @Nullable Sweep sweep;

  /** The sweep that follows a descending scan. */
  private @Nullable Sweep nextSweep;

  private long startSequence;
  private long startCursor;
  private long lastCursor;
  private int remainingHiddenCount;

  /** The reader's position if it gets every candidate, or null if the scan stopped early. */
  private @Nullable ShardPosition end;

  /** {@code keys} is the result of {@link ChangeFilter#findKeys}. */
  ChangeScan(
      ShardStore copy,
      int copyIndex,
      ShardRange range,
      @Nullable List<DocumentKey> keys,
      @Nullable PartitionOrdinals partition,
      List<Target> targets) {
    this.partition = partition;
    this.copy = copy;
    this.copyIndex = copyIndex;
    this.range = range;
    this.start = range.start();
    this.keys = keys;
    this.targets = targets;
    this.firstTargetIndex = targets.size();
  }

  /** Returns the sequence of {@code copy} after which a reader at {@code start} resumes. */
  static long getStartSequence(
      ChangeCursors cursors, ShardStore copy, int copyIndex, ShardPosition start) {
    long sequence = cursors.clampSequence(copy.getShard(), start.getSequence(copyIndex));
    // If the copy has no such change, only a restart is certain to skip nothing.
    return sequence > copy.getUpdateSequence() ? 0 : sequence;
  }

  void run(ChangeCursors cursors, int maxHiddenCount) {
    remainingHiddenCount = maxHiddenCount;
    startSequence = getStartSequence(cursors, copy, copyIndex, start);
    ShardPosition head = start.advanceToHead(copyIndex, cursors.getPeerCursors(copy.getShard()));
    Sweep requested = range.sweep();
    if (requested != null) {
      boolean canResume = requested.hasStartedOn(copy) && requested.end().issuer() == copyIndex;
      runSweep(canResume ? requested : Sweep.start(copy, startSequence, head));
      return;
    }
    startCursor = startSequence;
    lastCursor = startSequence;
    end = scanAscending() ? head : null;
  }

  /** Returns whether the scan reached the head. */
  private boolean scanAscending() {
    if (partition != null) {
      return scanOrdinals(partition.streamCandidates());
    }
    if (keys != null && keys.size() < estimateScanLength(keys.size())) {
      return scanOrdinals(
          keys.stream().mapToInt(copy::findOrdinal).filter(ordinal -> ordinal >= 0));
    }
    return copy.scanChanges(startSequence, this::visitKey);
  }

  /**
   * Scans downward from the reader's position, or from the head if another copy issued that. An
   * update moves its key above that head, so a sweep of those changes follows once the position is
   * 0.
   */
  void runDescending(ChangeCursors cursors, int maxHiddenCount) {
    remainingHiddenCount = maxHiddenCount;
    isDescending = true;
    Sweep requested = range.sweep();
    if (requested == null
        || requested.continuityId() != copy.getContinuityId()
        || requested.end().issuer() != copyIndex) {
      start =
          requested == null
              ? start.advanceToHead(copyIndex, cursors.getPeerCursors(copy.getShard()))
              : start.advanceTo(copyIndex, copy.getUpdateSequence());
      requested = Sweep.createUnstarted(copy, start);
    } else if (start.getIssuerSequence() == 0) {
      startSequence = requested.end().getIssuerSequence();
      runSweep(
          requested.hasStartedOn(copy)
              ? requested
              : Sweep.start(copy, startSequence, requested.end()));
      end = end == null ? null : start;
      return;
    }
    nextSweep = requested;
    startCursor = start.getIssuerSequence();
    lastCursor = startCursor;
    if (partition != null
        ? scanOrdinals(partition.streamCandidates())
        : copy.scanChangesDescending(
            startCursor, (sequence, ordinal) -> visitKey(sequence - 1, ordinal))) {
      lastCursor = 0;
      boolean hasLaterChanges = copy.getUpdateSequence() > requested.end().getIssuerSequence();
      end = hasLaterChanges ? null : start.advanceTo(copyIndex, 0);
    }
  }

  private void runSweep(Sweep current) {
    sweep = current;
    startCursor = current.nextOrdinal() - 1L;
    lastCursor = startCursor;
    PrimitiveIterator.OfInt ordinals =
        (partition == null
                ? IntStream.range(current.nextOrdinal(), current.endOrdinal())
                : partition
                    .streamCandidates()
                    .filter(
                        ordinal ->
                            ordinal >= current.nextOrdinal() && ordinal < current.endOrdinal())
                    .sorted()
                    .distinct())
            .iterator();
    while (ordinals.hasNext()) {
      int ordinal = ordinals.nextInt();
      if (!(copy.getUpdateSequence(ordinal) > startSequence
          ? visitKey(ordinal, ordinal)
          : skipKey(ordinal))) {
        return;
      }
    }
    end = current.end();
  }

  /**
   * Returns how many changes a scan passes for one batch, if the selected keys are spread evenly.
   */
  private long estimateScanLength(int keyCount) {
    long changeCount = copy.estimateChangeCount(startSequence);
    return Math.min(
        changeCount, changeCount * (range.maxCandidateCount() + 1) / Math.max(1, keyCount));
  }

  /** Visits the changes of {@code selected} after the start, in scan order, and each once. */
  private boolean scanOrdinals(IntStream selected) {
    int[] ordinals = selected.filter(ordinal -> isAfterCursor(ordinal, startCursor)).toArray();
    long[] sequences = new long[ordinals.length];
    Arrays.setAll(sequences, index -> copy.getUpdateSequence(ordinals[index]));
    IntComparator order = (left, right) -> Long.compare(sequences[left], sequences[right]);
    IntPriorityQueue queue =
        new IntHeapPriorityQueue(
            IntStream.range(0, ordinals.length).toArray(), isDescending ? order.reversed() : order);
    while (!queue.isEmpty()) {
      int index = queue.dequeueInt();
      long cursor = sequences[index] - (isDescending ? 1 : 0);
      if (cursor != lastCursor && !visitKey(cursor, ordinals[index])) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code ordinal} has a row that a scan from {@code cursor} reaches. */
  private boolean isAfterCursor(int ordinal, long cursor) {
    return (copy.getUpdateSequence(ordinal) > cursor) != isDescending && !isHidden(copy, ordinal);
  }

  /** The count of a partition must not depend on the other partitions of the shard. */
  private long countPendingRows(long cursor, int minShardCount) {
    if (partition != null) {
      // An unfinished scan may have stopped before a member among the untested documents.
      boolean hasCandidate =
          partition.streamCandidates().anyMatch(ordinal -> isAfterCursor(ordinal, cursor));
      return Math.max(
          partition.streamMembers().filter(ordinal -> isAfterCursor(ordinal, cursor)).count(),
          hasCandidate ? minShardCount : 0);
    }
    long changeCount = copy.estimateChangeCount(isDescending ? 0 : cursor);
    // After a sweep, any change must count, because 0 means that the reader is at the head.
    if (minShardCount == 0 || isDescending || changeCount > MAX_COUNTED_CHANGE_COUNT) {
      return Math.max(minShardCount, changeCount);
    }
    int[] rowCount = {0};
    copy.scanChanges(
        cursor,
        (_, ordinal) -> {
          rowCount[0] += isHidden(copy, ordinal) ? 0 : 1;
          return true;
        });
    return Math.max(minShardCount, rowCount[0]);
  }

  /** Returns whether the scan continues. */
  private boolean visitKey(long cursor, int ordinal) {
    if (isHidden(copy, ordinal)
        || (keys != null && Collections.binarySearch(keys, copy.getKey(ordinal)) < 0)) {
      return skipKey(cursor);
    }
    if (candidateCursors.size() == range.maxCandidateCount()) {
      return false;
    }
    lastCursor = cursor;
    candidateCursors.add(cursor);
    targets.add(new Target(copy, copy.getKey(ordinal)));
    return true;
  }

  /** Returns whether no feed has a row for {@code ordinal}, because it is purged or local. */
  static boolean isHidden(ShardStore copy, int ordinal) {
    return (copy.getFlags(ordinal) & (ShardStore.HAS_LEAVES | ShardStore.IS_LOCAL))
        != ShardStore.HAS_LEAVES;
  }

  private boolean skipKey(long cursor) {
    lastCursor = cursor;
    return --remainingHiddenCount > 0;
  }

  /** {@code candidates} is the loaded prefix of all targets. */
  ShardChanges finish(List<Candidate> candidates) {
    int loadedCount =
        Math.clamp((long) candidates.size() - firstTargetIndex, 0, candidateCursors.size());
    long sweepSequence = isDescending ? 0 : startSequence;
    List<Change> changes = new ArrayList<>();
    int scannedCount = 0;
    for (; scannedCount < loadedCount && changes.size() < range.maxRowCount(); scannedCount++) {
      Candidate candidate = candidates.get(firstTargetIndex + scannedCount);
      if (candidate.hasRow()) {
        long sequence = sweep == null ? candidateCursors.getLong(scannedCount) : sweepSequence;
        changes.add(new Change(sequence, candidate.document(), candidate.rejectedLeaves()));
      }
    }
    if (scannedCount < candidateCursors.size()) {
      lastCursor = scannedCount == 0 ? startCursor : candidateCursors.getLong(scannedCount - 1);
    } else if (end != null) {
      long pendingCount =
          sweep == null || isDescending ? 0 : countPendingRows(end.getIssuerSequence(), 0);
      return new ShardChanges(range.shard(), changes, end, pendingCount, scannedCount, true, null);
    }
    long sequence = sweep == null ? lastCursor : sweepSequence;
    return new ShardChanges(
        range.shard(),
        changes,
        start.advanceTo(copyIndex, sequence),
        countPendingRows(sequence, 1),
        scannedCount,
        false,
        sweep == null ? nextSweep : sweep.resumeAt((int) lastCursor + 1));
  }
}
