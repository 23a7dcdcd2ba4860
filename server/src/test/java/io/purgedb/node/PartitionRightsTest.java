package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static io.purgedb.node.LocalCluster.ANONYMOUS;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.http.Route;
import io.purgedb.node.LocalCluster.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rights in one partition, and read-only members. All partitions share one shard. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class PartitionRightsTest {
  private static final String SECURITY =
      """
      {"read_only_members":{"names":["auditor"]},
       "partitions":{"readers":["read:{partition}"],"writers":["clinic:{partition}"],"erasers":["privacy:{partition}"]}}
      """;
  private static final String FOREIGN_ID = "other:patient";
  private static final String FOREIGN_TEXT = "confidential";

  private LocalCluster cluster;
  private Map<String, String> writer;
  private Map<String, String> reader;
  private Map<String, String> eraser;
  private Map<String, String> auditor;
  private int databaseCount;
  private String path;
  private String foreignRevision;

  @BeforeAll
  @Timeout(120)
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 1);
    cluster.startNodes().createDatabase("_users");
    writer = cluster.createUser("writer", "clinic:own");
    reader = cluster.createUser("reader", "read:own");
    eraser = cluster.createUser("eraser", "privacy:own");
    auditor = cluster.createUser("auditor");
  }

  @BeforeEach
  void createDatabase() throws Exception {
    path = "/db" + databaseCount++;
    sendRequest(ADMIN, "PUT", "?q=1&partitioned=true", "").expectStatus(201);
    cluster.waitUntilAvailable(0, path);
    sendRequest(ADMIN, "PUT", "/_security", SECURITY).expectStatus(200);
    sendRequest(ADMIN, "PUT", "/_design/x", "{\"nouveau\":{\"x\":{\"fields\":[\"*\"]}}}")
        .expectStatus(201);
    String body = "{\"type\":\"note\",\"text\":\"" + FOREIGN_TEXT + "\"}";
    foreignRevision =
        sendRequest(ADMIN, "PUT", "/" + FOREIGN_ID, body)
            .expectStatus(201)
            .path("rev")
            .stringValue();
    sendRequest(ADMIN, "PUT", "/other:" + FOREIGN_TEXT, body).expectStatus(201);
    sendRequest(ADMIN, "PUT", "/_local/x", body).expectStatus(201);
    sendRequest(writer, "PUT", "/own:x", "{\"type\":\"note\"}").expectStatus(201);
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void everyRouteOutsideThePartitionRefusesItsUsers() throws Exception {
    for (Route route : listDatabaseRoutes()) {
      for (Map<String, String> user : List.of(writer, reader, eraser)) {
        for (String partition : List.of("other", "own2", "ow")) {
          Reply reply = sendToRoute(user, route, partition, "?partition=own", "{}");
          assertThat(reply.getStatus()).as("%s", reply.response()).isIn(401, 403);
        }
      }
    }
  }

  @Test
  void noRouteOfThePartitionReturnsOrChangesAnother() throws Exception {
    String expectedState = readForeignState();
    String document = "{\"_id\":\"%s\",\"_rev\":\"%s\"}".formatted(FOREIGN_ID, foreignRevision);
    List<String> bodies =
        List.of(
            document,
            "{\"_id\":\"other:new\"}",
            "{\"docs\":[%s,{\"_id\":\"other:new\"},{\"_id\":\"_local/x\"}]}".formatted(document),
            "{\"new_edits\":false,\"docs\":[{\"_id\":\"other:new\",\"_rev\":\"%s\"}]}"
                .formatted(foreignRevision),
            "{\"docs\":[{\"id\":\"%s\"},{\"id\":\"_local/x\"}]}".formatted(FOREIGN_ID),
            "{\"keys\":[\"%s\"]}".formatted(FOREIGN_ID),
            "{\"doc_ids\":[\"%s\"]}".formatted(FOREIGN_ID),
            "{\"ids\":[\"%s\"],\"reference\":\"a\"}".formatted(FOREIGN_ID),
            "{\"selector\":{\"type\":\"note\"}}",
            "{\"selector\":{\"$or\":[{\"_id\":\"%s\"}]}}".formatted(FOREIGN_ID),
            "{\"q\":\"note\"}",
            "{\"q\":\"note\",\"partition\":\"other\"}",
            "{\"%s\":[\"9-%s\"]}".formatted(FOREIGN_ID, "a".repeat(32)));
    List<String> queries =
        List.of(
            "",
            "?include_docs=true",
            "?partition=other",
            "?q=note&include_docs=true",
            "?filter=_doc_ids&include_docs=true",
            "?key=%22" + FOREIGN_ID + "%22",
            "?startkey=%22a%22&endkey=%22z%22");
    for (Route route : listDatabaseRoutes()) {
      if (route.pattern().matches("/\\{db}/(\\{id}|_partition).*")) {
        Map<String, String> user = route.pattern().contains("_erasures") ? eraser : writer;
        for (String body : route.method().name().matches("PUT|POST") ? bodies : List.of("")) {
          for (String query : queries) {
            Reply reply = sendToRoute(user, route, "own", query, body);
            assertThat(reply.response().body())
                .as("%s with %s", reply.response(), body)
                .doesNotContain(FOREIGN_TEXT)
                .matches(text -> body.contains(foreignRevision) || !text.contains(foreignRevision));
          }
        }
      }
    }
    assertThat(readForeignState()).isEqualTo(expectedState);
  }

  @Test
  void noRouteLetsAReaderChangeADocument() throws Exception {
    String revision =
        sendRequest(reader, "GET", "/own:x", "").expectStatus(200).path("_rev").stringValue();
    String expectedState = readState();
    for (Route route : listDatabaseRoutes()) {
      for (Map<String, String> user : List.of(reader, auditor)) {
        sendToRoute(user, route, "own", "?rev=" + revision, "{}");
        sendToRoute(user, route, "own", "", "{\"_id\":\"own:new\"}");
        sendToRoute(user, route, "own", "", "{\"docs\":[{\"_id\":\"own:new\"}]}");
        sendToRoute(user, route, "own", "", "{\"own:x\":\"*\"}");
        sendToRoute(user, route, "own", "", "{\"ids\":[\"own:x\"],\"reference\":\"a\"}");
      }
    }
    assertThat(readState()).isEqualTo(expectedState);
  }

  @Test
  void costLimitOfASelectorRevealsNoDocumentOfAnotherPartition() throws Exception {
    sendRequest(ADMIN, "POST", "/_index", "{\"index\":{\"fields\":[\"type\"]}}").expectStatus(200);
    sendRequest(
            ADMIN,
            "PUT",
            "/other:long",
            "{\"type\":\"note\",\"text\":\"%s\"}".formatted("a".repeat(4_000_000)))
        .expectStatus(201);
    String body = "{\"selector\":{\"type\":\"note\",\"text\":{\"$regex\":\"b{200}\"}}}";

    sendRequest(auditor, "POST", "/_find", body).expectStatus(400);
    sendRequest(reader, "POST", "/_partition/own/_find", body).expectStatus(200);
  }

  @Test
  void readersQueryTheirDocuments() throws Exception {
    String selector = "{\"selector\":{\"type\":\"note\"}}";
    for (Map<String, String> user : List.of(reader, writer, auditor)) {
      assertThat(
              sendRequest(user, "POST", "/_partition/own/_find", selector)
                  .expectStatus(200)
                  .findValuesAsString("_id"))
          .containsExactly("own:x");
    }
    assertThat(sendRequest(auditor, "POST", "/_find", selector).expectStatus(200).path("docs"))
        .hasSize(3);
    sendRequest(eraser, "GET", "/own:x", "").expectStatus(403);
    assertThat(sendRequest(reader, "PUT", "/own:y", "{}").expectStatus(403).toString())
        .contains("read-only");
  }

  @Test
  void eraserSeesAndReleasesOnlyTheOrdersOfItsPartition() throws Exception {
    String orders = "/_partition/own/_erasures";
    String order = "{\"selector\":{\"type\":\"note\"},\"reference\":\"a\"}";
    String foreignOrder = "{\"ids\":[\"other:unused\"],\"reference\":\"a\"}";
    String expectedState = readForeignState();

    assertThat(
            sendRequest(eraser, "POST", orders + "?dry_run=true", order)
                .expectStatus(200)
                .path("sample_ids"))
        .hasToString("[\"own:x\"]");
    String id = sendRequest(eraser, "POST", orders, order).expectStatus(202).path("id").asString();
    while (sendRequest(eraser, "GET", orders + "/" + id, "")
        .expectStatus(200)
        .path("saved_at")
        .isNull()) {
      Thread.sleep(20);
    }

    sendRequest(reader, "GET", "/own:x", "").expectStatus(404);
    sendRequest(writer, "PUT", "/own:y", "{\"type\":\"note\"}").expectStatus(403);
    assertThat(readForeignState()).isEqualTo(expectedState);
    sendRequest(writer, "POST", orders, order).expectStatus(401);
    sendRequest(eraser, "POST", orders, foreignOrder).expectStatus(403);
    sendRequest(eraser, "POST", "/_partition/own/_id_states", foreignOrder).expectStatus(403);
    for (String foreignOrders : List.of("/_erasures", "/_partition/other/_erasures")) {
      String foreignId =
          sendRequest(ADMIN, "POST", foreignOrders, foreignOrder)
              .expectStatus(202)
              .path("id")
              .asString();
      sendRequest(eraser, "GET", orders + "/" + foreignId, "").expectStatus(404);
      sendRequest(eraser, "POST", orders + "/" + foreignId + "/release", "{}").expectStatus(404);
    }
    assertThat(sendRequest(eraser, "GET", orders, "").expectStatus(200).findValuesAsString("id"))
        .containsExactly(id);
    sendRequest(eraser, "POST", orders + "/" + id + "/release", "{}").expectStatus(200);
    sendRequest(writer, "PUT", "/own:y", "{\"type\":\"note\"}").expectStatus(201);
  }

  @Test
  void consumerMayUseOnlyTheFeedWithItsName() throws Exception {
    Map<String, String> consumer = cluster.createUser("mirror", "feed");
    sendRequest(ADMIN, "PUT", "/_security", "{\"consumers\":{\"roles\":[\"feed\",\"_public\"]}}")
        .expectStatus(200);
    String feed = "/_purge_consumers/mirror";
    sendRequest(ADMIN, "PUT", "/_purge_consumers/x", "").expectStatus(201);

    String cursor =
        sendRequest(consumer, "PUT", feed + "?ranges=1", "")
            .expectStatus(201)
            .at("/cursors/0")
            .stringValue();
    String body = "{\"cursor\":\"" + cursor + "\"}";

    assertThat(
            sendRequest(consumer, "POST", feed + "/events", body)
                .expectStatus(200)
                .findValuesAsString("id"))
        .containsExactlyInAnyOrder(FOREIGN_ID, "other:" + FOREIGN_TEXT, "own:x");
    sendRequest(consumer, "PUT", feed + "/checkpoint", body).expectStatus(200);
    sendRequest(consumer, "DELETE", feed + "?destroyed=true", "").expectStatus(403);
    sendRequest(auditor, "POST", "/_purge_consumers/auditor/events", body).expectStatus(403);
    sendRequest(ANONYMOUS, "POST", feed + "/events", body).expectStatus(401);
    for (Route route : listDatabaseRoutes()) {
      Reply reply = sendToRoute(consumer, route, "own", "", "{}");
      assertThat(reply.getStatus()).as("%s", reply.response()).isIn(401, 403);
    }
  }

  @Test
  void publicReadOnlyDatabaseRefusesAnonymousWrites() throws Exception {
    sendRequest(ADMIN, "PUT", "/_security", "{\"read_only_members\":{\"roles\":[\"_public\"]}}")
        .expectStatus(200);
    sendRequest(ANONYMOUS, "GET", "/own:x", "").expectStatus(200);
    sendRequest(ANONYMOUS, "PUT", "/own:y", "{}").expectStatus(401);
  }

  @Test
  void refusesIneffectiveAndAmbiguousPatterns() throws Exception {
    for (String partitions :
        List.of(
            "[]",
            "{\"members\":[]}",
            "{\"readers\":\"read:{partition}\"}",
            "{\"readers\":[\"clinic\"]}",
            "{\"readers\":[\"{partition}{partition}\"]}",
            "{\"readers\":[\"c-{partition}-read\"],\"writers\":[\"c-{partition}\"]}")) {
      sendRequest(ADMIN, "PUT", "/_security", "{\"partitions\":" + partitions + "}")
          .expectStatus(400);
    }
    sendRequest(writer, "GET", "/own:x", "").expectStatus(200);
    cluster.createDatabase("unpartitioned");
    cluster.send(0, ADMIN, "PUT", "/unpartitioned/_security", SECURITY).expectStatus(400);
  }

  private List<Route> listDatabaseRoutes() {
    return cluster.getNode(0).getRoutes().stream()
        .filter(route -> route.pattern().startsWith("/{db}"))
        .toList();
  }

  private String readState() throws Exception {
    return sendRequest(ADMIN, "GET", "/_all_docs", "").expectStatus(200).toString()
        + sendRequest(ADMIN, "GET", "/_local_docs?include_docs=true", "").expectStatus(200);
  }

  private String readForeignState() throws Exception {
    return sendRequest(
                ADMIN, "GET", "/_partition/other/_all_docs?include_docs=true&conflicts=true", "")
            .expectStatus(200)
            .toString()
        + sendRequest(ADMIN, "GET", "/_local/x", "").expectStatus(200);
  }

  private Reply sendToRoute(
      Map<String, String> user, Route route, String partition, String query, String body)
      throws Exception {
    String suffix =
        route
            .pattern()
            .replace("/{db}", "")
            .replace("{partition}", partition)
            .replace("{id}", partition + ":x")
            .replaceAll("\\{[^}]*}", "x");
    return sendRequest(user, route.method().name(), suffix + query, body);
  }

  private Reply sendRequest(Map<String, String> user, String method, String suffix, String body)
      throws Exception {
    return cluster.send(0, user, method, path + suffix, body);
  }
}
