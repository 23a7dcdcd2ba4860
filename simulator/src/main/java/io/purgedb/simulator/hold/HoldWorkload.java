package io.purgedb.simulator.hold;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.LegalHoldService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import io.purgedb.rule.LegalHold;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.History;
import io.purgedb.simulator.workload.Requests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends random holds, releases, edits, orders and reads through random nodes, and checks each
 * response. The requests move through the patients in order, so that most of them race.
 */
final class HoldWorkload {
  static final int PATIENT_COUNT = 12;
  private static final int DOCUMENT_COUNT_PER_PATIENT = 3;

  final HoldHistory history = new HoldHistory();
  final Map<String, List<String>> idsByPatient = new LinkedHashMap<>();

  private final SimulatedCluster cluster;
  private final Requests requests;
  private final SplittableRandom random;
  private final Map<SimulatedNode, ErasureService> erasuresByNode = new HashMap<>();
  private final Map<String, Revision> revisionsById = new HashMap<>();

  HoldWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    requests = new Requests(cluster);
    random = cluster.scheduler.createRandom();
    for (SimulatedNode node : cluster.nodes) {
      node.setStartListener(() -> startService(node));
      startService(node);
    }
  }

  private void startService(SimulatedNode node) {
    erasuresByNode.put(
        node,
        new ErasureService(
            node.getWorkers().stream().map(Worker::getErasureWorker).toList(),
            node.getDocuments(),
            requireNonNull(node.getQueries())));
  }

  private ErasureService getErasures(SimulatedNode node) {
    return requireNonNull(erasuresByNode.get(node));
  }

  private LegalHoldService createHoldService(SimulatedNode node) {
    return new LegalHoldService(
        node.getWorkers().getFirst().getLoop(), node.metadata, getErasures(node));
  }

  void createDocuments() {
    for (int count = 0; count < PATIENT_COUNT; count++) {
      String patient = createWord();
      List<String> ids =
          Stream.generate(this::createWord).limit(DOCUMENT_COUNT_PER_PATIENT).toList();
      idsByPatient.put(patient, ids);
      ids.forEach(id -> requests.awaitSuccess(() -> updateDocument(patient, id)));
    }
  }

  CompletableFuture<Boolean> sendRandomRequest(int patientIndex) {
    String patient = List.copyOf(idsByPatient.keySet()).get(patientIndex);
    List<String> ids = requireNonNull(idsByPatient.get(patient));
    String id = ids.get(random.nextInt(ids.size()));
    List<String> someIds = ids.subList(0, random.nextInt(1, ids.size()));
    return switch (random.nextInt(20)) {
      case 0, 1 -> placeHold(ids, createSelector(patient, random.nextBoolean()));
      case 2, 3 -> placeHold(someIds, null);
      case 4, 5 ->
          history.holds.isEmpty()
              ? readDocument(id)
              : releaseHold(
                  history.holds.reversed().get(random.nextInt(Math.min(6, history.holds.size()))));
      case 6 -> submitOrder(ids, new ErasureService.IdScope(ids));
      case 7 ->
          submitOrder(
              ids,
              new ErasureService.SelectorScope(
                  createSelector(patient, false), ids.size(), random.nextInt(4) == 0));
      case 8, 9 -> purgeDocument(id);
      case 10, 11 -> updateDocument(patient, id);
      case 12, 13 -> listReceipts(new ArrayList<>());
      case 14, 15 -> listDocuments();
      default ->
          readDocument(
              history.writes.get(random.nextInt((patientIndex + 1) * ids.size())).ids.getFirst());
    };
  }

  private CompletableFuture<Boolean> placeHold(List<String> ids, @Nullable Selector selector) {
    SimulatedNode node = pickNode();
    HoldHistory.Hold hold =
        new HoldHistory.Hold("hold" + history.holds.size(), ids, random.nextInt(3) == 0);
    history.holds.add(hold);
    cluster.trace(node, "places", hold.name, ids);
    LegalHoldService.HoldRequest request =
        new LegalHoldService.HoldRequest(
            hold.name,
            "case",
            "admin",
            hold.blocksReads,
            selector == null ? ids : List.of(),
            selector,
            null);
    return requests.sendQuery(
        node,
        Event.PLACED_HOLD,
        () -> createHoldService(node).placeHold(cluster.getDatabase(), request),
        _ -> {
          cluster.trace(hold.name, "is saved");
          hold.savedTime = history.advanceTime();
        });
  }

  CompletableFuture<Boolean> releaseHold(HoldHistory.Hold hold) {
    if (cluster.getDatabase().getHolds().findHold(hold.name) == null) {
      return completedFuture(true);
    }
    SimulatedNode node = pickNode();
    cluster.trace(node, "releases", hold.name);
    hold.releaseStartTime = Math.min(hold.releaseStartTime, history.advanceTime());
    return requests.sendQuery(
        node,
        Event.RELEASED_HOLD,
        () -> createHoldService(node).releaseHold(cluster.getDatabase(), hold.name),
        hasPurgedTargets -> {
          cluster.trace(hold.name, "is released", hasPurgedTargets);
          hold.releaseEndTime = history.advanceTime();
          hold.hasPurgedTargets = hasPurgedTargets;
        });
  }

  private CompletableFuture<Boolean> submitOrder(List<String> ids, ErasureService.Scope scope) {
    SimulatedNode node = pickNode();
    String reference = history.addChange(history.removals, createWord(), ids).marker;
    ErasureService.Order order =
        new ErasureService.Order(scope, reference, "admin", random.nextBoolean());
    cluster.trace(node, "orders", reference, ids, scope.getClass().getSimpleName());
    return requests.sendQuery(
        node,
        Event.QUERY,
        () -> getErasures(node).submitOrder(cluster.getDatabase(), order),
        _ -> {});
  }

  CompletableFuture<Boolean> listReceipts(List<Receipt> output) {
    SimulatedNode node = pickNode();
    return requests.sendQuery(
        node,
        Event.QUERY,
        () -> getErasures(node).listReceipts(cluster.getDatabase(), null, ReceiptFilter.NONE, 1000),
        receipts -> {
          receipts.forEach(this::checkReceipt);
          output.addAll(receipts);
        });
  }

  HoldHistory.Change getOrder(Receipt receipt) {
    return history.removals.stream()
        .filter(each -> each.marker.equals(receipt.reference()))
        .findFirst()
        .orElseThrow();
  }

  private void checkReceipt(Receipt receipt) {
    HoldHistory.Change order = getOrder(receipt);
    if (receipt.savedAt() != null && receipt.error() == null && order.savedTime == History.NEVER) {
      cluster.trace(receipt.reference(), "is saved, and retains", receipt.retainedCount());
      order.savedTime = history.advanceTime();
    }
    if (receipt.state() == Receipt.State.ERASED) {
      order.ids.forEach(history::checkAbsent);
    }
  }

  private CompletableFuture<Boolean> purgeDocument(String id) {
    return sendEdit(
        history.addChange(history.removals, createWord(), List.of(id)),
        random.nextBoolean()
            ? new Edit.PurgeAll(id.getBytes(UTF_8))
            : new Edit.Purge(id.getBytes(UTF_8), List.of(requireNonNull(revisionsById.get(id)))));
  }

  private CompletableFuture<Boolean> updateDocument(String patient, String id) {
    HoldHistory.Change write = history.addChange(history.writes, createWord(), List.of(id));
    String body =
        "{\"marker\":\"%s\",\"patient\":\"%s\",\"year\":2020}".formatted(write.marker, patient);
    return sendEdit(
        write,
        new Edit.Update(
            id.getBytes(UTF_8),
            revisionsById.get(id),
            new Content(false, body.getBytes(UTF_8), new byte[0])));
  }

  private CompletableFuture<Boolean> sendEdit(HoldHistory.Change change, Edit edit) {
    SimulatedNode node = pickNode();
    String id = change.ids.getFirst();
    cluster.trace(node, edit.getClass().getSimpleName(), change.marker, id);
    return requests.sendRequest(
        node,
        () -> node.getClientDocuments().edit(cluster.getDatabase(), edit),
        result -> {
          if (!result.revisions().isEmpty()) {
            history.checkEffect(change, id);
            revisionsById.put(id, result.revisions().getFirst());
          }
        },
        error -> {
          cluster.trace(change.marker, error.getStatus(), error.getReason());
          change.isRefused = error.getStatus() < 500;
          if (error.getStatus() == 403) {
            for (String name : LegalHold.parseRefusal(error.getReason())) {
              cluster.coverage.record(Event.EDIT_UNDER_HOLD);
              history.checkRefusal(name, id, change.startTime);
            }
          }
        });
  }

  CompletableFuture<Boolean> readDocument(String id) {
    return readDocument(id, _ -> {});
  }

  CompletableFuture<Boolean> readDocument(String id, Consumer<Document> onResult) {
    SimulatedNode node = pickNode();
    long startTime = history.advanceTime();
    return requests.sendQuery(
        node,
        Event.READ,
        () -> node.getDocuments().read(cluster.getDatabase(), id.getBytes(UTF_8), false),
        document -> {
          if (document.leaves().isEmpty()) {
            history.checkAbsent(id);
          } else {
            checkLeaves(document, startTime);
          }
          onResult.accept(document);
        });
  }

  private CompletableFuture<Boolean> listDocuments() {
    long startTime = history.advanceTime();
    return requests.listDocuments(
        pickNode(),
        rows -> {
          for (Document row : rows) {
            history.checkListed(new String(row.id(), UTF_8), startTime);
            checkLeaves(row, startTime);
          }
        });
  }

  private void checkLeaves(Document document, long startTime) {
    String id = new String(document.id(), UTF_8);
    history.checkPresent(id, startTime);
    for (Leaf leaf : document.leaves()) {
      String body = new String(leaf.content().body(), UTF_8);
      history.writes.stream()
          .filter(write -> body.contains(write.marker))
          .forEach(write -> history.checkEffect(write, id));
    }
  }

  private static Selector createSelector(String patient, boolean hasRange) {
    String range = hasRange ? ",\"year\":{\"$gt\":2000}" : "";
    return Selector.parseExact("{\"patient\":\"%s\"%s}".formatted(patient, range).getBytes(UTF_8));
  }

  private String createWord() {
    return Long.toString(random.nextLong(1L << 58, 1L << 62), Character.MAX_RADIX);
  }

  SimulatedNode pickNode() {
    List<SimulatedNode> nodes = cluster.listUnfencedNodes();
    return nodes.get(random.nextInt(nodes.size()));
  }
}
