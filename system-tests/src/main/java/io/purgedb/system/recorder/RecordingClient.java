package io.purgedb.system.recorder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends requests for one database, and records them. It repeats no request.
 *
 * @param routingTable if not null, a request goes to a holder of its first id instead of {@code
 *     endpoint}
 */
record RecordingClient(
    HistoryFile file,
    HttpEndpoint endpoint,
    String databasePath,
    int clientIndex,
    int finalRound,
    Duration timeout,
    @Nullable StaticRoutingTable routingTable) {
  static final List<Kind> PARTITION_QUERY_KINDS =
      List.of(
          Kind.PARTITION_INFO,
          Kind.SEARCH_GROUP,
          Kind.FIND_INDEXED,
          Kind.FIND_RANGE,
          Kind.ALL_DOCS);
  private static final Duration FAILURE_BACKOFF = Duration.ofMillis(100);

  /** With a shorter timeout, the HTTP client may report a connect timeout and still send. */
  private static final Duration MIN_RELIABLE_TIMEOUT = Duration.ofSeconds(1);

  RecordingClient withCredentials(String user, String password) {
    return new RecordingClient(
        file,
        endpoint.withCredentials(user, password),
        databasePath,
        clientIndex,
        finalRound,
        timeout,
        routingTable);
  }

  RecordingClient withDatabasePath(String path) {
    return new RecordingClient(
        file, endpoint, path, clientIndex, finalRound, timeout, routingTable);
  }

  RecordingClient withPartition(int key) {
    return withDatabasePath(databasePath + "/_partition/" + ContendedKeys.formatPartition(key));
  }

  RecordingClient withRoutingTable(StaticRoutingTable table) {
    return new RecordingClient(
        file, endpoint, databasePath, clientIndex, finalRound, timeout, table);
  }

  /** Sends a query of {@code kind} that only its path restricts to the partition of {@code key}. */
  RecordedExchange queryPartition(Kind kind, int key) {
    List<String> ids = ContendedKeys.listPartitionIds(key);
    RecordingClient scoped = withPartition(key);
    return switch (kind) {
      case PARTITION_INFO -> scoped.sendRequest(kind, ids, "GET", "", null);
      case ALL_DOCS -> scoped.sendRequest(kind, ids, "GET", "/_all_docs?include_docs=true", null);
      case SEARCH_GROUP -> scoped.searchTerm(kind, ids, "*:*");
      case FIND_INDEXED -> scoped.findIndexed(ids, Map.of("$gt", ""));
      case FIND_RANGE ->
          scoped.sendRequest(kind, ids, "POST", "/_find", Map.of("selector", Map.of()));
      default -> throw new IllegalArgumentException("kind " + kind + " has no partition query");
    };
  }

  RecordedExchange readDocument(int key) {
    String id = ContendedKeys.formatId(key);
    String suffix = "/" + id + "?revs=true&conflicts=true&deleted_conflicts=true";
    return sendRequest(Kind.READ, List.of(id), "GET", suffix, null);
  }

  RecordedExchange listGroup(int key) {
    List<String> ids = ContendedKeys.listGroupIds(key);
    String suffix =
        "/_all_docs?include_docs=true&startkey=%%22%s%%22&endkey=%%22%s%%22"
            .formatted(ids.getFirst(), ids.getLast());
    return sendRequest(Kind.ALL_DOCS, ids, "GET", suffix, null);
  }

  RecordedExchange readLeaves(int key) {
    String id = ContendedKeys.formatId(key);
    return sendRequest(
        Kind.OPEN_REVS, List.of(id), "GET", "/" + id + "?open_revs=all&revs=true", null);
  }

  RecordedExchange readGroupLeaves(int key) {
    List<String> ids = ContendedKeys.listGroupIds(key);
    Object body = Map.of("docs", ids.stream().map(id -> Map.of("id", id)).toList());
    return sendRequest(Kind.BULK_GET, ids, "POST", "/_bulk_get?revs=true", body);
  }

  RecordedExchange findGroup(int key) {
    return findIndexed(ContendedKeys.listGroupIds(key), ContendedKeys.formatGroupTerm(key));
  }

  private RecordedExchange findIndexed(List<String> ids, Object groupCondition) {
    Object body =
        Map.of(
            "selector",
            Map.of("group", groupCondition),
            "use_index",
            RecordedHistory.JSON_INDEX_ID);
    return sendRequest(Kind.FIND_INDEXED, ids, "POST", "/_find", body);
  }

  RecordedExchange findRange(int key) {
    List<String> ids = ContendedKeys.listGroupIds(key);
    Object selector = Map.of("_id", Map.of("$gte", ids.getFirst(), "$lte", ids.getLast()));
    return sendRequest(Kind.FIND_RANGE, ids, "POST", "/_find", Map.of("selector", selector));
  }

  RecordedExchange queryView(int key, boolean isReduced) {
    return sendRequest(
        isReduced ? Kind.VIEW_REDUCTION : Kind.VIEW_ROWS,
        ContendedKeys.listGroupIds(key),
        "POST",
        "/" + RecordedHistory.VIEW_DESIGN_ID + "/_view/writes",
        Map.of("key", ContendedKeys.formatGroupTerm(key), "reduce", isReduced));
  }

  RecordedExchange searchGroup(int key) {
    return searchTerm(
        Kind.SEARCH_GROUP, ContendedKeys.listGroupIds(key), ContendedKeys.formatGroupTerm(key));
  }

  RecordedExchange searchGroupPhrase(int key) {
    String query = URLEncoder.encode('"' + ContendedKeys.formatGroupPhrase(key) + '"', UTF_8);
    return searchTerm(Kind.SEARCH_GROUP, ContendedKeys.listGroupIds(key), query);
  }

  RecordedExchange searchTerm(Kind kind, List<String> ids, String term) {
    return sendRequest(
        kind, ids, "GET", "/" + RecordedHistory.DESIGN_ID + "/_nouveau/text?q=" + term, null);
  }

  void putDocument(int key, JsonNode body) {
    String id = ContendedKeys.formatId(key);
    sendRequest(Kind.PUT, List.of(id), "PUT", "/" + id, body);
  }

  void purgeDocument(int key, Object revisions) {
    String id = ContendedKeys.formatId(key);
    sendRequest(Kind.PURGE, List.of(id), "POST", "/_purge", Map.of(id, revisions));
  }

  void replicateDocument(Kind kind, int key, JsonNode body) {
    sendRequest(
        kind,
        List.of(ContendedKeys.formatId(key)),
        "POST",
        "/_bulk_docs",
        Map.of("new_edits", false, "docs", List.of(body)));
  }

  void readServerResource(Kind kind, String path) {
    withDatabasePath("").sendRequest(kind, List.of(), "GET", path, null);
  }

  Reply sendUnrecordedRequest(String method, String suffix, Object body) {
    return endpoint.sendRequest(method, databasePath + suffix, body, timeout);
  }

  RecordedExchange sendRequest(
      Kind kind, List<String> ids, String method, String suffix, @Nullable Object body) {
    JsonNode request = JsonMapper.shared().valueToTree(body);
    HttpEndpoint target =
        routingTable == null || ids.isEmpty()
            ? endpoint
            : routingTable.selectHolder(ids.getFirst(), endpoint);
    long startMicros = file.getElapsedMicros();
    Reply reply =
        target.sendRequest(
            method,
            databasePath + suffix,
            body,
            timeout,
            switch (kind) {
              case CONTINUOUS -> RecordingClient::parseFeedLines;
              case CLUSTER_STATUS -> RecordingClient::parseClusterStatus;
              default -> JsonMapper.shared()::readTree;
            });
    RecordedExchange exchange =
        new RecordedExchange(
            kind,
            clientIndex,
            finalRound,
            startMicros,
            file.getElapsedMicros(),
            target.getUrl(),
            ids,
            method,
            databasePath + suffix,
            request,
            reply.status() == Reply.NOT_SENT && timeout.compareTo(MIN_RELIABLE_TIMEOUT) < 0
                ? Reply.NO_RESPONSE
                : reply.status(),
            reply.body());
    file.appendExchange(exchange);
    if (!reply.isDefinite()) {
      Polling.sleepFor(FAILURE_BACKOFF);
    }
    return exchange;
  }

  /** Returns the last line of a continuous feed, with the other lines as its {@code results}. */
  private static JsonNode parseFeedLines(byte[] body) {
    List<JsonNode> lines =
        JsonMapper.shared().readerFor(JsonNode.class).<JsonNode>readValues(body).readAll();
    ObjectNode page = (ObjectNode) lines.getLast();
    page.putArray("results").addAll(lines.subList(0, lines.size() - 1));
    return page;
  }

  private static JsonNode parseClusterStatus(byte[] bytes) {
    ObjectNode status = (ObjectNode) JsonMapper.shared().readTree(bytes);
    List<JsonNode> nodeIds =
        status.path("nodes").valueStream().map(node -> node.required("id")).toList();
    status.retain("is_converged").putArray("node_ids").addAll(nodeIds);
    return status;
  }
}
