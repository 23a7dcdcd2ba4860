package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.backup.RestoreService;
import io.purgedb.backup.ScannedRules;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.replication.quorum.UnresolvedDocument;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.PurgeReport;
import io.purgedb.repository.StoredObjects;
import io.purgedb.repository.task.BackupTask;
import io.purgedb.repository.task.ClusterAccess;
import io.purgedb.repository.task.EncodedRules;
import io.purgedb.repository.task.LocalClusterAccess;
import io.purgedb.repository.task.RestoreTarget;
import io.purgedb.repository.task.RestoreTask;
import io.purgedb.repository.task.ShardTask;
import io.purgedb.rule.Rule;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.transfer.ApiException;
import io.purgedb.transfer.RuleBatch;
import io.purgedb.transfer.Waiter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * A repository in memory, whose production tasks run on random nodes. As the command does, it
 * repeats a task on another node after status 503.
 */
final class RepositoryFixture {
  private static final int MAX_ATTEMPT_COUNT = 100;

  private static final class MemoryStore implements ObjectStore {
    private final Map<String, byte[]> objectsByName = new HashMap<>();

    @Override
    public void writeObject(String name, byte[] bytes) {
      objectsByName.put(name, bytes);
    }

    @Override
    public byte[] readRange(String name, int offset, int maxLength) {
      byte[] bytes = objectsByName.get(name);
      return Arrays.copyOfRange(
          bytes, offset, (int) Math.min(bytes.length, (long) offset + maxLength));
    }

    @Override
    public List<String> listNames() {
      return List.copyOf(objectsByName.keySet());
    }

    @Override
    public void deleteObject(String name) {
      objectsByName.remove(name);
    }
  }

  private static final class SilentAuditor implements LocalClusterAccess.AuditListener {
    @Override
    public void recordPage(DatabaseInfo database, List<Document> states) {}

    @Override
    public void recordKeptDocuments(long stagingId, long keptCount) {}
  }

  /** Runs whenever a task waits for its node. */
  Consumer<SimulatedNode> waitListener = _ -> {};

  int repeatedTaskCount;

  private final StoredObjects objects =
      new StoredObjects(new MemoryStore(), StoredObjects.MemoryAccount.UNLIMITED);
  private final Set<RuleId> orderIds = new HashSet<>();
  private List<Manifest.Shard> shards = List.of();
  private DatabaseInfo previousSource;
  private SuppressionFixture previousRequests;
  private int backupCount;

  /**
   * Returns the number of the backup, which is incremental if the previous one has the same source.
   */
  int writeBackup(SuppressionFixture requests, List<RuleBatch> ruleBatches) {
    DatabaseInfo source = requests.cluster.getDatabase();
    boolean isFull = requests != previousRequests || source.id() != previousSource.id();
    ScannedRules rules = new ScannedRules();
    ruleBatches.forEach(rules::addBatch);
    requests.scanStates(StateScan.Scope.ERASURE_RECORDS).stream()
        .filter(RegistryRecords::isReceipt)
        .forEach(receipt -> orderIds.add(RuleId.parseId(RegistryRecords.getOrderId(receipt))));
    BackupTask.Settings settings =
        new BackupTask.Settings(
            source.name(),
            source.id(),
            source.hashKey(),
            source.revsLimit(),
            ++backupCount,
            1,
            true,
            new PurgeReport.Decisions(Set.of(), false, false),
            List.of(),
            orderIds.stream()
                .filter(id -> rules.findPhase(id) != RulePhase.RELEASED)
                .collect(Collectors.toSet()),
            EncodedRules.encodeRules(rules.listRules()));
    List<Manifest.Shard> nextShards = new ArrayList<>();
    for (int index = 0; index < source.getShardCount(); index++) {
      List<Rule> shardRules = new ArrayList<>(rules.listRules(index));
      shardRules.addAll(rules.listRulesWithMissingTargets());
      Manifest.Shard previous = shards.isEmpty() ? null : shards.get(index);
      BackupTask task =
          new BackupTask(
              settings,
              index,
              previous == null ? null : previous.table(),
              isFull ? null : previous,
              EncodedRules.encodeRules(shardRules));
      nextShards.add(runTask(requests, task).update().shard());
    }
    shards = nextShards;
    previousSource = source;
    previousRequests = requests;
    return backupCount;
  }

  /** Returns the unresolved documents. The restore must have its registry. */
  RestoreService.UploadResult uploadDocuments(
      SuppressionFixture requests, long stagingId, int backupNumber) {
    RestoreTarget target =
        new RestoreTarget(
            stagingId,
            previousSource.hashKey(),
            shards.size(),
            Set.of(),
            EncodedRules.encodeRules(List.of()));
    List<UnresolvedDocument> unresolved = new ArrayList<>();
    for (Manifest.Shard shard : shards) {
      runTask(
              requests,
              new RestoreTask(target, shard.table(), backupNumber, shards.size(), orderIds, null))
          .upload()
          .batchResults()
          .forEach(result -> unresolved.addAll(result.unresolved()));
    }
    return new RestoreService.UploadResult(unresolved, List.of(), Map.of());
  }

  private <R> R runTask(SuppressionFixture requests, ShardTask<R> task) {
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      SimulatedNode node = requests.callAnyNode(CompletableFuture::completedFuture);
      try {
        return task.runTask(new ShardTask.Context(objects, openAccess(requests, node), _ -> {}));
      } catch (ApiException error) {
        assertThat(error.getStatus()).as(error.getMessage()).isEqualTo(503);
        repeatedTaskCount++;
      } catch (IOException | InterruptedException failure) {
        throw new AssertionError(failure);
      }
    }
    throw new AssertionError("no node finishes the task");
  }

  /** A crash of {@code node} ends the task, whose thread is in that process. */
  private ClusterAccess openAccess(SuppressionFixture requests, SimulatedNode node) {
    QueryService queries = node.getQueries();
    Waiter waiter =
        future -> {
          waitListener.accept(node);
          requests.cluster.scheduler.runUntil(
              () -> future.isDone() || node.getQueries() != queries, Duration.ofMinutes(3));
          if (node.getQueries() != queries) {
            throw new ExecutionException(
                DatabaseException.createUnavailable("The node has crashed."));
          }
        };
    return new LocalClusterAccess(
        requests.restores.getService(node),
        node.id,
        node.getWorkers().getFirst().getLoop(),
        waiter,
        new SilentAuditor());
  }
}
