package io.purgedb.system.recorder;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.history.Exchange;
import io.purgedb.system.history.Exchange.Kind;
import io.purgedb.system.history.History;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends requests for one database to one URL, and records them. It repeats no request. */
record RecordingClient(
    HistoryFile file,
    HttpEndpoint endpoint,
    String databasePath,
    int clientIndex,
    int finalRound,
    Duration timeout) {
  private static final Duration FAILURE_BACKOFF = Duration.ofMillis(100);

  Exchange readDocument(int key) {
    String id = KeySpace.formatId(key);
    String suffix = "/" + id + "?revs=true&conflicts=true&deleted_conflicts=true";
    return sendRequest(Kind.READ, List.of(id), "GET", suffix, null);
  }

  Exchange listGroup(int key) {
    List<String> ids = KeySpace.listGroupIds(key);
    String suffix =
        "/_all_docs?include_docs=true&startkey=%%22%s%%22&endkey=%%22%s%%22"
            .formatted(ids.getFirst(), ids.getLast());
    return sendRequest(Kind.ALL_DOCS, ids, "GET", suffix, null);
  }

  Exchange searchGroup(int key) {
    return searchTerm(Kind.SEARCH_GROUP, KeySpace.listGroupIds(key), KeySpace.formatGroupTerm(key));
  }

  Exchange searchTerm(Kind kind, List<String> ids, String term) {
    return sendRequest(
        kind, ids, "GET", "/" + History.DESIGN_ID + "/_nouveau/text?q=" + term, null);
  }

  Exchange sendRequest(
      Kind kind, List<String> ids, String method, String suffix, @Nullable Object body) {
    JsonNode request = JsonMapper.shared().valueToTree(body);
    long startMicros = file.getElapsedMicros();
    Reply reply = endpoint.sendRequest(method, databasePath + suffix, body, timeout);
    Exchange exchange =
        new Exchange(
            kind,
            clientIndex,
            finalRound,
            startMicros,
            file.getElapsedMicros(),
            endpoint.getUrl(),
            ids,
            method,
            databasePath + suffix,
            request,
            reply.status(),
            reply.body());
    file.appendExchange(exchange);
    if (!reply.isDefinite()) {
      Polling.sleepFor(FAILURE_BACKOFF);
    }
    return exchange;
  }
}
