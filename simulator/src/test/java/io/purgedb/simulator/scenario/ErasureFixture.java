package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.coordinator.feed.PurgeFeed;
import io.purgedb.erasure.ErasureService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.node.Worker;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.StoreConfig;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A simulated cluster with blocking requests. Its indexes erase nothing within a test unless
 * forced.
 */
final class ErasureFixture {
  final Scheduler scheduler;
  final SimulatedCluster cluster;
  final SimulatedNetwork network;
  final OrderSteps steps = new OrderSteps();
  final Map<Integer, ErasureService> services = new HashMap<>();

  ErasureFixture(long seed, int shardCount) {
    this(seed, shardCount, 1);
  }

  ErasureFixture(long seed, int shardCount, int spareNodeCount) {
    this(seed, shardCount, spareNodeCount, 0);
  }

  /** {@code minReserveBytes} raises the disk reserve. */
  ErasureFixture(long seed, int shardCount, int spareNodeCount, long minReserveBytes) {
    scheduler = new Scheduler(seed);
    Worker.Config small = ClusterConfig.createSingleShard(scheduler.createRandom()).worker();
    StoreConfig store = small.store();
    Worker.Config worker =
        new Worker.Config(
            new StoreConfig(
                store.minSegmentBytes(),
                store.maxSegmentBytes(),
                store.commitIntervalNanos(),
                store.maintenancePeriodNanos(),
                store.snapshotIntervalBytes(),
                Math.max(store.minFreeBytes(), minReserveBytes),
                store.maxUnsyncedBytes(),
                store.compactionBytesPerSecond(),
                store.registryFlushCount()),
            small.replication(),
            small.index().withErasureDeadlineNanos(Duration.ofDays(30).toNanos()));
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(3, spareNodeCount, 2, shardCount, 4, WriteRouting.LOCAL_COPY, worker),
            null);
    network = cluster.network;
    cluster.nodes.forEach(this::startService);
    waitForEqualCopies();
    saveDocument("_design/search", "{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}");
  }

  SimulatedNode getNode(int nodeId) {
    return cluster.nodes.get(nodeId);
  }

  DatabaseInfo getDatabase() {
    return cluster.getDatabase();
  }

  void restartNode(int nodeId) {
    SimulatedNode node = getNode(nodeId);
    node.start();
    scheduler.runUntil(() -> node.getQueries() != null);
    startService(node);
  }

  <T> T callErasures(int nodeId, Function<ErasureService, CompletableFuture<T>> request) {
    return callNode(nodeId, () -> request.apply(services.get(nodeId)));
  }

  <T> T callFeed(int nodeId, Function<PurgeFeed, CompletableFuture<T>> request) {
    return callNode(
        nodeId,
        () ->
            request.apply(
                new PurgeFeed(
                    getNode(nodeId).getWorkers().stream().map(Worker::getParts).toList())));
  }

  /** Repeats a request after status 503, and throws any other failure. */
  <T> T callNode(int nodeId, Supplier<CompletableFuture<T>> request) {
    for (int attemptCount = 1; ; attemptCount++) {
      CompletableFuture<T> result = getNode(nodeId).call(request);
      scheduler.runUntil(result::isDone);
      if (!result.isCompletedExceptionally()) {
        return result.resultNow();
      }
      if (!(result.exceptionNow() instanceof DatabaseException error)) {
        throw new AssertionError(result.exceptionNow());
      }
      if (error.getStatus() != 503 || attemptCount == 30) {
        throw error;
      }
      runForSeconds(1);
    }
  }

  EditResult saveEdit(int nodeId, Edit edit) {
    return callNode(nodeId, () -> getNode(nodeId).getDocuments().edit(getDatabase(), edit));
  }

  EditResult saveDocument(String id, String body) {
    return saveEdit(
        1,
        new Edit.Update(
            id.getBytes(UTF_8), null, new Content(false, body.getBytes(UTF_8), new byte[0])));
  }

  List<String> saveDocuments(String idPrefix, int count, String body) {
    List<String> ids = IntStream.range(0, count).mapToObj(index -> idPrefix + index).toList();
    ids.forEach(id -> saveDocument(id, body));
    return ids;
  }

  void purgeDocuments(int nodeId, List<String> ids) {
    ids.forEach(id -> saveEdit(nodeId, new Edit.PurgeAll(id.getBytes(UTF_8))));
  }

  Document readDocument(String id) {
    return callNode(
        1, () -> getNode(1).getDocuments().read(getDatabase(), id.getBytes(UTF_8), false));
  }

  void expireCheckpoints(int nodeId, String consumer) {
    for (SimulatedCopy copy : getNode(nodeId).getCopies()) {
      callNode(
          nodeId, () -> copy.worker().getReplication().expireCheckpoint(copy.getShard(), consumer));
    }
  }

  /** Returns the ids of the nodes with a file that contains {@code marker}. */
  List<Integer> findNodesWithMarker(String marker) {
    return cluster.nodes.stream()
        .filter(node -> node.disk.containsText(marker))
        .map(node -> node.id)
        .toList();
  }

  void replaceNode(int nodeId) {
    replaceNode(nodeId, 3);
  }

  /** Replaces a node by a spare one, and waits for the moves. */
  void moveCopies(int nodeId, int spareNodeId) {
    replaceNode(nodeId, spareNodeId);
    waitForEqualCopies();
  }

  void replaceNode(int nodeId, int spareNodeId) {
    submitReplacement(nodeId, spareNodeId, false);
  }

  void replaceLostNode(int nodeId, int spareNodeId) {
    getNode(nodeId).crashProcess();
    submitReplacement(nodeId, spareNodeId, true);
  }

  private void submitReplacement(int nodeId, int spareNodeId, boolean isLost) {
    cluster
        .metadata
        .submit(
            new MetadataCommand.ChangeNodes(
                List.of(new NodeInfo(spareNodeId, "", "node" + spareNodeId, 1, false)),
                List.of(nodeId),
                isLost))
        .join();
  }

  void waitForEqualCopies() {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
  }

  void runForSeconds(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds));
  }

  private void startService(SimulatedNode node) {
    List<Worker> workers = node.getWorkers();
    services.put(
        node.id,
        new ErasureService(
            workers.stream().map(Worker::getErasureWorker).toList(),
            node.getDocuments(),
            node.getQueries(),
            store -> steps.wrapStore(node.id, store),
            preparer -> steps.wrapPreparer(node.id, preparer)));
  }
}
