package io.purgedb.storage.log;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes the files that a log no longer needs, after it has zeroed their plaintext ranges. */
final class SegmentWiper {
  private final LogSegmentFiles files;
  private final SegmentList segments;
  private final SegmentDirectory segmentDirectory;
  private final TaskTracker tasks;
  private CompletableFuture<Void> lastHeaderErasure = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> lastWipe = CompletableFuture.completedFuture(null);

  SegmentWiper(
      LogSegmentFiles files,
      SegmentList segments,
      SegmentDirectory segmentDirectory,
      TaskTracker tasks) {
    this.files = files;
    this.segments = segments;
    this.segmentDirectory = segmentDirectory;
    this.tasks = tasks;
  }

  /** The wipe of a retired segment includes all earlier records, to which its links lead. */
  CompletableFuture<Void> deleteSegment(FencedSegment free) {
    LogSegment segment = free.segment();
    CompletableFuture<Void> wipe =
        free.fence() == segments.retiredFence
            ? wipeBefore(segment.getEndPosition())
            : wipeRange(
                segment.basePosition(),
                segment.getEndPosition(),
                () -> segments.removeWipedSegment(free));
    return wipe.thenCompose(_ -> deleteFiles(List.of(segment)));
  }

  /**
   * Durably zeroes what no commit has reused before {@code endPosition}, at most the start, and
   * erases the header files that end there or earlier.
   */
  CompletableFuture<Void> wipeBefore(long endPosition) {
    long fromPosition = segments.retiredFence.beginWipe(endPosition);
    CompletableFuture<Void> wipe =
        wipeRange(fromPosition, endPosition, () -> segments.removeWipedSegments(endPosition));
    lastHeaderErasure =
        lastHeaderErasure.thenCompose(_ -> wipe).thenCompose(_ -> eraseHeaderFiles());
    return lastHeaderErasure;
  }

  private CompletableFuture<Void> wipeRange(long fromPosition, long toPosition, Runnable onWiped) {
    LogSegmentFiles.Action wipe =
        view -> {
          SegmentView.Writer writer = view.createWriter();
          writer.writeZeros(fromPosition, toPosition);
          writer.sync();
        };
    lastWipe = lastWipe.thenCompose(_ -> files.run(wipe)).thenRun(onWiped);
    return lastWipe;
  }

  private CompletableFuture<Void> eraseHeaderFiles() {
    List<LogSegment> unreachable = segments.listUnreachableSegments();
    return unreachable.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : deleteFiles(unreachable).thenRun(() -> segments.removeErasedSegments(unreachable));
  }

  /** Deletes the files of {@code removed}, which have left the view. */
  private CompletableFuture<Void> deleteFiles(List<LogSegment> removed) {
    return tasks
        .awaitRunningTasks()
        .thenCompose(
            _ ->
                files.run(
                    view ->
                        segmentDirectory.deleteSegments(
                            removed,
                            segment -> view.findEncryptedStart(segment) > segment.basePosition())));
  }

  CompletableFuture<Void> awaitWipes() {
    return lastWipe;
  }
}
