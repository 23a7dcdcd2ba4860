package io.purgedb.system.check;

import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedHistory;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The promises that a client history can contradict. */
public enum Promise {
  PURGED_REVISION_NEVER_RETURNS,
  EDIT_OF_PURGED_REVISION_IS_REFUSED,
  REPLAY_OF_PURGED_REVISION_IS_REFUSED,
  SAVED_WRITE_IS_REFLECTED,
  SUPERSEDED_REVISION_NEVER_RETURNS,
  READS_ARE_MONOTONIC,
  REFUSED_WRITE_IS_NOT_STORED,
  CONTENT_MATCHES_WRITE,
  VERDICT_USES_CURRENT_STATE,
  ONE_CONCURRENT_UPDATE_IS_SAVED,
  ATTACHMENT_STAYS_WITH_LEAF,
  CHANGE_FEED_SKIPS_NOTHING,
  PURGE_FEED_SKIPS_NOTHING,
  ERASURE_ORDER_COMPLETES,
  ERASED_BODY_IS_IN_NO_FILE,
  REVOKED_USER_IS_REFUSED,
  FENCED_NODE_GIVES_NO_VERDICT,
  PURGED_TREE_NEVER_RETURNS,
  ERASED_CONTENT_IS_SUPPRESSED,
  TWO_LOST_COPIES_REFUSE_SERVICE,
  FOREIGN_DIRECTORY_GIVES_NO_VERDICT,
  STATUS_MATCHES_STATE,
  HEALTH_MATCHES_STATE,
  SAFE_TO_STOP_MATCHES_STATE,
  RECEIPT_MATCHES_STATE,
  RESPONSES_FOLLOW_API,
  NODES_CONVERGE;

  /** Returns a description of each violation of this promise. */
  public List<String> findViolations(RecordedHistory history) {
    return switch (this) {
      case PURGED_REVISION_NEVER_RETURNS -> checkDocuments(history, PurgeChecks::checkObservations);
      case EDIT_OF_PURGED_REVISION_IS_REFUSED -> checkDocuments(history, PurgeChecks::checkEdits);
      case SAVED_WRITE_IS_REFLECTED -> checkDocuments(history, ReadChecks::checkSavedWrites);
      case SUPERSEDED_REVISION_NEVER_RETURNS ->
          checkDocuments(history, ReadChecks::checkSuperseded);
      case READS_ARE_MONOTONIC -> checkDocuments(history, ReadChecks::checkMonotonicity);
      case REFUSED_WRITE_IS_NOT_STORED -> checkDocuments(history, WriteChecks::checkRefusals);
      case CONTENT_MATCHES_WRITE -> checkDocuments(history, WriteChecks::checkContent);
      case VERDICT_USES_CURRENT_STATE -> checkDocuments(history, WriteChecks::checkVerdicts);
      case CHANGE_FEED_SKIPS_NOTHING -> checkHistory(history, ChangeFeedCheck::checkFeeds);
      case REPLAY_OF_PURGED_REVISION_IS_REFUSED ->
          checkDocuments(history, PurgeChecks::checkReplays);
      case ONE_CONCURRENT_UPDATE_IS_SAVED -> checkDocuments(history, WriteChecks::checkRaces);
      case ATTACHMENT_STAYS_WITH_LEAF -> checkDocuments(history, WriteChecks::checkAttachments);
      case PURGE_FEED_SKIPS_NOTHING -> checkHistory(history, ErasureChecks::checkPurgeFeed);
      case ERASURE_ORDER_COMPLETES -> checkHistory(history, ErasureChecks::checkOrders);
      case ERASED_BODY_IS_IN_NO_FILE -> checkHistory(history, ErasureChecks::checkFiles);
      case REVOKED_USER_IS_REFUSED -> checkHistory(history, AccessChecks::checkRevocations);
      case FENCED_NODE_GIVES_NO_VERDICT -> checkHistory(history, AccessChecks::checkFencedNodes);
      case PURGED_TREE_NEVER_RETURNS -> checkDocuments(history, PurgeChecks::checkTrees);
      case ERASED_CONTENT_IS_SUPPRESSED -> checkHistory(history, ErasureChecks::checkSuppression);
      case TWO_LOST_COPIES_REFUSE_SERVICE -> checkHistory(history, StatusChecks::checkLostCopies);
      case FOREIGN_DIRECTORY_GIVES_NO_VERDICT ->
          checkHistory(history, StatusChecks::checkForeignDirectories);
      case STATUS_MATCHES_STATE -> checkHistory(history, StatusChecks::checkConvergence);
      case HEALTH_MATCHES_STATE -> checkHistory(history, StatusChecks::checkHealth);
      case SAFE_TO_STOP_MATCHES_STATE -> checkHistory(history, StatusChecks::checkSafeToStop);
      case RECEIPT_MATCHES_STATE -> checkHistory(history, StatusChecks::checkReceipts);
      case RESPONSES_FOLLOW_API -> checkHistory(history, ResponseChecks::checkFormats);
      case NODES_CONVERGE -> checkHistory(history, ResponseChecks::checkFinalRound);
    };
  }

  private static List<String> checkDocuments(
      RecordedHistory history, BiConsumer<RecordedDocument, Consumer<String>> checker) {
    return history.getDocuments().parallelStream()
        .<String>mapMulti(
            (document, violations) ->
                checker.accept(document, text -> violations.accept(document.getId() + ": " + text)))
        .toList();
  }

  private static List<String> checkHistory(
      RecordedHistory history, BiConsumer<RecordedHistory, Consumer<String>> checker) {
    return Stream.of(history).mapMulti(checker).toList();
  }
}
