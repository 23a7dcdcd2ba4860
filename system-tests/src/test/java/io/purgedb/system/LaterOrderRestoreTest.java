package io.purgedb.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Restores backups that precede a selector order whose rule alone does not refuse their matches.
 */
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

  @Test
  void releasedOrderStandsAgainAfterARestoreWithoutTheFormerDatabase() {
    String backupTime = parseTime(node.runCommand(0, "backup", name, backup));
    String revision = sendRequest("PUT", "chart", Map.of("patient", 1), 201).path("rev").asString();
    sendRequest("PUT", "chart", Map.of("_rev", revision, "patient", 2), 201);
    String orderPath = submitOrder(Map.of("patient", 1));
    waitForReceipt(orderPath, "erased");
    sendRequest("POST", orderPath + "/release", Map.of(), 200);
    String registry = directory.resolve(name + ".registry").toString();
    String time = parseTime(node.runCommand(0, "export-registry", name, registry));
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
  void repeatedOrderKeepsTheRecordsThatFollowedTheRelease() {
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
    String time = parseTime(node.runCommand(0, "backup", name, laterBackup));
    node.sendUntilDefinite("DELETE", "/" + name + "?erase_registry=true", null);

    assertThat(
            node.runCommand(
                0, "restore", backup, "--registry", laterBackup, "--confirm-registry-time", time))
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
}
