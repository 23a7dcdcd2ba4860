package io.purgedb.standby;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.backup.BackupContext;
import io.purgedb.backup.StateReader;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.ServerUuid;
import io.purgedb.erasure.LinkedOrders;
import io.purgedb.model.DatabaseException;
import io.purgedb.replication.quorum.RestoreProtocol;
import io.purgedb.rule.Rule;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.StateScan;
import io.purgedb.transfer.RuleBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** Makes the partial stream of a standby consistent before it serves. It may be repeated. */
final class PromotionPreparer {
  private static final int MAX_BATCH_RULE_COUNT = 4096;

  private final BackupContext context;
  private final DatabaseInfo database;
  private final StandbyRecords records;

  PromotionPreparer(LinkSession session) {
    context = session.context();
    database = session.database();
    records = session.openRecords(session.getLink().term());
  }

  CompletableFuture<?> preparePromotion() {
    return context
        .freezes()
        .freezeCopies(
            context.metadata().getCurrent().getCurrentState(database),
            database.lifecycle().stateVersion())
        .thenCompose(_ -> context.reader().saveUnsavedChanges(database))
        .thenCompose(_ -> recordPromotion())
        .thenCompose(_ -> removeSelectorRequests())
        .thenCompose(_ -> context.reader().listUnfinishedOrders(database))
        .thenCompose(orderIds -> Futures.runInSequence(orderIds, this::resetIncompleteOrder))
        .thenCompose(_ -> applyReleases())
        .thenCompose(
            _ ->
                context
                    .metadata()
                    .submit(ServerUuid.createChangeCommand(context.metadata().getCurrent())));
  }

  /** A former owner of the job could read the heads after the database has begun to serve. */
  private CompletableFuture<?> recordPromotion() {
    return context
        .reader()
        .readHeadsOfAllCopies(database)
        .thenCompose(
            heads ->
                context
                    .metadata()
                    .readLatest()
                    .thenCompose(
                        cluster -> {
                          DatabaseInfo latest = cluster.getDatabase(database.id());
                          return latest.lifecycle().equals(database.lifecycle())
                              ? records.storePromotion(Promotion.describeDatabase(latest, heads))
                              : failedFuture(
                                  DatabaseException.createConflict(
                                      "The phase of the database has changed."));
                        }));
  }

  /** The stream may have sent a request without the receipt of its order. */
  private CompletableFuture<?> removeSelectorRequests() {
    LinkedOrders orders = context.erasures().getLinkedOrders();
    return context
        .reader()
        .scanSources(
            StateReader.listShards(database),
            StateScan.Scope.ERASURE_RECORDS,
            (_, states) ->
                orders
                    .createRequestRemovals(database, states)
                    .thenCompose(
                        removals ->
                            context
                                .writer()
                                .storeStates(database, removals, RestoreProtocol.Mode.PROMOTION))
                    .thenApply(_ -> true));
  }

  private CompletableFuture<?> resetIncompleteOrder(String orderId) {
    return records
        .findReceivedOrder(orderId)
        .thenCompose(
            received ->
                context
                    .erasures()
                    .getLinkedOrders()
                    .createResetStates(database, orderId, received.orElse(null)))
        .thenCompose(
            // A former owner must not reset an order that has continued since.
            states ->
                context.writer().storeStates(database, states, RestoreProtocol.Mode.PROMOTION));
  }

  /** The stream sends a receipt before the rules of its order, which may thus lack its release. */
  private CompletableFuture<?> applyReleases() {
    // The scans visit their pages on one loop.
    Map<Integer, List<Rule>> rulesByShard = new TreeMap<>();
    return context
        .reader()
        .scanSources(
            StateReader.listShards(database),
            StateScan.Scope.ERASURE_RECORDS,
            (_, states) -> {
              LinkedOrders.listReleases(database, states)
                  .forEach(
                      (index, rules) ->
                          rulesByShard
                              .computeIfAbsent(index, _ -> new ArrayList<>())
                              .addAll(rules));
              return completedFuture(true);
            })
        .thenCompose(
            _ ->
                Futures.awaitAll(
                    rulesByShard.entrySet().stream()
                        .map(entry -> storeRules(entry.getKey(), entry.getValue()))
                        .toList()));
  }

  private CompletableFuture<Void> storeRules(int shardIndex, List<Rule> rules) {
    return Futures.runInSequence(
        rules.stream().gather(Gatherers.windowFixed(MAX_BATCH_RULE_COUNT)).toList(),
        batch ->
            context
                .writer()
                .storeShardRules(
                    database, new RuleBatch(shardIndex, batch), RestoreProtocol.Mode.PROMOTION));
  }
}
