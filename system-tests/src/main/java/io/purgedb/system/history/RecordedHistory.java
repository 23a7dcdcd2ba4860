package io.purgedb.system.history;

import io.purgedb.system.history.DocumentObservation.Scope;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedExchange.Outcome;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  public static final String VIEW_DESIGN_ID = "_design/views";
  public static final String JSON_INDEX_ID = "_design/groups";

  /** The only documents that are not part of the workload. */
  public static final List<String> DESIGN_IDS = List.of(DESIGN_ID, JSON_INDEX_ID, VIEW_DESIGN_ID);

  private final List<RecordedExchange> exchanges;
  private final Map<Kind, List<RecordedExchange>> exchangesByKind;
  private final List<RecordedExchange> alonePeriods;
  private final List<RecordedOrder> orders;
  private final Map<String, Set<RecordedDocument>> documentsBySubject = new HashMap<>();
  private final Map<String, RecordedDocument> documentById = new TreeMap<>();

  /** The exchanges of each client must be in the order in which it sent them. */
  public RecordedHistory(List<RecordedExchange> exchanges) {
    this.exchanges = exchanges;
    exchangesByKind =
        exchanges.stream()
            .collect(
                Collectors.groupingBy(RecordedExchange::kind, Collectors.toUnmodifiableList()));
    alonePeriods =
        listExchanges(Kind.NODE_STATE).stream()
            .filter(
                period ->
                    NodeState.parseExchange(period).condition()
                        == NodeState.Condition.ALONE_UNTIL_KILLED)
            .toList();
    orders = RecordedOrder.collectOrders(exchanges);
    exchanges.forEach(this::addExchange);
    documentById.values().forEach(RecordedDocument::resolveCreators);
    for (RecordedOrder order : orders) {
      listAffectedDocuments(order)
          .forEach(document -> OrderTargets.addPossiblePurge(document, order));
    }
    documentById.values().forEach(OrderTargets::confirmPurges);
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
    return exchangesByKind.getOrDefault(kind, List.of());
  }

  /** Includes the orders that were refused, or whose outcome is unknown. */
  public List<RecordedOrder> getOrders() {
    return orders;
  }

  /** With a null {@code orderId}, returns the orders whose id no response has shown. */
  public List<RecordedOrder> listOrdersWithId(@Nullable String orderId) {
    return orders.stream().filter(order -> Objects.equals(order.getId(), orderId)).toList();
  }

  /** Returns the documents that {@code order} names, or for which a client sent a match. */
  public List<RecordedDocument> listAffectedDocuments(RecordedOrder order) {
    return order.getSubject() == null
        ? order.getSubmission().ids().stream().map(this::getDocument).toList()
        : List.copyOf(documentsBySubject.getOrDefault(order.getSubject(), Set.of()));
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
      case CONFLICT -> addEdit(exchange.ids().getFirst(), parseReplicatedEdit(exchange));
      case PURGE -> exchange.ids().forEach(id -> addPurge(exchange, id));
      case PURGE_DIFF -> addPurgeDiff(exchange, exchange.ids().getFirst());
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
      case ALL_DOCS -> addWinners(exchange, response.path("rows"), "/value/rev");
      case VIEW_ROWS, VIEW_REDUCTION -> addWinners(exchange, listViewValues(exchange), "/rev");
      case FIND_INDEXED, FIND_RANGE -> addWinners(exchange, response.path("docs"), "/_rev");
      case SEARCH_GROUP, SEARCH_WRITE -> addWinners(exchange, response.path("hits"), "/rev");
      case CHANGES, LONGPOLL, CONTINUOUS ->
          response.path("results").forEach(row -> addChange(exchange, row));
      case REPLAY ->
          getDocument(exchange.ids().getFirst()).addReplay(parseReplicatedEdit(exchange));
      // Their effect depends on the other exchanges, so it is added last.
      case ERASURE_ORDER, SELECTOR_ORDER -> {}
      // These show no revision.
      case DATABASE_INFO,
          PARTITION_INFO,
          ACCESS_SETUP,
          GRANT,
          REVOKE,
          USER_READ,
          FOREIGN_PATH,
          FOREIGN_ID,
          HEALTH,
          CLUSTER_STATUS,
          SAFE_TO_STOP,
          NODE_STATE,
          NODE_FENCE,
          DISK_WIPE,
          RECEIPT,
          ORDER_RELEASE,
          ORDER_LIST,
          RECEIPT_KEY,
          SESSION,
          ROUTING_TABLE,
          FEED_REGISTER,
          FEED_UNREGISTER,
          FEED_READ,
          FEED_COMMIT,
          FILE_SEARCH,
          DISK_ROLLBACK -> {}
    }
  }

  private void addEdit(RecordedExchange exchange, JsonNode body, Outcome outcome, JsonNode result) {
    addEdit(
        body.required("_id").stringValue(),
        new RecordedEdit(
            exchange,
            outcome,
            findWriteId(body),
            body.has("_rev") ? parseRevision(body.required("_rev")) : null,
            body.has("_deleted"),
            outcome == Outcome.SAVED ? parseRevision(result.required("rev")) : null,
            findSubject(body),
            findForbiddenReason(result)));
  }

  private void addEdit(String id, RecordedEdit edit) {
    RecordedDocument document = getDocument(id);
    document.addEdit(edit);
    if (edit.subject() != null) {
      documentsBySubject.computeIfAbsent(edit.subject(), _ -> new LinkedHashSet<>()).add(document);
    }
  }

  private void addDeletion(RecordedExchange exchange) {
    Outcome outcome = exchange.getOutcome();
    RecordedRevision parent = RecordedRevision.parse(exchange.getParameter("rev"));
    RecordedRevision revision =
        outcome == Outcome.SAVED ? parseRevision(exchange.response().required("rev")) : null;
    String forbiddenReason = findForbiddenReason(exchange.response());
    addEdit(
        exchange.ids().getFirst(),
        new RecordedEdit(exchange, outcome, null, parent, true, revision, null, forbiddenReason));
  }

  private static RecordedEdit parseReplicatedEdit(RecordedExchange exchange) {
    JsonNode body = exchange.request().requiredAt("/docs/0");
    // Only a refused document has a row.
    Outcome outcome = exchange.response().has(0) ? Outcome.REFUSED : exchange.getOutcome();
    List<RecordedRevision> lineage = parseLineage(body);
    return new RecordedEdit(
        exchange,
        outcome,
        findWriteId(body),
        lineage.size() > 1 ? lineage.get(1) : null,
        false,
        outcome == Outcome.SAVED ? lineage.getFirst() : null,
        findSubject(body),
        findForbiddenReason(exchange.response().path(0)));
  }

  private void addPurge(RecordedExchange exchange, String id) {
    RecordedDocument document = getDocument(id);
    List<RecordedRevision> removed = parseRevisions(exchange.response().path("purged").path(id));
    document.addPurge(
        new Purge(
            exchange,
            parseRevisions(exchange.request().required(id)),
            removed,
            mayHaveQuorum(exchange),
            /* order= */ null));
    if (exchange.getOutcome() == Outcome.SAVED) {
      List<RecordedRevision> remaining =
          parseRevisions(exchange.response().required("remaining").required(id));
      document.addObservation(new DocumentObservation(exchange, Scope.SOME_LEAVES, removed, null));
      document.addObservation(new DocumentObservation(exchange, Scope.ALL_LEAVES, remaining, null));
    }
  }

  private void addPurgeDiff(RecordedExchange exchange, String id) {
    if (exchange.response().has(id)) {
      List<RecordedRevision> leaves =
          parseRevisions(exchange.response().required(id).required("leaves"));
      getDocument(id)
          .addObservation(new DocumentObservation(exchange, Scope.ALL_LEAVES, leaves, null));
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

  /** Returns the emitted values that a view's rows or their reduction hold. */
  public static List<JsonNode> listViewValues(RecordedExchange exchange) {
    Stream<JsonNode> values =
        exchange.response().path("rows").valueStream().map(row -> row.required("value"));
    return (exchange.kind() == Kind.VIEW_ROWS ? values : values.flatMap(JsonNode::valueStream))
        .toList();
  }

  private void addWinners(
      RecordedExchange exchange, Iterable<JsonNode> rows, String revisionPointer) {
    if (exchange.status() != 200) {
      return;
    }
    boolean isWriteSearch = exchange.kind() == Kind.SEARCH_WRITE;
    Scope scope = isWriteSearch ? Scope.SOME_LEAVES : Scope.LIVE_WINNER;
    Set<String> absentIds = new HashSet<>(exchange.ids());
    for (JsonNode row : rows) {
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
    if (exchange.getParameter("include_docs").equals("false")) {
      return;
    }
    JsonNode body = row.required("doc");
    List<RecordedRevision> winner = List.of(parseRevision(body.required("_rev")));
    document.addObservation(
        new DocumentObservation(exchange, Scope.SOME_LEAVES, winner, findWriteId(body)));
  }

  public RecordedDocument getDocument(String id) {
    return documentById.computeIfAbsent(id, RecordedDocument::new);
  }

  private static @Nullable String findWriteId(JsonNode body) {
    return body.has("write") ? body.required("write").stringValue() : null;
  }

  private static @Nullable String findSubject(JsonNode body) {
    return body.path("subject").stringValue(null);
  }

  private static @Nullable String findForbiddenReason(JsonNode result) {
    return result.path("error").asString().equals("forbidden")
        ? result.path("reason").asString()
        : null;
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
