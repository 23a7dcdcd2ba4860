package io.purgedb.coordinator.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.purgedb.runtime.EventLoop;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an order, without any document id, selector or content. Times are ISO 8601.
 *
 * @param user who submitted the order; null before 0.3.0
 * @param kind null for an order that release 0.1.0 accepted
 * @param leavesOnly whether a selector applies only to the current leaves; null for ids
 * @param targetCount the ids to purge; for a selector, those found so far
 * @param matchedCount the targets that had a revision
 * @param purgedCount the targets whose purge is saved
 * @param unknownCount the targets that had no revision and no earlier purge; null before 0.3.0
 * @param targetDigest the keyed digest of the targets, once the order is saved; null before 0.3.0
 * @param selectorDigest the keyed digest of the selector, if there is one
 * @param latePurgeDigests the keyed digest of each id of which the order purged an unacknowledged
 *     write after it was saved; null if there is none
 * @param namesDesignDocument true if a target is a design document, and otherwise null
 * @param shards the shards that hold the targets or the order itself
 * @param owed what keeps a saved order from being erased, as of the latest audit
 * @param unerasedDisks the disks that the order cannot erase, as of the latest audit; null before
 *     0.3.0
 * @param error why the scan for a selector ended before the last document
 */
public record Receipt(
    String id,
    String reference,
    @Nullable String user,
    @Nullable Kind kind,
    @Nullable Boolean leavesOnly,
    State state,
    String createdAt,
    @Nullable String savedAt,
    @Nullable String erasedAt,
    long targetCount,
    long matchedCount,
    long purgedCount,
    @Nullable Long unknownCount,
    @Nullable String targetDigest,
    @Nullable String selectorDigest,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> latePurgeDigests,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean namesDesignDocument,
    List<Integer> shards,
    List<Obligation> owed,
    @Nullable List<UnerasedDisk> unerasedDisks,
    @Nullable String error) {
  /** The selector orders of releases before 0.3.0 applied only to leaves. */
  public Receipt {
    if (kind == Kind.SELECTOR && leavesOnly == null) {
      leavesOnly = true;
    }
  }

  /** How an order names its documents. */
  public enum Kind {
    IDS,
    SELECTOR
  }

  /** An order never returns to an earlier state. */
  public enum State {
    RUNNING,
    /** Every purge is durable on two copies. */
    SAVED,
    /**
     * No file holds a body, term or id of a target, or the order's ids or selector. For a selector,
     * no file holds a revision that was superseded before the order was saved.
     */
    ERASED,
    /** The order ended early. Its targets are erased once {@code erasedAt} is set. */
    FAILED
  }

  static final Comparator<Receipt> PROGRESS_ORDER =
      Comparator.comparing(Receipt::state)
          .thenComparingLong(Receipt::purgedCount)
          .thenComparing(receipt -> receipt.error != null)
          .thenComparingInt(receipt -> receipt.listLatePurgeDigests().size());

  /** An order with an error is stored as saved until its audit ends, but its matches may remain. */
  State getReportedState() {
    return error != null ? State.FAILED : state;
  }

  Receipt withReportedState() {
    return withOutcome(getReportedState(), latePurgeDigests, error);
  }

  Receipt withError(@Nullable String newError) {
    return withOutcome(state, latePurgeDigests, error != null ? error : newError);
  }

  private Receipt withOutcome(
      State newState, @Nullable List<String> newDigests, @Nullable String newError) {
    return new Receipt(
        id,
        reference,
        user,
        kind,
        leavesOnly,
        newState,
        createdAt,
        savedAt,
        erasedAt,
        targetCount,
        matchedCount,
        purgedCount,
        unknownCount,
        targetDigest,
        selectorDigest,
        newDigests,
        namesDesignDocument,
        shards,
        owed,
        unerasedDisks,
        newError);
  }

  private List<String> listLatePurgeDigests() {
    return Objects.requireNonNullElse(latePurgeDigests, List.of());
  }

  Receipt withLatePurges(List<String> digests) {
    return withOutcome(
        state,
        Stream.concat(listLatePurgeDigests().stream(), digests.stream())
            .distinct()
            .sorted()
            .toList(),
        error);
  }

  /**
   * Returns whether the order's document outlasts the state saved, for the search for late leaves.
   */
  boolean retainsSelector() {
    return Objects.equals(leavesOnly, true) && error == null;
  }

  /** Returns whether the order may store an id that was already purged at its submission. */
  boolean mayNamePurgedIds() {
    return kind != Kind.IDS
        || targetCount > matchedCount + Objects.requireNonNullElse(unknownCount, 0L);
  }

  Receipt withCounts(long newTargetCount, long newMatchedCount, long newPurgedCount) {
    return new Receipt(
        id,
        reference,
        user,
        kind,
        leavesOnly,
        state,
        createdAt,
        savedAt,
        erasedAt,
        newTargetCount,
        newMatchedCount,
        newPurgedCount,
        unknownCount,
        targetDigest,
        selectorDigest,
        latePurgeDigests,
        namesDesignDocument,
        shards,
        owed,
        unerasedDisks,
        error);
  }

  Receipt withSavedState(
      String time, @Nullable String scanError, @Nullable String newTargetDigest) {
    return new Receipt(
        id,
        reference,
        user,
        kind,
        leavesOnly,
        State.SAVED,
        createdAt,
        time,
        null,
        targetCount,
        matchedCount,
        targetCount,
        unknownCount,
        newTargetDigest,
        selectorDigest,
        latePurgeDigests,
        namesDesignDocument,
        shards,
        owed,
        unerasedDisks,
        scanError);
  }

  /** Returns the receipt after an audit at {@code time}, which is final if nothing is owed. */
  Receipt withAudit(List<Obligation> newOwed, List<UnerasedDisk> newDisks, String time) {
    return withAudit(newOwed, newDisks, time, null);
  }

  Receipt withAudit(
      List<Obligation> newOwed,
      List<UnerasedDisk> newDisks,
      String time,
      @Nullable String auditError) {
    String newError = error != null ? error : auditError;
    State finalState = newError == null ? State.ERASED : State.FAILED;
    boolean isFinal = newOwed.isEmpty();
    return new Receipt(
        id,
        reference,
        user,
        kind,
        leavesOnly,
        isFinal ? finalState : state,
        createdAt,
        savedAt,
        isFinal ? time : null,
        targetCount,
        matchedCount,
        purgedCount,
        unknownCount,
        targetDigest,
        selectorDigest,
        latePurgeDigests,
        namesDesignDocument,
        shards,
        newOwed,
        newDisks,
        newError);
  }

  static String formatTime(EventLoop loop) {
    return Instant.ofEpochMilli(loop.getEpochMillis()).toString();
  }
}
