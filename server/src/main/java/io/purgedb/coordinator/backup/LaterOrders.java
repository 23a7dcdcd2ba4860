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
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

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
    DatabaseInfo replaced =
        RestoreRules.findReplacedDatabase(context.metadata().getCurrent(), staging);
    if (replaced != null) {
      sources.addAll(StateReader.listShards(replaced));
    }
    Map<String, ErasedSelector> selectorsById = new TreeMap<>();
    return visitReceipts(
            sources,
            receipt ->
                RestoredOrders.findErasedSelector(receipt)
                    .ifPresent(selector -> selectorsById.put(selector.id(), selector)))
        .thenCompose(_ -> createRepetitions())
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
    return createRepetitions()
        .thenCompose(
            repetitions ->
                Futures.runInSequence(
                    repetitions.entrySet().stream()
                        .filter(entry -> releasedIds.contains(entry.getKey()))
                        .toList(),
                    entry -> {
                      newIdsByReleasedId.put(entry.getKey(), entry.getValue().id());
                      return context
                          .writer()
                          .storeStates(
                              staging, entry.getValue().states(), RestoreProtocol.Mode.STORE_ALL);
                    }))
        .thenApply(_ -> newIdsByReleasedId);
  }

  /**
   * A released rule refuses a superseded match only if the database knows its successor. Neither
   * the backup nor the registry does, unless the former database records its {@link
   * io.purgedb.model.DiscardedHistory}.
   */
  private CompletableFuture<Map<String, Repetition>> createRepetitions() {
    ClusterMetadata cluster = context.metadata().getCurrent();
    if (staging.lifecycle().replacedId() != 0
        || !DeletionRules.listRetained(cluster, staging.hashKey()).isEmpty()) {
      return completedFuture(Map.of());
    }
    List<StateReader.Source> shards = StateReader.listShards(staging);
    Map<String, Rule> rulesById = new TreeMap<>();
    Map<String, Repetition> repetitionsByReleasedId = new TreeMap<>();
    return visitStates(
            shards,
            StateScan.Scope.RULES,
            record -> {
              Rule rule = RuleCodec.decodeRecord(record);
              if (rule.phase() == RulePhase.RELEASED
                  && rule.selector() instanceof RuleSelector.Hashed) {
                rulesById.put(rule.id().toString(), rule);
              }
            })
        .thenCompose(
            _ ->
                visitReceipts(
                    rulesById.isEmpty() ? List.of() : shards,
                    receipt -> {
                      String orderId = RegistryRecords.getOrderId(receipt);
                      if (rulesById.containsKey(orderId)) {
                        repetitionsByReleasedId.put(
                            orderId,
                            context
                                .erasures()
                                .openRestoredOrders(staging)
                                .createRepetition(
                                    Objects.requireNonNull(rulesById.get(orderId)), receipt));
                      }
                    }))
        .thenApply(_ -> repetitionsByReleasedId);
  }

  private CompletableFuture<?> visitReceipts(
      List<StateReader.Source> sources, Consumer<Document> visitor) {
    return visitStates(
        sources,
        StateScan.Scope.ERASURE_RECORDS,
        state -> {
          if (RegistryRecords.isReceipt(state)
              && RestoredOrders.isSavedAfter(ErasureService.parseReceipt(state), backupTime)) {
            visitor.accept(state);
          }
        });
  }

  /** Calls {@code visitor} on the loop. */
  private CompletableFuture<?> visitStates(
      List<StateReader.Source> sources, StateScan.Scope scope, Consumer<Document> visitor) {
    return context
        .reader()
        .scanSources(
            sources,
            scope,
            (_, states) -> {
              states.forEach(visitor);
              return completedFuture(true);
            });
  }
}
