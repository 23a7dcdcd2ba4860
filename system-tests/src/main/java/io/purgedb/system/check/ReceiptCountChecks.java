package io.purgedb.system.check;

import io.purgedb.system.check.ReceiptChecks.MemberChecker;
import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Outcome;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedOrder;
import java.util.List;

/** The counts of a receipt, for {@link ReceiptChecks}. */
final class ReceiptCountChecks {
  private ReceiptCountChecks() {}

  /** {@code firstReceipt} is the first exchange that has a receipt of {@code order}. */
  static void checkCounts(
      RecordedHistory history,
      RecordedOrder order,
      RecordedExchange firstReceipt,
      MemberChecker members) {
    String state = members.getMember("state").asString("");
    long targetCount = members.getMember("target_count").asLong(0);
    members.checkRange("purged_count", state.equals("running") ? 0 : targetCount, targetCount);
    List<RecordedDocument> documents = history.listAffectedDocuments(order);
    if (order.getSubject() != null) {
      members.checkRange("target_count", 0, state.equals("failed") ? 0 : documents.size());
      members.checkEqual("matched_count", targetCount);
      members.checkEqual("unknown_count", 0);
      return;
    }
    // The order reads its ids before it is stored, which may follow a failed response.
    RecordedExchange lastRead =
        order.getSubmission().status() == 202 ? order.getSubmission() : firstReceipt;
    members.checkEqual("target_count", documents.size());
    members.checkRange(
        "matched_count",
        documents.stream().filter(each -> hasRevision(each, order, lastRead)).count(),
        documents.stream().filter(each -> mayHaveRevision(each, order, lastRead)).count());
    members.checkRange(
        "unknown_count",
        documents.stream().filter(each -> !mayBeKnown(each, order, lastRead)).count(),
        Math.min(
            documents.stream().filter(each -> !isKnown(each, order)).count(),
            targetCount - members.getMember("matched_count").asLong(0)));
  }

  private static boolean hasRevision(
      RecordedDocument document, RecordedOrder order, RecordedExchange lastRead) {
    return document.getFirstSaves().entrySet().stream()
        .filter(save -> save.getValue().precedes(order.getSubmission()))
        .anyMatch(
            save ->
                document
                    .streamPossiblePurges(save.getKey(), lastRead)
                    .allMatch(purge -> order.equals(purge.order())));
  }

  private static boolean mayHaveRevision(
      RecordedDocument document, RecordedOrder order, RecordedExchange lastRead) {
    return document
        .streamEditsAndReplays()
        .filter(edit -> edit.outcome() != Outcome.REFUSED && !lastRead.precedes(edit.exchange()))
        .anyMatch(
            edit ->
                edit.outcome() != Outcome.SAVED
                    || document.getPurges().stream()
                        .noneMatch(
                            purge ->
                                purge.isWildcard()
                                    && edit.exchange().precedes(purge.exchange())
                                    && purge.isSavedBefore(order.getSubmission())));
  }

  private static boolean isKnown(RecordedDocument document, RecordedOrder order) {
    RecordedExchange submission = order.getSubmission();
    return document.getFirstSaves().values().stream().anyMatch(save -> save.precedes(submission))
        || document.getPurges().stream()
            .anyMatch(purge -> purge.isWildcard() && purge.isSavedBefore(submission));
  }

  private static boolean mayBeKnown(
      RecordedDocument document, RecordedOrder order, RecordedExchange lastRead) {
    return document
            .streamEditsAndReplays()
            .anyMatch(
                edit -> edit.outcome() != Outcome.REFUSED && !lastRead.precedes(edit.exchange()))
        || document.getPurges().stream()
            .anyMatch(purge -> !order.equals(purge.order()) && purge.mayAffect(lastRead));
  }
}
