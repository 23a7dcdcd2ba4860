package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.SuppressionFixture.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Obligation;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.replication.quorum.EditProtocol;
import io.purgedb.runtime.Futures;
import io.purgedb.selector.Selector;
import io.purgedb.shard.RuleScanProtocol;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.ShardStore;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.Scheduler;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An order acts and reports only on what its scans and audits have covered. */
class OrderEvidenceTest {
  private static final String SELECTOR = "{\"qzfield\":\"qzvalue\"}";
  private static final String RANGE_SELECTOR = "{\"qzfield\":{\"$gte\":\"qzvalue\"}}";
  private static final Content MATCHING = createContent(SELECTOR);
  private static final int PROPOSE_METHOD_ID = 1;
  private static final int AUDIT_METHOD_ID = 104;
  private static final int POLL_ORDER_METHOD_ID = 187;

  private SuppressionFixture fixture;
  private SimulatedCluster cluster;

  /** The nodes with a copy, by copy index. */
  private List<SimulatedNode> holders;

  @SeededTest
  void orderThatResumesAfterADeletionFailsWithoutARule(long seed) {
    startCluster(seed, 3, 1);
    List<String> ids = saveMatches("visit", 2);
    int backupNumber = computeBackupNumber();
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    String orderId = submitOrder(holders.getFirst(), createScope(1, Duration.ZERO));
    restartNode(holders.getFirst());

    DatabaseInfo deleted = fixture.deleteDatabase();
    if (seed % 2 == 0) {
      // The order resumes in the retained registry.
      holders.forEach(fixture::getErasures);
      runForSeconds(30);
    }
    fixture.recreateDatabase(deleted);
    Receipt receipt = fixture.waitForState(orderId, Receipt.State.ERASED);
    fixture.replaceDatabase(backupNumber, backup);

    assertThat(countPurged(ids)).isZero();
    assertThat(receipt.state()).isEqualTo(Receipt.State.FAILED);
    assertThat(receipt.error()).contains("deleted");
  }

  @SeededTest
  void pausedCoordinatorRetainsMatchesThatFollowTheRelease(long seed) {
    startCluster(seed, 3, 1);
    SimulatedNode coordinator = holders.getLast();
    String orderId = submitOrder(coordinator, createScope(1, Duration.ofSeconds(5)));
    coordinator.getProcess().pause();
    fixture.excludedNode = coordinator;
    fixture.waitForState(orderId, Receipt.State.SAVED);
    callNode(
        holders.getFirst(),
        service -> service.releaseOrder(cluster.getDatabase(), orderId, "admin"));
    List<String> laterIds = saveMatches("later", 1);
    int backupNumber = computeBackupNumber();
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);

    coordinator.getProcess().resume();
    runForSeconds(20);
    fixture.replaceDatabase(backupNumber, backup);

    assertThat(countPurged(laterIds)).isZero();
  }

  @SeededTest
  void failedOrderRefusesNoBranchAndNoBackup(long seed) {
    startCluster(seed, 3, 1);
    Revision old = fixture.pushRevision("corrected", MATCHING);
    int backupNumber = computeBackupNumber();
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    fixture.pushRevision("corrected", createContent("{}"), old);
    saveMatches("visit", 3);
    String orderId = submitOrder(holders.getFirst(), createScope(1, Duration.ZERO));
    assertThat(fixture.waitForState(orderId, Receipt.State.SAVED).error()).contains("max_matches");

    Revision branch = fixture.pushRevision("corrected", MATCHING, old);
    fixture.replaceDatabase(backupNumber, backup);

    assertThat(countPurged(List.of("corrected"))).isZero();
    assertThat(branch).isNotNull();
  }

  @SeededTest
  void orderThatHasPurgedItsSelectorFailsOnlyAfterARestore(long seed) {
    startCluster(seed, 3, 1);
    Revision old = fixture.pushRevision("corrected", MATCHING);
    int backupNumber = computeBackupNumber();
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    fixture.pushRevision("corrected", createContent("{}"), old);
    cluster.network.setFilter((_, _, message) -> Scenario.getMethodId(message) != AUDIT_METHOD_ID);
    String orderId = fixture.saveOrder("{\"qzfield\":{\"$gt\":\"qzbound\"}}", true);
    runForSeconds(20);
    assertThat(holders).noneMatch(node -> node.disk.containsText("qzbound"));

    boolean isRestored = seed % 2 == 0;
    if (isRestored) {
      fixture.replaceDatabase(backupNumber, backup);
    } else if (seed % 4 == 1) {
      fixture.recreateDatabase(fixture.deleteDatabase());
    } else {
      holders.forEach(this::restartNode);
    }
    cluster.network.setFilter((_, _, _) -> true);

    assertThat(fixture.waitForState(orderId, Receipt.State.ERASED).state())
        .isEqualTo(isRestored ? Receipt.State.FAILED : Receipt.State.ERASED);
  }

  @SeededTest
  void orderScansAgainAfterARestoreBetweenItsScanAndItsApply(long seed) {
    startCluster(seed, 3, 1);
    Revision old = fixture.pushRevision("corrected", MATCHING);
    int backupNumber = computeBackupNumber();
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    fixture.pushRevision("corrected", createContent("{}"), old);
    SimulatedNode coordinator = holders.getFirst();
    String orderId =
        submitOrder(
            coordinator,
            new ErasureService.SelectorScope(parseSelector(SELECTOR), 1, seed % 2 == 0));
    cluster.scheduler.runUntil(
        () ->
            holders.stream()
                .skip(1)
                .anyMatch(node -> node.disk.containsText(seed % 4 < 2 ? "Preparing" : "Applying")));
    restartNode(coordinator);

    fixture.replaceDatabase(backupNumber, backup);
    Receipt receipt = fixture.waitForState(orderId, Receipt.State.SAVED);

    assertThat(countPurged(List.of("corrected"))).isOne().isEqualTo(receipt.purgedCount());
    fixture.waitUntilErased(orderId);
  }

  @SeededTest
  void stalledOrderRetainsNoIdThatItHasPurged(long seed) {
    startCluster(seed, 3, 1);
    String id = saveMatches("qzpatient", 1).getFirst();

    String orderId = stallOrderAfterPurge(id);

    assertNoFileContains(id);
    finishStalledOrder(orderId, id);
  }

  @Test
  void stalledOrderRetainsNoIdOfAPurgedDesignDocument() {
    startCluster(1, 3, 1);
    String id = saveMatches("_design/qzpatient", 1).getFirst();

    String orderId = stallOrderAfterPurge(id);

    assertNoFileContains(id);
    finishStalledOrder(orderId, id);
  }

  @Test
  void stalledOrderRetainsNoIdThatWasAlreadyPurged() {
    startCluster(1, 3, 1);
    String id = saveMatches("qzpatient", 1).getFirst();
    fixture.waitUntilErased(
        submitOrder(holders.getFirst(), new ErasureService.IdScope(List.of(id))));

    String orderId = stallOrderAfterPurge(id);

    assertNoFileContains(id);
    finishStalledOrder(orderId, id);
  }

  @Test
  void stalledOrderRetainsNoPurgedIdInItsSelector() {
    startCluster(1, 4, 1);
    String id = "qzvalue";
    fixture.pushRevision(id, createContent("{}"));
    String orderId = submitOrder(blockScansOfNodeWithoutCopy(), createScope(1, Duration.ZERO));
    submitOrder(holders.getFirst(), new ErasureService.IdScope(List.of(id)));
    runForSeconds(60);

    assertThat(countPurged(List.of(id))).isOne();
    assertThat(readReceipt(orderId).state()).isEqualTo(Receipt.State.RUNNING);
    assertNoFileContains(id);
    finishStalledOrder(orderId, id);
  }

  @Test
  void stalledLeavesOnlyOrderRetainsNoPurgedIdInAnEquality() {
    String orderId = stallLeavesOnlyOrder("{\"qzfield\":\"qzvalue\",\"age\":{\"$gt\":1}}");

    assertNoFileContains("qzvalue");
    fixture.pushRevision("match", createContent("{\"qzfield\":\"qzvalue\",\"age\":2}"));
    fixture.pushRevision("otherValue", createContent("{\"qzfield\":\"other\",\"age\":2}"));
    finishStalledOrder(orderId, "qzvalue");
    assertThat(countPurged(List.of("match"))).isOne();
    assertThat(countPurged(List.of("otherValue"))).isZero();
  }

  @Test
  void expectedFailureStalledLeavesOnlyOrderRetainsNoPurgedIdInARange() {
    String orderId = stallLeavesOnlyOrder(RANGE_SELECTOR);

    KnownBugs.expectFailure("P37", () -> assertNoFileContains("qzvalue"));
    finishStalledOrder(orderId, "qzvalue");
  }

  /** Returns an order that still runs a minute after the purge of the id {@code qzvalue}. */
  private String stallLeavesOnlyOrder(String selectorJson) {
    startCluster(1, 4, 1);
    String id = "qzvalue";
    fixture.pushRevision(id, createContent("{}"));
    String orderId =
        submitOrder(
            blockScansOfNodeWithoutCopy(),
            new ErasureService.SelectorScope(parseSelector(selectorJson), 9, true, Duration.ZERO));
    submitOrder(holders.getFirst(), new ErasureService.IdScope(List.of(id)));
    runForSeconds(60);
    assertThat(countPurged(List.of(id))).isOne();
    assertThat(readReceipt(orderId).state()).isEqualTo(Receipt.State.RUNNING);
    return orderId;
  }

  @SeededTest
  void orderWaitsForALeavesOnlyOrderWhoseSelectorNamesItsId(long seed) {
    startCluster(seed, 4, 1);
    String id = "qzvalue";
    fixture.pushRevision(id, createContent("{}"));
    String stalledId =
        submitOrder(
            blockScansOfNodeWithoutCopy(),
            new ErasureService.SelectorScope(
                parseSelector(RANGE_SELECTOR), 1, true, Duration.ZERO));
    String orderId = submitOrder(holders.getFirst(), new ErasureService.IdScope(List.of(id)));

    runForSeconds(60);

    Receipt receipt = readReceipt(orderId);
    assertThat(receipt.state()).isEqualTo(Receipt.State.SAVED);
    assertThat(receipt.owed()).map(Obligation::consumer).containsExactly(stalledId);
    finishStalledOrder(orderId, id);
  }

  private void assertNoFileContains(String id) {
    assertThat(holders).noneMatch(node -> node.disk.containsText(id));
  }

  /** Returns an order that has purged {@code id}, and has waited a minute for another purge. */
  private String stallOrderAfterPurge(String id) {
    String blockedId = "qzblocked";
    DocumentKey key = cluster.getDatabase().computeKey(blockedId.getBytes(UTF_8));
    String keyText =
        new String(
            ByteBuffer.allocate(Long.BYTES).putLong(key.low()).array(),
            StandardCharsets.ISO_8859_1);
    cluster.network.setFilter(
        (_, _, message) ->
            Scenario.getMethodId(message) != PROPOSE_METHOD_ID
                || !new String(message, StandardCharsets.ISO_8859_1).contains(keyText));
    String orderId =
        submitOrder(holders.getFirst(), new ErasureService.IdScope(List.of(id, blockedId)));
    runForSeconds(60);

    assertThat(readReceipt(orderId).state()).isEqualTo(Receipt.State.RUNNING);
    assertThat(countPurged(List.of(id))).isOne();
    return orderId;
  }

  private void finishStalledOrder(String orderId, String purgedId) {
    cluster.network.setFilter((_, _, _) -> true);
    fixture.waitUntilErased(orderId);
    assertNoFileContains(purgedId);
  }

  @SeededTest
  void resumedOrderPurgesByKeyAndLogsTheId(long seed) {
    startCluster(seed, 4, 1);
    List<String> ids = List.of(saveMatches("qzpatient", 1).getFirst(), "_design/search");
    SimulatedNode holder = holders.getFirst();
    Edit design =
        new Edit.Update(
            ids.getLast().getBytes(UTF_8),
            null,
            createContent("{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}"));
    cluster.scheduler.await(
        holder.call(
            () -> holder.getQueries().getDocumentService().edit(cluster.getDatabase(), design)));
    assertThat(cluster.getDatabase().indexes()).hasSize(1);
    runForSeconds(1);
    cluster.scheduler.runUntil(() -> cluster.findDivergence() == null);
    SimulatedNode coordinator =
        cluster.nodes.stream().filter(node -> !holders.contains(node)).findFirst().orElseThrow();
    // The stopped copy's checkpoint retains the purge records.
    holders.getLast().crashProcess();
    cluster.network.setFilter(
        (sourceId, _, message) ->
            sourceId != coordinator.id
                || Scenario.getMethodId(message) != EditProtocol.EDIT.id()
                || new String(message, UTF_8).contains("erasure/"));
    String orderId = submitOrder(coordinator, new ErasureService.IdScope(ids));
    coordinator.crashProcess();
    assertThat(countPurged(ids)).isZero();

    fixture.waitForState(orderId, Receipt.State.SAVED);
    assertThat(cluster.getDatabase().indexes()).isEmpty();
    runForSeconds(15);

    assertThat(countPurged(ids)).isEqualTo(ids.size());
    assertThat(
            cluster.scheduler.await(holder.call(() -> Scenario.getPurgeLog(holder).read(0, 100))))
        .map(purge -> new String(purge.id(), UTF_8))
        .containsAll(ids);
  }

  @Test
  void orderIsErasedUnderAStreamOfOrdersWithItsId() {
    startCluster(1, 3, 1);
    ErasureService.Scope scope = new ErasureService.IdScope(List.of("qzvalue"));
    String orderId = submitOrder(holders.getFirst(), scope);

    for (int count = 0; readReceipt(orderId).state() != Receipt.State.ERASED; count++) {
      assertThat(count).isLessThan(600);
      cluster.scheduler.runFor(Duration.ofMillis(100));
      submitOrder(holders.getFirst(), scope);
    }

    assertNoFileContains("qzvalue");
  }

  @SeededTest
  void orderAboveItsBoundIsFailedWhileItsAuditWaits(long seed) {
    startCluster(seed, 3, 1);
    saveMatches("visit", 2);
    holders.getLast().crashProcess();

    String orderId = submitOrder(holders.getFirst(), createScope(1, Duration.ZERO));
    runForSeconds(20);

    Receipt receipt = readReceipt(orderId);
    assertThat(receipt.state()).isEqualTo(Receipt.State.FAILED);
    assertThat(receipt.erasedAt()).isNull();
    assertThat(receipt.owed()).isNotEmpty();
    assertThat(listOrderIds(Receipt.State.FAILED)).containsExactly(orderId);
    assertThat(listOrderIds(Receipt.State.SAVED)).isEmpty();
  }

  @SeededTest
  void restoreDuringAnOrderPurgesOnlyWhatTheReceiptCounts(long seed) {
    startCluster(seed, 3, 1);
    List<String> ids = saveMatches("visit", 1100);
    int backupNumber = computeBackupNumber();
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    SimulatedNode coordinator = holders.getFirst();
    String orderId = submitOrder(coordinator, createScope(ids.size(), Duration.ZERO));
    SimulatedNode peer = holders.getLast();
    DocumentKey key = cluster.getDatabase().computeKey(ids.getFirst().getBytes(UTF_8));
    ShardStore store = Scenario.getCopy(peer).store();
    long digest = store.getDigest(key);
    cluster.scheduler.runUntil(() -> store.getDigest(key) != digest);
    // The crash interrupts the covers, precedes the saved receipt, or follows it.
    cluster.scheduler.runFor(Duration.ofMillis(seed % 8 * 2));
    restartNode(coordinator);

    fixture.replaceDatabase(backupNumber, backup);
    readReceipt(orderId);
    runForSeconds(40);

    assertThat(readReceipt(orderId).state()).isEqualTo(Receipt.State.ERASED);
    assertThat(readReceipt(orderId).purgedCount())
        .isEqualTo(countPurged(ids))
        .isEqualTo(ids.size());
  }

  @SeededTest
  void orderSearchesTheTargetOfAMove(long seed) {
    startCluster(seed, 3, 1);
    SimulatedNode proposer = holders.getFirst();
    SimulatedNode source = holders.getLast();
    SimulatedNode target = cluster.nodes.getLast();
    startMove(List.of(source.id), target);
    cluster.network.setFilter(
        (sourceId, targetId, message) ->
            sourceId != source.id
                && (targetId == source.id || Scenario.getMethodId(message) != PROPOSE_METHOD_ID));
    proposer.call(
        () ->
            proposer
                .getDocuments()
                .edit(
                    cluster.getDatabase(),
                    new Edit.Update("late".getBytes(UTF_8), null, MATCHING)));
    cluster.scheduler.runFor(Duration.ofMillis(100));
    restartNode(proposer);
    Set<Integer> isolatedIds = Set.of(source.id, target.id);
    cluster.network.setFilter(
        (sourceId, targetId, _) ->
            isolatedIds.contains(sourceId) == isolatedIds.contains(targetId));
    runForSeconds(5);
    assertThat(target.disk.containsText(SELECTOR)).isTrue();
    source.crashProcess();
    cluster
        .metadata
        .submit(new MetadataCommand.ChangeNodes(List.of(), List.of(source.id), true))
        .join();
    fixture.excludedNode = target;

    String orderId = fixture.saveOrder(SELECTOR);
    runForSeconds(5);
    cluster.network.setFilter((_, _, _) -> true);
    target.metadata.setConnected(true);
    fixture.waitUntilErased(orderId);

    assertThat(fixture.readDocument("late").leaves()).isEmpty();
    assertThat(target.disk.containsText(SELECTOR)).isFalse();
  }

  @SeededTest
  void auditUnderStaleMetadataDoesNotCoverTheTargetOfACancelledMove(long seed) {
    startCluster(seed, 3, 4);
    List<String> ids = saveMatches("visit", 20);
    SimulatedNode coordinator = holders.getFirst();
    SimulatedNode target = cluster.nodes.getLast();
    coordinator.metadata.setConnected(false);
    startMove(List.of(), target);
    assertThat(target.disk.containsText(SELECTOR)).isTrue();
    target.crashProcess();
    cluster
        .metadata
        .submit(new MetadataCommand.ChangeNodes(List.of(), List.of(target.id), false))
        .join();
    String orderId = submitOrder(coordinator, new ErasureService.IdScope(ids));
    runForSeconds(20);

    cluster.network.holdMessagesUnless(
        (_, _, message) -> Scenario.getMethodId(message) != AUDIT_METHOD_ID);
    cluster.scheduler.runUntil(cluster.network::hasHeldMessages);
    coordinator.metadata.setConnected(true);
    cluster.network.releaseHeldMessages();
    runForSeconds(20);

    assertThat(readReceipt(orderId).state()).isEqualTo(Receipt.State.SAVED);
    assertThat(readReceipt(orderId).owed())
        .filteredOn(owed -> owed.task() != Obligation.Task.WITNESS_PURGES)
        .map(Obligation::node)
        .containsExactly(target.id);
  }

  @SeededTest
  void orderIsErasedWhileARunningSelectorOrderNamesItsId(long seed) {
    startCluster(seed, 4, 1);
    String runningId = submitOrder(blockScansOfNodeWithoutCopy(), createScope(1, Duration.ZERO));

    fixture.waitUntilErased(
        submitOrder(holders.getFirst(), new ErasureService.IdScope(List.of("qzvalue"))));

    assertThat(readReceipt(runningId).state()).isEqualTo(Receipt.State.RUNNING);
    assertNoFileContains("qzvalue");
  }

  @Test
  void concurrentOrdersOnManyFieldsAreErased() {
    startCluster(1, 3, 1);
    List<ErasureService.Scope> scopes =
        IntStream.range(0, 6)
            .mapToObj(
                order ->
                    IntStream.range(0, 200)
                        .mapToObj(field -> "\"f%d_%d\":1".formatted(order, field))
                        .collect(Collectors.joining(",", "{", "}")))
            .<ErasureService.Scope>map(
                json -> new ErasureService.SelectorScope(parseSelector(json)))
            .toList();

    List<Receipt> receipts =
        callNode(
            holders.getFirst(),
            service ->
                Futures.collectAll(
                    scopes.stream()
                        .map(
                            scope ->
                                service.submitOrder(
                                    cluster.getDatabase(), scope, "case 18", "admin"))
                        .toList()));
    runForSeconds(90);

    assertThat(receipts)
        .map(receipt -> readReceipt(receipt.id()))
        .allMatch(receipt -> receipt.state() == Receipt.State.ERASED);
  }

  @Test
  void selectorWhoseEntryExceedsADocumentIsRefused() {
    startCluster(1, 3, 1);
    Selector selector =
        parseSelector(
            "{\"qzfield\":{\"$nin\":" + IntStream.range(0, 700_000).boxed().toList() + "}}");

    assertThatThrownBy(
            () -> submitOrder(holders.getFirst(), new ErasureService.SelectorScope(selector)))
        .hasMessageContaining("leaves_only");
  }

  @SeededTest
  void orderWaitsForAStoppedHolderOfTheFormerDatabase(long seed) {
    startCluster(seed, 4, 1);
    saveMatches("visit", 1);
    runForSeconds(1);
    SimulatedNode stopped = holders.getLast();
    stopped.crashProcess();
    for (int index = 0; cluster.getDatabase().assignsCopiesTo(stopped.id); index++) {
      assertThat(index).isLessThan(20);
      DatabaseInfo deleted = fixture.deleteDatabase();
      cluster.metadata.createDatabase("other" + index, 1);
      fixture.recreateDatabase(deleted);
    }

    String orderId =
        submitOrder(holders.getFirst(), new ErasureService.IdScope(saveMatches("visit", 1)));
    runForSeconds(30);

    assertThat(stopped.disk.containsText(SELECTOR)).isTrue();
    assertThat(readReceipt(orderId).owed()).map(Obligation::node).containsOnly(stopped.id);
    stopped.start();
    fixture.waitUntilErased(orderId);
    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText(SELECTOR));
  }

  @SeededTest
  void onlyAnOrderOfADesignDocumentWaitsForANodeWithoutACopy(long seed) {
    // The other two nodes without a copy are a majority of the witnesses.
    startCluster(seed, 6, 1);
    SimulatedNode stopped =
        cluster.nodes.stream().filter(node -> !holders.contains(node)).findFirst().orElseThrow();
    stopped.crashProcess();

    String orderId =
        submitOrder(
            holders.getFirst(), new ErasureService.IdScope(saveMatches("_design/qzpatient", 1)));
    fixture.waitUntilErased(
        submitOrder(holders.getFirst(), new ErasureService.IdScope(saveMatches("visit", 1))));
    if (seed % 2 == 0) {
      restartNode(holders.getFirst());
      fixture.getErasures(holders.getLast());
    }
    runForSeconds(40);

    assertThat(readReceipt(orderId).owed()).map(Obligation::node).containsExactly(stopped.id);
    stopped.start();
    fixture.waitUntilErased(orderId);
  }

  @SeededTest
  void orderRemovesAnIndexThatItsNodeDidNotKnow(long seed) {
    startCluster(seed, 3, 1);
    SimulatedNode coordinator = holders.getFirst();
    SimulatedNode writer = holders.getLast();
    coordinator.metadata.setConnected(false);
    Edit design =
        fixture.createExternalEdit(
            "_design/search", createContent("{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}"));
    cluster.scheduler.await(
        writer.call(
            () -> writer.getQueries().getDocumentService().edit(cluster.getDatabase(), design)));
    assertThat(cluster.getDatabase().indexes()).hasSize(1);
    // Only the index has the term in lower case.
    for (int index = 0; !writer.disk.containsText("qzterm"); index++) {
      assertThat(index).isLessThan(5000);
      fixture.pushRevision("indexed" + index, createContent("{\"text\":\"QZTERM\"}"));
    }
    String orderId =
        submitOrder(coordinator, new ErasureService.IdScope(List.of("_design/search")));
    fixture.waitForState(orderId, Receipt.State.SAVED);
    assertThat(cluster.getDatabase().indexes()).isEmpty();

    coordinator.metadata.setConnected(true);
    fixture.waitUntilErased(orderId);

    assertThat(cluster.getDatabase().indexes()).isEmpty();
    assertNoFileContains("_design/search");
    assertNoFileContains("qzterm");
  }

  @SeededTest
  void deletedDatabaseIsUntrackedWithoutAnOrder(long seed) {
    startCluster(seed, 3, 1);
    fixture.deleteDatabase();
    assertThat(RestoreRules.listDroppedDatabases(cluster.metadata.getCurrent())).hasSize(1);

    holders.forEach(fixture::getErasures);
    runForSeconds(70);

    assertThat(RestoreRules.listDroppedDatabases(cluster.metadata.getCurrent())).isEmpty();
  }

  @Test
  void dryRunCountsADocumentThatIsUpdatedDuringItsScanOnce() {
    startCluster(1, 3, 1);
    List<String> ids = saveMatches("visit", 3500);
    cluster.network.setLatency(Duration.ofMillis(5));
    SimulatedNode node = holders.getFirst();

    CompletableFuture<ErasureService.DryRun> dryRun =
        node.call(
            () ->
                fixture
                    .getErasures(node)
                    .previewOrder(cluster.getDatabase(), createScope(1, Duration.ZERO)));
    for (int index = 1100; !dryRun.isDone(); index++) {
      fixture.pushRevision(ids.get(index), MATCHING);
    }

    assertThat(dryRun.join().matchedCount()).isEqualTo(ids.size());
  }

  private void startCluster(long seed, int nodeCount, int shardCount) {
    Scheduler scheduler = new Scheduler(seed);
    ClusterConfig base = ClusterConfig.createSingleShard(scheduler.createRandom());
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(
                nodeCount, 1, 1, shardCount, base.revsLimit(), base.routing(), base.worker()),
            null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    fixture = new SuppressionFixture(cluster);
    holders =
        cluster.getDatabase().placement().getFirst().stream().map(cluster.nodes::get).toList();
  }

  private SimulatedNode blockScansOfNodeWithoutCopy() {
    SimulatedNode blocked =
        cluster.nodes.stream().filter(node -> !holders.contains(node)).findFirst().orElseThrow();
    cluster.network.setFilter(
        (sourceId, _, message) ->
            sourceId != blocked.id
                || !Set.of(POLL_ORDER_METHOD_ID, RuleScanProtocol.SCAN_AFTER_BARRIER.method().id())
                    .contains(Scenario.getMethodId(message)));
    return blocked;
  }

  /** Adds {@code target}, which pre-copies, and cannot report that for a cut-over. */
  private void startMove(List<Integer> removedNodeIds, SimulatedNode target) {
    cluster.network.holdMessagesUnless((_, targetId, _) -> targetId != target.id);
    cluster
        .metadata
        .submit(
            new MetadataCommand.ChangeNodes(
                List.of(new NodeInfo(target.id, "", "target", 1, false)), removedNodeIds, false))
        .join();
    cluster.scheduler.runUntil(() -> target.metadata.getCurrent().nodes().containsKey(target.id));
    target.metadata.setConnected(false);
    cluster.network.releaseHeldMessages();
    runForSeconds(5);
    assertThat(cluster.getDatabase().generations()).containsOnly(0);
  }

  private List<String> saveMatches(String idPrefix, int count) {
    List<String> ids = IntStream.range(0, count).mapToObj(index -> idPrefix + index).toList();
    ids.forEach(id -> assertThat(fixture.pushRevision(id, MATCHING)).isNotNull());
    return ids;
  }

  private long countPurged(List<String> ids) {
    return ids.stream().filter(id -> fixture.readDocument(id).leaves().isEmpty()).count();
  }

  private int computeBackupNumber() {
    return fixture.callBackups(backups -> backups.computeBackupNumber(cluster.getDatabase()));
  }

  private static Selector parseSelector(String json) {
    return Selector.parseExact(json.getBytes(UTF_8));
  }

  private static ErasureService.Scope createScope(long maxMatchCount, Duration countTimeout) {
    return new ErasureService.SelectorScope(
        parseSelector(SELECTOR), maxMatchCount, false, countTimeout);
  }

  private String submitOrder(SimulatedNode node, ErasureService.Scope scope) {
    return callNode(
            node, service -> service.submitOrder(cluster.getDatabase(), scope, "case 18", "admin"))
        .id();
  }

  private <T> T callNode(
      SimulatedNode node, Function<ErasureService, CompletableFuture<T>> request) {
    CompletableFuture<T> result = node.call(() -> request.apply(fixture.getErasures(node)));
    cluster.scheduler.runUntil(result::isDone);
    return result.join();
  }

  private Receipt readReceipt(String orderId) {
    return fixture.callAnyNode(
        node -> fixture.getErasures(node).readReceipt(cluster.getDatabase(), orderId));
  }

  private List<String> listOrderIds(Receipt.State state) {
    ReceiptFilter filter = new ReceiptFilter(null, Set.of(state));
    return fixture
        .callAnyNode(
            node -> fixture.getErasures(node).listReceipts(cluster.getDatabase(), null, filter, 10))
        .stream()
        .map(Receipt::id)
        .toList();
  }

  private void restartNode(SimulatedNode node) {
    node.crashProcess();
    node.start();
    runForSeconds(1);
  }

  private void runForSeconds(int seconds) {
    cluster.scheduler.runFor(Duration.ofSeconds(seconds));
  }
}
