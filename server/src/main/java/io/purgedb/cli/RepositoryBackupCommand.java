package io.purgedb.cli;

import io.purgedb.http.backup.BackupProtocol;
import io.purgedb.model.Document;
import io.purgedb.model.ShardSplit;
import io.purgedb.node.ConfigException;
import io.purgedb.node.NodeConfig;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.Repository;
import io.purgedb.repository.ShardUpdate;
import io.purgedb.repository.TableSplitter;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleSet;
import io.purgedb.shard.ShardPosition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adds the changes of a database to a repository, and destroys the keys of what was purged. */
@Command(name = "backup", description = "Add a backup, and apply the purges to all earlier ones.")
final class RepositoryBackupCommand implements Callable<Integer> {
  private static final int MAX_CONCURRENT_SHARD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 8, 24);

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin RepositoryOptions options = new RepositoryOptions();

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

  private final Progress progress = new Progress("Changes written");

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeConfig.checkRange("--keep-last", keptCount, 1, Integer.MAX_VALUE);
    try (ApiClient client = connection.createClient();
        ObjectStore store = options.openStore();
        Repository repository = Repository.open(store, options.keyDirectories)) {
      if (repository.countUnreachableKeys() > 0 && !confirmsDestroyedKeys) {
        throw new ConfigException(
            "the current key is also in a directory that no --key-directory names, where it would keep purged documents readable; name that directory, or add --confirm-destroyed-keys");
      }
      NodeVersion.checkVersion(client);
      DatabaseScanner scanner = new DatabaseScanner(client, database);
      List<Manifest.Backup> backups = repository.getManifest().backups();
      if (!backups.isEmpty()
          && !Arrays.equals(
              RepositoryCommand.decodeHeader(backups.getLast()).hashKey(),
              scanner.getHeader().hashKey())) {
        throw new ConfigException(
            "the repository holds another database, whose hash key differs from that of "
                + database);
      }
      int tableCount = repository.getManifest().shards().size();
      int shardCount = scanner.getHeader().shardCount();
      if (!backups.isEmpty()
          && tableCount != shardCount
          && !ShardSplit.canSplit(tableCount, shardCount)) {
        throw new ConfigException(
            "the repository has q=%d, so the purges of %s with q=%d cannot reach it; run reshard --q %d first"
                .formatted(tableCount, database, shardCount, tableCount));
      }
      String serverId =
          Retries.callWithRetries(() -> client.getJson("/")).required("uuid").asString();
      writeBackup(repository, scanner, serverId + "/" + scanner.getHeader().databaseId());
      scanner.reportCompletion(false);
      scanner.reportRepository(options.formatAbsoluteLocation());
      return 0;
    }
  }

  private void writeBackup(Repository repository, DatabaseScanner scanner, String sourceId)
      throws IOException, InterruptedException {
    Manifest previous = repository.getManifest();
    int number = previous.version() + 1;
    isFull |= !sourceId.equals(previous.sourceId());
    List<Manifest.Backup> backups =
        new ArrayList<>(
            previous.backups().stream()
                .skip(Math.max(0, previous.backups().size() - (keptCount - 1L)))
                .toList());
    int oldestNumber = backups.isEmpty() ? number : backups.getFirst().number();
    List<Manifest.StoredObject> tables =
        convertTables(repository, scanner.getHeader(), oldestNumber);
    ByteArrayOutputStream preambleBytes = new ByteArrayOutputStream();
    BackupFile.Writer writer = new BackupFile.Writer(preambleBytes);
    BackupPreamble preamble =
        BackupPreamble.writeFrames(scanner, writer, true, new Progress("Erasure records written"));
    writer.writeFrame(BackupFile.FrameType.END, new byte[0]);
    // A plain selector belongs to an order that is limited to the leaves of its time.
    List<Rule> rules =
        preamble.selectorRules().stream()
            .filter(rule -> !(rule.selector() instanceof RuleSelector.Plain))
            .toList();
    byte[] hashKey = scanner.getHeader().hashKey();
    long ruleDigest = new RuleSet(hashKey, rules).getRuleDigest();
    List<CompletableFuture<ShardUpdate.Result>> tasks = new ArrayList<>();
    try (TaskPool pool = new TaskPool(MAX_CONCURRENT_SHARD_COUNT)) {
      for (int index = 0; index < scanner.getHeader().shardCount(); index++) {
        int shardIndex = index;
        tasks.add(
            pool.submitTask(
                () -> {
                  try (ShardUpdate update =
                      new ShardUpdate(
                          repository, tables.isEmpty() ? null : tables.get(shardIndex), isFull)) {
                    ShardPosition position =
                        scanner.scanChanges(
                            shardIndex,
                            isFull
                                ? ShardPosition.INITIAL
                                : previous.shards().get(shardIndex).toPosition(),
                            (_, states) ->
                                addStates(update, scanner, preamble.selectStates(states)));
                    return update.writeTable(
                        position,
                        ruleDigest == previous.ruleDigest() ? null : new RuleSet(hashKey, rules),
                        oldestNumber);
                  }
                }));
      }
      pool.awaitTasks();
    }
    List<ShardUpdate.Result> results = tasks.stream().map(CompletableFuture::join).toList();
    backups.add(
        new Manifest.Backup(
            number,
            BackupProtocol.encodeBody(BackupProtocol.HEADER, preamble.header()),
            results.stream().mapToLong(ShardUpdate.Result::documentCount).sum(),
            progress.getCount()));
    repository.commitManifest(
        new Manifest(
            number,
            repository.getKeyDirectoryCount(),
            sourceId,
            ruleDigest,
            repository.writeObject(preambleBytes.toByteArray()),
            backups,
            results.stream().map(ShardUpdate.Result::shard).toList()));
    System.out.printf(
        "Wrote backup %d of %s with %d changes, and destroyed the keys of %d purged versions. No backup holds a revision that was purged before %s.%n",
        number,
        database,
        progress.getCount(),
        results.stream().mapToLong(ShardUpdate.Result::purgedCount).sum(),
        preamble.header().time());
    try {
      repository.deleteUnusedObjects(
          results.stream()
              .flatMap(result -> result.packNames().stream())
              .collect(Collectors.toSet()));
    } catch (IOException failure) {
      // Write-once storage refuses this, and no key for these objects remains.
      System.err.println(
          "purgedb: unused objects remain: " + FailureMessages.describeFailure(failure));
    }
  }

  /**
   * Returns the previous backup's table for each shard of {@code header}, or none without a backup.
   */
  private static List<Manifest.StoredObject> convertTables(
      Repository repository, BackupProtocol.Header header, int oldestNumber)
      throws IOException, InterruptedException {
    List<Manifest.Shard> shards = repository.getManifest().shards();
    ShardSplit split = new ShardSplit(header.hashKey(), shards.size(), header.shardCount());
    if (split.isIdentity()) {
      return shards.stream().map(Manifest.Shard::table).toList();
    }
    List<CompletableFuture<List<Manifest.StoredObject>>> tasks = new ArrayList<>();
    try (TaskPool pool = new TaskPool(MAX_CONCURRENT_SHARD_COUNT)) {
      for (int index = 0; index < shards.size(); index++) {
        int shardIndex = index;
        tasks.add(
            pool.submitTask(
                () -> TableSplitter.splitTable(repository, shardIndex, split, oldestNumber)));
      }
      pool.awaitTasks();
    }
    return tasks.stream().flatMap(task -> task.join().stream()).toList();
  }

  private void addStates(ShardUpdate update, DatabaseScanner scanner, List<Document> states)
      throws IOException, InterruptedException {
    for (Document state : states) {
      update.addState(state, scanner::readChunk);
    }
    progress.addCount(states.size());
  }
}
