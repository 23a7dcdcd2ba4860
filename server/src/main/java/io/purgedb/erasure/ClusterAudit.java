package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.FormerDisks;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.Move;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Asks every node that may hold bytes of saved orders what it owes. Thread-safe.
 *
 * @param reportedDisks the disks that nodes have reported in an audit
 */
record ClusterAudit(
    List<WorkerParts> workers, MetadataService metadata, Set<UnerasedDisk> reportedDisks) {
  /**
   * One audit of {@code shards} for each of {@code groups}, and optionally a {@link MetadataAudit}.
   */
  record Round(
      DatabaseInfo database,
      long sessionId,
      List<OrderGroup> groups,
      List<Integer> shards,
      boolean includesMetadata) {
    List<List<Obligation>> repeatForGroups(List<Obligation> owed) {
      return Collections.nCopies(groups.size(), owed);
    }
  }

  /**
   * The obligations of each group of a round, under the placement of {@code database} in {@code
   * cluster}.
   */
  record Findings(
      ClusterMetadata cluster,
      DatabaseInfo database,
      List<List<Obligation>> obligationsByGroup,
      List<Obligation> metadataObligations,
      Set<String> expiredConsumers) {}

  static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  ClusterAudit(List<WorkerParts> workers, MetadataService metadata) {
    this(workers, metadata, ConcurrentHashMap.newKeySet());
  }

  /** A shard without an obligation is clean only if {@link #findChangedShards} then omits it. */
  CompletableFuture<Findings> collectObligations(Round round, QueryService queries) {
    ClusterMetadata cluster = metadata.getCurrent();
    DatabaseInfo database = cluster.getCurrentState(round.database());
    Set<String> expiredConsumers = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<List<List<Obligation>>>> reports = new ArrayList<>();
    reports.add(completedFuture(round.repeatForGroups(listTransfers(cluster, database, round))));
    reports.add(
        new DroppedDatabaseAudit(workers, metadata)
            .collectObligations(cluster, round.sessionId(), round.shards())
            .thenApply(round::repeatForGroups));
    planAudit(cluster, database, round)
        .forEach(
            (nodeId, nodeShards) ->
                nodeShards.stream()
                    .collect(
                        Collectors.groupingBy(
                            shard ->
                                new ShardId(database.id(), shard.index())
                                    .getWorkerIndex(workers.size()),
                            TreeMap::new,
                            Collectors.toList()))
                    .forEach(
                        (workerIndex, shards) ->
                            reports.add(
                                auditWorker(
                                    round, nodeId, workerIndex, shards, expiredConsumers))));
    CompletableFuture<List<Obligation>> metadataReport =
        round.includesMetadata()
            ? new MetadataAudit(workers.getFirst(), queries)
                .collectObligations(round.database(), round.shards())
            : completedFuture(List.of());
    return Futures.collectAll(reports)
        .thenCombine(
            metadataReport,
            (answers, metadataObligations) ->
                new Findings(
                    cluster,
                    database,
                    IntStream.range(0, round.groups().size())
                        .mapToObj(
                            index ->
                                Obligation.mergeShards(
                                    answers.stream()
                                        .flatMap(answer -> answer.get(index).stream())
                                        .toList()))
                        .toList(),
                    metadataObligations,
                    expiredConsumers));
  }

  /** Returns the shards of {@code round} of which each node may hold bytes, by node id. */
  private static Map<Integer, Set<ErasureAuditor.AuditedShard>> planAudit(
      ClusterMetadata cluster, DatabaseInfo database, Round round) {
    Map<Integer, Set<ErasureAuditor.AuditedShard>> shardsByNode = new TreeMap<>();
    boolean isTopologyStable = cluster.isTopologyStable();
    for (int nodeId : cluster.listRemainingNodeIds()) {
      for (int shard : round.shards()) {
        boolean isHeld = database.placement().get(shard).contains(nodeId);
        int generation = database.generations().get(shard);
        // The metadata does not record which node a finished or cancelled move left.
        if (isHeld || generation > 0 || !isTopologyStable) {
          shardsByNode
              .computeIfAbsent(nodeId, _ -> new LinkedHashSet<>())
              .add(new ErasureAuditor.AuditedShard(shard, generation, isHeld));
        }
      }
    }
    return shardsByNode;
  }

  /** Returns the shards for which {@code findings} are void under the latest metadata. */
  CompletableFuture<BitSet> findChangedShards(Round round, Findings findings) {
    return metadata
        .readLatest()
        .thenApply(
            latest -> {
              DatabaseInfo current = latest.getCurrentState(round.database());
              BitSet shards = Obligation.collectShards(listTransfers(latest, current, round));
              if (!RestoreRules.listDroppedDatabases(findings.cluster())
                  .entrySet()
                  .containsAll(RestoreRules.listDroppedDatabases(latest).entrySet())) {
                round.shards().forEach(shards::set);
              }
              Map<Integer, Set<ErasureAuditor.AuditedShard>> audited =
                  planAudit(findings.cluster(), findings.database(), round);
              planAudit(latest, current, round)
                  .forEach(
                      (nodeId, required) ->
                          required.stream()
                              .filter(
                                  shard -> !audited.getOrDefault(nodeId, Set.of()).contains(shard))
                              .forEach(shard -> shards.set(shard.index())));
              return shards;
            });
  }

  /** Returns the disks that no audit reaches. Call it after {@link #collectObligations}. */
  List<UnerasedDisk> listUnerasedDisks(boolean includesMetadata) {
    ClusterMetadata cluster = metadata.getCurrent();
    List<Integer> lostNodeIds = FormerDisks.listUnerasedNodeIds(cluster);
    return Stream.of(
            cluster.listDepartedNodeIds().stream()
                .filter(nodeId -> includesMetadata && !lostNodeIds.contains(nodeId))
                .map(nodeId -> new UnerasedDisk(nodeId, UnerasedDisk.Cause.REMOVED_WITH_METADATA)),
            lostNodeIds.stream()
                .map(nodeId -> new UnerasedDisk(nodeId, UnerasedDisk.Cause.REMOVED_AS_LOST)),
            FormerDisks.listDeclaredNodeIds(cluster).stream()
                .map(nodeId -> new UnerasedDisk(nodeId, UnerasedDisk.Cause.DECLARED_LOST)),
            FormerDisks.listReplacedNodeIds(cluster).stream()
                .map(nodeId -> new UnerasedDisk(nodeId, UnerasedDisk.Cause.DIRECTORY_REPLACED)),
            reportedDisks.stream())
        .flatMap(disks -> disks)
        .distinct()
        .sorted(Comparator.comparing(UnerasedDisk::cause).thenComparingInt(UnerasedDisk::node))
        .toList();
  }

  /**
   * As {@link #listUnerasedDisks}, after a report of each node. Fails with status 503 unless all
   * answer.
   */
  CompletableFuture<List<UnerasedDisk>> readUnerasedDisks() {
    ErasureAuditor.Request request =
        new ErasureAuditor.Request(
            new ErasureAuditor.Session(0, 0),
            List.of(),
            List.of(new ErasureAuditor.AuditedShard(0, 0, false)));
    return metadata
        .readLatest()
        .thenCompose(
            cluster ->
                Futures.awaitAll(
                    cluster.listRemainingNodeIds().stream()
                        .map(nodeId -> requestReport(nodeId, 0, request))
                        .toList()))
        .thenApply(_ -> listUnerasedDisks(false));
  }

  private CompletableFuture<ErasureAuditor.Report> requestReport(
      int nodeId, int workerIndex, ErasureAuditor.Request request) {
    return workers
        .get(workerIndex)
        .call(nodeId, ErasureAuditor.AUDIT, request, CALL_TIMEOUT_NANOS)
        .thenApply(
            report -> {
              if (report.retainsOverwrittenData()) {
                reportedDisks.add(
                    new UnerasedDisk(nodeId, UnerasedDisk.Cause.OVERWRITE_INEFFECTIVE));
              }
              if (report.hasReplacedDirectory()) {
                reportedDisks.add(new UnerasedDisk(nodeId, UnerasedDisk.Cause.DIRECTORY_REPLACED));
              }
              return report;
            });
  }

  private CompletableFuture<List<List<Obligation>>> auditWorker(
      Round round,
      int nodeId,
      int workerIndex,
      List<ErasureAuditor.AuditedShard> shards,
      Set<String> expiredConsumers) {
    ErasureAuditor.Request request =
        new ErasureAuditor.Request(
            new ErasureAuditor.Session(round.sessionId(), round.database().id()),
            round.groups(),
            shards);
    return requestReport(nodeId, workerIndex, request)
        .thenApply(
            report -> {
              expiredConsumers.addAll(report.expiredConsumers());
              return report.obligationsByGroup();
            })
        .exceptionally(
            _ ->
                round.repeatForGroups(
                    List.of(
                        new Obligation(
                            nodeId,
                            Obligation.Task.RESPOND,
                            null,
                            shards.stream().map(ErasureAuditor.AuditedShard::index).toList()))));
  }

  /** Returns the unfinished moves and restores, whose extra copies no audit covers. */
  private static List<Obligation> listTransfers(
      ClusterMetadata cluster, DatabaseInfo database, Round round) {
    List<Obligation> owed = new ArrayList<>();
    for (int shard : round.shards()) {
      Move move = database.moves().get(shard);
      if (move != null) {
        owed.add(
            new Obligation(move.sourceNodeId(), Obligation.Task.FINISH_MOVE, null, List.of(shard)));
        owed.add(
            new Obligation(move.targetNodeId(), Obligation.Task.FINISH_MOVE, null, List.of(shard)));
      }
    }
    for (DatabaseInfo staging : RestoreRules.listStagingDatabases(cluster)) {
      // Its source may have been deleted, and created again as `database`.
      if (staging.hasNameOrKey(database.getPublicName(), database.hashKey())) {
        for (int shard : round.shards()) {
          for (int nodeId : staging.placement().get(shard % staging.getShardCount())) {
            owed.add(new Obligation(nodeId, Obligation.Task.FINISH_RESTORE, null, List.of(shard)));
          }
        }
      }
    }
    return Obligation.mergeShards(owed);
  }
}
