package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestDatabase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Creates, purges and finds many documents. It repeats a request through random URLs until it gets
 * a verdict. Thread-safe.
 */
record BulkClient(List<HttpEndpoint> endpoints, TestDatabase database) {
  /** Returns, for each id, the value with which {@code _purge} removes the document. */
  Map<String, Object> createDocuments(List<String> ids, String text) {
    Object documents = ids.stream().map(id -> Map.of("_id", id, "notes", text)).toList();
    JsonNode rows =
        sendRequest("POST", database.getPath("_bulk_docs"), Map.of("docs", documents))
            .expectStatus(201);
    Map<String, Object> purgeValueById = new HashMap<>();
    for (JsonNode row : rows) {
      // A conflict follows an attempt that was stored without a verdict.
      assertThat(row.path("error").asString("conflict")).isEqualTo("conflict");
      purgeValueById.put(
          row.required("id").stringValue(), row.has("rev") ? List.of(row.required("rev")) : "*");
    }
    assertThat(purgeValueById).hasSameSizeAs(ids);
    return purgeValueById;
  }

  void purgeDocuments(Map<String, Object> purgeValueById) {
    JsonNode result =
        sendRequest("POST", database.getPath("_purge"), purgeValueById).expectStatus(201);
    assertThat(result.required("remaining").valueStream().filter(leaves -> !leaves.isEmpty()))
        .isEmpty();
  }

  /** Returns the exact number of hits in the index of the design document {@code designName}. */
  long countHits(String designName, String query) {
    return searchIndex(designName, query, 0).required("total_hits").longValue();
  }

  JsonNode searchIndex(String designName, String query, int limit) {
    String path =
        database.getPath(
            "_design/%s/_nouveau/text?limit=%d&q=%s".formatted(designName, limit, query));
    return sendRequest("GET", path, null).expectStatus(200);
  }

  /** Returns those of {@code ids} that a quorum read finds. */
  List<String> findLiveIds(List<String> ids) {
    return sendRequest("POST", database.getPath("_all_docs"), Map.of("keys", ids))
        .expectStatus(200)
        .required("rows")
        .findValuesAsString("id");
  }

  JsonNode getDatabaseInfo() {
    return sendRequest("GET", "/" + database.getName(), null).expectStatus(200);
  }

  Reply sendRequest(String method, String path, @Nullable Object body) {
    return Polling.waitUntil(
        "a status below 500",
        () ->
            endpoints
                .get(ThreadLocalRandom.current().nextInt(endpoints.size()))
                .sendRequest(method, path, body),
        Reply::isDefinite);
  }
}
