package io.purgedb.index.segment;

import io.purgedb.model.Document;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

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
   */
  record Batch(
      IntList removedOrdinals,
      IntList reindexedOrdinals,
      LongList reindexedSequences,
      List<Document> documents,
      long sizeBytes,
      Position position) {
    /** Returns the prefix that {@code mapped} replaces, of a batch that follows {@code start}. */
    @SuppressWarnings("ReferenceEquality") // Most analyzers return their argument.
    Batch withDocuments(List<Document> mapped, Position start) {
      int count = mapped.size();
      return mapped == documents
          ? this
          : new Batch(
              removedOrdinals,
              reindexedOrdinals.subList(0, count),
              reindexedSequences.subList(0, count),
              mapped,
              mapped.stream().mapToLong(Document::getContentSizeBytes).sum(),
              count == documents.size()
                  ? position
                  : new Position(reindexedSequences.getLong(count - 1), start.purgeSequence()));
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

  /** Applies a prefix of {@code batch}, and returns its position once queries reflect it. */
  CompletableFuture<Position> applyBatch(Batch batch);

  /** Returns the position from which the index would resume after a commit at this moment. */
  Position getCommitPosition();

  /** Removes the copy's documents. The next erasure pass removes them from the files. */
  void close();
}
