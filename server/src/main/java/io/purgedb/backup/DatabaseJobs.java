package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.job.JobId;
import io.purgedb.coordinator.job.JobRunner;
import io.purgedb.coordinator.job.JobSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Starts the restore or deletion job that the state of a database calls for. Thread-safe. */
final class DatabaseJobs implements JobSource {
  private static final String KIND = "database";

  private final BackupContext context;
  private final JobRunner runner;

  DatabaseJobs(BackupContext context, JobRunner runner) {
    this.context = context;
    this.runner = runner;
    runner.addSource(KIND, this);
  }

  /** {@code database} must be in a restore or a deletion. */
  CompletableFuture<Void> runJob(DatabaseInfo database) {
    JobId id = new JobId(KIND, database.id(), listJobNames(database).getFirst());
    DatabaseStateStore store = new DatabaseStateStore(context.metadata(), database.id());
    return DeletionRules.isDeleting(database)
        ? runner.runJob(id, store, new DeletionJob(context, database))
        : runner
            .runJob(id, store, new RestoreJob(context, database.id()))
            // The restored database may hold unfinished erasure orders.
            .thenRun(() -> runner.announceDatabase(database.id()));
  }

  @Override
  public CompletableFuture<List<String>> listUnfinishedJobs(
      DatabaseInfo database, @Nullable String beforeName, int limit) {
    return completedFuture(beforeName == null ? listJobNames(database) : List.of());
  }

  @Override
  public boolean resumeJob(DatabaseInfo database, String name) {
    runJob(database);
    return true;
  }

  private static List<String> listJobNames(DatabaseInfo database) {
    return switch (database.getState()) {
      case DatabaseState.Staging _, DatabaseState.RestoreFailed _, DatabaseState.Published _ ->
          List.of("restore");
      case DatabaseState.Deleting _ -> List.of("deletion");
      case DatabaseState.Serving _, DatabaseState.Retained _, DatabaseState.Linked _ -> List.of();
    };
  }
}
