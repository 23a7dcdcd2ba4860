package io.purgedb.simulator.erasure;

import io.purgedb.erasure.ErasureFields;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Leaf;
import io.purgedb.model.Revision;
import io.purgedb.replication.copy.CopyRules;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.FaultInjector;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.workload.Requests;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs orders and other requests under random faults, and checks the {@link OrderContract}. */
public final class OrderSimulation {
  private static final int INTERRUPTED_ORDER_COUNT = 3;
  private static final int TRANSFER_COUNT = 3;
  private static final int REQUEST_COUNT = 160;
  private static final Duration TIMEOUT = Duration.ofMinutes(15);
  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(20);

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Requests requests;
  private final OrderHistory history = new OrderHistory();
  private final DocumentClient documents;
  private final OrderClient orders;
  private final FinalCopyCheck copies;
  private boolean hasStoppedFaults;

  private OrderSimulation(long seed, @Nullable Consumer<String> traceOutput) {
    scheduler = new Scheduler(seed);
    cluster =
        new SimulatedCluster(
            scheduler, ClusterConfig.createRandom(scheduler.createRandom()), traceOutput);
    cluster.trace(cluster.config);
    requests = new Requests(cluster);
    documents = new DocumentClient(cluster, history);
    copies = new FinalCopyCheck(cluster, history, documents);
    orders = new OrderClient(cluster, history);
  }

  /** {@code traceOutput} receives a line for each request, response and fault, unless null. */
  public static SimulatedCluster runRandom(long seed, @Nullable Consumer<String> traceOutput) {
    OrderSimulation simulation = new OrderSimulation(seed, traceOutput);
    simulation.runWorkload();
    simulation.checkFinalState();
    return simulation.cluster;
  }

  /** As {@link #runRandom}, with {@link TransferFaults} instead of the other faults. */
  public static SimulatedCluster runTransfers(long seed, @Nullable Consumer<String> traceOutput) {
    OrderSimulation simulation = new OrderSimulation(seed, traceOutput);
    simulation.runTransferWorkload();
    simulation.checkFinalState();
    return simulation.cluster;
  }

  private void runTransferWorkload() {
    requests.awaitSuccess(() -> requests.createTextIndex(cluster.nodes.getFirst()));
    OrderWorkload workload = new OrderWorkload(cluster, history, documents, orders);
    for (int count = 0; count < TRANSFER_COUNT; count++) {
      new TransferFaults(cluster, workload).runTransfer();
      copies.awaitConvergence();
      cluster.getCopies().stream()
          .filter(
              copy ->
                  copy.worker().getReplication().getRecordReceiver().getAppendedRecordCount() > 0)
          .forEach(_ -> cluster.coverage.record(Event.APPENDED_RECORD));
      cluster.getCopies().stream()
          .filter(copy -> copy.worker().getIndexManager().getImportedDocumentCount() > 0)
          .forEach(_ -> cluster.coverage.record(Event.IMPORTED_SEGMENT));
    }
    awaitResponses(workload);
  }

  private void runWorkload() {
    requests.awaitSuccess(() -> requests.createTextIndex(cluster.nodes.getFirst()));
    sampleCopies();
    OrderWorkload workload = new OrderWorkload(cluster, history, documents, orders);
    workload.startRequests(20, Duration.ofMillis(10));
    scheduler.runUntil(workload::hasSentAllRequests);
    for (int count = 0; count < INTERRUPTED_ORDER_COUNT; count++) {
      new OrderFaults(cluster, history, workload).runOrder();
      copies.awaitConvergence();
    }
    FaultInjector faults = new FaultInjector(cluster);
    faults.start();
    workload.startRequests(REQUEST_COUNT, Duration.ofMillis(50));
    scheduler.runUntil(workload::hasSentAllRequests);
    faults.stop();
    hasStoppedFaults = true;
    awaitResponses(workload);
  }

  private void awaitResponses(OrderWorkload workload) {
    if (!scheduler.tryRunUntil(() -> !workload.hasPendingRequest(), TIMEOUT)) {
      throw new InvariantViolation("I1", "after " + TIMEOUT, "a request has no response");
    }
  }

  private void sampleCopies() {
    for (SimulatedCopy copy : cluster.getCopies()) {
      CopyRules rules = copy.getRules();
      if (rules.getRuleSet().hasBlockedRule()
          && ErasureFields.listFields(cluster.getDatabase()).pathHashes().stream()
              .anyMatch(rules.getFieldHistory()::isComplete)) {
        cluster.coverage.record(Event.ORDER_WITH_COMPLETE_FIELD);
      }
      if (!rules.getPendingKeys().isEmpty()) {
        cluster.coverage.record(Event.PENDING_LEAF);
      }
    }
    if (!hasStoppedFaults) {
      scheduler.schedule(SAMPLE_PERIOD.toNanos(), this::sampleCopies);
    }
  }

  private void checkFinalState() {
    awaitFinalReceipts();
    copies.awaitConvergence();
    for (SimulatedNode node : cluster.listUnfencedNodes()) {
      requests.awaitSuccess(() -> documents.listDocuments(node));
      requests.awaitSuccess(() -> documents.countDocuments(node));
      requests.awaitSuccess(() -> documents.followChanges(node));
    }
    history.listDocumentIds().forEach(this::checkFeedState);
    new OrderContract(history).checkHistory();
    copies.checkErasedBytes();
  }

  private void awaitFinalReceipts() {
    long deadlineNanos = scheduler.getNanos() + TIMEOUT.toNanos();
    for (Duration delay = Duration.ofSeconds(2); ; delay = delay.plusSeconds(1)) {
      scheduler.runFor(delay);
      requests.awaitSuccess(() -> orders.listReceipts(cluster.listUnfencedNodes().getFirst()));
      List<Receipt> unfinished =
          history.orders.stream()
              .filter(
                  order ->
                      order.hasState(Receipt.State.RUNNING) || order.hasState(Receipt.State.SAVED))
              .map(order -> order.receipt)
              .toList();
      if (unfinished.isEmpty()) {
        break;
      }
      if (scheduler.getNanos() > deadlineNanos) {
        cluster.getCopies().forEach(this::traceRules);
        throw new InvariantViolation(
            "I18", "unfinished after " + TIMEOUT, unfinished.getFirst().toString());
      }
    }
    for (RecordedOrder order : history.orders) {
      if (order.receipt != null) {
        cluster.coverage.record(
            order.hasState(Receipt.State.FAILED) ? Event.CANCELLED_ORDER : Event.ERASED_ORDER);
      }
    }
  }

  private void traceRules(SimulatedCopy copy) {
    List<String> rules =
        copy.getRules().getRuleSet().listRules().stream()
            .map(rule -> rule.id() + " " + rule.phase() + " " + rule.selector().getKind())
            .toList();
    cluster.trace(copy, copy.status(), rules, "pending keys", copy.getRules().getPendingKeys());
  }

  private void checkFeedState(String id) {
    List<Leaf> leaves = new ArrayList<>();
    requests.awaitSuccess(
        () -> documents.readDocument(cluster.listUnfencedNodes().getLast(), id, leaves));
    List<Revision> revisions = leaves.stream().map(Leaf::revision).toList();
    if (!revisions.isEmpty() && !revisions.equals(documents.feedState.get(id))) {
      throw new InvariantViolation(
          "I3",
          id,
          "has " + revisions + ", but the feed ended with " + documents.feedState.get(id));
    }
  }
}
