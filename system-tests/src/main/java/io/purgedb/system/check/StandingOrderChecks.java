package io.purgedb.system.check;

import io.purgedb.system.history.DocumentObservation;
import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedEdit;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedExchange.Outcome;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedOrder;
import io.purgedb.system.history.RecordedRevision;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The promises of the section "Standing orders" of docs/reference/erasure.md. */
final class StandingOrderChecks {
  private StandingOrderChecks() {}

  /**
   * From {@code saved} on, a response has a match or a leaf of a target only if that may have been
   * admitted after the release.
   */
  static void checkObservations(
      RecordedOrder order, RecordedDocument document, Consumer<String> violations) {
    document.getObservations().stream()
        // A superseded revision serves the attachments that a leaf inherits.
        .filter(observation -> observation.exchange().kind() != Kind.ATTACHMENT)
        .filter(observation -> order.isSavedBefore(observation.exchange()))
        .filter(observation -> hasErasedLeaf(order, document, observation))
        .findFirst()
        .ifPresent(observation -> violations.accept(observation + " follows the saved " + order));
  }

  private static boolean hasErasedLeaf(
      RecordedOrder order, RecordedDocument document, DocumentObservation observation) {
    for (RecordedRevision leaf : observation.leaves()) {
      RecordedEdit creator = document.findCreator(leaf);
      // An edit with an unknown outcome may be admitted until the observation ends.
      RecordedExchange admission =
          creator != null && creator.outcome() == Outcome.SAVED
              ? creator.exchange()
              : observation.exchange();
      if ((document.isCertainTarget(order) || (creator != null && order.matchesEdit(creator)))
          && !order.mayBeReleasedBefore(admission)) {
        return true;
      }
    }
    return false;
  }

  /** While the order stands, no match and no write of a target is acknowledged. */
  static void checkStandingWrites(
      RecordedOrder order, RecordedDocument document, Consumer<String> violations) {
    streamAffectedEdits(order, document)
        .filter(edit -> edit.outcome() == Outcome.SAVED && order.isStandingDuring(edit.exchange()))
        .forEach(
            edit ->
                violations.accept(
                    edit.exchange() + " was acknowledged under the standing " + order));
  }

  /** Returns the edits that match the order, or all edits of a certain target. */
  static Stream<RecordedEdit> streamAffectedEdits(RecordedOrder order, RecordedDocument document) {
    return document.isCertainTarget(order)
        ? document.streamEditsAndReplays()
        : document.getEdits().stream().filter(order::matchesEdit);
  }

  /** After its release, the order refuses only a replicated match that extends no leaf. */
  static void checkReleasedWrites(
      RecordedOrder order, RecordedDocument document, Consumer<String> violations) {
    document
        .streamEditsAndReplays()
        .filter(edit -> edit.isRefusedBy(order) && order.isReleasedBefore(edit.exchange()))
        .filter(edit -> !order.matchesEdit(edit) || !mayBeBranch(document, edit))
        .forEach(
            edit -> violations.accept(edit.exchange() + " was refused by the released " + order));
  }

  private static boolean mayBeBranch(RecordedDocument document, RecordedEdit edit) {
    if (edit.exchange().kind() == Kind.REPLAY) {
      return true;
    }
    RecordedRevision parent = edit.parent();
    return edit.isReplicated()
        && (parent == null || !document.isCertainlyLeaf(parent, edit.exchange()));
  }

  /**
   * A write is forbidden only by an order that it matches or of which its document may be a target,
   * or because it may descend from a purged revision.
   */
  static void checkRefusals(RecordedHistory history, Consumer<String> violations) {
    for (RecordedDocument document : history.getDocuments()) {
      document
          .streamEditsAndReplays()
          .filter(edit -> edit.forbiddenReason() != null && !hasCause(history, document, edit))
          .forEach(
              edit ->
                  violations.accept(
                      "%s: %s is forbidden without a cause: %s"
                          .formatted(document.getId(), edit.exchange(), edit.forbiddenReason())));
    }
  }

  private static boolean hasCause(
      RecordedHistory history, RecordedDocument document, RecordedEdit edit) {
    String orderId = edit.parseRefusingOrderId();
    if (orderId == null) {
      return edit.isReplicated()
          && document.getPurges().stream().anyMatch(purge -> purge.mayAffect(edit.exchange()));
    }
    List<RecordedOrder> named = history.listOrdersWithId(orderId);
    return (named.isEmpty() ? history.listOrdersWithId(null) : named)
        .stream()
            .anyMatch(
                order ->
                    order.mayTakeEffect()
                        && !edit.exchange().precedes(order.getSubmission())
                        && (order.matchesEdit(edit) || document.mayBeTarget(order)));
  }

  /** The member {@code standing} follows the releases, and a saved order can be released. */
  static void checkReleases(RecordedHistory history, Consumer<String> violations) {
    for (RecordedOrder order : history.getOrders()) {
      for (RecordedExchange receipt : order.getReceipts()) {
        boolean isStanding = receipt.response().path("standing").asBoolean(false);
        if (isStanding
            ? receipt.kind() == Kind.ORDER_RELEASE || order.isReleasedBefore(receipt)
            : order.isStandingDuring(receipt)) {
          violations.accept("%s of %s has standing=%s".formatted(receipt, order, isStanding));
        }
      }
      order.getReleases().stream()
          .filter(release -> release.status() == 409 && order.isSavedBefore(release))
          .forEach(release -> violations.accept(release + " follows the saved " + order));
    }
  }
}
