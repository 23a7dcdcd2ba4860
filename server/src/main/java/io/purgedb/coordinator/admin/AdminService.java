package io.purgedb.coordinator.admin;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long VERIFY_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final List<AdminWorker> workers;
  private final MetadataService metadata;

  /** Starts the sampling of {@code workers}, which are all those of this node, in order. */
  public AdminService(List<AdminWorker> workers, MetadataService metadata) {
    this.workers = workers;
    this.metadata = metadata;
    workers.forEach(AdminWorker::startMonitor);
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

  /** Returns the report of this node alone. */
  public CompletableFuture<WorkerReport> collectLocalReport() {
    return callWorkers(workers.getFirst().getLocalNodeId(), AdminWorker.GET_REPORT, true)
        .thenCompose(parts -> runInBackground(() -> parseNodeReport(parts)));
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
                  new ExpiryResult(
                      answers.streamAll().mapToInt(ExpiryResult::expiredCount).sum(),
                      answers.streamAll().mapToInt(ExpiryResult::alreadyExpiredCount).sum(),
                      answers.streamAll().flatMap(each -> each.refusals().stream()).toList(),
                      answers.unreachableNodeIds());
              if (result.equals(new ExpiryResult(0, 0, List.of(), List.of()))) {
                throw DatabaseException.createNotFound("No checkpoint matches.");
              }
              return result;
            });
  }

  public CompletableFuture<StopSafety> assessStop(List<Integer> nodeIds) {
    nodeIds.forEach(this::checkMember);
    return collectReport(report -> StopSafety.assess(report, nodeIds));
  }

  /**
   * Lets the copies and metadata voters that now wait for {@code lostNodeId} continue without it.
   * Fails with status 409, and changes nothing, if any reachable node gets an answer from it.
   */
  public CompletableFuture<LossResult> declareLost(int lostNodeId) {
    checkMember(lostNodeId);
    if (lostNodeId == workers.getFirst().getLocalNodeId()) {
      throw createNotLostError(lostNodeId);
    }
    List<Integer> survivorIds = listNodesExcept(lostNodeId);
    return callNodes(survivorIds, AdminWorker.PROBE_NODE, lostNodeId)
        .thenCompose(
            probes -> {
              if (probes.streamAll().anyMatch(isReached -> isReached)) {
                throw createNotLostError(lostNodeId);
              }
              return callNodes(probes.byNode().keySet(), AdminWorker.DECLARE_LOST, lostNodeId);
            })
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
                    survivorIds.stream().filter(id -> !answers.byNode().containsKey(id)).toList()));
  }

  /** Lets the local copies that lost records and have no peer serve what they still hold. */
  public CompletableFuture<AcceptedLoss> acceptLoss() {
    return callWorkers(workers.getFirst().getLocalNodeId(), AdminWorker.ACCEPT_LOSS, true)
        .thenApply(counts -> new AcceptedLoss(counts.stream().mapToInt(Integer::intValue).sum()));
  }

  /**
   * Runs one step of the verification of the copy on {@code nodeId}; see {@link VerifyResult}.
   * Steps with the same {@code runId}, other than 0, share reads of index files.
   */
  public CompletableFuture<VerifyResult> verifyCopy(
      DatabaseInfo database, int shardIndex, int nodeId, long cursor, int runId) {
    if (!database.placement().get(shardIndex).contains(nodeId)) {
      throw DatabaseException.createNotFound(
          "Node %d has no copy of shard %d.".formatted(nodeId, shardIndex));
    }
    ShardId shard = new ShardId(database.id(), shardIndex);
    return workers
        .get(shard.getWorkerIndex(workers.size()))
        .call(
            nodeId,
            CopyVerification.VERIFY,
            new CopyVerification.Step(shard, cursor, runId),
            VERIFY_TIMEOUT_NANOS);
  }

  private static WorkerReport parseNodeReport(List<byte[]> workerReports) {
    return WorkerReport.combine(
        workerReports.stream()
            .map(json -> AdminJson.MAPPER.readValue(json, WorkerReport.class))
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
    String database = filter.database();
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
    return new DatabaseException(409, "conflict", "Node " + nodeId + " still responds.");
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
