package io.purgedb.cli;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.http.erasure.RepositoryRoutes;
import io.purgedb.model.ShardSplit;
import io.purgedb.node.ConfigException;
import io.purgedb.node.NodeConfig;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.PurgeReport;
import io.purgedb.repository.Repository;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adds the changes of a database to a repository, and destroys the keys of what was purged. */
@Command(name = "backup", description = "Add a backup, and apply the purges to all earlier ones.")
final class RepositoryBackupCommand implements Callable<Integer> {
  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin RepositoryOptions options = new RepositoryOptions();

  @Mixin ShardTaskOptions taskOptions = new ShardTaskOptions();

  @Parameters(paramLabel = "DATABASE", description = "The database.")
  String database = "";

  @Option(
      names = "--keep-last",
      paramLabel = "COUNT",
      description = "Expire all but the latest COUNT backups, the new one included.")
  int keptCount = Integer.MAX_VALUE;

  @Option(
      names = "--full",
      description = "Store every document again, so that earlier packs can expire.")
  boolean isFull;

  @Option(
      names = "--confirm-destroyed-keys",
      description = "Confirm that a key directory of the previous backup no longer exists.")
  boolean confirmsDestroyedKeys;

  @Option(
      names = "--confirm-cluster",
      paramLabel = "ID",
      description = "Confirm that this cluster has replaced that of the previous backup.")
  @Nullable String confirmedClusterId;

  @Option(
      names = "--keep",
      paramLabel = "FILE",
      description = "Keep the unresolved versions of the listed documents. One id on each line.")
  @Nullable Path keepPath;

  @Option(
      names = "--drop-unresolved",
      description = "Destroy the unresolved and unreadable versions that --keep does not list.")
  boolean dropsUnresolved;

  @Option(
      names = "--discard-foreign-purges",
      description = "Forget the repository's purges of revisions that the database serves.")
  boolean discardsForeignPurges;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig.checkRange("--keep-last", keptCount, 1, Integer.MAX_VALUE);
    PurgeReport.Decisions decisions =
        new PurgeReport.Decisions(
            keepPath == null ? Set.of() : RestoreReport.readIds(keepPath),
            dropsUnresolved,
            discardsForeignPurges);
    taskOptions.addNodes(connection);
    try (ShardTaskOptions tasks = taskOptions;
        ApiClient client = connection.createClient();
        ObjectStore store = options.openStore();
        Repository repository = Repository.open(store, options.keyDirectories)) {
      if (repository.countUnreachableKeys() > 0 && !confirmsDestroyedKeys) {
        throw new ConfigException(
            "the current key is also in a directory that no --key-directory names, where it would keep purged documents readable; name that directory, or add --confirm-destroyed-keys");
      }
      NodeVersion.checkVersion(client);
      DatabaseScanner scanner = new DatabaseScanner(client, database);
      RepositoryRegistration registration =
          new RepositoryRegistration(
              client, database, options.formatAbsoluteLocation(), repository.getId());
      RepositoryRoutes.Listing source = registration.readListing();
      // An accepted loss removes documents without a change, so only a full backup omits them.
      String sourceId =
          Retries.callWithRetries(() -> client.getJson("/")).required("uuid").asString()
              + "/"
              + scanner.getHeader().databaseId()
              + (source.lossMarker() == null ? "" : "/" + source.lossMarker());
      Manifest previous = repository.getManifest();
      Instant purgedThrough;
      if (previous.backups().isEmpty()) {
        purgedThrough = scanner.getHeader().time();
      } else {
        checkDatabase(previous, scanner.getHeader());
        checkCluster(previous, source, sourceId, registration);
        purgedThrough = registration.computePurgedThrough(previous, source);
      }
      RepositoryBackup backup =
          new RepositoryBackup(
              repository,
              scanner,
              tasks.openRunner(connection, options, repository),
              new RepositoryBackup.Options(keptCount, isFull, decisions));
      registration.saveEntry(purgedThrough);
      Manifest next = backup.writeBackup(source, sourceId, purgedThrough);
      PurgeReport report = backup.getReport();
      printResult(previous, next, report);
      scanner.reportCompletion(false);
      registration.saveEntry(RepositoryRegistration.getPurgedThrough(next));
      return report.hasUnresolvedVersions() ? PurgeDbCommand.FAILURE_EXIT_CODE : 0;
    }
  }

  private void checkDatabase(Manifest previous, BackupProtocol.Header header) {
    if (!Arrays.equals(
        RepositoryCommand.decodeHeader(previous.backups().getLast()).hashKey(), header.hashKey())) {
      throw new ConfigException(
          "the repository holds another database, whose hash key differs from that of " + database);
    }
    int tableCount = previous.shards().size();
    int shardCount = header.shardCount();
    if (tableCount != shardCount && !ShardSplit.canSplit(tableCount, shardCount)) {
      throw new ConfigException(
          "the repository has q=%d, so the purges of %s with q=%d cannot reach it; run reshard --q %d first"
              .formatted(tableCount, database, shardCount, tableCount));
    }
  }

  /** A restored copy has the hash key too, but its purges and omissions are not the database's. */
  private void checkCluster(
      Manifest previous,
      RepositoryRoutes.Listing source,
      String sourceId,
      RepositoryRegistration registration) {
    Manifest.Status status = previous.status();
    boolean isSameSource =
        status == null
            ? sourceId.equals(previous.sourceId())
                // A restore copies the entry into any cluster.
                || (!source.isRestored() && registration.hasEntryWithoutId(source))
            : status.clusterId().equals(source.clusterId()) || isPromotedStandby(status, source);
    if (!isSameSource && !source.clusterId().equals(confirmedClusterId)) {
      throw new ConfigException(
          "the previous backup is not known to be from the cluster of %s; if this cluster is its source or has replaced it, and is no former primary, test cluster or partial copy, add --confirm-cluster %s"
              .formatted(connection.url, source.clusterId()));
    }
  }

  /** A former primary has the link too, and may still serve without the later purges. */
  private static boolean isPromotedStandby(
      Manifest.Status status, RepositoryRoutes.Listing source) {
    long term = Objects.requireNonNullElse(status.linkTerm(), 0L);
    LinkRules.FormerLink former = source.formerLink();
    return status.linkId() != null
        && ((status.linkId().equals(source.linkId())
                && Objects.requireNonNullElse(source.linkTerm(), 0L) >= term)
            || (former != null && status.linkId().equals(former.id()) && former.term() >= term));
  }

  private void printResult(Manifest previous, Manifest next, PurgeReport report) {
    if (previous.status() == null && next.backups().size() > 1) {
      System.err.println(
          "Release 0.5.0 wrote the previous backup, so this one is full. The earlier ones may lack updates that were saved while one of them ran"
              + (database.equals(DatabaseInfo.USER_DATABASE_NAME)
                  ? ", and may restore a user whose winning leaf was purged."
                  : "."));
    }
    printIds(
        report.listAmbiguousIds(),
        "A purge may apply to earlier versions of these documents. List those to retain in --keep FILE, and add --drop-unresolved to destroy the others:");
    printIds(
        report.listForeignIds(),
        "The database serves these documents, but a restore omits revisions of them, because the repository has a purge from another cluster or from before a restore. Purge them, or add --discard-foreign-purges:");
    if (!report.listDamageMessages().isEmpty()) {
      System.err.printf(
          "%s. The backups %s have versions that could not be tested. %s%n",
          String.join("; ", report.listDamageMessages()),
          next.backups().stream()
              .map(Manifest.Backup::number)
              .filter(number -> report.countDamagedVersions(number) > 0)
              .toList(),
          dropsUnresolved
              ? "Their keys are destroyed."
              : "Replace the packs from a copy, or add --drop-unresolved to destroy those versions.");
    }
    Manifest.Backup backup = next.backups().getLast();
    System.out.printf(
        "Wrote backup %d of %s to %s with %d changes, and destroyed the keys of %d purged versions. No backup holds a revision that was purged before %s.%n",
        backup.number(),
        database,
        options.formatAbsoluteLocation(),
        backup.changedCount(),
        report.getPurgedCount(),
        RepositoryRegistration.getPurgedThrough(next));
  }

  private static void printIds(List<String> ids, String heading) {
    if (!ids.isEmpty()) {
      System.err.println(heading);
      ids.forEach(id -> System.err.println(RestoreReport.formatId(id)));
    }
  }
}
