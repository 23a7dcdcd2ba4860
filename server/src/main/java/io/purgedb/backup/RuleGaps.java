package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.erasure.RuleGap;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds the shards that lack the selector of a rule that another shard has, or its latest state. A
 * transfer sends each state of a rule of all partitions only once, and its order may have reached
 * only some shards. Thread-safe.
 */
record RuleGaps(StateReader reader, StateWriter writer) {
  /** Bounds the size of one message. */
  private static final int MAX_BATCH_BYTES = 1 << 20;

  private static final int RULE_OVERHEAD_BYTES = 64;

  /** Closes the gaps of a staging database or a retained registry. */
  CompletableFuture<Void> fillGaps(DatabaseInfo target) {
    return readSplitShards(target)
        .thenCompose(
            splitShards ->
                findGaps(target, splitShards, true, RuleBatch::isReleasedWithoutSelector))
        .thenCompose(
            gaps ->
                Futures.awaitAll(
                    IntStream.range(0, target.getShardCount())
                        .mapToObj(
                            index ->
                                Futures.runInSequence(
                                    createBatches(index, target.getShardCount(), gaps),
                                    batch ->
                                        writer.storeShardRules(
                                            target, batch, RestoreProtocol.Mode.STORE_ALL)))
                        .toList()));
  }

  /** Returns the gaps in the rules of single partitions. */
  CompletableFuture<List<RuleGap>> findPartitionGaps(DatabaseInfo database) {
    return readSplitShards(database)
        .thenCompose(
            splitShards ->
                splitShards.isEmpty()
                    ? completedFuture(List.of())
                    : findGaps(database, splitShards, false, _ -> false));
  }

  private static List<RuleBatch> createBatches(int shardIndex, int shardCount, List<RuleGap> gaps) {
    List<RuleBatch> batches = new ArrayList<>();
    long sizeBytes = MAX_BATCH_BYTES;
    for (RuleGap gap : gaps) {
      if (gap.shardIndexes().get(shardIndex)) {
        if (sizeBytes >= MAX_BATCH_BYTES) {
          batches.add(new RuleBatch(shardIndex, new ArrayList<>()));
          sizeBytes = 0;
        }
        Rule rule = gap.rule().selectShard(shardIndex, shardCount);
        if (RuleBatch.isReleasedInPartition(rule)) {
          rule =
              new Rule(rule.id(), rule.phase(), new RuleSelector.None())
                  .withDeferredTargets(rule.deferredTargets());
        }
        batches.getLast().rules().add(rule);
        sizeBytes +=
            rule.selector().json().length
                + RULE_OVERHEAD_BYTES * (1L + rule.deferredTargets().keys().size());
      }
    }
    return batches;
  }

  /** Returns the {@link RuleGap#listSplitShards} of the orders that have any. */
  private CompletableFuture<Map<RuleId, List<Integer>>> readSplitShards(DatabaseInfo database) {
    Map<RuleId, List<Integer>> shardsById = new HashMap<>();
    return reader
        .scanSources(
            database.isPartitioned() ? StateReader.listShards(database) : List.of(),
            StateScan.Scope.ERASURE_RECORDS,
            (_, records) -> {
              for (Document receipt :
                  records.stream().filter(RegistryRecords::isReceipt).toList()) {
                List<Integer> indexes = RuleGap.listSplitShards(receipt, database.getShardCount());
                if (!indexes.isEmpty()) {
                  shardsById.put(RuleId.parseId(RegistryRecords.getOrderId(receipt)), indexes);
                }
              }
              return completedFuture(true);
            })
        .thenApply(_ -> shardsById);
  }

  /** A shard whose own state of a rule {@code isSpared} accepts has no gap. */
  private CompletableFuture<List<RuleGap>> findGaps(
      DatabaseInfo database,
      Map<RuleId, List<Integer>> splitShards,
      boolean includesAllPartitions,
      Predicate<Rule> isSpared) {
    Map<RuleId, Map<Rule, BitSet>> shardsByStateById = new TreeMap<>();
    return reader
        .scanSources(
            StateReader.listShards(database),
            StateScan.Scope.RULES,
            (shardIndex, records) -> {
              records.stream()
                  .map(RuleCodec::decodeRecord)
                  .filter(RuleBatch::isTransferable)
                  .forEach(
                      rule ->
                          shardsByStateById
                              .computeIfAbsent(rule.id(), _ -> new LinkedHashMap<>(2))
                              .computeIfAbsent(rule, _ -> new BitSet())
                              .set(shardIndex));
              return completedFuture(true);
            })
        .thenApply(
            _ -> {
              int shardCount = database.getShardCount();
              List<RuleGap> gaps = new ArrayList<>();
              for (Map<Rule, BitSet> shardsByState : shardsByStateById.values()) {
                Rule merged = shardsByState.keySet().stream().reduce(Rule::mergeRule).orElseThrow();
                BitSet indexes = new BitSet();
                if (merged.hasPartition()) {
                  splitShards.getOrDefault(merged.id(), List.of()).forEach(indexes::set);
                } else if (includesAllPartitions && hasSelector(merged)) {
                  indexes.set(0, shardCount);
                }
                shardsByState.forEach(
                    (state, shards) ->
                        shards.stream()
                            .filter(
                                index ->
                                    isSpared.test(state)
                                        || isComplete(state, merged, index, shardCount))
                            .forEach(indexes::clear));
                if (!indexes.isEmpty()) {
                  gaps.add(new RuleGap(merged, indexes));
                }
              }
              return gaps;
            });
  }

  /** Each shard of a partition's rule receives every state of it. */
  private static boolean isComplete(Rule state, Rule merged, int shardIndex, int shardCount) {
    return hasSelector(state)
        && (merged.hasPartition()
            || state.mergeRule(merged.selectShard(shardIndex, shardCount)).equals(state));
  }

  private static boolean hasSelector(Rule rule) {
    return !(rule.selector() instanceof RuleSelector.None);
  }
}
