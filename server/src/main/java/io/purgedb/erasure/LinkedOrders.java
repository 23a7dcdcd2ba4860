package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RestoreMerge;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations on orders that a standby and its promotion need. Thread-safe. */
public final class LinkedOrders {
  /** {@code disks} are those that the audit of the standby did not reach. */
  public record ErasedOrder(SavedOrder order, List<UnerasedDisk> disks) {}

  /** The progress of {@link #repeatRule}. {@code sparedKeys} are the matches that remain. */
  public record Repetition(boolean isRunning, boolean hasFailed, List<DocumentKey> sparedKeys) {}

  /** Asks the standby of {@code link} which of {@code orders} it has erased. */
  @FunctionalInterface
  public interface StandbyAudit {
    CompletableFuture<List<ErasedOrder>> auditOrders(
        DatabaseState.Linked link, List<SavedOrder> orders);
  }

  private static final String REPETITION_PREFIX = "handover of ";

  private final OrderScheduler scheduler;
  private final Function<DatabaseInfo, OrderRecords> recordsFactory;
  private final EventLoop loop;

  LinkedOrders(OrderScheduler scheduler, Function<DatabaseInfo, OrderRecords> recordsFactory) {
    this.scheduler = scheduler;
    this.recordsFactory = recordsFactory;
    loop = scheduler.resources.loop();
  }

  /** Until this call, no order of a database with a standby becomes erased. */
  public void setStandbyAudit(StandbyAudit audit) {
    scheduler.standbyAudit.complete(audit);
  }

  /** Returns whether this cluster has used a disk that it cannot erase. */
  public CompletableFuture<Boolean> hasUnerasedDisks() {
    return scheduler.clusterAudit.readUnerasedDisks().thenApply(disks -> !disks.isEmpty());
  }

  /**
   * Returns, by shard index, the released rules of the saved orders whose receipts among {@code
   * states} record a release.
   */
  public static Map<Integer, List<Rule>> listReleases(
      DatabaseInfo database, List<Document> states) {
    Map<Integer, List<Rule>> rulesByShard = new TreeMap<>();
    states.stream()
        .filter(RegistryRecords::isReceipt)
        .map(state -> OrderRecords.parseRecord(state).withShardCount(database.getShardCount()))
        .filter(order -> order.release() != null && !order.isRunning())
        .forEach(
            order -> {
              Rule rule = new Rule(order.getRuleId(), RulePhase.RELEASED, new RuleSelector.None());
              for (int index : order.submission().listRuleShards()) {
                rulesByShard.computeIfAbsent(index, _ -> new ArrayList<>()).add(rule);
              }
            });
    return rulesByShard;
  }

  /** Completes once no file of {@code standby} holds what the order has purged there. */
  public CompletableFuture<List<UnerasedDisk>> awaitErasure(DatabaseInfo standby, String orderId) {
    OrderRecords records = recordsFactory.apply(standby);
    return records
        .readRecord(orderId)
        .thenComposeAsync(order -> scheduler.getAudit(records).awaitErasure(order), loop);
  }

  /**
   * Returns the states that remove the requests of selector orders among {@code states}. Such an
   * order would test documents that the former primary has corrected, and miss its later ones.
   */
  public CompletableFuture<List<Document>> createRequestRemovals(
      DatabaseInfo database, List<Document> states) {
    OrderRecords records = recordsFactory.apply(database);
    return scheduler.resources.mapRecords(
        states.stream().filter(records::isSelectorRequest).toList(),
        state ->
            records
                .documents()
                .read(database, state.id(), true)
                .thenApply(request -> RestoreMerge.suppressLeaves(request, _ -> true)));
  }

  /**
   * Returns the states that make an order run again, unless {@code received} says that the database
   * has all its purges. Without its request it then fails.
   */
  public CompletableFuture<List<Document>> createResetStates(
      DatabaseInfo database, String orderId, @Nullable SavedOrder received) {
    return recordsFactory
        .apply(database)
        .documents()
        .read(database, HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId), true)
        .thenApply(
            receipt -> received == null ? resetOrder(receipt) : resetRetention(receipt, received));
  }

  private static List<Document> resetOrder(Document receipt) {
    OrderRecord order = OrderRecords.parseRecord(receipt);
    return order.isRunning() || order.outcome().hasNoRule()
        ? List.of()
        : List.of(OrderRecords.replaceBodies(receipt, order.withPhase(new OrderRecord.Accepted())));
  }

  /** The database may lack the purges that followed the release of a legal hold. */
  private static List<Document> resetRetention(Document receipt, SavedOrder received) {
    OrderRecord order = OrderRecords.parseRecord(receipt);
    OrderRecord.Retention retention = order.getRetention();
    return retention.retainedCount() >= received.retainedCount()
        ? List.of()
        : List.of(
            OrderRecords.replaceBodies(
                receipt,
                order.withRetention(
                    new OrderRecord.Retention(
                        received.retainedCount(), retention.holdNames(), retention.heldAt()))));
  }

  /**
   * Stores the records of a former primary's {@code receipts}, whose purges {@code database} has. A
   * device that had checked this database before those purges must check it again.
   */
  public CompletableFuture<?> mergeReceipts(DatabaseInfo database, List<Document> receipts) {
    OrderRecords records = recordsFactory.apply(database);
    return records
        .raisePosition()
        .thenCompose(
            position ->
                scheduler.resources.mapRecords(
                    receipts,
                    receipt -> {
                      OrderRecord order =
                          OrderRecords.parseRecord(receipt)
                              .withShardCount(database.getShardCount());
                      return records.mergeRecord(position.map(order::withPosition).orElse(order));
                    }));
  }

  /**
   * Stores those of a former primary's {@code receipts} whose orders are unknown here as {@link
   * OrderRecord.AwaitingHandover}, so that they can be released. A known order gains the release,
   * which its rule already has.
   */
  public CompletableFuture<?> addReceipts(DatabaseInfo database, List<Document> receipts) {
    OrderRecords records = recordsFactory.apply(database);
    return scheduler.resources.mapRecords(
        receipts.stream()
            .map(OrderRecords::parseRecord)
            .filter(order -> !order.outcome().hasNoRule())
            .map(order -> order.withShardCount(database.getShardCount()).withAwaitedHandover())
            .toList(),
        order ->
            records
                .findRecord(order.getId())
                .thenCompose(
                    stored ->
                        stored.map(OrderRecord::isAwaitingHandover).orElse(true)
                            ? addRecord(records, order)
                            : addRelease(records, order)));
  }

  private static CompletableFuture<Void> addRelease(OrderRecords records, OrderRecord order) {
    return order.release() == null
        ? completedFuture(null)
        : records
            .updateRecord(
                order.getId(),
                stored -> stored.release() == null ? stored.withRelease(order.release()) : stored)
            .thenRun(() -> {});
  }

  private CompletableFuture<Void> addRecord(OrderRecords records, OrderRecord order) {
    return records
        .createPartitionEntry(order)
        .thenCompose(_ -> records.mergeRecord(order))
        .thenCompose(_ -> records.markUnfinished(order))
        .thenRunAsync(() -> scheduler.resumeJob(records.database(), order.getId()), loop);
  }

  /**
   * Stores the failures that an accepted loss has caused, because a standby has no loss marker.
   * Fails with status 503 if one is missing and {@code database} refuses edits.
   */
  public CompletableFuture<?> storeLossFailures(DatabaseInfo database) {
    return new LostJobSearch(scheduler.resources, recordsFactory.apply(database)).restoreLostJobs();
  }

  /** See {@link OrderReopener}. */
  public CompletableFuture<?> reopenOrder(
      DatabaseInfo database,
      RuleId orderId,
      Function<DocumentKey, CompletableFuture<Document>> stateReader) {
    return new OrderReopener(scheduler, recordsFactory.apply(database), stateReader)
        .reopenOrder(orderId);
  }

  /**
   * Fails with status 409 if {@code order} is the repetition of a standing order. That has no
   * selector of its own, so its receipt would be false after the release of {@code order}.
   */
  static CompletableFuture<Void> checkOriginalReleased(OrderRecords records, OrderRecord order) {
    String originalId = order.submission().reference().replace(REPETITION_PREFIX, "");
    if (!OrderIds.isValid(originalId)
        || !RuleId.parseId(originalId).deriveHandoverId().equals(order.getRuleId())) {
      return completedFuture(null);
    }
    return records
        .findRecord(originalId)
        .thenAccept(
            original -> {
              if (original.map(OrderRecord::isStanding).orElse(true)) {
                throw DatabaseException.createConflict(
                    "This order holds the selector of the standing order "
                        + originalId
                        + ". Release that one first.");
              }
            });
  }

  /** Returns the documents of one shard that violate any of {@code rules}. It has no effect. */
  public CompletableFuture<List<DocumentKey>> findMatches(
      DatabaseInfo database, int shardIndex, List<Rule> rules) {
    List<RulePreparer.Candidate> candidates =
        rules.stream()
            .map(
                rule ->
                    new RulePreparer.Candidate(
                        rule.withPhase(RulePhase.BLOCKED), ErasureService.MAX_TARGET_COUNT))
            .toList();
    return scheduler
        .batches
        .preparer
        .countMatches(new ShardId(database.id(), shardIndex), candidates)
        .thenApply(
            result ->
                result.matches().stream().map(match -> match.target().key()).distinct().toList());
  }

  /**
   * Runs the selector of a former primary's {@code rule} as a new order, whose id is derived from
   * the original one. If the original is released, the new order only stores the rule, and spares
   * the documents that match it now.
   *
   * @param shardIndex that of a shard with the rule
   * @param receipt the former primary's state of the original's receipt
   */
  public CompletableFuture<Repetition> repeatRule(
      DatabaseInfo database, int shardIndex, Rule rule, Document receipt) {
    OrderRecords records = recordsFactory.apply(database);
    return records
        .findRecord(rule.id().toString())
        .thenApply(
            own ->
                Stream.concat(
                        own.stream(),
                        Stream.of(receipt)
                            .filter(RegistryRecords::isReceipt)
                            .map(
                                state ->
                                    OrderRecords.parseRecord(state)
                                        .withShardCount(database.getShardCount())))
                    .reduce(OrderRecord::mergeRecords))
        .thenCompose(original -> createRepetition(records, shardIndex, rule, original))
        .thenCompose(request -> runRepetition(records, request));
  }

  /** A release that has reached any shard counts, because a client may have written there. */
  private CompletableFuture<OrderRequest> createRepetition(
      OrderRecords records, int shardIndex, Rule rule, Optional<OrderRecord> original) {
    HashedPartition partition =
        original
            .map(order -> order.submission().partition())
            .orElse(
                rule.hasPartition() ? new HashedPartition(rule.partitionHash(), shardIndex) : null);
    List<Integer> shards =
        original.map(order -> order.submission().listRuleShards()).orElse(List.of(shardIndex));
    return scheduler
        .resources
        .readRules(records.database(), shards, rule.id())
        .thenApply(
            stored -> {
              boolean isStanding =
                  stored.stream().reduce(rule, Rule::mergeRule).phase() == RulePhase.ENFORCED
                      && original.map(OrderRecord::isStanding).orElse(true);
              OrderRequest request =
                  OrderRepetition.createRequest(
                      records,
                      rule.withPhase(isStanding ? RulePhase.ENFORCED : RulePhase.RELEASED),
                      rule.hasPartition() ? partition : null,
                      RuleId.HANDOVER_SALT,
                      REPETITION_PREFIX + rule.id());
              // An unfinished original continues here, and its rule would drop a spared match.
              return isStanding || original.filter(OrderRecord::isRunning).isPresent()
                  ? request
                  : request.withSparedMatches();
            });
  }

  private CompletableFuture<Repetition> runRepetition(OrderRecords records, OrderRequest request) {
    return records
        .findRecord(request.order().getId())
        .thenCompose(
            order ->
                order
                    .map(CompletableFuture::completedFuture)
                    .orElseGet(() -> records.createOrder(request)))
        .thenComposeAsync(
            order -> {
              if (order.isRunning()) {
                scheduler.resumeJob(records.database(), order.getId());
              }
              boolean hasFailed = order.outcome().error() != null;
              return order.isRunning() || hasFailed || request.purgesMatches()
                  ? completedFuture(new Repetition(order.isRunning(), hasFailed, List.of()))
                  : scheduler
                      .resources
                      .readRules(
                          records.database(),
                          order.submission().listRuleShards(),
                          order.getRuleId())
                      .thenApply(
                          rules ->
                              new Repetition(
                                  false,
                                  false,
                                  rules.stream()
                                      .flatMap(rule -> rule.deferredTargets().keys().stream())
                                      .distinct()
                                      .toList()));
            },
            loop);
  }
}
