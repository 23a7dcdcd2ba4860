package io.purgedb.erasure;

import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.model.DatabaseException;

/** Why an order fails. */
final class OrderFailures {
  private static final String TOO_MANY_MATCHES = "too_many_matches";

  static final String DATABASE_DELETED =
      "The database was deleted before the order was saved. Submit the order again.";

  static final String BATCH_TOO_LARGE =
      "Too many matching documents were written while the order ran. Submit the order again.";

  static final String DISKS_FULL =
      "The disks have no space for the list of the order's targets. Free space and submit the order again, or divide it by a further condition.";

  /** A registry export has no requests, and a backup reads the decisions before the rules. */
  static final String INCOMPLETE_FILE =
      "The database was promoted, or restored from a file before it had all purges of the order. Submit the order again.";

  static final String MATCHES_RESTORED =
      "The database was restored before this `leaves_only` order was erased, so it may have matches again. Submit the order again.";

  static final String LOSS_ACCEPTED =
      "A loss of saved changes was accepted before the order was erased, so its documents may be back. Submit the order again.";

  static final String PREVIEW_OUTDATED =
      "The matches or the database differ from those of `preview_token`, so nothing was erased. Preview the order again.";

  static final String RECORD_LOST =
      "An accepted loss removed the record of the order, so its reference and its counts are unknown, and its documents may be back.";

  private OrderFailures() {}

  static DatabaseException createMatchLimitError(int maxMatchCount) {
    return new DatabaseException(
        400,
        TOO_MANY_MATCHES,
        "The selector matches more than "
            + maxMatchCount
            + " documents. "
            + (maxMatchCount < ErasureService.MAX_TARGET_COUNT
                ? "Check it with `dry_run`, and raise `max_matches` if it is correct."
                : "No `max_matches` permits more, so divide the order by a further condition."));
  }

  static boolean isArrayPathError(DatabaseException failure) {
    return failure.getError().equals(RulePreparer.ARRAY_PATH_ERROR);
  }

  /** Returns the text for a receipt. The reason of {@code failure} may quote the selector. */
  static String formatForReceipt(DatabaseException failure) {
    return switch (failure.getError()) {
      case TOO_MANY_MATCHES -> failure.getReason();
      case RulePreparer.ARRAY_PATH_ERROR ->
          "A document has an array on a path of the selector, which does not test its elements."
              + " Write {\"ARRAY\":{\"$elemMatch\":{\"FIELD\":VALUE}}} for {\"ARRAY.FIELD\":VALUE}."
              + " A `dry_run` names the path.";
      default ->
          "The selector exceeds a cost limit on some document, or a limit on the rules of the"
              + " database. A `dry_run` names the cause.";
    };
  }
}
