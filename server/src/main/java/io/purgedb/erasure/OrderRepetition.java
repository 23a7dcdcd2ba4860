package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.model.RulePhase;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the request that runs the selector of an existing rule as a new order. */
final class OrderRepetition {
  private OrderRepetition() {}

  /** The order's id depends only on {@code rule} and {@code salt}, so a retry finds that order. */
  static OrderRequest createRequest(
      OrderRecords records,
      Rule rule,
      @Nullable HashedPartition partition,
      long salt,
      String reference) {
    String orderId = rule.id().deriveId(salt).toString();
    OrderRecord.Submission submission =
        new OrderRecord.Submission(
            orderId,
            reference,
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
            records.database().getShardCount(),
            null);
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
