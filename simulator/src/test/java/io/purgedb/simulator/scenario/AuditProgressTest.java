package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.NAME;
import static io.purgedb.simulator.scenario.StandbyFixture.selectBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Obligation;
import io.purgedb.erasure.OrderBacklog;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.DatabaseException;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import io.purgedb.simulator.scenario.StandbyFixture.Services;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A saved order becomes erased although a move or a promotion interrupts its audit. */
class AuditProgressTest {
  private static final int SPARE_NODE_ID = 3;
  private static final int AUDIT_ORDERS = 10;
  private static final int ENFORCE_RULE = 167;

  @SeededTest
  void copyThatMovesDuringAnIndexRewriteBlocksNoOtherShard(long seed) {
    ErasureFixture fixture = new ErasureFixture(seed, 8);
    String orderId = submitOrderDuringRewritePause(fixture);

    NodeInfo spare = new NodeInfo(SPARE_NODE_ID, "", "spare", 1, false);
    fixture
        .cluster
        .metadata
        .submit(new MetadataCommand.ChangeNodes(List.of(spare), List.of(), false))
        .join();
    fixture.scheduler.runUntil(() -> fixture.getNode(0).getCopies().size() < 8);
    assertThat(readReceipt(fixture, orderId)).matches(AuditProgressTest::awaitsIndexOfFirstNode);

    waitForReceipt(fixture, orderId, AuditProgressTest::isErased);
    assertThat(fixture.findNodesWithMarker("second-marker")).isEmpty();
  }

  @SeededTest
  void auditForTheNewPrimaryDoesNotDisplaceThatOfTheJob(long seed) {
    StandbyFixture fixture = new StandbyFixture(seed).addStandby();
    Region east = fixture.east;
    fixture.droppedTexts.add(StandbyFixture.formatMethodText(AUDIT_ORDERS));
    String orderId = submitOnFirstNode(east);
    // The rounds of an audit of this age are 2 s apart.
    fixture.scheduler.runFor(Duration.ofSeconds(40));

    CompletableFuture<?> promotion = demoteAndStartAudit(fixture, orderId);
    fixture.waitUntil(promotion::isDone);
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    east.runCommand(standbys -> standbys.promoteStandby(NAME));
    fixture.healLink();

    east.waitForState(orderId, Receipt.State.ERASED);
    assertNoBacklog(fixture);
  }

  @SeededTest
  void jobOfAFormerPrimaryEndsDuringAnAuditForTheNewOne(long seed) {
    StandbyFixture fixture = new StandbyFixture(seed).addStandby();
    SimulatedNetwork network = fixture.east.cluster.network;
    network.holdMessagesUnless((_, _, message) -> Scenario.getMethodId(message) != ENFORCE_RULE);
    String orderId = submitOnFirstNode(fixture.east);
    fixture.east.waitForState(orderId, Receipt.State.SAVED);

    demoteAndStartAudit(fixture, orderId);
    fixture.scheduler.runFor(Duration.ofMillis(100));
    network.releaseHeldMessages();

    fixture.west.waitForState(orderId, Receipt.State.ERASED);
    assertNoBacklog(fixture);
  }

  @SeededTest
  void promotionEndsEveryAuditOfAnOrder(long seed) {
    StandbyFixture fixture = new StandbyFixture(seed).addStandby();
    Region west = fixture.west;
    west.cluster.nodes.get(2).crashProcess();
    String orderId = submitOnFirstNode(fixture.east);
    fixture.east.waitForState(orderId, Receipt.State.SAVED);
    fixture.waitForStandby();
    DatabaseInfo standby =
        LinkRules.listLinkedDatabases(west.cluster.metadata.getCurrent()).getFirst();
    List<CompletableFuture<?>> audits =
        List.of(startAudit(west, standby, orderId), startAudit(west, standby, orderId));
    fixture.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(audits).noneMatch(CompletableFuture::isDone);

    west.runCommand(standbys -> standbys.promoteStandby(NAME));
    fixture.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(audits).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  /**
   * Returns an order that awaits the pause after a slow index rewrite of node 0. If the slow order
   * takes two rewrites, the second can be too short for a pause, so the setup repeats.
   */
  private static String submitOrderDuringRewritePause(ErasureFixture fixture) {
    for (int attempt = 0; attempt < 10; attempt++) {
      String slowMarker = "first-marker" + attempt;
      String marker = "second-marker" + attempt;
      fixture.saveDocuments("first-" + attempt, 8, "{\"patient\":\"" + slowMarker + "\"}");
      fixture.saveDocuments("second-" + attempt, 8, "{\"patient\":\"" + marker + "\"}");
      fixture.getNode(0).getProcess().setMaxOffloadDelay(Duration.ofSeconds(3));
      String slowOrderId = submitOrder(fixture, slowMarker);
      waitForReceipt(fixture, slowOrderId, AuditProgressTest::awaitsIndexOfFirstNode);
      waitForReceipt(fixture, slowOrderId, receipt -> !awaitsIndexOfFirstNode(receipt));
      fixture.getNode(0).getProcess().setMaxOffloadDelay(Duration.ofMillis(2));
      String orderId = submitOrder(fixture, marker);
      waitForReceipt(
          fixture, orderId, receipt -> awaitsIndexOfFirstNode(receipt) || isErased(receipt));
      fixture.runForSeconds(5);
      if (awaitsIndexOfFirstNode(readReceipt(fixture, orderId))) {
        return orderId;
      }
    }
    throw new AssertionError("No order awaited a pause of the index rewrite in 10 attempts.");
  }

  private static CompletableFuture<?> startAudit(
      Region region, DatabaseInfo standby, String orderId) {
    return runOnFirstNode(
            region,
            services ->
                completedFuture(
                    List.of(services.erasures().getLinkedOrders().awaitErasure(standby, orderId))))
        .getFirst();
  }

  /**
   * Starts the audit that the new primary requests, before the job has noticed the demotion.
   *
   * @return the promotion of the other region
   */
  private static CompletableFuture<?> demoteAndStartAudit(StandbyFixture fixture, String orderId) {
    long databaseId = fixture.east.getDatabase().id();
    MetadataService metadata = fixture.east.cluster.nodes.getFirst().metadata;
    Supplier<DatabaseInfo> database =
        () -> metadata.getCurrent().findDatabase(databaseId).orElseThrow();
    CompletableFuture<?> promotion =
        fixture.callWithRetries(
            () -> fixture.west,
            services -> services.standbys().promoteStandby(NAME).thenApply(_ -> true));
    fixture.waitUntil(() -> !database.get().name().equals(NAME));
    startAudit(fixture.east, database.get(), orderId);
    return promotion;
  }

  private static void assertNoBacklog(StandbyFixture fixture) {
    fixture.scheduler.runFor(Duration.ofSeconds(10));
    for (int index = 0; index < 20; index++) {
      Region region = index % 2 == 0 ? fixture.east : fixture.west;
      List<OrderBacklog> backlogs =
          region.runRequest(services -> services.erasures().summarizeBacklog());
      assertThat(backlogs).extracting(OrderBacklog::orderCount).containsOnly(0);
    }
  }

  private static String submitOnFirstNode(Region region) {
    return runOnFirstNode(
            region,
            services ->
                services
                    .erasures()
                    .submitOrder(services.getDatabase(), selectBody("body"), "test", "admin"))
        .id();
  }

  private static <T> T runOnFirstNode(
      Region region, Function<Services, CompletableFuture<T>> request) {
    return region.runRequest(
        services ->
            services.node().id == 0
                ? request.apply(services)
                : CompletableFuture.failedFuture(
                    DatabaseException.createUnavailable("The node id is not 0.")));
  }

  private static boolean isErased(Receipt receipt) {
    return receipt.state() == Receipt.State.ERASED;
  }

  private static boolean awaitsIndexOfFirstNode(Receipt receipt) {
    return receipt.owed().stream()
        .anyMatch(owed -> owed.node() == 0 && owed.task() == Obligation.Task.ERASE_INDEX);
  }

  private static String submitOrder(ErasureFixture fixture, String patient) {
    ErasureService.Scope scope =
        new ErasureService.SelectorScope(
            Selector.parseExact(("{\"patient\":\"" + patient + "\"}").getBytes(UTF_8)));
    return fixture
        .callErasures(
            1, service -> service.submitOrder(fixture.getDatabase(), scope, "case 17", "admin"))
        .id();
  }

  private static Receipt readReceipt(ErasureFixture fixture, String orderId) {
    return fixture.callErasures(1, service -> service.readReceipt(fixture.getDatabase(), orderId));
  }

  private static void waitForReceipt(
      ErasureFixture fixture, String orderId, Predicate<Receipt> condition) {
    for (int seconds = 0; !condition.test(readReceipt(fixture, orderId)); seconds++) {
      assertThat(seconds).as("wait for %s", readReceipt(fixture, orderId).owed()).isLessThan(600);
      fixture.runForSeconds(1);
    }
  }
}
