package io.purgedb.storage.erasure;

import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.state.ShardState;
import java.util.concurrent.CompletableFuture;

/** A purge log with the progress of the {@link Eraser} in it. */
public abstract class ErasablePurgeLog implements PurgeLog {
  protected final ShardState state;

  /** The eraser has overwritten the chains through here; its checkpoint follows. */
  long erasureCursor;

  /** The eraser has overwritten the ids through here; the scrubbed sequence follows. */
  long scrubCursor;

  /** Completes when the eraser has saved its progress through both cursors. */
  CompletableFuture<Void> lastProgress = CompletableFuture.completedFuture(null);

  protected ErasablePurgeLog(ShardState state) {
    this.state = state;
    PurgeCheckpoint eraser = state.checkpoints.get(PurgeCheckpoint.ERASER);
    this.erasureCursor = eraser == null ? 0 : eraser.sequence();
    this.scrubCursor = state.scrubbedSequence;
    // If the last purge records were lost, the eraser would skip new ones that reuse their
    // sequences.
    state.purgeSequence = Math.max(state.purgeSequence, erasureCursor);
  }

  /** Returns whether every record is erased, discarded and scrubbed. */
  public boolean isScrubbed() {
    return state.purgeFloor == state.purgeSequence
        && erasureCursor >= state.purgeSequence
        && scrubCursor >= state.purgeFloor;
  }

  /** Returns the lowest live checkpoint. There always is one: the eraser's. */
  protected abstract long computeTruncationBound();

  /** Discards the records that neither {@code durableBound} nor the current checkpoints retain. */
  protected abstract void truncate(long durableBound);

  protected abstract void saveLiveCheckpoint(String consumer, long sequence);

  /** Records that the discarded records through {@code sequence} hold no id any more. */
  protected abstract void finishScrub(long sequence);
}
