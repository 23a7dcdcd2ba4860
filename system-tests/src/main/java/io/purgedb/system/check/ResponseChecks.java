package io.purgedb.system.check;

import io.purgedb.system.harness.Reply;
import io.purgedb.system.history.DocumentObservation;
import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedRevision;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** Each response is well-formed, and the final ones agree with each other. */
final class ResponseChecks {
  private static final Set<Integer> FAILURE_STATUSES =
      Set.of(503, Reply.NOT_SENT, Reply.NO_RESPONSE);

  private ResponseChecks() {}

  static void checkFormats(RecordedHistory history, Consumer<String> violations) {
    for (RecordedExchange exchange : history.getExchanges()) {
      if (!FAILURE_STATUSES.contains(exchange.status()) && !isWellFormed(history, exchange)) {
        violations.accept(exchange + " has the response " + exchange.response());
      }
    }
  }

  private static boolean isWellFormed(RecordedHistory history, RecordedExchange exchange) {
    JsonNode body = exchange.response();
    if (!exchange.kind().permitsStatus(exchange.status())) {
      return isUnfinishedDatabaseDeletion(exchange);
    }
    if (exchange.kind() == RecordedExchange.Kind.ATTACHMENT
        || !exchange.kind().needsQuorum()
        || exchange.ids().isEmpty()) {
      return true;
    }
    if (exchange.status() == 404) {
      return Set.of("missing", "deleted").contains(body.path("reason").asString());
    }
    return switch (exchange.kind()) {
      case BULK_GET -> listIds(body.path("results")).equals(exchange.ids());
      case FIND_INDEXED -> {
        List<String> ids = listIds(body.required("docs"));
        // Without a sort, the documents that changed during the request may be listed last.
        List<String> unchangedIds =
            ids.stream().filter(id -> !history.getDocument(id).mayChangeDuring(exchange)).toList();
        yield exchange.ids().stream().filter(ids::contains).count() == ids.size()
            && unchangedIds.equals(exchange.ids().stream().filter(unchangedIds::contains).toList());
      }
      case ALL_DOCS, FIND_RANGE -> {
        List<String> ids = listIds(body.required(body.has("rows") ? "rows" : "docs"));
        yield ids.equals(exchange.ids().stream().filter(ids::contains).toList());
      }
      case SEARCH_GROUP, SEARCH_WRITE -> {
        List<String> ids = listIds(body.required("hits"));
        yield body.path("total_hits").asInt() == ids.size()
            && exchange.ids().stream().filter(ids::contains).count() == ids.size();
      }
      case VIEW_ROWS, VIEW_REDUCTION -> {
        List<String> ids =
            RecordedHistory.listViewValues(exchange).stream()
                .map(RecordedHistory::parseId)
                .toList();
        yield body.path("rows").isArray()
            && exchange.ids().stream().filter(ids::contains).count() == ids.size();
      }
      case READ_REVISION -> body.path("_rev").asString().equals(exchange.getParameter("rev"));
      default -> true;
    };
  }

  /** Such a deletion counts as saved, so {@link AccessChecks} requires its revocation at once. */
  private static boolean isUnfinishedDatabaseDeletion(RecordedExchange exchange) {
    return exchange.status() == 202
        && exchange.method().equals("DELETE")
        && (exchange.kind() == RecordedExchange.Kind.REVOKE
            || exchange.kind() == RecordedExchange.Kind.ACCESS_SETUP)
        && exchange.path().matches("/[^/?]+")
        && exchange.response().path("ok").asBoolean();
  }

  private static List<String> listIds(JsonNode rows) {
    return rows.valueStream().map(RecordedHistory::parseId).toList();
  }

  /** Reads, listings, searches and counts of the last round agree, through every URL. */
  static void checkFinalRound(RecordedHistory history, Consumer<String> violations) {
    int lastRound =
        history.getExchanges().stream().mapToInt(RecordedExchange::finalRound).max().orElse(0);
    if (lastRound == 0) {
      violations.accept("the history has no round of final reads");
      return;
    }
    Set<String> liveIds = new HashSet<>();
    for (RecordedDocument document : history.getDocuments()) {
      List<DocumentObservation> observations =
          document.getObservations().stream()
              .filter(observation -> observation.exchange().finalRound() == lastRound)
              .toList();
      List<DocumentObservation> reads =
          observations.stream().filter(DocumentObservation::isDocumentRead).toList();
      if (!areEqual(observations, ResponseChecks::getWinner)
          || !areEqual(reads, DocumentObservation::leaves)) {
        violations.accept(document.getId() + ": the final responses differ: " + observations);
      }
      if (observations.stream().anyMatch(observation -> !observation.leaves().isEmpty())) {
        liveIds.add(document.getId());
      }
    }
    for (RecordedExchange exchange : history.getExchanges()) {
      if (exchange.finalRound() != lastRound) {
        continue;
      }
      JsonNode body = exchange.response();
      int designCount =
          exchange.kind() == RecordedExchange.Kind.VIEW_ROWS
              ? 0
              : RecordedHistory.DESIGN_IDS.size();
      long expectedCount =
          exchange.path().contains("/_partition/")
              ? exchange.ids().stream().filter(liveIds::contains).count()
              : liveIds.size() + designCount;
      long count = body.path("doc_count").asLong(body.path("total_rows").asLong(expectedCount));
      if (exchange.status() >= 500) {
        violations.accept(exchange + " failed after the faults had ended");
      } else if (count != expectedCount) {
        violations.accept(exchange + " counts " + count + " documents, expected " + expectedCount);
      }
    }
  }

  private static List<RecordedRevision> getWinner(DocumentObservation observation) {
    return observation.leaves().stream().limit(1).toList();
  }

  private static boolean areEqual(
      List<DocumentObservation> observations,
      Function<DocumentObservation, List<RecordedRevision>> projection) {
    return observations.stream().map(projection).distinct().count() <= 1;
  }
}
