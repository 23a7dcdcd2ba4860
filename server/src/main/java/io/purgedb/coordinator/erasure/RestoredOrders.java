package io.purgedb.coordinator.erasure;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Mutation;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.DeferredTargets;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.EventLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
      List<DocumentKey> deferredKeys) {}

  /** A new order, its rule in each of its shards, and the states of its documents. */
  public record Repetition(String id, Map<Integer, Rule> rulesByShard, List<Document> states) {}

  /** Differs from the salts of handovers and repairs. */
  private static final long REPETITION_SALT = Long.MIN_VALUE;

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

  /** {@code rules} are the states of the order's rule in the shards of the staging database. */
  public static Optional<ErasedSelector> findErasedSelector(
      Document receipt, Collection<Rule> rules) {
    OrderRecord.Submission submission = OrderRecords.parseRecord(receipt).submission();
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
                rules.stream()
                    .flatMap(rule -> rule.deferredTargets().keys().stream())
                    .distinct()
                    .toList()))
        : Optional.empty();
  }

  /**
   * Returns a saved, standing order with the selector of a released one, whose states are {@code
   * rulesByShard}. The restore has omitted its matches, so it needs no scan and purges nothing.
   */
  public Repetition createRepetition(
      Map<Integer, Rule> rulesByShard, Document receipt, EventLoop loop) {
    Rule rule = rulesByShard.values().stream().reduce(Rule::mergeRule).orElseThrow();
    HashedPartition partition =
        OrderRecords.parseRecord(receipt)
            .withShardCount(records.database().getShardCount())
            .submission()
            .partition();
    OrderRequest request =
        OrderRepetition.createRequest(
            records,
            rule.withPhase(RulePhase.ENFORCED),
            partition,
            REPETITION_SALT,
            "restore of " + rule.id());
    String orderId = request.order().getId();
    OrderRecord order =
        request
            .order()
            .withSavedOutcome(
                request.computeOutcome(records.deriveDigestKey(orderId)),
                records.createSavedPhase(loop, Optional.empty(), records.getLossMarker()),
                OrderRecord.Retention.NONE);
    Map<Integer, Rule> newRules = new TreeMap<>();
    for (int index : order.submission().listRuleShards()) {
      Rule former =
          rulesByShard.getOrDefault(
              index, new Rule(rule.id(), rule.phase(), new RuleSelector.None()));
      newRules.put(
          index,
          new Rule(
              order.getRuleId(),
              RulePhase.ENFORCED,
              former.selector(),
              former.partitionHash(),
              DeferredTargets.fromKeys(former.deferredTargets().keys().stream())));
    }
    List<Document> states = new ArrayList<>();
    if (partition != null) {
      states.add(createState(OrderRecords.createEntryId(partition, orderId), Map.of()));
    }
    states.add(createState(HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId), order));
    return new Repetition(orderId, newRules, states);
  }

  private Document createState(byte[] id, Object body) {
    Content content = OrderRecords.createContent(body);
    List<Revision> path = records.createRootPath(content);
    return new Mutation.AddLeaf(id, path, 0, content, Integer.MAX_VALUE)
        .applyTo(Document.createAbsent(records.database().computeKey(id)));
  }
}
