package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * The declarative {@code validate_doc_update}, defined through one node and used through another.
 */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ValidationTest {
  private static final String REQUIRES_PATIENT = "{'newDoc':{'patient':{'$regex':'^p'}}}";
  private static final String REVISION = "1-" + "a".repeat(32);

  private LocalCluster cluster;
  private int databaseCount;

  @BeforeAll
  @Timeout(120)
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new LocalCluster(directory, 3);
    cluster.startNodes();
  }

  @BeforeEach
  void createDatabase() throws Exception {
    cluster.createDatabase("db" + ++databaseCount);
  }

  @AfterAll
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void everyWritePathRefusesAnInvalidDocument() throws Exception {
    String revision = sendJson(1, "PUT", "/old", "{}", 201).path("rev").stringValue();
    putValidation("v", REQUIRES_PATIENT, 201);

    assertThat(sendJson(1, "PUT", "/a", "{}", 403).toString()).contains("_design/v");
    sendJson(1, "POST", "", "{'patient':7}", 403);
    sendJson(1, "PUT", "/a?new_edits=false&rev=" + REVISION, "{}", 403);
    sendJson(1, "PUT", "/a/file", "x".repeat(300_000), 403);
    sendJson(1, "PUT", "/old/file?rev=" + revision, "x", 403);
    sendJson(1, "DELETE", "/old?rev=" + revision, "", 403);
    assertThat(
            sendJson(
                    2,
                    "POST",
                    "/_bulk_docs",
                    "{'docs':[{'_id':'b'},{'_id':'c','patient':'p1'}]}",
                    201)
                .findValuesAsString("error"))
        .containsExactly("forbidden");
    assertThat(
            sendJson(
                    2,
                    "POST",
                    "/_bulk_docs",
                    "{'new_edits':false,'docs':[{'_id':'d','_rev':'" + REVISION + "'}]}",
                    201)
                .findValuesAsString("error"))
        .containsExactly("forbidden");

    sendJson(1, "PUT", "/_local/checkpoint", "{}", 201);
    sendJson(1, "POST", "/_purge", "{'old':'*','_design/v':'*'}", 201);
    sendJson(2, "PUT", "/e", "{}", 201);
    assertThat(sendJson(0, "GET", "/_all_docs", "", 200).findValuesAsString("id"))
        .containsExactly("c", "e");
  }

  @Test
  void oldDocumentProtectsASignedRecord() throws Exception {
    putValidation("v", "{'$or':[{'oldDoc':{'$exists':false}},{'oldDoc.state':'draft'}]}", 201);
    String draft = sendJson(1, "PUT", "/a", "{'state':'draft'}", 201).path("rev").stringValue();
    String signed =
        sendJson(1, "PUT", "/a?rev=" + draft, "{'state':'signed'}", 201).path("rev").stringValue();

    sendJson(2, "PUT", "/a?rev=" + signed, "{'state':'draft'}", 403);
    sendJson(2, "PUT", "/a?rev=" + draft, "{'state':'draft'}", 409);
    sendJson(2, "PUT", "/a?new_edits=false&rev=" + REVISION, "{'state':'draft'}", 403);
    sendJson(2, "PUT", "/a?new_edits=false&rev=" + signed, "{'state':'signed'}", 201);
  }

  @Test
  void malformedValidationIsNotStored() throws Exception {
    putValidation("v", "{'patient':{'$exists':true}}", 400);
    putValidation("v", "{'newDoc':{'$unknown':1}}", 400);
    putValidation("v?new_edits=false&rev=" + REVISION, "{'userCtx.name':'a'}", 403);
    putValidation("v", "'function () {}'", 400);
    sendJson(0, "PUT", "/_design/v", "{'validate_doc_update':" + REQUIRES_PATIENT + "}", 400);

    sendJson(1, "GET", "/_design/v", "", 404);
    sendJson(1, "PUT", "/a", "{}", 201);
  }

  private void putValidation(String name, String selector, int expectedStatus) throws Exception {
    sendJson(
        0,
        "PUT",
        "/_design/" + name,
        "{'language':'query','validate_doc_update':" + selector + "}",
        expectedStatus);
  }

  private JsonNode sendJson(
      int nodeId, String method, String suffix, String body, int expectedStatus) throws Exception {
    return cluster
        .send(nodeId, ADMIN, method, "/db" + databaseCount + suffix, body.replace('\'', '"'))
        .expectStatus(expectedStatus);
  }
}
