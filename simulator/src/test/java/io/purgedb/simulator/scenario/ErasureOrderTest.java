package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.Move;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.coordinator.attachment.AttachmentUpload;
import io.purgedb.coordinator.document.DeferredChunks;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Obligation;
import io.purgedb.erasure.Obligation.Task;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.Receipt.State;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.erasure.UnerasedDisk;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import io.purgedb.replication.Replication;
import io.purgedb.replication.copy.ChunkTable;
import io.purgedb.replication.quorum.RestoreInput;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Erasure orders under faults. The markers occur in ids, in bodies and terms, and in a selector.
 */
class ErasureOrderTest {
  private static final String ID_MARKER = "qzpatient";
  private static final String BODY_MARKER = "qzasthma";
  private static final String SELECTOR_MARKER = "qzselector";
  private static final String BODY = "{\"notes\":\"" + BODY_MARKER + "\"}";

  private ErasureFixture fixture;
  private List<String> ids;
  private String orderId;

  @SeededTest
  void cutOffNodeKeepsTheOrderSavedAndIsNamed(long seed) {
    startCluster(seed);
    fixture.network.isolate(2);
    submitOrder(
        new ErasureService.IdScope(
            Stream.concat(ids.stream(), Stream.of(ID_MARKER + "-absent")).toList()));
    waitForState(State.SAVED);
    fixture.runForSeconds(60);
    Receipt receipt = readReceipt();
    assertThat(receipt.state()).isEqualTo(State.SAVED);
    assertThat(List.of(receipt.targetCount(), receipt.matchedCount(), receipt.purgedCount()))
        .containsExactly(41L, 40L, 41L);
    assertThat(receipt.owed()).contains(new Obligation(2, Task.RESPOND, null, receipt.shards()));
    assertThat(receipt.owed())
        .anyMatch(
            each -> each.task() == Task.AWAIT_CONSUMER && each.consumer().startsWith("peer/"));
    assertThat(fixture.findNodesWithMarker(BODY_MARKER)).containsExactly(2);

    fixture.network.heal();
    assertErased();
  }

  @SeededTest
  void unfinishedRestoreKeepsTheOrderSaved(long seed) {
    startCluster(seed);
    DatabaseInfo database = fixture.getDatabase();
    MetadataService metadata = fixture.cluster.metadata;
    beginRestore(database);
    submitOrder(new ErasureService.IdScope(ids));
    fixture.runForSeconds(60);
    Receipt receipt = readReceipt();
    assertThat(receipt.state()).isEqualTo(State.SAVED);
    assertThat(receipt.owed())
        .contains(new Obligation(0, Task.FINISH_RESTORE, null, receipt.shards()));

    metadata.submit(new MetadataCommand.DeleteDatabase("_restore/" + database.name())).join();
    assertErased();
  }

  @SeededTest
  void orderWaitsUntilEveryNodeHasErasedAnAbortedRestore(long seed) {
    startCluster(seed);
    DatabaseInfo database = fixture.getDatabase();
    MetadataService metadata = fixture.cluster.metadata;
    DatabaseInfo staging = beginRestore(database);
    List<Replication> workers =
        fixture.getNode(0).getWorkers().stream().map(Worker::getReplication).toList();
    DocumentCoordinator coordinator = new DocumentCoordinator(workers, WriteRouting.LOCAL_COPY);
    byte[] id = ids.getFirst().getBytes(UTF_8);
    Document document =
        fixture.callNode(0, () -> fixture.getNode(0).getDocuments().read(database, id, true));
    fixture.callNode(
        0,
        () ->
            coordinator.runOnWorker(
                staging.getShard(document.key()),
                (worker, replicaSet) ->
                    worker
                        .getRestoreProtocol()
                        .mergeStates(
                            replicaSet,
                            List.of(new RestoreInput(document, null, false)),
                            RestoreProtocol.Mode.STORE_ALL)));
    fixture.runForSeconds(5);
    fixture.getNode(2).metadata.setConnected(false);
    RestoreRules.discardStagingDatabase(metadata, staging).join();
    submitOrder(new ErasureService.IdScope(ids));
    fixture.runForSeconds(60);
    assertThat(fixture.findNodesWithMarker(BODY_MARKER)).containsExactly(2);
    Receipt receipt = readReceipt();
    assertThat(receipt.owed())
        .containsExactly(new Obligation(2, Task.ERASE_FORMER_COPY, null, receipt.shards()));
    fixture.getNode(2).metadata.setConnected(true);
    assertErased();
    assertThat(metadata.getCurrent().properties().keySet())
        .filteredOn(name -> !name.equals(ClusterMetadata.FEATURE_LEVEL_PROPERTY))
        .allMatch(name -> name.startsWith("_store/"));
  }

  @SeededTest
  void selectorOrderSurvivesTheLossOfItsCoordinator(long seed) {
    startCluster(seed);
    Revision revision = fixture.readDocument(ids.getFirst()).getWinner().revision();
    fixture.saveEdit(
        1,
        new Edit.Update(
            ids.getFirst().getBytes(UTF_8),
            revision,
            new Content(true, BODY.getBytes(UTF_8), new byte[0])));
    boolean isLeavesOnly = seed % 2 == 0;
    // The request of a leaves_only order stores a pattern as text, and hashes an equality.
    boolean hasPattern = seed % 4 == 0;
    String selector =
        hasPattern
            ? "{\"notes\":{\"$regex\":\"%s|%s\"}}".formatted(BODY_MARKER, SELECTOR_MARKER)
            : "{\"notes\":{\"$in\":[\"%s\",\"%s\"]}}".formatted(BODY_MARKER, SELECTOR_MARKER);
    ErasureService.Scope scope =
        new ErasureService.SelectorScope(
            Selector.parseExact(selector.getBytes(UTF_8)), ids.size(), isLeavesOnly);
    ErasureService.DryRun dryRun =
        fixture.callErasures(0, service -> service.previewOrder(fixture.getDatabase(), scope));
    assertThat(dryRun.sampleIds()).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(fixture.findNodesWithMarker(SELECTOR_MARKER)).isEmpty();

    submitOrder(scope);
    assertThat(fixture.findNodesWithMarker(SELECTOR_MARKER))
        .hasSizeBetween(hasPattern ? 2 : 0, hasPattern ? 3 : 0);
    fixture.scheduler.runFor(Duration.ofMillis(fixture.scheduler.createRandom().nextInt(30)));
    fixture.getNode(0).crashProcess();
    assertThat(waitForState(State.SAVED).purgedCount()).isEqualTo(ids.size());
    fixture.restartNode(0);
    assertErased();
  }

  @SeededTest
  void selectorOrderErasesSupersededRevisionsAndKeepsTheirDocuments(long seed) {
    fixture = new ErasureFixture(seed, 3);
    byte[] scan = (BODY_MARKER + " ").repeat(100).getBytes(UTF_8);
    Attachment attachment =
        new Attachment("scan", "a/b", 0, "", false, -1, new Attachment.Inline(scan));
    Content matching =
        new Content(false, BODY.getBytes(UTF_8), Attachment.encodeAll(List.of(attachment)));
    ids = IntStream.range(0, 20).mapToObj(index -> "superseded" + index).toList();
    ids.forEach(id -> replaceContent(id, matching));
    // These keep most index segments and log segments too live for a merge or a compaction.
    fixture.saveDocuments("retained", 200, "{\"notes\":\"healthy\"}");
    fixture.runForSeconds(5);
    Content corrected = new Content(false, "{}".getBytes(UTF_8), new byte[0]);
    ids.forEach(id -> replaceContent(id, id.endsWith("0") ? Content.TOMBSTONE : corrected));
    fixture.runForSeconds(5);
    assertThat(fixture.findNodesWithMarker(BODY_MARKER)).containsExactly(0, 1, 2);

    submitOrder(new ErasureService.SelectorScope(Selector.parseExact(BODY.getBytes(UTF_8))));

    assertThat(waitForState(State.ERASED).targetCount()).isZero();
    assertThat(fixture.findNodesWithMarker(BODY_MARKER)).isEmpty();
    assertThat(ids).allMatch(id -> fixture.readDocument(id).leaves().size() == 1);
  }

  @SeededTest
  void selectorOrderKeepsTheChunksOfARunningUpload(long seed) {
    startCluster(seed);
    SimulatedNode node = fixture.getNode(1);
    Document owner = fixture.readDocument("uploaded");
    Attachment declared = new Attachment("scan", "a/b", 0, "", false, -1, new Attachment.Stub());
    AttachmentUpload upload =
        node.getAttachments()
            .startUpload(fixture.getDatabase(), owner, new DeferredChunks(null), declared);
    Attachment stored =
        fixture.callNode(
            1, () -> upload.appendChunk(new byte[200]).thenCompose(_ -> upload.finishUpload()));
    assertThat(stored.location()).isInstanceOf(Attachment.Chunked.class);

    submitOrder(new ErasureService.SelectorScope(Selector.parseExact(BODY.getBytes(UTF_8))));
    fixture.runForSeconds(30);
    replaceContent("uploaded", Content.TOMBSTONE.withAttachments(List.of(stored)));

    assertErased();
    Document uploaded = fixture.readDocument("uploaded");
    assertThat(uploaded.leaves()).hasSize(1);
    assertThat(fixture.cluster.getCopies())
        .filteredOn(copy -> copy.getShard().equals(fixture.getDatabase().getShard(owner.key())))
        .hasSize(3)
        .noneMatch(copy -> ChunkTable.lacksChunk(copy.store(), uploaded));
  }

  @SeededTest
  void onlyTheReceiptOfADesignDocumentNamesACleanlyRemovedNode(long seed) {
    startCluster(seed);
    fixture.moveCopies(2, 3);
    fixture.cluster.metadata.submit(new MetadataCommand.ConfirmErasure(2)).join();
    fixture.cluster.metadata.submit(new MetadataCommand.SetVoters(0, List.of(0, 1, 3))).join();
    submitOrder(new ErasureService.IdScope(ids));
    assertThat(waitForState(State.ERASED).unerasedDisks()).isEmpty();

    submitOrder(new ErasureService.IdScope(List.of("_design/search")));

    assertThat(waitForState(State.ERASED).unerasedDisks())
        .map(disk -> disk.node())
        .containsExactly(2);
  }

  @SeededTest
  void repeatedOrderForADesignDocumentIsNotSavedFromTheCache(long seed) {
    assertOrderForADesignDocumentAwaitsItsFence(seed, () -> {});
  }

  @SeededTest
  void resumedOrderForADesignDocumentIsNotSavedFromTheCache(long seed) {
    // Only this process has the id, so the order resumes by its key.
    assertOrderForADesignDocumentAwaitsItsFence(
        seed,
        () -> {
          fixture.getNode(0).crashProcess();
          fixture.restartNode(0);
        });
  }

  private void assertOrderForADesignDocumentAwaitsItsFence(long seed, Runnable afterSubmission) {
    startCluster(seed);
    submitOrder(new ErasureService.IdScope(ids));
    waitForState(State.SAVED);
    // As after an attempt whose removal of the definitions some nodes have not confirmed.
    fixture.purgeDocuments(0, List.of("_design/search"));
    fixture.cluster.nodes.forEach(node -> node.metadata.setRefusesCommands(true));

    submitOrder(new ErasureService.IdScope(List.of("_design/search")));
    afterSubmission.run();
    fixture.runForSeconds(30);

    assertThat(readReceipt().state()).isEqualTo(State.RUNNING);
    fixture.cluster.nodes.forEach(node -> node.metadata.setRefusesCommands(false));
    waitForState(State.ERASED);
  }

  @SeededTest
  void delayedCoordinatorSparesDocumentsThatWereCreatedAnew(long seed) {
    startCluster(seed);
    submitOrder(new ErasureService.IdScope(ids));
    fixture.scheduler.runFor(Duration.ofMillis(fixture.scheduler.createRandom().nextInt(4)));
    fixture.getNode(0).getProcess().pause();
    waitForState(State.SAVED);
    fixture.callErasures(
        1, service -> service.releaseOrder(fixture.getDatabase(), orderId, "admin"));
    ids.forEach(id -> fixture.saveDocument(id, "{}"));
    fixture.getNode(0).getProcess().resume();
    waitForState(State.ERASED);
    assertThat(fixture.findNodesWithMarker(BODY_MARKER)).isEmpty();
    fixture.runForSeconds(30);
    assertThat(ids).allMatch(id -> fixture.readDocument(id).leaves().size() == 1);
  }

  @SeededTest
  void repeatedPurgeOfATargetSparesTheNextEpoch(long seed) {
    fixture = new ErasureFixture(seed, 1);
    Edit purge = new Edit.PurgeAll(ID_MARKER.getBytes(UTF_8), 0);
    fixture.saveDocument(ID_MARKER, BODY);
    assertThat(fixture.saveEdit(0, purge).revisions()).hasSize(1);
    List<Revision> recreated = fixture.saveDocument(ID_MARKER, BODY).revisions();
    assertThat(fixture.saveEdit(2, purge)).isEqualTo(new EditResult(List.of(), recreated));
  }

  @SeededTest
  void orderCompletesAfterTheCopiesShedForwardedReads(long seed) {
    startCluster(seed);
    SimulatedNode nodeWithoutCopies = fixture.getNode(3);
    ErasureService.Scope scope = new ErasureService.IdScope(ids);
    orderId =
        fixture
            .callErasures(
                nodeWithoutCopies.id,
                service -> service.submitOrder(fixture.getDatabase(), scope, "case 17", "admin"))
            .id();
    List<SimulatedEventLoop> loops = listHolderLoops();
    for (SimulatedEventLoop loop : loops) {
      loop.setTaskCost(Duration.ofMillis(2));
      IntStream.range(0, 10_000).forEach(_ -> loop.execute(WorkClass.WRITE, () -> {}));
    }
    fixture.runForSeconds(10);
    assertThat(loops).allMatch(loop -> loop.isOverloaded(WorkClass.WRITE));
    fixture.runForSeconds(20);

    loops.forEach(loop -> loop.setTaskCost(Duration.ZERO));
    assertErased();
  }

  @SeededTest
  void orderIsAcceptedWhileTheCopiesShedWrites(long seed) {
    startCluster(seed);
    List<SimulatedEventLoop> loops = listHolderLoops();
    for (SimulatedEventLoop loop : loops) {
      loop.setTaskCost(Duration.ofMillis(1));
      IntStream.range(0, 1100).forEach(_ -> repeatEmptyWriteTask(loop));
    }
    fixture.runForSeconds(5);
    assertThat(loops).allMatch(loop -> loop.isOverloaded(WorkClass.WRITE));

    ErasureService service = fixture.callErasures(3, CompletableFuture::completedFuture);
    CompletableFuture<Receipt> submission =
        CompletableFuture.completedFuture(new ErasureService.IdScope(ids))
            .thenComposeAsync(
                scope -> service.submitOrder(fixture.getDatabase(), scope, "case 17", "admin"),
                task ->
                    fixture
                        .getNode(3)
                        .getWorkers()
                        .getFirst()
                        .getLoop()
                        .execute(WorkClass.WRITE, task));
    fixture.scheduler.runUntil(submission::isDone);

    assertThat(submission.join().targetCount()).isEqualTo(ids.size());
  }

  @SeededTest
  void orderSurvivesAPowerLossOfAllNodes(long seed) {
    startCluster(seed);
    submitOrder(new ErasureService.IdScope(ids));
    fixture.scheduler.runFor(Duration.ofMillis(1L << fixture.scheduler.createRandom().nextInt(11)));
    fixture.cluster.nodes.forEach(SimulatedNode::cutPower);
    fixture.cluster.nodes.forEach(node -> fixture.restartNode(node.id));
    assertErased();
  }

  @SeededTest
  void blockingConsumerIsNamedUntilItExpires(long seed) {
    startCluster(seed);
    fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), "warehouse"));
    submitOrder(new ErasureService.IdScope(ids));
    fixture.runForSeconds(60);
    assertThat(readReceipt().owed())
        .hasSize(3)
        .allMatch(
            each ->
                each.task() == Task.AWAIT_CONSUMER && each.consumer().equals("external/warehouse"));
    assertThat(fixture.findNodesWithMarker(BODY_MARKER)).isEmpty();
    assertThat(fixture.findNodesWithMarker(ID_MARKER)).containsExactly(0, 1, 2);

    IntStream.range(0, 3)
        .forEach(nodeId -> fixture.expireCheckpoints(nodeId, "external/warehouse"));
    assertErased();
  }

  @SeededTest
  void orderWaitsForTheFormerHolderOfAMovedCopy(long seed) {
    startCluster(seed);
    fixture.replaceNode(2);
    fixture.scheduler.runUntil(
        () -> fixture.getDatabase().moves().values().stream().anyMatch(Move::isCutOver));
    fixture.getNode(2).crashProcess();
    submitOrder(new ErasureService.IdScope(ids));
    fixture.runForSeconds(60);
    assertThat(readReceipt().owed())
        .anyMatch(each -> each.node() == 2 && each.task() == Task.RESPOND);
    fixture.restartNode(2);
    assertErased();
    assertThat(readReceipt().unerasedDisks()).isEmpty();
  }

  @SeededTest
  void selectorThatExceedsItsCostLimitFailsAndIsErased(long seed) {
    fixture = new ErasureFixture(seed, 3);
    fixture.saveDocument("long", "{\"notes\":\"" + "a".repeat(60_000) + "\"}");
    String selector = "{\"notes\":{\"$regex\":\"" + SELECTOR_MARKER + "b{900}c{900}\"}}";
    submitOrder(createBackgroundScope(selector, 1));
    Receipt receipt = waitForReceipt(current -> current.erasedAt() != null);
    assertThat(fixture.findNodesWithMarker(SELECTOR_MARKER)).isEmpty();
    assertThat(receipt.state()).isEqualTo(State.FAILED);
    assertThat(receipt.error()).contains("cost limit");
    assertThat(receipt.owed()).isEmpty();
  }

  @SeededTest
  void backgroundCountPurgesNothingAboveTheBound(long seed) {
    startCluster(seed);
    submitOrder(createBackgroundScope(BODY, ids.size() - 1));
    Receipt receipt = waitForState(State.FAILED);
    assertThat(receipt.error()).contains("max_matches");
    assertThat(receipt.purgedCount()).isZero();
    assertThat(ids).allMatch(id -> fixture.readDocument(id).leaves().size() == 1);

    submitOrder(createBackgroundScope(BODY, ids.size()));
    assertThat(waitForState(State.ERASED).purgedCount()).isEqualTo(ids.size());
  }

  @SeededTest
  void receiptNamesANodeThatWasRemovedAsLost(long seed) {
    startCluster(seed);
    fixture.getNode(2).crashProcess();
    fixture
        .cluster
        .metadata
        .submit(
            new MetadataCommand.ChangeNodes(
                List.of(new NodeInfo(3, "", "node3", 1, false)), List.of(2), true))
        .join();
    fixture.runForSeconds(30);
    submitOrder(new ErasureService.IdScope(ids));
    assertThat(waitForState(State.ERASED).unerasedDisks())
        .containsExactly(new UnerasedDisk(2, UnerasedDisk.Cause.REMOVED_AS_LOST));
    assertThat(fixture.findNodesWithMarker(BODY_MARKER)).containsExactly(2);
  }

  @SeededTest
  void receiptNamesANodeThatReturnedOnAnEmptyOrOlderDirectory(long seed) {
    startCluster(seed);
    SimulatedNode node = fixture.getNode(2);
    SimulatedFileSystem.Snapshot olderDirectory = node.disk.createSnapshot();
    fixture.saveDocument("later", "{}");
    fixture.runForSeconds(2);
    if (seed / 2 % 2 == 0) {
      node.cutPower();
    }
    if (seed % 2 == 0) {
      node.unmountDirectory();
    } else {
      node.mountOtherDirectory(olderDirectory);
    }
    fixture.restartNode(2);
    fixture.waitForEqualCopies();
    // A reboot neither clears the record nor counts as a replacement.
    List.of(1, 2).forEach(nodeId -> fixture.getNode(nodeId).cutPower());
    List.of(1, 2).forEach(fixture::restartNode);

    submitOrder(new ErasureService.IdScope(ids));

    assertThat(waitForState(State.ERASED).unerasedDisks())
        .containsExactly(new UnerasedDisk(2, UnerasedDisk.Cause.DIRECTORY_REPLACED));
  }

  @SeededTest
  void receiptNamesANodeWhoseFileSystemKeepsOverwrittenData(long seed) {
    startCluster(seed);
    fixture.getNode(2).crashProcess();
    fixture.getNode(2).disk.setOverwriteLimitation("btrfs writes changed data to new blocks");
    fixture.getNode(2).start();
    fixture.runForSeconds(5);
    submitOrder(new ErasureService.IdScope(ids));
    assertThat(waitForState(State.ERASED).unerasedDisks())
        .containsExactly(new UnerasedDisk(2, UnerasedDisk.Cause.OVERWRITE_INEFFECTIVE));
  }

  private static ErasureService.Scope createBackgroundScope(String selector, long maxMatchCount) {
    return new ErasureService.SelectorScope(
        Selector.parseExact(selector.getBytes(UTF_8)), maxMatchCount, true, Duration.ZERO);
  }

  private List<SimulatedEventLoop> listHolderLoops() {
    return fixture.cluster.nodes.subList(0, 3).stream()
        .flatMap(node -> node.getWorkers().stream())
        .map(worker -> (SimulatedEventLoop) worker.getReplication().getContext().loop())
        .toList();
  }

  private static void repeatEmptyWriteTask(SimulatedEventLoop loop) {
    loop.execute(WorkClass.WRITE, () -> repeatEmptyWriteTask(loop));
  }

  private void startCluster(long seed) {
    fixture = new ErasureFixture(seed, 3);
    ids = fixture.saveDocuments(ID_MARKER, 40, BODY);
    fixture.saveDocument("retained", "{\"notes\":\"healthy\"}");
    fixture.runForSeconds(5);
    assertThat(fixture.findNodesWithMarker(BODY_MARKER)).containsExactly(0, 1, 2);
  }

  private void replaceContent(String id, Content content) {
    Leaf winner = fixture.readDocument(id).getWinner();
    Edit update =
        new Edit.Update(id.getBytes(UTF_8), winner == null ? null : winner.revision(), content);
    fixture.callNode(
        1, () -> fixture.getNode(1).getClientDocuments().edit(fixture.getDatabase(), update));
  }

  private void submitOrder(ErasureService.Scope scope) {
    orderId =
        fixture
            .callErasures(
                0, service -> service.submitOrder(fixture.getDatabase(), scope, "case 17", "admin"))
            .id();
  }

  private Receipt readReceipt() {
    return fixture.callErasures(1, service -> service.readReceipt(fixture.getDatabase(), orderId));
  }

  private Receipt waitForState(State state) {
    return waitForReceipt(receipt -> receipt.state() == state);
  }

  private Receipt waitForReceipt(Predicate<Receipt> condition) {
    Receipt receipt = readReceipt();
    for (int pollCount = 0; !condition.test(receipt) && pollCount < 6000; pollCount++) {
      fixture.scheduler.runFor(Duration.ofMillis(20));
      receipt = readReceipt();
    }
    assertThat(receipt).matches(condition);
    return receipt;
  }

  /** Searches the files as soon as the receipt says erased. */
  private void assertErased() {
    Receipt receipt = waitForState(State.ERASED);
    for (String marker : List.of(ID_MARKER, BODY_MARKER, SELECTOR_MARKER)) {
      assertThat(fixture.findNodesWithMarker(marker)).as("nodes with %s", marker).isEmpty();
    }
    assertThat(receipt.owed()).isEmpty();
    assertThat(ids).allMatch(id -> fixture.readDocument(id).leaves().isEmpty());
    assertThat(fixture.readDocument("retained").leaves()).hasSize(1);
    List<Receipt> listed =
        fixture.callErasures(
            1,
            service -> service.listReceipts(fixture.getDatabase(), null, ReceiptFilter.NONE, 10));
    assertThat(listed).containsExactly(receipt);
  }

  /** Returns the staging database. */
  private DatabaseInfo beginRestore(DatabaseInfo database) {
    return fixture.cluster.metadata.beginRestore(database, RestorePhase.RECEIVING_DOCUMENTS);
  }
}
