package io.purgedb.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.erasure.RuleGap;
import io.purgedb.coordinator.job.JobSource;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds and closes each {@link RuleGap}: in a restore, and once for each serving database and
 * feature level after the start of a node.
 */
final class RuleGapSearch implements JobSource {
  static final String KIND = "rule_gaps";

  /** The states of one rule, by the index of the shards that should store it. */
  private record SplitRule(List<Integer> shardIndexes, Map<Integer, Rule> rulesByShard) {}

  private record Check(long databaseId, int featureLevel) {}

  private final BackupContext context;
  private final Set<Check> startedChecks = new HashSet<>();

  RuleGapSearch(BackupContext context) {
    this.context = context;
  }

  /** Closes the gaps of a staging database that has its registry, and no documents yet. */
  static CompletableFuture<?> fillGaps(BackupContext context, DatabaseInfo staging) {
    // A shard that was released without the selector may have admitted matches without exemption.
    return findGaps(context.reader(), staging, rule -> rule.phase() != RulePhase.RELEASED)
        .thenCompose(
            gaps -> {
              Map<Integer, List<Rule>> rulesByShard = new TreeMap<>();
              for (RuleGap gap : gaps) {
                for (int index : gap.shardIndexes()) {
                  rulesByShard.computeIfAbsent(index, _ -> new ArrayList<>()).add(gap.rule());
                }
              }
              return Futures.runInSequence(
                  rulesByShard.entrySet().stream()
                      .map(entry -> new RuleBatch(entry.getKey(), entry.getValue()))
                      .toList(),
                  batch ->
                      context
                          .writer()
                          .storeShardRules(staging, batch, RestoreProtocol.Mode.STORE_ALL));
            });
  }

  /** The check stores no job, so it runs beside the search, which repeats it after a failure. */
  @Override
  public CompletableFuture<List<String>> listUnfinishedJobs(
      DatabaseInfo database, @Nullable String beforeName, int limit) {
    Check check = new Check(database.id(), context.metadata().getCurrent().getFeatureLevel());
    if (database.getState().isServing() && startedChecks.add(check)) {
      findGaps(context.reader(), database, _ -> true)
          .thenCompose(gaps -> repairGaps(database, gaps))
          .exceptionallyAsync(
              _ -> {
                startedChecks.remove(check);
                return null;
              },
              context.loop());
    }
    return completedFuture(List.of());
  }

  @Override
  public boolean resumeJob(DatabaseInfo database, String name) {
    return false;
  }

  /** Attempts every gap, and fails if one remains. */
  private CompletableFuture<Void> repairGaps(DatabaseInfo database, List<RuleGap> gaps) {
    List<CompletableFuture<?>> repairs = new ArrayList<>();
    return Futures.runInSequence(
            gaps,
            gap -> {
              CompletableFuture<?> repair = context.erasures().repairRule(database, gap);
              repairs.add(repair);
              return repair.exceptionally(_ -> null);
            })
        .thenCompose(_ -> Futures.awaitAll(repairs));
  }

  /** {@code isGap} tests the rule of a shard that has it without the selector. */
  private static CompletableFuture<List<RuleGap>> findGaps(
      StateReader reader, DatabaseInfo database, Predicate<Rule> isGap) {
    if (!database.isPartitioned()) {
      return completedFuture(List.of());
    }
    List<StateReader.Source> shards = StateReader.listShards(database);
    Map<RuleId, SplitRule> splitRules = new TreeMap<>();
    return reader
        .scanSources(
            shards,
            StateScan.Scope.ERASURE_RECORDS,
            (_, records) -> {
              records.stream()
                  .filter(RegistryRecords::isReceipt)
                  .forEach(
                      receipt -> {
                        List<Integer> indexes =
                            RuleGap.listSplitShards(receipt, database.getShardCount());
                        if (!indexes.isEmpty()) {
                          splitRules.put(
                              RuleId.parseId(RegistryRecords.getOrderId(receipt)),
                              new SplitRule(indexes, new HashMap<>()));
                        }
                      });
              return completedFuture(true);
            })
        .thenCompose(
            _ ->
                reader.scanSources(
                    splitRules.isEmpty() ? List.of() : shards,
                    StateScan.Scope.RULES,
                    (shardIndex, records) -> {
                      for (Rule rule : records.stream().map(RuleCodec::decodeRecord).toList()) {
                        SplitRule split = splitRules.get(rule.id());
                        if (split != null && RuleBatch.isTransferable(rule)) {
                          split.rulesByShard.merge(shardIndex, rule, Rule::mergeRule);
                        }
                      }
                      return completedFuture(true);
                    }))
        .thenApply(
            _ ->
                splitRules.values().stream()
                    .flatMap(split -> findGap(split, isGap).stream())
                    .toList());
  }

  private static Optional<RuleGap> findGap(SplitRule split, Predicate<Rule> isGap) {
    List<Integer> indexes =
        split.shardIndexes.stream()
            .filter(
                index -> {
                  Rule stored = split.rulesByShard.get(index);
                  return stored == null || (!stored.hasPartition() && isGap.test(stored));
                })
            .toList();
    return split.rulesByShard.values().stream()
        .reduce(Rule::mergeRule)
        .filter(rule -> rule.hasPartition() && !indexes.isEmpty())
        .map(rule -> new RuleGap(rule, indexes));
  }
}
