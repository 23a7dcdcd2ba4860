package io.purgedb.cli;

import io.purgedb.cli.BackupUploader.Part;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Partition;
import io.purgedb.model.Routing;
import io.purgedb.model.RuleId;
import io.purgedb.node.ConfigException;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.Repository;
import io.purgedb.repository.task.RestoreTarget;
import io.purgedb.repository.task.RestoreTask;
import io.purgedb.transfer.ApiException;
import io.purgedb.transfer.FrameSource;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Restores one backup of a repository, with the purges of its latest one. */
@Command(
    name = "restore",
    description = "Restore a backup without the documents that were purged since.")
final class RepositoryRestoreCommand implements Callable<Integer> {
  @Mixin RepositoryOptions options = new RepositoryOptions();
  @Mixin RestoreUpload upload = new RestoreUpload();

  @Mixin ShardTaskOptions taskOptions = new ShardTaskOptions();

  @Option(names = "--backup", paramLabel = "NUMBER", description = "Default: the latest.")
  @Nullable Integer number;

  @Option(
      names = "--partition",
      description =
          "Restore only this partition and the design documents, into a cluster without the database.")
  @Nullable String partitionName;

  @Override
  public Integer call() throws IOException, InterruptedException {
    taskOptions.addNodes(upload.connection);
    try (ShardTaskOptions tasks = taskOptions;
        ObjectStore store = options.openStore();
        Repository repository = Repository.open(store, options.keyDirectories)) {
      List<Manifest.Backup> backups = repository.getManifest().backups();
      Manifest.Backup backup =
          backups.reversed().stream()
              .filter(each -> number == null || each.number() == number)
              .findFirst()
              .orElseThrow(
                  () ->
                      new ConfigException(
                          "the repository has no such backup; run repository list"));
      BackupProtocol.Header header = RepositoryCommand.decodeHeader(backup);
      BackupProtocol.Header latestHeader = RepositoryCommand.decodeHeader(backups.getLast());
      checkPartition(header);
      upload.checkConfirmedTime("the repository", latestHeader);
      if (backup.getLostCount() > 0 && !upload.dropsUnresolved) {
        throw new ConfigException(
            "backup %d has lost %d unreadable document versions; add --drop-unresolved to restore it without them"
                .formatted(backup.number(), backup.getLostCount()));
      }
      RepositoryFrames source = new RepositoryFrames(repository);
      int shardCount = latestHeader.shardCount();
      Part registry = new Part(shardCount, source::readRegistry);
      List<Part> laterDocuments =
          IntStream.range(0, backup.number() == backups.getLast().number() ? 0 : shardCount)
              .<FrameSource>mapToObj(
                  shardIndex ->
                      sink ->
                          source
                              .openShard(
                                  shardIndex, RestoreTask.createIdFilter(partitionName), sink)
                              .readLaterStates(backup.number(), backups.getLast().number()))
              .map(frames -> new Part(shardCount, frames))
              .toList();
      ShardTaskRunner runner = tasks.openRunner(upload.connection, options, repository);
      upload.restoreDatabase(
          registerRepository(repository, header.withRestrictionsOf(latestHeader)),
          List.of(
              backups.getLast().getLostCount() == 0
                  ? RestoreSource.createWithHistory(registry, laterDocuments)
                  : RestoreSource.createWithoutHistory(registry)),
          (target, _) ->
              uploadDocuments(
                  runner, repository.getManifest(), backup, source.getOrderIds(), target),
          partitionName == null ? null : new Partition(partitionName));
      return 0;
    }
  }

  private List<RestoreTarget.Result> uploadDocuments(
      ShardTaskRunner runner,
      Manifest manifest,
      Manifest.Backup backup,
      Set<RuleId> orderIds,
      RestoreTarget target)
      throws IOException, InterruptedException {
    // The tables have the latest shard count, and the packs keep the keys of their backup.
    int backupShardCount = RepositoryCommand.decodeHeader(backup).shardCount();
    List<RestoreTask.Result> results =
        runner.runTasks(
            target.stagingId(),
            manifest.shards().size(),
            index ->
                new RestoreTask(
                    target,
                    manifest.shards().get(index).table(),
                    backup.number(),
                    backupShardCount,
                    orderIds,
                    partitionName),
            RestoreTask.Result.class,
            new Progress("Entries restored", partitionName == null ? backup.documentCount() : 0));
    if (partitionName != null
        && results.stream().noneMatch(RestoreTask.Result::hasPartitionDocument)) {
      throw new ConfigException(
          "nothing was restored, because backup %d has no document in the partition %s"
              .formatted(backup.number(), partitionName));
    }
    return results.stream().map(RestoreTask.Result::upload).toList();
  }

  /** Makes the restored database list the repository from the start, and returns its header. */
  private BackupProtocol.Header registerRepository(
      Repository repository, BackupProtocol.Header header)
      throws IOException, InterruptedException {
    String location = options.formatAbsoluteLocation();
    Instant purgedThrough = RepositoryRegistration.getPurgedThrough(repository.getManifest());
    if (upload.replacesDatabase) {
      // A replacement keeps the list of the serving database.
      try (ApiClient client = upload.connection.createClient()) {
        // Otherwise the restore explains why it cannot replace the database.
        if (hasDatabase(client, header)) {
          RepositoryRegistration registration =
              new RepositoryRegistration(
                  client, getTargetName(header), location, repository.getId());
          registration.saveEntry(
              registration.computePurgedThrough(
                  repository.getManifest(), registration.readListing()));
        }
      }
    }
    return header.withProperty(
        RepositoryProperties.formatName(location, repository.getId()),
        Long.toString(purgedThrough.getEpochSecond()));
  }

  private String getTargetName(BackupProtocol.Header header) {
    return Objects.requireNonNullElse(upload.name, header.name());
  }

  /** Returns whether the cluster serves the database of {@code header} under the target name. */
  private boolean hasDatabase(ApiClient client, BackupProtocol.Header header)
      throws IOException, InterruptedException {
    NodeVersion.checkVersion(client);
    try {
      return Arrays.equals(
          new DatabaseScanner(client, getTargetName(header)).getHeader().hashKey(),
          header.hashKey());
    } catch (ApiException error) {
      if (error.getStatus() != 404) {
        throw error;
      }
      return false;
    }
  }

  private void checkPartition(BackupProtocol.Header header)
      throws IOException, InterruptedException {
    if (partitionName == null) {
      return;
    }
    if (upload.replacesDatabase) {
      throw new ConfigException(
          "--partition with --replace would remove all other partitions; restore it into another cluster");
    }
    if (!Routing.isPartitioned(header.hashKey()) || !Partition.isValidName(partitionName)) {
      throw new ConfigException(
          "--partition needs a partitioned database and a valid partition name");
    }
    try (ApiClient client = upload.connection.createClient()) {
      if (hasDatabase(client, header)) {
        throw new ConfigException(
            "--partition needs a cluster without the database %s; restore it into another cluster"
                .formatted(getTargetName(header)));
      }
    }
  }
}
