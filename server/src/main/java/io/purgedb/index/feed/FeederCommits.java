package io.purgedb.index.feed;

import io.purgedb.index.feed.IndexStatus.State;
import io.purgedb.index.segment.IndexConsumer;
import io.purgedb.index.segment.IndexConsumer.Commit;
import io.purgedb.index.segment.IndexConsumer.Origin;
import io.purgedb.storage.ShardStore;
import org.jspecify.annotations.Nullable;

/** One copy's part in the commits and erasure passes of its index, and its purge checkpoint. */
final class FeederCommits {
  private final IndexFeeder feeder;
  private final ShardStore copy;
  private final IndexConsumer consumer;
  private final IndexCheckpoint checkpoint;

  /** That of the last durable commit. */
  private @Nullable Origin committedOrigin;

  FeederCommits(
      IndexFeeder feeder, ShardStore copy, IndexConsumer consumer, IndexCheckpoint checkpoint) {
    this.feeder = feeder;
    this.copy = copy;
    this.consumer = consumer;
    this.checkpoint = checkpoint;
  }

  void restoreCommit(Commit commit) {
    committedOrigin = commit.origin();
  }

  /** Returns whether the copy has progress that {@link #extendCommit} cannot record. */
  boolean needsManifest() {
    return committedOrigin == null
        ? checkpoint.isBehind(feeder.getPosition().purgeSequence())
        : feeder.getState() == State.READY && !committedOrigin.isBuilt();
  }

  /** Commits the applied purges in the copy's log. The segments must be those of the manifest. */
  void extendCommit() {
    if (committedOrigin != null) {
      checkpoint.extendCommit(committedOrigin, feeder.getPosition().purgeSequence());
    }
  }

  /** Returns the copy's entry for a manifest, which must wait for the copy's next sync. */
  Commit prepareCommit() {
    boolean isBuilt = feeder.getState() == State.READY;
    return new Commit(checkpoint.recordOrigin(isBuilt), consumer.getCommitPosition());
  }

  /** Takes the result of {@link #prepareCommit} once it is durable. */
  void finishCommit(Commit commit) {
    committedOrigin = commit.origin();
    if (feeder.checkValidity()) {
      checkpoint.advanceTo(commit.position().purgeSequence());
    }
  }

  /** Returns whether the copy has purges, but no erasure pass has yet released an ordinal. */
  boolean awaitsFirstErasure() {
    return copy.getPurgeLog().getSequence() > 0 && !checkpoint.hasReleaseBound();
  }

  /** Follows an erasure pass that began at {@code updateSequence}, and its commit. */
  void finishErasure(long updateSequence) {
    if (feeder.checkValidity()) {
      checkpoint.raiseReleaseBound(updateSequence, committedOrigin);
    }
  }
}
