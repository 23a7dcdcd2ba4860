package io.purgedb.coordinator.erasure;

import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Mutation;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Interprets the receipts of a restore whose backup is older than their orders. Thread-safe. */
public final class RestoredOrders {
  /** An erased {@code leaves_only} order, whose matches no rule can find in a backup. */
  public record ErasedSelector(
      String id, String reference, @Nullable String selectorDigest, long partitionHash) {}

  /** A new order, and the states of its documents. */
  public record Repetition(String id, List<Document> states) {}

  /** Differs from the salts of handovers and repairs. */
  private static final long REPETITION_SALT = Long.MIN_VALUE;

  private final OrderRecords records;

  RestoredOrders(OrderRecords records) {
    this.records = records;
  }

  /**
   * Returns whether the order of {@code receipt} was saved after {@code time}, and did not fail.
   */
  public static boolean isSavedAfter(Receipt receipt, Instant time) {
    String savedAt = receipt.savedAt();
    return receipt.error() == null && savedAt != null && Instant.parse(savedAt).isAfter(time);
  }

  /** An unfinished order still has its selector, or fails after the restore. */
  public static Optional<ErasedSelector> findErasedSelector(Document receipt) {
    OrderRecord order = OrderRecords.parseRecord(receipt);
    OrderRecord.Submission submission = order.submission();
    HashedPartition partition = submission.partition();
    // Release 0.1.0 stored no kind, so its orders by ids also have the flag.
    return submission.kind() == Receipt.Kind.SELECTOR
            && submission.isLeavesOnly()
            && order.phase() instanceof OrderRecord.Erased
        ? Optional.of(
            new ErasedSelector(
                order.getId(),
                submission.reference(),
                submission.selectorDigest(),
                partition == null ? Rule.ALL_PARTITIONS : partition.hash()))
        : Optional.empty();
  }

  /** Returns a standing order with the selector of {@code rule}, which runs after the restore. */
  public Repetition createRepetition(Rule rule, Document receipt) {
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
    List<Document> states = new ArrayList<>();
    if (partition != null) {
      states.add(createState(OrderRecords.createEntryId(partition, orderId), Map.of()));
    }
    states.add(createState(OrderRecords.createRequestId(orderId), request));
    states.add(
        createState(HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId), request.order()));
    return new Repetition(orderId, states);
  }

  private Document createState(byte[] id, Object body) {
    Content content = OrderRecords.createContent(body);
    List<Revision> path = records.createRootPath(content);
    return new Mutation.AddLeaf(id, path, 0, content, Integer.MAX_VALUE)
        .applyTo(Document.createAbsent(records.database().computeKey(id)));
  }
}
