package io.purgedb.coordinator.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.coordinator.erasure.ErasureService;
import io.purgedb.coordinator.erasure.RestoredOrders;
import io.purgedb.coordinator.erasure.RestoredOrders.ErasedSelector;
import io.purgedb.coordinator.erasure.RestoredOrders.Repetition;
import io.purgedb.model.Document;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RulePhase;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The selector orders that were saved after {@code backupTime}, and whose rules alone do not keep
 * their matches out of {@code staging}. That database must have its registry. Thread-safe.
 */
public record LaterOrders(BackupContext context, DatabaseInfo staging, Instant backupTime) {
  /**
   * The orders that need a step of the restore's client.
   *
   * @param releasedIds the orders that {@link #repeatOrders} would repeat
   */
  public record Summary(List<ErasedSelector> erasedSelectors, List<String> releasedIds) {}

  public CompletableFuture<Summary> summarizeOrders() {
    List<StateReader.Source> sources = new ArrayList<>(StateReader.listShards(staging));
    sources.addAll(listFormerShards());
    Map<String, ErasedSelector> selectorsById = new TreeMap<>();
    return readRules(StateReader.listShards(staging))
        .thenCompose(
            rulesById ->
                visitReceipts(
                        sources,
                        receipt ->
                            RestoredOrders.findErasedSelector(
                                    receipt,
                                    rulesById
                                        .getOrDefault(RegistryRecords.getOrderId(receipt), Map.of())
                                        .values())
                                .ifPresent(selector -> selectorsById.put(selector.id(), selector)))
                    .thenCompose(_ -> createRepetitions(rulesById)))
        .thenApply(
            repetitions ->
                new Summary(
                    List.copyOf(selectorsById.values()), List.copyOf(repetitions.keySet())));
  }

  /**
   * Stores a standing repetition of each of {@code releasedIds}, and returns the new ids by those.
   */
  public CompletableFuture<Map<String, String>> repeatOrders(Set<String> releasedIds) {
    Map<String, String> newIdsByReleasedId = new TreeMap<>();
    return readRules(releasedIds.isEmpty() ? List.of() : StateReader.listShards(staging))
        .thenCompose(this::createRepetitions)
        .thenCompose(
            repetitions ->
                Futures.runInSequence(
                    repetitions.entrySet().stream()
                        .filter(entry -> releasedIds.contains(entry.getKey()))
                        .toList(),
                    entry -> {
                      newIdsByReleasedId.put(entry.getKey(), entry.getValue().id());
                      return storeRepetition(entry.getValue());
                    }))
        .thenApply(_ -> newIdsByReleasedId);
  }

  private CompletableFuture<?> storeRepetition(Repetition repetition) {
    StateWriter writer = context.writer();
    return Futures.awaitAll(
            repetition.rulesByShard().entrySet().stream()
                .map(entry -> new RuleBatch(entry.getKey(), List.of(entry.getValue())))
                .map(
                    batch -> writer.storeShardRules(staging, batch, RestoreProtocol.Mode.STORE_ALL))
                .toList())
        .thenCompose(
            _ -> writer.storeStates(staging, repetition.states(), RestoreProtocol.Mode.STORE_ALL));
  }

  /**
   * A released rule refuses a superseded match only if the database knows its successor. Neither
   * the backup nor the registry does, unless a former database with that rule records its {@link
   * io.purgedb.model.DiscardedHistory}.
   */
  private CompletableFuture<Map<String, Repetition>> createRepetitions(
      Map<String, Map<Integer, Rule>> rulesById) {
    Map<String, Map<Integer, Rule>> releasedRules = new TreeMap<>(rulesById);
    releasedRules
        .values()
        .removeIf(rules -> rules.values().stream().noneMatch(LaterOrders::isReleasedWithHashes));
    Map<String, Repetition> repetitionsByReleasedId = new TreeMap<>();
    RestoredOrders orders = context.erasures().openRestoredOrders(staging);
    return readRules(releasedRules.isEmpty() ? List.of() : listFormerShards())
        .thenCompose(
            formerRules -> {
              releasedRules.keySet().removeAll(formerRules.keySet());
              return visitReceipts(
                  releasedRules.isEmpty() ? List.of() : StateReader.listShards(staging),
                  receipt -> {
                    String orderId = RegistryRecords.getOrderId(receipt);
                    Map<Integer, Rule> rules = releasedRules.get(orderId);
                    if (rules != null) {
                      repetitionsByReleasedId.put(
                          orderId, orders.createRepetition(rules, receipt, context.loop()));
                    }
                  });
            })
        .thenApply(_ -> repetitionsByReleasedId);
  }

  private static boolean isReleasedWithHashes(Rule rule) {
    return rule.phase() == RulePhase.RELEASED && rule.selector() instanceof RuleSelector.Hashed;
  }

  /** Returns the shards of the replaced database and of the retained registries. */
  private List<StateReader.Source> listFormerShards() {
    ClusterMetadata cluster = context.metadata().getCurrent();
    return Stream.concat(
            Stream.ofNullable(RestoreRules.findReplacedDatabase(cluster, staging)),
            DeletionRules.listRetained(cluster, staging.hashKey()).stream())
        .flatMap(database -> StateReader.listShards(database).stream())
        .toList();
  }

  /** Returns the rules by the id of their order, and then by the index of their shard. */
  private CompletableFuture<Map<String, Map<Integer, Rule>>> readRules(
      List<StateReader.Source> sources) {
    Map<String, Map<Integer, Rule>> rulesById = new TreeMap<>();
    return context
        .reader()
        .scanSources(
            sources,
            StateScan.Scope.RULES,
            (shardIndex, records) -> {
              for (Document record : records) {
                Rule rule = RuleCodec.decodeRecord(record);
                rulesById
                    .computeIfAbsent(rule.id().toString(), _ -> new TreeMap<>())
                    .put(shardIndex, rule);
              }
              return completedFuture(true);
            })
        .thenApply(_ -> rulesById);
  }

  /** Calls {@code visitor} on the loop. */
  private CompletableFuture<?> visitReceipts(
      List<StateReader.Source> sources, Consumer<Document> visitor) {
    return context
        .reader()
        .scanSources(
            sources,
            StateScan.Scope.ERASURE_RECORDS,
            (_, records) -> {
              records.stream()
                  .filter(RegistryRecords::isReceipt)
                  .filter(
                      receipt ->
                          RestoredOrders.isSavedAfter(
                              ErasureService.parseReceipt(receipt), backupTime))
                  .forEach(visitor);
              return completedFuture(true);
            });
  }
}
