package io.purgedb.simulator.erasure;

import static io.purgedb.simulator.history.History.NEVER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.erasure.Receipt;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends random requests through random nodes. Each revision names one patient, whom a selector
 * order selects. Most requests use the latest few patients and ids, and each order adds new ones.
 */
final class OrderWorkload {
  private static final int MAX_ORDER_COUNT = 16;
  private static final long POLL_PERIOD_NANOS = Duration.ofMillis(30).toNanos();

  private final SimulatedCluster cluster;
  private final OrderHistory history;
  private final DocumentClient documents;
  private final OrderClient orders;
  private final SplittableRandom random;
  private final List<String> patients = new ArrayList<>();
  private final List<String> ids = new ArrayList<>();

  /** The paths of the leaves that a device may have read, by document id. */
  private final Map<String, List<List<Revision>>> returnedPaths = new HashMap<>();

  private final int orderPercent;
  private final int branchPercent;
  private final boolean hasPurges;
  private final boolean hasAttachments;
  private int remainingCount;
  private int pendingCount;

  OrderWorkload(
      SimulatedCluster cluster,
      OrderHistory history,
      DocumentClient documents,
      OrderClient orders) {
    this.cluster = cluster;
    this.history = history;
    this.documents = documents;
    this.orders = orders;
    random = cluster.scheduler.createRandom();
    orderPercent = 1 << random.nextInt(3);
    branchPercent = random.nextInt(3) * 10;
    hasPurges = random.nextInt(4) == 0;
    hasAttachments = random.nextInt(3) == 0;
    for (int count = 0; count < 3; count++) {
      patients.add(createWord());
      ids.add(createWord());
    }
  }

  /** Starts {@code requestCount} more requests, without waiting for their responses. */
  void startRequests(int requestCount, Duration meanGap) {
    remainingCount += requestCount;
    long delayNanos = 0;
    for (int count = 0; count < requestCount; count++) {
      delayNanos += random.nextLong(2 * meanGap.toNanos());
      cluster.scheduler.schedule(
          delayNanos,
          () -> {
            remainingCount--;
            trackRequest(sendRandomRequest(pickNode()));
          });
    }
  }

  boolean hasSentAllRequests() {
    return remainingCount == 0;
  }

  boolean hasPendingRequest() {
    return pendingCount > 0;
  }

  private void trackRequest(CompletableFuture<?> request) {
    pendingCount++;
    request.whenComplete(
        (_, failure) -> {
          pendingCount--;
          if (failure != null) {
            cluster.scheduler.fail(failure);
          }
        });
  }

  private CompletableFuture<?> sendRandomRequest(SimulatedNode node) {
    if (random.nextInt(100) < orderPercent) {
      return submitOrder(node, random.nextInt(4) == 0 ? null : pickRecent(patients));
    }
    String id = pickId();
    return switch (random.nextInt(32)) {
      case 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13 ->
          sendQuery(node, id, pickRecent(patients));
      case 14 -> releaseOrder(node);
      case 15 -> resendWrite(node, id);
      case 16 -> hasPurges ? purgeDocument(node, id) : readLeaves(node, id);
      default ->
          random.nextInt(100) < branchPercent
              ? documents.sendWrite(node, createBranch(id))
              : readLeaves(node, id)
                  .thenCompose(
                      leaves ->
                          documents.sendWrite(
                              pickNode(), createUpdate(id, leaves, pickRecent(patients))));
    };
  }

  private CompletableFuture<?> sendQuery(SimulatedNode node, String id, String patient) {
    return switch (random.nextInt(12)) {
      case 0, 1 -> documents.listDocuments(node);
      case 2, 3 -> documents.searchPatient(node, patient);
      case 4 -> documents.countDocuments(node);
      case 5 -> documents.followChanges(node);
      case 6 -> documents.scanStates(node, random.nextInt(cluster.config.shardCount()));
      case 7 -> orders.countMatches(node, patient);
      default -> readLeaves(node, id);
    };
  }

  CompletableFuture<List<Leaf>> readLeaves(SimulatedNode node, String id) {
    return documents
        .readLeaves(node, id)
        .thenApply(
            leaves -> {
              List<List<Revision>> paths =
                  returnedPaths.computeIfAbsent(id, _ -> new ArrayList<>());
              leaves.stream()
                  .map(OrderWorkload::getPath)
                  .filter(path -> !paths.contains(path))
                  .forEach(paths::add);
              return leaves;
            });
  }

  /** Starts a write of a child of one of {@code leaves}, and returns it. */
  RecordedWrite startUpdate(SimulatedNode node, String id, List<Leaf> leaves, String patient) {
    RecordedWrite write = createUpdate(id, leaves, patient);
    trackRequest(documents.sendWrite(node, write));
    return write;
  }

  /** Starts a read or query whose response depends on {@code write}. */
  void startQuery(SimulatedNode node, RecordedWrite write) {
    trackRequest(sendQuery(node, write.documentId, write.patient));
  }

  CompletableFuture<?> startPurge(SimulatedNode node, String id) {
    CompletableFuture<?> purge = purgeDocument(node, id);
    trackRequest(purge);
    return purge;
  }

  void startOrder(SimulatedNode node, String patient) {
    trackRequest(submitOrder(node, patient));
  }

  /** Submits an order for {@code patient}, or else for some ids. */
  private CompletableFuture<?> submitOrder(SimulatedNode node, @Nullable String patient) {
    if (history.orders.size() == MAX_ORDER_COUNT) {
      return completedFuture(null);
    }
    RecordedOrder order =
        new RecordedOrder(
            patient,
            random.ints(patient == null ? 2 : 0).mapToObj(_ -> pickId()).distinct().toList(),
            patient != null && random.nextInt(8) == 0,
            random.nextInt(4) > 0,
            history.advanceTime());
    patients.add(createWord());
    ids.add(createWord());
    boolean isLimited = random.nextInt(5) == 0;
    Duration countTimeout = Duration.ofSeconds(random.nextInt(2) * 5L);
    return orders
        .submitOrder(node, order, isLimited ? random.nextInt(2) : 100, countTimeout)
        .thenRun(() -> pollReceipt(order));
  }

  /** The checks of an order apply from the first receipt that shows it as saved. */
  private void pollReceipt(RecordedOrder order) {
    if (order.hasState(Receipt.State.RUNNING)) {
      CompletableFuture<?> read = orders.readReceipt(pickNode(), order);
      CompletableFuture<?> timeout = new CompletableFuture<>();
      cluster.scheduler.schedule(4 * POLL_PERIOD_NANOS, () -> timeout.complete(null));
      CompletableFuture.anyOf(read, timeout)
          .thenRun(() -> cluster.scheduler.schedule(POLL_PERIOD_NANOS, () -> pollReceipt(order)));
    }
  }

  private CompletableFuture<?> releaseOrder(SimulatedNode node) {
    List<RecordedOrder> saved =
        history.orders.stream().filter(order -> order.savedTime != NEVER).toList();
    return saved.isEmpty() || random.nextBoolean()
        ? orders.listReceipts(node)
        : orders.releaseOrder(node, pickRecent(saved));
  }

  private CompletableFuture<?> resendWrite(SimulatedNode node, String id) {
    if (history.listWrites(id).isEmpty()) {
      return completedFuture(null);
    }
    RecordedWrite write = pickRecent(history.listWrites(id));
    write.isResent = true;
    write.endTime = NEVER;
    return documents.sendWrite(node, write);
  }

  private CompletableFuture<?> purgeDocument(SimulatedNode node, String id) {
    return readLeaves(node, id)
        .thenCompose(
            leaves ->
                documents.sendPurge(
                    node,
                    leaves.isEmpty() || random.nextInt(3) == 0
                        ? new Edit.PurgeAll(id.getBytes(UTF_8))
                        : new Edit.Purge(
                            id.getBytes(UTF_8), List.of(pickRecent(leaves).revision()))));
  }

  private RecordedWrite createUpdate(String id, List<Leaf> leaves, String patient) {
    Leaf parent = leaves.isEmpty() ? null : leaves.get(random.nextInt(leaves.size()));
    return parent == null || parent.isDeleted()
        ? createWrite(id, List.of(), patient, false)
        : createWrite(id, getPath(parent), patient, random.nextInt(100) < branchPercent);
  }

  /** Imitates a device, which extends any revision that it has read. */
  private RecordedWrite createBranch(String id) {
    List<List<Revision>> paths = returnedPaths.getOrDefault(id, List.of());
    return createWrite(
        id, paths.isEmpty() ? List.of() : pickRecent(paths), pickRecent(patients), true);
  }

  private RecordedWrite createWrite(
      String id, List<Revision> parentPath, String patient, boolean isExternal) {
    String marker = createWord();
    Revision parent = parentPath.isEmpty() ? null : parentPath.getFirst();
    Content content = createContent(marker, patient, parent != null && random.nextInt(12) == 0);
    Edit edit = new Edit.Update(id.getBytes(UTF_8), parent, content);
    if (isExternal) {
      List<Revision> path = new ArrayList<>(parentPath);
      int generation = parent == null ? 1 : parent.generation() + 1;
      path.addFirst(new Revision(generation, random.nextLong(), random.nextLong()));
      edit = new Edit.Replicate(id.getBytes(UTF_8), path, content);
    }
    RecordedWrite write =
        new RecordedWrite(id, marker, patient, content, edit, parentPath, history.advanceTime());
    history.addWrite(write);
    return write;
  }

  private Content createContent(String marker, String patient, boolean isDeleted) {
    byte[] body =
        "{\"marker\":\"%s\",\"patient\":\"%s\"}".formatted(marker, patient).getBytes(UTF_8);
    if (!hasAttachments || isDeleted || random.nextInt(3) > 0) {
      return new Content(isDeleted, body, new byte[0]);
    }
    Attachment.Inline bytes = new Attachment.Inline((marker + " ").repeat(12).getBytes(UTF_8));
    Attachment attachment = new Attachment("scan", "image/png", 0, "", false, -1, bytes);
    return new Content(false, body, Attachment.encodeAll(List.of(attachment)));
  }

  private static List<Revision> getPath(Leaf leaf) {
    return leaf.getPath(leaf.getAncestorCount() + 1);
  }

  /** A random word shares no long prefix with another, so prefix compression cannot hide it. */
  String createWord() {
    return Long.toString(random.nextLong(1L << 58, 1L << 62), Character.MAX_RADIX);
  }

  /** Lets later requests use the document and the patient of {@code write}. */
  void addSubjects(RecordedWrite write) {
    ids.add(write.documentId);
    patients.add(write.patient);
  }

  String pickId() {
    return pickRecent(ids);
  }

  SimulatedNode pickNode() {
    List<SimulatedNode> nodes = cluster.listUnfencedNodes();
    return nodes.get(random.nextInt(nodes.size()));
  }

  private <T> T pickRecent(List<T> elements) {
    int distance = random.nextInt(Math.min(elements.size(), 3 << random.nextInt(3)));
    return elements.get(elements.size() - 1 - distance);
  }
}
