package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.harness.ThreeNodeTestBase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Erasure orders and the purge feed through HTTP, the command line and the example consumer. Each
 * test has markers of its own, because the nodes keep the databases of the other tests.
 */
class ErasureApiTest extends ThreeNodeTestBase {
  private static final int BULK_SIZE = 5_000;

  @TempDir private Path directory;

  @Test
  void largeOrderIsErasedOnlyAfterTheStoppedNodeHasReturned() throws IOException {
    database = TestDatabase.createDatabase(cluster.getEndpoints(), 2);
    // The id index omits common prefixes, and the text index folds case.
    List<String> markers = List.of("-qzlargeid", "QZLARGEBODY", "qzlargebody");
    List<String> ids = saveDocuments(100_000, "-qzlargeid", "QZLARGEBODY");
    // Each shard then exceeds the 60,000 documents at which the text index flushes its terms.
    int retainedCount = saveDocuments(30_000, "-retained", "healthy").size();
    TestNode stoppedNode = cluster.getNode(2);
    for (TestNode node : cluster.getNodes()) {
      Polling.waitUntil(
          "the markers on " + node, () -> findMarkers(node, markers), markers::equals);
    }
    stoppedNode.killProcess();

    Path idFile = Files.write(directory.resolve("ids.txt"), ids);
    assertThat(runErase(idFile, "--dry-run")).contains("100000 of 100000 ids exist");
    assertThat(runErase(idFile, "--reference=case 17", "--until-saved"))
        .contains("[" + "#".repeat(30) + "] 100000/100000 saved");
    String orderId = readJson("_erasures").requiredAt("/erasures/0/id").stringValue();
    JsonNode receipt =
        waitForReceipt(
            orderId, current -> listTasks(current).equals(Set.of("await_consumer", "respond")));
    assertThat(receipt.required("state").stringValue()).isEqualTo("saved");
    assertThat(
            receipt
                .required("owed")
                .valueStream()
                .filter(each -> each.required("task").stringValue().equals("respond"))
                .map(each -> each.required("node").intValue()))
        .containsExactly(2);
    assertThat(findMarkers(cluster.getNode(0), markers)).containsExactly("-qzlargeid");
    assertThat(findMarkers(stoppedNode, markers)).isEqualTo(markers);

    cluster.restoreNodes();
    receipt = waitUntilErased(orderId, markers);
    assertThat(receipt.required("matched_count").intValue()).isEqualTo(100_000);
    assertThat(receipt.required("reference").stringValue()).isEqualTo("case 17");
    assertThat(readJson("_design/search/_nouveau/text?q=*:*").required("total_hits").intValue())
        .isEqualTo(retainedCount);
  }

  @Test
  void selectorOrderSurvivesItsCoordinatorAndLeavesNoSelector() {
    List<String> markers = List.of("-qzselectedid", "QZSELECTEDBODY", "QZSELECTOR", "QZATTACHED");
    saveDocuments(9_999, "-qzselectedid", "QZSELECTEDBODY");
    String data = Base64.getEncoder().encodeToString("QZATTACHED".repeat(50_000).getBytes(UTF_8));
    Object attachments =
        Map.of("scan", Map.of("content_type", "application/octet-stream", "data", data));
    sendRequest(
            "PUT",
            "attached-qzselectedid",
            Map.of("notes", "QZSELECTEDBODY", "_attachments", attachments))
        .expectStatus(201);
    for (TestNode node : cluster.getNodes()) {
      Polling.waitUntil(
          "the attachment on " + node,
          () -> findMarkers(node, markers),
          found -> found.contains("QZATTACHED"));
    }
    database.createDocuments(cluster.getNode(0), "retained", 3);
    Map<String, Object> selector =
        Map.of("notes", Map.of("$in", List.of("QZSELECTEDBODY", "QZSELECTOR")));
    JsonNode dryRun =
        sendRequest("POST", "_erasures?dry_run=true", Map.of("selector", selector))
            .expectStatus(200);
    assertThat(dryRun.required("matched_count").intValue()).isEqualTo(10_000);
    assertThat(readJson("_erasures").required("erasures")).isEmpty();

    TestNode coordinator = cluster.getNode(2);
    String orderId =
        coordinator
            .sendRequest(
                "POST",
                database.getPath("_erasures"),
                Map.of("selector", selector, "max_matches", 10_000, "reference", "case 18"))
            .expectStatus(202)
            .required("id")
            .stringValue();
    coordinator.killProcess();
    JsonNode receipt =
        waitForReceipt(orderId, current -> current.required("state").stringValue().equals("saved"));
    assertThat(receipt.required("purged_count").intValue()).isEqualTo(10_000);
    assertThat(findMarkers(cluster.getNode(0), markers)).contains("-qzselectedid");
    assertThat(readJson("_local_docs").required("rows")).isEmpty();
    assertThat(readJson("_local_docs?descending=true").required("rows")).isEmpty();

    cluster.restoreNodes();
    waitUntilErased(orderId, markers);
    database.assertContent(cluster.getNodes());
  }

  @Test
  void exampleConsumerBlocksAnOrderUntilItRunsAndReseedsAfterExpiry() throws IOException {
    List<String> ids = saveDocuments(20, "-qzmirroredid", "QZMIRROREDBODY");
    Path mirrorFile = directory.resolve("mirror.json");
    assertThat(runExample(mirrorFile)).contains("Registered", "21 documents");
    assertThat(readJson("_purge_consumers").required("consumers").toString())
        .isEqualTo("[\"mirror\"]");
    sendRequest("PUT", "_purge_consumers/mirror", Map.of()).expectStatus(412);

    String orderId =
        sendRequest("POST", "_erasures", Map.of("ids", ids.subList(0, 10), "reference", "case 19"))
            .expectStatus(202)
            .required("id")
            .stringValue();
    waitForReceipt(
        orderId,
        receipt ->
            receipt.required("owed").size() == 3
                && receipt
                    .findValuesAsString("consumer")
                    .equals(Collections.nCopies(3, "external/mirror")));
    assertThat(runExample(mirrorFile)).doesNotContain("Registered").contains("11 documents");
    waitForReceipt(
        orderId,
        receipt ->
            runExample(mirrorFile).contains("11 documents")
                && receipt.required("state").stringValue().equals("erased"));

    cluster
        .getNode(0)
        .sendUntilDefinite(
            "POST", "/_cluster/checkpoints/expire?consumer=external/mirror", Map.of())
        .expectStatus(200);
    assertThat(runErase(Files.write(directory.resolve("ids.txt"), ids), "--reference=case 20"))
        .contains("20/20 erased", "\"matched_count\":10", "\"unconfirmed_consumers\":[\"mirror\"]");
    assertThat(runExample(mirrorFile)).contains("Registered", "1 documents");
    assertThat(Files.readString(mirrorFile))
        .contains("_design/search")
        .doesNotContain("qzmirroredid");
    assertThat(readJson("_erasures").findValuesAsString("reference"))
        .containsExactly("case 20", "case 19");
    assertThat(readJson("_purge_consumers").has("detached_consumers")).isFalse();
    sendRequest("DELETE", "_purge_consumers/mirror", null).expectStatus(200);
    assertThat(readJson("_purge_consumers").path("detached_consumers")).hasToString("[\"mirror\"]");
    sendRequest("DELETE", "_purge_consumers/mirror?destroyed=true", null).expectStatus(200);
    assertThat(readJson("_purge_consumers")).hasToString("{\"consumers\":[]}");
  }

  @Test
  void invalidOrdersAreRefusedAndPurgeNothing() {
    database.saveDocument(cluster.getNode(0), "a");
    List<String> ids = List.of("a");
    for (Object body :
        List.of(
            Map.of("ids", ids),
            Map.of("reference", "r"),
            Map.of("reference", "r", "ids", List.of()),
            Map.of("reference", "r", "ids", List.of("a", 1)),
            Map.of("reference", "r", "ids", List.of("a", "")),
            Map.of("reference", "r", "ids", ids, "selector", Map.of("b", 1)),
            Map.of("reference", "r", "ids", ids, "dryrun", true),
            Map.of("reference", "r", "ids", ids, "dry_run", "true"),
            Map.of("reference", "r", "selector", Map.of()),
            Map.of("reference", "r", "selector", Map.of("b", Map.of("$unknown", 1))))) {
      assertThat(sendRequest("POST", "_erasures", body).status())
          .as("status for %s", body)
          .isEqualTo(400);
    }
    sendRequest("POST", "_erasures?dryrun=true", Map.of("reference", "r", "ids", ids))
        .expectStatus(400);
    sendRequest("GET", "_erasures/" + "0".repeat(28), null).expectStatus(404);
    sendRequest("PUT", "_purge_consumers/Upper", Map.of()).expectStatus(400);
    assertThat(readJson("_erasures").required("erasures")).isEmpty();
    database.assertContent(cluster.getNodes());
  }

  private List<String> saveDocuments(int count, String idSuffix, String notes) {
    List<String> ids = IntStream.range(0, count).mapToObj(index -> index + idSuffix).toList();
    for (int start = 0; start < count; start += BULK_SIZE) {
      List<?> documents =
          ids.stream()
              .skip(start)
              .limit(BULK_SIZE)
              .map(id -> Map.of("_id", id, "notes", notes))
              .toList();
      sendRequest("POST", "_bulk_docs", Map.of("docs", documents)).expectStatus(201);
    }
    database.compactCopies(cluster.getNode(0));
    return ids;
  }

  private Reply sendRequest(String method, String pathSuffix, Object body) {
    return cluster.getNode(0).sendUntilDefinite(method, database.getPath(pathSuffix), body);
  }

  private JsonNode readJson(String pathSuffix) {
    return sendRequest("GET", pathSuffix, null).expectStatus(200);
  }

  private JsonNode waitForReceipt(String orderId, Predicate<JsonNode> condition) {
    return Polling.waitUntil("the receipt", () -> readJson("_erasures/" + orderId), condition);
  }

  /** Searches the files once, as soon as the receipt says erased. */
  private JsonNode waitUntilErased(String orderId, List<String> markers) {
    JsonNode receipt =
        waitForReceipt(
            orderId, current -> current.required("state").stringValue().equals("erased"));
    for (TestNode node : cluster.getNodes().reversed()) {
      assertThat(findMarkers(node, markers)).as("markers on %s", node).isEmpty();
    }
    return receipt;
  }

  private static Set<String> listTasks(JsonNode receipt) {
    return Set.copyOf(receipt.findValuesAsString("task"));
  }

  private static List<String> findMarkers(TestNode node, List<String> markers) {
    Collection<String> contents = node.getFiles().readAllFiles().values();
    return markers.stream()
        .filter(marker -> contents.stream().anyMatch(content -> content.contains(marker)))
        .toList();
  }

  private String runErase(Path idFile, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "erase",
                "--url=" + cluster.getNode(0).getUrl(),
                database.getName(),
                idFile.toString()));
    arguments.addAll(List.of(options));
    return readOutput(logFile -> Launcher.startCommand(logFile, arguments));
  }

  private String runExample(Path mirrorFile) {
    Path script = Path.of(System.getProperty("purgedb.home"), "examples", "purge-consumer.mjs");
    String databaseUrl = cluster.getNode(1).getUrl() + "/" + database.getName();
    return readOutput(
        logFile ->
            Launcher.startProgram(
                logFile,
                List.of("node", script.toString(), databaseUrl, "mirror", mirrorFile.toString())));
  }

  private String readOutput(Function<Path, Process> launcher) {
    Path logFile = directory.resolve(UUID.randomUUID() + ".log");
    Process process = launcher.apply(logFile);
    Polling.waitUntil("the exit of the process", process::isAlive, isAlive -> !isAlive);
    String output = Launcher.readFile(logFile);
    assertThat(process.exitValue()).as("exit status, with output %s", output).isZero();
    return output;
  }
}
