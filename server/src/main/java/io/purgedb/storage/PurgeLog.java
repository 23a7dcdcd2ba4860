package io.purgedb.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A copy's purge records in sequence order, and the checkpoints of their consumers. Within seconds
 * the store discards the records at or below the lowest live checkpoint, once that is durable, and
 * overwrites their ids. Checkpoint changes are ordinary changes of the {@link Store}.
 */
public interface PurgeLog {
  /** Returns the sequence of the latest record, retained or not, or 0. */
  long getSequence();

  /** Returns the sequence of the latest discarded record, or 0. A lower cursor needs a reseed. */
  long getFloor();

  /**
   * Reads, in order, up to {@code maxCount} records after {@code afterSequence} that exist at the
   * call; they may be unsynced. The future fails with status 410 if {@code afterSequence} is below
   * the floor, even if that happens during the read.
   */
  CompletableFuture<List<PurgeRecord>> read(long afterSequence, int maxCount);

  /**
   * Returns the {@code maxCount} for a {@link #read} after {@code afterSequence} that exceeds
   * {@code maxBytes} by one record at most. Only a read of fewer records than the result proves the
   * end of the log. Memory only.
   */
  int limitRecordCount(long afterSequence, int maxCount, long maxBytes);

  /** Returns the number of retained records after {@code afterSequence}. */
  long getRecordCount(long afterSequence);

  /** Returns the bytes of the retained records after {@code afterSequence}. */
  long getSizeBytes(long afterSequence);

  /** Returns whether a file may still hold the id of a record at or below {@code sequence}. */
  boolean holdsIdsThrough(long sequence);

  /** Returns all checkpoints, ordered by consumer. */
  List<PurgeCheckpoint> getCheckpoints();

  @Nullable PurgeCheckpoint findCheckpoint(String consumer);

  /** Counts the expiries and removals since opening, so that a consumer can skip its lookup. */
  int getRevocationCount();

  /**
   * Creates or resets a live checkpoint, at the start of a consumer's build or reseed. A {@code
   * sequence} below the floor pins every retained record.
   */
  void registerCheckpoint(String consumer, long sequence);

  /**
   * Sets a live checkpoint to the position that its consumer has made durable.
   *
   * @return false, without a change, if the checkpoint is missing or expired
   */
  boolean advanceCheckpoint(String consumer, long sequence);

  /** Expires a checkpoint other than the eraser's. */
  void expireCheckpoint(String consumer);

  void removeCheckpoint(String consumer);
}
