package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.AcceptedLosses;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Of two shards on distinct nodes, one returns to a copy that missed the purges of saved orders.
 */
class OrderAfterLossTest extends RestoreTestBase {
  private static final int ORDER_COUNT = 8;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acceptedLossFailsTheSavedOrdersAndNoLaterOne(boolean hasSelector) {
    startSixNodes();
    DatabaseInfo database = cluster.getDatabase();
    List<SimulatedNode> holders =
        database.placement().getFirst().stream().map(cluster.nodes::get).toList();
    List<String> ids =
        IntStream.range(0, 100)
            .mapToObj(index -> "patient" + index)
            .filter(id -> database.getShard(database.computeKey(id.getBytes(UTF_8))).index() == 0)
            .limit(ORDER_COUNT)
            .toList();
    ids.forEach(id -> saveDocument(id, null, formatBody(id)));
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    holders.getFirst().crashProcess();
    ids.forEach(id -> saveOrder(createScope(id, hasSelector)));
    for (SimulatedNode node : holders.subList(1, 3)) {
      node.crashProcess();
      node.eraseDisk();
    }
    holders.forEach(SimulatedNode::start);
    scheduler.runFor(Duration.ofSeconds(10));

    fixture.callAnyNode(node -> node.callAdmin(admin -> admin.acceptLoss(null, false)));
    cluster.nodes.forEach(node -> node.execute(() -> fixture.getErasures(node)));
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(ids).allMatch(id -> !readRevisions(id).isEmpty());
    assertThat(listReceipts())
        .isNotEmpty()
        .allMatch(receipt -> receipt.standingScope() == Receipt.StandingScope.PARTIAL)
        .allMatch(receipt -> receipt.state() == Receipt.State.FAILED && receipt.erasedAt() != null);
    fixture.waitUntilErased(saveOrder(createScope(ids.getFirst(), hasSelector)));
    assertThat(readRevisions(ids.getFirst())).isEmpty();
  }

  @Test
  void acceptedLossFailsAHeldOrder() {
    startSixNodes();
    saveDocument("a", null, MATCH);
    LegalHoldService.HoldRequest hold =
        new LegalHoldService.HoldRequest("case", "", "admin", false, List.of("a"), null, null);
    fixture.callAnyNode(node -> openHolds(node).placeHold(cluster.getDatabase(), hold));
    String orderId = saveIdOrder("a");
    assertThat(fixture.waitForState(orderId, Receipt.State.HELD).error()).isNull();

    AcceptedLosses.recordLosses(cluster.metadata, List.of(cluster.getDatabase().name())).join();
    fixture.callAnyNode(node -> openHolds(node).releaseHold(cluster.getDatabase(), "case"));
    scheduler.runFor(Duration.ofMinutes(1));

    assertThat(listReceipts()).extracting(Receipt::state).containsExactly(Receipt.State.FAILED);
    assertThat(readRevisions("a")).isEmpty();
  }

  private LegalHoldService openHolds(SimulatedNode node) {
    return new LegalHoldService(
        node.getWorkers().getFirst().getLoop(), node.metadata, fixture.getErasures(node));
  }

  private void startSixNodes() {
    scheduler = new Scheduler(1);
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(
                6,
                1,
                2,
                4,
                WriteRouting.LOCAL_COPY,
                ClusterConfig.createSingleShard(scheduler.createRandom()).worker()),
            null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    fixture = new SuppressionFixture(cluster);
    cluster.nodes.forEach(node -> node.execute(() -> fixture.getErasures(node)));
  }

  private List<Receipt> listReceipts() {
    return fixture.callAnyNode(
        node ->
            fixture
                .getErasures(node)
                .listReceipts(cluster.getDatabase(), null, ReceiptFilter.NONE, 100));
  }

  private static String formatBody(String id) {
    return "{\"patient\":\"" + id + "\"}";
  }

  private static ErasureService.Scope createScope(String id, boolean hasSelector) {
    return hasSelector
        ? new ErasureService.SelectorScope(Selector.parseExact(formatBody(id).getBytes(UTF_8)))
        : new ErasureService.IdScope(List.of(id));
  }
}
