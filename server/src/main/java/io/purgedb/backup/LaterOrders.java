package io.purgedb.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.RestoredOrders;
import io.purgedb.erasure.RestoredOrders.ErasedSelector;
import io.purgedb.erasure.RestoredOrders.Repetition;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.rule.RestoreRepetitions;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The selector orders that were saved after {@code backupTime}, and whose rules alone do not keep
 * their matches out of {@code staging}. That database must have its registry. Thread-safe.
 */
public record LaterOrders(BackupContext context, DatabaseInfo staging, Instant backupTime) {
  private static final int MAX_CONCURRENT_READ_COUNT = 256;

  /** Returns the orders whose selectors the restore's client must supply. */
  public CompletableFuture<List<ErasedSelector>> listErasedSelectors() {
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
                            .ifPresent(selector -> selectorsById.put(selector.id(), selector))))
        .thenCompose(
            _ ->
                Futures.runInSequence(
                    List.copyOf(selectorsById.values()),
                    selector ->
                        listUnpurgedKeys(selector)
                            .thenAccept(
                                keys ->
                                    selectorsById.put(
                                        selector.id(), selector.withDeferredKeys(keys)))))
        .thenApply(_ -> List.copyOf(selectorsById.values()));
  }

  /** A deferral spares no match of a target that the order has purged since. */
  private CompletableFuture<List<DocumentKey>> listUnpurgedKeys(ErasedSelector selector) {
    RuleId orderId = RuleId.parseId(selector.id());
    List<DocumentKey> keys = new ArrayList<>();
    return Futures.runInSequence(
            selector.deferredKeys().stream()
                .gather(Gatherers.windowFixed(MAX_CONCURRENT_READ_COUNT))
                .toList(),
            group ->
                Futures.collectAll(
                        group.stream()
                            .map(key -> context.writer().readState(staging, key))
                            .toList())
                    .thenAccept(
                        states ->
                            states.stream()
                                .filter(state -> !state.covers().orderIds().contains(orderId))
                                .forEach(state -> keys.add(state.key()))))
        .thenApply(_ -> keys);
  }

  /**
   * Stores one of the {@link RestoreRepetitions} of each order that needs it, and returns the new
   * ids by the released ones.
   *
   * @param idsWithHistory the orders whose discarded history the client has uploaded
   */
  public CompletableFuture<Map<String, String>> repeatOrders(Set<String> idsWithHistory) {
    Map<String, String> newIdsByReleasedId = new TreeMap<>();
    return readRules(StateReader.listShards(staging))
        .thenCompose(rulesById -> createRepetitions(rulesById, idsWithHistory))
        .thenCompose(
            repetitions ->
                Futures.runInSequence(
                    List.copyOf(repetitions.entrySet()),
                    entry -> {
                      newIdsByReleasedId.put(
                          entry.getKey(), entry.getValue().rule().id().toString());
                      return storeRepetition(entry.getValue());
                    }))
        .thenApply(_ -> newIdsByReleasedId);
  }

  private CompletableFuture<?> storeRepetition(Repetition repetition) {
    StateWriter writer = context.writer();
    return Futures.awaitAll(
            repetition.shardIndexes().stream()
                .map(index -> new RuleBatch(index, List.of(repetition.rule())))
                .map(
                    batch -> writer.storeShardRules(staging, batch, RestoreProtocol.Mode.STORE_ALL))
                .toList())
        .thenCompose(
            _ -> writer.storeStates(staging, repetition.states(), RestoreProtocol.Mode.STORE_ALL));
  }

  /**
   * A released rule refuses a superseded match only if the database knows its successor. That needs
   * a former database or a file with that rule, which supplies the {@link
   * io.purgedb.model.DiscardedHistory}.
   */
  private CompletableFuture<Map<String, Repetition>> createRepetitions(
      Map<String, Map<Integer, Rule>> rulesById, Set<String> idsWithHistory) {
    Map<String, Map<Integer, Rule>> releasedRules = new TreeMap<>(rulesById);
    releasedRules.keySet().removeAll(idsWithHistory);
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
                    if (releasedRules.containsKey(orderId)) {
                      RuleId newId =
                          RestoreRepetitions.findUnreleasedId(
                              RuleId.parseId(orderId),
                              id ->
                                  rulesById.getOrDefault(id.toString(), Map.of()).values().stream()
                                      .anyMatch(rule -> rule.phase() == RulePhase.RELEASED));
                      repetitionsByReleasedId.put(
                          orderId, orders.createRepetition(newId, receipt, context.loop()));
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
