package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * Restores backups that precede a selector order whose rule alone does not refuse their matches.
 */
@Order(3)
class LaterOrderRestoreTest extends BackupTestBase {
  @Test
  void backupBeforeAnErasedSelectorNeedsThatSelectorOrAConfirmation() throws IOException {
    Map<Object, Object> match = new HashMap<>((Map<?, ?>) createAttachment("scan"));
    match.put("age", 95);
    String revision = sendRequest("PUT", "corrected", match, 201).path("rev").asString();
    sendRequest("PUT", "other", Map.of("age", 30), 201);
    node.runCommand(0, "backup", name, backup);
    sendRequest("PUT", "corrected", Map.of("_rev", revision, "age", 59), 201);
    Object order =
        Map.of(
            "selector",
            Map.of("age", Map.of("$gt", 90)),
            "leaves_only",
            true,
            "reference",
            "case 18");
    String orderId = sendRequest("POST", "_erasures", order, 202).path("id").asString();
    waitForReceipt("_erasures/" + orderId, "erased");
    Path selector = Files.writeString(directory.resolve("selector.json"), "{\"age\":{\"$gt\":91}}");

    assertThat(node.runCommand(1, "restore", backup, "--replace")).contains(orderId, "--selector");
    assertThat(node.runCommand(1, "restore", backup, "--replace", "--selector=" + selector))
        .contains("is the selector of no");
    assertThat(sendRequest("GET", "corrected", null, 200).path("age").asInt()).isEqualTo(59);

    Files.writeString(selector, "{\"age\":{\"$gt\":90}}");
    node.runCommand(0, "restore", backup, "--replace", "--selector=" + selector);
    sendRequest("GET", "corrected", null, 404);
    sendRequest("GET", "other", null, 200);

    node.runCommand(0, "restore", backup, "--replace", "--confirm-erased-selectors");
    assertThat(sendRequest("GET", "corrected", null, 200).path("age").asInt()).isEqualTo(95);
  }

  @Test
  void selectorOfAHeldOrderOmitsItsMatchesAndKeepsTheRetainedOnes() throws IOException {
    String revision =
        sendRequest("PUT", "corrected", Map.of("age", 95), 201).path("rev").asString();
    sendRequest("PUT", "retained", Map.of("age", 96), 201);
    sendRequest("PUT", "_legal_holds/case", Map.of("ids", List.of("retained")), 201);
    node.runCommand(0, "backup", name, backup);
    sendRequest("PUT", "corrected", Map.of("_rev", revision, "age", 59), 201);
    Object order =
        Map.of(
            "selector",
            Map.of("age", Map.of("$gt", 90)),
            "leaves_only",
            true,
            "reference",
            "case 18");
    waitForReceipt(
        "_erasures/" + sendRequest("POST", "_erasures", order, 202).path("id").asString(), "held");
    String registry = directory.resolve(name + ".registry").toString();
    String time = parseTime(node.runCommand(0, "export-registry", name, registry));
    sendRequest("DELETE", "_legal_holds/case", null, 200);
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);
    Path selector = Files.writeString(directory.resolve("held.json"), "{\"age\":{\"$gt\":90}}");

    node.runCommand(
        0,
        "restore",
        backup,
        "--registry",
        registry,
        "--confirm-registry-time",
        time,
        "--selector=" + selector);

    sendRequest("GET", "corrected", null, 404);
    sendRequest("GET", "retained", null, 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void selectorOfAnErasedOrderOmitsAnEarlierMatchOfAFormerlyRetainedTarget(boolean isStillHeld)
      throws IOException {
    if (isStillHeld) {
      sendRequest("PUT", "other", Map.of("age", 97), 201);
      sendRequest("PUT", "_legal_holds/other", Map.of("ids", List.of("other")), 201);
    }
    String emptyBackup = backup + ".empty";
    node.runCommand(0, "backup", name, emptyBackup);
    sendRequest("PUT", "retained", Map.of("age", 95), 201);
    node.runCommand(0, "backup", name, backup);
    node.runCommand(0, "restore", emptyBackup, "--replace");
    sendRequest("PUT", "retained", Map.of("age", 96), 201);
    sendRequest("PUT", "_legal_holds/case", Map.of("ids", List.of("retained")), 201);
    Object selector = Map.of("age", Map.of("$gt", 90));
    Object order =
        Map.of("selector", selector, "leaves_only", true, "standing", false, "reference", "case");
    String path = "_erasures/" + sendRequest("POST", "_erasures", order, 202).path("id").asString();
    waitForReceipt(path, "held");
    sendRequest("DELETE", "_legal_holds/case", null, 200);
    waitForReceipt(path, isStillHeld ? "held" : "erased");

    node.runCommand(
        0,
        "restore",
        backup,
        "--replace",
        "--keep=" + Files.writeString(directory.resolve("keep"), "retained\n"),
        "--selector=" + Files.writeString(directory.resolve("age.json"), "{\"age\":{\"$gt\":90}}"));

    sendRequest("GET", "retained", null, 404);
    sendRequest("GET", "other", null, isStillHeld ? 200 : 404);
  }

  @Test
  void releasedOrderStandsAgainAfterARestoreWithoutTheFormerDatabase() throws IOException {
    String backupTime = parseTime(node.runCommand(0, "backup", name, backup));
    String revision = sendRequest("PUT", "chart", Map.of("patient", 1), 201).path("rev").asString();
    sendRequest("PUT", "chart", Map.of("_rev", revision, "patient", 2), 201);
    String orderPath = submitOrder(Map.of("patient", 1));
    waitForReceipt(orderPath, "erased");
    sendRequest("POST", orderPath + "/release", Map.of(), 200);
    String registry = directory.resolve(name + ".registry").toString();
    String time = exportRegistryAsVersion5(registry);
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);

    node.runCommand(
        0, "restore", backup, "--registry", backup, "--confirm-registry-time", backupTime);

    String output =
        node.runCommand(
            0,
            "restore",
            backup,
            "--replace",
            "--registry",
            registry,
            "--confirm-registry-time",
            time);

    sendRequest("PUT", "early?new_edits=false", Map.of("_rev", revision, "patient", 1), 403);
    List<JsonNode> repetitions =
        sendRequest("GET", "_erasures", null, 200)
            .path("erasures")
            .valueStream()
            .filter(receipt -> receipt.path("reference").asString().startsWith("restore of"))
            .toList();
    assertThat(repetitions).hasSize(1);
    String repetitionId = repetitions.getFirst().path("id").asString();
    assertThat(output).contains("stands again as " + repetitionId);
    waitForReceipt("_erasures/" + repetitionId, "erased");
    sendRequest("PUT", "chart?new_edits=false", Map.of("_rev", revision, "patient", 1), 403);
    sendRequest("POST", "_erasures/" + repetitionId + "/release", Map.of(), 200);
    sendRequest("PUT", "readmission?new_edits=false", Map.of("_rev", revision, "patient", 1), 201);
    assertThat(repetitions.getFirst().path("standing_scope").asString())
        .isEqualTo("replicated_matches");
  }

  @Test
  void repeatedOrderKeepsTheRecordsThatFollowedTheRelease() throws IOException {
    node.runCommand(0, "backup", name, backup);
    sendRequest("PUT", "chart", Map.of("patient", 1), 201);
    sendRequest("PUT", "_legal_holds/case", Map.of("ids", List.of("chart")), 201);
    String orderPath = submitOrder(Map.of("patient", 1));
    waitForReceipt(orderPath, "held");
    sendRequest("DELETE", "_legal_holds/case", null, 200);
    waitForReceipt(orderPath, "erased");
    sendRequest("POST", orderPath + "/release?confirm=true", Map.of(), 200);
    Map<String, Object> record = Map.of("patient", 1, "visit", 2);
    sendRequest("PUT", "chart", record, 201);
    sendRequest("PUT", "visit", record, 201);
    JsonNode history = sendRequest("GET", "chart?revs=true", null, 200).path("_revisions");
    String laterBackup = directory.resolve(name + ".later").toString();
    node.runCommand(0, "backup", name, laterBackup);
    String registry = directory.resolve(name + ".registry").toString();
    String time = exportRegistryAsVersion5(registry);
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);

    assertThat(
            node.runCommand(
                0, "restore", backup, "--registry", registry, "--confirm-registry-time", time))
        .contains("stands again");
    Object leaf = Map.of("start", history.path("start"), "ids", history.path("ids"), "doc", record);
    JsonNode diff = sendRequest("POST", "_purge_diff", Map.of("chart", List.of(leaf)), 200);
    int writeStatus = node.sendUntilDefinite("PUT", database.getPath("new"), record).status();
    node.runCommand(0, "restore", laterBackup, "--replace");
    int readStatus = node.sendUntilDefinite("GET", database.getPath("visit"), null).status();

    assertThat(List.of(diff.path("chart").path("purged").size(), writeStatus, readStatus))
        .as("the device's purged leaves, and the statuses of a new record and a restored one")
        .containsExactly(0, 201, 200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"export-registry", "backup", "repository"})
  void restoreWithoutTheFormerDatabaseRefusesOnlyTheSupersededMatches(String source)
      throws Exception {
    boolean usesRepository = source.equals("repository");
    Map<String, Object> released = Map.of("patient", 1);
    Map<String, Object> standing = Map.of("patient", 3);
    String rootRevision = putRevision("corrected", null, Map.of("patient", 2));
    String unchangedRevision =
        putRevision("unchanged", putRevision("unchanged", null, Map.of()), Map.of("patient", 2));
    if (usesRepository) {
      runRepositoryCommand("init");
      runRepositoryCommand("backup", name);
    } else {
      node.runCommand(0, "backup", name, backup);
    }
    String matchRevision = putRevision("corrected", rootRevision, released);
    putRevision("corrected", matchRevision, Map.of("patient", 2));
    String createdRevision = putRevision("created", null, released);
    putRevision("created", createdRevision, Map.of("patient", 2));
    String deletedRevision = putRevision("deleted", null, standing);
    sendRequest("DELETE", "deleted?rev=" + deletedRevision, null, 200);
    String releasedPath = submitOrder(released);
    String standingPath = submitOrder(standing);
    waitForReceipt(releasedPath, "erased");
    waitForReceipt(standingPath, "erased");
    sendRequest("POST", releasedPath + "/release", Map.of(), 200);
    String visitRoot = putRevision("visit", null, released);
    String visitRevision = putRevision("visit", visitRoot, released);
    String registry = directory.resolve(name + ".registry").toString();
    String time =
        parseTime(
            usesRepository
                ? runRepositoryCommand("backup", name)
                : node.runCommand(0, source, name, registry));
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);

    String output =
        usesRepository
            ? runRepositoryCommand("restore", "--backup=1", "--confirm-registry-time=" + time)
            : node.runCommand(
                0, "restore", backup, "--registry", registry, "--confirm-registry-time", time);

    sendRequest("POST", standingPath + "/release", Map.of(), 200);
    String deviceHash = "d".repeat(32);
    assertThat(
            List.of(
                pushRevision("corrected", released, matchRevision, rootRevision),
                pushRevision("created", released, createdRevision),
                pushRevision("deleted", standing, deletedRevision),
                pushRevision("visit", released, visitRevision, visitRoot),
                pushRevision("offline", released, "1-" + deviceHash),
                pushRevision("unchanged", released, "3-" + deviceHash, unchangedRevision)))
        .as("the statuses of three superseded matches and three later records")
        .containsExactly(403, 403, 403, 201, 201, 201);
    assertThat(output).doesNotContain("stands again");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderThatPrecededTheBackupRefusesNoLaterRecord(boolean hasLaterOrder) {
    Map<String, Object> record = Map.of("patient", 1);
    String orderPath = submitOrder(record);
    waitForReceipt(orderPath, "erased");
    sendRequest("POST", orderPath + "/release", Map.of(), 200);
    node.runCommand(0, "backup", name, backup);
    String rootRevision = putRevision("visit", null, record);
    putRevision("visit", rootRevision, record);
    if (hasLaterOrder) {
      waitForReceipt(submitOrder(Map.of("patient", 2)), "erased");
    }
    String registry = directory.resolve(name + ".registry").toString();
    String time = parseTime(node.runCommand(0, "export-registry", name, registry));
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);

    node.runCommand(0, "restore", backup, "--registry", registry, "--confirm-registry-time", time);

    assertThat(pushRevision("visit", record, rootRevision)).isEqualTo(201);
  }

  @Test
  void purgeDiffReportsAMissingHeldTargetAsRefusedUntilItsPurge() {
    node.runCommand(0, "backup", name, backup);
    Map<String, Object> record = Map.of("patient", 1);
    String revision = putRevision("chart", null, record);
    sendRequest("PUT", "_legal_holds/case", Map.of("selector", record), 201);
    String path = submitOrder(record);
    waitForReceipt(path, "held");
    String registry = directory.resolve(name + ".registry").toString();
    String time = parseTime(node.runCommand(0, "export-registry", name, registry));
    sendRequest("DELETE", "_legal_holds/case", null, 200);
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);
    node.runCommand(0, "restore", backup, "--registry", registry, "--confirm-registry-time", time);
    Object leaf = Map.of("start", 1, "ids", List.of(revision.substring(2)), "doc", record);
    Object request = Map.of("chart", List.of(leaf));

    JsonNode retained = sendRequest("POST", "_purge_diff", request, 200).path("chart");
    sendRequest("DELETE", "_legal_holds/case", null, 200);
    waitForReceipt(path, "erased");
    JsonNode erased = sendRequest("POST", "_purge_diff", request, 200).path("chart");

    assertThat(retained.path("purged")).isEmpty();
    assertThat(retained.path("refused")).map(JsonNode::asString).containsExactly(revision);
    assertThat(erased.path("purged")).map(JsonNode::asString).containsExactly(revision);
  }

  @Test
  void orderRetainsATargetWhoseRestoredRevisionPrecedesItsHold() {
    Map<String, Object> record = Map.of("patient", 1);
    String rootRevision = putRevision("chart", null, Map.of());
    node.runCommand(0, "backup", name, backup);
    String heldRevision = putRevision("chart", rootRevision, record);
    sendRequest("PUT", "_legal_holds/case", Map.of("selector", record), 201);
    Object order = Map.of("ids", List.of("chart"), "standing", false, "reference", "case");
    String path = "_erasures/" + sendRequest("POST", "_erasures", order, 202).path("id").asString();
    waitForReceipt(path, "held");
    String laterBackup = backup + ".later";
    node.runCommand(0, "backup", name, laterBackup);
    String registry = directory.resolve(name + ".registry").toString();
    String time = parseTime(node.runCommand(0, "export-registry", name, registry));
    sendRequest("DELETE", "_legal_holds/case", null, 200);
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);

    node.runCommand(0, "restore", backup, "--registry", registry, "--confirm-registry-time", time);
    // The release of any hold waits for an attempt of the order to purge its retained targets.
    sendRequest("PUT", "_legal_holds/other", Map.of("ids", List.of("other")), 201);
    sendRequest("DELETE", "_legal_holds/other", null, 200);

    assertThat(pushRevision("chart", record, heldRevision, rootRevision)).isEqualTo(403);
    node.runCommand(0, "restore", laterBackup, "--replace");
    assertThat(sendRequest("GET", "chart", null, 200).path("_rev").asString())
        .isEqualTo(heldRevision);
    sendRequest("DELETE", "_legal_holds/case", null, 200);
    waitForReceipt(path, "erased");
    sendRequest("GET", "chart", null, 404);
  }

  /** Returns the time of an export whose format version says that it has no leaf markers. */
  private String exportRegistryAsVersion5(String registry) throws IOException {
    String time = parseTime(node.runCommand(0, "export-registry", name, registry));
    byte[] bytes = Files.readAllBytes(Path.of(registry));
    int versionOffset = 11;
    bytes[versionOffset] = 5;
    Files.write(Path.of(registry), bytes);
    return time;
  }

  private String putRevision(String id, @Nullable String parent, Map<String, Object> body) {
    return sendRequest("PUT", parent == null ? id : id + "?rev=" + parent, body, 201)
        .path("rev")
        .asString();
  }

  /** Returns the status of a replicated write. {@code path} starts with the newest revision. */
  private int pushRevision(String id, Map<String, Object> body, String... path) {
    Map<String, Object> document = new HashMap<>(body);
    document.put("_rev", path[0]);
    document.put(
        "_revisions",
        Map.of(
            "start", Integer.parseInt(path[0].substring(0, path[0].indexOf('-'))),
            "ids", Stream.of(path).map(each -> each.substring(each.indexOf('-') + 1)).toList()));
    return node.sendUntilDefinite("PUT", database.getPath(id + "?new_edits=false"), document)
        .status();
  }

  private String runRepositoryCommand(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("repository"));
    command.addAll(List.of(arguments));
    command.add("--repository=" + directory.resolve(name + "-repository"));
    command.add("--key-directory=" + directory.resolve(name + "-keys"));
    if (!arguments[0].equals("init")) {
      return node.runCommand(0, command.toArray(String[]::new));
    }
    Path outputFile = Files.createTempFile(directory, "repository", ".log");
    assertThat(Launcher.startCommand(outputFile, command).waitFor()).isZero();
    return Launcher.readFile(outputFile);
  }
}
