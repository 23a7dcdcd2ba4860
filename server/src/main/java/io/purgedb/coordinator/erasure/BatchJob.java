package io.purgedb.coordinator.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.job.Job;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes the scanned selector orders of one database through Prepare, Decide and Apply, one batch at
 * a time. It runs on the first worker's loop.
 *
 * <p>Storing {@link BatchState.Applying} is the decision. An order stays unfinished until every
 * shard has its decision, and its {@link OrderJob} starts this job until then. So no blocked rule
 * is abandoned.
 */
final class BatchJob implements Job<BatchState, BatchJob.Effect, BatchJob.Event> {
  sealed interface Effect {}

  record SelectOrders() implements Effect {}

  record PrepareOrders(List<String> orderIds) implements Effect {}

  record ApplyDecisions(List<BatchState.Decision> decisions) implements Effect {}

  sealed interface Event {}

  record Selected(List<String> orderIds) implements Event {}

  /** {@code decisions} are proposals until they are stored. */
  record Prepared(List<BatchState.Decision> decisions) implements Event {}

  record Applied() implements Event {}

  /** Keeps the decisions within the size limit of a document. */
  private static final int MAX_DECIDED_TARGET_COUNT = 2 * ErasureService.MAX_TARGET_COUNT;

  final ScanQueue scans;
  private final OrderResources resources;
  private final EventLoop loop;
  private final OrderRecords records;

  /** The stored orders that wait for a batch, oldest first. */
  private final SequencedMap<String, DatabaseScan> scansByQueuedOrderId = new LinkedHashMap<>();

  BatchJob(OrderResources resources, OrderRecords records, ScanQueue scans) {
    this.resources = resources;
    this.loop = resources.loop();
    this.records = records;
    this.scans = scans;
  }

  void queueOrder(String orderId, DatabaseScan scan) {
    scansByQueuedOrderId.put(orderId, scan);
  }

  @Override
  public Step<BatchState, Effect> step(BatchState state, @Nullable Event event) {
    return switch (event) {
      case null -> enterState(state);
      case Selected(List<String> orderIds) when orderIds.isEmpty() -> new Step<>(state, null);
      case Selected selected -> enterState(new BatchState.Preparing(selected.orderIds));
      case Prepared prepared -> enterState(new BatchState.Applying(prepared.decisions));
      case Applied _ -> enterState(new BatchState.Idle());
    };
  }

  private static Step<BatchState, Effect> enterState(BatchState state) {
    return new Step<>(
        state,
        switch (state) {
          case BatchState.Idle _ -> new SelectOrders();
          case BatchState.Preparing preparing -> new PrepareOrders(preparing.orderIds());
          case BatchState.Applying applying -> new ApplyDecisions(applying.decisions());
        });
  }

  /**
   * No effect needs the token. Copies merge phases by maximum, so a former owner's Prepare cannot
   * block a decided rule, and its Apply repeats a stored decision.
   */
  @Override
  public CompletableFuture<Event> runEffect(Effect effect, long fencingToken) {
    return switch (effect) {
      case SelectOrders _ -> selectOrders().thenApply(Selected::new);
      case PrepareOrders prepare -> prepareOrders(prepare.orderIds).thenApply(Prepared::new);
      case ApplyDecisions apply -> applyDecisions(apply.decisions).thenApply(_ -> new Applied());
    };
  }

  /**
   * Returns orders of one scan that no earlier batch has decided. Such a batch saved their records
   * before it stored the idle state, which precedes this call.
   */
  private CompletableFuture<List<String>> selectOrders() {
    if (scansByQueuedOrderId.isEmpty()) {
      return completedFuture(List.of());
    }
    DatabaseScan scan = scansByQueuedOrderId.firstEntry().getValue();
    List<String> orderIds = new ArrayList<>();
    long matchCount = 0;
    for (Map.Entry<String, DatabaseScan> entry : scansByQueuedOrderId.entrySet()) {
      if (entry.getValue().equals(scan)) {
        matchCount += scan.getFindings(entry.getKey()).matchCount;
        if (orderIds.isEmpty() || matchCount <= ErasureService.MAX_TARGET_COUNT) {
          orderIds.add(entry.getKey());
        }
      }
    }
    orderIds.forEach(scansByQueuedOrderId::remove);
    return mapConcurrently(orderIds, records::readRecord)
        .thenApply(
            orders ->
                orders.stream().filter(OrderRecord::isRunning).map(OrderRecord::getId).toList())
        .thenComposeAsync(ids -> ids.isEmpty() ? selectOrders() : completedFuture(ids), loop);
  }

  private CompletableFuture<List<BatchState.Decision>> prepareOrders(List<String> orderIds) {
    return readRequests(orderIds)
        .thenCompose(
            requests ->
                mapConcurrently(requests, this::findInheritedDecision)
                    .thenComposeAsync(
                        inherited -> {
                          List<BatchState.Decision> decisions = new ArrayList<>();
                          List<OrderRequest> undecided = new ArrayList<>();
                          for (int index = 0; index < requests.size(); index++) {
                            OrderRequest request = requests.get(index);
                            inherited
                                .get(index)
                                .ifPresentOrElse(decisions::add, () -> undecided.add(request));
                          }
                          return prepareRules(undecided)
                              .thenCompose(
                                  findings -> loop.offload(() -> decideOrders(undecided, findings)))
                              .thenAccept(decisions::addAll)
                              .thenApply(_ -> decisions);
                        },
                        loop));
  }

  private CompletableFuture<Map<String, DatabaseScan.Findings>> prepareRules(
      List<OrderRequest> requests) {
    List<String> orderIds = requests.stream().map(request -> request.order().getId()).toList();
    return scans
        .getCommonScan(requests.stream().map(OrderRequest::createScanRequest).toList())
        .thenCompose(
            scan ->
                scan.prepareOrders(orderIds)
                    .whenCompleteAsync(
                        (_, failure) -> {
                          if (failure != null) {
                            scans.discardScan(scan);
                          }
                        },
                        loop));
  }

  /**
   * Returns the decision of an order that a deletion or a restore has carried into this database,
   * unless the order counts again. An enforced rule was carried with it, and is final. After a
   * deletion nothing is left to count, so {@code max_matches} would protect no backup.
   */
  private CompletableFuture<Optional<BatchState.Decision>> findInheritedDecision(
      OrderRequest request) {
    if (records.computeDatabaseInstance().equals(request.databaseInstance())) {
      return completedFuture(Optional.empty());
    }
    String orderId = request.order().getId();
    return resources
        .rules()
        .readRules(new ShardId(records.database().id(), 0), List.of(request.order().getRuleId()))
        .thenCombine(
            records.readRecord(orderId),
            (rules, order) -> {
              if (rules.stream().anyMatch(BatchJob::isEnforced)) {
                OrderRecord.Outcome outcome = order.outcome();
                return Optional.of(
                    new BatchState.Decision(
                        orderId, outcome.withPurgedCount(outcome.targetCount()), List.of()));
              }
              return request.databaseInstance() == null
                      || RestoreRules.isRestored(records.database())
                  ? Optional.empty()
                  : Optional.of(cancelOrder(request, OrderFailures.DATABASE_DELETED));
            });
  }

  private static boolean isEnforced(Rule rule) {
    return rule.phase() == RulePhase.ENFORCED || rule.phase() == RulePhase.RELEASED;
  }

  private List<BatchState.Decision> decideOrders(
      List<OrderRequest> requests, Map<String, DatabaseScan.Findings> findingsByOrderId) {
    List<BatchState.Decision> decisions = new ArrayList<>();
    int targetCount = 0;
    for (OrderRequest request : requests) {
      String orderId = request.order().getId();
      DatabaseScan.Findings findings = Objects.requireNonNull(findingsByOrderId.get(orderId));
      List<RulePreparer.Match> matches = findings.matches;
      if (findings.failure != null) {
        decisions.add(cancelOrder(request, OrderFailures.formatForReceipt(findings.failure)));
      } else if (targetCount + matches.size() > MAX_DECIDED_TARGET_COUNT) {
        decisions.add(cancelOrder(request, OrderFailures.BATCH_TOO_LARGE));
      } else {
        targetCount += matches.size();
        List<String> ids = matches.stream().map(RulePreparer.Match::id).toList();
        decisions.add(
            new BatchState.Decision(
                orderId,
                request.computeOutcome(ids, records.deriveDigestKey(orderId)),
                matches.stream().map(RulePreparer.Match::target).toList()));
      }
    }
    return decisions;
  }

  private BatchState.Decision cancelOrder(OrderRequest request, String reason) {
    String orderId = request.order().getId();
    return new BatchState.Decision(
        orderId,
        request.computeOutcome(List.of(), records.deriveDigestKey(orderId)).withError(reason, true),
        List.of());
  }

  /** An order without a request is saved, so an earlier attempt has applied its decision. */
  private CompletableFuture<?> applyDecisions(List<BatchState.Decision> decisions) {
    Map<String, BatchState.Decision> decisionsByOrderId = new LinkedHashMap<>();
    decisions.forEach(decision -> decisionsByOrderId.put(decision.orderId(), decision));
    return mapConcurrently(decisions, this::recordDecidedOutcome)
        .thenCompose(_ -> readRequests(List.copyOf(decisionsByOrderId.keySet())))
        .thenComposeAsync(
            requests ->
                loop.offload(
                    () -> new RuleChanges(records.database(), requests, decisionsByOrderId)),
            loop)
        .thenCompose(changes -> changes.applyTo(resources.rules()))
        .thenCompose(_ -> resources.awaitUserLeases(records.database()))
        .thenCompose(_ -> mapConcurrently(decisions, this::recordSavedOutcome));
  }

  private CompletableFuture<OrderRecord> recordSavedOutcome(BatchState.Decision decision) {
    OrderRecord.Saved phase = records.createSavedPhase(loop);
    return records.updateRecord(
        decision.orderId(),
        order -> order.isRunning() ? order.withSavedOutcome(decision.outcome(), phase) : order);
  }

  private CompletableFuture<OrderRecord> recordDecidedOutcome(BatchState.Decision decision) {
    return records.updateRecord(
        decision.orderId(),
        order ->
            order.isRunning() && !decision.outcome().hasNoRule()
                ? order
                    .withOutcome(decision.outcome().withPurgedCount(order.outcome().purgedCount()))
                    .withPhase(new OrderRecord.Decided())
                : order);
  }

  private CompletableFuture<List<OrderRequest>> readRequests(List<String> orderIds) {
    return mapConcurrently(orderIds, records::findRequest)
        .thenApply(requests -> requests.stream().flatMap(Optional::stream).toList());
  }

  private <T, R> CompletableFuture<List<R>> mapConcurrently(
      List<T> values, Function<T, CompletableFuture<R>> call) {
    return Futures.collectAll(
        values.stream()
            .map(value -> resources.recordSteps().submitStep(() -> call.apply(value)))
            .toList());
  }
}
