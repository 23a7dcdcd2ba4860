package io.purgedb.system.check;

import io.purgedb.system.history.Purge;
import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedEdit;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedOrder;
import io.purgedb.system.history.RecordedRevision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The promises of docs/reference/erasure.md. One client sends the orders, and one follows the purge
 * feed.
 */
final class ErasureChecks {
  private ErasureChecks() {}

  /**
   * The state of an accepted order never goes back, and is {@code erased} in the end. Only an order
   * with too many matches fails or gets 400.
   */
  static void checkOrders(RecordedHistory history, Consumer<String> violations) {
    for (RecordedOrder order : history.getOrders()) {
      List<String> states =
          order.isFailed() ? List.of("running", "failed") : List.of("running", "saved", "erased");
      List<RecordedExchange> receipts = order.getReceipts();
      List<Integer> stateIndexes =
          receipts.stream().map(RecordedOrder::parseState).map(states::indexOf).toList();
      JsonNode lastResponse =
          (receipts.isEmpty() ? order.getSubmission() : receipts.getLast()).response();
      if (stateIndexes.contains(-1)
          || !stateIndexes.equals(stateIndexes.stream().sorted().toList())) {
        violations.accept(
            "the receipts of %s have the indexes %s in %s".formatted(order, stateIndexes, states));
      } else if (order.getId() != null && !stateIndexes.contains(states.size() - 1)) {
        violations.accept(order + " was never erased; last response: " + lastResponse);
      } else if (order.isFailed() && !TargetCountChecks.mayExceedMaxMatches(history, order)) {
        violations.accept(order + " failed within its max_matches: " + lastResponse);
      }
    }
  }

  /**
   * After a receipt says {@code erased}, no file holds a body of its documents that was saved
   * before the order. After a selector order, none holds a superseded match, nor any match while
   * the order stands.
   */
  static void checkFiles(RecordedHistory history, Consumer<String> violations) {
    List<RecordedExchange> searches = history.listExchanges(Kind.FILE_SEARCH);
    List<RecordedExchange> rollbacks = history.listExchanges(Kind.DISK_ROLLBACK);
    for (RecordedOrder order : history.getOrders()) {
      Set<String> erasedWriteIds =
          collectWriteIds(
              history.getDocuments().stream()
                  .flatMap(document -> streamErasedEdits(document, order)));
      Set<String> matchingWriteIds =
          collectWriteIds(
              history.listAffectedDocuments(order).stream()
                  .flatMap(document -> document.getEdits().stream())
                  .filter(order::matchesEdit));
      Optional<RecordedExchange> receipt = order.findReceipt("erased");
      for (RecordedExchange search : searches) {
        // No erasure reaches a backup.
        boolean hasOldDisk =
            rollbacks.stream()
                .anyMatch(
                    rollback ->
                        rollback.url().equals(search.url())
                            && !rollback.precedes(order.getSubmission())
                            && !search.precedes(rollback));
        if (!hasOldDisk && receipt.isPresent() && receipt.get().precedes(search)) {
          search
              .response()
              .valueStream()
              .map(JsonNode::stringValue)
              .filter(
                  writeId ->
                      erasedWriteIds.contains(writeId)
                          || (matchingWriteIds.contains(writeId) && order.isStandingDuring(search)))
              .forEach(
                  writeId ->
                      violations.accept(
                          "%s finds %s after %s".formatted(search, writeId, receipt.get())));
        }
      }
    }
  }

  private static Set<String> collectWriteIds(Stream<RecordedEdit> edits) {
    return edits.flatMap(edit -> Stream.ofNullable(edit.writeId())).collect(Collectors.toSet());
  }

  /** Returns the edits that were saved before {@code order}, and whose bodies it has to erase. */
  private static Stream<RecordedEdit> streamErasedEdits(
      RecordedDocument document, RecordedOrder order) {
    boolean isPurged = document.isCertainTarget(order);
    if (!isPurged && order.getSubject() == null) {
      return Stream.empty();
    }
    RecordedExchange submission = order.getSubmission();
    return document.getEdits().stream()
        .filter(edit -> edit.exchange().precedes(submission))
        .filter(
            edit ->
                edit.revision() != null
                    && (isPurged
                        || (order.matchesEdit(edit)
                            && isSuperseded(document, edit.revision(), submission))));
  }

  /** A copy that lags may store a replay of a superseded revision, also after the order. */
  private static boolean isSuperseded(
      RecordedDocument document, RecordedRevision revision, RecordedExchange order) {
    return document.isSupersededBefore(revision, order)
        && document.getReplays().stream()
            .filter(replay -> !replay.precedes(order))
            .map(replay -> replay.request().requiredAt("/docs/0/_rev").stringValue())
            .noneMatch(revision.toString()::equals);
  }

  /**
   * After a selector order is {@code saved}, and also after its release, a replicated revision that
   * matches it is refused if its parent was superseded before the order.
   */
  static void checkBranches(
      RecordedOrder order, RecordedDocument document, Consumer<String> violations) {
    document.getEdits().stream()
        .filter(edit -> edit.isReplicated() && order.isSavedBefore(edit.exchange()))
        .filter(order::matchesEdit)
        .filter(
            edit ->
                edit.parent() != null
                    && document.isSupersededBefore(edit.parent(), order.getSubmission()))
        .filter(
            edit ->
                document.getObservations().stream()
                    .anyMatch(observation -> Objects.equals(observation.writeId(), edit.writeId())))
        .forEach(edit -> violations.accept(edit.exchange() + " stored a match of " + order));
  }

  /**
   * A consumer that reaches the head has received each id that was purged since its registration,
   * in a batch that ended after the start of that purge.
   */
  static void checkPurgeFeed(RecordedHistory history, Consumer<String> violations) {
    List<List<RecordedExchange>> registrations = new ArrayList<>();
    for (RecordedExchange exchange : history.getExchanges()) {
      if (exchange.kind() == Kind.FEED_REGISTER && exchange.status() == 201) {
        registrations.add(new ArrayList<>(List.of(exchange)));
      } else if (exchange.kind() == Kind.FEED_READ && exchange.status() == 200) {
        registrations.getLast().add(exchange);
      }
    }
    for (List<RecordedExchange> exchanges : registrations) {
      checkRegistration(
          history, exchanges.getFirst(), exchanges.subList(1, exchanges.size()), violations);
    }
  }

  /**
   * Returns the exchange from whose start the feed must deliver the id, or null. A selector order,
   * and one that repeats another order, has no id for a document without a leaf. The delivery of
   * the purge that removed the last saved revision then suffices.
   */
  private static @Nullable RecordedExchange findDeliveryStart(
      RecordedDocument document, Purge purge, RecordedExchange registration) {
    if (purge.order() == null
        || (purge.order().getSubject() == null
            && document.getPurges().stream()
                .noneMatch(
                    other ->
                        other.order() != null
                            && !other.equals(purge)
                            && other.mayAffect(purge.exchange())))) {
      return purge.exchange();
    }
    return document.getFirstSaves().entrySet().stream()
        .filter(save -> save.getValue().endMicros() < purge.exchange().startMicros())
        .filter(save -> !document.mayBePurged(save.getKey(), registration))
        .flatMap(
            save ->
                document
                        .streamPossiblePurges(save.getKey(), purge.exchange())
                        .anyMatch(other -> !other.equals(purge))
                    ? document.getEdits().stream()
                        .filter(edit -> save.getKey().equals(edit.revision()))
                        .map(RecordedEdit::exchange)
                        .min(Comparator.comparingLong(RecordedExchange::startMicros))
                        .stream()
                    : Stream.of(purge.exchange()))
        .max(Comparator.comparingLong(RecordedExchange::startMicros))
        .orElse(null);
  }

  private static void checkRegistration(
      RecordedHistory history,
      RecordedExchange registration,
      List<RecordedExchange> batches,
      Consumer<String> violations) {
    Map<String, List<RecordedExchange>> batchesById = new HashMap<>();
    for (RecordedExchange batch : batches) {
      batch
          .response()
          .required("ids")
          .forEach(
              id ->
                  batchesById.computeIfAbsent(id.stringValue(), _ -> new ArrayList<>()).add(batch));
    }
    List<RecordedExchange> headBatches =
        batches.stream()
            .filter(batch -> !batch.response().required("has_more").booleanValue())
            .toList();
    for (RecordedDocument document : history.getDocuments()) {
      List<RecordedExchange> deliveries = batchesById.getOrDefault(document.getId(), List.of());
      for (Purge purge : document.getPurges()) {
        // A purge by revision that removes nothing may repeat an earlier one, and add no record.
        if (!registration.precedes(purge.exchange())
            || (purge.removed().isEmpty() && !purge.isWildcard())) {
          continue;
        }
        RecordedExchange start = findDeliveryStart(document, purge, registration);
        if (start == null) {
          continue;
        }
        headBatches.stream()
            .filter(purge::isSavedBefore)
            .findFirst()
            .filter(
                head ->
                    deliveries.stream()
                        .noneMatch(batch -> !batch.precedes(start) && !head.precedes(batch)))
            .ifPresent(
                head ->
                    violations.accept(
                        "%s: the purge feed reached its head in %s without %s"
                            .formatted(document.getId(), head, purge.exchange())));
      }
    }
  }
}
