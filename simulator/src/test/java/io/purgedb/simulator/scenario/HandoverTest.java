package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.NAME;
import static io.purgedb.simulator.scenario.StandbyFixture.createContent;
import static io.purgedb.simulator.scenario.StandbyFixture.formatMethodText;
import static io.purgedb.simulator.scenario.StandbyFixture.selectBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.tuple;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.cluster.LinkRules;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.LinkPhase;
import io.purgedb.coordinator.attachment.AttachmentUpload;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.OrderCounter;
import io.purgedb.erasure.OrderPosition;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.erasure.UnerasedDisk;
import io.purgedb.model.Attachment;
import io.purgedb.model.Chunks;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.rule.DeferredTargets;
import io.purgedb.rule.LegalHold;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import io.purgedb.storage.ShardStore;
import io.purgedb.testing.KnownBugs;
import io.purgedb.transfer.RuleBatch;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One case each of two histories that a cut link and a forced promotion have separated. */
final class HandoverTest {
  private final StandbyFixture fixture = new StandbyFixture(1);
  private final Region east = fixture.east;
  private final Region west = fixture.west;

  @Test
  void unsentOrderSparesADocumentThatWasCorrectedBeforeIt() {
    List.of("own", "misfiled", "edited").forEach(id -> east.saveBody(id, "p1"));
    replicateLeaf(east, "streamed", "p2", 1, 2);
    cutLink();
    List.of("misfiled", "edited").forEach(id -> east.saveBody(id, "p2"));
    east.saveOrder(selectBody("p1"), true);
    west.forcePromotion();
    west.saveBody("edited", "p3");
    west.saveBody("edited", "p1");
    replicateLeaf(west, "streamed", "p1", 1, 3);

    assertThat(fixture.startRejoin()).isEmpty();

    assertThat(west.readBodies("own")).isEmpty();
    assertThat(west.readBodies("misfiled")).containsExactly("p2");
    assertThat(Stream.of("edited", "streamed").map(west::readBodies)).containsOnly(List.of("p2"));
    assertThatThrownBy(() -> west.saveBody("new", "p1")).hasMessageContaining("standing");
  }

  @Test
  void unsentOrderSparesADeletionWithContent() {
    east.saveBody("a", "p2");
    cutLink();
    Content deletion = new Content(true, createContent("p2").body(), new byte[0]);
    east.saveEdit(
        new Edit.Update("a".getBytes(UTF_8), east.readState("a").getWinner().revision(), deletion));
    east.saveOrder(selectBody("p1"), true);
    west.forcePromotion();
    west.saveBody("a", "p1");

    assertThat(fixture.startRejoin()).isEmpty();

    assertThat(west.readBodies("a")).containsExactly("p2");
  }

  @Test
  void erasureOfEarlierRecordsOnTheNewPrimaryIsNoCorrection() {
    east.saveBody("a", "p0");
    fixture.addStandby();
    west.runCommand(standbys -> standbys.promoteStandby(NAME));
    // The first order makes the copies track the field, so the next rewrites single documents.
    west.waitForState(west.saveOrder(selectBody("p9"), true), Receipt.State.ERASED);
    east.runCommand(standbys -> standbys.promoteStandby(NAME));
    List.of("p1", "p2").forEach(body -> east.saveBody("a", body));
    fixture.waitForStandby();
    fixture.lossRate = 1;
    east.saveBody("a", "p3");
    east.saveOrder(selectBody("p3"), true);
    west.forcePromotion();
    Selector rewriting =
        Selector.parseExact("{\"patient\":\"p2\",\"_id\":\"other\"}".getBytes(UTF_8));
    west.waitForState(
        west.saveOrder(new ErasureService.SelectorScope(rewriting), true), Receipt.State.ERASED);

    assertThat(fixture.startRejoin()).isEmpty();

    assertThat(west.readBodies("a")).isEmpty();
  }

  @Test
  void correctionOfATargetOfTheNewPrimaryWaitsForTheOperator() {
    east.saveBody("misfiled", "p1");
    cutLink();
    east.saveBody("misfiled", "p2");
    west.forcePromotion();
    String orderId = west.saveOrder(selectBody("p1"), true);

    assertThat(fixture.startRejoin()).containsExactly(entry("misfiled", "standing_order"));
    west.releaseOrder(orderId);
    assertThat(east.resolveHandover(Set.of(), false))
        .containsExactly(entry("misfiled", "corrected"));
    assertThat(east.resolveHandover(Set.of("misfiled"), false)).isEmpty();

    assertThat(west.readBodies("misfiled")).containsExactly("p2");
  }

  @Test
  void releasedOrderSparesTheLaterWritesOfBothClusters() {
    List.of("target", "old").forEach(id -> east.saveBody(id, "p1"));
    east.purgeDocument("reused");
    east.saveBody("corrected", "p1");
    Leaf superseded = east.readState("corrected").getWinner();
    east.saveBody("corrected", "p2");
    cutLink();
    east.saveOrder(selectBody("p1"), false);
    List.of("target", "reused").forEach(id -> east.saveBody(id, "p1"));
    west.forcePromotion();
    List.of("promoted", "dropped").forEach(id -> west.saveBody(id, "p1"));
    west.placeHold("promoted");

    // No cluster knows whether a client sent that order before or after these two writes.
    assertThat(fixture.startRejoin())
        .containsExactly(entry("dropped", "released_order"), entry("promoted", "released_order"));
    assertThat(east.resolveHandover(Set.of("promoted"), false)).containsOnlyKeys("dropped");
    assertThat(east.resolveHandover(Set.of(), true)).isEmpty();

    fixture.pollUntil(
        () ->
            west.listReceipts().stream()
                .allMatch(receipt -> receipt.state() == Receipt.State.ERASED));
    assertThat(Stream.of("old", "dropped").map(west::readBodies)).allMatch(List::isEmpty);
    assertThat(Stream.of("target", "reused", "promoted").map(west::readBodies))
        .containsOnly(List.of("p1"));
    Edit branch =
        new Edit.Replicate(
            "corrected".getBytes(UTF_8),
            List.of(new Revision(2, 1, 1), superseded.revision()),
            createContent("p1"));
    assertThatThrownBy(() -> west.saveEdit(branch)).hasMessageContaining("released erasure order");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releaseOfAnUnsentOrderDuringTheRejoinKeepsItsReceipt(boolean hasSelector) {
    east.saveBody("misfiled", "p1");
    cutLink();
    String orderId =
        east.saveOrder(
            hasSelector ? selectBody("p1") : new ErasureService.IdScope(List.of("misfiled")), true);
    Receipt original = east.readReceipt(orderId);
    west.forcePromotion();
    if (!hasSelector) {
      west.purgeDocument("misfiled");
    }
    west.saveBody("misfiled", "p2");
    assertThat(fixture.startRejoin()).containsExactly(entry("misfiled", "standing_order"));

    west.releaseOrder(orderId);
    fixture.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(west.readReceipt(orderId).state()).isEqualTo(Receipt.State.RUNNING);
    assertThat(east.resolveHandover(Set.of("misfiled"), false)).isEmpty();
    assertThat(west.readBodies("misfiled")).containsExactly("p2");
    Receipt receipt = west.waitForState(orderId, Receipt.State.ERASED);
    assertThat(receipt.targetDigest()).isEqualTo(original.targetDigest());
    assertThat(receipt.releasedAt()).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"false,true", "false,false", "true,true", "true,false"})
  void releaseOfAnOrderThatWasRunningLetsTheOperatorKeepItsTarget(
      boolean hasSelector, boolean isStanding) {
    String orderId = startRejoinWithRunningOrder(hasSelector, isStanding);

    west.releaseOrder(orderId);

    assertThat(east.resolveHandover(Set.of("misfiled"), false)).isEmpty();
    assertThat(west.waitForState(orderId, Receipt.State.FAILED).releasedAt()).isNotNull();
    fixture.scheduler.runFor(Duration.ofSeconds(30));
    assertThat(west.readBodies("misfiled")).containsExactly("p2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderThatWasRunningContinuesAfterAnUnresolvedRejoin(boolean hasSelector) {
    String orderId = startRejoinWithRunningOrder(hasSelector, true);

    assertThat(east.resolveHandover(Set.of(), true)).isEmpty();

    assertThat(west.waitForState(orderId, Receipt.State.ERASED).standing()).isTrue();
    assertThat(west.readBodies("misfiled")).isEmpty();
  }

  /** Stops the former primary between the purge of the order's target and its saved record. */
  private String startRejoinWithRunningOrder(boolean hasSelector, boolean isStanding) {
    east.saveBody("misfiled", "p1");
    cutLink();
    west.forcePromotion();
    if (!hasSelector) {
      west.purgeDocument("misfiled");
    }
    west.saveBody("misfiled", "p2");
    DatabaseInfo former = east.getDatabase();
    DocumentKey key = former.computeKey("misfiled".getBytes(UTF_8));
    ErasureService.Order order =
        new ErasureService.Order(
            hasSelector ? selectBody("p1") : new ErasureService.IdScope(List.of("misfiled")),
            "test",
            "admin",
            isStanding);
    CompletableFuture<Receipt> submission =
        fixture.callWithRetries(
            () -> east, services -> services.erasures().submitOrder(former, order));
    fixture.waitUntil(
        () ->
            east.cluster.getCopies().stream()
                .map(SimulatedCopy::store)
                .anyMatch(
                    store ->
                        store.findOrdinal(key) >= 0
                            && (store.getFlags(store.findOrdinal(key)) & ShardStore.HAS_COVERS)
                                != 0));
    DatabaseState.Linked link = (DatabaseState.Linked) former.getState();
    east.cluster
        .metadata
        .submit(
            new MetadataCommand.ChangeLink(former, link.withPhase(LinkPhase.HANDING_OVER), null))
        .join();
    assertThat(fixture.startRejoin()).containsExactly(entry("misfiled", "standing_order"));
    return submission.join().id();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unsentOrderFailsIfItsRejoinNeverEnds(boolean restartsNodes) {
    east.saveBody("held", "p1");
    east.placeHold("held");
    cutLink();
    String orderId = east.saveOrder(new ErasureService.IdScope(List.of("contested", "held")), true);
    west.forcePromotion();
    west.saveBody("contested", "p2");
    assertThat(fixture.startRejoin()).containsKey("contested");
    if (restartsNodes) {
      west.cluster.nodes.forEach(SimulatedNode::crashProcess);
      west.cluster.nodes.forEach(SimulatedNode::start);
    }
    fixture.scheduler.runFor(Duration.ofSeconds(30));

    ReceiptFilter filter = new ReceiptFilter(null, Set.of(Receipt.State.RUNNING));
    List<Receipt> receipts =
        west.runRequest(
            services -> services.erasures().listReceipts(services.getDatabase(), null, filter, 10));
    assertThat(receipts)
        .extracting(Receipt::id, Receipt::savedAt, Receipt::purgedCount)
        .containsExactly(tuple(orderId, null, 0L));
    west.placeSelectorHold("other", "p3");

    fixture.lossRate = 1;
    west.runCommand(standbys -> standbys.detachDatabase(NAME, true));

    assertThat(west.waitForState(orderId, Receipt.State.FAILED).error())
        .contains("Submit the order again");
    west.releaseHold();
    fixture.pollUntil(() -> west.readBodies("held").isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatFollowsTheReleaseOfARepetitionIsNotUnresolved(boolean isStanding) {
    List.of("misfiled", "target").forEach(id -> east.saveBody(id, "p1"));
    cutLink();
    String orderId = east.saveOrder(selectBody("p1"), isStanding);
    west.forcePromotion();
    west.saveBody("misfiled", "p2");
    assertThat(fixture.startRejoin()).containsOnlyKeys("misfiled");
    if (isStanding) {
      west.releaseOrder(orderId);
      west.releaseOrder(findRepetitionId());
    }
    List.of("target", "later").forEach(id -> west.saveBody(id, "p1"));

    assertThat(east.resolveHandover(Set.of("misfiled"), true)).isEmpty();

    assertThat(Stream.of("target", "later").map(west::readBodies)).containsOnly(List.of("p1"));
  }

  @Test
  void unsentReleaseReachesItsReceiptWhileTheRejoinIsUnresolved() {
    String orderId = east.saveOrder(selectBody("p1"), true);
    cutLink();
    east.releaseOrder(orderId);
    east.purgeDocument("conflict");
    west.forcePromotion();
    west.saveBody("conflict", "west");

    assertThat(fixture.startRejoin()).containsOnlyKeys("conflict");

    west.saveBody("later", "p1");
    assertThat(west.readReceipt(orderId).standing()).isFalse();
  }

  @Test
  void repetitionStandsAsLongAsItsOriginal() {
    cutLink();
    String orderId = east.saveOrder(selectBody("p1"), true);
    west.forcePromotion();
    assertThat(fixture.startRejoin()).isEmpty();
    String repetitionId = findRepetitionId();

    assertThatThrownBy(() -> west.releaseOrder(repetitionId)).hasMessageContaining(orderId);

    assertThatThrownBy(() -> west.saveBody("new", "p1")).hasMessageContaining("standing");
    List.of(orderId, repetitionId).forEach(west::releaseOrder);
    west.saveBody("new", "p1");
  }

  private String findRepetitionId() {
    return west.listReceipts().stream()
        .filter(receipt -> receipt.reference().startsWith("handover of"))
        .findFirst()
        .orElseThrow()
        .id();
  }

  @Test
  void ruleThatTheStandbyHasIsNotRepeated() {
    east.saveBody("old", "p1");
    fixture.addStandby();
    fixture.droppedTexts.add(formatMethodText(6));
    String orderId = east.saveOrder(selectBody("p1"), true);
    east.releaseOrder(orderId);
    east.saveBody("later", "p1");
    fixture.scheduler.runFor(Duration.ofSeconds(20));
    fixture.lossRate = 1;
    IntStream.range(0, 3).forEach(east::rebuildNode);
    west.forcePromotion();
    assertThat(west.readBodies("later")).containsExactly("p1");

    assertThat(fixture.startRejoin()).isEmpty();

    assertThat(west.readBodies("later")).containsExactly("p1");
    assertThat(west.listReceipts()).extracting(Receipt::id).containsExactly(orderId);
  }

  @Test
  void matchOfAReleasedOrderOfTheNewPrimaryWaitsForTheOperator() {
    cutLink();
    List.of("kept", "dropped").forEach(id -> east.saveBody(id, "p1"));
    east.saveBody("standing", "p2");
    west.forcePromotion();
    west.saveOrder(selectBody("p1"), false);
    west.saveOrder(selectBody("p2"), true);

    assertThat(fixture.startRejoin())
        .containsExactly(entry("dropped", "released_order"), entry("kept", "released_order"));
    assertThat(Stream.of("kept", "dropped").map(west::readBodies)).allMatch(List::isEmpty);
    assertThat(east.resolveHandover(Set.of("kept"), true)).isEmpty();

    assertThat(west.readBodies("kept")).containsExactly("p1");
    assertThat(Stream.of("dropped", "standing").map(west::readBodies)).allMatch(List::isEmpty);
  }

  @Test
  void holdOfBothClustersRetainsEveryUnsentLeaf() {
    replicateLeaf(east, "conflict", "p9", 1);
    east.placeSelectorHold("case", "p1");
    cutLink();
    east.saveBody("target", "p1");
    String orderId = east.saveOrder(new ErasureService.IdScope(List.of("target")), true);
    replicateLeaf(east, "conflict", "p9", 1, 2);
    replicateLeaf(east, "conflict", "p1", 1, 3);
    west.forcePromotion();

    assertThat(fixture.startRejoin()).isEmpty();

    assertThat(west.readBodies("conflict")).containsExactly("p1", "p9");
    assertThat(west.waitForState(orderId, Receipt.State.HELD).retainedCount()).isEqualTo(1);
    assertThat(west.readBodies("target")).containsExactly("p1");
    west.releaseHold();
    west.waitForState(orderId, Receipt.State.ERASED);
    assertThat(west.readBodies("target")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderThatFailedOnTheNewPrimaryPurgesItsRetainedTarget(boolean hasUnresolvedDocument) {
    east.cluster.metadata.submit(new MetadataCommand.DeleteDatabase(NAME)).join();
    east.cluster.metadata.submit(new MetadataCommand.CreateDatabase(NAME, 1, false)).join();
    east.saveBody("a", "p1");
    east.placeHold("a");
    cutLink();
    String orderId = east.saveOrder(new ErasureService.IdScope(List.of("a")), true);
    sendReceiptWithoutRule(orderId);
    east.purgeDocument("other");
    west.forcePromotion();
    fixture.pollUntil(() -> west.readReceipt(orderId).erasedAt() != null);
    if (hasUnresolvedDocument) {
      west.saveBody("other", "p2");
    }

    assertThat(fixture.startRejoin()).hasSize(hasUnresolvedDocument ? 1 : 0);

    assertThat(west.readReceipt(orderId))
        .extracting(Receipt::erasedAt, Receipt::purgedCount, Receipt::retainedCount)
        .containsExactly(null, 0L, 1L);
    for (SimulatedNode node : west.cluster.nodes) {
      node.crashProcess();
      node.start();
    }
    west.releaseHold();
    fixture.pollUntil(() -> west.readReceipt(orderId).erasedAt() != null);
    assertThat(west.readBodies("a")).isEmpty();
    west.releaseOrder(orderId);
    west.saveBody("a", "p2");
  }

  @Test
  void heldOrderOfTheNewPrimaryGainsAnUnsentTarget() {
    east.cluster.metadata.submit(new MetadataCommand.DeleteDatabase(NAME)).join();
    east.cluster.metadata.submit(new MetadataCommand.CreateDatabase(NAME, 1, false)).join();
    List.of("p1", "p2").forEach(body -> east.saveBody(body, body));
    List.of("p1", "p2").forEach(body -> east.placeSelectorHold(body, body));
    cutLink();
    String orderId = east.saveOrder(new ErasureService.IdScope(List.of("p1", "p2")), true);
    sendReceiptWithoutRule(orderId);
    DatabaseInfo standby = LinkRules.findStandby(west.cluster.metadata.getCurrent(), NAME);
    Rule partial =
        new Rule(RuleId.parseId(orderId), RulePhase.ENFORCED, new RuleSelector.None())
            .withDeferredTargets(DeferredTargets.fromKeys(Stream.of(east.readState("p1").key())));
    west.runRequest(
        services ->
            services
                .backups()
                .getContext()
                .writer()
                .storeShardRules(
                    standby, new RuleBatch(0, List.of(partial)), RestoreProtocol.Mode.STREAM));
    west.forcePromotion();
    fixture.pollUntil(() -> west.readReceipt(orderId).heldAt() != null);

    assertThat(fixture.startRejoin()).isEmpty();

    fixture.pollUntil(() -> west.readReceipt(orderId).heldAt() != null);
    assertThat(west.readReceipt(orderId).legalHolds()).containsExactly("p1", "p2");
    west.releaseHold("p2");
    fixture.pollUntil(() -> west.readReceipt(orderId).heldAt() != null);
    assertThat(west.readReceipt(orderId).retainedCount()).isEqualTo(1);
    assertThat(west.readBodies("p2")).isEmpty();
  }

  @Test
  void selectorOrderWhoseReceiptWasNotSentDoesNotRunOnTheNewPrimary() {
    east.saveBody("misfiled", "p1");
    cutLink();
    east.saveBody("misfiled", "p2");
    east.placeSelectorHold("case", "p1");
    east.saveBody("held", "p1");
    String orderId = east.submitOrder(selectBody("p1"));
    byte[] requestId = HiddenIds.createId("erasure/open/" + orderId + "/order");
    Document request =
        east.runRequest(
            services ->
                services.node().getDocuments().read(services.getDatabase(), requestId, true));
    assertThat(request.leaves()).hasSize(1);
    DatabaseInfo standby = LinkRules.findStandby(west.cluster.metadata.getCurrent(), NAME);
    west.runRequest(
        services ->
            services
                .backups()
                .getContext()
                .writer()
                .storeStates(standby, List.of(request), RestoreProtocol.Mode.STREAM));
    east.waitForState(orderId, Receipt.State.SAVED);
    west.forcePromotion();
    west.cluster.metadata.submit(new MetadataCommand.TrackDatabase(standby.id())).join();
    fixture.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(west.readBodies("misfiled")).containsExactly("p1");
    assertThat(fixture.startRejoin()).isEmpty();

    assertThat(west.readBodies("misfiled")).containsExactly("p2");
    assertThat(west.waitForState(orderId, Receipt.State.HELD).retainedCount()).isEqualTo(1);
    west.releaseHold();
    assertThat(west.readBodies("held")).isEmpty();
  }

  @Test
  void documentUnderAHoldOfTheNewPrimaryGainsNoLeaf() {
    replicateLeaf(east, "a", "purged", 1);
    replicateLeaf(east, "a", "held", 2);
    purgeRevision(east, "a", new Revision(1, 1, 1));
    cutLink();
    replicateLeaf(east, "a", "unsent", 3, 4, 5);
    west.forcePromotion();
    west.placeHold("a");

    assertThat(fixture.startRejoin()).containsExactly(entry("a", "legal_hold"));
    assertThat(east.resolveHandover(Set.of("a"), true)).containsOnlyKeys("a");
    assertThat(east.resolveHandover(Set.of(), true)).isEmpty();

    assertThat(west.readBodies("a")).containsExactly("held");
  }

  @Test
  void unsentHoldAppliesAndKeepsWhatTheNewPrimaryHasRemoved() {
    List.of("purged", "edited", "purgedBefore").forEach(id -> east.saveBody(id, "p1"));
    cutLink();
    east.purgeDocument("purgedBefore");
    east.placeSelectorHold("case", "p1");
    east.placeSelectorHold("released", "p7");
    west.forcePromotion();
    west.placeSelectorHold("case", "p8");
    west.purgeDocument("purged");
    west.saveBody("edited", "p2");

    assertThat(fixture.startRejoin())
        .containsExactly(entry("edited", "legal_hold"), entry("purged", "legal_hold"));
    west.releaseHold("released");
    assertThat(east.resolveHandover(Set.of(), true)).containsOnlyKeys("edited", "purged");
    assertThat(east.resolveHandover(Set.of("edited", "purged"), false)).isEmpty();

    assertThat(west.listHoldNames()).hasSize(2).allMatch(name -> name.startsWith("case"));
    assertThat(west.readBodies("purgedBefore")).isEmpty();
    assertThat(west.readBodies("edited")).containsExactly("p2", "p1");
    assertThatThrownBy(() -> west.purgeDocument("purged")).hasMessageContaining("case-handover");
  }

  @Test
  void repeatedDecisionReturnsNoKeptDocumentThatWasErasedSince() {
    east.saveBody("held", "first");
    cutLink();
    Set<String> keepIds = Set.of("erased", "edited");
    List.of("erased", "edited").forEach(id -> east.saveBody(id, "kept"));
    east.purgeDocument("held");
    west.forcePromotion();
    List.of("erased", "edited").forEach(west::purgeDocument);
    west.placeHold("held");
    assertThat(fixture.startRejoin()).containsOnlyKeys("edited", "erased", "held");
    assertThat(east.resolveHandover(keepIds, true)).containsOnlyKeys("held");
    west.purgeDocument("erased");
    west.saveBody("edited", "second");
    assertThat(east.resolveHandover(Set.of(), false)).containsOnlyKeys("held");
    west.releaseHold();

    assertThat(east.resolveHandover(keepIds, true)).isEmpty();

    assertThat(west.readBodies("erased")).isEmpty();
    assertThat(west.readBodies("edited")).containsExactly("second");
  }

  @Test
  void siblingOfAPurgedConflictIsStored() {
    replicateLeaf(east, "a", "purged", 1, 2, 3);
    replicateLeaf(east, "a", "other", 1, 5);
    cutLink();
    replicateLeaf(east, "a", "sibling", 1, 2, 4);
    purgeRevision(east, "a", new Revision(3, 3, 3));
    west.forcePromotion();
    replicateLeaf(west, "a", "edit", 1, 5, 6, 7);

    assertThat(fixture.startRejoin()).isEmpty();

    assertThat(west.readBodies("a")).containsExactly("edit", "sibling");
  }

  @Test
  void stemmedEditOfAPurgedRevisionWaitsForTheOperator() {
    replicateLeaf(east, "a", "purged", 2);
    replicateLeaf(east, "a", "other", 1);
    cutLink();
    saveEdits(east, "a");
    west.forcePromotion();
    purgeRevision(west, "a", new Revision(1, 2, 2));

    assertThat(fixture.startRejoin()).containsExactly(entry("a", "ambiguous"));
    assertThat(east.resolveHandover(Set.of(), true)).isEmpty();

    assertThat(west.readBodies("a")).containsExactly("other");
  }

  @Test
  void leafThatMayBeAStemmedAncestorWaitsForTheOperator() {
    List.of("kept", "dropped").forEach(id -> east.saveBody(id, "first"));
    cutLink();
    List.of("kept", "dropped").forEach(id -> saveEdits(east, id));
    west.forcePromotion();
    List.of("kept", "dropped").forEach(id -> west.saveBody(id, "west"));

    assertThat(fixture.startRejoin())
        .containsExactly(entry("dropped", "stemmed"), entry("kept", "stemmed"));
    assertThat(east.resolveHandover(Set.of("kept"), true)).isEmpty();

    assertThat(west.readBodies("kept")).containsExactly("edit20", "west");
    assertThat(west.readBodies("dropped")).containsExactly("edit20");
  }

  @Test
  void attachmentsFollowTheLeavesThatAreStoredOrKept() {
    cutLink();
    List.of("stored", "kept", "erased").forEach(this::saveAttachment);
    west.forcePromotion();
    west.purgeDocument("kept");
    west.saveOrder(selectBody("erased"), true);

    assertThat(fixture.startRejoin()).containsOnlyKeys("kept");
    assertThat(east.resolveHandover(Set.of("kept"), false)).isEmpty();

    assertThat(west.hasText("<erased:")).isFalse();
    for (String id : List.of("stored", "kept")) {
      Document owner = west.readState(id);
      long chunkId = Chunks.collectIds(owner).iterator().nextLong();
      byte[] bytes =
          west.runRequest(
              services ->
                  services
                      .backups()
                      .getContext()
                      .readChunk(services.getDatabase(), owner, chunkId));
      assertThat(bytes).isEqualTo(AttachmentTestBase.createBytes(id));
    }
  }

  @Test
  void localDocumentKeepsItsLastWrite() {
    List.of("_local/both", "_local/east", "_local/deleted")
        .forEach(id -> east.saveBody(id, "first"));
    cutLink();
    Stream.of("east1", "east2")
        .forEach(
            body ->
                List.of("_local/both", "_local/deleted").forEach(id -> east.saveBody(id, body)));
    saveEdits(east, "_local/east");
    west.forcePromotion();
    west.saveBody("_local/both", "west");
    west.saveEdit(
        new Edit.Update(
            "_local/deleted".getBytes(UTF_8),
            west.readState("_local/deleted").getWinner().revision(),
            Document.FINAL_TOMBSTONE));

    assertThat(fixture.startRejoin()).isEmpty();

    assertThat(west.readBodies("_local/both")).containsExactly("west");
    assertThat(west.readBodies("_local/east")).containsExactly("edit20");
    assertThat(west.readState("_local/deleted").leaves()).allMatch(Leaf::isDeleted);
  }

  @Test
  void handedOverReceiptExcludesAnEarlierCheckOfADevice() {
    east.cluster.metadata.submit(new MetadataCommand.DeleteDatabase(NAME)).join();
    east.cluster.metadata.submit(new MetadataCommand.CreateDatabase(NAME, 2, true)).join();
    east.saveBody("clinic:a", "p1");
    cutLink();
    String orderId = east.saveOrder(new ErasureService.IdScope(List.of("clinic:a")), true);
    west.forcePromotion();
    OrderPosition earlier = readPosition();

    assertThat(fixture.startRejoin()).isEmpty();

    OrderPosition order = west.waitForState(orderId, Receipt.State.ERASED).position();
    assertThat(earlier.includesOrder(order, earlier.databaseInstance())).isFalse();
    assertThat(readPosition().includesOrder(order, earlier.databaseInstance())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unsentSettingsApplyUnlessBothClustersChangedTheSecurity(boolean changesBoth) {
    setProperty(east, DatabaseInfo.SECURITY_PROPERTY, "{\"members\":{\"names\":[\"first\"]}}");
    cutLink();
    setProperty(east, DatabaseInfo.SECURITY_PROPERTY, "{\"members\":{\"names\":[\"east\"]}}");
    setProperty(east, DatabaseInfo.ACCESS_LOG_PROPERTY, "true");
    east.cluster
        .metadata
        .submit(new MetadataCommand.SetRevsLimit(east.getDatabase().id(), 77))
        .join();
    west.forcePromotion();
    if (changesBoth) {
      setProperty(west, DatabaseInfo.SECURITY_PROPERTY, "{\"members\":{\"names\":[\"west\"]}}");
    }

    assertThat(fixture.startRejoin())
        .isEqualTo(changesBoth ? Map.of("_security", "conflict") : Map.of());
    assertThat(east.resolveHandover(Set.of(), true)).isEmpty();

    assertThat(west.getDatabase().properties()).containsKey(DatabaseInfo.ACCESS_LOG_PROPERTY);
    assertThat(west.getDatabase().revsLimit()).isEqualTo(77);
    assertThat(west.getDatabase().properties().get(DatabaseInfo.SECURITY_PROPERTY))
        .contains(changesBoth ? "west" : "east");
  }

  @Test
  void backupOfTheFormerPrimaryCoversNoOrderOfTheNewOne() {
    east.saveBody("a", "p1");
    setProperty(east, RepositoryProperties.formatName("/known", null), "1");
    cutLink();
    west.forcePromotion();
    Instant erasedAt =
        Instant.parse(
            west.waitForState(west.saveOrder(selectBody("p1"), true), Receipt.State.ERASED)
                .erasedAt());
    for (String location : List.of("/known", "/new")) {
      setProperty(
          east,
          RepositoryProperties.formatName(location, null),
          Long.toString(erasedAt.getEpochSecond() + 2));
    }

    assertThat(fixture.startRejoin()).isEmpty();

    assertThat(RepositoryProperties.listRepositories(west.getDatabase()))
        .hasSize(2)
        .allMatch(entry -> Instant.parse(entry.purgedThrough()).isBefore(erasedAt));
  }

  @Test
  void holdWithALowerCountIsNotUnsent() {
    east.saveBody("a", "p1");
    List.of("released", "remaining").forEach(name -> east.placeSelectorHold(name, "p1"));
    cutLink();
    for (LegalHold hold : east.getDatabase().getHolds().listHolds()) {
      setProperty(
          east,
          LegalHoldRules.PROPERTY_PREFIX + hold.name(),
          hold.withMatchedCount(0).formatJson());
    }
    west.forcePromotion();
    west.releaseHold("released");

    assertThat(fixture.startRejoin()).isEmpty();

    assertThat(west.listHoldNames()).containsExactly("remaining");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdThatMayBeReleasedWaitsForTheOperatorAfterAPromotionOfRelease050(boolean isReleased) {
    List.of("released", "remaining").forEach(name -> east.placeSelectorHold(name, "p1"));
    cutLink();
    east.placeSelectorHold("unsent", "p2");
    // That release stores no record of the promotion.
    DatabaseInfo standby = LinkRules.findStandby(west.cluster.metadata.getCurrent(), NAME);
    DatabaseState.Linked link = (DatabaseState.Linked) standby.getState();
    west.cluster
        .metadata
        .submit(
            new MetadataCommand.ChangeLink(
                standby, link.withNextTerm(LinkPhase.AWAITING_HANDOVER), null))
        .join();

    if (isReleased) {
      west.releaseHold("released");
      assertThat(fixture.startRejoin())
          .containsOnlyKeys("_legal_holds/released", "_legal_holds/unsent");
      assertThat(east.resolveHandover(Set.of("_legal_holds/unsent"), true))
          .containsExactly(entry("_legal_holds/released", "legal_hold"));
      west.releaseHold("released");
    }

    assertThat(fixture.startRejoin()).isEmpty();
    assertThat(west.listHoldNames()).contains("remaining", "unsent").hasSize(isReleased ? 2 : 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerPrimaryServesAgainWhileItsSuccessorIsUnreachable(boolean doesSuccessorReturn) {
    east.saveBody("held", "p1");
    cutLink();
    east.placeHold("held");
    String orderId = east.saveOrder(new ErasureService.IdScope(List.of("held")), true);
    east.purgeDocument("conflict");
    east.saveBody("edited", "first");
    west.forcePromotion();
    List.of("conflict", "promoted").forEach(id -> west.saveBody(id, "west"));
    assertThat(fixture.startRejoin()).containsOnlyKeys("conflict");
    assertThatThrownBy(east::forcePromotion).hasMessageContaining("successor answers");
    fixture.lossRate = 1;
    assertThatThrownBy(() -> east.runCommand(standbys -> standbys.forcePromotion(NAME, null)))
        .hasMessageContaining("--confirm-time 1970-01-01T00:00:00Z");

    east.forcePromotion();
    // The command repeats a request whose response is lost.
    east.forcePromotion();

    east.saveBody("edited", "second");
    if (doesSuccessorReturn) {
      fixture.lossRate = 0;
      fixture.scheduler.runFor(Duration.ofSeconds(30));
      // A further handover would rely on the decisions and repetitions of the first one.
      assertThat(east.hasPhase(_ -> true)).isFalse();
      assertThat(west.readBodies("edited")).containsExactly("first");
      assertThat(west.readBodies("promoted")).containsExactly("west");
    }
    assertThat(east.readBodies("edited")).containsExactly("second");
    east.waitForState(orderId, Receipt.State.HELD);
    east.releaseHold();
    assertThat(east.waitForState(orderId, Receipt.State.ERASED).unerasedDisks())
        .extracting(UnerasedDisk::cause)
        .containsExactly(UnerasedDisk.Cause.PEER_DETACHED);
  }

  @Test
  void formerPrimaryDoesNotServeAgainWhileItsStandbyAnswers() {
    fixture.addStandby();
    int promoteMethodId = 24;
    fixture.droppedTexts.add(formatMethodText(promoteMethodId));
    CompletableFuture<?> promotion =
        fixture.callWithRetries(
            () -> west, services -> services.standbys().forcePromotion(NAME, Instant.EPOCH));
    fixture.waitUntil(() -> east.hasPhase(LinkPhase::isFormerPrimary));

    assertThatThrownBy(east::forcePromotion).hasMessageContaining("successor answers");

    fixture.waitUntil(promotion::isDone);
    fixture.healLink();
  }

  @Test
  void forcedPromotionWithoutThePrimaryServesNoPurgedDocument() {
    east.saveBody("a", "p1");
    cutLink();
    east.purgeDocument("a");

    west.forcePromotion();

    List<String> bodies = west.readBodies("a");
    KnownBugs.expectFailure("J2", () -> assertThat(bodies).isEmpty());
  }

  private void cutLink() {
    fixture.addStandby();
    fixture.lossRate = 1;
  }

  private void sendReceiptWithoutRule(String orderId) {
    fixture.droppedTexts.add(formatMethodText(5));
    fixture.lossRate = 0;
    fixture.pollUntil(() -> west.hasText(orderId));
    fixture.lossRate = 1;
  }

  /** The body and the bytes of the attachment follow from {@code id}. */
  private void saveAttachment(String id) {
    Document owner = east.readState(id);
    Attachment attachment =
        east.runRequest(
            services -> {
              AttachmentUpload upload =
                  services
                      .node()
                      .getAttachments()
                      .startUpload(
                          services.getDatabase(),
                          owner,
                          new DeferredChunks(null),
                          AttachmentTestBase.createData(id));
              return upload
                  .appendChunk(AttachmentTestBase.createBytes(id))
                  .thenCompose(_ -> upload.finishUpload());
            });
    Content content =
        new Content(false, createContent(id).body(), Attachment.encodeAll(List.of(attachment)));
    east.saveEdit(new Edit.Update(id.getBytes(UTF_8), null, content));
  }

  private OrderPosition readPosition() {
    return west.runRequest(
        services ->
            new OrderCounter(services.getDatabase(), services.node().getQueries()).readPosition());
  }

  /** Makes more edits than the history retains. */
  private static void saveEdits(Region region, String id) {
    IntStream.rangeClosed(1, 20).forEach(index -> region.saveBody(id, "edit" + index));
  }

  /** {@code hashes} names the revisions of the history, from its root on. */
  private static void replicateLeaf(Region region, String id, String body, int... hashes) {
    List<Revision> path =
        IntStream.range(0, hashes.length)
            .mapToObj(index -> new Revision(index + 1, hashes[index], hashes[index]))
            .toList();
    region.saveEdit(new Edit.Replicate(id.getBytes(UTF_8), path.reversed(), createContent(body)));
  }

  private static void purgeRevision(Region region, String id, Revision revision) {
    region.saveEdit(new Edit.Purge(id.getBytes(UTF_8), List.of(revision)));
  }

  private static void setProperty(Region region, String name, String value) {
    region
        .cluster
        .metadata
        .submit(new MetadataCommand.SetDatabaseProperty(region.getDatabase().id(), name, value))
        .join();
  }
}
