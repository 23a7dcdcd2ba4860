package io.purgedb.simulator.scenario;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.backup.BackupService;
import io.purgedb.backup.RestoreService;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.node.Worker;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.transfer.RuleBatch;
import io.purgedb.users.UserDeletions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Takes backups and runs restores and deletions through random nodes, as the commands do. */
final class RestoreFixture {
  /** The content of a backup file. */
  record Backup(DatabaseInfo source, int number, List<RuleBatch> rules, List<Document> states) {}

  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final SuppressionFixture requests;
  private final SimulatedCluster cluster;
  final IdentityHashMap<QueryService, BackupService> services = new IdentityHashMap<>();

  RestoreFixture(SuppressionFixture requests) {
    this.requests = requests;
    this.cluster = requests.cluster;
  }

  /** Lets every running node resume abandoned jobs. */
  void startServices() {
    cluster.nodes.stream().filter(node -> node.getQueries() != null).forEach(this::getService);
  }

  BackupService getService(SimulatedNode node) {
    return services.computeIfAbsent(
        node.getQueries(),
        queries ->
            new BackupService(
                node.getWorkers().stream().map(Worker::getReplication).toList(),
                requests.createCoordinator(node),
                queries,
                requests.getErasures(node),
                node.getWorkers().getFirst().getJobRunner(),
                UserDeletions::applyRestoredPurges));
  }

  Backup takeBackup() {
    DatabaseInfo database = cluster.getDatabase();
    int number = requests.callAnyNode(node -> getService(node).computeBackupNumber(database));
    List<RuleBatch> rules = new ArrayList<>();
    for (int index = 0; index < database.getShardCount(); index++) {
      rules.add(RuleBatch.selectRules(index, scanShard(index, StateScan.Scope.RULES), Set.of()));
    }
    return new Backup(database, number, rules, scanStates(StateScan.Scope.ALL));
  }

  List<Document> scanStates(StateScan.Scope scope) {
    return IntStream.range(0, cluster.getDatabase().getShardCount())
        .boxed()
        .flatMap(index -> scanShard(index, scope).stream())
        .toList();
  }

  private List<Document> scanShard(int shardIndex, StateScan.Scope scope) {
    List<Document> states = new ArrayList<>();
    StateScan.Cursor cursor = StateScan.Cursor.START;
    while (!cursor.isFinished()) {
      StateScan.Request request = new StateScan.Request(scope, cursor);
      StateScan.Page page =
          requests.callAnyNode(
              node -> getService(node).readPage(cluster.getDatabase(), shardIndex, request));
      states.addAll(page.documents());
      cursor = page.cursor();
    }
    return states;
  }

  /** Restores {@code backup}, without the unresolved documents that {@code keepIds} lacks. */
  RestoreService.UploadResult restoreBackup(Backup backup, String... keepIds) {
    long id = beginRestore(backup, true);
    uploadRegistry(id, backup);
    RestoreService.UploadResult result = uploadDocuments(id, backup, keepIds);
    assertThat(finishRestore(id)).isEqualTo(new DatabaseState.Serving());
    return result;
  }

  /** Returns the id of the staging database. */
  long beginRestore(Backup backup, boolean dropsUnresolved) {
    MetadataCommand.BeginRestore command = createBeginCommand(backup, dropsUnresolved);
    return requests
        .callAnyNode(
            node ->
                getService(node)
                    .getRestores()
                    .beginRestore(
                        command,
                        backup.source().id(),
                        LegalHoldRules.selectHolds(backup.source().properties())))
        .id();
  }

  MetadataCommand.BeginRestore createBeginCommand(Backup backup, boolean dropsUnresolved) {
    DatabaseInfo source = backup.source();
    return new MetadataCommand.BeginRestore(
        source.name(),
        source.getShardCount(),
        source.hashKey(),
        source.revsLimit(),
        RepositoryProperties.parseEntries(source).keySet().stream()
            .collect(Collectors.toMap(name -> name, source.properties()::get)),
        cluster.metadata.getCurrent().databases().containsKey(source.name()),
        Long.toString(requests.random.nextLong()),
        new DatabaseState.Staging(
            RestorePhase.MERGING_REGISTRY, backup.number(), dropsUnresolved, 0));
  }

  void uploadRegistry(long id, Backup... files) {
    waitUntil(
        () ->
            !(getState(id) instanceof DatabaseState.Staging state
                && state.phase() == RestorePhase.MERGING_REGISTRY));
    for (Backup file : files) {
      List<Document> entries =
          StateScan.projectStates(file.states(), StateScan.Scope.REGISTRY_AND_HIDDEN);
      sendRequest(id, (service, staging) -> service.uploadRegistry(staging, entries));
      for (RuleBatch batch : file.rules()) {
        sendRequest(id, (service, staging) -> service.uploadRules(staging, batch));
      }
    }
    sendRequest(id, RestoreService::finishRegistryUpload);
  }

  RestoreService.UploadResult uploadDocuments(long id, Backup backup, String... keepIds) {
    List<Document> documents =
        backup.states().stream()
            .filter(state -> !state.leaves().isEmpty() && !HiddenIds.isHidden(state.id()))
            .toList();
    return sendRequest(
        id, (service, staging) -> service.uploadDocuments(staging, documents, Set.of(keepIds)));
  }

  /** Returns the state in which the restore has succeeded or failed. */
  DatabaseState finishRestore(long id) {
    sendRequest(id, RestoreService::finishUpload);
    return waitForResult(id);
  }

  DatabaseState waitForResult(long id) {
    waitUntil(
        () ->
            getState(id) instanceof DatabaseState.Serving
                || getState(id) instanceof DatabaseState.RestoreFailed);
    return getState(id);
  }

  void waitUntil(BooleanSupplier condition) {
    cluster.scheduler.runUntil(
        () -> {
          startServices();
          return condition.getAsBoolean();
        },
        TIMEOUT);
  }

  DatabaseState getState(long id) {
    return cluster.metadata.getCurrent().getDatabase(id).getState();
  }

  <T> T sendRequest(
      long id, BiFunction<RestoreService, DatabaseInfo, CompletableFuture<? extends T>> request) {
    return requests.callAnyNode(
        node -> {
          RestoreService service = getService(node).getRestores();
          return service
              .readDatabase(id)
              .thenCompose(
                  staging -> request.apply(service, staging).<T>thenApply(result -> result));
        });
  }

  /** Returns the deleted database. */
  DatabaseInfo deleteDatabase() {
    DatabaseInfo database = cluster.getDatabase();
    DatabaseInfo deleting =
        cluster
            .metadata
            .submit(new MetadataCommand.BeginDeletion(database.name()))
            .join()
            .getDatabase(database.id());
    requests.callAnyNode(
        node -> completedFuture(getService(node).finishDeletion(deleting).isDone()));
    waitUntil(() -> cluster.metadata.getCurrent().findDatabase(database.id()).isEmpty());
    return database;
  }

  /** Drops the database with its registry, so that a restore continues as in another cluster. */
  void eraseDatabase() {
    cluster
        .metadata
        .submit(new MetadataCommand.DeleteDatabase(cluster.getDatabase().name()))
        .join();
  }

  void recreateDatabase(DatabaseInfo deleted) {
    DatabaseInfo retained =
        DeletionRules.findRetained(cluster.metadata.getCurrent(), deleted.name());
    if (retained != null) {
      requests.callAnyNode(node -> getService(node).prepareRecreation(retained));
    }
    cluster.metadata.createDatabase(deleted.name(), deleted.getShardCount());
    cluster.scheduler.runFor(Duration.ofSeconds(1));
  }
}
