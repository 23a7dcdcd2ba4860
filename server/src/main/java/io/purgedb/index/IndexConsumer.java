package io.purgedb.index;

import io.purgedb.model.Document;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * An index of one copy as {@link IndexFeeder} sees it; an adapter for another search engine would
 * implement this. The feeder runs at most one {@link #applyBatch} and one {@link #commit} at a
 * time. A future that fails with {@link CorruptIndexException} causes a rebuild.
 */
interface IndexConsumer {
  /** What a changed document means for the index. */
  enum Action {
    SKIP,
    REMOVE,
    REINDEX
  }

  /**
   * Synced changes. Each ordinal occurs at most once.
   *
   * @param documents the state of each of {@code reindexedOrdinals}, which replaces the indexed one
   * @param position the position of the index after the batch
   */
  record Batch(
      IntList removedOrdinals,
      IntList reindexedOrdinals,
      List<Document> documents,
      long sizeBytes,
      Position position) {}

  /** The index has applied the changes and purges up to these sequences. */
  record Position(long updateSequence, long purgeSequence) {}

  /**
   * The feeder's data in a commit.
   *
   * @param copySequence the copy's update sequence at the commit
   * @param isBuilt whether the index had completed its first pass over the copy
   */
  record Origin(long integrityId, long copySequence, boolean isBuilt) {}

  /** A durable state. After a crash, the changes after its update sequence are applied again. */
  record Commit(Origin origin, Position position) {}

  /** Restores the last commit, if there is one. The future fails if {@code isValid} rejects it. */
  CompletableFuture<Optional<Commit>> open(Predicate<Commit> isValid);

  /** Sets the initial position of an index that has no commit. */
  void startBuild(Position position);

  /** Classifies the change of {@code ordinal}, which now has the {@code ShardStore} flags. */
  Action classifyChange(int ordinal, int flags);

  /** Returns whether batches must wait for background work. */
  boolean isStalled();

  /** Completes when queries reflect {@code batch}. No query starts in the meantime. */
  CompletableFuture<Void> applyBatch(Batch batch);

  /** Returns whether a commit would save replay work or release files. */
  boolean needsCommit();

  /**
   * Makes the state at the call durable, but writes nothing before {@code copySync} completes.
   * Completes with the committed position, once the files that the commit released are erased.
   */
  CompletableFuture<Position> commit(Origin origin, CompletableFuture<Void> copySync);

  /** Completes when the next commit will leave no file with data of the purges applied so far. */
  CompletableFuture<Void> expungePurged();

  /** Completes when no file is open any more. It does not commit. */
  CompletableFuture<Void> close();
}
