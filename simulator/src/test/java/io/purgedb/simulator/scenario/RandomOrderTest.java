package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.SuppressionFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.selector.Selector;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * An order meets an unsaved leaf on one copy, and overlaps a move, a deletion, a restore or the
 * loss of that copy's disk at a random time.
 */
class RandomOrderTest {
  private static final String SELECTOR = "{\"qzfield\":\"qzvalue\"}";
  private static final Content MATCHING = createContent(SELECTOR);
  private static final String OTHER_ID = "other";
  private static final int PROPOSE_METHOD_ID = 1;
  private static final int COPY_COUNT = 3;

  private SimulatedCluster cluster;
  private SuppressionFixture fixture;
  private RandomGenerator random;

  @SeededTest
  void erasedOrderLeavesNoMatchAndRetainsTheOtherDocument(long seed) {
    startCluster(seed);
    List<String> ids =
        IntStream.range(0, random.nextInt(1, 12)).mapToObj(index -> "visit" + index).toList();
    List<Revision> revisions = ids.stream().map(id -> fixture.pushRevision(id, MATCHING)).toList();
    Revision otherRevision = fixture.pushRevision(OTHER_ID, createContent("{}"));
    int backupNumber =
        fixture.callBackups(backups -> backups.computeBackupNumber(cluster.getDatabase()));
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    cluster.network.setLatency(Duration.ofMillis(random.nextInt(10)));
    SimulatedNode holder = cluster.nodes.get(random.nextInt(COPY_COUNT));
    if (random.nextInt(4) > 0) {
      Content content = random.nextBoolean() ? Content.TOMBSTONE : MATCHING;
      storeOnOneCopy(
          holder, fixture.createExternalEdit(ids.getFirst(), content, revisions.getFirst()));
    }

    String orderId = submitOrder(ids);
    cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(8000 >> random.nextInt(10))));
    int operationIndex = (int) (seed % 4);
    switch (operationIndex) {
      case 0 -> fixture.recreateDatabase(fixture.deleteDatabase());
      case 1 -> {
        // A restore is refused while a node is suspected to be down.
        cluster.scheduler.runUntil(this::areAllHoldersReachable);
        fixture.replaceDatabase(backupNumber, backup);
      }
      case 2 -> startMove(cluster.nodes.get(random.nextInt(COPY_COUNT)));
      default -> {
        holder.eraseDisk();
        holder.start();
      }
    }
    cluster.network.setFilter((_, _, _) -> true);

    Receipt receipt = fixture.waitForState(orderId, Receipt.State.ERASED);
    if (receipt.state() != Receipt.State.ERASED) {
      assertThat(operationIndex).as(receipt.error()).isLessThan(2);
      assertThat(receipt.error()).containsAnyOf("deleted", "restore");
      fixture.waitUntilErased(submitOrder(ids));
    }
    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText(SELECTOR));
    if (operationIndex == 0) {
      fixture.replaceDatabase(backupNumber, backup);
    }
    assertThat(ids).flatMap(id -> fixture.readDocument(id).leaves()).allMatch(Leaf::isDeleted);
    assertThat(fixture.readDocument(OTHER_ID).findLeaf(otherRevision)).isNotNull();
  }

  private boolean areAllHoldersReachable() {
    return cluster.nodes.subList(0, COPY_COUNT).stream()
        .allMatch(
            node ->
                node.getQueries() != null
                    && IntStream.range(0, COPY_COUNT)
                        .allMatch(node.getWorkers().getFirst().getParts().rpc()::isReachable));
  }

  private void startCluster(long seed) {
    Scheduler scheduler = new Scheduler(seed);
    ClusterConfig base = ClusterConfig.createSingleShard(scheduler.createRandom());
    ClusterConfig config =
        new ClusterConfig(COPY_COUNT, 1, 1, 1, base.revsLimit(), base.routing(), base.worker());
    cluster = new SimulatedCluster(scheduler, config, null);
    fixture = new SuppressionFixture(cluster);
    random = fixture.random;
  }

  /** No peer can pull the leaf from {@code holder} until the network's filter is replaced. */
  private void storeOnOneCopy(SimulatedNode holder, Edit edit) {
    cluster.scheduler.runUntil(() -> cluster.findDivergence() == null);
    SimulatedNode proposer = cluster.nodes.get((holder.id + 1) % COPY_COUNT);
    cluster.network.setFilter(
        (sourceId, targetId, message) ->
            sourceId != holder.id
                && (targetId == holder.id || Scenario.getMethodId(message) != PROPOSE_METHOD_ID));
    CompletableFuture<?> response =
        proposer.call(() -> proposer.getDocuments().edit(cluster.getDatabase(), edit));
    cluster.scheduler.runUntil(() -> cluster.findDivergence() != null);
    proposer.crashProcess();
    proposer.start();
    assertThat(response).isCompletedExceptionally();
    cluster.network.setFilter(
        (_, targetId, message) ->
            targetId != holder.id || Scenario.getMethodId(message) != SyncProtocol.PULL.id());
  }

  private String submitOrder(List<String> ids) {
    ErasureService.Scope scope =
        random.nextInt(3) == 0
            ? new ErasureService.IdScope(ids)
            : new ErasureService.SelectorScope(
                Selector.parseExact(SELECTOR.getBytes(StandardCharsets.UTF_8)));
    return fixture
        .callAnyNode(
            node ->
                fixture
                    .getErasures(node)
                    .submitOrder(cluster.getDatabase(), scope, "case", "admin"))
        .id();
  }

  private void startMove(SimulatedNode source) {
    NodeInfo target = new NodeInfo(COPY_COUNT, "", "target", 1, false);
    cluster
        .metadata
        .submit(new MetadataCommand.ChangeNodes(List.of(target), List.of(source.id), false))
        .join();
  }
}
