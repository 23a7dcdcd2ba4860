package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.backup.BackupService;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import io.purgedb.selector.Selector;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.check.ErasedContentDoesNotReturn;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Blocking requests through random nodes, which may crash. Every read is checked against I18. */
final class SuppressionFixture {
  final SimulatedCluster cluster;
  final RandomGenerator random;
  final RestoreFixture restores;

  /**
   * Includes the submissions that got a 5xx status, each of which may run as another order at any
   * time.
   */
  int submissionCount;

  /** The node that gets no requests, or null. */
  SimulatedNode excludedNode;

  final OrderSteps steps = new OrderSteps();
  private final ErasedContentDoesNotReturn checker = new ErasedContentDoesNotReturn();
  final IdentityHashMap<QueryService, ErasureService> erasureServices = new IdentityHashMap<>();

  private final Map<String, ErasedContentDoesNotReturn.Order> ordersById = new HashMap<>();

  SuppressionFixture(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.scheduler.createRandom();
    restores = new RestoreFixture(this);
  }

  static Content createContent(String body) {
    return new Content(false, body.getBytes(UTF_8), new byte[0]);
  }

  DocumentCoordinator createCoordinator(SimulatedNode node) {
    return new DocumentCoordinator(
        node.getWorkers().stream().map(Worker::getReplication).toList(), cluster.config.routing());
  }

  /** Returns a {@code new_edits=false} write of a new child of {@code ancestors}. */
  Edit.Replicate createExternalEdit(String id, Content content, Revision... ancestors) {
    List<Revision> path = new ArrayList<>(List.of(ancestors));
    int generation = path.isEmpty() ? 1 : path.getFirst().generation() + 1;
    path.addFirst(new Revision(generation, random.nextLong(), random.nextLong()));
    return new Edit.Replicate(id.getBytes(UTF_8), path, content);
  }

  /** Sends an external revision, and returns it once it is saved, or null after status 403. */
  Revision pushRevision(String id, Content content, Revision... ancestors) {
    Edit.Replicate edit = createExternalEdit(id, content, ancestors);
    try {
      callAnyNode(node -> node.getClientDocuments().edit(cluster.getDatabase(), edit));
    } catch (DatabaseException refusal) {
      assertThat(refusal.getStatus()).as(refusal.getReason()).isEqualTo(403);
      return null;
    }
    List.of(ancestors).forEach(checker::recordSuperseded);
    return edit.path().getFirst();
  }

  /**
   * Sends {@code edit} through {@code node}, and holds each message with {@code body} until the
   * write has ended.
   */
  void abandonWrite(SimulatedNode node, Edit edit, String body) {
    cluster.network.holdMessagesContaining(body);
    CompletableFuture<?> write =
        node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit));
    cluster.scheduler.runUntil(write::isDone);
    cluster.network.holdMessagesUnless((_, _, _) -> true);

    checker.recordAbandonedWrite(body);
  }

  void waitUntilErased(String orderId) {
    assertThat(waitForState(orderId, Receipt.State.ERASED).state()).isEqualTo(Receipt.State.ERASED);
  }

  Document readDocument(String id) {
    Document document =
        callAnyNode(
            node -> node.getDocuments().read(cluster.getDatabase(), id.getBytes(UTF_8), true));
    checker.checkDocument(document);
    return document;
  }

  /** Returns the id of an order with {@code selectorJson} once it is saved. */
  String saveOrder(String selectorJson) {
    return saveOrder(selectorJson, false);
  }

  String saveOrder(String selectorJson, boolean isLeavesOnly) {
    Selector selector = Selector.parseExact(selectorJson.getBytes(UTF_8));
    ErasedContentDoesNotReturn.Order order = checker.startOrder(selector);
    ErasureService.Scope scope =
        new ErasureService.SelectorScope(
            selector, ErasureService.DEFAULT_MAX_MATCH_COUNT, isLeavesOnly);
    Receipt receipt =
        callAnyNode(
            node -> {
              submissionCount++;
              return getErasures(node)
                  .submitOrder(cluster.getDatabase(), scope, "case 18", "admin");
            });
    ordersById.put(receipt.id(), order);
    assertThat(waitForState(receipt.id(), Receipt.State.SAVED).error()).isNull();
    checker.recordSaved(order);
    return receipt.id();
  }

  Receipt waitForState(String orderId, Receipt.State minState) {
    for (int pollCount = 0; pollCount < 6000; pollCount++) {
      cluster.scheduler.runFor(Duration.ofMillis(100));
      Receipt receipt =
          callAnyNode(node -> getErasures(node).readReceipt(cluster.getDatabase(), orderId));
      if (receipt.state() == Receipt.State.ERASED && ordersById.containsKey(orderId)) {
        checker.recordErased(ordersById.get(orderId));
      }
      if (receipt.state().compareTo(minState) >= 0) {
        return receipt;
      }
    }
    throw new AssertionError("the order does not reach the state " + minState);
  }

  /** Repeats {@code request} after a 5xx status, and throws any other failure. */
  <T> T callAnyNode(Function<SimulatedNode, CompletableFuture<T>> request) {
    for (int attemptCount = 0; attemptCount < 3000; attemptCount++) {
      SimulatedNode node = cluster.nodes.get(random.nextInt(cluster.nodes.size()));
      if (node != excludedNode
          && node.getQueries() != null
          && cluster.metadata.getCurrent().nodes().containsKey(node.id)) {
        CompletableFuture<T> result = node.call(() -> request.apply(node));
        cluster.scheduler.runUntil(result::isDone);
        if (!result.isCompletedExceptionally()) {
          return result.resultNow();
        }
        if (!(result.exceptionNow() instanceof DatabaseException error)) {
          throw new AssertionError(result.exceptionNow());
        }
        if (error.getStatus() < 500) {
          throw error;
        }
      }
      cluster.scheduler.runFor(Duration.ofMillis(100));
    }
    throw new AssertionError("no node answers");
  }

  List<Document> scanStates(StateScan.Scope scope) {
    return restores.scanStates(scope);
  }

  void replaceDatabase(int backupNumber, List<Document> backup) {
    restores.restoreBackup(
        new RestoreFixture.Backup(cluster.getDatabase(), backupNumber, List.of(), backup));
  }

  /** Returns the deleted database. */
  DatabaseInfo deleteDatabase() {
    return restores.deleteDatabase();
  }

  void recreateDatabase(DatabaseInfo deleted) {
    restores.recreateDatabase(deleted);
  }

  <T> T callBackups(Function<BackupService, CompletableFuture<T>> request) {
    return callAnyNode(node -> request.apply(restores.getService(node)));
  }

  ErasureService getErasures(SimulatedNode node) {
    return erasureServices.computeIfAbsent(
        node.getQueries(),
        queries ->
            new ErasureService(
                node.getWorkers().stream().map(Worker::getErasureWorker).toList(),
                node.getDocuments(),
                queries,
                store -> steps.wrapStore(node.id, store),
                preparer -> preparer));
  }
}
