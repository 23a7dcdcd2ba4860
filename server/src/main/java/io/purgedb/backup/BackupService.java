package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.job.JobRunner;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.erasure.ErasureService;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.Replication;
import io.purgedb.runtime.EventLoop;
import io.purgedb.shard.StateScan;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Reads backups, finishes deletions, and wires the restore service of one node. Thread-safe. */
public final class BackupService {
  private final BackupContext context;
  private final DatabaseJobs jobs;
  private final RestoreService restores;

  /** Starts to resume abandoned jobs. {@code workers} is ordered by worker index. */
  public BackupService(
      List<Replication> workers,
      DocumentCoordinator coordinator,
      QueryService queries,
      ErasureService erasures,
      JobRunner runner,
      UserPurgeHandler userPurges) {
    EventLoop loop = workers.getFirst().getContext().loop();
    StateReader reader = new StateReader(loop, queries);
    StateWriter writer = new StateWriter(coordinator);
    context =
        new BackupContext(
            loop,
            queries.getMetadata(),
            coordinator,
            queries.getDocumentService(),
            erasures,
            new FreezeCoordinator(workers, queries.getMetadata()),
            reader,
            writer,
            new RegistryTransfer(reader, writer, userPurges));
    jobs = new DatabaseJobs(context, runner);
    runner.addSource(RuleGapSearch.KIND, new RuleGapSearch(context));
    restores = new RestoreService(context, jobs);
  }

  public BackupContext getContext() {
    return context;
  }

  public RestoreService getRestores() {
    return restores;
  }

  /** Returns the next page of one shard, in the form that a backup file holds. */
  public CompletableFuture<StateScan.Page> readPage(
      DatabaseInfo database, int shardIndex, StateScan.Request request) {
    return context.reader().readPage(database, shardIndex, request);
  }

  /** The caller compares the bytes with their checksum. */
  public CompletableFuture<byte[]> readChunk(DatabaseInfo database, DocumentKey owner, long id) {
    return context.documents().readChunk(database, owner, id, _ -> true);
  }

  /** See {@link LegacySuppression#computeBackupNumber}. */
  public CompletableFuture<Integer> computeBackupNumber(DatabaseInfo database) {
    return context.openLegacySuppression(database).computeBackupNumber();
  }

  /** Retains the purges of {@code deleting}, if it has any, and drops it. */
  public CompletableFuture<Void> finishDeletion(DatabaseInfo deleting) {
    return jobs.runJob(deleting);
  }

  /**
   * Keeps a new database from inheriting the registry of the deleted or deleting {@code hidden}.
   */
  public CompletableFuture<?> markRegistryIncomplete(DatabaseInfo hidden) {
    return (DeletionRules.isDeleting(hidden)
            ? new DeletionJob(context, hidden).createRetainedRegistry()
            : completedFuture(hidden))
        .thenCompose(
            retained ->
                context
                    .metadata()
                    .submit(
                        new MetadataCommand.SetDatabaseState(
                            retained.id(), new DatabaseState.Retained(true))));
  }

  /** Call it before the registry {@code retained} becomes a new database. */
  public CompletableFuture<?> prepareRecreation(DatabaseInfo retained) {
    return context
        .openLegacySuppression(retained)
        .createRecreationStates()
        .thenCompose(states -> context.writer().storeStates(retained, states));
  }
}
