package io.purgedb.system.check;

import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Outcome;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedOrder;
import java.util.List;
import java.util.function.Consumer;

/** An order affects only the documents that it counts, and {@code max_matches} bounds those. */
final class TargetCountChecks {
  private static final int DEFAULT_MAX_MATCH_COUNT = 1_000;

  private TargetCountChecks() {}

  static void checkTargetCounts(RecordedHistory history, Consumer<String> violations) {
    for (RecordedOrder order : history.getOrders()) {
      List<RecordedDocument> documents = history.listAffectedDocuments(order);
      long minCount =
          documents.stream().filter(document -> isProvenTarget(order, document)).count();
      long maxCount =
          Math.min(
              getMaxMatchCount(order),
              documents.stream().filter(document -> document.mayBeTarget(order)).count());
      order.getReceipts().stream()
          .filter(receipt -> List.of("saved", "erased").contains(RecordedOrder.parseState(receipt)))
          .filter(
              receipt ->
                  parseTargetCount(receipt) < minCount || parseTargetCount(receipt) > maxCount)
          .findFirst()
          .ifPresent(
              receipt ->
                  violations.accept(
                      "%s of %s has target_count %d, expected %d to %d"
                          .formatted(
                              receipt, order, parseTargetCount(receipt), minCount, maxCount)));
    }
  }

  /** Returns whether more documents than {@code max_matches} may ever have had a match. */
  static boolean mayExceedMaxMatches(RecordedHistory history, RecordedOrder order) {
    return history.listAffectedDocuments(order).stream()
            .filter(
                document ->
                    document.getEdits().stream()
                        .anyMatch(
                            edit -> order.matchesEdit(edit) && edit.outcome() != Outcome.REFUSED))
            .count()
        > getMaxMatchCount(order);
  }

  /** Only a target loses a saved write to the order, or is closed to writes that do not match. */
  private static boolean isProvenTarget(RecordedOrder order, RecordedDocument document) {
    return document.isCertainTarget(order)
        || ReadChecks.hasLostSavedWrite(document, order)
        || document
            .streamEditsAndReplays()
            .anyMatch(edit -> edit.isRefusedBy(order) && !order.matchesEdit(edit));
  }

  private static int getMaxMatchCount(RecordedOrder order) {
    return order.getSubmission().request().path("max_matches").asInt(DEFAULT_MAX_MATCH_COUNT);
  }

  private static int parseTargetCount(RecordedExchange receipt) {
    return receipt.response().required("target_count").intValue();
  }
}
