package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.coordinator.job.Job;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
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

  record ApplyDecisions(List<Decision> decisions) implements Effect {}

  sealed interface Event {}

  record Selected(List<String> orderIds) implements Event {}

  /** {@code decisions} are proposals until they are stored. */
  record Prepared(List<Decision> decisions) implements Event {}

  record Applied() implements Event {}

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
      case PrepareOrders prepare ->
          readRequests(prepare.orderIds)
              .thenCompose(new BatchPreparer(resources, records, scans)::prepareOrders);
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
    return resources
        .mapRecords(orderIds, records::readRecord)
        .thenApply(
            orders ->
                orders.stream().filter(OrderRecord::isRunning).map(OrderRecord::getId).toList())
        .thenComposeAsync(ids -> ids.isEmpty() ? selectOrders() : completedFuture(ids), loop);
  }

  /**
   * An order without its targets or its request is saved, so an earlier attempt has applied its
   * decision.
   */
  private CompletableFuture<?> applyDecisions(List<Decision> decisions) {
    Map<String, Decision> decisionsByOrderId = new LinkedHashMap<>();
    Map<String, OrderRecord.Retention> retentionsByOrderId = new HashMap<>();
    String lossMarker = records.getLossMarker();

    return resources
        .mapRecords(decisions, records::saveDecision)
        .thenCompose(_ -> resources.mapRecords(decisions, records::loadTargets))
        .thenAccept(
            loaded ->
                loaded.stream()
                    .flatMap(Optional::stream)
                    .forEach(decision -> decisionsByOrderId.put(decision.orderId(), decision)))
        .thenCompose(_ -> readRequests(List.copyOf(decisionsByOrderId.keySet())))
        .thenComposeAsync(
            requests ->
                loop.offload(
                    () -> new RuleChanges(records.database(), requests, decisionsByOrderId)),
            loop)
        .thenCompose(
            changes ->
                changes
                    .applyDecisions(resources.rules()::applyRules)
                    .thenCompose(
                        _ ->
                            purgeDeferredTargets(
                                changes.listDeferringRequests(), retentionsByOrderId))
                    .thenCompose(_ -> changes.applyReleases(resources.rules()::applyRules)))
        .thenCompose(_ -> resources.awaitUserLeases(records.database()))
        .thenCompose(_ -> records.raisePosition())
        .thenCompose(
            position ->
                resources.mapRecords(
                    decisions,
                    decision ->
                        recordSavedOutcome(
                            decision,
                            records.createSavedPhase(loop, position, lossMarker),
                            retentionsByOrderId.getOrDefault(
                                decision.orderId(), OrderRecord.Retention.NONE))));
  }

  private CompletableFuture<?> purgeDeferredTargets(
      List<OrderRequest> requests, Map<String, OrderRecord.Retention> retentionsByOrderId) {
    CompletableFuture<Void> last = completedFuture(null);
    for (OrderRequest request : requests) {
      last =
          last.thenCompose(
                  _ ->
                      TargetPurger.createForRequest(resources, records, request)
                          .purgeDeferredTargets())
              .thenAccept(retention -> retentionsByOrderId.put(request.order().getId(), retention));
    }
    return last;
  }

  private CompletableFuture<OrderRecord> recordSavedOutcome(
      Decision decision, OrderRecord.Saved phase, OrderRecord.Retention retention) {
    return records.updateRecord(
        decision.orderId(),
        order ->
            order.isRunning()
                ? order.withSavedOutcome(decision.outcome(), phase, retention)
                : order);
  }

  private CompletableFuture<List<OrderRequest>> readRequests(List<String> orderIds) {
    return resources
        .mapRecords(orderIds, records::findRequest)
        .thenApply(requests -> requests.stream().flatMap(Optional::stream).toList());
  }
}
