package io.purgedb.coordinator.erasure;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.purgedb.model.RuleId;
import io.purgedb.runtime.EventLoop;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The permanent, stored state of an order. It has no document id, selector or content. Times are
 * ISO 8601.
 *
 * @param release null until every shard has saved the release
 */
record OrderRecord(Submission submission, Outcome outcome, Phase phase, @Nullable Release release) {
  /**
   * What never changes. {@link Receipt} describes the components.
   *
   * @param isStanding whether the order stands until an administrator releases it
   * @param isLegacy whether a release before 0.5.0 accepted the order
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
      boolean isLegacy) {
    /** Returns the shards that store the order's rule. */
    List<Integer> listRuleShards() {
      return partition == null ? shards : List.of(partition.shardIndex());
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

  /** An order passes these in declaration order. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "name")
  sealed interface Phase {}

  record Accepted() implements Phase {}

  /**
   * {@code owed} and {@code unerasedDisks} are the findings of a recent audit.
   *
   * @param databaseInstance identifies the database that saved the order; null if that is unknown
   * @param position null unless the database is partitioned
   */
  record Saved(
      String savedAt,
      @Nullable OrderPosition position,
      @Nullable String databaseInstance,
      List<Obligation> owed,
      @Nullable List<UnerasedDisk> unerasedDisks)
      implements Phase {
    Saved withFindings(List<Obligation> newOwed, @Nullable List<UnerasedDisk> newDisks) {
      return new Saved(savedAt, position, databaseInstance, newOwed, newDisks);
    }
  }

  record Erased(
      String savedAt,
      @Nullable OrderPosition position,
      String erasedAt,
      @Nullable List<UnerasedDisk> unerasedDisks)
      implements Phase {}

  private static final List<Class<? extends Phase>> PHASES =
      List.of(Accepted.class, Saved.class, Erased.class);

  private static final Comparator<OrderRecord> PROGRESS_ORDER =
      Comparator.<OrderRecord>comparingInt(order -> PHASES.indexOf(order.phase.getClass()))
          .thenComparingLong(order -> order.outcome.purgedCount)
          .thenComparing(order -> order.outcome.error != null);

  static OrderRecord createAccepted(Submission submission, long targetCount, long matchedCount) {
    Outcome outcome = new Outcome(targetCount, matchedCount, 0, null, null, null, false);
    return new OrderRecord(submission, outcome, new Accepted(), null);
  }

  /** Returns the more advanced record, or else {@code first}, with the release of either. */
  static OrderRecord mergeRecords(OrderRecord first, OrderRecord second) {
    return BinaryOperator.maxBy(PROGRESS_ORDER)
        .apply(first, second)
        .withRelease(first.release != null ? first.release : second.release);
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

  /** Returns whether the order refuses writes, or will once it is saved. */
  boolean isStanding() {
    return submission.isStanding && release == null && !outcome.hasNoRule;
  }

  OrderRecord withPhase(Phase newPhase) {
    return new OrderRecord(submission, outcome, newPhase, release);
  }

  OrderRecord withOutcome(Outcome newOutcome) {
    return new OrderRecord(submission, newOutcome, phase, release);
  }

  OrderRecord withRelease(@Nullable Release newRelease) {
    return new OrderRecord(submission, outcome, phase, newRelease);
  }

  /** An order that is not standing must have been released, which this records. */
  OrderRecord withSavedOutcome(Outcome finalOutcome, Saved saved) {
    return new OrderRecord(
        submission,
        finalOutcome,
        saved,
        submission.isStanding || finalOutcome.hasNoRule
            ? null
            : new Release(submission.user, saved.savedAt));
  }
}
