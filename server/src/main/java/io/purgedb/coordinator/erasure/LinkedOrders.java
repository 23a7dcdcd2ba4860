package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RestoreMerge;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.EventLoop;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The operations on orders that a standby and its promotion need. Thread-safe. */
public final class LinkedOrders {
  /** {@code disks} are those that the audit of the standby did not reach. */
  public record ErasedOrder(SavedOrder order, List<UnerasedDisk> disks) {}

  /** Asks the standby of {@code link} which of {@code orders} it has erased. */
  @FunctionalInterface
  public interface StandbyAudit {
    CompletableFuture<List<ErasedOrder>> auditOrders(
        DatabaseState.Linked link, List<SavedOrder> orders);
  }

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

  /** Completes once no file of {@code standby} holds what the order has purged there. */
  public CompletableFuture<List<UnerasedDisk>> awaitErasure(DatabaseInfo standby, String orderId) {
    OrderRecords records = recordsFactory.apply(standby);
    return records
        .readRecord(orderId)
        .thenComposeAsync(order -> scheduler.getAudit(records).awaitErasure(order), loop);
  }

  /**
   * Returns the states that make an order run again, unless {@code received} says that the database
   * has all its purges. Without its request it then fails. A selector order always does, since its
   * decision did not count the documents that were corrected on the former primary.
   */
  public CompletableFuture<List<Document>> createResetStates(
      DatabaseInfo database, String orderId, @Nullable SavedOrder received) {
    DocumentService documents = recordsFactory.apply(database).documents();
    return documents
        .read(database, HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId), true)
        .thenCombine(
            documents.read(database, OrderRecords.createRequestId(orderId), true),
            (receipt, request) ->
                received == null
                    ? resetOrder(receipt, request)
                    : resetRetention(receipt, received));
  }

  private static List<Document> resetOrder(Document receipt, Document request) {
    OrderRecord order = OrderRecords.parseRecord(receipt);
    List<Document> states = new ArrayList<>();
    if (order.submission().kind() != Receipt.Kind.IDS && !request.leaves().isEmpty()) {
      states.add(RestoreMerge.suppressLeaves(request, _ -> true));
    }
    if (!order.isRunning() && !order.outcome().hasNoRule()) {
      states.add(replaceRecord(receipt, order.withPhase(new OrderRecord.Accepted())));
    }
    return states;
  }

  /** The database may lack the purges that followed the release of a legal hold. */
  private static List<Document> resetRetention(Document receipt, SavedOrder received) {
    OrderRecord order = OrderRecords.parseRecord(receipt);
    OrderRecord.Retention retention = order.getRetention();
    return retention.retainedCount() >= received.retainedCount()
        ? List.of()
        : List.of(
            replaceRecord(
                receipt,
                order.withRetention(
                    new OrderRecord.Retention(
                        received.retainedCount(), retention.holdNames(), retention.heldAt()))));
  }

  /** A record is the merge of all leaves, so {@code order} supersedes each of them. */
  private static Document replaceRecord(Document receipt, OrderRecord order) {
    Content content = new Content(false, AdminJson.MAPPER.writeValueAsBytes(order), new byte[0]);
    Document next = receipt;
    for (Leaf leaf : receipt.leaves()) {
      Revision parent = leaf.revision();
      Revision child = new Revision(parent.generation() + 1, parent.hashHigh(), parent.hashLow());
      next =
          new Mutation.AddLeaf(
                  receipt.id(), List.of(child, parent), leaf.epoch(), content, Integer.MAX_VALUE)
              .applyTo(next);
    }
    return next;
  }

  /**
   * Runs the selector of a former primary's {@code rule} as a new order, unless {@code database}
   * has applied all of the original one. Fails with status 503 until that order is saved.
   */
  public CompletableFuture<Void> repeatRule(DatabaseInfo database, int shardIndex, Rule rule) {
    if (rule.selector().json().length == 0) {
      return completedFuture(null);
    }
    OrderRecords records = recordsFactory.apply(database);
    return records
        .findRecord(rule.id().toString())
        .thenCompose(
            original ->
                original
                        .filter(order -> !order.isRunning() && order.outcome().error() == null)
                        .isPresent()
                    ? completedFuture(null)
                    : records
                        .createOrder(createRepetition(records, shardIndex, rule))
                        .thenAcceptAsync(order -> requireSaved(database, order), loop));
  }

  private void requireSaved(DatabaseInfo database, OrderRecord order) {
    if (order.isRunning()) {
      scheduler.resumeJob(database, order.getId());
      throw DatabaseException.createUnavailable(
          "The erasure order " + order.getId() + " is running.");
    }
  }

  /** The id is derived from the original one, so a repeated handover finds the same order. */
  private static OrderRequest createRepetition(OrderRecords records, int shardIndex, Rule rule) {
    String orderId = new RuleId(rule.id().high(), rule.id().mixInto(0) >>> 16).toString();
    HashedPartition partition =
        rule.hasPartition() ? new HashedPartition(rule.partitionHash(), shardIndex) : null;
    OrderRecord.Submission submission =
        new OrderRecord.Submission(
            orderId,
            "handover of " + rule.id(),
            null,
            Receipt.Kind.SELECTOR,
            rule.selector() instanceof RuleSelector.Plain,
            rule.phase() == RulePhase.ENFORCED,
            OrderIds.formatCreationTime(orderId),
            0L,
            null,
            false,
            OrderPlanner.listSelectorShards(records, orderId, partition),
            partition,
            null,
            false,
            records.database().getShardCount());
    return new OrderRequest(
        OrderRecord.createAccepted(submission, 0, 0),
        List.of(),
        new String(rule.selector().json(), UTF_8),
        ErasureService.MAX_TARGET_COUNT,
        BigInteger.ONE,
        records.computeDatabaseInstance(),
        records.getCurrentDatabase().getHolds().getVersion());
  }
}
