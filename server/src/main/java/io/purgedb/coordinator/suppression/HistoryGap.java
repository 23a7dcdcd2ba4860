package io.purgedb.coordinator.suppression;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The {@link BackupNumbers backup numbers} between a restored backup and its restore. The database
 * has lost the documents of that period, so it cannot tell a new document from one that was created
 * and deleted before an order of that period.
 *
 * @param endNumber exclusive
 */
public record HistoryGap(long startNumber, long endNumber) {
  private static final String SET_NAME = "history_gaps";

  /** The set of the ids of the retained registries that became new databases. */
  private static final String RECREATION_SET_NAME = "recreations";

  /**
   * Returns the states that record a restore of the backup {@code backupNumber} in {@code staging},
   * which must hold the complete registry. Number 0 precedes every order.
   */
  public static CompletableFuture<List<Document>> createStates(
      EventLoop loop, DocumentService documents, DatabaseInfo staging, int backupNumber) {
    SuppressionRecords records = new SuppressionRecords(loop, documents, staging);
    boolean isRecreation = !staging.getState().isStaging();
    return FormerDocuments.hasEveryRecord(records)
        .thenCompose(
            hasRecords ->
                createGapStates(
                    records,
                    isRecreation && hasRecords
                        ? FormerDocuments.CREATION_START_NUMBER
                        : backupNumber,
                    isRecreation));
  }

  private static CompletableFuture<List<Document>> createGapStates(
      SuppressionRecords records, int startNumber, boolean isRecreation) {
    DatabaseInfo staging = records.database();
    return BackupNumbers.computeNextNumber(records)
        .thenCombine(
            records.readSet(SuppressionRecords.FIELD_SET),
            (endNumber, fields) -> {
              List<Edit> edits =
                  new ArrayList<>(List.of(BackupNumbers.createCounterEdit(endNumber)));
              if (!fields.isEmpty()) {
                edits.add(
                    SuppressionRecords.createAddition(
                        SET_NAME, new Revision(1, startNumber, endNumber)));
              }
              if (isRecreation) {
                edits.add(
                    SuppressionRecords.createAddition(
                        RECREATION_SET_NAME, SuppressionRecords.getDatabaseElement(staging)));
              }
              return edits.stream()
                  .map(edit -> SuppressionRecords.createState(staging, edit))
                  .toList();
            });
  }

  /** Returns whether {@code database} is, or was created from, the registry of a deleted one. */
  public static CompletableFuture<Boolean> followsDeletion(
      EventLoop loop, DocumentService documents, DatabaseInfo database) {
    return !database.getState().isServing()
        ? CompletableFuture.completedFuture(true)
        : new SuppressionRecords(loop, documents, database)
            .readSet(RECREATION_SET_NAME)
            .thenApply(
                elements -> elements.contains(SuppressionRecords.getDatabaseElement(database)));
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
