package io.purgedb.index.segment;

import io.purgedb.index.analysis.Analyzer;
import io.purgedb.index.buffer.PostingBuffer;
import io.purgedb.index.segment.Segment.Section;
import io.purgedb.model.Document;
import io.purgedb.storage.ShardStore;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One copy's share of a {@link SegmentIndex}: its position, and the locations of its documents. */
public final class IndexMember implements IndexConsumer {
  /** A batch that its analyzer enlarges by more is repeated later if the buffers are full. */
  private static final int MAX_STALLED_GROWTH_BYTES = 16 << 10;

  public final ShardStore copy;
  public final int shard;
  public final boolean isFirstCopy;
  public final LocationTable locations = new LocationTable();

  /** Distinguishes this member's documents from those of earlier members with the same shard. */
  long buildId;

  /** The sum of the lengths of the live documents of a text index. */
  public long liveLength;

  public Position position = new Position(0, 0);

  /** The running erasure pass removes what was purged up to this purge sequence. */
  long erasureSequence;

  /**
   * The copy's registry count at the start of the last erasure pass, or else the cold keys at the
   * opening.
   */
  public long registryCountAtErasure;

  public boolean isClosed;

  private final SegmentIndex index;
  private final Analyzer analyzer;
  private Function<Commit, Optional<Commit>> validator = _ -> Optional.empty();
  private @Nullable Commit storedCommit;
  private Optional<Commit> restoredCommit = Optional.empty();

  /**
   * The end of the last import. A document whose latest change is at or below it is current if it
   * has a location, or is one of {@link #excludedOrdinals}.
   */
  private long importedSequence;

  private BitSet excludedOrdinals = new BitSet(0);

  IndexMember(SegmentIndex index, Analyzer analyzer, ShardStore copy, boolean isFirstCopy) {
    this.isFirstCopy = isFirstCopy;
    this.index = index;
    this.analyzer = analyzer;
    this.copy = copy;
    this.registryCountAtErasure =
        Math.min(copy.getStatistics().registryCount(), copy.estimateColdCount(0));
    this.shard = copy.getShard().index();
  }

  @Override
  public CompletableFuture<Optional<Commit>> open(
      Function<Commit, Optional<Commit>> commitValidator) {
    validator = commitValidator;
    return index
        .awaitOpen()
        .thenCompose(
            _ ->
                storedCommit == null || restoredCommit.isPresent()
                    ? CompletableFuture.completedFuture(restoredCommit)
                    : CompletableFuture.failedFuture(
                        new CorruptIndexException(
                            index.getPath(), storedCommit + " does not fit the copy", null)));
  }

  /** Returns false for a text index that is searched only while the first copy cannot answer. */
  public boolean isQueried() {
    return isFirstCopy || analyzer.isOrderedByTerm();
  }

  /** Resumes from {@code commit}, or returns false if the copy is closed or rejects it. */
  boolean tryResume(Commit commit) {
    storedCommit = commit;
    restoredCommit = isClosed ? Optional.empty() : validator.apply(commit);
    restoredCommit.ifPresent(valid -> startBuild(valid.origin().buildId(), valid.position()));
    return restoredCommit.isPresent();
  }

  /** Returns whether a committed document is still the indexed state of {@code ordinal}. */
  boolean isCurrent(int ordinal, Section section) {
    return analyzer.dependsOnContent()
        ? copy.getUpdateSequence(ordinal) <= section.updateSequence()
        : analyzer.acceptsFlags(copy.getFlags(ordinal));
  }

  public SegmentImport createImport() {
    return index.createImport(this);
  }

  void recordImport(SegmentImport.Changes changes) {
    importedSequence = changes.emptySection().updateSequence();
    excludedOrdinals = changes.excludedOrdinals();
    // The index no longer has its former result for a changed document.
    analyzer.discardRemovedKeys(
        key -> {
          int ordinal = copy.findOrdinal(key);
          return ordinal < 0 || copy.getUpdateSequence(ordinal) > position.updateSequence();
        });
  }

  /** Returns the section of a segment that has the member's states as of {@code updateSequence}. */
  public Section createEmptySection(long updateSequence) {
    return new Section(shard, 0, 0, buildId, updateSequence, position.purgeSequence());
  }

  @Override
  public void startBuild(long newBuildId, Position initialPosition) {
    buildId = newBuildId;
    position = initialPosition;
  }

  @Override
  public Action classifyChange(int ordinal, int flags) {
    // An offloaded installation may run now, but it changes no location from or to zero.
    if (!analyzer.acceptsFlags(flags)) {
      return locations.containsOrdinal(ordinal) ? Action.REMOVE : Action.SKIP;
    }
    if (importedSequence > position.updateSequence()
        && copy.getUpdateSequence(ordinal) <= importedSequence
        && (locations.containsOrdinal(ordinal) || excludedOrdinals.get(ordinal))) {
      return Action.SKIP;
    }
    return analyzer.dependsOnContent() || !locations.containsOrdinal(ordinal)
        ? Action.REINDEX
        : Action.SKIP;
  }

  @Override
  public boolean mayHoldPurgedState(int ordinal, int flags) {
    return locations.containsOrdinal(ordinal)
        && (!analyzer.acceptsFlags(flags)
            || (analyzer.dependsOnContent() && (flags & ShardStore.HAS_COVERS) != 0));
  }

  @Override
  public boolean isStalled() {
    return index.isStalled();
  }

  @Override
  public boolean canAnalyzeAhead() {
    return !analyzer.mapsDocuments();
  }

  @Override
  public CompletableFuture<List<Batch>> analyzeAhead(Batch batch, int maxDocumentCount) {
    List<Document> documents = batch.documents();
    if (documents.isEmpty()) {
      return CompletableFuture.completedFuture(List.of(batch));
    }
    Position start = position;
    return index.resources.loop.offload(
        () -> {
          List<Batch> slices = new ArrayList<>();
          for (int from = 0; from < documents.size(); from += maxDocumentCount) {
            List<Document> slice =
                documents.subList(from, Math.min(documents.size(), from + maxDocumentCount));
            AnalyzedBatch terms = AnalyzedBatch.analyzeDocuments(analyzer, slice);
            slices.add(batch.createSlice(from, slice, start, terms));
          }
          return slices;
        });
  }

  @Override
  public CompletableFuture<Position> applyBatch(Batch batch) {
    analyzer.discardRemovedKeys(
        key -> {
          int ordinal = copy.findOrdinal(key);
          return ordinal < 0 || !analyzer.acceptsFlags(copy.getFlags(ordinal));
        });
    return analyzer
        .mapDocuments(batch.documents())
        .thenCompose(
            documents -> {
              Batch mapped = batch.withDocuments(documents, position);
              // The batches of all copies were admitted by the size of their stored documents.
              return mapped.sizeBytes() - batch.sizeBytes() > MAX_STALLED_GROWTH_BYTES
                      && isStalled()
                  ? CompletableFuture.completedFuture(position)
                  : index.applyBatch(this, mapped).thenApply(_ -> mapped.position());
            });
  }

  @Override
  public Position getCommitPosition() {
    for (PostingBuffer buffer : index.parts.buffers) {
      long replaySequence = buffer.findReplaySequence(shard, buildId);
      if (replaySequence >= 0) {
        return new Position(replaySequence, position.purgeSequence());
      }
    }
    return position;
  }

  @Override
  public void close() {
    isClosed = true;
    index.removeMember(this);
  }
}
