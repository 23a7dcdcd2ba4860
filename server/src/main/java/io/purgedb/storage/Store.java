package io.purgedb.storage;

import io.purgedb.model.ShardId;
import io.purgedb.runtime.io.Marker;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The shard copies of one worker, on one log with one group commit.
 *
 * <p>A change takes effect in memory at once and becomes durable shortly after, without a request.
 * A crash loses a suffix of the changes, and all changes of one event loop task survive or vanish
 * together. Futures that wait for a sync complete in log order.
 */
public interface Store {
  /**
   * The size of the log's and the registries' files, and the free space of their file system at the
   * last check.
   */
  record DiskUsage(long logBytes, long freeBytes) {}

  @Nullable ShardStore findShard(ShardId shard);

  /** Creates an empty copy of {@code shard}, which must not exist. */
  ShardStore createShard(ShardId shard);

  /** Returns all copies, ordered by shard. */
  List<ShardStore> getShards();

  /** Removes the copy at once; the future completes when its bytes have left the files. */
  CompletableFuture<Void> dropShard(ShardId shard);

  /** Completes when every earlier change is durable and the marker covers it. */
  CompletableFuture<Void> awaitSync();

  /** Returns a random value that was chosen, durably, when the store was created. */
  long getStoreId();

  /**
   * Returns a durable, random, nonzero value that changes whenever the store opens without proof
   * that its disk is current, or finds that it lost records of an unknown shard.
   */
  long getContinuityId();

  /**
   * Returns whether this directory, or the one that it was copied from, reached {@code logPosition}
   * while it had {@code continuityId}.
   */
  boolean includesPosition(long continuityId, long logPosition);

  /** Returns whether the log had damaged or missing ranges when the store was opened. */
  boolean hasDamagedLog();

  /**
   * Returns a nonzero id if the marker proves that this node acknowledged changes for {@code
   * clusterId} that this directory lacks, or else 0. The id survives restarts, until {@link
   * #markComplete}.
   */
  long getLossProofId(String clusterId);

  /** Records that the store has every copy that {@code clusterId} assigns to it, all recovered. */
  void markComplete(String clusterId);

  /** Returns what the marker held when this store was opened. */
  AppliedMetadata getPreviouslyAppliedMetadata();

  /** Updates the marker. Its version never decreases. */
  void recordAppliedMetadata(AppliedMetadata applied);

  /** Returns a marker for the bound of content stamps, which must survive a stalled log write. */
  Marker getStampMarker();

  /** Returns the bytes of the last {@link #setAttribute} for {@code name}, or null. */
  byte @Nullable [] getAttribute(String name);

  /** Stores a small value in the log. */
  void setAttribute(String name, byte[] value);

  /** Sets the callback that runs as soon as a copy's {@link ShardStore#getIntegrityId} changes. */
  void setDamageListener(Consumer<ShardStore> listener);

  /** Precedes the next task of the loop. Without it, the store never waits. */
  void setDiscardPolicy(DiscardPolicy policy);

  /** Returns whether {@link DiscardPolicy#awaitStartPermit} delays the first commit. */
  boolean isAwaitingStartPermit();

  /** Returns whether the disk has room for new revisions. Purges and compaction use a reserve. */
  boolean hasSpaceForWrites();

  /**
   * Returns whether {@code sizeBytes} fit in the part of the disk reserve that compaction, purges
   * and indexes can spare.
   */
  boolean hasReserveSpace(long sizeBytes);

  /**
   * Returns whether {@code sizeBytes} fit in the allocated files, beside the space that compaction
   * and purges need there.
   */
  boolean hasReadySpace(long sizeBytes);

  /** As {@link #hasReadySpace}, for a document that a purge rewrites. */
  boolean hasReadySpaceForPurge(long sizeBytes);

  /** Reserves {@code deltaBytes} of the ready space, or releases it if negative. */
  void adjustReservedBytes(long deltaBytes);

  /** Returns whether no file can be allocated. */
  boolean isDiskFull();

  /**
   * Completes when files for {@code sizeBytes} were allocated, or {@link #isDiskFull} is true. It
   * reserves nothing, so the caller checks {@link #hasReadySpace} again.
   */
  CompletableFuture<Void> awaitAllocation(long sizeBytes);

  DiskUsage getDiskUsage();

  /** Returns the size of the log that may hold plaintext. It is 0 only if no file holds any. */
  long getPlaintextLogBytes();

  /**
   * Reads the synced log sequentially, and handles damage as a load would. A failed read fails the
   * future with status 503.
   */
  CompletableFuture<Void> verifyLogChecksums();

  /** Returns how many reads failed in the latest background verification of the checksums. */
  int getScrubReadErrorCount();

  /** Returns whether so many bytes await their sync that callers should refuse or delay changes. */
  boolean isOverloaded();

  /** Returns whether purged bodies are overwritten so late that callers should delay new purges. */
  boolean isErasureOverdue();

  /** Rewrites the log; completes when no file holds a record that was obsolete at the call. */
  CompletableFuture<Void> compact();

  /**
   * Rewrites the records that the store was opened with, once. In a copy of a running store's
   * files, the eraser's checkpoint may be newer than a segment.
   */
  void rewriteReplayedRecords();

  boolean isCompacting();

  /** Returns whether a rewrite for {@link #compact}, a dropped copy or damage is unfinished. */
  boolean isRewriting();

  /**
   * Like {@link #isRewriting}, without the rewrites that only {@link #compact} requested in this
   * process: whether files may hold records of a dropped copy, or records behind damage.
   */
  boolean hasUnreachableRecords();

  /** Returns whether the file system is known to leave overwritten bytes on the device. */
  boolean retainsOverwrittenData();

  /** Syncs, saves what speeds up the next start, and closes the files. */
  CompletableFuture<Void> close();
}
