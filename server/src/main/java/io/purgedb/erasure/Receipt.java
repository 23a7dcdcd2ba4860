package io.purgedb.erasure;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The API's view of an order, without any document id, selector or content. Times are ISO 8601. A
 * nullable component is also null if the release that accepted the order did not record it.
 *
 * @param user who submitted the order
 * @param leavesOnly whether a selector applies only to the current leaves; null for ids
 * @param standing whether the order refuses writes, from the state saved on
 * @param standingScope which writes it refuses; null unless it is standing
 * @param position not in the API, because it counts the orders of all partitions
 * @param targetCount the documents to purge
 * @param matchedCount the targets that had a revision
 * @param purgedCount the targets whose purge is saved
 * @param retainedCount the targets that the holds {@code legalHolds} keep from being purged
 * @param unknownCount the targets that had no revision and no earlier purge
 * @param targetDigest the keyed digest of the targets, once the order is saved
 * @param selectorDigest the keyed digest of the selector, if there is one
 * @param partitionDigest the keyed digest of the partition, if the order has one
 * @param latePurgeDigests the keyed digest of each id of which an earlier release purged an
 *     unacknowledged write after the order was saved
 * @param namesDesignDocument true if a target is a design document, and otherwise null
 * @param shards the shards that hold the targets or the order itself
 * @param shardCount the count to which {@code shards} refer; not in the API
 * @param owed what keeps a saved order from being erased, as of the latest audit
 * @param unerasedDisks the disks that the order cannot erase, as of the latest audit
 * @param unconfirmedConsumers the external consumers that were expired or detached at the audit,
 *     and may still hold the targets; null for none
 * @param error why the order failed
 */
public record Receipt(
    String id,
    String reference,
    @Nullable String user,
    @Nullable Kind kind,
    @Nullable Boolean leavesOnly,
    State state,
    boolean standing,
    @Nullable StandingScope standingScope,
    String createdAt,
    @Nullable String savedAt,
    @JsonIgnore @Nullable OrderPosition position,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String heldAt,
    @Nullable String erasedAt,
    @Nullable String releasedAt,
    @Nullable String releasedBy,
    long targetCount,
    long matchedCount,
    long purgedCount,
    long retainedCount,
    List<String> legalHolds,
    @Nullable Long unknownCount,
    @Nullable String targetDigest,
    @Nullable String selectorDigest,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String partitionDigest,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> latePurgeDigests,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean namesDesignDocument,
    List<Integer> shards,
    @JsonIgnore @Nullable Integer shardCount,
    List<Obligation> owed,
    @Nullable List<UnerasedDisk> unerasedDisks,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> unconfirmedConsumers,
    @Nullable String error) {

  /** How an order names its documents. */
  public enum Kind {
    IDS,
    SELECTOR
  }

  /** Only {@link #HELD} returns to an earlier state: to {@link #SAVED}, when a hold is released. */
  public enum State {
    RUNNING,
    /** Every purge is durable on two copies. */
    SAVED,
    /** As {@link #ERASED}, except for the targets that legal holds still retain. */
    HELD,
    /**
     * No file holds a body, term or id of a target, or the order's selector. For a selector, no
     * file holds a match that was superseded before the order was saved.
     */
    ERASED,
    FAILED
  }

  /** The writes that a standing order refuses. */
  public enum StandingScope {
    /** Those of the documents that it purged. */
    TARGETS,
    /** Also those that match its selector. */
    TARGETS_AND_MATCHES,
    /** Some of those, because shards may lack the purges or the selector of the failed order. */
    PARTIAL,
    /** The replicated revisions that match a released order, which a restore has repeated. */
    REPLICATED_MATCHES
  }

  static Receipt describeOrder(OrderRecord order) {
    OrderRecord.Submission submission = order.submission();
    OrderRecord.Outcome outcome = order.outcome();
    OrderRecord.Release release = order.release();
    boolean hasSelector = submission.kind() == Kind.SELECTOR;
    OrderRecord.Saved saved =
        switch (order.phase()) {
          case OrderRecord.Accepted _, OrderRecord.AwaitingHandover _ -> null;
          case OrderRecord.Saved phase -> phase;
          case OrderRecord.Erased phase ->
              new OrderRecord.Saved(
                  phase.savedAt(), phase.position(), null, List.of(), phase.unerasedDisks(), null);
        };
    String erasedAt = order.phase() instanceof OrderRecord.Erased phase ? phase.erasedAt() : null;
    OrderRecord.Retention retention = order.getRetention();
    State unerasedState = order.isHeld() ? State.HELD : State.SAVED;
    State state = saved == null ? State.RUNNING : erasedAt == null ? unerasedState : State.ERASED;
    return new Receipt(
        submission.id(),
        submission.reference(),
        submission.user(),
        submission.kind(),
        hasSelector ? submission.isLeavesOnly() : null,
        outcome.error() != null ? State.FAILED : state,
        order.isStanding(),
        order.isStanding() ? computeScope(order) : null,
        submission.createdAt(),
        saved == null ? null : saved.savedAt(),
        saved == null ? null : saved.position(),
        order.isHeld() ? retention.heldAt() : null,
        erasedAt,
        release == null ? null : release.releasedAt(),
        release == null ? null : release.user(),
        outcome.targetCount(),
        outcome.matchedCount(),
        outcome.purgedCount() - retention.retainedCount(),
        retention.retainedCount(),
        retention.holdNames(),
        submission.unknownCount(),
        saved == null ? null : outcome.targetDigest(),
        submission.selectorDigest(),
        submission.partitionDigest(),
        outcome.latePurgeDigests(),
        submission.namesDesignDocument() ? Boolean.TRUE : null,
        submission.shards(),
        submission.shardCount(),
        saved == null ? List.of() : saved.owed(),
        saved == null ? List.of() : saved.unerasedDisks(),
        order.unconfirmedConsumers(),
        outcome.error());
  }

  private static StandingScope computeScope(OrderRecord order) {
    if (order.outcome().error() != null) {
      return StandingScope.PARTIAL;
    }
    if (order.submission().repeatedOrderId() != null) {
      return StandingScope.REPLICATED_MATCHES;
    }
    return order.submission().kind() == Kind.SELECTOR && !order.submission().isLeavesOnly()
        ? StandingScope.TARGETS_AND_MATCHES
        : StandingScope.TARGETS;
  }
}
