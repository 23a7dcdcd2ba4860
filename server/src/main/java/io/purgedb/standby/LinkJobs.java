package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.backup.BackupContext;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.job.JobId;
import io.purgedb.coordinator.job.JobRunner;
import io.purgedb.coordinator.job.JobSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the {@link LinkJob} of each database whose state names this node as the owner. */
final class LinkJobs implements JobSource {
  private static final String KIND = "standby";

  private final BackupContext context;
  private final PeerCluster peer;
  private final JobRunner runner;
  private final int nodeId;

  LinkJobs(BackupContext context, PeerCluster peer, JobRunner runner, int nodeId) {
    this.context = context;
    this.peer = peer;
    this.runner = runner;
    this.nodeId = nodeId;
    runner.addSource(KIND, this);
    context
        .metadata()
        .addListener(cluster -> LinkRules.listLinkedDatabases(cluster).forEach(this::runOwnJob));
  }

  LinkSession openSession(DatabaseInfo database) {
    return new LinkSession(context, peer, database);
  }

  /** Stores {@code next} with this node as the owner, and completes once that phase has ended. */
  CompletableFuture<Void> runPhase(DatabaseInfo database, DatabaseState.Linked next) {
    return startPhase(database, next)
        .thenCompose(
            current ->
                LinkRules.hasPhase(current, next.phase()::equals)
                    ? runOwnJob(current)
                    : completedFuture(null));
  }

  /** Stores {@code next} with this node as the owner. */
  CompletableFuture<DatabaseInfo> startPhase(DatabaseInfo database, DatabaseState.Linked next) {
    return openSession(database).changeState(next.withOwner(nodeId), null);
  }

  @Override
  public CompletableFuture<List<String>> listUnfinishedJobs(
      DatabaseInfo database, @Nullable String beforeName, int limit) {
    return completedFuture(
        beforeName == null && LinkRules.hasPhase(database, LinkJob::hasWork)
            ? List.of(formatJobName(database))
            : List.of());
  }

  @Override
  public boolean resumeJob(DatabaseInfo database, String name) {
    startPhase(database, (DatabaseState.Linked) database.getState());
    return true;
  }

  private CompletableFuture<Void> runOwnJob(DatabaseInfo database) {
    if (!(database.getState() instanceof DatabaseState.Linked link)
        || link.ownerNodeId() != nodeId
        || !LinkJob.hasWork(link.phase())) {
      return completedFuture(null);
    }
    LinkJob job = new LinkJob(openSession(database));
    return runner.runJob(new JobId(KIND, database.id(), formatJobName(database)), job, job);
  }

  private static String formatJobName(DatabaseInfo database) {
    return Long.toString(database.lifecycle().stateVersion());
  }
}
