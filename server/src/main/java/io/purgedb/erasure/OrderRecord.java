package io.purgedb.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardSplit;
import io.purgedb.runtime.EventLoop;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The permanent, stored state of an order. It has no document id, selector or content. Times are
 * ISO 8601.
 *
 * @param release null until every shard has saved the release
 * @param retention null unless a legal hold kept the order from purging a target before it was
 *     saved
 * @param reopeningCount how often {@link #reopenOrder} was applied, or null for never
 * @param unconfirmedConsumers see {@link Receipt}; null for none
 */
record OrderRecord(
    Submission submission,
    Outcome outcome,
    Phase phase,
    @Nullable Release release,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Retention retention,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer reopeningCount,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> unconfirmedConsumers) {
  /**
   * What never changes. {@link Receipt} describes the components.
   *
   * @param isStanding whether the order stands until an administrator releases it
   * @param isLegacy whether a release before 0.5.0 accepted the order
   * @param shardCount the count to which {@code shards} and {@code partition} refer, if recorded
   * @param repeatedOrderId the released order, if this is one of its {@link
   *     io.purgedb.rule.RestoreRepetitions}
   */
  record Submission(
      String id,
      String reference,
      @Nullable String user,
      Receipt.@Nullable Kind kind,
      boolean isLeavesOnly,
      boolean isStanding,
      String createdAt,
      @Nullable Long unknownCount,
      @Nullable String selectorDigest,
      boolean namesDesignDocument,
      List<Integer> shards,
      @Nullable HashedPartition partition,
      @Nullable String partitionDigest,
      boolean isLegacy,
      @Nullable Integer shardCount,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String repeatedOrderId) {
    /** Returns the submission with the shards that it has after a reshard to {@code newCount}. */
    Submission withShardCount(int newCount) {
      if (shardCount == null || shardCount == newCount) {
        return this;
      }
      int formerCount = shardCount;
      return new Submission(
          id,
          reference,
          user,
          kind,
          isLeavesOnly,
          isStanding,
          createdAt,
          unknownCount,
          selectorDigest,
          namesDesignDocument,
          shards.stream()
              .flatMap(index -> ShardSplit.listChildren(index, formerCount, newCount).boxed())
              .toList(),
          partition == null ? null : partition.splitShards(newCount / formerCount),
          partitionDigest,
          isLegacy,
          newCount,
          repeatedOrderId);
    }

    /** Returns the shards that store the order's rule. */
    List<Integer> listRuleShards() {
      return partition == null ? shards : partition.listShards();
    }
  }

  /**
   * What the order purges. {@link Receipt} describes the components.
   *
   * @param hasNoRule whether the order was cancelled, or was saved before orders had rules
   */
  record Outcome(
      long targetCount,
      long matchedCount,
      long purgedCount,
      @Nullable String targetDigest,
      @Nullable List<String> latePurgeDigests,
      @Nullable String error,
      boolean hasNoRule) {
    Outcome withPurgedCount(long count) {
      return new Outcome(
          targetCount, matchedCount, count, targetDigest, latePurgeDigests, error, hasNoRule);
    }

    /** Returns the final outcome, in which {@code addedCount} further matches are purged too. */
    Outcome withAllPurged(long addedCount, @Nullable String digest) {
      long count = targetCount + addedCount;
      return new Outcome(
          count, matchedCount + addedCount, count, digest, latePurgeDigests, error, hasNoRule);
    }

    Outcome withError(String reason, boolean cancelsRule) {
      return new Outcome(
          targetCount,
          matchedCount,
          purgedCount,
          targetDigest,
          latePurgeDigests,
          reason,
          cancelsRule);
    }
  }

  record Release(@Nullable String user, String releasedAt) {}

  /**
   * The targets that the legal holds {@code holdNames} still keep from being purged.
   *
   * @param heldAt when an audit found all but these targets erased; null before that
   * @param hasOnlyHashedHolds true if no hold that retained a target had a selector as text, which
   *     can name an id in the metadata; null otherwise, and before 0.6.0
   * @param findings null without retained targets, and before 0.6.0
   */
  record Retention(
      long retainedCount,
      List<String> holdNames,
      @Nullable String heldAt,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean hasOnlyHashedHolds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable HoldFindings findings) {
    static final Retention NONE = new Retention(0, List.of(), null);

    Retention(long retainedCount, List<String> holdNames, @Nullable String heldAt) {
      this(retainedCount, holdNames, heldAt, null, null);
    }

    /**
     * Returns the one with fewer targets, or else this one. An audit covers only the purges that
     * preceded it, so its time belongs to one count.
     */
    Retention mergeRetention(Retention other) {
      Retention later = other.retainedCount < retainedCount ? other : this;
      return new Retention(
          later.retainedCount,
          later.holdNames,
          later.heldAt == null && other.retainedCount == retainedCount
              ? other.heldAt
              : later.heldAt,
          other.hasOnlyHashedHolds == null ? null : hasOnlyHashedHolds,
          later.retainedCount == 0 ? null : HoldFindings.mergeFindings(findings, other.findings));
    }

    Retention withHeldAt(String time) {
      return new Retention(retainedCount, holdNames, time, hasOnlyHashedHolds, findings);
    }
  }

  /** An order passes these in declaration order. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "name")
  sealed interface Phase {}

  record Accepted() implements Phase {}

  /**
   * A former primary has the order, and this database may lack some of its purges. The order can be
   * released.
   */
  record AwaitingHandover() implements Phase {}

  /**
   * {@code owed} and {@code unerasedDisks} are the findings of a recent audit.
   *
   * @param databaseInstance identifies the database that saved the order; null if that is unknown
   * @param position null unless the database is partitioned
   * @param lossMarker the {@link io.purgedb.cluster.AcceptedLosses#getMarker marker} from before
   *     the purges
   */
  record Saved(
      String savedAt,
      @Nullable OrderPosition position,
      @Nullable String databaseInstance,
      List<Obligation> owed,
      @Nullable List<UnerasedDisk> unerasedDisks,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String lossMarker)
      implements Phase {
    Saved withFindings(List<Obligation> newOwed, @Nullable List<UnerasedDisk> newDisks) {
      return new Saved(savedAt, position, databaseInstance, newOwed, newDisks, lossMarker);
    }

    Saved withDatabaseInstance(String instance) {
      return new Saved(savedAt, position, instance, owed, unerasedDisks, lossMarker);
    }

    Saved withPosition(OrderPosition newPosition) {
      return new Saved(savedAt, newPosition, databaseInstance, owed, unerasedDisks, lossMarker);
    }

    Saved withLossMarker(@Nullable String marker) {
      return new Saved(savedAt, position, databaseInstance, owed, unerasedDisks, marker);
    }
  }

  record Erased(
      String savedAt,
      @Nullable OrderPosition position,
      String erasedAt,
      @Nullable List<UnerasedDisk> unerasedDisks)
      implements Phase {}

  private static final List<Class<? extends Phase>> PHASES =
      List.of(Accepted.class, AwaitingHandover.class, Saved.class, Erased.class);

  private static final Comparator<OrderRecord> PROGRESS_ORDER =
      Comparator.comparingInt(OrderRecord::getReopeningCount)
          .thenComparingInt(OrderRecord::getPhaseRank)
          .thenComparingLong(order -> order.outcome.purgedCount)
          .thenComparing(order -> order.outcome.error != null)
          .thenComparingLong(order -> -order.getRetention().retainedCount)
          .thenComparing(order -> order.getRetention().heldAt != null);

  static OrderRecord createAccepted(Submission submission, long targetCount, long matchedCount) {
    Outcome outcome = new Outcome(targetCount, matchedCount, 0, null, null, null, false);
    return new OrderRecord(submission, outcome, new Accepted(), null, null, null, null);
  }

  /** Returns the more advanced record, or else {@code first}, with the release of either. */
  static OrderRecord mergeRecords(OrderRecord first, OrderRecord second) {
    OrderRecord merged =
        BinaryOperator.maxBy(PROGRESS_ORDER)
            .apply(first, second)
            .withRelease(first.release != null ? first.release : second.release)
            .addUnconfirmedConsumers(first.unconfirmedConsumers)
            .addUnconfirmedConsumers(second.unconfirmedConsumers);
    return first.retention == null
            || second.retention == null
            || first.getReopeningCount() != second.getReopeningCount()
        ? merged
        : merged.withRetention(first.retention.mergeRetention(second.retention));
  }

  /**
   * The record of an order that was running on a former primary supersedes an awaited one, so that
   * the order continues. After a release it must not, because clients may have written its targets.
   */
  private int getPhaseRank() {
    return isAwaitingHandover() && release == null ? -1 : PHASES.indexOf(phase.getClass());
  }

  static String formatTime(EventLoop loop) {
    return Instant.ofEpochMilli(loop.getEpochMillis()).toString();
  }

  String getId() {
    return submission.id;
  }

  RuleId getRuleId() {
    return RuleId.parseId(submission.id);
  }

  boolean isRunning() {
    return phase instanceof Accepted;
  }

  boolean isAwaitingHandover() {
    return phase instanceof AwaitingHandover;
  }

  /** Returns a former primary's record without its progress, so that the original supersedes it. */
  OrderRecord withAwaitedHandover() {
    return new OrderRecord(
        submission,
        outcome.withPurgedCount(0),
        new AwaitingHandover(),
        release,
        null,
        null,
        unconfirmedConsumers);
  }

  /** An order that is not standing has no release yet if it was running on a former primary. */
  boolean needsRelease() {
    return isStanding() || (isAwaitingHandover() && release == null);
  }

  /** Returns whether the order refuses writes, or will once it is saved. */
  boolean isStanding() {
    return submission.isStanding && release == null && !outcome.hasNoRule;
  }

  OrderRecord withShardCount(int shardCount) {
    return new OrderRecord(
        submission.withShardCount(shardCount),
        outcome,
        phase,
        release,
        retention,
        reopeningCount,
        unconfirmedConsumers);
  }

  OrderRecord withPhase(Phase newPhase) {
    return new OrderRecord(
        submission, outcome, newPhase, release, retention, reopeningCount, unconfirmedConsumers);
  }

  OrderRecord withOutcome(Outcome newOutcome) {
    return new OrderRecord(
        submission, newOutcome, phase, release, retention, reopeningCount, unconfirmedConsumers);
  }

  OrderRecord withRelease(@Nullable Release newRelease) {
    return new OrderRecord(
        submission, outcome, phase, newRelease, retention, reopeningCount, unconfirmedConsumers);
  }

  OrderRecord addUnconfirmedConsumers(@Nullable List<String> names) {
    if (names == null) {
      return this;
    }
    SortedSet<String> union = new TreeSet<>(names);
    union.addAll(Objects.requireNonNullElse(unconfirmedConsumers, List.of()));
    return new OrderRecord(
        submission, outcome, phase, release, retention, reopeningCount, List.copyOf(union));
  }

  Retention getRetention() {
    return retention == null ? Retention.NONE : retention;
  }

  boolean retainsTargets() {
    return getRetention().retainedCount > 0;
  }

  /** Returns whether all targets but the retained ones are erased. */
  boolean isHeld() {
    return retainsTargets() && getRetention().heldAt != null;
  }

  /** Returns whether former metadata may hold the id of a target. */
  boolean needsMetadataAudit() {
    return submission.namesDesignDocument
        || (retention != null && retention.hasOnlyHashedHolds == null);
  }

  OrderRecord withRetention(Retention newRetention) {
    return new OrderRecord(
        submission, outcome, phase, release, newRetention, reopeningCount, unconfirmedConsumers);
  }

  /** Records that all targets but the retained ones were erased at {@code time}. */
  OrderRecord withHeldAt(String time, List<UnerasedDisk> unerasedDisks) {
    return withPhase(((Saved) phase).withFindings(List.of(), unerasedDisks))
        .withRetention(getRetention().withHeldAt(time));
  }

  /** Records an attempt to purge the retained targets, and the {@code position} of its purges. */
  OrderRecord withPurgedTargets(Retention remaining, @Nullable OrderPosition position) {
    OrderRecord updated = withRetention(remaining.mergeRetention(getRetention()));
    return position == null ? updated : updated.withPosition(position);
  }

  /** Changes only a saved record. */
  OrderRecord withPosition(OrderPosition position) {
    return phase instanceof Saved saved ? withPhase(saved.withPosition(position)) : this;
  }

  /**
   * Returns the record as failed if a loss was accepted between its purges and their audit, which
   * relies on a saved purge being on some copy. Otherwise returns this instance.
   */
  OrderRecord applyLossMarker(@Nullable String marker) {
    if (marker == null
        || !(phase instanceof Saved saved)
        || marker.equals(saved.lossMarker)
        || outcome.hasNoRule) {
      return this;
    }
    return withPhase(saved.withLossMarker(marker))
        .withOutcome(outcome.withError(OrderFailures.LOSS_ACCEPTED, false));
  }

  /** An order that is not standing must have been released, which this records. */
  OrderRecord withSavedOutcome(Outcome finalOutcome, Saved saved, Retention retained) {
    return new OrderRecord(
        submission,
        // A failed order may not have counted the targets that it retains.
        finalOutcome.withPurgedCount(Math.max(finalOutcome.purgedCount, retained.retainedCount)),
        saved,
        submission.isStanding || finalOutcome.hasNoRule
            ? null
            : new Release(submission.user, saved.savedAt),
        retained.retainedCount > 0 ? retained : null,
        reopeningCount,
        unconfirmedConsumers);
  }

  int getReopeningCount() {
    return reopeningCount == null ? 0 : reopeningCount;
  }

  /**
   * Returns the failed record of an order that was saved without some of its {@code retainedCount}
   * deferred targets. It supersedes every state that an earlier job may still store.
   */
  OrderRecord reopenOrder(Saved saved, long retainedCount) {
    return new OrderRecord(
        submission,
        outcome
            .withPurgedCount(Math.max(outcome.purgedCount, retainedCount))
            .withError(
                Objects.requireNonNullElse(outcome.error, OrderFailures.INCOMPLETE_FILE), false),
        saved,
        release,
        new Retention(retainedCount, List.of(), null),
        getReopeningCount() + 1,
        unconfirmedConsumers);
  }
}
