package io.purgedb.coordinator.erasure;

import io.purgedb.runtime.EventLoop;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The progress of an order, without any document id, selector or content. Times are ISO 8601.
 *
 * @param kind null for an order that release 0.1.0 accepted
 * @param targetCount the ids to purge; for a selector, those found so far
 * @param matchedCount the targets that had a revision
 * @param purgedCount the targets whose purge is saved
 * @param shards the shards that hold the targets or the order itself
 * @param owed what keeps a saved order from being erased, as of the latest audit
 * @param error why the scan for a selector ended before the last document
 */
public record Receipt(
    String id,
    String reference,
    @Nullable Kind kind,
    State state,
    String createdAt,
    @Nullable String savedAt,
    @Nullable String erasedAt,
    long targetCount,
    long matchedCount,
    long purgedCount,
    List<Integer> shards,
    List<Obligation> owed,
    @Nullable String error) {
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
    /** Like {@link #ERASED} for the targets, but the selector may match further documents. */
    FAILED
  }

  static final Comparator<Receipt> PROGRESS_ORDER =
      Comparator.comparing(Receipt::state).thenComparingLong(Receipt::purgedCount);

  Receipt withCounts(long newTargetCount, long newMatchedCount, long newPurgedCount) {
    return new Receipt(
        id,
        reference,
        kind,
        state,
        createdAt,
        savedAt,
        erasedAt,
        newTargetCount,
        newMatchedCount,
        newPurgedCount,
        shards,
        owed,
        error);
  }

  Receipt withSavedState(String time, @Nullable String scanError) {
    return new Receipt(
        id,
        reference,
        kind,
        State.SAVED,
        createdAt,
        time,
        null,
        targetCount,
        matchedCount,
        targetCount,
        shards,
        owed,
        scanError);
  }

  /** Returns the receipt after an audit at {@code time}, which is final if nothing is owed. */
  Receipt withAudit(List<Obligation> newOwed, String time) {
    State finalState = error == null ? State.ERASED : State.FAILED;
    boolean isFinal = newOwed.isEmpty();
    return new Receipt(
        id,
        reference,
        kind,
        isFinal ? finalState : state,
        createdAt,
        savedAt,
        isFinal ? time : null,
        targetCount,
        matchedCount,
        purgedCount,
        shards,
        newOwed,
        error);
  }

  static String formatTime(EventLoop loop) {
    return Instant.ofEpochMilli(loop.getEpochMillis()).toString();
  }
}
