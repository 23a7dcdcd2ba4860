package io.purgedb.migration.suppression;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.rule.IncomingRevision;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Records which documents of a deleted database had a superseded revision, and the fence number of
 * their creation. A database that inherits its registry can then tell them from new documents.
 *
 * <p>A record is the root epoch of a hidden id that names the document's key, so it takes one
 * registry entry. An earlier creation has a higher epoch, which a merge keeps.
 */
final class FormerDocuments {
  /**
   * The start of a {@link HistoryGap} that begins, for each document, with its recorded creation.
   */
  static final int CREATION_START_NUMBER = -1;

  /** The set of the ids of the retained registries that have every record. */
  private static final String COMPLETE_SET_NAME = "former_databases";

  /** Exceeds the number of every entry. */
  private static final int NUMBER_LIMIT = 3 << 29;

  private FormerDocuments() {}

  /** Returns the records of {@code documents}, which have their full histories. */
  static List<Document> createStates(DatabaseInfo retained, List<Document> documents) {
    return documents.stream()
        .filter(
            each ->
                IncomingRevision.isSelectable(each.id())
                    && each.leaves().stream().anyMatch(leaf -> leaf.revision().generation() > 1))
        .filter(each -> each.computeSupersessionNumber(null) < NUMBER_LIMIT)
        .map(
            each ->
                new Edit.PurgeAll(
                    createRecordId(each.key()),
                    NUMBER_LIMIT - each.computeSupersessionNumber(null) - 1))
        .map(edit -> SuppressionRecords.createState(retained, edit))
        .toList();
  }

  /** Returns the state to store after the last record. */
  static Document createCompletionState(DatabaseInfo retained) {
    return SuppressionRecords.createState(
        retained,
        SuppressionRecords.createAddition(
            COMPLETE_SET_NAME, SuppressionRecords.getDatabaseElement(retained)));
  }

  static CompletableFuture<Boolean> hasEveryRecord(SuppressionRecords records) {
    return records
        .readSet(COMPLETE_SET_NAME)
        .thenApply(
            elements ->
                elements.contains(SuppressionRecords.getDatabaseElement(records.database())));
  }

  /** Returns {@code gaps} as they apply to the document {@code id}. */
  static CompletableFuture<List<HistoryGap>> resolveGaps(
      SuppressionRecords records, List<HistoryGap> gaps, byte[] id) {
    if (gaps.stream().noneMatch(gap -> gap.startNumber() == CREATION_START_NUMBER)) {
      return completedFuture(gaps);
    }
    return records
        .documents()
        .read(records.database(), createRecordId(records.database().computeKey(id)), false)
        .thenApply(state -> NUMBER_LIMIT - state.covers().getRootEpoch())
        .thenApply(
            creationNumber ->
                gaps.stream()
                    .map(
                        gap ->
                            gap.startNumber() == CREATION_START_NUMBER
                                ? new HistoryGap(creationNumber, gap.endNumber())
                                : gap)
                    .toList());
  }

  private static byte[] createRecordId(DocumentKey key) {
    return SuppressionRecords.createId(
        "former_document/" + new Revision(1, key.high(), key.low()).formatHash());
  }
}
