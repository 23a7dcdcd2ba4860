package io.purgedb.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.purgedb.bench.check.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A single-threaded, in-memory server with the endpoints that the generator uses. */
final class FakeCouchDb implements AutoCloseable {
  enum Behavior {
    CORRECT,
    PRETTY_PRINTS,
    FAILS_SOME_REQUESTS,
    IGNORES_UPDATES,
    ALTERS_BODIES,
    OMITS_HITS,
    OMITS_LISTED_ROWS
  }

  private record Reply(int status, Object body) {}

  private record Document(ObjectNode json, Tokens tokens) {
    String getId() {
      return json.get("_id").asString();
    }

    String getRevision() {
      return json.get("_rev").asString();
    }
  }

  private static final JsonMapper JSON = JsonMapper.shared();

  static {
    // Without TCP_NODELAY, each response waits for a delayed acknowledgement.
    System.setProperty("sun.net.httpserver.nodelay", "true");
  }

  private final HttpServer server;
  private final Behavior behavior;
  private final TreeMap<String, Document> documents = new TreeMap<>();
  private final Random random = new Random(1);

  FakeCouchDb(Behavior behavior) throws IOException {
    this.behavior = behavior;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 100);
    server.createContext("/bench", this::handleExchange);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath().replaceFirst("^/bench/?", "");
      JsonNode body = JSON.readTree(exchange.getRequestBody().readAllBytes());
      boolean mayFail =
          behavior == Behavior.FAILS_SOME_REQUESTS && path.matches("[cp]0-.*|_[^d].*");
      int fault = mayFail ? random.nextInt(100) : -1;
      Reply reply = fault == 0 ? null : routeRequest(exchange, path, body);
      if (fault == 0 || fault == 1) {
        reply = new Reply(503, Map.of("error", "unavailable"));
      } else if (fault == 2) {
        return; // Closes the connection after the request took effect.
      }
      byte[] bytes =
          (behavior == Behavior.PRETTY_PRINTS
                  ? JSON.writerWithDefaultPrettyPrinter()
                  : JSON.writer())
              .writeValueAsBytes(reply.body());
      exchange.sendResponseHeaders(reply.status(), path.startsWith("_") ? 0 : bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  private Reply routeRequest(HttpExchange exchange, String path, JsonNode body) {
    Map<String, String> query = parseQuery(exchange.getRequestURI().getRawQuery());
    boolean isPut = exchange.getRequestMethod().equals("PUT");
    return switch (path) {
      case "", "_design/search" -> new Reply(isPut ? 201 : 200, Map.of("ok", true));
      case "_bulk_docs" ->
          new Reply(201, body.get("docs").valueStream().map(this::writeDocument).toList());
      case "_purge" -> purgeDocuments(body);
      case "_all_docs" -> listDocuments(query);
      case "_changes" -> new Reply(200, Map.of("results", List.of(), "last_seq", "1-a+b"));
      case "_design/search/_nouveau/text" -> queryDocuments(query);
      default -> {
        if (!isPut) {
          yield readDocument(path);
        }
        Map<String, String> result = writeDocument(body);
        yield new Reply(result.containsKey("error") ? 409 : 201, result);
      }
    };
  }

  private Reply readDocument(String id) {
    Document document = documents.get(id);
    if (document == null) {
      return new Reply(404, Map.of("error", "not_found", "reason", "missing"));
    }
    ObjectNode json = document.json();
    return new Reply(
        200, behavior == Behavior.ALTERS_BODIES ? json.deepCopy().put("clinic", -1) : json);
  }

  private Map<String, String> writeDocument(JsonNode body) {
    String id = body.get("_id").asString();
    String parent = body.path("_rev").asString("");
    Document current = documents.get(id);
    boolean isIgnored = behavior == Behavior.IGNORES_UPDATES && current != null;
    if (!isIgnored && !parent.equals(current == null ? "" : current.getRevision())) {
      return Map.of("id", id, "error", "conflict");
    }
    int generation = parent.isEmpty() ? 1 : Integer.parseInt(parent.split("-", 2)[0]) + 1;
    String revision = "%d-%032x".formatted(generation, body.hashCode());
    ObjectNode json = JSON.createObjectNode().put("_id", id).put("_rev", revision);
    json.setAll((ObjectNode) body).put("_rev", revision);
    if (!isIgnored) {
      documents.put(id, new Document(json, new Tokens(json.toString())));
    }
    return Map.of("id", id, "rev", revision);
  }

  private Reply purgeDocuments(JsonNode body) {
    Map<String, Object> purged = new HashMap<>();
    for (String id : body.propertyNames()) {
      purged.put(id, documents.remove(id) == null ? List.of() : body.get(id));
    }
    return new Reply(201, Map.of("purged", purged));
  }

  private Reply listDocuments(Map<String, String> query) {
    String start = JSON.readTree(query.get("startkey")).asString();
    String end = JSON.readTree(query.get("endkey")).asString();
    List<Object> rows = new ArrayList<>();
    for (Document document : documents.subMap(start, end).values()) {
      rows.add(Map.of("id", document.getId(), "value", Map.of("rev", document.getRevision())));
    }
    boolean omitsRow = behavior == Behavior.OMITS_LISTED_ROWS && !rows.isEmpty();
    return new Reply(200, Map.of("rows", omitsRow ? rows.subList(1, rows.size()) : rows));
  }

  private Reply queryDocuments(Map<String, String> query) {
    List<String> terms = List.of(query.get("q").replace("\"", "").split(" AND ", -1));
    List<Map<String, String>> hits =
        documents.values().stream()
            .filter(_ -> behavior != Behavior.OMITS_HITS)
            .filter(document -> terms.stream().allMatch(document.tokens()::containsPhrase))
            .map(document -> Map.of("id", document.getId(), "rev", document.getRevision()))
            .toList();
    int count = Math.min(hits.size(), Integer.parseInt(query.get("limit")));
    return new Reply(200, Map.of("total_hits", hits.size(), "hits", hits.subList(0, count)));
  }

  private static Map<String, String> parseQuery(String rawQuery) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : rawQuery == null ? new String[0] : rawQuery.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      parameters.put(parts[0], URLDecoder.decode(parts[1], UTF_8));
    }
    return parameters;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
