package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Runs the backup, restore, import and export commands against three processes. */
@Order(3)
class BackupTest extends BackupTestBase {
  private static final String REVISION_HASH = "f".repeat(32);

  @Test
  void restoreOverSurvivorKeepsEveryPurgeThatWasSavedBeforeOrDuringIt() throws Exception {
    List<TestDocument> documents = database.createDocuments(node, "d", 30);
    List<String> concurrentIds = IntStream.range(0, 3000).mapToObj(index -> "c" + index).toList();
    sendRequest(
        "POST",
        "_bulk_docs",
        Map.of("docs", concurrentIds.stream().map(id -> Map.of("_id", id)).toList()),
        201);
    sendRequest("PUT", "_security", createSecurity("former"), 200);
    node.runCommand(0, "backup", name, backup);
    sendRequest("PUT", "_security", createSecurity("current"), 200);
    database.purgeDocuments(node, database.updateDocuments(node, documents.subList(0, 5)));
    database.purgeAllRevisions(node, documents.subList(5, 10));
    sendRequest("DELETE", "d20?rev=" + documents.get(20).revision(), null, 200);
    sendRequest("PUT", "later", Map.of(), 201);

    assertThat(node.runCommand(1, "restore", backup)).contains("--replace");
    assertThat(node.runCommand(1, "restore", backup, "--replace", "--name=second"))
        .contains("would not reach a second database");
    CompletableFuture<String> restore =
        CompletableFuture.supplyAsync(() -> node.runCommand(0, "restore", backup, "--replace"));
    List<String> purgedIds = new ArrayList<>();
    while (!restore.isDone() && purgedIds.size() < concurrentIds.size()) {
      String id = concurrentIds.get(purgedIds.size());
      if (cluster
              .getNode(1)
              .sendRequest("POST", database.getPath("_purge"), Map.of(id, "*"))
              .status()
          == 201) {
        purgedIds.add(id);
      }
    }
    restore.get();

    JsonNode rows = sendRequest("POST", "_all_docs", Map.of("keys", purgedIds), 200).path("rows");
    assertThat(rows)
        .isNotEmpty()
        .allMatch(row -> row.path("error").asString("").equals("not_found"));
    List<String> remainingIds = concurrentIds.subList(purgedIds.size(), concurrentIds.size());
    sendRequest(
        "POST", "_purge", remainingIds.stream().collect(Collectors.toMap(id -> id, _ -> "*")), 201);
    assertThat(sendRequest("GET", "_security", null, 200).at("/members/names/0").asString())
        .isEqualTo("current");
    sendRequest("GET", "later", null, 404);
    waitUntilIndexed();
    database.assertContent(cluster.getNodes());
    node.runCommand(0, "verify");
  }

  @Test
  void restoreAfterDeletionNeedsConfirmedRegistryAndKeepsFullStates() throws IOException {
    sendRequest("PUT", "_revs_limit", 500, 200);
    sendRequest("PUT", "_security", createSecurity("member"), 200);
    List<String> hashes = IntStream.range(0, 300).mapToObj("%032x"::formatted).toList();
    sendRequest(
        "PUT",
        "tree?new_edits=false",
        Map.of("_revisions", Map.of("start", 300, "ids", hashes)),
        201);
    sendRequest(
        "PUT", "tree?new_edits=false", Map.of("_rev", "1-" + REVISION_HASH, "_deleted", true), 201);
    sendRequest("PUT", "_local/checkpoint", Map.of("sequence", 7), 201);
    String firstRevision = sendRequest("PUT", "recreated", Map.of(), 201).path("rev").asString();
    sendRequest("POST", "_purge", Map.of("recreated", "*"), 201);
    sendRequest("PUT", "recreated", Map.of(), 201);
    sendRequest("PUT", "scan", createAttachment("KEPT-ATTACHMENT"), 201);
    sendRequest("PUT", "erased", createAttachment("PURGED-ATTACHMENT"), 201);
    List<String> paths =
        List.of(
            "tree?open_revs=all&revs=true",
            "_local/checkpoint",
            "recreated",
            "scan?attachments=true",
            "_revs_limit",
            "_security");
    List<JsonNode> expected =
        paths.stream().map(path -> sendRequest("GET", path, null, 200)).toList();
    cluster.getNode(2).killProcess();
    node.runCommand(0, "backup", name, backup);
    assertThat(node.runCommand(1, "restore", backup, "--replace")).contains("node 2 is down");
    sendRequest("POST", "_purge", Map.of("erased", "*"), 201);
    String registry = backup + ".registry";
    String time = parseTime(node.runCommand(0, "export-registry", name, registry));
    assertThat(Files.readString(Path.of(registry), StandardCharsets.ISO_8859_1))
        .doesNotContain("erased", "recreated", "ATTACHMENT");
    deleteDatabase();

    assertThat(node.runCommand(1, "restore", backup, "--registry", registry))
        .contains("--confirm-registry-time " + time);
    node.runCommand(0, "restore", backup, "--registry", registry, "--confirm-registry-time", time);

    cluster.restoreNodes();
    node.killProcess();
    assertThat(
            paths.stream()
                .map(
                    path ->
                        cluster
                            .getNode(2)
                            .sendUntilDefinite("GET", database.getPath(path), null)
                            .expectStatus(200)))
        .containsExactlyElementsOf(expected);
    cluster.restoreNodes();
    sendRequest("GET", "erased", null, 404);
    sendRequest("PUT", "recreated?new_edits=false", Map.of("_rev", firstRevision), 403);
    waitUntilErased("recreated", List.of("PURGED-ATTACHMENT"));
    node.runCommand(0, "verify");
  }

  @Test
  void selectorOrderAndItsReceiptSurviveEveryRestoreOfAnOlderBackup() throws IOException {
    Map<String, String> record = Map.of("patient", "ERASED-PATIENT");
    String revision = sendRequest("PUT", "visit", record, 201).path("rev").asString();
    sendRequest("PUT", "retained", Map.of("patient", "other"), 201);
    sendRequest(
        "PUT",
        "_local/replication",
        Map.of("session_id", "s1", "last_seq", 1, "history", List.of(Map.of("session_id", "s1"))),
        201);
    node.runCommand(0, "backup", name, backup);
    sendRequest("DELETE", "visit?rev=" + revision, null, 200);
    String receiptPath = submitOrder(record);
    JsonNode receipt = waitForReceipt(receiptPath, "erased");
    Object deviceEdit =
        Map.of(
            "patient",
            "ERASED-PATIENT",
            "_revisions",
            Map.of("start", 2, "ids", List.of(REVISION_HASH, revision.substring(2))));
    sendRequest("PUT", "visit?new_edits=false", deviceEdit, 403);
    String registry = backup + ".registry";
    String time = parseTime(node.runCommand(0, "export-registry", name, registry));
    assertThat(Files.readString(Path.of(registry), StandardCharsets.ISO_8859_1))
        .doesNotContain("ERASED-PATIENT", "patient", "visit");
    assertThat(node.runCommand(1, "restore", backup, "--replace", "--confirm-registry-time", time))
        .contains("needs --registry");

    node.runCommand(0, "restore", backup, "--replace");
    sendRequest("GET", "visit", null, 404);
    deleteDatabase();
    node.runCommand(0, "restore", backup, "--registry", registry, "--confirm-registry-time", time);

    sendRequest("GET", "visit", null, 404);
    sendRequest("GET", "retained", null, 200);
    sendRequest("GET", "_local/replication", null, 404);
    sendRequest("PUT", "visit?new_edits=false", deviceEdit, 403);
    assertThat(sendRequest("GET", receiptPath, null, 200)).isEqualTo(receipt);
    waitUntilErased("retained", List.of("ERASED-PATIENT"));
  }

  @Test
  void selectorOrdersDuringARestoreApplyToTheLoadedBackup() throws Exception {
    List<?> documents =
        IntStream.range(0, 200)
            .mapToObj(index -> Map.of("_id", "v" + index, "patient", index))
            .toList();
    JsonNode rows = sendRequest("POST", "_bulk_docs", Map.of("docs", documents), 201);
    node.runCommand(0, "backup", name, backup);
    List<?> corrections =
        rows.valueStream()
            .map(row -> Map.of("_id", row.get("id"), "_rev", row.get("rev")))
            .toList();
    sendRequest("POST", "_bulk_docs", Map.of("docs", corrections), 201);

    CompletableFuture<String> restore =
        CompletableFuture.supplyAsync(() -> node.runCommand(0, "restore", backup, "--replace"));
    Polling.waitUntil(
        "the start of the restore",
        () -> node.sendUntilDefinite("GET", "/_restores", null).expectStatus(200),
        restores -> restores.has(name) || restore.isDone());
    List<String> receiptPaths = new ArrayList<>();
    do {
      receiptPaths.add(submitOrder(Map.of("patient", receiptPaths.size())));
    } while (!restore.isDone() && receiptPaths.size() < documents.size() - 1);
    restore.get();

    for (int index = 0; index < receiptPaths.size(); index++) {
      waitForReceipt(receiptPaths.get(index), "erased");
      sendRequest("GET", "v" + index, null, 404);
    }
    sendRequest("GET", "v199", null, 200);
  }

  @Test
  void restoreOfDeletedDatabaseKeepsThePurgesAfterItsExport() {
    node.putDocument(database.getPath("erased"), Map.of());
    node.putDocument(database.getPath("kept"), Map.of());
    String time = parseTime(node.runCommand(0, "backup", name, backup));
    sendRequest("POST", "_purge", Map.of("erased", "*"), 201);
    deleteDatabase();

    node.runCommand(0, "restore", backup, "--registry", backup, "--confirm-registry-time", time);

    sendRequest("GET", "kept", null, 200);
    sendRequest("GET", "erased", null, 404);
  }

  @Test
  void damagedOrForeignFilesCreateNoDatabase() throws IOException {
    database.createDocuments(node, "d", 10);
    String time = parseTime(node.runCommand(0, "backup", name, backup));
    String otherName = TestDatabase.createDatabase(cluster.getEndpoints(), 1).getName();
    String foreign = backup + ".foreign";
    String foreignTime = parseTime(node.runCommand(0, "export-registry", otherName, foreign));
    deleteDatabase();
    byte[] bytes = Files.readAllBytes(Path.of(backup));
    String truncated =
        Files.write(Path.of(backup + ".cut"), Arrays.copyOf(bytes, bytes.length - 9)).toString();
    String confirmation = "--confirm-registry-time=" + time;

    assertThat(node.runCommand(1, "restore", truncated, "--registry", backup, confirmation))
        .contains("truncated");
    assertThat(node.runCommand(1, "restore", backup, "--registry", truncated, confirmation))
        .contains("truncated");
    assertThat(
            node.runCommand(
                1,
                "restore",
                backup,
                "--registry",
                foreign,
                "--confirm-registry-time",
                foreignTime))
        .contains("another hash key");
    assertThat(
            node.runCommand(
                1, "restore", backup, "--registry", backup, confirmation, "--name", otherName))
        .contains("another hash key");

    assertThat(node.runCommand(1, "restore", backup, "--replace")).contains("Use --registry");
    node.sendUntilDefinite("GET", "/" + name, null).expectStatus(404);
    assertThat(node.sendUntilDefinite("GET", "/_restores", null).expectStatus(200)).isEmpty();
    node.runCommand(0, "restore", backup, "--registry", backup, confirmation, "--name=renamed");
    node.sendUntilDefinite("GET", "/renamed/d9", null).expectStatus(200);
  }

  @Test
  void purgeOfBranchCoversAncestorThatWasStemmedSinceTheBackup() {
    sendRequest("PUT", "_revs_limit", 1, 200);
    String oldRevision = database.saveDocument(node, "d").revision();
    node.runCommand(0, "backup", name, backup);
    String revision = oldRevision;
    for (int count = 0; count < 100; count++) {
      revision = database.saveDocument(node, "d").revision();
    }
    sendRequest("PUT", "d?new_edits=false", Map.of("_rev", "1-" + REVISION_HASH), 201);
    sendRequest("POST", "_purge", Map.of("d", List.of(revision)), 201);

    assertThat(node.runCommand(1, "restore", backup, "--replace")).contains("\nd\n");
    node.runCommand(0, "restore", backup, "--replace", "--drop-ambiguous");

    sendRequest("GET", "d?rev=" + oldRevision, null, 404);
  }

  @Test
  void killedRestoreServesNothingAndBlocksOnlyOtherRestores() throws Exception {
    database.createDocuments(node, "d", 3);
    node.runCommand(0, "backup", name, backup);
    // These are the requests of a command that is killed just before it finishes.
    uploadEmptyBackup();

    node.sendUntilDefinite("GET", "/_restore%2F" + name, null).expectStatus(404);
    assertThat(node.sendUntilDefinite("GET", "/_all_dbs", null).expectStatus(200).toString())
        .doesNotContain("_restore");
    database.saveDocument(node, "d1");
    assertThat(node.runCommand(1, "restore", backup, "--replace")).contains("abort-restore");
    database.assertContent(cluster.getNodes());

    node.runCommand(0, "abort-restore", name);
    database.saveDocument(node, "d0");
    database.assertContent(cluster.getNodes());
  }

  @Test
  void rightsThatWereRevokedDuringARestoreOrBeforeTheRegistryExportStayRevoked() throws Exception {
    sendRequest("PUT", "_security", createSecurity("first"), 200);
    node.runCommand(0, "backup", name, backup);
    long id = uploadEmptyBackup();
    sendRequest("PUT", "_security", createSecurity("second"), 200);
    sendRestoreRequest("finish", id, 200);
    sendRestoreRequest("confirm", id, 200);
    assertThat(sendRequest("GET", "_security", null, 200).at("/members/names/0").asString())
        .isEqualTo("second");

    String registry = backup + ".registry";
    String time = parseTime(node.runCommand(0, "export-registry", name, registry));
    deleteDatabase();
    node.runCommand(0, "restore", backup, "--registry", registry, "--confirm-registry-time", time);
    assertThat(sendRequest("GET", "_security", null, 200).at("/members/names/0").asString())
        .isEqualTo("second");
  }

  @Test
  void restoreFinishesAfterARestartOfTheNodeThatBeganIt() throws Exception {
    sendRequest("PUT", "later", Map.of(), 201);
    long id = uploadEmptyBackup();
    node.sendRequest("PUT", "/_restores/confirm?id=" + id, null).expectStatus(503);
    node.killProcess();
    cluster.restoreNodes();

    sendRestoreRequest("finish", id, 200);
    sendRestoreRequest("confirm", id, 200);

    for (TestNode each : cluster.getNodes()) {
      each.sendUntilDefinite("GET", database.getPath("later"), null).expectStatus(404);
    }
  }

  @Test
  void importReportsLineNumbersAndExportRoundTrips() throws IOException {
    Path input = directory.resolve("input.jsonl");
    Files.writeString(
        input,
        """
        \uFEFF{"_id":"a","name":"Zoë 😀","amount":1.10,"large":123456789012345678901234567890}\r
        \r
        {"_id":"b",}
        {"_id":"c","_bad":1}
        {"_id":"a","name":"other"}
        {"doc":{"id":"nested"}}
        {"_id":"gone"}""");
    assertThat(node.runCommand(1, "import", name, input.toString()))
        .contains(
            "input.jsonl:3: Invalid JSON",
            "input.jsonl:4: ",
            "input.jsonl:5: conflict",
            "Imported 3 documents",
            "3 lines failed");
    sendRequest("PUT", "scan%2F1", createAttachment("EXPORTED"), 201);
    Path output = directory.resolve("output.jsonl");
    node.runCommand(0, "export", name, output.toString());
    assertThat(Files.readString(output))
        .contains("\"name\":\"Zoë 😀\",\"amount\":1.10,\"large\":123456789012345678901234567890}\n")
        .hasLineCount(5);

    node.sendUntilDefinite("PUT", "/imported", null).expectStatus(201);
    node.runCommand(0, "import", "imported", output.toString());
    Path second = directory.resolve("second.jsonl");
    node.runCommand(0, "export", "imported", second.toString());
    assertThat(second).hasSameBinaryContentAs(output);

    sendRequest("POST", "_purge", Map.of("gone", "*"), 201);
    Files.writeString(output, Files.readString(output).replace("Zoë", "Edited"));
    assertThat(node.runCommand(1, "import", name, output.toString()))
        .contains(
            "forbidden", "stored with other content", "3 were already stored; 2 lines failed");
    sendRequest("GET", "gone", null, 404);
    node.runCommand(1, "import", name, output.toString(), "--update");
    assertThat(sendRequest("GET", "a", null, 200).path("name").asString()).startsWith("Edited");
    sendRequest("GET", "gone", null, 404);
  }

  @Test
  void importComparesTheWholeContentOfALine() throws IOException {
    String line =
        "{\"_id\":\"p1\",\"_rev\":\"1-%s\",\"_attachments\":{\"scan\":{\"content_type\":\"text/plain\",\"data\":\"YWJj\"}}}"
            .formatted(REVISION_HASH);
    Files.writeString(Path.of(backup), line);
    node.runCommand(0, "import", name, backup);
    assertThat(node.runCommand(0, "import", name, backup, "--update"))
        .contains("1 were already stored");
    assertThat(sendRequest("GET", "p1", null, 200).path("_rev").asString())
        .isEqualTo("1-" + REVISION_HASH);
    Files.writeString(Path.of(backup), line.replace("text/plain", "application/pdf"));
    assertThat(node.runCommand(1, "import", name, backup)).contains("other content");
  }

  @Test
  void repeatedImportSkipsADocumentAboveTheParserLimitsOfARequest() throws IOException {
    Files.writeString(Path.of(backup), "{\"_id\":\"p1\",\"n\":" + "1".repeat(2000) + "}");
    node.runCommand(0, "import", name, backup);
    assertThat(node.runCommand(0, "import", name, backup)).contains("1 were already stored");
  }

  @Test
  void importStoresTheLinesAroundOneThatIsTooLong() throws IOException {
    Files.writeString(
        Path.of(backup), "{\"_id\":\"p1\"}\n" + "x".repeat(64 << 20) + "\n{\"_id\":\"p2\"}\n");
    assertThat(node.runCommand(1, "import", name, backup)).contains(":2: The line exceeds");
    sendRequest("GET", "p1", null, 200);
    sendRequest("GET", "p2", null, 200);
  }
}
