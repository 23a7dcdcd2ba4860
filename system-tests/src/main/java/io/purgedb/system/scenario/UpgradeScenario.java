package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Launcher;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestDocument;
import io.purgedb.system.harness.TestNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "upgrade",
    description =
        "Upgrades a cluster of an earlier release that has a lagging node and unfinished erasure orders, and restores its backup.")
final class UpgradeScenario extends ClusterScenario {
  private static final int DOCUMENTS_PER_GROUP = 8;
  private static final int LAGGING_NODE_INDEX = 2;
  private static final String PURGED_ID_PREFIX = "purgedid";
  private static final Pattern REGISTRY_TIME = Pattern.compile("--confirm-registry-time (\\S+Z)");

  @Parameters(paramLabel = "OLD_CHECKOUT", description = "A built checkout of the earlier release.")
  private Path oldCheckout = Path.of("");

  /** Every revision, superseded ones included, of the documents that have been purged. */
  private final List<TestDocument> purgedRevisions = new ArrayList<>();

  /** Documents with two revisions each. */
  private record DocumentGroup(List<TestDocument> parents, List<TestDocument> leaves) {}

  @Override
  void prepareStart() {
    assertThat(oldCheckout.resolve("server/target/run/purgedb-server.jar"))
        .as("the jar that `bin/purgedb --version` builds in OLD_CHECKOUT")
        .exists();
    Launcher.selectCheckout(oldCheckout.toAbsolutePath());
  }

  @Override
  Map<String, Object> getSettings() {
    return Map.of("encryption", Map.of());
  }

  @Override
  boolean needsProxies() {
    return false;
  }

  @Override
  void runScenario(TestCluster cluster) {
    TestNode node = cluster.getNode(0);
    TestNode laggingNode = cluster.getNode(LAGGING_NODE_INDEX);
    // An unfinished selector order of a release up to 0.4.0 asks for its repetition.
    boolean hasResumableOrders = !readVersion(node).matches("0\\.[1-4]\\..*");
    TestDatabase database = TestDatabase.createDatabase(cluster);
    String backupFile = cluster.getDirectory().resolve("old.backup").toString();
    String registryFile = cluster.getDirectory().resolve("old.registry").toString();

    DocumentGroup retained = createGroup(node, database, "retained");
    DocumentGroup beforeBackup = createGroup(node, database, PURGED_ID_PREFIX + "-early");
    DocumentGroup afterBackup = createGroup(node, database, PURGED_ID_PREFIX + "-missed");
    DocumentGroup byIds = createGroup(node, database, PURGED_ID_PREFIX + "-listed");
    DocumentGroup bySelector = createGroup(node, database, PURGED_ID_PREFIX + "-selected");
    DocumentGroup afterUpgrade = createGroup(node, database, PURGED_ID_PREFIX + "-late");
    purgeGroup(node, database, beforeBackup);
    new ClusterAdmin(cluster).assertCopiesIdentical();
    String changeToken =
        node.sendUntilDefinite("GET", database.getPath(""), null)
            .expectStatus(200)
            .required("update_seq")
            .stringValue();

    laggingNode.killProcess();
    List<TestDocument> missedWrites =
        new ArrayList<>(database.updateDocuments(node, retained.leaves()));
    missedWrites.addAll(database.createDocuments(node, "created", DOCUMENTS_PER_GROUP));
    UpgradeSample sample = UpgradeSample.createAndBackUp(node);
    node.runCommand(0, "backup", database.getName(), backupFile);
    purgeGroup(node, database, afterBackup);
    List<String> terms = bySelector.leaves().stream().map(TestDocument::term).toList();
    List<String> receiptPaths =
        List.of(
            saveOrder(node, database, byIds, "ids", listIds(byIds.leaves())),
            saveOrder(
                node, database, bySelector, "selector", Map.of("notes", Map.of("$in", terms))));
    node.runCommand(0, "export-registry", database.getName(), registryFile);
    node.stopProcess();
    cluster.getNode(1).killProcess();
    assertThat(laggingNode.getFiles().findFilesContaining(PURGED_ID_PREFIX)).isNotEmpty();
    cluster.getNodes().forEach(stoppedNode -> stoppedNode.getFiles().deleteLegacyMarkers());
    printProgress("Stopped the earlier release, with one lagging node and two unfinished orders");

    Launcher.selectCheckout(Launcher.CURRENT_CHECKOUT);
    laggingNode.startProcess();
    laggingNode.waitUntilListening();
    for (String id : listIds(afterBackup.leaves())) {
      laggingNode.sendRequest("GET", database.getPath(id), null).expectStatus(503);
    }
    cluster.restoreNodes();
    sample.assertUnchanged(laggingNode);
    assertDatabase(cluster, database);
    for (TestNode coordinator : cluster.getNodes()) {
      assertThat(
              coordinator
                  .sendUntilDefinite("GET", database.getPath("_changes?since=" + changeToken), null)
                  .expectStatus(200)
                  .findValuesAsString("id"))
          .as("the changes since a token of the earlier release, through %s", coordinator)
          .containsAll(listIds(missedWrites));
    }
    waitForReceiptState(node, receiptPaths.getFirst(), "erased");
    waitForReceiptState(node, receiptPaths.getLast(), hasResumableOrders ? "erased" : "failed");
    purgeGroup(node, database, afterUpgrade);
    waitUntilIdsErased(cluster, database);
    printProgress("Upgraded: both orders have ended, and no file holds a purged id");

    node.runCommand(0, "restore", sample.backupFile(), "--replace");
    sample.assertUnchanged(node);
    node.runCommand(0, "restore", backupFile, "--replace");
    assertDatabase(cluster, database);
    printProgress("Restored the earlier release's backups over the upgraded databases");

    node.sendUntilDefinite("DELETE", "/" + database.getName() + "?erase_registry=true", null)
        .expectStatus(200);
    restoreWithRegistry(node, backupFile, registryFile);
    // The registry export predates these purges, so the operator must repeat them.
    purgeGroup(node, database, afterUpgrade);
    assertDatabase(cluster, database);
    waitUntilIdsErased(cluster, database);
    printProgress(
        "Deleted the database, and restored it with the earlier release's registry export");
  }

  private static String readVersion(TestNode node) {
    return node.sendUntilDefinite("GET", "/", null)
        .expectStatus(200)
        .requiredAt("/vendor/version")
        .stringValue();
  }

  private static DocumentGroup createGroup(TestNode node, TestDatabase database, String idPrefix) {
    List<TestDocument> parents = database.createDocuments(node, idPrefix, DOCUMENTS_PER_GROUP);
    return new DocumentGroup(parents, database.updateDocuments(node, parents));
  }

  private static List<String> listIds(List<TestDocument> documents) {
    return documents.stream().map(TestDocument::id).toList();
  }

  /** Purges half of {@code group} by revision, and the other half with {@code "*"}. */
  private void purgeGroup(TestNode node, TestDatabase database, DocumentGroup group) {
    int halfCount = DOCUMENTS_PER_GROUP / 2;
    database.purgeDocuments(node, group.leaves().subList(0, halfCount));
    database.purgeAllRevisions(node, group.leaves().subList(halfCount, DOCUMENTS_PER_GROUP));
    recordPurgedRevisions(group);
  }

  /** Submits an order for {@code group}, and returns the path of its receipt once it is saved. */
  private String saveOrder(
      TestNode node, TestDatabase database, DocumentGroup group, String memberName, Object value) {
    String orderId =
        node.sendUntilDefinite(
                "POST",
                database.getPath("_erasures"),
                Map.of(memberName, value, "reference", "upgrade"))
            .expectStatus(202)
            .required("id")
            .stringValue();
    String receiptPath = database.getPath("_erasures/" + orderId);
    waitForReceiptState(node, receiptPath, "saved");
    database.recordErasure(group.leaves());
    recordPurgedRevisions(group);
    return receiptPath;
  }

  private void recordPurgedRevisions(DocumentGroup group) {
    purgedRevisions.addAll(group.parents());
    purgedRevisions.addAll(group.leaves());
  }

  private static void waitForReceiptState(TestNode node, String receiptPath, String expectedState) {
    Polling.waitUntil(
        "the state " + expectedState + " of " + receiptPath,
        () -> node.sendUntilDefinite("GET", receiptPath, null).expectStatus(200),
        receipt -> receipt.required("state").stringValue().equals(expectedState));
  }

  private static void restoreWithRegistry(TestNode node, String backupFile, String registryFile) {
    String registryOption = "--registry=" + registryFile;
    String refusal = node.runCommand(1, "restore", backupFile, registryOption);
    Matcher matcher = REGISTRY_TIME.matcher(refusal);
    assertThat(matcher.find()).as("a registry time in: %s", refusal).isTrue();
    node.runCommand(
        0, "restore", backupFile, registryOption, "--confirm-registry-time=" + matcher.group(1));
  }

  /** Checks the content through every node, the refusal of purged revisions, and all copies. */
  private void assertDatabase(TestCluster cluster, TestDatabase database) {
    database.assertContent(cluster.getNodes());
    for (TestNode node : cluster.getNodes()) {
      for (TestDocument revision : purgedRevisions) {
        node.sendUntilDefinite(
                "PUT", database.getPath(revision.id() + "?new_edits=false"), revision.toJson())
            .expectStatus(403);
      }
    }
    new ClusterAdmin(cluster).assertCopiesIdentical();
  }

  private static void waitUntilIdsErased(TestCluster cluster, TestDatabase database) {
    database.compactCopies(cluster.getNode(0));
    for (TestNode node : cluster.getNodes()) {
      assertThat(node.getFiles().findFilesContaining("retained")).as("a live id").isNotEmpty();
      Polling.waitUntil(
          "the erasure of the purged ids on " + node,
          () -> node.getFiles().findFilesContaining(PURGED_ID_PREFIX),
          List::isEmpty);
    }
  }
}
