package io.purgedb.system.history;

import io.purgedb.system.harness.Reply;
import io.purgedb.system.history.RecordedExchange.Outcome;
import java.util.List;

/**
 * Derives the targets of an order, which no response lists. Each certain or possible target gets a
 * purge with {@code "*"} that lasts until the first receipt with the state {@code saved}.
 */
final class OrderTargets {
  private OrderTargets() {}

  /** Adds a purge with an unknown outcome, unless {@code document} is certainly no target. */
  static void addPossiblePurge(RecordedDocument document, RecordedOrder order) {
    if (order.mayTakeEffect()
        && (order.getSubject() == null
            || document.getEdits().stream()
                .anyMatch(edit -> order.matchesEdit(edit) && mayBeLeaf(document, edit, order)))) {
      RecordedExchange submission = order.getSubmission();
      document.addPurge(
          createPurge(order, submission.withEnd(submission.endMicros(), Reply.NO_RESPONSE)));
    }
  }

  /**
   * Marks as saved the purge of each saved order that names {@code document}, or matches a revision
   * that is a leaf throughout the order. Needs the possible purges of all orders.
   */
  static void confirmPurges(RecordedDocument document) {
    for (Purge purge : List.copyOf(document.getPurges())) {
      RecordedOrder order = purge.order();
      if (order == null || order.findSavedReceipt().isEmpty()) {
        continue;
      }
      RecordedExchange period =
          order.getSubmission().withEnd(order.findSavedReceipt().get().endMicros(), 202);
      document.removePurge(purge);
      boolean isTarget =
          order.getSubject() == null
              || document.getEdits().stream()
                  .filter(order::matchesEdit)
                  .flatMap(document::streamRevisions)
                  .anyMatch(revision -> document.isCertainlyLeaf(revision, period));
      document.addPurge(isTarget ? createPurge(order, period) : purge);
    }
  }

  /** An acknowledged child spares the document, also if its write overlaps the order. */
  private static boolean mayBeLeaf(
      RecordedDocument document, RecordedEdit edit, RecordedOrder order) {
    return edit.outcome() != Outcome.REFUSED
        && !order.isSavedBefore(edit.exchange())
        && document
            .streamRevisions(edit)
            .noneMatch(
                revision ->
                    document.streamSavedChildren(revision).findAny().isPresent()
                        || document.isPurgedBefore(revision, order.getSubmission()));
  }

  private static Purge createPurge(RecordedOrder order, RecordedExchange period) {
    return new Purge(period, List.of(), List.of(), /* mayHaveQuorum= */ true, order);
  }
}
