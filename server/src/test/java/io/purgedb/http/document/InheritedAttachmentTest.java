package io.purgedb.http.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.http.HttpLimits;
import io.purgedb.http.RouteTable;
import io.purgedb.http.TestConnection;
import io.purgedb.http.TestConnection.Reply;
import io.purgedb.http.TestServer;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.pipeline.TestPipelines;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Which revisions share the bytes of the attachment x. A history is a string of hash digits. */
final class InheritedAttachmentTest {
  private final InMemoryDocumentService documents = new InMemoryDocumentService();
  private DatabaseInfo database;
  private TestServer server;
  private TestConnection client;

  @BeforeEach
  void startServer() throws IOException {
    InMemoryMetadataService metadata = new InMemoryMetadataService(3);
    database = metadata.createDatabase("db", 8);
    // Every attachment is inline, so there is no chunk service.
    AttachmentService attachments =
        new AttachmentService(documents, null, AttachmentService.Sizes.DEFAULT);
    RouteTable routes = new RouteTable();
    new DocumentRoutes(TestPipelines.createPipeline(documents, attachments), attachments)
        .addTo(routes);
    server = new TestServer(routes, metadata, HttpLimits.DEFAULT);
    client = server.connect();
    pushData("a", "one");
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
  }

  @Test
  void stubGetsTheBytesWithItsDigest() throws IOException {
    pushData("1", "two");
    String digest = readAttachment("rev=" + formatRevision("1")).get("digest").stringValue();

    assertThat(pushRevision("ba", "'stub':true,'digest':'" + digest + "'").status()).isEqualTo(201);

    assertThat(downloadAttachment("ba").text()).isEqualTo("two");
  }

  @Test
  void stubWithAnotherDigestIsAcceptedOnlyForCompressedDataOfEqualLength() throws IOException {
    String stub = "'stub':true,'digest':'md5-other',";
    assertThat(pushRevision("ba", stub + "'length':3").status()).isEqualTo(412);
    assertThat(pushRevision("ba", stub + "'length':4,'encoding':'gzip'").status()).isEqualTo(412);
    assertThat(pushRevision("ba", stub + "'length':3,'encoding':'gzip'").status()).isEqualTo(201);
  }

  @Test
  void stubWithTheStoredDigestAndAnotherLengthIsRefused() throws IOException {
    String digest = readAttachment("rev=" + formatRevision("a")).get("digest").stringValue();

    assertThat(pushRevision("ba", "'stub':true,'length':4,'digest':'" + digest + "'").status())
        .isEqualTo(412);
  }

  @Test
  void attsSinceOmitsOnlyBytesThatTheAncestorHad() throws IOException {
    pushData("ba", "two");
    pushData("cba", "two");
    updateDocument("cba");

    JsonNode changed = readAttachment("atts_since=[%22" + formatRevision("a") + "%22]");
    assertThat(changed.has("data")).isTrue();
    assertThat(changed.get("revpos").intValue()).isEqualTo(1);
    assertThat(readAttachment("atts_since=[%22" + formatRevision("ba") + "%22]").has("stub"))
        .isTrue();
  }

  @Test
  void supersededRevisionServesTheBytesThatALeafInheritedFromIt() throws IOException {
    pushData("ba", "two");
    updateDocument("ba");

    assertThat(downloadAttachment("ba").text()).isEqualTo("two");
    assertThat(downloadAttachment("a").status()).isEqualTo(404);
    assertThat(downloadAttachment("ca").status()).isEqualTo(404);

    sendJson("POST", "/db/_purge", "{'a':['" + formatRevision("ba") + "']}");
    assertThat(downloadAttachment("ba").status()).isEqualTo(404);
  }

  @Test
  void revposThatAnEarlierReleaseStoredProvesNoInheritance() throws IOException {
    Attachment.Inline data = new Attachment.Inline("two".getBytes(UTF_8));
    byte[] unverified =
        Attachment.encodeAll(List.of(new Attachment("x", "a/b", 1, "md5-two", false, 3, data)));
    List<Revision> path =
        List.of(Revision.parse(formatRevision("ba")), Revision.parse(formatRevision("a")));
    Content content = new Content(false, Content.TOMBSTONE.body(), unverified);
    documents.edit(database, new Edit.Replicate("a".getBytes(UTF_8), path, content)).join();

    assertThat(downloadAttachment("a").status()).isEqualTo(404);
    assertThat(readAttachment("atts_since=[%22" + formatRevision("a") + "%22]").has("data"))
        .isTrue();

    pushData("cba", "two");
    updateDocument("cba");

    assertThat(downloadAttachment("a").status()).isEqualTo(404);
    assertThat(downloadAttachment("ba").text()).isEqualTo("two");
  }

  @Test
  void compressedStubDoesNotGetTheBytesOfAConflictWithAFalseRevpos() throws IOException {
    pushData("ba", "two");
    pushData("cba", "two");
    String stub = "'stub':true,'digest':'md5-other','length':3,'encoding':'gzip'";

    assertThat(pushRevision("da", stub).status()).isEqualTo(412);

    assertThat(pushRevision("dba", stub).status()).isEqualTo(201);
    assertThat(downloadAttachment("dba").text()).isEqualTo("two");
  }

  @Test
  void compressedStubGetsOnlyTheBytesOfItsNearestStoredAncestor() throws IOException {
    pushData("ba", "one");
    updateDocument("ba");
    pushData("ca", "two");
    String stub = "'stub':true,'digest':'md5-other','length':3,'encoding':'gzip'";

    assertThat(pushRevision("dca", stub).status()).isEqualTo(201);

    assertThat(downloadAttachment("dca").text()).isEqualTo("two");
    pushData("edca", "six");
    assertThat(pushRevision("fca", stub).status()).isEqualTo(412);
  }

  @Test
  void replicatedStubKeepsItsContentTypeOrInheritsAnOmittedOne() throws IOException {
    pushRevision("ba", "'stub':true,'content_type':'application/pdf'");
    pushRevision("cba", "'stub':true");

    assertThat(readAttachment("rev=" + formatRevision("cba")).get("content_type").stringValue())
        .isEqualTo("application/pdf");
  }

  @Test
  void supersededRevisionServesItsBytesAfterAPushOfTwoEdits() throws IOException {
    pushData("cba", "one");
    pushData("edcba", "one");
    updateDocument("edcba");

    assertThat(List.of("a", "cba", "edcba"))
        .allSatisfy(history -> assertThat(downloadAttachment(history).text()).isEqualTo("one"));
    // The skipped revisions may have had other bytes.
    assertThat(downloadAttachment("ba").status()).isEqualTo(404);
    assertThat(downloadAttachment("dcba").status()).isEqualTo(404);
  }

  @Test
  void pushOfTwoEditsWithOtherBytesServesNoneForTheReplacedRevision() throws IOException {
    pushData("cba", "one");
    pushData("edcba", "two");

    assertThat(downloadAttachment("a").status()).isEqualTo(404);
    assertThat(downloadAttachment("cba").status()).isEqualTo(404);
  }

  private void updateDocument(String history) throws IOException {
    String target = "/db/a?rev=" + formatRevision(history);
    assertThat(sendJson("PUT", target, "{'_attachments':{'x':{'stub':true}}}").status())
        .isEqualTo(201);
  }

  private void pushData(String history, String text) throws IOException {
    String data = Base64.getEncoder().encodeToString(text.getBytes(UTF_8));
    assertThat(pushRevision(history, "'data':'" + data + "'").status()).isEqualTo(201);
  }

  private Reply pushRevision(String history, String members) throws IOException {
    String ids =
        history
            .chars()
            .mapToObj(digit -> "'" + Character.toString(digit).repeat(32) + "'")
            .collect(Collectors.joining(","));
    return sendJson(
        "PUT",
        "/db/a?new_edits=false",
        "{'_revisions':{'start':%d,'ids':[%s]},'_attachments':{'x':{'revpos':1,%s}}}"
            .formatted(history.length(), ids, members));
  }

  private JsonNode readAttachment(String query) throws IOException {
    return client.sendRequest("GET", "/db/a?" + query).parseJson().at("/_attachments/x");
  }

  private Reply downloadAttachment(String history) throws IOException {
    return client.sendRequest("GET", "/db/a/x?rev=" + formatRevision(history));
  }

  private static String formatRevision(String history) {
    return history.length() + "-" + history.substring(0, 1).repeat(32);
  }

  private Reply sendJson(String method, String target, String json) throws IOException {
    return client.sendJson(method, target, json.replace('\'', '"'));
  }
}
