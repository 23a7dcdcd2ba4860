package io.purgedb.system.check;

import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedHistory;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The promises that a client history can contradict. Each constant's comment describes a violation.
 * A request without a verdict may take effect at any later time. An erasure order counts as a purge
 * with {@code "*"} that ends at its first receipt with the state {@code saved}.
 */
public enum Promise {
  /**
   * A response with a purged revision, its ancestor, its body under a new revision or, after {@code
   * "*"}, a descendant.
   */
  PURGED_REVISION_NEVER_RETURNS,
  /** Such an edit that is acknowledged or later seen. */
  EDIT_OF_PURGED_REVISION_IS_REFUSED,
  /** A removed revision that is sent again and does not get {@code forbidden}. */
  REPLAY_OF_PURGED_REVISION_IS_REFUSED,
  /** A response without a saved revision or a descendant, which no purge or deletion explains. */
  SAVED_WRITE_IS_REFLECTED,
  /** An ancestor of a saved revision as a leaf. */
  SUPERSEDED_REVISION_NEVER_RETURNS,
  /** A read that goes back behind an earlier read. */
  READS_ARE_MONOTONIC,
  /** The body of a write that got 4xx, or 503 with {@code Nothing was stored.}. */
  REFUSED_WRITE_IS_NOT_STORED,
  /** A body or search hit that was not written for that id, parent and revision. */
  CONTENT_MATCHES_WRITE,
  /** A saved update of a superseded revision, or a refused update of a leaf. */
  VERDICT_USES_CURRENT_STATE,
  /** A race without a 5xx in which the number of 201s is not one. */
  ONE_CONCURRENT_UPDATE_IS_SAVED,
  /** A download with wrong bytes, or 404 while its revision is a leaf. */
  ATTACHMENT_STAYS_WITH_LEAF,
  /** A client at the head of the feed that has not seen a saved write. */
  CHANGE_FEED_SKIPS_NOTHING,
  /**
   * A batch without {@code has_more}, before the delivery of a purge that was saved since the
   * registration.
   */
  PURGE_FEED_SKIPS_NOTHING,
  /** A receipt whose state goes back, or is not {@code erased} 2 minutes after the load. */
  ERASURE_ORDER_COMPLETES,
  /**
   * A body in a node's files after its receipt said {@code erased}, or any superseded body after a
   * selector order, unless an old disk restored it. {@code faults} searches them during each fault
   * and at the end.
   */
  ERASED_BODY_IS_IN_NO_FILE,
  /** A 200 for a user after the revocation of its right was acknowledged. */
  REVOKED_USER_IS_REFUSED,
  /**
   * A status below 500 for a document request, from a node that was removed or declared lost and
   * still has its disk.
   */
  FENCED_NODE_GIVES_NO_VERDICT,
  /** After {@code remaining: []}, any revision that shares a root with a named one. */
  PURGED_TREE_NEVER_RETURNS,
  /**
   * After a selector order is {@code erased}, a stored replicated revision that matches it, and
   * whose parent was superseded before the order.
   */
  ERASED_CONTENT_IS_SUPPRESSED,
  /** A verdict on a document while two of its copies are on empty mount points. */
  TWO_LOST_COPIES_REFUSE_SERVICE,
  /** A verdict on a document, from a node on another node's directory. */
  FOREIGN_DIRECTORY_GIVES_NO_VERDICT,
  /** {@code is_converged} while a node is stopped, cut off, unrecovered or on a wrong directory. */
  STATUS_MATCHES_STATE,
  /** 200 from {@code /_up} of a node that is unrecovered or on a wrong directory. */
  HEALTH_MATCHES_STATE,
  /**
   * {@code is_safe} for a second node while one is stopped, cut off, unrecovered or on a wrong
   * directory.
   */
  SAFE_TO_STOP_MATCHES_STATE,
  /** An order that is submitted and {@code erased} while one node is in no quorum. */
  RECEIPT_MATCHES_STATE,
  /** A 500 or another undocumented status; rows out of range, order or count. */
  RESPONSES_FOLLOW_API,
  /** Final reads, listings, searches or counts that differ between nodes. */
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
