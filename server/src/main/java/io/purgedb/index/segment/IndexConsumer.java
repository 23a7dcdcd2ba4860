package io.purgedb.index.segment;

import io.purgedb.model.Document;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An index of one copy as {@link IndexFeeder} sees it; an adapter for another search engine would
 * implement this. The feeder runs at most one {@link #applyBatch} at a time. A future that fails
 * with {@link CorruptIndexException} causes a rebuild.
 */
public interface IndexConsumer {
  /** What a changed document means for the index. */
  enum Action {
    SKIP,
    REMOVE,
    REINDEX
  }

  /**
   * Changes, which may be unsynced. Each ordinal occurs at most once.
   *
   * @param reindexedSequences the ascending update sequences of {@code reindexedOrdinals}
   * @param documents the state of each of {@code reindexedOrdinals}, which replaces the indexed one
   * @param position the position of the index after the batch
   * @param analyzed the terms of {@code documents}, if {@link #analyzeAhead} has computed them
   */
  record Batch(
      IntList removedOrdinals,
      IntList reindexedOrdinals,
      LongList reindexedSequences,
      List<Document> documents,
      long sizeBytes,
      Position position,
      @Nullable AnalyzedBatch analyzed) {
    /** Returns the prefix that {@code mapped} replaces, of a batch that follows {@code start}. */
    @SuppressWarnings("ReferenceEquality") // Most analyzers return their argument.
    Batch withDocuments(List<Document> mapped, Position start) {
      return mapped == documents ? this : createSlice(0, mapped, start, null);
    }

    /** Returns the part from {@code fromIndex} that {@code sliceDocuments} replace. */
    Batch createSlice(
        int fromIndex,
        List<Document> sliceDocuments,
        Position start,
        @Nullable AnalyzedBatch sliceTerms) {
      int toIndex = fromIndex + sliceDocuments.size();
      return new Batch(
          fromIndex == 0 ? removedOrdinals : IntList.of(),
          reindexedOrdinals.subList(fromIndex, toIndex),
          reindexedSequences.subList(fromIndex, toIndex),
          sliceDocuments,
          sliceDocuments.stream().mapToLong(Document::getContentSizeBytes).sum(),
          toIndex == documents.size()
              ? position
              : new Position(reindexedSequences.getLong(toIndex - 1), start.purgeSequence()),
          sliceTerms);
    }
  }

  /** The index has applied the changes and purges up to these sequences. */
  record Position(long updateSequence, long purgeSequence) {}

  /**
   * The feeder's data in a commit.
   *
   * @param buildId a random value for each build of the copy's index from nothing
   * @param copySequence at least the copy's update sequence at the commit; it orders the commits
   * @param isBuilt whether the index had completed its first pass over the copy
   */
  record Origin(long buildId, long integrityId, long copySequence, boolean isBuilt) {}

  /** A durable state. After a crash, the changes after its update sequence are applied again. */
  record Commit(Origin origin, Position position) {}

  /**
   * Restores the last commit, if there is one. {@code validator} returns the commit to resume from,
   * or nothing, which fails the future.
   */
  CompletableFuture<Optional<Commit>> open(Function<Commit, Optional<Commit>> validator);

  /** Sets the initial position of an index that has no commit. */
  void startBuild(long buildId, Position position);

  /** Classifies the change of {@code ordinal}, which now has the {@code ShardStore} flags. */
  Action classifyChange(int ordinal, int flags);

  /** Returns whether a purge may have removed the indexed state of the changed {@code ordinal}. */
  boolean mayHoldPurgedState(int ordinal, int flags);

  /** Returns whether batches must wait for background work. */
  boolean isStalled();

  /** Returns whether the consumer supports {@link #analyzeAhead}. */
  boolean canAnalyzeAhead();

  /**
   * Analyzes {@code batch} on another thread, and divides it into at least one slice, of up to
   * {@code maxDocumentCount}. The caller applies them in order, and no other batch before them.
   */
  CompletableFuture<List<Batch>> analyzeAhead(Batch batch, int maxDocumentCount);

  /** Applies a prefix of {@code batch}, and returns its position once queries reflect it. */
  CompletableFuture<Position> applyBatch(Batch batch);

  /** Returns the position from which the index would resume after a commit at this moment. */
  Position getCommitPosition();

  /** Removes the copy's documents. The next erasure pass removes them from the files. */
  void close();
}
