package io.purgedb.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.SingleFlight;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Raises a cluster below the lowest supported level to that level. Every read from the leader
 * passes through it, so the old Raft log is replayed at its own level, and no command of this
 * release applies there. It asks no member, because the handshake already refuses a node that lacks
 * the level.
 */
final class FeatureLevelMigration {
  private final MetadataCache cache;
  private final BiFunction<ClusterMetadata, MetadataCommand, CompletableFuture<ClusterMetadata>>
      proposer;
  private final SingleFlight<String, ClusterMetadata> attempts = new SingleFlight<>();

  FeatureLevelMigration(
      MetadataCache cache,
      BiFunction<ClusterMetadata, MetadataCommand, CompletableFuture<ClusterMetadata>> proposer) {
    this.cache = cache;
    this.proposer = proposer;
  }

  static boolean isNeeded(ClusterMetadata state) {
    return state.version() > 0 && !state.hasFeatureLevel(FeatureLevels.SUPPORTED.min());
  }

  /** Returns {@code latest}, which the cache has reached, or a later state of a supported level. */
  CompletableFuture<ClusterMetadata> migrateState(ClusterMetadata latest) {
    return isNeeded(latest)
        ? attempts.joinNextOperation("level", this::raiseLevel)
        : completedFuture(latest);
  }

  private CompletableFuture<ClusterMetadata> raiseLevel() {
    ClusterMetadata state = cache.getCurrent();
    if (!isNeeded(state)) {
      return completedFuture(state);
    }
    return proposer
        .apply(state, FeatureLevelService.createLevelChange(state, FeatureLevels.SUPPORTED.min()))
        // The command fails if that of another node precedes it.
        .exceptionallyCompose(
            failure ->
                isNeeded(cache.getCurrent())
                    ? failedFuture(failure)
                    : completedFuture(cache.getCurrent()));
  }
}
