package io.purgedb.cli;

import io.purgedb.backup.ScannedRules;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.http.erasure.RepositoryRoutes;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.ShardSplit;
import io.purgedb.repository.DamagedObjectException;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.PurgeReport;
import io.purgedb.repository.Repository;
import io.purgedb.repository.ShardUpdate;
import io.purgedb.repository.TableSplitter;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleSet;
import io.purgedb.shard.ShardPosition;
import io.purgedb.users.UserDeletions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One backup into a repository, as a transaction: it aborts earlier unfinished ones, writes its
 * objects, commits its manifest, and deletes the objects that the resulting manifest does not name.
 */
final class RepositoryBackup {
  /**
   * @param keptCount the number of backups that remain, the new one included
   * @param dropsUnresolved as in {@code report}. The backup is then full, to replace unreadable
   *     versions
   */
  record Options(int keptCount, boolean isFull, boolean dropsUnresolved, PurgeReport report) {}

  @FunctionalInterface
  private interface ShardTask<T> {
    T runTask(int shardIndex) throws IOException, InterruptedException;
  }

  private static final int MAX_CONCURRENT_SHARD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 8, 24);

  private final Repository repository;
  private final DatabaseScanner scanner;
  private final Options options;
  private final Manifest previous;
  private final List<Manifest.Backup> keptBackups;
  private final Progress progress = new Progress("Changes written");

  /** The packs of the committed manifest. */
  private final Set<String> usedPackNames = new HashSet<>();

  /** The shards whose table is unreadable. Only a backup that expires all others goes on. */
  private final Set<Integer> damagedShards = ConcurrentHashMap.newKeySet();

  RepositoryBackup(Repository repository, DatabaseScanner scanner, Options options) {
    this.repository = repository;
    this.scanner = scanner;
    this.options = options;
    previous = repository.getManifest();
    List<Manifest.Backup> backups = previous.backups();
    keptBackups =
        backups.subList(Math.max(0, backups.size() - (options.keptCount - 1)), backups.size());
  }

  /**
   * Returns the committed manifest. {@code sourceId} is that of {@link Manifest#sourceId}, and
   * {@code previousPurgedThrough} remains if a version is unresolved.
   */
  Manifest writeBackup(
      RepositoryRoutes.Listing source, String sourceId, Instant previousPurgedThrough)
      throws IOException, InterruptedException {
    int version = repository.beginVersion();
    mapShards(previous.shards().size(), this::readPackNames).forEach(usedPackNames::addAll);
    if (damagedShards.isEmpty()) {
      deleteUnusedObjects();
    }
    boolean isFull =
        options.isFull
            || options.dropsUnresolved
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

  private Set<String> readPackNames(int shardIndex) throws IOException {
    try {
      return repository.readTable(shardIndex).collectPackNames();
    } catch (DamagedObjectException damage) {
      if (!keptBackups.isEmpty()) {
        throw new IOException(
            damage.getMessage()
                + ", so no backup can be restored; replace it from a copy, or expire them all with --keep-last 1",
            damage);
      }
      damagedShards.add(shardIndex);
      return Set.of();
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
    if (status != null && status.keptVersions() != null) {
      options.report.addKeptVersions(status.keptVersions());
    }
    ShardUpdate.Plan plan =
        new ShardUpdate.Plan(
            isFull,
            status == null || status.hasUnresolvedVersions(),
            keptBackups.isEmpty() ? number : keptBackups.getFirst().number(),
            createPurgeFinisher(scanner.getHeader()),
            options.report);
    List<Manifest.@Nullable StoredObject> tables = convertTables(plan);
    ByteArrayOutputStream preambleBytes = new ByteArrayOutputStream();
    BackupFile.Writer writer =
        new BackupFile.Writer(preambleBytes, false, scanner.getHeader().supportsHeldLeaves());
    Progress recordProgress = new Progress("Erasure records written");
    BackupPreamble preamble = BackupPreamble.writeFrames(scanner, writer, true, recordProgress);
    RuleSet allRules = createRuleSet(preamble.rules().listRules());
    options.report.setOrders(preamble::hasStandingOrder, allRules);
    BackupProtocol.Header header = preamble.header();
    long ruleDigest = allRules.getRuleDigest();
    // A full backup may end versions that the database has lost, and has never tested.
    boolean testsRules =
        ruleDigest != 0
            && (isFull || plan.testsAllVersions() || ruleDigest != previous.ruleDigest());
    List<ShardUpdate.Result> results =
        mapShards(
            header.shardCount(),
            index ->
                updateShard(
                    index,
                    tables.isEmpty() ? null : tables.get(index),
                    plan,
                    testsRules ? createShardRuleSet(preamble.rules(), index) : null));
    preamble.writeOrderProgress(scanner, writer, recordProgress);
    writer.writeFrame(BackupFile.FrameType.END, new byte[0]);
    results.forEach(result -> packNames.addAll(result.packNames()));
    List<Manifest.Backup> backups = new ArrayList<>(keptBackups);
    backups.add(
        new Manifest.Backup(
            number,
            BackupProtocol.encodeBody(BackupProtocol.HEADER, header),
            results.stream().mapToLong(ShardUpdate.Result::documentCount).sum(),
            progress.getCount(),
            null));
    if (options.dropsUnresolved) {
      backups.replaceAll(
          backup -> backup.addLostVersions(options.report.countDamagedVersions(backup.number())));
    }
    boolean isUnresolved = options.report.hasUnresolvedVersions();
    Instant purgedThrough =
        isUnresolved && !previous.backups().isEmpty() ? previousPurgedThrough : header.time();
    return new Manifest(
        version,
        repository.getKeyDirectoryCount(),
        sourceId,
        ruleDigest,
        repository.writeObject(preambleBytes.toByteArray()),
        backups,
        results.stream().map(ShardUpdate.Result::shard).toList(),
        new Manifest.Status(
            source.clusterId(),
            source.linkId(),
            source.linkTerm(),
            purgedThrough.getEpochSecond(),
            isUnresolved,
            options.report.listKeptVersions(plan.oldestBackupNumber())));
  }

  private RuleSet createShardRuleSet(ScannedRules rules, int shardIndex) {
    List<Rule> shardRules = new ArrayList<>(rules.listRules(shardIndex));
    shardRules.addAll(rules.listRulesWithMissingTargets());
    return createRuleSet(shardRules);
  }

  /** A plain selector belongs to an order that is limited to the leaves of its time. */
  private RuleSet createRuleSet(List<Rule> rules) {
    return new RuleSet(
        scanner.getHeader().hashKey(),
        rules.stream().filter(rule -> !(rule.selector() instanceof RuleSelector.Plain)).toList());
  }

  /** A purge of a user's winning leaf deletes the user, in every backup as in a restore. */
  private static BinaryOperator<Document> createPurgeFinisher(BackupProtocol.Header header) {
    return header.name().equals(DatabaseInfo.USER_DATABASE_NAME)
        ? (state, remainder) ->
            UserDeletions.applyRestoredPurges(state, remainder, header.revsLimit())
        : (_, remainder) -> remainder;
  }

  /** No later scan returns these changes again, so it stores the states unfiltered. */
  private ShardUpdate.Result updateShard(
      int shardIndex,
      Manifest.@Nullable StoredObject table,
      ShardUpdate.Plan plan,
      @Nullable RuleSet rules)
      throws IOException, InterruptedException {
    try (ShardUpdate update = new ShardUpdate(repository, table, plan)) {
      ShardPosition position =
          scanner.scanChanges(
              shardIndex,
              plan.isFull()
                  ? ShardPosition.INITIAL
                  : previous.shards().get(shardIndex).toPosition(),
              (_, states) -> {
                for (Document state : states) {
                  // The preamble of each backup has all erasure records.
                  if (!RegistryRecords.isErasureRecord(state)) {
                    update.addState(state, scanner::readChunk);
                    progress.addCount(1);
                  }
                }
              });
      return update.writeTable(position, rules);
    }
  }

  /** Returns the previous table for each shard of the database, or none without a backup. */
  private List<Manifest.@Nullable StoredObject> convertTables(ShardUpdate.Plan plan)
      throws IOException, InterruptedException {
    BackupProtocol.Header header = scanner.getHeader();
    List<Manifest.Shard> shards = previous.shards();
    ShardSplit split = new ShardSplit(header.hashKey(), shards.size(), header.shardCount());
    List<Manifest.@Nullable StoredObject> tables = new ArrayList<>();
    for (List<Manifest.StoredObject> children :
        mapShards(
            shards.size(),
            index ->
                damagedShards.contains(index)
                    ? List.<Manifest.StoredObject>of()
                    : split.isIdentity()
                        ? List.of(shards.get(index).table())
                        : TableSplitter.splitTable(repository, index, split, plan))) {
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

  private static <T> List<T> mapShards(int shardCount, ShardTask<T> task)
      throws IOException, InterruptedException {
    List<CompletableFuture<T>> results = new ArrayList<>();
    try (TaskPool pool = new TaskPool(MAX_CONCURRENT_SHARD_COUNT)) {
      for (int index = 0; index < shardCount; index++) {
        int shardIndex = index;
        results.add(pool.submitTask(() -> task.runTask(shardIndex)));
      }
      pool.awaitTasks();
    }
    return results.stream().map(CompletableFuture::join).toList();
  }
}
