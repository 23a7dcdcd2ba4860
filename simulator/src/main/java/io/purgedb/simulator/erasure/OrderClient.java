package io.purgedb.simulator.erasure;

import static io.purgedb.simulator.history.History.NEVER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.erasure.ReceiptFilter;
import io.purgedb.node.Worker;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.workload.Requests;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs an erasure service on each node, sends it orders, and records their receipts. */
final class OrderClient {
  private static final int MAX_RECEIPT_COUNT = 100;

  private final SimulatedCluster cluster;
  private final OrderHistory history;
  private final Requests requests;
  private final Map<SimulatedNode, ErasureService> services = new HashMap<>();

  OrderClient(SimulatedCluster cluster, OrderHistory history) {
    this.cluster = cluster;
    this.history = history;
    requests = new Requests(cluster);
    for (SimulatedNode node : cluster.nodes) {
      node.setStartListener(() -> startService(node));
      startService(node);
    }
  }

  private void startService(SimulatedNode node) {
    services.put(
        node,
        new ErasureService(
            node.getWorkers().stream().map(Worker::getErasureWorker).toList(),
            node.getDocuments(),
            requireNonNull(node.getQueries())));
  }

  private ErasureService getService(SimulatedNode node) {
    return requireNonNull(services.get(node));
  }

  /** With a {@code countTimeout} of zero, only the decision can apply {@code maxMatchCount}. */
  CompletableFuture<Boolean> submitOrder(
      SimulatedNode node, RecordedOrder order, int maxMatchCount, Duration countTimeout) {
    history.orders.add(order);
    ErasureService.Order request =
        new ErasureService.Order(
            order.patient == null
                ? new ErasureService.IdScope(order.ids)
                : new ErasureService.SelectorScope(
                    createSelector(order.patient), maxMatchCount, order.isLeavesOnly, countTimeout),
            order.getReference(),
            "admin",
            order.releaseTime == NEVER);
    cluster.trace(node, order, "max_matches", maxMatchCount, "standing", request.isStanding());
    return requests.sendRequest(
        node,
        () -> getService(node).submitOrder(cluster.getDatabase(), request),
        receipt -> recordReceipt(receipt, order.startTime),
        error -> cluster.trace(node, order, error.getStatus(), error.getReason()));
  }

  CompletableFuture<Boolean> releaseOrder(SimulatedNode node, RecordedOrder order) {
    long startTime = history.advanceTime();
    order.releaseTime = Math.min(order.releaseTime, startTime);
    String orderId = requireNonNull(order.receipt).id();
    cluster.trace(node, "releases", order);
    return requests.sendQuery(
        node,
        Event.RELEASED_ORDER,
        () -> getService(node).releaseOrder(cluster.getDatabase(), orderId, "admin"),
        receipt -> recordReceipt(receipt, startTime));
  }

  CompletableFuture<Boolean> readReceipt(SimulatedNode node, RecordedOrder order) {
    long startTime = history.advanceTime();
    String orderId = requireNonNull(order.receipt).id();
    return requests.sendRequest(
        node,
        () -> getService(node).readReceipt(cluster.getDatabase(), orderId),
        receipt -> recordReceipt(receipt, startTime),
        error -> Requests.checkUnavailable(node, error));
  }

  /** Also finds the orders whose submission had an unknown outcome. */
  CompletableFuture<Boolean> listReceipts(SimulatedNode node) {
    long startTime = history.advanceTime();
    return requests.sendQuery(
        node,
        Event.QUERY,
        () ->
            getService(node)
                .listReceipts(cluster.getDatabase(), null, ReceiptFilter.NONE, MAX_RECEIPT_COUNT),
        receipts -> receipts.forEach(receipt -> recordReceipt(receipt, startTime)));
  }

  CompletableFuture<Boolean> countMatches(SimulatedNode node, String patient) {
    long startTime = history.advanceTime();
    ErasureService.Scope scope = new ErasureService.SelectorScope(createSelector(patient));
    return requests.sendQuery(
        node,
        Event.QUERY,
        () -> getService(node).previewOrder(cluster.getDatabase(), scope),
        dryRun ->
            history.counts.add(
                new OrderHistory.Count(
                    new OrderHistory.Response("dry run", startTime, history.advanceTime()),
                    patient,
                    dryRun.targetCount())));
  }

  private void recordReceipt(Receipt receipt, long startTime) {
    RecordedOrder order =
        history.orders.stream()
            .filter(each -> each.getReference().equals(receipt.reference()))
            .findFirst()
            .orElseThrow();
    Receipt.State state = receipt.state();
    boolean isSaved = state == Receipt.State.SAVED || state == Receipt.State.ERASED;
    if (isSaved
        ? order.hasState(Receipt.State.FAILED)
        : order.savedTime < (state == Receipt.State.FAILED ? NEVER : startTime)) {
      throw new InvariantViolation("I18", order, "is " + state + " after " + order.receipt);
    }
    if (isSaved) {
      order.savedTime = Math.min(order.savedTime, history.advanceTime());
    }
    if (!order.hasState(state)) {
      cluster.trace(order, receipt.id(), state, receipt.targetCount(), "targets");
    }
    if (order.receipt == null || order.receipt.state().compareTo(state) <= 0) {
      order.receipt = receipt;
    }
  }

  private static Selector createSelector(String patient) {
    return Selector.parseExact(("{\"patient\":\"" + patient + "\"}").getBytes(UTF_8));
  }
}
