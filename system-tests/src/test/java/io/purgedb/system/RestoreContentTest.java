package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.ClusterOptions;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A restore keeps every revision that no purge reached, and none that one did. */
@Order(3)
class RestoreContentTest extends BackupTestBase {
  private static final String CONFLICT_REVISION = "1-" + "0".repeat(32);

  @Test
  void accessLogFindsTheIdsOfADeletedDatabaseAfterAnUnrelatedRestore() {
    String time = parseTime(node.runCommand(0, "backup", name, backup));
    sendRequest("DELETE", "?erase_registry=true", null, 200);
    sendRequest("PUT", "", null, 201);
    sendRequest("PUT", "_access_log", Map.of("enabled", true), 200);
    sendRequest("PUT", "record", Map.of(), 201);
    Supplier<JsonNode> search =
        () ->
            sendRequest("POST", "_access_log/_search", Map.of("node", 0, "id", "record"), 200)
                .path("lines");
    JsonNode lines = Polling.waitUntil("the entry", search, found -> !found.isEmpty());
    deleteDatabase();

    node.runCommand(0, "restore", backup, "--registry", backup, "--confirm-registry-time", time);

    assertThat(search.get()).isEqualTo(lines);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repositoryTimePrecedesOnlyAnOrderThatTheRegistryFileLacks(boolean hasRegistryOrder) {
    String later = backup + ".later";
    String registry = backup + ".registry";
    createDocument("chart");
    String time = parseTime(node.runCommand(0, "backup", name, backup));
    JsonNode receipt = waitForReceipt(submitOrder(Map.of("patient", "p1")), "erased");
    node.runCommand(0, "backup", name, later);
    if (!hasRegistryOrder) {
      sendRequest("DELETE", "?erase_registry=true", null, 200);
      node.runCommand(0, "restore", backup, "--registry", backup, "--confirm-registry-time", time);
    }
    long purgedThrough = Instant.now().plusSeconds(60).getEpochSecond();
    sendRequest("PUT", "_backup/repository?location=/other&time=" + purgedThrough, null, 200);
    time = parseTime(node.runCommand(0, "export-registry", name, registry));
    sendRequest("DELETE", "?erase_registry=true", null, 200);

    node.runCommand(0, "restore", later, "--registry", registry, "--confirm-registry-time", time);

    JsonNode listed =
        sendRequest("GET", "_backup/repository", null, 200).at("/repositories/0/purged_through");
    assertThat(Instant.parse(listed.asString()).getEpochSecond())
        .isEqualTo(
            hasRegistryOrder
                ? purgedThrough
                : Instant.parse(receipt.path("saved_at").asString()).getEpochSecond() - 1);
  }

  @Test
  void purgedConflictDoesNotDropALeafThatWasStemmedSinceTheBackup() {
    sendRequest("PUT", "_revs_limit", 2, 200);
    Map<String, String> revisions =
        Map.of("before", createDocument("before"), "after", createDocument("after"));
    revisions.keySet().forEach(this::createConflict);
    sendRequest("POST", "_purge", Map.of("before", List.of(CONFLICT_REVISION)), 201);
    node.runCommand(0, "backup", name, backup);
    revisions.forEach(this::stemRevision);
    sendRequest("POST", "_purge", Map.of("after", List.of(CONFLICT_REVISION)), 201);

    node.runCommand(0, "restore", backup, "--replace");

    revisions.forEach(
        (id, revision) ->
            assertThat(
                    sendRequest("GET", id + "?open_revs=all", null, 200).findValuesAsString("_rev"))
                .containsExactly(revision));
    node.runCommand(0, "verify", "--database", name);
  }

  @Test
  void purgeOfTheWinningLeafOfAUserStillEndsItsAccount() {
    String id = "org.couchdb.user:ann";
    String winner = "1-" + "f".repeat(32);
    node.sendUntilDefinite("PUT", "/_users?q=1", null);
    for (String revision : List.of(CONFLICT_REVISION, winner)) {
      Object user = Map.of("_rev", revision, "type", "user", "name", "ann", "roles", List.of());
      node.sendUntilDefinite("PUT", "/_users/" + id + "?new_edits=false", user).expectStatus(201);
    }
    node.runCommand(0, "backup", "_users", backup);
    node.sendUntilDefinite("POST", "/_users/_purge", Map.of(id, List.of(winner))).expectStatus(201);

    node.runCommand(0, "restore", backup, "--replace");

    JsonNode leaves =
        node.sendUntilDefinite("GET", "/_users/" + id + "?open_revs=all", null).expectStatus(200);
    assertThat(leaves).hasSize(1);
    assertThat(leaves.findValuesAsString("account_deleted")).containsExactly("true");
  }

  @Test
  void possibleAncestorOfAPurgedRevisionStopsTheRestoreUntilItMayBeDropped() {
    sendRequest("PUT", "_revs_limit", 2, 200);
    String revision = createDocument("chart");
    node.runCommand(0, "backup", name, backup);
    createConflict("chart");
    sendRequest("POST", "_purge", Map.of("chart", List.of(stemRevision("chart", revision))), 201);

    assertThat(node.runCommand(1, "restore", backup, "--replace"))
        .contains("\nchart\n", "--drop-ambiguous");
    assertThat(sendRequest("GET", "chart", null, 200).path("_rev").asString())
        .isEqualTo(CONFLICT_REVISION);

    node.runCommand(0, "restore", backup, "--replace", "--drop-ambiguous");
    sendRequest("GET", "chart", null, 404);
  }

  @Test
  void liveLeafOfTheReplacedDatabaseIsNotAmbiguousAndIndexesAreDefinedAtOnce() {
    sendRequest("PUT", "_revs_limit", 2, 200);
    sendRequest("POST", "_index", Map.of("index", Map.of("fields", List.of("patient"))), 200);
    String revision =
        sendRequest("PUT", "chart", createAttachment("LIVE"), 201).path("rev").asString();
    String leafPath = "chart?attachments=true&rev=" + revision;
    JsonNode expectedLeaf = sendRequest("GET", leafPath, null, 200);
    createConflict("chart");
    node.runCommand(0, "backup", name, backup);
    sendRequest(
        "POST", "_purge", Map.of("chart", List.of(stemRevision("chart", CONFLICT_REVISION))), 201);

    node.runCommand(0, "restore", backup, "--replace", "--drop-ambiguous");

    assertThat(sendRequest("GET", leafPath, null, 200)).isEqualTo(expectedLeaf);
    sendRequest("GET", "chart?rev=" + CONFLICT_REVISION, null, 404);
    assertThat(sendRequest("GET", "_index", null, 200).path("indexes")).hasSize(2);
  }

  @Test
  void restoreOfAnOlderBackupDoesNotCoverARevisionThatNoOrderMatched() {
    String revision = createDocument("result");
    node.runCommand(0, "backup", name, backup);
    sendRequest("PUT", "result?rev=" + revision, Map.of("patient", "p2"), 201);
    waitForReceipt(submitOrder(Map.of("patient", "p1")), "erased");
    node.runCommand(0, "backup", name, backup + ".latest");

    node.runCommand(0, "restore", backup, "--replace");
    sendRequest("GET", "result", null, 404);
    sendRequest("PUT", "result?new_edits=false", Map.of("_rev", revision), 403);
    node.runCommand(0, "restore", backup + ".latest", "--replace");

    assertThat(sendRequest("GET", "result", null, 200).path("patient").asString()).isEqualTo("p2");
  }

  @Test
  void conflictOfAMatchingLeafReturnsOnlyWithALaterBackup() {
    deleteMatchingLeafAfterBackup();
    node.runCommand(0, "backup", name, backup + ".latest");

    node.runCommand(0, "restore", backup, "--replace");

    sendRequest("PUT", "chart?new_edits=false", Map.of("_rev", CONFLICT_REVISION), 403);
    sendRequest("GET", "chart", null, 404);

    node.runCommand(0, "restore", backup + ".latest", "--replace");

    sendRequest("GET", "chart", null, 200);
    sendRequest("PUT", "chart?rev=" + CONFLICT_REVISION, Map.of(), 201);
  }

  @Test
  void importUpdatesTheMemberOrder() throws IOException {
    String line = "{\"_id\":\"visit\",\"_rev\":\"" + CONFLICT_REVISION + "\",\"name\":";
    Files.writeString(Path.of(backup), line + "{\"a\":1,\"b\":2}}");
    node.runCommand(0, "import", name, backup);
    assertThat(node.runCommand(0, "import", name, backup, "--update")).contains("Imported 0 ");
    Files.writeString(Path.of(backup), line + "{\"b\":2,\"a\":1}}");
    assertThat(node.runCommand(0, "import", name, backup, "--update")).contains("Imported 1 ");
  }

  @Test
  void orderByIdAndPurgeApplyToAnEpochThatOnlyAnEarlierBackupKnows() {
    restoreBackupBeforeRecreation();
    eraseId("visit");
    sendRequest("POST", "_purge", Map.of("purged", "*"), 201);

    assertThat(node.runCommand(1, "restore", backup + ".second", "--replace"))
        .contains("\npurged\nvisit\n");
    node.runCommand(0, "restore", backup + ".second", "--replace", "--drop-unresolved");
    sendRequest("GET", "visit", null, 404);
    sendRequest("GET", "purged", null, 404);
    sendRequest("GET", "spared", null, 200);

    List.of("visit", "purged").forEach(this::createDocument);
    node.runCommand(0, "backup", name, backup + ".third");
    node.runCommand(0, "restore", backup + ".third", "--replace");
    sendRequest("GET", "purged", null, 200);
    sendRequest("GET", "visit", null, 200);
  }

  @Test
  void documentThatMayFollowARepeatedOrderStopsTheRestoreUntilItMayBeDropped() {
    String time = parseTime(node.runCommand(0, "backup", name, backup));
    eraseId("visit");
    eraseId("visit");
    node.runCommand(0, "export-registry", name, backup + ".standby");
    // As the primary, the database purges the id only once.
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);
    node.runCommand(0, "restore", backup, "--registry", backup, "--confirm-registry-time", time);
    eraseId("visit");
    createDocument("visit");
    String later = backup + ".later";
    node.runCommand(0, "backup", name, later);

    assertThat(node.runCommand(1, "restore", later, "--replace", "--registry", backup + ".standby"))
        .contains("\nvisit\n", "--drop-ambiguous");
    sendRequest("GET", "visit", null, 200);

    node.runCommand(
        0, "restore", later, "--replace", "--registry", backup + ".standby", "--drop-ambiguous");
    sendRequest("GET", "visit", null, 404);
  }

  @Test
  void restoreInThePosixLocaleAcceptsAUtf8PasswordAndWritesNoMessageToTheKeepFile()
      throws IOException {
    node.runCommand(0, "backup", name, backup);
    node.sendUntilDefinite("PUT", "/_users", null);
    node.sendUntilDefinite(
            "PUT",
            "/_users/org.couchdb.user:cron",
            Map.of("name", "cron", "type", "user", "roles", List.of(), "password", "Ö"))
        .expectStatus(201);
    sendRequest("PUT", "_security", createSecurity("cron"), 200);
    // The shell creates the bytes, so that they do not depend on the locale of this process.
    String script =
        """
        export LC_ALL=C PURGEDB_URL=$1
        PURGEDB_ADMIN_PASSWORD=$'\\xc3\\x96' "$0/bin/purgedb" export "$2" "$3.jsonl" --user=cron &&
          "$0/bin/purgedb" restore "$3" --replace >"$3.keep"
        """;
    Path logFile = Path.of(backup + ".log");
    List<String> command =
        List.of(
            "bash", "-c", script, System.getProperty("purgedb.home"), node.getUrl(), name, backup);

    int exitCode = Launcher.startProgram(logFile, command).onExit().join().exitValue();

    assertThat(Launcher.readFile(logFile)).contains("Exported 1", "Restored " + name);
    assertThat(exitCode).isZero();
    assertThat(Path.of(backup + ".keep")).isEmptyFile();
  }

  @Test
  void keepRestoresOnlyTheListedConflictsWithTheirAttachments() throws IOException {
    String time = parseTime(node.runCommand(0, "backup", name, backup));
    sendRequest("PUT", "%20scan", createAttachment("KEPT"), 201);
    JsonNode original = sendRequest("GET", "%20scan?attachments=true", null, 200);
    List.of("dropped", "plain").forEach(this::createDocument);
    String later = backup + ".later";
    node.runCommand(0, "backup", name, later);
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);
    node.runCommand(0, "restore", backup, "--registry", backup, "--confirm-registry-time", time);
    sendRequest("POST", "_purge", Map.of(" scan", "*", "dropped", "*", "plain", "*"), 201);
    assertThat(node.runCommand(1, "restore", later, "--replace"))
        .contains("\n\" scan\"\ndropped\nplain\n");
    String keepOption =
        "--keep="
            + Files.writeString(Path.of(backup + ".keep"), "\uFEFF\" scan\"\r\n\r\nplain \r\n");

    assertThat(node.runCommand(1, "restore", later, "--replace", keepOption))
        .contains("\ndropped\n")
        .doesNotContain("\nplain\n");
    sendRequest("GET", "plain", null, 404);
    node.runCommand(0, "restore", later, "--replace", keepOption, "--drop-unresolved");

    JsonNode kept = sendRequest("GET", "%20scan?attachments=true", null, 200);
    assertThat(kept.path("_rev")).isNotEqualTo(original.path("_rev"));
    assertThat(kept.at("/_attachments/file/data"))
        .isEqualTo(original.at("/_attachments/file/data"));
    sendRequest("GET", "plain", null, 200);
    sendRequest("GET", "dropped", null, 404);
    node.runCommand(0, "verify", "--database", name);
  }

  @Test
  void purgeOfARecreatedDocumentIsNotAmbiguous() {
    eraseId("visit");
    createDocument("visit");
    node.runCommand(0, "backup", name, backup);
    sendRequest("POST", "_purge", Map.of("visit", "*"), 201);

    node.runCommand(0, "restore", backup, "--replace");

    sendRequest("GET", "visit", null, 404);
  }

  @Test
  void replacementResumesTheUnfinishedOrdersOfTheRegistryFile() {
    createDocument("visit");
    String time = parseTime(node.runCommand(0, "backup", name, backup));
    cluster.getNode(2).killProcess();
    String receiptPath = submitOrder(Map.of("patient", "p1"));
    String orderId = waitForReceipt(receiptPath, "saved").path("id").asString();
    node.runCommand(0, "export-registry", name, backup + ".registry");
    cluster.restoreNodes();
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);
    node.runCommand(0, "restore", backup, "--registry", backup, "--confirm-registry-time", time);

    assertThat(
            node.runCommand(0, "restore", backup, "--replace", "--registry", backup + ".registry"))
        .contains(orderId);
    waitForReceipt(receiptPath, "erased");
  }

  @Test
  void replacementResumesTheUnfinishedOrdersOfTheBackup() {
    createDocument("visit");
    String first = backup + ".first";
    String time = parseTime(node.runCommand(0, "backup", name, first));
    node.sendUntilDefinite("PUT", database.getPath("_purge_consumers/search"), null);
    String receiptPath = submitOrder(Map.of("patient", "p1"));
    String orderId = waitForReceipt(receiptPath, "saved").path("id").asString();
    node.runCommand(0, "backup", name, backup);
    node.sendUntilDefinite("DELETE", database.getPath("_purge_consumers/search"), null);
    waitForReceipt(receiptPath, "erased");
    assertThat(node.runCommand(0, "restore", backup, "--replace")).doesNotContain(orderId);
    waitForReceipt(receiptPath, "erased");
    // As a standby, the database knows the order only from the backup.
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);
    node.runCommand(0, "restore", first, "--registry", first, "--confirm-registry-time", time);

    assertThat(node.runCommand(0, "restore", backup, "--replace")).contains(orderId);
    waitForReceipt(receiptPath, "erased");
  }

  @Test
  void verifySkipsTheRegistryOfADeletedDatabase() {
    sendRequest("POST", "_purge", Map.of("visit", "*"), 201);
    deleteDatabase();
    node.runCommand(0, "verify");
  }

  @Test
  void restoreFinishesADeletionThatWaitsForLostDisks() throws Exception {
    createDocument("visit");
    String time = parseTime(node.runCommand(0, "backup", name, backup));
    try (TestCluster target =
        TestCluster.startCluster(directory.resolve("target"), ClusterOptions.THREE_SMALL_NODES)) {
      TestNode survivor = target.getNode(0);
      String[] restore = {"restore", backup, "--registry", backup, "--confirm-registry-time", time};
      survivor.runCommand(0, restore);
      survivor.sendUntilDefinite("PUT", "/interrupted?q=1", null);
      byte[] interruptedHeader = waitForBody(survivor, "GET", "/interrupted/_backup", new byte[0]);
      survivor.sendUntilDefinite("PUT", "/interrupted/visit", Map.of());
      survivor.sendUntilDefinite("PUT", "/retained?q=1", null);
      byte[] retainedHeader = waitForBody(survivor, "GET", "/retained/_backup", new byte[0]);
      survivor
          .sendUntilDefinite("POST", "/retained/_purge", Map.of("visit", "*"))
          .expectStatus(201);
      survivor.sendUntilDefinite("DELETE", "/retained", null);
      deleteDatabaseAfterDiskLoss(target);
      survivor.runCommand(
          1,
          "restore",
          backup,
          "--name=Invalid",
          "--registry",
          backup,
          "--confirm-registry-time",
          time);
      survivor.sendRequest("PUT", "/" + name, null).expectStatus(503);

      waitForBody(survivor, "PUT", "/_restores/deletion", interruptedHeader);
      survivor.sendUntilDefinite("PUT", "/interrupted?q=1", null).expectStatus(409);

      survivor.runCommand(0, restore);

      survivor.sendUntilDefinite("GET", database.getPath("visit"), null).expectStatus(200);

      Polling.waitUntil(
          "the accepted loss of the retained registry",
          () -> {
            waitForBody(survivor, "PUT", "/_restores/deletion", retainedHeader);
            return survivor.sendRequest("PUT", "/retained?q=1", null).status();
          },
          status -> status == 409);
    }
  }

  @Test
  void importReportsARevisionOfAPurgedIdAndStoresItsContentWithoutOne() throws IOException {
    sendRequest("POST", "_purge", Map.of("visit", "*"), 201);
    Files.writeString(
        Path.of(backup),
        "{\"_id\":\"visit\",\"_rev\":\"" + CONFLICT_REVISION + "\"}\n{\"_id\":\"visit\"}\n");
    assertThat(node.runCommand(1, "import", name, backup))
        .contains(":1: forbidden", "Imported 1 documents");
  }

  /** Leaves a database that has never seen the re-created ids of its second backup. */
  private void restoreBackupBeforeRecreation() {
    String time = parseTime(node.runCommand(0, "backup", name, backup));
    sendRequest("POST", "_purge", Map.of("visit", "*", "purged", "*", "spared", "*"), 201);
    List.of("visit", "purged", "spared").forEach(this::createDocument);
    node.runCommand(0, "backup", name, backup + ".second");
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);
    node.runCommand(0, "restore", backup, "--registry", backup, "--confirm-registry-time", time);
  }

  /** Leaves an order that matches one of two leaves in the backup, and none in the database. */
  private void deleteMatchingLeafAfterBackup() {
    String revision = createDocument("chart");
    createConflict("chart");
    node.runCommand(0, "backup", name, backup);
    sendRequest("DELETE", "chart?rev=" + revision, null, 200);
    waitForReceipt(submitOrder(Map.of("patient", "p1")), "erased");
    sendRequest("GET", "chart", null, 200);
  }

  /** Repeats a request until it gets status 200, as the commands do after status 503. */
  private static byte[] waitForBody(TestNode target, String method, String path, byte[] body) {
    return Polling.waitUntil(
            "status 200 of " + path,
            () -> sendBinaryRequest(target, method, path, body),
            response -> response.statusCode() == 200)
        .body();
  }

  private void deleteDatabaseAfterDiskLoss(TestCluster target) {
    List<TestNode> lostNodes = target.getNodes().subList(1, 3);
    lostNodes.forEach(TestNode::stopProcess);
    for (TestNode lostNode : lostNodes) {
      lostNode.getFiles().deleteData();
      lostNode.startProcess();
    }
    CompletableFuture<?> secondDeletion =
        CompletableFuture.supplyAsync(
            () ->
                target
                    .getNode(0)
                    .sendUntilDefinite("DELETE", "/interrupted", null)
                    .expectStatus(202));
    target.getNode(0).sendUntilDefinite("DELETE", "/" + name, null).expectStatus(202);
    secondDeletion.join();
  }

  private String createDocument(String id) {
    return sendRequest("PUT", id, Map.of("patient", "p1"), 201).path("rev").asString();
  }

  private void createConflict(String id) {
    sendRequest("PUT", id + "?new_edits=false", Map.of("_rev", CONFLICT_REVISION), 201);
  }

  /** Returns a descendant whose history no longer has {@code revision}. */
  private String stemRevision(String id, String revision) {
    String leaf = revision;
    for (int index = 0; index < 150; index++) {
      leaf = sendRequest("PUT", id + "?rev=" + leaf, Map.of(), 201).path("rev").asString();
    }
    return leaf;
  }
}
