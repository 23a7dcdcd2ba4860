package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs Prepare for one batch, and proposes a decision for each of its orders. */
record BatchPreparer(OrderResources resources, OrderRecords records, ScanQueue scans) {
  /** If {@code needsPrepare} is true, {@code decision} lacks the matches of this database. */
  private record Entry(OrderRequest request, Decision decision, boolean needsPrepare) {}

  /** Bounds the memory of a batch. */
  private static final int MAX_MATCH_COUNT = 2 * ErasureService.MAX_TARGET_COUNT;

  /** About 64 targets. More are stored by themselves, so the state of a batch stays small. */
  private static final int MAX_INLINE_TARGETS_LENGTH = 2048;

  CompletableFuture<BatchJob.Event> prepareOrders(List<OrderRequest> requests) {
    EventLoop loop = resources.loop();
    return resources
        .mapRecords(requests, this::createEntry)
        .thenComposeAsync(
            entries ->
                prepareRules(entries)
                    .thenCompose(this::deferHeldTargets)
                    .thenCompose(
                        findings -> loop.offload(() -> proposeDecisions(entries, findings)))
                    .thenCompose(decisions -> saveLargeTargets(entries, decisions)),
            loop);
  }

  private CompletableFuture<Entry> createEntry(OrderRequest request) {
    OrderRecord order = request.order();
    Decision empty = Decision.createEmpty(request, records.deriveDigestKey(order.getId()));
    if (records.computeDatabaseInstance().equals(request.databaseInstance())) {
      return completedFuture(new Entry(request, empty, true));
    }
    return resources
        .rules()
        .readRules(
            new ShardId(records.database().id(), order.submission().listRuleShards().getFirst()),
            List.of(order.getRuleId()))
        .thenApply(rules -> rules.stream().anyMatch(BatchPreparer::isEnforced))
        .thenCombine(
            records.findDecision(order.getId()),
            (isEnforced, earlier) ->
                earlier
                    .map(
                        decision ->
                            new Entry(
                                request,
                                decision,
                                !isEnforced && decision.outcome().error() == null))
                    .orElseGet(() -> createUndecidedEntry(request, empty, isEnforced)));
  }

  /**
   * For an order that a deletion or a restore has carried here without a decision. Those copy an
   * enforced rule to every shard. After a deletion nothing is left to count, so {@code max_matches}
   * would protect no backup.
   */
  private Entry createUndecidedEntry(OrderRequest request, Decision empty, boolean isEnforced) {
    if (isEnforced) {
      return new Entry(request, empty.withError(OrderFailures.INCOMPLETE_FILE, false), false);
    }
    return request.databaseInstance() == null
            || RestoreRules.isRestored(records.database())
            || records.getCurrentDatabase().getState() instanceof DatabaseState.Linked
        ? new Entry(request, empty, true)
        : new Entry(request, empty.withError(OrderFailures.DATABASE_DELETED, true), false);
  }

  static boolean isEnforced(Rule rule) {
    return rule.phase() == RulePhase.ENFORCED || rule.phase() == RulePhase.RELEASED;
  }

  /** Completes on the loop. */
  private CompletableFuture<Map<String, DatabaseScan.Findings>> prepareRules(List<Entry> entries) {
    List<ScanRequest> requests =
        entries.stream()
            .filter(Entry::needsPrepare)
            .map(entry -> entry.request.createScanRequest())
            .toList();
    return scans
        .getCommonScan(requests)
        .thenCompose(
            scan ->
                scan.prepareOrders(requests.stream().map(ScanRequest::orderId).toList())
                    .whenCompleteAsync(
                        (_, failure) -> {
                          if (failure != null) {
                            scans.discardScan(scan);
                          }
                        },
                        resources.loop()));
  }

  /**
   * Defers the matches that were tested without a hold that is in effect now, or all matches if the
   * holds cannot be read. A later hold finds the blocked rules in its {@link PreparedOrderBarrier}.
   * Completes on the loop.
   */
  private CompletableFuture<Map<String, DatabaseScan.Findings>> deferHeldTargets(
      Map<String, DatabaseScan.Findings> findingsByOrderId) {
    return records
        .queries()
        .getMetadata()
        .readFromQuorum(records.getCurrentDatabase())
        .thenApply(state -> state.getCurrentState(records.database()).getHolds().getVersion())
        .exceptionally(_ -> Long.MAX_VALUE)
        .thenApplyAsync(
            holdVersion -> {
              for (DatabaseScan.Findings findings : findingsByOrderId.values()) {
                findings.matches.replaceAll(match -> match.deferIfPossiblyHeld(holdVersion));
              }
              return findingsByOrderId;
            },
            resources.loop());
  }

  private List<Decision> proposeDecisions(
      List<Entry> entries, Map<String, DatabaseScan.Findings> findingsByOrderId) {
    List<Decision> decisions = new ArrayList<>();
    int matchCount = 0;
    for (Entry entry : entries) {
      Decision decision = entry.decision;
      DatabaseScan.Findings findings = findingsByOrderId.get(decision.orderId());
      if (findings == null) {
        decisions.add(decision);
      } else if (findings.failure != null) {
        decisions.add(decision.withError(OrderFailures.formatForReceipt(findings.failure), true));
      } else if (differsFromPreview(entry, findings)) {
        decisions.add(decision.withError(OrderFailures.PREVIEW_OUTDATED, true));
      } else if (matchCount + findings.matches.size() > MAX_MATCH_COUNT) {
        decisions.add(decision.withError(OrderFailures.BATCH_TOO_LARGE, true));
      } else {
        matchCount += findings.matches.size();
        if (entry.request.purgesMatches()) {
          resources
              .matchListener()
              .recordMatches(
                  records.getCurrentDatabase(),
                  decision.orderId(),
                  entry.request.order().submission().user(),
                  findings.matches.stream().map(RulePreparer.Match::id).toList());
        }
        decisions.add(
            entry.request.purgesMatches()
                ? decision.withMatches(
                    findings.matches, records.deriveDigestKey(decision.orderId()))
                : decision.withSparedMatches(findings.matches));
      }
    }
    return decisions;
  }

  /** An order that a former database has decided may have purged its targets, so it continues. */
  private boolean differsFromPreview(Entry entry, DatabaseScan.Findings findings) {
    String token = entry.request.previewToken();
    return token != null
        && entry.decision.targets().isEmpty()
        && !token.equals(
            OrderPlanner.computePreviewToken(
                records.database(),
                entry.request.databaseInstance(),
                findings.matches.stream().map(RulePreparer.Match::id).toList()));
  }

  /**
   * Cancels the orders whose targets do not fit on the disks. {@code decisions} are in the order of
   * {@code entries}.
   */
  private CompletableFuture<BatchJob.Event> saveLargeTargets(
      List<Entry> entries, List<Decision> decisions) {
    List<CompletableFuture<Decision>> results = new ArrayList<>();
    for (Decision decision : decisions) {
      Decision cancellation =
          entries.get(results.size()).decision.withError(OrderFailures.DISKS_FULL, true);
      boolean isCancellable = entries.get(results.size()).needsPrepare;
      results.add(
          decision.targets().length() <= MAX_INLINE_TARGETS_LENGTH
              ? completedFuture(decision)
              : resources
                  .recordSteps()
                  .submitStep(() -> records.saveTargets(decision))
                  .exceptionallyCompose(
                      failure ->
                          isCancellable
                                  && (DatabaseException.hasStatus(failure, 507)
                                      || DatabaseException.hasStatus(failure, 413))
                              ? completedFuture(cancellation)
                              : CompletableFuture.failedFuture(failure)));
    }
    return Futures.collectAll(results).thenApply(BatchJob.Prepared::new);
  }
}
