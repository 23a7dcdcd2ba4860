package io.purgedb.erasure;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Mutation;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.EventLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Interprets the receipts of a restore whose backup is older than their orders. Thread-safe. */
public final class RestoredOrders {
  /**
   * A {@code leaves_only} order whose matches no rule can find in a backup.
   *
   * @param deferredKeys the matches that a legal hold may retain, which the restore must keep
   */
  public record ErasedSelector(
      String id,
      String reference,
      @Nullable String selectorDigest,
      long partitionHash,
      List<DocumentKey> deferredKeys) {
    public ErasedSelector withDeferredKeys(List<DocumentKey> keys) {
      return new ErasedSelector(id, reference, selectorDigest, partitionHash, keys);
    }
  }

  /** A new order, the shards that store its rule, and the states of its documents. */
  public record Repetition(Rule rule, List<Integer> shardIndexes, List<Document> states) {}

  private final OrderRecords records;

  RestoredOrders(OrderRecords records) {
    this.records = records;
  }

  /**
   * Returns whether the order of {@code receipt} was saved after {@code time}, and failed at most
   * through an earlier restore.
   */
  public static boolean isSavedAfter(Receipt receipt, Instant time) {
    String savedAt = receipt.savedAt();
    return (receipt.error() == null || OrderFailures.MATCHES_RESTORED.equals(receipt.error()))
        && savedAt != null
        && Instant.parse(savedAt).isAfter(time);
  }

  /** Returns whether the order of {@code receipt} was saved by {@code time} without an error. */
  public static boolean isSavedBefore(Document receipt, Instant time) {
    Receipt parsed = ErasureService.parseReceipt(receipt);
    return parsed.savedAt() != null && parsed.error() == null && !isSavedAfter(parsed, time);
  }

  /** Returns whether the order of {@code receipt} is saved, and records no release. */
  public static boolean isSavedAndStanding(Document receipt) {
    OrderRecord order = OrderRecords.parseRecord(receipt);
    return !order.isRunning() && order.isStanding();
  }

  /** Returns the id of the order whose release {@code state} requests, if it is such a request. */
  public static Optional<RuleId> findReleasedOrderId(Document state) {
    String name = RegistryRecords.isErasureRecord(state) ? HiddenIds.getName(state.id()) : "";
    return name.startsWith(OrderRecords.OPEN_PREFIX) && name.endsWith(OrderRecords.RELEASE_SUFFIX)
        ? Optional.of(RuleId.parseId(name.substring(OrderRecords.OPEN_PREFIX.length())))
        : Optional.empty();
  }

  /**
   * Returns {@code state}, or a running record if it is the receipt of an order that was saved
   * after {@code time}. That record is a new root, so the original from another source merges with
   * it.
   */
  public static Document resetIfSavedAfter(Document state, Instant time, byte[] hashKey) {
    if (!RegistryRecords.isReceipt(state)
        || state.leaves().isEmpty()
        || !isSavedAfter(ErasureService.parseReceipt(state), time)) {
      return state;
    }
    OrderRecord order = OrderRecords.parseRecord(state).withPhase(new OrderRecord.Accepted());
    return createState(hashKey, state.key(), state.id(), order);
  }

  /** Returns whether the order of {@code receipt} is not saved yet, and its covers will name it. */
  public static boolean isRunning(Document receipt) {
    OrderRecord order = OrderRecords.parseRecord(receipt);
    return order.isRunning() && !order.submission().isLegacy();
  }

  /** {@code rules} are the states of the order's rule in the shards of the staging database. */
  public static Optional<ErasedSelector> findErasedSelector(
      Document receipt, Collection<Rule> rules) {
    OrderRecord order = OrderRecords.parseRecord(receipt);
    OrderRecord.Submission submission = order.submission();
    HashedPartition partition = submission.partition();
    boolean hasSelector =
        !rules.isEmpty()
            && rules.stream().allMatch(rule -> rule.selector() instanceof RuleSelector.Plain);
    // Release 0.1.0 stored no kind, so its orders by ids also have the flag.
    return submission.kind() == Receipt.Kind.SELECTOR && submission.isLeavesOnly() && !hasSelector
        ? Optional.of(
            new ErasedSelector(
                submission.id(),
                submission.reference(),
                submission.selectorDigest(),
                partition == null ? Rule.ALL_PARTITIONS : partition.hash(),
                order.phase() instanceof OrderRecord.Erased
                    ? List.of()
                    : rules.stream()
                        .flatMap(rule -> rule.deferredTargets().keys().stream())
                        .distinct()
                        .toList()))
        : Optional.empty();
  }

  /**
   * Returns the standing order {@code id}, which is one of the {@link
   * io.purgedb.rule.RestoreRepetitions} of the order of {@code receipt}. It has nothing to erase.
   */
  public Repetition createRepetition(RuleId id, Document receipt, EventLoop loop) {
    int shardCount = records.database().getShardCount();
    OrderRecord.Submission released =
        OrderRecords.parseRecord(receipt).withShardCount(shardCount).submission();
    HashedPartition partition = released.partition();
    String orderId = id.toString();
    OrderRecord.Submission submission =
        new OrderRecord.Submission(
            orderId,
            "restore of " + released.id(),
            null,
            Receipt.Kind.SELECTOR,
            false,
            true,
            OrderIds.formatCreationTime(orderId),
            0L,
            null,
            false,
            OrderPlanner.listSelectorShards(records, orderId, partition),
            partition,
            null,
            false,
            shardCount,
            released.id());
    String time = OrderRecord.formatTime(loop);
    OrderRecord order =
        OrderRecord.createAccepted(submission, 0, 0)
            .withPhase(new OrderRecord.Erased(time, null, time, List.of()));
    List<Document> states = new ArrayList<>();
    if (partition != null) {
      states.add(createState(OrderRecords.createEntryId(partition, orderId), Map.of()));
    }
    states.add(createState(HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId), order));
    return new Repetition(
        new Rule(id, RulePhase.ENFORCED, new RuleSelector.None()),
        submission.listRuleShards(),
        states);
  }

  private Document createState(byte[] id, Object body) {
    return createState(records.database().hashKey(), records.database().computeKey(id), id, body);
  }

  private static Document createState(byte[] hashKey, DocumentKey key, byte[] id, Object body) {
    Content content = OrderRecords.createContent(body);
    List<Revision> path = OrderRecords.createRootPath(hashKey, content);
    return new Mutation.AddLeaf(id, path, 0, content, Integer.MAX_VALUE)
        .applyTo(Document.createAbsent(key));
  }
}
