package io.purgedb.index.segment;

import io.purgedb.index.segment.Segment.Section;
import io.purgedb.index.segment.SegmentExport.Chunk;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.runtime.scheduler.WorkClass;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Adds a segment that another copy has built to one member, in many short event loop tasks. The
 * member must take no batch and answer no query meanwhile.
 */
public final class SegmentImport {
  /**
   * The member's changes through the update sequence of {@code emptySection}.
   *
   * @param staleOrdinals those whose earlier state is in the index
   * @param excludedOrdinals those whose state the analyzer excludes
   */
  public record Changes(Section emptySection, IntList staleOrdinals, BitSet excludedOrdinals) {}

  private final IndexResources resources;
  private final PartSet parts;
  private final SegmentFiles files;
  private final TaskLimiter mutationLock;
  private final IndexMember member;

  SegmentImport(
      IndexResources resources,
      PartSet parts,
      SegmentFiles files,
      TaskLimiter mutationLock,
      IndexMember member) {
    this.resources = resources;
    this.parts = parts;
    this.files = files;
    this.mutationLock = mutationLock;
    this.member = member;
  }

  /**
   * Stores and installs the segment, and returns the number of its documents.
   *
   * @param readChunk must fail once the member is closed
   * @param installationListener runs before the first change of the member's documents
   */
  public CompletableFuture<Integer> importSegment(
      Changes changes,
      Supplier<CompletableFuture<Chunk>> readChunk,
      Runnable installationListener) {
    return readChunk
        .get()
        .thenCompose(
            firstChunk -> {
              if (member.isClosed) {
                return CompletableFuture.failedFuture(new IndexClosedException());
              }
              if (firstChunk.bytes().length == 0) {
                installationListener.run();
                return removeStaleDocuments(changes)
                    .thenRun(() -> member.recordImport(changes))
                    .thenApply(_ -> 0);
              }
              return files.trackImport(
                  files
                      .downloadSegment(firstChunk, readChunk)
                      .thenCompose(
                          segment -> {
                            installationListener.run();
                            return installSegment(segment, changes)
                                .thenApply(_ -> segment.documentCount);
                          }));
            });
  }

  /**
   * A merge gives its output the highest update sequence of its inputs, under which a restart would
   * take these documents for current.
   */
  private CompletableFuture<Void> removeStaleDocuments(Changes changes) {
    IntList ordinals = changes.staleOrdinals;
    return runInSlices(
        0, ordinals.size(), index -> parts.removeOrdinal(member, ordinals.getInt(index)));
  }

  private CompletableFuture<Void> installSegment(Segment segment, Changes changes) {
    return removeStaleDocuments(changes)
        .thenCompose(_ -> runLocked(() -> parts.assignSlot(segment)))
        .thenCompose(
            _ ->
                runInSlices(
                    0, segment.documentCount, number -> parts.markLive(member, segment, number)))
        .thenCompose(
            _ ->
                runLocked(
                    () -> {
                      parts.addSegment(segment);
                      member.recordImport(changes);
                      if (member.isClosed) {
                        parts.removePart(segment);
                        files.discardSegment(segment);
                      }
                    }));
  }

  private CompletableFuture<Void> runLocked(Runnable action) {
    return mutationLock.submitTask(() -> CompletableFuture.completedFuture(null).thenRun(action));
  }

  /** Other members' batches and queries run between the slices. */
  private CompletableFuture<Void> runInSlices(int startIndex, int endIndex, IntConsumer action) {
    if (startIndex == endIndex || member.isClosed) {
      return CompletableFuture.completedFuture(null);
    }
    int sliceEnd = Math.min(endIndex, startIndex + resources.transferLimits.pageDocumentCount());
    return resources
        .queueTask(WorkClass.CATCH_UP)
        .thenCompose(
            _ ->
                runLocked(
                    () -> {
                      for (int index = startIndex; index < sliceEnd && !member.isClosed; index++) {
                        action.accept(index);
                      }
                    }))
        .thenCompose(_ -> runInSlices(sliceEnd, endIndex, action));
  }
}
