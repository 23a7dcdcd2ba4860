package io.purgedb.node;

import static io.purgedb.node.LocalCluster.ADMIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.attachment.AttachmentUpload;
import io.purgedb.http.Json;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The arguments of {@code validate_doc_update} on each write path. */
final class ResolvedValidationTest extends SingleNodeTestBase {
  private static final String REPORTS_ARGUMENTS =
      "function (newDoc, oldDoc) { if (!newDoc.isValid) throw {forbidden: toJSON([newDoc, oldDoc])}; }";
  private static final String REVISION = "1-" + "a".repeat(32);
  private static final String BYTES = "x".repeat(50_000);
  private static final String DATA = Base64.getEncoder().encodeToString(BYTES.getBytes(UTF_8));
  private static final String DIGEST =
      "md5-"
          + Base64.getEncoder()
              .encodeToString(AttachmentUpload.createMd5().digest(BYTES.getBytes(UTF_8)));

  @Test
  void migratedUserValidationPermitsTheBackupRoleAndKeepsItsOtherRules() throws Exception {
    databasePath = "/_users";
    putDocument(
        "/_design/_auth",
        """
        {'validate_doc_update':'function (doc) {
          if (doc.isInvalid) throw {forbidden: `invalid`};
          if (doc.roles.some((role) => role[0] === `_`)) throw {forbidden: `No system roles (starting with underscore) in users db.`};
        }'}"""
            .replace('\n', ' '));
    String user =
        "{'type':'user','name':'nightly','roles':['%s'],'password':'secret','isInvalid':%b}";
    String path = "/org.couchdb.user:nightly";

    sendJson("PUT", path, user.formatted("_backup", true), 403);
    sendJson("PUT", path, user.formatted("_admin", false), 403);
    sendJson("PUT", path, user.formatted("_backup", false), 201);
  }

  @Test
  void aNamedTombstoneIsTheOldDocument() throws Exception {
    putDocument("/a:1?new_edits=false&rev=" + REVISION, "{}");
    putDocument("/a:1?new_edits=false&rev=1-" + "b".repeat(32), "{}");
    String tombstone = sendJson("DELETE", "/a:1?rev=" + REVISION, "", 200).path("rev").asString();
    putDocument(
        "/_design/s", "{'language':'query','validate_doc_update':{'oldDoc':{'$exists':false}}}");
    sendJson("PUT", "/a:1?rev=" + tombstone, "{}", 403);
    sendJson("POST", "/_purge", "{'_design/s':'*'}", 201);
    putValidation(REPORTS_ARGUMENTS);

    for (JsonNode refusal :
        List.of(
            sendJson("PUT", "/a:1?rev=" + tombstone, "{}", 403),
            sendJson("PUT", "/a:1/file?rev=" + tombstone, "x", 403),
            sendJson(
                "PUT",
                "/a:1?new_edits=false",
                "{'_revisions':{'start':3,'ids':['%s','%s']}}"
                    .formatted("c".repeat(32), tombstone.substring(2)),
                403))) {
      assertThat(parseArguments(refusal).at("/1/_rev").asString()).isEqualTo(tombstone);
      assertThat(parseArguments(refusal).at("/1/_deleted").asBoolean()).isTrue();
    }
  }

  @Test
  void anUpdateWithoutItsRevisionIsAConflict() throws Exception {
    putDocument("/a:1", "{}");
    putValidation(REPORTS_ARGUMENTS);

    sendJson("PUT", "/a:1", "{}", 409);
  }

  @Test
  void everyAttachmentHasItsLengthAndDigest() throws Exception {
    String inline = "{'_attachments':{'scan':{'data':'" + DATA + "'}}}";
    String revision = putDocument("/a:old", inline);
    putValidation(REPORTS_ARGUMENTS);
    Map<String, String> multipartHeaders = new HashMap<>(ADMIN);
    multipartHeaders.put("Content-Type", "multipart/related; boundary=b");
    String parts =
        "--b\r\n\r\n{'_attachments':{'scan':{'follows':true}}}\r\n--b\r\n\r\n"
            + BYTES
            + "\r\n--b--";

    for (JsonNode refusal :
        List.of(
            sendJson("PUT", "/a:1", inline, 403),
            sendJson("PUT", "/a:1?new_edits=false&rev=" + REVISION, inline, 403),
            sendJson("PUT", "/a:1/scan", BYTES, 403),
            sendAs(multipartHeaders, "PUT", "/a:1", parts).expectStatus(403),
            sendJson(
                "PUT", "/a:old?rev=" + revision, "{'_attachments':{'scan':{'stub':true}}}", 403))) {
      JsonNode attachment = parseArguments(refusal).at("/0/_attachments/scan");
      assertThat(attachment.path("length").asInt()).isEqualTo(BYTES.length());
      assertThat(attachment.path("digest").asString()).isEqualTo(DIGEST);
      assertThat(attachment.path("revpos").asInt()).isEqualTo(1);
    }
    putDocument("/a:old?rev=" + revision, "{'isValid':true,'_attachments':{'scan':{'stub':true}}}");
    assertThat(sendAs(ADMIN, "GET", "/a:old/scan", "").response().body()).isEqualTo(BYTES);
  }

  @Test
  void otherBytesCannotClaimTheDigestOfTheOldAttachment() throws Exception {
    putDocument("/a:1", "{'_attachments':{'scan':{'data':'" + DATA + "'}}}");
    putValidation(REPORTS_ARGUMENTS);

    JsonNode refusal =
        sendJson(
            "PUT",
            "/a:1?new_edits=false&rev=" + REVISION,
            "{'_attachments':{'scan':{'data':'YQ==','digest':'" + DIGEST + "'}}}",
            403);

    assertThat(parseArguments(refusal).at("/0/_attachments/scan/digest").asString()).isEmpty();
  }

  @Test
  void aHoldRefusesBeforeTheValidation() throws Exception {
    String revision = putDocument("/a:1", "{'code':'confidential'}");
    sendJson("PUT", "/_legal_holds/case-1", "{'ids':['a:1'],'block_reads':true}", 201);
    String stub = "{'_attachments':{'guess':{'stub':true}}}";
    assertThat(sendJson("PUT", "/a:1?rev=" + revision, stub, 403).toString()).contains("case-1");
    putValidation(REPORTS_ARGUMENTS);

    for (JsonNode refusal :
        List.of(
            sendJson("PUT", "/a:1", "{}", 403),
            sendJson("PUT", "/a:1?rev=" + revision, stub, 403),
            sendJson("PUT", "/a:1?new_edits=false&rev=" + REVISION, "{}", 403),
            sendJson("PUT", "/a:1/file?rev=" + revision, "x", 403),
            sendJson("DELETE", "/a:1/guess?rev=" + revision, "", 403),
            sendJson("DELETE", "/a:1?rev=" + revision, "", 403))) {
      assertThat(refusal.toString()).contains("case-1").doesNotContain("confidential");
    }
  }

  @Test
  void anExceptionFailsOnlyTheRowOfItsDocument() throws Exception {
    putValidation("function (newDoc) { newDoc.patient.id; }");

    JsonNode rows =
        sendJson("POST", "/_bulk_docs", "{'docs':[{'_id':'a:1'},{'_id':'a:2','patient':{}}]}", 201);
    JsonNode replicatedRows =
        sendJson(
            "POST",
            "/_bulk_docs",
            "{'new_edits':false,'docs':[{'_id':'a:3','_rev':'%1$s'},{'_id':'a:4','_rev':'%1$s','patient':{}}]}"
                .formatted(REVISION),
            201);

    assertThat(rows.findValuesAsString("error")).containsExactly("script_error");
    assertThat(replicatedRows.findValuesAsString("error")).containsExactly("forbidden");
    assertThat(sendJson("GET", "/_partition/a/_all_docs", "", 200).findValuesAsString("id"))
        .containsExactly("a:2", "a:4");
    sendJson("PUT", "/a:5", "{}", 500);
  }

  private void putValidation(String source) throws Exception {
    putDocument("/_design/rules", "{'validate_doc_update':'" + source + "'}");
  }

  private static JsonNode parseArguments(JsonNode refusal) {
    return Json.parse(refusal.path("reason").stringValue().getBytes(UTF_8));
  }
}
