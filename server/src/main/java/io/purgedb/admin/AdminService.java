package io.purgedb.admin;

import io.purgedb.cluster.AcceptedLosses;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LostQuorums;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.PendingLosses;
import io.purgedb.cluster.ServerUuid;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.Routing;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.RunningQueries;
import io.purgedb.transport.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs an operator's request on every worker of every node in the cached metadata. A node counts as
 * unreachable unless all its workers answer. Invalid arguments throw {@link DatabaseException}.
 */
public final class AdminService {
  /** The answers of each reachable node's workers, by node id. */
  private record Answers<R>(SortedMap<Integer, List<R>> byNode, List<Integer> unreachableNodeIds) {
    Stream<R> streamAll() {
      return byNode.values().stream().flatMap(List::stream);
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(AdminService.class);
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long VERIFY_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final long REPORT_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_REPORT_RETRY_COUNT = 3;

  private final List<AdminWorker> workers;
  private final MetadataService metadata;

  /** Starts the sampling of {@code workers}, which are all those of this node, in order. */
  public AdminService(List<AdminWorker> workers, MetadataService metadata) {
    this.workers = workers;
    this.metadata = metadata;
    workers.forEach(AdminWorker::startMonitor);
  }

  public RoutingReport describeRouting(DatabaseInfo requested) {
    ClusterMetadata state = metadata.getCurrent();
    DatabaseInfo database = state.getCurrentState(requested);
    byte[] salt = Routing.findSalt(database.hashKey());
    return new RoutingReport(
        workers.getFirst().parts.rpc().getLocalNodeId(),
        state.version(),
        salt == null ? null : HexFormat.of().formatHex(salt),
        database.isPartitioned(),
        database.placement());
  }

  /** Applies {@code summarize} to the report of the cluster, on a background thread. */
  public <T> CompletableFuture<T> collectReport(Function<ClusterReport, T> summarize) {
    ClusterMetadata cluster = metadata.getCurrent();
    return callNodes(cluster.nodes().keySet(), AdminWorker.GET_REPORT, true)
        .thenCompose(
            answers ->
                runInBackground(
                    () -> {
                      SortedMap<Integer, WorkerReport> nodes = new TreeMap<>();
                      answers
                          .byNode()
                          .forEach((id, parts) -> nodes.put(id, parseNodeReport(parts)));
                      return summarize.apply(new ClusterReport(cluster, nodes));
                    }));
  }

  /** Returns the report of this node alone, without a probe: no copy counts as current. */
  public CompletableFuture<WorkerReport> collectLocalReport() {
    return Futures.collectAll(workers.stream().map(AdminWorker::createReport).toList())
        .thenCompose(parts -> runInBackground(() -> WorkerReport.combine(parts)));
  }

  public RunningQueries getRunningQueries() {
    return workers.getFirst().runningQueries;
  }

  /** Returns the slow queries of each node that answers, by node id. */
  public CompletableFuture<SortedMap<Integer, List<RunningQueries.Description>>> listSlowQueries() {
    return callNodes(metadata.getCurrent().nodes().keySet(), AdminWorker.LIST_SLOW_QUERIES, true)
        .thenApply(
            answers -> {
              SortedMap<Integer, List<RunningQueries.Description>> queries = new TreeMap<>();
              answers
                  .byNode()
                  .forEach(
                      (nodeId, parts) ->
                          queries.put(
                              nodeId,
                              parts.stream().flatMap(part -> part.queries().stream()).toList()));
              return queries;
            });
  }

  /** Fails with status 404 unless {@code nodeId} runs the query {@code queryId}. */
  public CompletableFuture<Void> cancelQuery(int nodeId, long queryId) {
    checkMember(nodeId);
    return callWorkers(nodeId, AdminWorker.CANCEL_QUERY, queryId)
        .thenAccept(
            results -> {
              if (!results.contains(true)) {
                throw DatabaseException.createNotFound("The query is not running.");
              }
            });
  }

  /** Runs {@code task} outside the event loops, where it would delay reads. */
  public <T> CompletableFuture<T> runInBackground(Callable<T> task) {
    return workers.getFirst().runInBackground(task);
  }

  public CompletableFuture<CheckpointListing> listCheckpoints(CheckpointFilter filter) {
    checkFilter(filter);
    return collectReport(report -> report.listCheckpoints(filter));
  }

  /**
   * Expires the matching checkpoints durably. Fails with status 404 if it is known that none match.
   */
  public CompletableFuture<ExpiryResult> expireCheckpoints(CheckpointFilter filter) {
    checkFilter(filter);
    if (filter.consumer() == null && filter.consumerNode() == null) {
      throw DatabaseException.createBadRequest("`consumer` or `consumer_node` is required.");
    }
    List<Integer> nodeIds =
        listNodesExcept(filter.consumerNode()).stream()
            .filter(nodeId -> filter.node() == null || nodeId.equals(filter.node()))
            .toList();
    return callNodes(nodeIds, AdminWorker.EXPIRE_CHECKPOINTS, filter)
        .thenApply(
            answers -> {
              ExpiryResult result =
                  ExpiryResult.combine(answers.streamAll().toList(), answers.unreachableNodeIds());
              if (result.equals(new ExpiryResult(0, 0, List.of(), List.of()))) {
                throw DatabaseException.createNotFound("No checkpoint matches.");
              }
              return result;
            });
  }

  public CompletableFuture<StopSafety> checkStopSafety(List<Integer> nodeIds) {
    nodeIds.forEach(this::checkMember);
    return collectReport(report -> StopSafety.evaluateReport(report, nodeIds));
  }

  /**
   * Lets the copies and metadata voters that now wait for {@code lostNodeId} continue without it.
   * Fails with status 409, and changes nothing, if any reachable node gets an answer from it, or if
   * a saved change may be on no other disk and {@code acceptsLoss} is false. Fails with status 503
   * while it may acknowledge changes together with another lost node.
   *
   * @param areLostNodesStopped the operator's confirmation, which replaces the wait for that lease
   */
  public CompletableFuture<LossResult> declareLost(
      int lostNodeId, boolean acceptsLoss, boolean areLostNodesStopped) {
    checkMember(lostNodeId);
    if (lostNodeId == workers.getFirst().getLocalNodeId()) {
      throw createNotLostError(lostNodeId);
    }
    Set<Integer> lostNodeIds = new TreeSet<>(metadata.listFencedNodeIds());
    lostNodeIds.add(lostNodeId);
    CompletableFuture<List<ShardLoss>> expectedLosses =
        collectExpectedLosses(lostNodeId, lostNodeIds, MAX_REPORT_RETRY_COUNT);
    return expectedLosses.thenCompose(
        losses ->
            callNodes(listNodesExcept(lostNodeId), AdminWorker.PROBE_NODE, lostNodeId)
                .thenCompose(
                    probes -> {
                      if (probes.streamAll().anyMatch(isReached -> isReached)) {
                        throw createNotLostError(lostNodeId);
                      }
                      if (!losses.isEmpty() && !acceptsLoss) {
                        throw DatabaseException.createConflict(
                            "Node "
                                + lostNodeId
                                + " may hold the only instance of a saved change, and was not declared lost."
                                + " Start the missing nodes on their latest data directories, or accept the following with"
                                + " --accept-loss (`accept_loss=true`). "
                                + ShardLoss.formatWarning(losses));
                      }
                      Set<Integer> reachableIds = probes.byNode().keySet();
                      Supplier<CompletableFuture<LossResult>> declaration =
                          () ->
                              checkDeclarationFenced(lostNodeId, reachableIds, areLostNodesStopped)
                                  .thenCompose(
                                      _ -> sendDeclaration(lostNodeId, reachableIds, losses));
                      // A silent holder may be the subject of a concurrent declaration or removal.
                      return !areLostNodesStopped
                              && losses.stream().anyMatch(loss -> !loss.unknownNodes().isEmpty())
                          ? DeclarationLock.runExclusively(
                              workers.getFirst(),
                              reachableIds.stream()
                                  .min(Integer::compare)
                                  .orElse(workers.getFirst().getLocalNodeId()),
                              lostNodeId,
                              declaration)
                          : declaration.get();
                    }));
  }

  public CompletableFuture<LossResult> declareLost(int lostNodeId, boolean acceptsLoss) {
    return declareLost(lostNodeId, acceptsLoss, /* areLostNodesStopped= */ false);
  }

  /** The wait for the leases needs the metadata group, which may itself wait for the node. */
  private CompletableFuture<Void> checkDeclarationFenced(
      int lostNodeId, Set<Integer> reachableIds, boolean areStopped) {
    Map<String, Set<Integer>> quorums = LostQuorums.listQuorumsOfDeclaration(metadata, lostNodeId);
    if (quorums.isEmpty() || areStopped) {
      return LostQuorumCheck.checkStopped(metadata, quorums);
    }
    return callNodes(reachableIds, AdminWorker.RELEASE_VOTER, lostNodeId)
        .thenCompose(_ -> LostQuorumCheck.checkLeasesExpired(metadata, quorums))
        .exceptionally(
            failure -> {
              DatabaseException.requireStatus(failure, 503);
              DatabaseException refusal = (DatabaseException) DatabaseException.unwrap(failure);
              throw LostQuorums.isFencePending(refusal)
                  ? refusal
                  : new DatabaseException(
                      503,
                      LostQuorums.FENCE_PENDING,
                      ("Node %d was not declared lost, because it may serve %s with another lost node. %s"
                              + " Repeat the request, or stop those nodes and add --confirm-stopped"
                              + " (`confirm_stopped=true`).")
                          .formatted(lostNodeId, quorums.keySet(), refusal.getReason()));
            });
  }

  /**
   * Repeats the report while a node that answered lacks the copy of a lost shard. A node that
   * reports on another metadata version, during a creation, deletion or move, does so briefly.
   */
  private CompletableFuture<List<ShardLoss>> collectExpectedLosses(
      int lostNodeId, Set<Integer> lostNodeIds, int retryCount) {
    EventLoop loop = workers.getFirst().parts.loop();
    return collectReport(
            report -> {
              List<ShardLoss> losses =
                  ShardLoss.listLosses(
                      report,
                      lostNodeIds,
                      shard -> ShardLoss.hasHolderAmong(report, shard, List.of(lostNodeId)));
              boolean lacksCopy =
                  losses.stream()
                      .flatMap(loss -> loss.unknownNodes().stream())
                      .anyMatch(nodeId -> report.nodes().containsKey(nodeId));
              return lacksCopy && retryCount > 0
                  ? CompletableFuture.completedFuture(REPORT_RETRY_DELAY_NANOS)
                      .thenComposeAsync(loop::delay, loop)
                      .thenCompose(
                          _ -> collectExpectedLosses(lostNodeId, lostNodeIds, retryCount - 1))
                  : CompletableFuture.completedFuture(losses);
            })
        .thenCompose(Function.identity());
  }

  /** As {@link PendingLosses#changeNodes}. A removal of lost nodes overlaps no declaration. */
  public CompletableFuture<ClusterMetadata> changeNodes(ChangeNodes command) {
    Supplier<CompletableFuture<ClusterMetadata>> change =
        () -> PendingLosses.changeNodes(metadata, command);
    return command.isLost() && !command.removedNodeIds().isEmpty()
        ? DeclarationLock.runRemoval(
            workers.getFirst(),
            listNodesExcept(null).stream().sorted().toList(),
            command.removedNodeIds().getFirst(),
            change)
        : change.get();
  }

  /** Fails with status 409 if the loss of {@code nodeIds} would be the second loss of a shard. */
  public CompletableFuture<?> checkLossOfNodes(List<Integer> nodeIds) {
    Set<Integer> lostNodeIds = new TreeSet<>(metadata.listFencedNodeIds());
    lostNodeIds.addAll(nodeIds);
    return collectReport(
            report ->
                ShardLoss.listLosses(
                    report, lostNodeIds, shard -> ShardLoss.hasHolderAmong(report, shard, nodeIds)))
        .thenAccept(
            losses -> {
              String warning =
                  ShardLoss.formatWarning(
                      losses.stream().filter(loss -> loss.lostNodes().size() > 1).toList());
              if (warning != null) {
                throw DatabaseException.createConflict(
                    "Nodes "
                        + nodeIds
                        + " may hold the only instance of a saved change, and were not removed. To accept"
                        + " the following, add --accept-loss (`accept_loss`), and run accept-loss when status asks for it. "
                        + warning);
              }
            });
  }

  /**
   * Lets the shards that refuse service after a loss serve what their copies still hold. Fails with
   * status 409, and changes nothing, if the state of one of their copies is unknown.
   *
   * <p>A loss of metadata is accepted alone, because the shards' losses are unknown until then.
   *
   * @param database limits the shards, and excludes the metadata, unless null
   * @param areLostNodesStopped the operator's confirmation, which replaces the {@link
   *     LostQuorumCheck}
   */
  public CompletableFuture<AcceptedLoss> acceptLoss(
      @Nullable String database, boolean isDryRun, boolean areLostNodesStopped) {
    checkDatabase(database);
    return (database == null
            ? metadata.acceptLoss(null, isDryRun)
            : CompletableFuture.completedFuture(false))
        .thenCompose(
            hasLostMetadata ->
                hasLostMetadata
                    ? CompletableFuture.completedFuture(AcceptedLoss.OF_METADATA)
                    : acceptShardLosses(database, isDryRun, areLostNodesStopped));
  }

  public CompletableFuture<AcceptedLoss> acceptLoss(@Nullable String database, boolean isDryRun) {
    return acceptLoss(database, isDryRun, /* areLostNodesStopped= */ false);
  }

  /**
   * Abandons every metadata history except that of {@code sourceNodeId}, and no shard's loss. Fails
   * with status 409 if that node knows of no other history and no loss.
   */
  public CompletableFuture<AcceptedLoss> selectMetadata(int sourceNodeId, boolean isDryRun) {
    return metadata
        .acceptLoss(sourceNodeId, isDryRun)
        .thenApply(
            isAccepted -> {
              if (!isAccepted) {
                throw DatabaseException.createConflict(
                    "Node " + sourceNodeId + " reports no lost or diverged metadata.");
              }
              return AcceptedLoss.OF_METADATA;
            });
  }

  private CompletableFuture<AcceptedLoss> acceptShardLosses(
      @Nullable String database, boolean isDryRun, boolean areLostNodesStopped) {
    ClusterMetadata state = metadata.getCurrent();
    List<ShardLoss> pendingLosses = LostQuorumCheck.listPendingLosses(state, database);
    if (!pendingLosses.isEmpty() && !isDryRun) {
      return LostQuorumCheck.completePendingLosses(metadata, state, areLostNodesStopped);
    }
    Set<Integer> lostNodeIds = metadata.listFencedNodeIds();
    Predicate<ClusterReport.Shard> isSelected =
        shard ->
            (database == null || database.equals(shard.database()))
                && shard.copies().stream().anyMatch(CopyReport::hasUnacceptedLoss);
    return collectReport(report -> ShardLoss.listLosses(report, lostNodeIds, isSelected))
        .thenApply(
            losses -> Stream.concat(losses.stream(), pendingLosses.stream()).distinct().toList())
        .thenCompose(
            losses -> {
              List<ShardLoss> ambiguous =
                  losses.stream().filter(loss -> !loss.unknownNodes().isEmpty()).toList();
              if (!ambiguous.isEmpty()) {
                throw DatabaseException.createConflict(
                    "No loss was accepted, because a copy did not answer in "
                        + ShardLoss.formatShards(ambiguous)
                        + ". Start its node, or declare it lost.");
              }
              return (isDryRun
                      ? CompletableFuture.completedFuture(0)
                      : fenceLostNodes(database, losses, areLostNodesStopped)
                          .thenCompose(_ -> sendAcceptance(losses)))
                  .thenApply(
                      copyCount ->
                          new AcceptedLoss(copyCount, losses, ShardLoss.formatWarning(losses)));
            });
  }

  /**
   * Completes once no lost node can serve {@code losses} or the databases that {@code name}
   * selects.
   */
  private CompletableFuture<Void> fenceLostNodes(
      @Nullable String name, List<ShardLoss> losses, boolean areStopped) {
    ClusterMetadata state = metadata.getCurrent();
    List<DatabaseInfo> databases =
        state.databases().values().stream()
            .filter(database -> name == null || name.equals(database.name()))
            .toList();
    Map<String, Set<Integer>> lostIdsByDatabase =
        LostQuorumCheck.listLostQuorums(metadata, losses, databases);
    return LostQuorumCheck.checkFenced(metadata, lostIdsByDatabase, areStopped)
        .thenCompose(
            _ ->
                Futures.runInSequence(
                    databases, database -> LostQuorums.removeRecord(metadata, state, database)));
  }

  /**
   * Runs one step of the verification of the copy on {@code nodeId}; see {@link VerifyResult}.
   * Steps with the same {@code runId}, other than 0, share reads of index files.
   */
  public CompletableFuture<VerifyResult> verifyCopy(
      DatabaseInfo database, int shardIndex, int nodeId, long cursor, int runId) {
    return runVerifyStep(CopyVerification.VERIFY, database, shardIndex, nodeId, cursor, runId);
  }

  /** As {@link #verifyCopy}, with only the checksums of the log and the digests of the keys. */
  public CompletableFuture<VerifyResult> verifyCopyDigests(
      DatabaseInfo database, int shardIndex, int nodeId, long cursor, int runId) {
    if (!metadata.getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7)) {
      throw DatabaseException.createBadRequest("A quick verification needs feature level 7.");
    }
    if (runId == 0) {
      throw DatabaseException.createBadRequest(
          "A quick verification needs a positive `run`, whose steps share one read of each log.");
    }
    return runVerifyStep(
        CopyVerification.VERIFY_DIGESTS, database, shardIndex, nodeId, cursor, runId);
  }

  private CompletableFuture<VerifyResult> runVerifyStep(
      Method<CopyVerification.Step, VerifyResult> method,
      DatabaseInfo database,
      int shardIndex,
      int nodeId,
      long cursor,
      int runId) {
    if (!database.placement().get(shardIndex).contains(nodeId)) {
      throw DatabaseException.createNotFound(
          "Node %d has no copy of shard %d.".formatted(nodeId, shardIndex));
    }
    ShardId shard = new ShardId(database.id(), shardIndex);
    WorkerParts parts = workers.get(shard.getWorkerIndex(workers.size())).parts;
    return CompletableFuture.completedFuture(new CopyVerification.Step(shard, cursor, runId))
        .thenComposeAsync(
            step ->
                CopyVerification.callUnlessDown(
                    parts.rpc(), nodeId, method, step, VERIFY_TIMEOUT_NANOS),
            parts.loop());
  }

  /**
   * Returns the database that {@link ClusterStatus} lists as {@code name}, which need not serve.
   */
  public DatabaseInfo getListedDatabase(@Nullable String name) {
    DatabaseInfo database = name == null ? null : metadata.getCurrent().databases().get(name);
    if (database == null) {
      throw DatabaseException.createNotFound(
          "The parameter `database` must be a name that `/_cluster/status` lists.");
    }
    return database;
  }

  private CompletableFuture<LossResult> sendDeclaration(
      int lostNodeId, Set<Integer> reachableIds, List<ShardLoss> losses) {
    return callNodes(reachableIds, AdminWorker.DECLARE_LOST, lostNodeId)
        .thenCompose(
            answers ->
                sendAcceptance(
                        losses.stream()
                            .filter(
                                loss -> LostQuorumCheck.listLostQuorum(metadata, loss).isEmpty())
                            .toList())
                    // Without the metadata group, the shards wait for `accept-loss`, as status
                    // says.
                    .exceptionally(
                        failure -> {
                          DatabaseException.requireStatus(failure, 503);
                          return 0;
                        })
                    .thenApply(_ -> answers))
        .thenApply(
            answers ->
                new LossResult(
                    answers.streamAll().mapToInt(AdminWorker.Release::copyCount).sum(),
                    answers.byNode().entrySet().stream()
                        .filter(
                            node ->
                                node.getValue().stream()
                                    .anyMatch(AdminWorker.Release::isVoterReleased))
                        .map(Map.Entry::getKey)
                        .toList(),
                    listNodesExcept(lostNodeId).stream()
                        .filter(id -> !answers.byNode().containsKey(id))
                        .toList(),
                    ShardLoss.formatWarning(losses)));
  }

  /** Completes with the number of copies whose loss is now accepted. */
  private CompletableFuture<Integer> sendAcceptance(List<ShardLoss> losses) {
    if (!losses.isEmpty()) {
      // A checkpoint in another shard would keep a device from resending the lost writes. The
      // shards must not wait for the voters.
      metadata
          .readLatest()
          .thenCompose(state -> metadata.submit(ServerUuid.createChangeCommand(state)))
          .whenComplete(
              (_, failure) -> {
                if (failure != null && !DatabaseException.hasStatus(failure, 409)) {
                  LOGGER.warn(
                      "The uuid did not change, so PouchDB may not resend the lost writes",
                      failure);
                }
              });
    }
    Map<Integer, Set<ShardId>> shardsByNode = new TreeMap<>();
    for (ShardLoss loss : losses) {
      DatabaseInfo database = metadata.getCurrent().databases().get(loss.database());
      if (database != null) {
        for (int nodeId : loss.lostNodes()) {
          shardsByNode
              .computeIfAbsent(nodeId, _ -> new TreeSet<>())
              .add(new ShardId(database.id(), loss.shard()));
        }
      }
    }
    shardsByNode.keySet().removeAll(metadata.listFencedNodeIds());
    return AcceptedLosses.recordLosses(
            metadata, losses.stream().map(ShardLoss::database).distinct().toList())
        .thenCompose(_ -> acceptLossOfCopies(shardsByNode));
  }

  private CompletableFuture<Integer> acceptLossOfCopies(Map<Integer, Set<ShardId>> shardsByNode) {
    List<CompletableFuture<List<Integer>>> calls = new ArrayList<>();
    shardsByNode.forEach(
        (nodeId, shards) ->
            calls.add(
                callWorkers(
                    nodeId, AdminWorker.ACCEPT_LOSS, new AdminWorker.LossAcceptance(shards))));
    return Futures.collectAll(calls)
        .thenApply(
            counts -> counts.stream().flatMap(List::stream).mapToInt(Integer::intValue).sum());
  }

  private static WorkerReport parseNodeReport(List<byte[]> workerReports) {
    return WorkerReport.combine(
        workerReports.stream()
            .flatMap(
                json ->
                    AdminJson.MAPPER
                        .readerFor(WorkerReport.class)
                        .<WorkerReport>readValues(json)
                        .readAll()
                        .stream())
            .toList());
  }

  /** Also omits the nodes that are being removed as lost. */
  private List<Integer> listNodesExcept(@Nullable Integer excludedNodeId) {
    return metadata.getCurrent().nodes().values().stream()
        .filter(node -> node.state() != NodeInfo.State.LOST)
        .map(NodeInfo::id)
        .filter(nodeId -> !nodeId.equals(excludedNodeId))
        .toList();
  }

  private void checkFilter(CheckpointFilter filter) {
    checkMember(filter.node());
    checkMember(filter.consumerNode());
    checkDatabase(filter.database());
  }

  private void checkDatabase(@Nullable String database) {
    if (database != null && !metadata.getCurrent().databases().containsKey(database)) {
      throw DatabaseException.createDatabaseNotFound();
    }
  }

  private void checkMember(@Nullable Integer nodeId) {
    if (nodeId != null && !metadata.getCurrent().nodes().containsKey(nodeId)) {
      throw DatabaseException.createNotFound("Node " + nodeId + " is not a member of the cluster.");
    }
  }

  private static DatabaseException createNotLostError(int nodeId) {
    return DatabaseException.createConflict("Node " + nodeId + " still responds.");
  }

  private <Q, R> CompletableFuture<List<R>> callWorkers(
      int nodeId, Method<Q, R> method, Q request) {
    return Futures.collectAll(
        workers.stream()
            .map(worker -> worker.call(nodeId, method, request, CALL_TIMEOUT_NANOS))
            .toList());
  }

  private <Q, R> CompletableFuture<Answers<R>> callNodes(
      Collection<Integer> nodeIds, Method<Q, R> method, Q request) {
    Map<Integer, CompletableFuture<List<R>>> calls = new TreeMap<>();
    nodeIds.forEach(nodeId -> calls.put(nodeId, callWorkers(nodeId, method, request)));
    return Futures.collectAll(List.copyOf(calls.values()))
        .handle(
            (_, _) -> {
              Answers<R> answers = new Answers<>(new TreeMap<>(), new ArrayList<>());
              calls.forEach(
                  (nodeId, call) -> {
                    if (call.isCompletedExceptionally()) {
                      answers.unreachableNodeIds().add(nodeId);
                    } else {
                      answers.byNode().put(nodeId, call.resultNow());
                    }
                  });
              return answers;
            });
  }
}
