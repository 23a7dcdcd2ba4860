package io.purgedb.coordinator.job;

import io.purgedb.cluster.DatabaseInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The stored jobs of one kind, for the search for abandoned jobs. Called on the runner's loop. */
public interface JobSource {
  /**
   * Returns the names of up to {@code limit} unfinished jobs below {@code beforeName}, descending.
   */
  CompletableFuture<List<String>> listUnfinishedJobs(
      DatabaseInfo database, @Nullable String beforeName, int limit);

  /**
   * Passes a job that no reachable node runs to {@link JobRunner#runJob}. Returns false instead if
   * this node has no capacity for it.
   */
  boolean resumeJob(DatabaseInfo database, String name);

  /** Returns whether this node is about to run the job, so that no node should resume it. */
  default boolean isJobReserved(String name) {
    return false;
  }

  /** Returns the id of the node to ask before all others whether it runs the job, or -1. */
  default int getLikelyOwnerId(String name) {
    return -1;
  }
}
