package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.NAME;
import static io.purgedb.simulator.scenario.StandbyFixture.formatMethodText;
import static io.purgedb.simulator.scenario.StandbyFixture.selectBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.AcceptedLosses;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.UnerasedDisk;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.rule.LegalHold;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import io.purgedb.standby.LinkStatus;
import io.purgedb.standby.Resolution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a link transfers, and the operator's commands after interrupted ones. */
final class StandbyLinkTest {
  private static final int CREATE = 1;
  private static final int STORE_RULES = 5;
  private static final int STORE_CHECKPOINT = 6;
  private static final int MERGE_STATES = 20;

  private final StandbyFixture fixture = new StandbyFixture(1);
  private final Region east = fixture.east;
  private final Region west = fixture.west;

  @Test
  void promotionOmitsOnlyTheLocalDocumentsOfReplicators() {
    String draft = "{\"session_id\":\"s\",\"history\":[\"asthma\"]}";
    String checkpoint = "{\"session_id\":\"s\",\"%s\":1,\"history\":[{\"session_id\":\"s\"}]}";
    saveJson("_local/draft", draft);
    saveJson("_local/couchdb", checkpoint.formatted("source_last_seq"));
    saveJson("_local/pouchdb", "{}");
    fixture.addStandby();
    saveJson("_local/pouchdb", checkpoint.formatted("last_seq"));

    west.runCommand(standbys -> standbys.promoteStandby(NAME));

    assertThat(west.readState("_local/draft").getWinner().content().body())
        .asString(UTF_8)
        .isEqualTo(draft);
    assertThat(west.readState("_local/couchdb").leaves()).allMatch(Leaf::isDeleted);
    assertThat(west.readState("_local/pouchdb").leaves()).allMatch(Leaf::isDeleted);
  }

  @Test
  void standbyRemovesTheIndexesOfAPurgedDesignDocument() {
    saveJson(
        "_design/a",
        "{\"language\":\"query\",\"views\":{\"i\":{\"map\":{\"fields\":{\"x\":\"asc\"}},\"options\":{\"def\":{\"fields\":[\"x\"]}}}}}");
    fixture.addStandby();
    assertThat(LinkRules.findStandby(west.cluster.metadata.getCurrent(), NAME).indexes())
        .anyMatch(index -> index.designDocumentId().equals("_design/a"));
    east.purgeDocument("_design/a");

    west.runCommand(standbys -> standbys.promoteStandby(NAME));

    assertThat(west.cluster.metadata.getCurrent().findServingDatabase(NAME).indexes())
        .noneMatch(index -> index.designDocumentId().equals("_design/a"));
  }

  @Test
  void rejoinThatResolvesTheLastDocumentSucceedsAtItsFirstAttempt() {
    fixture.addStandby();
    fixture.lossRate = 1;
    east.purgeDocument("a");
    west.forcePromotion();
    west.saveBody("a", "west");
    fixture.lossRate = 0;
    fixture.waitUntil(() -> east.hasPhase(LinkPhase.UNRESOLVED::equals));

    Resolution resolution = new Resolution(Set.of("a"), true);
    String outcome =
        east.runRequest(
            services ->
                services
                    .standbys()
                    .resolveHandover(NAME, resolution)
                    .handle(
                        (unresolved, failure) -> failure == null ? "" + unresolved : "" + failure));

    assertThat(outcome).isEqualTo("{}");
  }

  @Test
  void forcedRemovalErasesNoStandbyWithoutAConfirmation() {
    east.saveBody("a", "first");
    fixture.addStandby();

    String outcome =
        west.runRequest(
            services ->
                services
                    .standbys()
                    .detachDatabase(NAME, false)
                    .handle((_, failure) -> "" + failure));

    assertThat(outcome).contains("--confirm-erasure");
    west.forcePromotion();
    assertThat(west.readBodies("a")).containsExactly("first");
  }

  @Test
  void additionCreatesAStandbyThatThePeerHasRemoved() {
    east.saveBody("a", "first");
    fixture.addStandby();
    west.runCommand(standbys -> standbys.detachDatabase(NAME, true));

    fixture.addStandby();

    west.runCommand(standbys -> standbys.promoteStandby(NAME));
    assertThat(west.readBodies("a")).containsExactly("first");
  }

  @Test
  void additionReplacesTheStandbyOfAnAdditionWhoseResponseWasLost() {
    fixture.unansweredTexts.add(formatMethodText(CREATE));
    assertThat(requestAddition()).contains("timed out");
    assertThat(west.hasPhase(LinkPhase.STANDBY::equals)).isTrue();
    fixture.unansweredTexts.clear();
    // The next link id differs, as it does after a reshard or a restore.
    east.cluster
        .metadata
        .submit(
            new MetadataCommand.ChangeLink(
                east.cluster.getDatabase(), new DatabaseState.Serving(), null))
        .join();

    fixture.addStandby();
  }

  @Test
  void additionDuringAReshardCreatesNoStandby() {
    east.cluster.metadata.submit(new MetadataCommand.DeleteDatabase(NAME)).join();
    east.cluster.metadata.submit(new MetadataCommand.CreateDatabase(NAME, 2, false)).join();
    east.runRequest(
        services -> services.backups().getRestores().beginReshard(services.getDatabase(), 8, "i"));

    assertThat(requestAddition()).contains("Another operation");

    assertThat(west.hasPhase(_ -> true)).isFalse();
  }

  /**
   * Interrupts a planned promotion at one message, and then promotes by force the clusters that do
   * not serve: the demoted one, the standby, or both.
   */
  @ParameterizedTest
  @CsvSource({
    "11, false, true, false", "11, false, false, true", "11, false, true, true",
    "12, false, true, false", "12, false, false, true", "12, false, true, true",
    "12, true, true, false"
  })
  void linkRecoversFromForcedPromotionsAfterALostMessage(
      int methodId, boolean isDelivered, boolean forcesDemoted, boolean forcesStandby) {
    east.saveBody("purged", "first");
    fixture.addStandby();
    (isDelivered ? fixture.unansweredTexts : fixture.droppedTexts).add(formatMethodText(methodId));
    west.runRequest(services -> services.standbys().promoteStandby(NAME).handle((_, _) -> true));
    assertThat(east.hasPhase(LinkPhase.DEMOTED::equals)).isTrue();
    fixture.lossRate = 1;
    fixture.scheduler.runFor(Duration.ofSeconds(10));
    if (forcesDemoted) {
      east.forcePromotion();
    }
    if (forcesStandby) {
      west.forcePromotion();
    }
    List<Region> serving =
        Stream.of(east, west).filter(region -> region.hasPhase(LinkPhase::isServing)).toList();
    serving.forEach(region -> region.saveBody("written" + serving.indexOf(region), "second"));
    serving.getLast().purgeDocument("purged");

    fixture.healLink();

    Region standby = fixture.getPrimary().getPeer();
    standby.runCommand(standbys -> standbys.promoteStandby(NAME));
    assertThat(standby.readBodies("purged")).isEmpty();
    for (int index = 0; index < serving.size(); index++) {
      assertThat(standby.readBodies("written" + index)).containsExactly("second");
    }
  }

  /**
   * Each message of a forced promotion and of its rejoin is lost for a while, or its response is.
   */
  @ParameterizedTest
  @ValueSource(ints = {11, 12, 17, 18, 20, 21, 22, 23, 24, 25, 27})
  void forcedPromotionRecoversFromALostMessage(int methodId) {
    fixture.addStandby();
    for (boolean isDelivered : List.of(false, true)) {
      Region primary = fixture.getPrimary();
      String body = "secret" + isDelivered;
      primary.saveBody(body, body);
      fixture.waitForStandby();
      fixture.droppedTexts.add(formatMethodText(STORE_RULES));
      String orderId = primary.saveOrder(selectBody(body), true);
      (isDelivered ? fixture.unansweredTexts : fixture.droppedTexts)
          .add(formatMethodText(methodId));
      primary.getPeer().forcePromotion();
      fixture.scheduler.runFor(Duration.ofSeconds(6));

      fixture.healLink();

      assertThat(primary.getPeer().readBodies(body)).isEmpty();
      assertThat(primary.getPeer().readReceipt(orderId).standing()).isTrue();
      assertThatThrownBy(() -> primary.getPeer().saveBody("later", body))
          .hasMessageContaining("standing");
    }
  }

  @Test
  void forcedPromotionFirstStopsAPrimaryThatAnswersAndTakesItsChanges() {
    List.of("purged", "held").forEach(id -> east.saveBody(id, "first"));
    fixture.addStandby();
    fixture.lossRate = 1;
    east.purgeDocument("purged");
    east.placeHold("held");
    // The primary's own pass stays lost until its timeout, and no handover can finish.
    fixture.droppedTexts.add(formatMethodText(MERGE_STATES));
    fixture.lossRate = 0;

    west.forcePromotion();

    assertThat(east.hasPhase(LinkPhase::isFormerPrimary)).isTrue();
    assertThat(west.readBodies("purged")).isEmpty();
    assertThat(west.listHoldNames()).containsExactly("case");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptListsThePeerAfterItsRemovalIfThatHasReplacedADisk(boolean replacesDisk) {
    east.saveBody("a", "first");
    fixture.addStandby();
    if (replacesDisk) {
      west.cluster.nodes.get(2).eraseDisk();
      west.cluster.nodes.get(2).start();
      fixture.scheduler.runFor(Duration.ofSeconds(5));
    }
    east.runCommand(standbys -> standbys.removeStandby(NAME));

    String orderId = east.saveOrder(selectBody("first"), true);

    assertThat(east.waitForState(orderId, Receipt.State.ERASED).unerasedDisks())
        .extracting(UnerasedDisk::cause)
        .isEqualTo(replacesDisk ? List.of(UnerasedDisk.Cause.PEER_DETACHED) : List.of());
  }

  @Test
  void forcedPromotionAppliesAReleaseThatOnlyTheReceiptHas() {
    east.saveBody("a", "first");
    fixture.addStandby();
    String orderId = east.saveOrder(selectBody("first"), true);
    east.waitForState(orderId, Receipt.State.ERASED);
    fixture.droppedTexts.add(formatMethodText(STORE_RULES));
    east.releaseOrder(orderId);
    fixture.scheduler.runFor(Duration.ofSeconds(20));
    fixture.lossRate = 1;

    west.forcePromotion();

    assertThat(west.readReceipt(orderId).standing()).isFalse();
    west.saveBody("a", "first");
  }

  @Test
  void failbackToAReshardedDatabaseKeepsAHeldLeavesOnlyOrder() {
    east.cluster.metadata.submit(new MetadataCommand.DeleteDatabase(NAME)).join();
    east.cluster.metadata.submit(new MetadataCommand.CreateDatabase(NAME, 1, false)).join();
    east.saveBody("a", "first");
    east.runRequest(
        services -> services.backups().getRestores().beginReshard(services.getDatabase(), 2, "i"));
    fixture.waitUntil(() -> east.getDatabase().getShardCount() == 2);
    fixture.addStandby();
    west.runCommand(standbys -> standbys.promoteStandby(NAME));
    west.placeHold("a");
    String orderId =
        west.saveOrder(
            new ErasureService.SelectorScope(selectBody("first").selector(), 10, true), true);
    west.waitForState(orderId, Receipt.State.HELD);
    east.runCommand(standbys -> standbys.promoteStandby(NAME));

    east.releaseHold();

    fixture.pollUntil(() -> east.readReceipt(orderId).erasedAt() != null);
    assertThat(east.readReceipt(orderId).error()).isNull();
  }

  @Test
  void failbackToAClusterWithAnEarlierLossKeepsAHeldOrder() {
    east.saveBody("a", "first");
    recordLoss(east);
    fixture.addStandby();
    west.runCommand(standbys -> standbys.promoteStandby(NAME));
    west.placeHold("a");
    String orderId = west.saveOrder(selectBody("first"), true);
    west.waitForState(orderId, Receipt.State.HELD);

    east.runCommand(standbys -> standbys.promoteStandby(NAME));

    assertThat(east.readReceipt(orderId).state()).isEqualTo(Receipt.State.HELD);
    recordLoss(east);
    east.waitForState(orderId, Receipt.State.FAILED);
  }

  @Test
  void heldOrderThatALossHasFailedStaysFailedAfterAPromotion() {
    east.saveBody("a", "first");
    east.placeHold("a");
    String orderId = east.saveOrder(selectBody("first"), true);
    east.waitForState(orderId, Receipt.State.HELD);
    recordLoss(east);
    fixture.scheduler.runFor(Duration.ofSeconds(10));
    fixture.addStandby();

    west.runCommand(standbys -> standbys.promoteStandby(NAME));

    assertThat(west.readReceipt(orderId).error()).contains("A loss of saved changes");
    east.runCommand(standbys -> standbys.promoteStandby(NAME));
    assertThat(east.readReceipt(orderId).error()).contains("A loss of saved changes");
  }

  @Test
  void promotionRightAfterALossFailsAHeldOrder() {
    east.saveBody("a", "first");
    east.placeHold("a");
    String orderId = east.saveOrder(selectBody("first"), true);
    east.waitForState(orderId, Receipt.State.HELD);
    fixture.addStandby();
    recordLoss(east);

    west.runCommand(standbys -> standbys.promoteStandby(NAME));

    assertThat(west.readReceipt(orderId).error()).contains("A loss of saved changes");
  }

  private static void recordLoss(Region region) {
    region.runRequest(
        services ->
            AcceptedLosses.recordLosses(services.node().metadata, List.of(NAME))
                .thenApply(_ -> true));
  }

  @Test
  void orderOfAnInterruptedPassKeepsItsHoldAndPurgesAfterItsRelease() {
    east.cluster.metadata.submit(new MetadataCommand.DeleteDatabase(NAME)).join();
    east.cluster.metadata.submit(new MetadataCommand.CreateDatabase(NAME, 1, false)).join();
    east.saveBody("a", "first");
    fixture.addStandby();
    fixture.droppedTexts.addAll(List.of("delayed", formatMethodText(STORE_CHECKPOINT)));
    east.saveBody("b", "delayed");
    fixture.scheduler.runFor(Duration.ofSeconds(7));
    east.placeHold("a");
    String orderId = east.saveOrder(selectBody("first"), false);
    // The pass starts its scan again after several failures, and then finds the order.
    fixture.scheduler.runFor(Duration.ofSeconds(20));
    fixture.droppedTexts.remove("delayed");
    fixture.pollUntil(() -> west.hasText(orderId));
    fixture.scheduler.runFor(Duration.ofSeconds(2));
    fixture.lossRate = 1;

    west.forcePromotion();

    fixture.pollUntil(() -> west.readReceipt(orderId).savedAt() != null);
    assertThat(west.listHoldNames()).containsExactly("case");
    assertThat(west.readBodies("a")).containsExactly("first");
    west.releaseHold();
    fixture.pollUntil(() -> west.readBodies("a").isEmpty());
    west.saveBody("a", "second");
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void receiptListsAStandbyWhoseClusterWasReplaced(boolean isReplaced, boolean addsAgain) {
    east.saveBody("a", "first");
    fixture.addStandby();
    if (isReplaced) {
      fixture.replaceStandbyCluster();
    } else {
      west.runCommand(standbys -> standbys.detachDatabase(NAME, true));
    }
    east.runCommand(
        standbys -> addsAgain ? standbys.addStandby(NAME) : standbys.removeStandby(NAME));

    String orderId = east.saveOrder(selectBody("first"), true);

    assertThat(east.waitForState(orderId, Receipt.State.ERASED).unerasedDisks())
        .extracting(UnerasedDisk::cause)
        .isEqualTo(isReplaced ? List.of(UnerasedDisk.Cause.PEER_DETACHED) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lagOfAnUnreachableStandbySurvivesARestart(boolean hasFirstCopy) {
    if (hasFirstCopy) {
      fixture.addStandby();
    } else {
      fixture.droppedTexts.add(formatMethodText(STORE_CHECKPOINT));
      east.runCommand(standbys -> standbys.addStandby(NAME));
    }
    fixture.lossRate = 1;
    fixture.scheduler.runFor(Duration.ofSeconds(100));

    for (SimulatedNode node : east.cluster.nodes) {
      node.crashProcess();
      node.start();
    }
    east.readState("a");
    fixture.scheduler.runFor(Duration.ofSeconds(5));

    LinkStatus status = east.readStatus();
    assertThat(status.lagSeconds()).isBetween(100.0, 130.0);
    assertThat(status.completeThrough() != null).isEqualTo(hasFirstCopy);
  }

  @Test
  void standbyPlacesAHoldBeforeItReleasesTheOneThatItReplaces() {
    east.placeSelectorHold("first", "p1");
    fixture.addStandby();
    fixture.lossRate = 1;
    east.placeSelectorHold("second", "p1");
    east.releaseHold("first");
    List<Integer> holdCounts = new ArrayList<>();
    west.cluster.metadata.addListener(
        state -> holdCounts.add(LinkRules.findStandby(state, NAME).getHolds().listHolds().size()));

    fixture.healLink();

    assertThat(holdCounts).contains(2).doesNotContain(0).endsWith(1);
  }

  @Test
  void standbyReplacesAHoldAtTheSizeLimit() {
    east.placeSelectorHold("case", "p1");
    LegalHold hold = east.getDatabase().getHolds().findHold("case");
    IntConsumer placeLargeHold =
        index -> {
          LegalHold large =
              new LegalHold(
                  "large" + index,
                  "x".repeat(60_000),
                  hold.user(),
                  hold.createdAt(),
                  false,
                  0,
                  hold.scope());
          east.cluster
              .metadata
              .submit(
                  new MetadataCommand.SetDatabaseProperty(
                      east.getDatabase().id(),
                      LegalHoldRules.PROPERTY_PREFIX + large.name(),
                      large.formatJson()))
              .join();
        };
    IntStream.range(0, 34).forEach(placeLargeHold);
    assertThatThrownBy(() -> placeLargeHold.accept(34)).hasMessageContaining("at most");
    fixture.addStandby();
    fixture.lossRate = 1;
    east.releaseHold("large0");
    placeLargeHold.accept(34);

    fixture.healLink();

    assertThat(
            LinkRules.findStandby(west.cluster.metadata.getCurrent(), NAME).getHolds().listHolds())
        .extracting(LegalHold::name)
        .isEqualTo(east.listHoldNames());
  }

  @Test
  void removalRecordsTheTermOfTheLink() {
    fixture.addStandby();
    fixture.lossRate = 1;
    west.forcePromotion();
    String linkId = ((DatabaseState.Linked) west.getDatabase().getState()).linkId();

    west.runCommand(standbys -> standbys.detachDatabase(NAME, true));

    assertThat(west.getDatabase().properties()).containsEntry("_former_link", "1 " + linkId);
  }

  /** Sends one request, and returns the text of its failure. */
  private String requestAddition() {
    return east.runRequest(
        services ->
            CompletableFuture.completedFuture(NAME)
                .thenCompose(name -> services.standbys().addStandby(name).thenApply(_ -> ""))
                .exceptionally(Throwable::toString));
  }

  private void saveJson(String id, String json) {
    List<Leaf> leaves = east.readState(id).leaves();
    Edit edit =
        new Edit.Update(
            id.getBytes(UTF_8),
            leaves.isEmpty() ? null : leaves.getFirst().revision(),
            new Content(false, json.getBytes(UTF_8), new byte[0]));
    east.runRequest(
        services -> services.backups().getContext().indexes().edit(services.getDatabase(), edit));
  }
}
