package io.purgedb.system.check;

import io.purgedb.system.history.Purge;
import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedEdit;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedRevision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The promises of docs/reference/erasure.md. One client sends the orders, and one follows the purge
 * feed.
 */
final class ErasureChecks {
  private static final List<String> RECEIPT_STATES = List.of("running", "saved", "erased");

  private ErasureChecks() {}

  /** The state of an accepted order never goes back, and is {@code erased} in the end. */
  static void checkOrders(RecordedHistory history, Consumer<String> violations) {
    for (RecordedExchange order : listAcceptedOrders(history)) {
      List<RecordedExchange> receipts =
          history.listReceipts(order).stream().filter(receipt -> receipt.status() == 200).toList();
      List<Integer> stateIndexes =
          receipts.stream()
              .map(receipt -> RECEIPT_STATES.indexOf(receipt.response().path("state").asString()))
              .toList();
      if (stateIndexes.contains(-1)
          || !stateIndexes.equals(stateIndexes.stream().sorted().toList())) {
        violations.accept("the receipts of " + order + " have the state indexes " + stateIndexes);
      } else if (!stateIndexes.contains(RECEIPT_STATES.size() - 1)) {
        violations.accept(
            order
                + " was never erased; last receipt: "
                + (receipts.isEmpty() ? null : receipts.getLast().response()));
      }
    }
  }

  /**
   * After a receipt says {@code erased}, no file holds a body of its documents that was saved
   * before the order. After a selector order, none holds any superseded body.
   */
  static void checkFiles(RecordedHistory history, Consumer<String> violations) {
    List<RecordedExchange> searches = history.listExchanges(Kind.FILE_SEARCH);
    List<RecordedExchange> rollbacks = history.listExchanges(Kind.DISK_ROLLBACK);
    for (RecordedExchange order : listAcceptedOrders(history)) {
      Set<String> writeIds =
          history.getDocuments().stream()
              .flatMap(document -> streamErasedEdits(document, order))
              .flatMap(edit -> Stream.ofNullable(edit.writeId()))
              .collect(Collectors.toSet());
      Optional<RecordedExchange> receipt = history.findErasedReceipt(order);
      for (RecordedExchange search : searches) {
        // No erasure reaches a backup.
        boolean hasOldDisk =
            rollbacks.stream()
                .anyMatch(
                    rollback ->
                        rollback.url().equals(search.url())
                            && !rollback.precedes(order)
                            && !search.precedes(rollback));
        if (!hasOldDisk && receipt.isPresent() && receipt.get().precedes(search)) {
          search
              .response()
              .valueStream()
              .map(JsonNode::stringValue)
              .filter(writeIds::contains)
              .forEach(
                  writeId ->
                      violations.accept(
                          "%s finds %s after %s".formatted(search, writeId, receipt.get())));
        }
      }
    }
  }

  /** Returns the edits that were saved before {@code order}, and whose bodies it has to erase. */
  private static Stream<RecordedEdit> streamErasedEdits(
      RecordedDocument document, RecordedExchange order) {
    boolean isPurged =
        document.getPurges().stream()
            .map(Purge::exchange)
            .anyMatch(purge -> purge.status() == 202 && purge.response().equals(order.response()));
    if (!isPurged && order.kind() != Kind.SELECTOR_ORDER) {
      return Stream.empty();
    }
    return document.getEdits().stream()
        .filter(edit -> edit.exchange().precedes(order))
        .filter(
            edit ->
                edit.revision() != null
                    && (isPurged || isSuperseded(document, edit.revision(), order)));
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
   * After a selector order is {@code erased}, a replicated revision that matches it is refused if
   * its parent was superseded before the order.
   */
  static void checkSuppression(RecordedHistory history, Consumer<String> violations) {
    for (RecordedExchange order : history.listExchanges(Kind.SELECTOR_ORDER)) {
      Optional<RecordedExchange> receipt =
          order.status() == 202 ? history.findErasedReceipt(order) : Optional.empty();
      if (receipt.isEmpty()) {
        continue;
      }
      String subject = RecordedHistory.parseSelectedSubject(order);
      for (RecordedDocument document : history.getDocuments()) {
        document.getEdits().stream()
            .filter(edit -> edit.isReplicated() && receipt.get().precedes(edit.exchange()))
            .filter(
                edit -> edit.exchange().request().at("/docs/0/subject").asString().equals(subject))
            .filter(
                edit -> edit.parent() != null && document.isSupersededBefore(edit.parent(), order))
            .filter(
                edit ->
                    document.getObservations().stream()
                        .anyMatch(
                            observation -> Objects.equals(observation.writeId(), edit.writeId())))
            .forEach(
                edit ->
                    violations.accept(
                        "%s: %s stored %s after %s"
                            .formatted(document.getId(), edit.exchange(), subject, receipt.get())));
      }
    }
  }

  static List<RecordedExchange> listAcceptedOrders(RecordedHistory history) {
    return Stream.of(Kind.ERASURE_ORDER, Kind.SELECTOR_ORDER)
        .flatMap(kind -> history.listExchanges(kind).stream())
        .filter(order -> order.status() == 202)
        .toList();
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
        headBatches.stream()
            .filter(purge::isSavedBefore)
            .findFirst()
            .filter(
                head ->
                    deliveries.stream()
                        .noneMatch(
                            batch -> !batch.precedes(purge.exchange()) && !head.precedes(batch)))
            .ifPresent(
                head ->
                    violations.accept(
                        "%s: the purge feed reached its head in %s without %s"
                            .formatted(document.getId(), head, purge.exchange())));
      }
    }
  }
}
