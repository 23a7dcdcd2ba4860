package io.purgedb.system.check;

import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedOrder;
import java.util.ArrayList;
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

  /** A {@code _purge_diff} that omits a purged revision, or lists one that no purge covers. */
  DEVICE_LEARNS_EXACTLY_THE_PURGES,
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
  /**
   * A receipt whose state goes back, or is not {@code erased} 2 minutes after the load; a failure
   * without too many matches.
   */
  ERASURE_ORDER_COMPLETES,
  /** After {@code saved}, a match or a leaf of a target that was not admitted after the release. */
  ERASED_MATCH_NEVER_RETURNS,
  /** An acknowledged match or write of a target, between {@code saved} and the first release. */
  STANDING_ORDER_REFUSES_WRITES,
  /** A 403 that names a released order, except for a matching replicated branch. */
  RELEASED_ORDER_ADMITS_WRITES,
  /** A 403 that neither a purge nor an order explains. A failed order explains none. */
  FORBIDDEN_WRITE_HAS_CAUSE,
  /**
   * A member {@code standing} that contradicts the releases, or 409 for a saved order's release.
   */
  RECEIPT_MATCHES_RELEASE,
  /**
   * A {@code target_count} below the documents that the order purged or closed to writes, or above
   * its possible matches or {@code max_matches}.
   */
  ORDER_COUNTS_ITS_TARGETS,
  /** Any other member of a receipt that contradicts its request, its state or the history. */
  RECEIPT_MATCHES_HISTORY,

  /**
   * A body in a node's files after its receipt said {@code erased}, or a superseded match after a
   * selector order, unless an old disk restored it. {@code faults} searches them during each fault
   * and at the end.
   */
  ERASED_BODY_IS_IN_NO_FILE,
  /** A 200 for a user after the revocation of its right was acknowledged. */
  REVOKED_USER_IS_REFUSED,

  /**
   * A response to a user or from the endpoint of one partition that depends on a document of
   * another.
   */
  PARTITIONS_ARE_ISOLATED,
  /**
   * A status below 500 for a document request, from a node that was removed or declared lost and
   * still has its disk.
   */
  FENCED_NODE_GIVES_NO_VERDICT,
  /** After {@code remaining: []}, any revision that shares a root with a named one. */
  PURGED_TREE_NEVER_RETURNS,
  /**
   * After a selector order is {@code saved}, a stored replicated revision that matches it, and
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

  private interface OrderChecker {
    void checkDocument(RecordedOrder order, RecordedDocument document, Consumer<String> violations);
  }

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
      case DEVICE_LEARNS_EXACTLY_THE_PURGES -> checkHistory(history, PurgeChecks::checkPurgeDiffs);
      case ONE_CONCURRENT_UPDATE_IS_SAVED -> checkDocuments(history, WriteChecks::checkRaces);
      case ATTACHMENT_STAYS_WITH_LEAF -> checkDocuments(history, WriteChecks::checkAttachments);
      case PURGE_FEED_SKIPS_NOTHING -> checkHistory(history, ErasureChecks::checkPurgeFeed);
      case ERASURE_ORDER_COMPLETES -> checkHistory(history, ErasureChecks::checkOrders);
      case ERASED_BODY_IS_IN_NO_FILE -> checkHistory(history, ErasureChecks::checkFiles);
      case REVOKED_USER_IS_REFUSED -> checkHistory(history, AccessChecks::checkRevocations);
      case PARTITIONS_ARE_ISOLATED -> checkHistory(history, PartitionChecks::checkIsolation);
      case FENCED_NODE_GIVES_NO_VERDICT -> checkHistory(history, AccessChecks::checkFencedNodes);
      case PURGED_TREE_NEVER_RETURNS -> checkDocuments(history, PurgeChecks::checkTrees);
      case ERASED_CONTENT_IS_SUPPRESSED -> checkOrders(history, ErasureChecks::checkBranches);
      case ERASED_MATCH_NEVER_RETURNS ->
          checkOrders(history, StandingOrderChecks::checkObservations);
      case STANDING_ORDER_REFUSES_WRITES ->
          checkOrders(history, StandingOrderChecks::checkStandingWrites);
      case RELEASED_ORDER_ADMITS_WRITES ->
          checkOrders(history, StandingOrderChecks::checkReleasedWrites);
      case FORBIDDEN_WRITE_HAS_CAUSE -> checkHistory(history, StandingOrderChecks::checkRefusals);
      case RECEIPT_MATCHES_RELEASE -> checkHistory(history, StandingOrderChecks::checkReleases);
      case ORDER_COUNTS_ITS_TARGETS -> checkHistory(history, TargetCountChecks::checkTargetCounts);
      case RECEIPT_MATCHES_HISTORY -> checkHistory(history, ReceiptChecks::checkReceipts);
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

  /** Checks each order against each document that it names, or for which a match was sent. */
  private static List<String> checkOrders(RecordedHistory history, OrderChecker checker) {
    List<String> violations = new ArrayList<>();
    for (RecordedOrder order : history.getOrders()) {
      for (RecordedDocument document : history.listAffectedDocuments(order)) {
        checker.checkDocument(
            order, document, text -> violations.add(document.getId() + ": " + text));
      }
    }
    return violations;
  }

  private static List<String> checkHistory(
      RecordedHistory history, BiConsumer<RecordedHistory, Consumer<String>> checker) {
    return Stream.of(history).mapMulti(checker).toList();
  }
}
