package io.purgedb.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.repository.Manifest;
import io.purgedb.repository.ObjectStore;
import io.purgedb.repository.Repository;
import io.purgedb.repository.ShardReader;
import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.transfer.FrameSink;
import io.purgedb.transfer.TransferFrame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The commands of a backup repository against a running cluster. */
@Order(3)
class RepositoryTest extends BackupTestBase {
  private String location;
  private Path keyDirectory;
  private boolean runsOnNodes;

  @BeforeEach
  void selectLocations() {
    location = directory.resolve(name + "-repository").toString();
    keyDirectory = directory.resolve(name + "-keys");
    runsOnNodes = false;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasedPatientLeavesEveryBackupAndEveryCopyOfTheRepository(boolean onNodes) throws Exception {
    runsOnNodes = onNodes;
    database.createDocuments(node, "d", 20);
    putDocument("erased", Map.of("patient", "p1", "text", "PURGED-BODY"));
    putDocument("reassigned", Map.of("patient", "p1", "text", "PURGED-REVISION"));
    putDocument("updated", Map.of("text", "first"));
    putDocument("_local/checkpoint", Map.of("text", "first"));
    sendRequest("PUT", "purged", createAttachment("PURGED-ATTACHMENT"), 201);
    String purgedLeaf = "1-" + "a".repeat(32);
    sendRequest(
        "PUT", "tree?new_edits=false&rev=" + purgedLeaf, createAttachment("PURGED-LEAF"), 201);
    sendRequest(
        "PUT", "tree?new_edits=false&rev=1-" + "b".repeat(32), createAttachment("KEPT"), 201);
    JsonNode expectedTree = sendRequest("GET", "tree?attachments=true", null, 200);
    runCommand(0, "init");
    runCommand(0, "backup", name);
    putDocument("reassigned", Map.of("patient", "p2"));
    putDocument("updated", Map.of("text", "second"));
    putDocument("_local/checkpoint", Map.of("text", "second"));
    assertThat(runCommand(0, "backup", name)).contains("with 3 changes");
    assertThat(decryptRepository())
        .contains("PURGED-BODY", "PURGED-REVISION", "PURGED-ATTACHMENT", "PURGED-LEAF");
    Path copy = Files.createDirectory(Path.of(location + "-copy"));
    for (Path file : listFiles(Path.of(location))) {
      assertThat(new String(Files.readAllBytes(file), UTF_8))
          .doesNotContain("PURGED", "reassigned");
      Files.copy(file, copy.resolve(file.getFileName()));
    }

    String receiptPath = submitOrder(Map.of("patient", "p1"));
    waitForReceipt(receiptPath, "erased");
    sendRequest("POST", "_purge", Map.of("purged", "*", "tree", List.of(purgedLeaf)), 201);
    String time = parseTime(runCommand(0, "backup", name));
    JsonNode listed = sendRequest("GET", receiptPath, null, 200).at("/repositories/0");
    assertThat(listed.path("location").asString()).isEqualTo(location);
    assertThat(listed.path("purged_through").asString()).isEqualTo(time);
    sendRequest("DELETE", "_backup/repository?location=" + location, null, 200);
    assertThat(sendRequest("GET", receiptPath, null, 200).has("repositories")).isFalse();

    assertThat(decryptRepository())
        .contains("KEPT", "first", "second")
        .doesNotContain("PURGED", "erased");
    assertThat(listFiles(keyDirectory))
        .filteredOn(file -> file.toString().contains(".key"))
        .singleElement()
        .asString()
        .endsWith("-3.key");
    // Without the cluster's registry, only the repository knows the purges.
    sendRequest("DELETE", "?erase_registry=true", null, 200);
    assertThat(runCommand(1, "restore", "--backup=1")).contains("--confirm-registry-time " + time);
    runCommand(0, "restore", "--backup=1", "--confirm-registry-time=" + time);
    for (String id : List.of("erased", "purged", "reassigned", "tree?rev=" + purgedLeaf)) {
      sendRequest("GET", id, null, 404);
    }
    assertThat(sendRequest("GET", "tree?attachments=true", null, 200)).isEqualTo(expectedTree);
    assertTexts("first");
    sendRequest("PUT", "new", Map.of("patient", "p1"), 403);
    runCommand(0, "restore", "--backup=2", "--replace");
    assertTexts("second");
    sendRequest("GET", "reassigned", null, 200);
    sendRequest("POST", "_purge", Map.of("tree", "*", "updated", "*", "reassigned", "*"), 201);
    waitUntilIndexed();
    database.assertContent(cluster.getNodes());
    runCommand(0, "backup", name);
    assertThat(decryptRepository()).doesNotContain("KEPT", "updated");
    location = copy.toString();
    assertThat(runCommand(1, "verify")).contains("a later backup has destroyed that key");
  }

  @Test
  void purgesAfterAReshardReachEarlierBackupsWhichStayRestorable() throws Exception {
    List<TestDocument> documents = database.createDocuments(node, "d", 30);
    database.purgeDocuments(node, documents.subList(0, 5));
    putDocument("reassigned", Map.of("patient", "p1", "text", "PURGED-REVISION"));
    String purgedLeaf = "1-" + "a".repeat(32);
    sendRequest(
        "PUT", "tree?new_edits=false&rev=" + purgedLeaf, createAttachment("PURGED-LEAF"), 201);
    sendRequest(
        "PUT", "tree?new_edits=false&rev=1-" + "b".repeat(32), createAttachment("KEPT"), 201);
    JsonNode expectedTree = sendRequest("GET", "tree?attachments=true", null, 200);
    waitForReceipt(submitOrder(Map.of("patient", "p0")), "erased");
    runCommand(0, "init");
    runCommand(0, "backup", name);
    node.runCommand(0, "backup", name, backup);
    putDocument("reassigned", Map.of("patient", "p2"));
    database.purgeDocuments(node, documents.subList(5, 10));

    assertThat(node.runCommand(1, "reshard", name, "--q=6")).contains("powers of two");
    node.runCommand(0, "reshard", name, "--q=8");
    assertThat(sendRequest("GET", "tree?attachments=true", null, 200)).isEqualTo(expectedTree);
    database.purgeDocuments(node, documents.subList(10, 15));
    sendRequest("POST", "_purge", Map.of("tree", List.of(purgedLeaf)), 201);
    waitForReceipt(submitOrder(Map.of("patient", "p1")), "erased");

    // Only the cluster has the new shard count.
    runCommand(0, "restore", "--replace", "--node-url=" + cluster.getNode(1).getUrl());
    assertReshardedDatabase(expectedTree);

    runsOnNodes = true;
    assertThat(decryptRepository()).contains("PURGED-REVISION", "PURGED-LEAF");
    String output = runCommand(0, "backup", name);
    assertThat(output).contains("keys of 12 purged versions");
    assertThat(decryptRepository()).contains("KEPT").doesNotContain("PURGED");
    String registry = backup + ".registry";
    String registryTime = parseTime(node.runCommand(0, "export-registry", name, registry));

    // Only the registry export has it, and then only the repository.
    sendRequest("DELETE", "?erase_registry=true", null, 200);
    node.runCommand(
        0, "restore", backup, "--registry=" + registry, "--confirm-registry-time=" + registryTime);
    assertReshardedDatabase(expectedTree);
    sendRequest("DELETE", "?erase_registry=true", null, 200);
    runCommand(0, "restore", "--backup=1", "--confirm-registry-time=" + parseTime(output));
    assertReshardedDatabase(expectedTree);

    sendRequest("POST", "_purge", Map.of("tree", "*"), 201);
    waitUntilIndexed();
    database.assertContent(cluster.getNodes());
    runCommand(0, "backup", name);
    assertThat(decryptRepository()).doesNotContain("KEPT");
  }

  private void assertReshardedDatabase(JsonNode expectedTree) {
    assertThat(sendRequest("GET", "", null, 200).at("/cluster/q").intValue()).isEqualTo(8);
    assertThat(sendRequest("GET", "_all_docs?startkey=%22d%22", null, 200).path("rows"))
        .hasSize(16);
    assertThat(sendRequest("GET", "tree?attachments=true&conflicts=true", null, 200))
        .isEqualTo(expectedTree);
    for (String patient : List.of("p0", "p1")) {
      sendRequest("PUT", "new", Map.of("patient", patient), 403);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failuresLeaveEarlierBackupsRestorable(boolean onNodes) throws Exception {
    runsOnNodes = onNodes;
    List<TestDocument> documents = database.createDocuments(node, "d", 20);
    String secondKeys = "--key-directory=" + keyDirectory + "-second";
    runCommand(0, "init", secondKeys);
    runCommand(0, "backup", name, secondKeys);
    List<Path> firstFiles = listFiles(Path.of(location));
    assertThat(runCommand(1, "init")).contains("not empty");
    assertThat(runCommand(1, "backup", name)).contains("--confirm-destroyed-keys");

    // The copies that served the first backup are down, and the manifest cannot be written.
    node.killProcess();
    node = cluster.getNode(1);
    try {
      database.updateDocuments(node, documents.subList(0, 5));
      database.purgeAllRevisions(node, documents.subList(5, 10));
      Path obstacle = Files.createDirectories(Path.of(location, "manifest-2.partial"));
      runCommand(1, "backup", name, secondKeys);
      assertThat(runCommand(0, "verify")).contains("1 backups with");
      Files.delete(obstacle);
      runCommand(0, "backup", name, secondKeys);
    } finally {
      cluster.restoreNodes();
      node = cluster.getNode(0);
    }
    runCommand(0, "restore", "--replace");
    waitUntilIndexed();
    database.assertContent(cluster.getNodes());

    List<Path> firstPacks =
        firstFiles.stream().filter(file -> file.toString().contains("/pack-")).toList();
    for (Path pack : firstPacks) {
      Files.write(pack, new byte[(int) Files.size(pack)]);
    }
    assertThat(runCommand(1, "verify")).contains("pack-", "is damaged");
    assertThat(runCommand(1, "restore", "--replace")).contains("is damaged");
    database.assertContent(cluster.getNodes());
    runCommand(0, "backup", name, secondKeys, "--full", "--keep-last=1");
    assertThat(listFiles(Path.of(location))).doesNotContainAnyElementsOf(firstPacks);
    for (Path file : listFiles(keyDirectory)) {
      Files.write(file, new byte[32]);
    }
    assertThat(runCommand(1, "verify")).contains("its key is wrong");
    runCommand(0, "verify", secondKeys);
  }

  @Test
  @EnabledIfEnvironmentVariable(named = SeaweedFsServer.COMMAND_VARIABLE, matches = ".+")
  void bucketHoldsARepository() throws Exception {
    List<TestDocument> documents = database.createDocuments(node, "d", 20);
    try (SeaweedFsServer server = new SeaweedFsServer(directory.resolve("seaweedfs"))) {
      location = "s3:" + server.getBucketUrl() + "/patients";
      runCommand(0, "init");
      runCommand(0, "backup", name);
      database.purgeAllRevisions(node, documents.subList(0, 5));
      String output = runCommand(0, "backup", name, "--on-nodes");
      assertThat(output).contains("keys of 5 purged versions").doesNotContain("unused objects");
      sendRequest("DELETE", "?erase_registry=true", null, 200);

      runCommand(0, "restore", "--backup=1", "--confirm-registry-time=" + parseTime(output));

      waitUntilIndexed();
      database.assertContent(cluster.getNodes());
    }
  }

  @Test
  void partitionMustHaveADocumentAndAClusterWithoutTheDatabase() throws Exception {
    String path = "/" + name + "-clinics";
    node.sendUntilDefinite("PUT", path + "?q=2&partitioned=true", null).expectStatus(201);
    for (String id : List.of("north:a", "south:a", "_design/views")) {
      node.sendUntilDefinite("PUT", path + "/" + id, Map.of()).expectStatus(201);
    }
    runCommand(0, "init");
    String confirmation =
        "--confirm-registry-time=" + parseTime(runCommand(0, "backup", path.substring(1)));

    assertThat(runCommand(1, "restore", "--partition=north", confirmation))
        .contains("another cluster")
        .doesNotContain("--replace");
    node.sendUntilDefinite("DELETE", path + "?erase_registry=true", null).expectStatus(200);
    assertThat(runCommand(1, "restore", "--partition=nort", confirmation))
        .contains("no document in the partition nort");
    node.sendUntilDefinite("GET", path, null).expectStatus(404);
    runCommand(0, "restore", "--partition=north", confirmation, "--on-nodes");

    node.sendUntilDefinite("GET", path + "/north:a", null).expectStatus(200);
    node.sendUntilDefinite("GET", path + "/south:a", null).expectStatus(404);
  }

  @Test
  void erasedSelectorOfAPartitionBlocksOnlyTheRestoreOfThatPartition() throws Exception {
    String path = "/" + name + "-clinics";
    node.sendUntilDefinite("PUT", path + "?q=2&partitioned=true", null).expectStatus(201);
    for (String id : List.of("north:a", "south:a")) {
      node.sendUntilDefinite("PUT", path + "/" + id, Map.of("age", 30)).expectStatus(201);
    }
    runCommand(0, "init");
    runCommand(0, "backup", path.substring(1));
    Object selector = Map.of("age", Map.of("$gt", 90));
    Object order = Map.of("selector", selector, "leaves_only", true, "reference", "case");
    String ordersPath = path + "/_partition/south/_erasures";
    String orderId =
        node.sendUntilDefinite("POST", ordersPath, order).expectStatus(202).path("id").asString();
    Polling.waitUntil(
        "the state erased",
        () -> node.sendUntilDefinite("GET", ordersPath + "/" + orderId, null).expectStatus(200),
        receipt -> receipt.path("state").asString().equals("erased"));
    String confirmation =
        "--confirm-registry-time=" + parseTime(runCommand(0, "backup", path.substring(1)));
    node.sendUntilDefinite("DELETE", path + "?erase_registry=true", null).expectStatus(200);

    assertThat(runCommand(1, "restore", "--backup=1", "--partition=south", confirmation))
        .contains(orderId, "--selector");
    runCommand(0, "restore", "--backup=1", "--partition=north", confirmation);

    node.sendUntilDefinite("GET", path + "/north:a", null).expectStatus(200);
  }

  private String runCommand(int expectedExitCode, String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("repository"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--repository=" + location, "--key-directory=" + keyDirectory));
    if (arguments[0].matches("backup|restore")) {
      command.add("--url=" + node.getUrl());
      command.addAll(runsOnNodes ? List.of("--on-nodes") : List.of());
    }
    Path outputFile = Files.createTempFile(directory, "repository", ".log");
    int exitCode = Launcher.startCommand(outputFile, command).waitFor();
    String output = Launcher.readFile(outputFile);
    assertThat(exitCode).as("%s printed:%n%s", command, output).isEqualTo(expectedExitCode);
    return output;
  }

  /** Returns the ids, the bodies and the start of each chunk that the existing keys decrypt. */
  private String decryptRepository() throws Exception {
    StringBuilder text = new StringBuilder();
    FrameSink sink =
        frame -> {
          for (Document state : frame.listStates()) {
            text.append(new String(state.id(), UTF_8));
            state.leaves().forEach(leaf -> text.append(new String(leaf.content().body(), UTF_8)));
          }
          if (frame instanceof TransferFrame.Chunk(DocumentKey _, byte[] bytes)) {
            text.append(new String(bytes, 0, Math.min(bytes.length, 100), UTF_8));
          }
        };
    try (ObjectStore store = ObjectStore.open(location);
        Repository repository = Repository.open(store, List.of(keyDirectory))) {
      for (Manifest.Shard shard : repository.getManifest().shards()) {
        ShardReader reader =
            new ShardReader(repository.getObjects(), shard.table(), Set.of(), _ -> true, sink);
        reader.readDocuments(null);
        reader.readRegistry();
      }
    }
    return text.toString();
  }

  private void putDocument(String id, Object body) {
    Reply current = node.sendUntilDefinite("GET", database.getPath(id), null);
    String query =
        current.status() == 200 ? "?rev=" + current.expectStatus(200).path("_rev").asString() : "";
    sendRequest("PUT", id + query, body, 201);
  }

  private void assertTexts(String expectedText) {
    for (String id : List.of("updated", "_local/checkpoint")) {
      assertThat(sendRequest("GET", id, null, 200).path("text").asString()).isEqualTo(expectedText);
    }
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.toList();
    }
  }
}
