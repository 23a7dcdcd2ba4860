package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The access log's entries for requests that are refused or that resolve no database. */
final class RefusedAccessLogTest extends SingleNodeTestBase {
  private static final String USER_ID = "org.couchdb.user:writer";

  @Test
  void everyRequestHasAnEntryWithTheIdsThatItNames() throws Exception {
    Map<String, String> writer = new HashMap<>(cluster.createUser("writer", "clinic:a"));
    sendJson("PUT", "/_security", "{'partitions':{'writers':['clinic:{partition}']}}", 200);
    for (String path : List.of(databasePath, "/_users")) {
      cluster.send(0, ADMIN, "PUT", path + "/_access_log", "{\"enabled\":true}").expectStatus(200);
    }

    sendAs(writer, "POST", "/_partition/a/_bulk_get", "{'docs':[{'id':'b:1'}]}").expectStatus(200);
    sendAs(writer, "POST", "/_partition/a/_bulk_docs", "{'docs':[{'_id':'b:1'}]}")
        .expectStatus(201);
    sendAs(writer, "POST", "/_partition/a", "{'_id':'b:1'}").expectStatus(403);
    sendAs(writer, "DELETE", "", "").expectStatus(401);
    sendAs(writer, "DELETE", "/_all_docs", "").expectStatus(405);
    cluster.sendGet(0, writer, "/_users/" + USER_ID).expectStatus(200);
    writer.put("X-End-User", "last");
    sendAs(writer, "GET", "/a:1", "").expectStatus(404);

    while (searchLog(databasePath, "end_user", "last").isEmpty()) {
      Thread.sleep(20);
    }
    assertThat(searchLog(databasePath, "id", "b:1")).hasSize(3);
    assertThat(searchLog(databasePath, "user", "writer")).anyMatch(line -> line.contains("DELETE"));
    assertThat(searchLog(databasePath, "user", ""))
        .anyMatch(line -> line.contains("\"status\":405"));
    assertThat(searchLog("/_users", "id", USER_ID)).hasSize(1);
  }

  private List<String> searchLog(String path, String name, String value) throws Exception {
    String body = "{\"node\":0,\"%s\":\"%s\"}".formatted(name, value);
    return cluster
        .send(0, ADMIN, "POST", path + "/_access_log/_search", body)
        .expectStatus(200)
        .path("lines")
        .valueStream()
        .map(line -> line.stringValue())
        .toList();
  }
}
