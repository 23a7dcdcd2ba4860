package io.purgedb.cli;

import io.purgedb.backup.ScannedRules;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.http.erasure.RepositoryRoutes;
import io.purgedb.model.ShardSplit;
import io.purgedb.repository.DamagedObjectException;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.PurgeReport;
import io.purgedb.repository.Repository;
import io.purgedb.repository.ShardUpdate;
import io.purgedb.repository.TableSplitter;
import io.purgedb.repository.task.BackupTask;
import io.purgedb.repository.task.EncodedRules;
import io.purgedb.repository.task.ListPacksTask;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleSet;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One backup into a repository, as a transaction: it aborts earlier unfinished ones, writes its
 * objects, commits its manifest, and deletes the objects that the resulting manifest does not name.
 */
final class RepositoryBackup {
  /**
   * @param keptCount the number of backups that remain, the new one included
   * @param decisions with {@code dropsUnresolved} the backup is full, to replace unreadable
   *     versions
   */
  record Options(int keptCount, boolean isFull, PurgeReport.Decisions decisions) {}

  private final Repository repository;
  private final ShardTaskRunner runner;
  private final PurgeReport report;
  private final DatabaseScanner scanner;
  private final Options options;
  private final Manifest previous;
  private final List<Manifest.Backup> keptBackups;
  private final Progress progress = new Progress("Changes written");

  /** The packs of the committed manifest. */
  private final Set<String> usedPackNames = new HashSet<>();

  /** The shards whose table is unreadable. Only a backup that expires all others goes on. */
  private final Set<Integer> damagedShards = new HashSet<>();

  RepositoryBackup(
      Repository repository, DatabaseScanner scanner, ShardTaskRunner runner, Options options) {
    this.runner = runner;
    report = new PurgeReport(options.decisions);
    this.repository = repository;
    this.scanner = scanner;
    this.options = options;
    previous = repository.getManifest();
    List<Manifest.Backup> backups = previous.backups();
    keptBackups =
        backups.subList(Math.max(0, backups.size() - (options.keptCount - 1)), backups.size());
  }

  PurgeReport getReport() {
    return report;
  }

  /**
   * Returns the committed manifest. {@code sourceId} is that of {@link Manifest#sourceId}, and
   * {@code previousPurgedThrough} remains if a version is unresolved.
   */
  Manifest writeBackup(
      RepositoryRoutes.Listing source, String sourceId, Instant previousPurgedThrough)
      throws IOException, InterruptedException {
    int version = repository.beginVersion();
    readPackNames();
    if (damagedShards.isEmpty()) {
      deleteUnusedObjects();
    }
    boolean isFull =
        options.isFull
            || options.decisions.dropsUnresolved()
            || !sourceId.equals(previous.sourceId())
            || previous.status() == null
            || !damagedShards.isEmpty()
            || hasMissingPack();
    Set<String> nextPackNames = new HashSet<>();
    Manifest next;
    try {
      next = writeObjects(version, source, sourceId, previousPurgedThrough, isFull, nextPackNames);
    } catch (IOException failure) {
      if (damagedShards.isEmpty()) {
        deleteUnusedObjects();
      }
      throw failure;
    }
    // After a failure the manifest may still arrive, so only the next backup deletes its objects.
    repository.commitManifest(next);
    usedPackNames.clear();
    usedPackNames.addAll(nextPackNames);
    deleteUnusedObjects();
    return next;
  }

  private void readPackNames() throws IOException, InterruptedException {
    List<ListPacksTask.Result> results =
        runner.runTasks(
            scanner.getHeader().databaseId(),
            previous.shards().size(),
            index -> new ListPacksTask(previous.shards().get(index).table()),
            ListPacksTask.Result.class,
            progress);
    for (int shardIndex = 0; shardIndex < results.size(); shardIndex++) {
      String damageMessage = results.get(shardIndex).damageMessage();
      if (damageMessage != null) {
        if (!keptBackups.isEmpty()) {
          throw new IOException(
              damageMessage
                  + ", so no backup can be restored; replace it from a copy, or expire them all with --keep-last 1");
        }
        damagedShards.add(shardIndex);
      }
      usedPackNames.addAll(results.get(shardIndex).packNames());
    }
  }

  private boolean hasMissingPack() throws IOException {
    Set<String> missingNames = repository.selectMissingObjects(usedPackNames);
    if (!missingNames.isEmpty()) {
      System.err.printf(
          "purgedb: %d packs of earlier backups are missing, so this backup is full; run repository verify%n",
          missingNames.size());
    }
    return !missingNames.isEmpty();
  }

  private Manifest writeObjects(
      int version,
      RepositoryRoutes.Listing source,
      String sourceId,
      Instant previousPurgedThrough,
      boolean isFull,
      Set<String> packNames)
      throws IOException, InterruptedException {
    int number = previous.computeNextBackupNumber();
    Manifest.Status status = previous.status();
    int oldestNumber = keptBackups.isEmpty() ? number : keptBackups.getFirst().number();
    List<Manifest.@Nullable StoredObject> tables = convertTables(oldestNumber);
    ByteArrayOutputStream preambleBytes = new ByteArrayOutputStream();
    BackupFile.Writer writer =
        new BackupFile.Writer(preambleBytes, false, scanner.getHeader().supportsHeldLeaves());
    Progress recordProgress = new Progress("Erasure records written");
    BackupPreamble preamble = BackupPreamble.writeFrames(scanner, writer, true, recordProgress);
    BackupProtocol.Header header = preamble.header();
    List<Rule> allRules = selectLastingRules(preamble.rules().listRules());
    long ruleDigest = new RuleSet(header.hashKey(), allRules).getRuleDigest();
    BackupTask.Settings settings =
        new BackupTask.Settings(
            header.name(),
            header.databaseId(),
            header.hashKey(),
            header.revsLimit(),
            number,
            oldestNumber,
            status == null || status.hasUnresolvedVersions(),
            options.decisions,
            status == null
                ? List.of()
                : Objects.requireNonNullElse(status.keptVersions(), List.of()),
            preamble.collectStandingOrderIds(),
            EncodedRules.encodeRules(allRules));
    // A full backup may end versions that the database has lost, and has never tested.
    boolean testsRules =
        ruleDigest != 0
            && (isFull || settings.testsAllVersions() || ruleDigest != previous.ruleDigest());
    List<BackupTask.Result> taskResults =
        runner.runTasks(
            header.databaseId(),
            header.shardCount(),
            index ->
                new BackupTask(
                    settings,
                    index,
                    tables.isEmpty() ? null : tables.get(index),
                    isFull ? null : previous.shards().get(index),
                    testsRules ? encodeShardRules(preamble.rules(), index) : null),
            BackupTask.Result.class,
            progress);
    taskResults.forEach(result -> report.addFindings(result.findings()));
    List<ShardUpdate.Result> results = taskResults.stream().map(BackupTask.Result::update).toList();
    checkTablesExist(results);
    preamble.writeOrderProgress(scanner, writer, recordProgress);
    writer.writeFrame(BackupFile.FrameType.END, new byte[0]);
    results.forEach(result -> packNames.addAll(result.packNames()));
    List<Manifest.Backup> backups = new ArrayList<>(keptBackups);
    backups.add(
        new Manifest.Backup(
            number,
            BackupProtocol.encodeBody(BackupProtocol.HEADER, header),
            results.stream().mapToLong(ShardUpdate.Result::documentCount).sum(),
            taskResults.stream().mapToLong(BackupTask.Result::changedCount).sum(),
            null));
    if (options.decisions.dropsUnresolved()) {
      backups.replaceAll(
          backup -> backup.addLostVersions(report.countDamagedVersions(backup.number())));
    }
    boolean isUnresolved = report.hasUnresolvedVersions();
    Instant purgedThrough =
        isUnresolved && !previous.backups().isEmpty() ? previousPurgedThrough : header.time();
    return new Manifest(
        version,
        repository.getKeyDirectoryCount(),
        sourceId,
        ruleDigest,
        repository.getObjects().writeObject(preambleBytes.toByteArray()),
        backups,
        results.stream().map(ShardUpdate.Result::shard).toList(),
        new Manifest.Status(
            source.clusterId(),
            source.linkId(),
            source.linkTerm(),
            purgedThrough.getEpochSecond(),
            isUnresolved,
            report.listKeptVersions(oldestNumber)));
  }

  /** A node may have written to a copy of the repository, which has the same id. */
  private void checkTablesExist(List<ShardUpdate.Result> results)
      throws IOException, InterruptedException {
    CommandTaskRunner.mapTables(
        results.size(),
        index ->
            () -> {
              try {
                return repository
                    .getObjects()
                    .store()
                    .readRange(results.get(index).shard().table().name(), 0, 1);
              } catch (DamagedObjectException missing) {
                throw new IOException(
                    "the new table of shard %d is not in the repository; every node must reach the same storage at its location"
                        .formatted(index),
                    missing);
              }
            });
  }

  private static EncodedRules encodeShardRules(ScannedRules rules, int shardIndex) {
    List<Rule> shardRules = new ArrayList<>(rules.listRules(shardIndex));
    shardRules.addAll(rules.listRulesWithMissingTargets());
    return EncodedRules.encodeRules(selectLastingRules(shardRules));
  }

  /** A plain selector belongs to an order that is limited to the leaves of its time. */
  private static List<Rule> selectLastingRules(List<Rule> rules) {
    return rules.stream().filter(rule -> !(rule.selector() instanceof RuleSelector.Plain)).toList();
  }

  /** Returns the previous table for each shard of the database, or none without a backup. */
  private List<Manifest.@Nullable StoredObject> convertTables(int oldestNumber)
      throws IOException, InterruptedException {
    BackupProtocol.Header header = scanner.getHeader();
    List<Manifest.Shard> shards = previous.shards();
    ShardSplit split = new ShardSplit(header.hashKey(), shards.size(), header.shardCount());
    List<Manifest.@Nullable StoredObject> tables = new ArrayList<>();
    for (List<Manifest.StoredObject> children :
        CommandTaskRunner.mapTables(
            shards.size(),
            index ->
                () ->
                    damagedShards.contains(index)
                        ? List.<Manifest.StoredObject>of()
                        : split.isIdentity()
                            ? List.of(shards.get(index).table())
                            : TableSplitter.splitTable(
                                repository, index, split, oldestNumber, report))) {
      for (int child = 0; child < header.shardCount() / shards.size(); child++) {
        tables.add(children.isEmpty() ? null : children.get(child));
      }
    }
    return tables;
  }

  private void deleteUnusedObjects() {
    try {
      repository.deleteUnusedObjects(usedPackNames);
    } catch (IOException failure) {
      // Write-once storage refuses this, and no key for these objects remains.
      System.err.println(
          "purgedb: unused objects remain: " + FailureMessages.describeFailure(failure));
    }
  }
}
