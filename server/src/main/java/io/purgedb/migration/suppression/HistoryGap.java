package io.purgedb.migration.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.Revision;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The numbers between a restored backup and its restore. The database has lost the documents of
 * that period, so it cannot tell a new document from one that was created and deleted before an
 * order of that period.
 *
 * @param endNumber exclusive
 */
record HistoryGap(long startNumber, long endNumber) {
  private static final String SET_NAME = "history_gaps";

  /** Returns the state that adds a gap from {@code startNumber} to beyond every entry. */
  static Document createState(DatabaseInfo database, int startNumber) {
    return SuppressionRecords.createState(
        database,
        SuppressionRecords.createAddition(
            SET_NAME, new Revision(1, startNumber, Integer.MAX_VALUE)));
  }

  static CompletableFuture<List<HistoryGap>> readGaps(SuppressionRecords records) {
    return records
        .readSet(SET_NAME)
        .thenApply(
            elements ->
                elements.stream()
                    .map(each -> new HistoryGap(each.hashHigh(), each.hashLow()))
                    .toList());
  }

  /** A repeated order extends its entry, which then spans the numbers of all its orders. */
  boolean overlapsEntry(EntryMatcher.Match entry) {
    return entry.firstBackupNumber() < endNumber && startNumber <= entry.lastBackupNumber();
  }
}
