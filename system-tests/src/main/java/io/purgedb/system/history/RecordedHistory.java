package io.purgedb.system.history;

import io.purgedb.system.harness.Reply;
import io.purgedb.system.history.DocumentObservation.Scope;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedExchange.Outcome;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/**
 * The exchanges of a run, interpreted as docs/reference/api.md and docs/reference/queries.md
 * specify.
 */
public final class RecordedHistory {
  public static final String DESIGN_ID = "_design/search";
  public static final String JSON_INDEX_ID = "_design/groups";

  /** The only documents that are not part of the workload. */
  public static final List<String> DESIGN_IDS = List.of(DESIGN_ID, JSON_INDEX_ID);

  /** A body's member {@code subject} is this prefix and the {@code write} that introduced it. */
  public static final String SUBJECT_PREFIX = "subject";

  private final List<RecordedExchange> exchanges;
  private final List<RecordedExchange> alonePeriods;
  private final Map<String, List<RecordedExchange>> receiptsByOrderId;
  private final Map<String, RecordedDocument> documentById = new TreeMap<>();

  /** The exchanges of each client must be in the order in which it sent them. */
  public RecordedHistory(List<RecordedExchange> exchanges) {
    this.exchanges = exchanges;
    alonePeriods =
        listExchanges(Kind.NODE_STATE).stream()
            .filter(
                period ->
                    NodeState.parseExchange(period).condition()
                        == NodeState.Condition.ALONE_UNTIL_KILLED)
            .toList();
    receiptsByOrderId =
        listExchanges(Kind.RECEIPT).stream()
            .collect(Collectors.groupingBy(RecordedExchange::parseLastSegment));
    exchanges.forEach(this::addExchange);
    documentById.values().forEach(RecordedDocument::resolveCreators);
    listExchanges(Kind.SELECTOR_ORDER).forEach(this::addSelectorOrder);
  }

  /** Reads a file with one {@link RecordedExchange} per line, as JSON. */
  public static RecordedHistory readFile(Path file) {
    try (MappingIterator<RecordedExchange> lines =
        JsonMapper.shared().readerFor(RecordedExchange.class).readValues(file)) {
      return new RecordedHistory(lines.readAll());
    }
  }

  public List<RecordedExchange> getExchanges() {
    return exchanges;
  }

  public Collection<RecordedDocument> getDocuments() {
    return documentById.values();
  }

  public List<RecordedExchange> listExchanges(Kind kind) {
    return exchanges.stream().filter(exchange -> exchange.kind() == kind).toList();
  }

  /** Returns the requests for the receipt of an accepted order, in the order of their sending. */
  public List<RecordedExchange> listReceipts(RecordedExchange order) {
    return receiptsByOrderId.getOrDefault(order.response().required("id").stringValue(), List.of());
  }

  /** Returns the first receipt of an accepted order that has the state {@code erased}. */
  public Optional<RecordedExchange> findErasedReceipt(RecordedExchange order) {
    return listReceipts(order).stream()
        .filter(receipt -> receipt.response().path("state").asString().equals("erased"))
        .findFirst();
  }

  public static String parseSelectedSubject(RecordedExchange selectorOrder) {
    return selectorOrder.request().requiredAt("/selector/subject").stringValue();
  }

  /** Returns the id of a document, or of a row of a query. */
  public static String parseId(JsonNode row) {
    return row.required(row.has("_id") ? "_id" : "id").stringValue();
  }

  /** Returns the leaves of a row of {@code _changes}. */
  public static List<RecordedRevision> parseChangedLeaves(JsonNode row) {
    return row.required("changes")
        .valueStream()
        .map(change -> parseRevision(change.required("rev")))
        .toList();
  }

  /** Returns the leaves of a document that was read with its conflicts, the winner first. */
  public static List<RecordedRevision> parseLeaves(JsonNode document) {
    List<RecordedRevision> leaves =
        new ArrayList<>(List.of(parseRevision(document.required("_rev"))));
    leaves.addAll(parseRevisions(document.path("_conflicts")));
    leaves.addAll(parseRevisions(document.path("_deleted_conflicts")));
    return leaves;
  }

  private void addExchange(RecordedExchange exchange) {
    JsonNode request = exchange.request();
    JsonNode response = exchange.response();
    switch (exchange.kind()) {
      case PUT, RACING_PUT -> addEdit(exchange, request, exchange.getOutcome(), response);
      case DELETE -> addDeletion(exchange);
      case BULK_DOCS -> {
        for (int index = 0; index < exchange.ids().size(); index++) {
          JsonNode row = response.path(index);
          Outcome outcome = row.has("error") ? Outcome.REFUSED : exchange.getOutcome();
          addEdit(exchange, request.required("docs").required(index), outcome, row);
        }
      }
      case CONFLICT -> addConflict(exchange, request.required("docs").required(0));
      case PURGE -> exchange.ids().forEach(id -> addPurge(exchange, id));
      case READ, READ_REVISION -> addRead(exchange);
      case OPEN_REVS -> {
        if (exchange.status() < 500) {
          addLeaves(exchange, exchange.ids().getFirst(), response);
        }
      }
      case BULK_GET ->
          response
              .path("results")
              .forEach(
                  row ->
                      addLeaves(exchange, row.required("id").stringValue(), row.required("docs")));
      case ATTACHMENT -> addDownload(exchange);
      case ALL_DOCS -> addWinners(exchange, "rows", "/value/rev");
      case FIND_INDEXED, FIND_RANGE -> addWinners(exchange, "docs", "/_rev");
      case SEARCH_GROUP, SEARCH_WRITE -> addWinners(exchange, "hits", "/rev");
      case CHANGES, LONGPOLL, CONTINUOUS ->
          response.path("results").forEach(row -> addChange(exchange, row));
      case ERASURE_ORDER -> addErasureOrder(exchange);
      case REPLAY -> getDocument(exchange.ids().getFirst()).addReplay(exchange);
      // Its effect depends on the document's other exchanges, so it is added last.
      case SELECTOR_ORDER -> {}
      // These show no revision.
      case DATABASE_INFO,
          PARTITION_INFO,
          ACCESS_SETUP,
          GRANT,
          REVOKE,
          USER_READ,
          HEALTH,
          CLUSTER_STATUS,
          SAFE_TO_STOP,
          NODE_STATE,
          NODE_FENCE,
          DISK_WIPE,
          RECEIPT,
          FEED_REGISTER,
          FEED_UNREGISTER,
          FEED_READ,
          FEED_COMMIT,
          FILE_SEARCH,
          DISK_ROLLBACK -> {}
    }
  }

  private void addEdit(RecordedExchange exchange, JsonNode body, Outcome outcome, JsonNode result) {
    getDocument(body.required("_id").stringValue())
        .addEdit(
            new RecordedEdit(
                exchange,
                outcome,
                findWriteId(body),
                body.has("_rev") ? parseRevision(body.required("_rev")) : null,
                body.has("_deleted"),
                outcome == Outcome.SAVED ? parseRevision(result.required("rev")) : null));
  }

  private void addDeletion(RecordedExchange exchange) {
    Outcome outcome = exchange.getOutcome();
    RecordedRevision parent = RecordedRevision.parse(exchange.getParameter("rev"));
    RecordedRevision revision =
        outcome == Outcome.SAVED ? parseRevision(exchange.response().required("rev")) : null;
    getDocument(exchange.ids().getFirst())
        .addEdit(new RecordedEdit(exchange, outcome, null, parent, true, revision));
  }

  private void addConflict(RecordedExchange exchange, JsonNode body) {
    // Only a refused document has a row.
    Outcome outcome = exchange.response().has(0) ? Outcome.REFUSED : exchange.getOutcome();
    List<RecordedRevision> lineage = parseLineage(body);
    getDocument(exchange.ids().getFirst())
        .addEdit(
            new RecordedEdit(
                exchange,
                outcome,
                findWriteId(body),
                lineage.size() > 1 ? lineage.get(1) : null,
                false,
                outcome == Outcome.SAVED ? lineage.getFirst() : null));
  }

  private void addPurge(RecordedExchange exchange, String id) {
    RecordedDocument document = getDocument(id);
    List<RecordedRevision> removed = parseRevisions(exchange.response().path("purged").path(id));
    document.addPurge(
        new Purge(
            exchange,
            parseRevisions(exchange.request().required(id)),
            removed,
            mayHaveQuorum(exchange)));
    if (exchange.getOutcome() == Outcome.SAVED) {
      List<RecordedRevision> remaining =
          parseRevisions(exchange.response().required("remaining").required(id));
      document.addObservation(new DocumentObservation(exchange, Scope.SOME_LEAVES, removed, null));
      document.addObservation(new DocumentObservation(exchange, Scope.ALL_LEAVES, remaining, null));
    }
  }

  private boolean mayHaveQuorum(RecordedExchange request) {
    return alonePeriods.stream()
        .noneMatch(
            period ->
                period.url().equals(request.url())
                    && period.startMicros() < request.startMicros()
                    && !period.precedes(request));
  }

  private void addErasureOrder(RecordedExchange order) {
    RecordedExchange purge = convertToPurge(order);
    order.ids().forEach(id -> getDocument(id).addPurge(Purge.createWildcard(purge)));
  }

  /**
   * An order purges the document if the selected body is a leaf, and spares it if that body was
   * superseded before. If the history proves neither, the outcome is unknown.
   */
  private void addSelectorOrder(RecordedExchange order) {
    RecordedDocument document = getDocument(order.ids().getFirst());
    RecordedEdit edit =
        document.findEdit(parseSelectedSubject(order).substring(SUBJECT_PREFIX.length()));
    RecordedRevision revision = edit == null ? null : edit.revision();
    if (revision != null && document.isSupersededBefore(revision, order)) {
      return;
    }
    RecordedExchange purge = convertToPurge(order);
    if (purge.getOutcome() == Outcome.SAVED
        && (revision == null || !document.isCertainlyLeaf(revision, purge))) {
      purge = purge.withEnd(purge.endMicros(), Reply.NO_RESPONSE);
    }
    document.addPurge(Purge.createWildcard(purge));
  }

  /** An order is a purge with "*" that lasts until a receipt says that it is saved. */
  private RecordedExchange convertToPurge(RecordedExchange order) {
    if (order.status() != 202) {
      return order;
    }
    return listReceipts(order).stream()
        .filter(
            receipt ->
                Set.of("saved", "erased").contains(receipt.response().path("state").asString()))
        .findFirst()
        .map(receipt -> order.withEnd(receipt.endMicros(), order.status()))
        .orElse(order.withEnd(order.endMicros(), Reply.NO_RESPONSE));
  }

  /** Adds the rows of {@code open_revs=all}, or of one document in {@code _bulk_get}. */
  private void addLeaves(RecordedExchange exchange, String id, JsonNode rows) {
    RecordedDocument document = getDocument(id);
    List<RecordedRevision> leaves = new ArrayList<>();
    for (JsonNode row : rows) {
      if (row.has("ok")) {
        JsonNode body = row.required("ok");
        leaves.add(parseRevision(body.required("_rev")));
        document.addObservation(
            new DocumentObservation(
                exchange, Scope.SOME_LEAVES, List.of(leaves.getLast()), findWriteId(body)));
        addLineage(document, body);
      }
    }
    document.addObservation(new DocumentObservation(exchange, Scope.ALL_LEAVES, leaves, null));
  }

  private void addDownload(RecordedExchange exchange) {
    RecordedDocument document = getDocument(exchange.ids().getFirst());
    document.addDownload(exchange);
    if (exchange.status() == 200) {
      List<RecordedRevision> leaves = List.of(RecordedRevision.parse(exchange.getParameter("rev")));
      document.addObservation(new DocumentObservation(exchange, Scope.SOME_LEAVES, leaves, null));
    }
  }

  private static void addLineage(RecordedDocument document, JsonNode body) {
    List<RecordedRevision> lineage = parseLineage(body);
    for (int index = 1; index < lineage.size(); index++) {
      document.addParent(lineage.get(index - 1), lineage.get(index));
    }
  }

  private void addRead(RecordedExchange exchange) {
    RecordedDocument document = getDocument(exchange.ids().getFirst());
    JsonNode body = exchange.response();
    boolean isComplete = exchange.kind() == Kind.READ;
    if (exchange.status() == 200) {
      Scope scope = isComplete ? Scope.ALL_LEAVES : Scope.SOME_LEAVES;
      document.addObservation(
          new DocumentObservation(exchange, scope, parseLeaves(body), findWriteId(body)));
      addLineage(document, body);
    } else if (exchange.status() == 404 && isComplete) {
      boolean isDeleted = body.path("reason").asString().equals("deleted");
      Scope scope = isDeleted ? Scope.LIVE_WINNER : Scope.ALL_LEAVES;
      document.addObservation(new DocumentObservation(exchange, scope, List.of(), null));
    }
  }

  private void addWinners(RecordedExchange exchange, String arrayName, String revisionPointer) {
    if (exchange.status() != 200) {
      return;
    }
    boolean isWriteSearch = exchange.kind() == Kind.SEARCH_WRITE;
    Scope scope = isWriteSearch ? Scope.SOME_LEAVES : Scope.LIVE_WINNER;
    Set<String> absentIds = new HashSet<>(exchange.ids());
    for (JsonNode row : exchange.response().required(arrayName)) {
      String id = parseId(row);
      absentIds.remove(id);
      JsonNode body = row.has("doc") ? row.required("doc") : row;
      String writeId = isWriteSearch ? exchange.getParameter("q") : findWriteId(body);
      List<RecordedRevision> leaves = List.of(parseRevision(row.requiredAt(revisionPointer)));
      getDocument(id).addObservation(new DocumentObservation(exchange, scope, leaves, writeId));
    }
    absentIds.forEach(
        id ->
            getDocument(id)
                .addObservation(new DocumentObservation(exchange, scope, List.of(), null)));
  }

  private void addChange(RecordedExchange exchange, JsonNode row) {
    String id = row.required("id").stringValue();
    if (DESIGN_IDS.contains(id)) {
      return;
    }
    RecordedDocument document = getDocument(id);
    document.addObservation(
        new DocumentObservation(exchange, Scope.ALL_LEAVES, parseChangedLeaves(row), null));
    JsonNode body = row.required("doc");
    List<RecordedRevision> winner = List.of(parseRevision(body.required("_rev")));
    document.addObservation(
        new DocumentObservation(exchange, Scope.SOME_LEAVES, winner, findWriteId(body)));
  }

  private RecordedDocument getDocument(String id) {
    return documentById.computeIfAbsent(id, RecordedDocument::new);
  }

  private static @Nullable String findWriteId(JsonNode body) {
    return body.has("write") ? body.required("write").stringValue() : null;
  }

  private static List<RecordedRevision> parseLineage(JsonNode body) {
    List<RecordedRevision> lineage = new ArrayList<>();
    for (JsonNode hash : body.at("/_revisions/ids")) {
      lineage.add(
          new RecordedRevision(
              body.at("/_revisions/start").intValue() - lineage.size(), hash.stringValue()));
    }
    return lineage;
  }

  private static List<RecordedRevision> parseRevisions(JsonNode array) {
    return array.valueStream().map(RecordedHistory::parseRevision).toList();
  }

  private static RecordedRevision parseRevision(JsonNode text) {
    return RecordedRevision.parse(text.stringValue());
  }
}
