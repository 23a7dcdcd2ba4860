package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.NAME;
import static io.purgedb.simulator.scenario.StandbyFixture.selectBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Obligation;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.UnerasedDisk;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import io.purgedb.standby.Resolution;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** I23, and the promises of both kinds of promotion. */
final class StandbyTest {
  private StandbyFixture fixture;
  private Region east;
  private Region west;

  private void startClusters(long seed, String... ids) {
    fixture = new StandbyFixture(seed);
    east = fixture.east;
    west = fixture.west;
    for (String id : ids) {
      east.saveBody(id, "first-" + id);
    }
    fixture.addStandby();
  }

  private void healLink() {
    fixture.lossRate = 0;
    fixture.droppedTexts.clear();
    fixture.waitForStandby();
  }

  @SeededTest
  void failbackKeepsDocumentsThatBothClustersRecreated(long seed) {
    startClusters(seed, "a");
    for (int round = 0; round < 4; round++) {
      Region primary = fixture.getPrimary();
      primary.purgeDocument("a");
      primary.saveBody("a", "life" + round);
      primary.getPeer().runCommand(standbys -> standbys.promoteStandby(NAME));

      assertThat(primary.hasPhase(LinkPhase::isServing)).isFalse();
      assertThat(primary.getPeer().readBodies("a")).containsExactly("life" + round);
      assertThat(primary.getPeer().readState("a").covers().timelines().epochCounts()).hasSize(1);
    }
  }

  @SeededTest
  void orderIsErasedOnlyAfterTheStandbyHasErasedIt(long seed) {
    startClusters(seed, "a");
    fixture.lossRate = 1;
    String orderId = east.submitOrder(selectBody("first-a"));
    fixture.pollUntil(
        () ->
            east.readReceipt(orderId).owed().stream()
                .anyMatch(owed -> owed.task() == Obligation.Task.ERASE_STANDBY));
    fixture.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(east.readReceipt(orderId).state()).isEqualTo(Receipt.State.SAVED);
    assertThat(east.hasText("first-a")).isFalse();
    assertThat(west.hasText("first-a")).isTrue();
    assertThat(west.readStatus().lagSeconds()).isGreaterThan(5);

    fixture.lossRate = 0;
    assertThat(east.waitForState(orderId, Receipt.State.ERASED).unerasedDisks()).isEmpty();
    assertThat(west.hasText("first-a")).isFalse();

    fixture.lossRate = 1;
    west.forcePromotion();
    west.waitForState(orderId, Receipt.State.ERASED);
    assertThatThrownBy(() -> west.saveBody("b", "first-a")).hasMessageContaining(orderId);
  }

  @SeededTest
  void formerPrimaryHandsOverItsWritesPurgesAndOrders(long seed) {
    startClusters(seed, "edited", "purged", "recreated", "erased", "both", "purgedLater");
    fixture.lossRate = 1;
    east.saveBody("edited", "east");
    east.saveBody("both", "east");
    east.saveBody("purgedLater", "east");
    east.purgeDocument("purged");
    east.purgeDocument("recreated");
    east.saveBody("recreated", "east");
    String orderId = east.submitOrder(selectBody("first-erased"));
    east.waitForState(orderId, Receipt.State.SAVED);

    west.forcePromotion();
    west.saveBody("both", "west");
    west.saveBody("purged", "west");
    west.saveBody("match", "first-erased");
    String laterOrderId = west.submitOrder(new ErasureService.IdScope(List.of("purgedLater")));
    assertThat(west.waitForState(laterOrderId, Receipt.State.ERASED).unerasedDisks())
        .extracting(UnerasedDisk::cause)
        .containsExactly(UnerasedDisk.Cause.FORMER_PRIMARY);
    healLink();
    fixture.pollUntil(
        () ->
            west.listReceipts().stream()
                .allMatch(receipt -> receipt.state() == Receipt.State.ERASED));

    assertThat(west.listReceipts())
        .extracting(Receipt::purgedCount)
        .containsExactlyInAnyOrder(1L, 1L, 1L);
    for (Region region : List.of(west, east)) {
      region.runCommand(standbys -> standbys.promoteStandby(NAME));
      assertThat(region.hasText("first-erased")).isFalse();
      assertThat(region.readBodies("edited")).containsExactly("east");
      assertThat(region.readBodies("recreated")).containsExactly("east");
      assertThat(region.readBodies("both")).containsExactlyInAnyOrder("east", "west");
      assertThat(Stream.of("purged", "erased", "match", "purgedLater").map(region::readBodies))
          .allMatch(List::isEmpty);
    }
  }

  @SeededTest
  void handoverKeepsADocumentWhoseHistoryNoLongerReachesTheStandbys(long seed) {
    startClusters(seed, "a");
    east.purgeDocument("a");
    east.saveBody("a", "streamed");
    fixture.waitForStandby();
    fixture.lossRate = 1;
    IntStream.rangeClosed(1, 20).forEach(index -> east.saveBody("a", "edit" + index));
    west.forcePromotion();
    healLink();

    assertThat(west.readBodies("a")).containsExactly("edit20");
  }

  @SeededTest
  void copyThatMissedAForcedPromotionDropsNoLaterUpdate(long seed) {
    startClusters(seed, "a");
    assertEditSurvivesStemmedStateOfOneCopy();
  }

  @SeededTest
  void copyThatMissedAForcedPromotionDropsNoLaterCreation(long seed) {
    startClusters(seed);
    assertEditSurvivesStemmedStateOfOneCopy();
  }

  private void assertEditSurvivesStemmedStateOfOneCopy() {
    fixture.droppedTexts.add("unsent");
    IntStream.rangeClosed(1, 20).forEach(index -> east.saveBody("a", "unsent" + index));
    west.cluster.network.holdMessagesContaining("unsent");
    fixture.droppedTexts.clear();
    fixture.pollUntil(() -> west.hasText("unsent"));
    fixture.lossRate = 1;
    // A delayed repetition must not give a second copy the state while the promotion waits.
    fixture.undeliveredTexts.add("unsent");
    SimulatedNode holder =
        west.cluster.nodes.stream()
            .filter(node -> node.disk.containsText("unsent"))
            .findFirst()
            .orElseThrow();
    holder.crashProcess();

    west.forcePromotion();
    west.saveBody("a", "promoted");
    west.cluster.network.releaseHeldMessages();
    holder.start();
    fixture.healLink();

    assertThat(west.readBodies("a")).contains("promoted");
  }

  @SeededTest
  void forcedPromotionKeepsAnOrderThatPrecedesThePrintedTime(long seed) {
    int markReceivedMethodId = 16;
    startClusters(seed, "a");
    fixture.lossRate = 1;
    String orderId = east.submitOrder(selectBody("first-a"));
    Receipt saved = east.waitForState(orderId, Receipt.State.SAVED);
    fixture.scheduler.runFor(Duration.ofSeconds(2));
    fixture.droppedTexts.add(StandbyFixture.formatMethodText(markReceivedMethodId));
    fixture.lossRate = 0;
    BooleanSupplier isOrderIncluded =
        () ->
            Instant.parse(west.readStatus().completeThrough())
                .isAfter(Instant.parse(saved.savedAt()));
    fixture.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(isOrderIncluded.getAsBoolean()).isFalse();
    fixture.droppedTexts.clear();
    fixture.pollUntil(isOrderIncluded);

    fixture.lossRate = 1;
    west.forcePromotion();
    fixture.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(west.readBodies("a")).isEmpty();
    assertThat(west.readReceipt(orderId).state()).isNotEqualTo(Receipt.State.FAILED);
  }

  @SeededTest
  void forcedPromotionFailsAnOrderWhosePurgeIsMissing(long seed) {
    startClusters(seed, "a");
    fixture.droppedTexts.add("undelivered");
    east.saveEdit(
        new Edit.Replicate(
            "a".getBytes(UTF_8),
            List.of(new Revision(1, 1, 1)),
            StandbyFixture.createContent("other")));
    DatabaseInfo database = east.cluster.getDatabase();
    Function<String, ShardId> findShard =
        id -> database.getShard(database.computeKey(id.getBytes(UTF_8)));
    east.saveBody(
        IntStream.range(0, 100)
            .mapToObj(index -> "b" + index)
            .filter(id -> findShard.apply(id).equals(findShard.apply("a")))
            .findFirst()
            .orElseThrow(),
        "undelivered");
    String orderId;
    do {
      orderId = east.submitOrder(selectBody("first-a"));
      east.waitForState(orderId, Receipt.State.SAVED);
    } while (database
        .getShard(database.computeKey(HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId)))
        .equals(findShard.apply("a")));
    fixture.pollUntil(() -> west.hasText("\"Saved\""));
    fixture.scheduler.runFor(Duration.ofSeconds(2));

    fixture.lossRate = 1;
    west.forcePromotion();

    assertThat(west.waitForState(orderId, Receipt.State.FAILED).error())
        .contains("Submit the order again");
    west.waitForState(west.submitOrder(selectBody("first-a")), Receipt.State.ERASED);
    assertThat(west.readBodies("a")).isEmpty();
  }

  @SeededTest
  void creationThatDidNotKnowAPurgeWaitsForTheOperator(long seed) {
    startClusters(seed, "other");
    fixture.lossRate = 1;
    List.of("kept", "dropped", "other").forEach(east::purgeDocument);
    east.saveBody("fromEast", "east");
    west.forcePromotion();
    west.saveBody("kept", "west");
    west.saveBody("dropped", "west");
    west.purgeDocument("fromEast");
    fixture.lossRate = 0;
    fixture.waitUntil(() -> east.hasPhase(LinkPhase.UNRESOLVED::equals));

    assertThat(west.readBodies("other")).isEmpty();
    assertThat(west.readBodies("dropped")).containsExactly("west");
    assertThat(east.resolveHandover(Set.of(), false).keySet())
        .containsExactly("dropped", "fromEast", "kept");

    east.runCommand(
        standbys ->
            standbys.resolveHandover(NAME, new Resolution(Set.of("kept", "fromEast"), true)));
    fixture.waitForStandby();
    assertThat(west.readBodies("kept")).containsExactly("west");
    assertThat(west.readBodies("fromEast")).containsExactly("east");
    assertThat(west.readBodies("dropped")).isEmpty();
  }

  @SeededTest
  void receiptNamesAStandbyThatWasRemovedByForce(long seed) {
    startClusters(seed, "a");
    fixture.lossRate = 1;
    String orderId = east.submitOrder(new ErasureService.IdScope(List.of("a")));
    east.runCommand(standbys -> standbys.detachDatabase(NAME, false));

    assertThat(east.waitForState(orderId, Receipt.State.ERASED).unerasedDisks())
        .extracting(UnerasedDisk::cause)
        .containsExactly(UnerasedDisk.Cause.PEER_DETACHED);
  }

  @SeededTest
  void legalHoldRetainsItsDocumentThroughBothKindsOfPromotion(long seed) {
    startClusters(seed, "a");
    east.placeHold("a");
    String orderId = east.submitOrder(selectBody("first-a"));
    east.waitForState(orderId, Receipt.State.HELD);
    west.forcePromotion();
    fixture.waitForStandby();
    assertThatThrownBy(() -> west.purgeDocument("a")).hasMessageContaining("case");
    east.runCommand(standbys -> standbys.promoteStandby(NAME));
    assertThat(east.readBodies("a")).containsExactly("first-a");

    east.releaseHold();
    east.waitForState(orderId, Receipt.State.ERASED);
    assertThat(west.hasText("first-a")).isFalse();
  }

  @SeededTest
  void matchOfALeavesOnlyOrderThatIsWrittenLaterReachesTheStandby(long seed) {
    startClusters(seed, "a");
    Selector selector = selectBody("first-a").selector();
    east.cluster.network.isolate(2);
    String orderId = east.submitOrder(new ErasureService.SelectorScope(selector, 10, true));
    east.waitForState(orderId, Receipt.State.SAVED);
    fixture.waitForStandby();
    fixture.lossRate = 1;
    east.cluster.network.heal();
    fixture.pollUntil(
        () ->
            east.readReceipt(orderId).owed().stream()
                .anyMatch(owed -> owed.task() == Obligation.Task.ERASE_STANDBY));
    east.saveBody("b", "first-a");
    healLink();
    west.runCommand(standbys -> standbys.promoteStandby(NAME));

    assertThat(west.readBodies("b")).containsExactly("first-a");
  }

  @SeededTest
  void forcedPromotionKeepsAnOrderThatWaitedForANodeOfThePrimary(long seed) {
    startClusters(seed, "a");
    east.cluster.nodes.get(2).crashProcess();
    String orderId = east.submitOrder(selectBody("first-a"));
    east.waitForState(orderId, Receipt.State.SAVED);
    fixture.waitForStandby();
    fixture.waitForStandby();
    fixture.lossRate = 1;
    west.forcePromotion();

    west.waitForState(orderId, Receipt.State.ERASED);
  }

  @SeededTest
  void handoverPurgesNoDocumentUnderALegalHold(long seed) {
    startClusters(seed, "a");
    fixture.lossRate = 1;
    west.forcePromotion();
    west.placeHold("a");
    east.purgeDocument("a");
    fixture.lossRate = 0;
    fixture.waitUntil(() -> east.hasPhase(LinkPhase.UNRESOLVED::equals));
    east.runCommand(standbys -> standbys.resolveHandover(NAME, new Resolution(Set.of(), true)));
    assertThat(west.readBodies("a")).containsExactly("first-a");

    west.releaseHold();
    east.runCommand(standbys -> standbys.resolveHandover(NAME, Resolution.NONE));
    assertThat(west.readBodies("a")).isEmpty();
  }

  @SeededTest
  void removalErasesTheStandby(long seed) {
    startClusters(seed, "a");
    assertThatThrownBy(
            () -> east.cluster.metadata.submit(new MetadataCommand.BeginDeletion(NAME)).join())
        .hasMessageContaining("standby remove");
    east.runCommand(standbys -> standbys.removeStandby(NAME));

    assertThat(west.hasText("first-a")).isFalse();
    assertThat(east.cluster.getDatabase().getState()).isEqualTo(new DatabaseState.Serving());
  }

  @SeededTest
  void primaryAcceptsWritesAgainIfTheLinkFailsWhileItDrains(long seed) {
    startClusters(seed, "a");
    fixture.callWithRetries(
        () -> west, services -> services.standbys().promoteStandby(NAME).thenApply(_ -> true));
    fixture.waitUntil(() -> east.hasPhase(LinkPhase.DRAINING::equals));
    fixture.lossRate = 1;

    east.saveBody("a", "second");
    assertThat(west.hasPhase(LinkPhase.STANDBY::equals)).isTrue();
  }
}
