package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One scan of the shards of several orders, from which batches of them are prepared. It runs on
 * {@code loop}.
 */
final class DatabaseScan {
  /** The matches of one order in the shards so far. With a {@code failure} they are incomplete. */
  static final class Findings {
    final ScanRequest request;
    final List<RulePreparer.Match> matches = new ArrayList<>();
    long matchCount;
    @Nullable DatabaseException failure;

    Findings(ScanRequest request) {
      this.request = request;
    }

    private void addCount(RulePreparer.Result result) {
      RuleId ruleId = RuleId.parseId(request.orderId());
      matchCount += result.matchCounts().getOrDefault(ruleId, 0L);
      if (failure == null) {
        failure = result.failures().get(ruleId);
      }
      if (failure == null && matchCount > request.maxMatchCount()) {
        failure = OrderFailures.createMatchLimitError(request.maxMatchCount());
      }
    }
  }

  /**
   * Each shard may return an order's whole bound of matches. So the first shards are as many as can
   * return this number, and later ones omit the orders that have exceeded their bounds.
   */
  static final int MAX_RETURNED_MATCH_COUNT = 1_000_000;

  private static final int SHARD_COUNT_GROWTH_FACTOR = 8;

  private final EventLoop loop;
  private final RulePreparer preparer;
  private final DatabaseInfo database;
  private final Map<String, Findings> findingsByOrderId = new LinkedHashMap<>();
  private final List<RulePreparer.Scan> shardScans = new ArrayList<>();

  private DatabaseScan(EventLoop loop, RulePreparer preparer, DatabaseInfo database) {
    this.loop = loop;
    this.preparer = preparer;
    this.database = database;
  }

  static CompletableFuture<DatabaseScan> runScan(
      EventLoop loop, RulePreparer preparer, DatabaseInfo database, List<ScanRequest> requests) {
    DatabaseScan scan = new DatabaseScan(loop, preparer, database);
    requests.forEach(each -> scan.findingsByOrderId.put(each.orderId(), new Findings(each)));
    long maxMatchCount = 1 + requests.stream().mapToLong(ScanRequest::maxMatchCount).sum();
    return scan.scanShards(0, (int) Math.max(1, MAX_RETURNED_MATCH_COUNT / maxMatchCount));
  }

  /** Returns the count and the failure of a scanned order, without its matches. */
  Findings getFindings(String orderId) {
    return Objects.requireNonNull(findingsByOrderId.get(orderId));
  }

  /**
   * Prepares those of {@code orderIds} that passed the scan, and returns the final findings of all.
   * After a failure the scan is unusable.
   */
  CompletableFuture<Map<String, Findings>> prepareOrders(List<String> orderIds) {
    Map<String, Findings> finalFindings = new HashMap<>();
    Map<RuleId, Findings> prepared = new LinkedHashMap<>();
    for (String orderId : orderIds) {
      Findings findings = getFindings(orderId);
      if (findings.failure == null) {
        findings = new Findings(findings.request);
        prepared.put(RuleId.parseId(orderId), findings);
      }
      finalFindings.put(orderId, findings);
    }
    if (prepared.isEmpty()) {
      return completedFuture(finalFindings);
    }
    Function<RulePreparer.Scan, List<RuleId>> selectRuleIds =
        scan ->
            prepared.keySet().stream().filter(scan.getResult().matchCounts()::containsKey).toList();
    return RuleFanOut.callShards(
            shardScans.stream().filter(scan -> !selectRuleIds.apply(scan).isEmpty()).toList(),
            sumSelectorBytes(prepared.values().stream().map(findings -> findings.request).toList()),
            scan -> scan.prepareRules(selectRuleIds.apply(scan)))
        .thenApplyAsync(
            results -> {
              for (RulePreparer.Result result : results) {
                prepared.values().forEach(findings -> findings.addCount(result));
                for (RulePreparer.Match match : result.matches()) {
                  Findings findings = Objects.requireNonNull(prepared.get(match.target().ruleId()));
                  findings.matches.add(match);
                }
              }
              return finalFindings;
            },
            loop);
  }

  private static long sumSelectorBytes(List<ScanRequest> requests) {
    return requests.stream().mapToLong(request -> request.selector().length()).sum();
  }

  private CompletableFuture<DatabaseScan> scanShards(int firstIndex, int shardCount) {
    List<ScanRequest> requests =
        findingsByOrderId.values().stream()
            .filter(findings -> findings.failure == null)
            .map(findings -> findings.request)
            .toList();
    List<ShardId> shards =
        IntStream.range(firstIndex, database.getShardCount())
            .filter(index -> requests.stream().anyMatch(each -> each.includesShard(index)))
            .limit(shardCount)
            .mapToObj(index -> new ShardId(database.id(), index))
            .toList();
    if (requests.isEmpty() || shards.isEmpty()) {
      return completedFuture(this);
    }
    List<RulePreparer.Candidate> candidates =
        requests.stream().map(ScanRequest::createCandidate).toList();
    Function<ShardId, List<RulePreparer.Candidate>> selectCandidates =
        shard ->
            IntStream.range(0, requests.size())
                .filter(index -> requests.get(index).includesShard(shard.index()))
                .mapToObj(candidates::get)
                .toList();
    return RuleFanOut.callShards(
            shards,
            sumSelectorBytes(requests),
            shard -> preparer.scanShard(shard, selectCandidates.apply(shard)))
        .thenComposeAsync(
            scans -> {
              for (RulePreparer.Scan scan : scans) {
                shardScans.add(scan);
                RulePreparer.Result result = scan.getResult();
                findingsByOrderId.values().forEach(findings -> findings.addCount(result));
              }
              return scanShards(
                  shards.getLast().index() + 1, SHARD_COUNT_GROWTH_FACTOR * shardScans.size());
            },
            loop);
  }
}
