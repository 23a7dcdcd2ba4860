package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.SuppressionFixture.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.erasure.Receipt;
import io.purgedb.model.Attachment;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import io.purgedb.shard.StateScan;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Content that was superseded before a selector order does not return. */
class SuppressionTest {
  private static final String ID = "visit";
  private static final String SELECTOR = "{\"qzfield\":\"qzvalue\"}";
  private static final Content MATCHING = createContent(SELECTOR);
  private static final Content CORRECTED = createContent("{}");

  private SuppressionFixture fixture;
  private SimulatedCluster cluster;

  @SeededTest
  void editOfARevisionThatWasSupersededBeforeTheOrderIsRefused(long seed) {
    Revision old = startWithSupersededMatch(seed);
    saveReleasedOrder(SELECTOR);

    Revision branch = fixture.pushRevision(ID, MATCHING, old);

    assertThat(fixture.readDocument(ID).leaves()).hasSize(1);
    assertThat(branch).isNull();
    assertThat(fixture.pushRevision(ID, MATCHING, new Revision(2, 0, 7), old)).isNull();
    assertThat(fixture.pushRevision(ID, MATCHING)).as("a revision without history").isNull();
    assertThat(fixture.pushRevision(ID, CORRECTED, old)).isNotNull();
  }

  @SeededTest
  void writesAfterTheOrderAreStoredAndDoNotAdmitOlderBranches(long seed) {
    Revision old = startWithSupersededMatch(seed);
    saveReleasedOrder(SELECTOR);

    Revision leaf = fixture.readDocument(ID).getWinner().revision();
    Revision match = fixture.pushRevision(ID, MATCHING, leaf);
    assertThat(match).as("an edit of a leaf").isNotNull();
    fixture.pushRevision(ID, CORRECTED, match);
    assertThat(fixture.pushRevision(ID, MATCHING, match)).as("a branch of that match").isNotNull();
    assertThat(fixture.pushRevision("new", MATCHING)).as("a new document").isNotNull();
    assertThat(fixture.pushRevision(ID, MATCHING, old)).isNull();
  }

  @SeededTest
  void refusedRevisionStoresNoAttachmentChunk(long seed) {
    Revision old = startWithSupersededMatch(seed);
    saveReleasedOrder(SELECTOR);
    Attachment.Inline data = new Attachment.Inline("qzscan ".repeat(100).getBytes(UTF_8));
    Attachment scan = new Attachment("scan", "a/b", 0, "", false, -1, data);

    assertThat(fixture.pushRevision(ID, MATCHING.withAttachments(List.of(scan)), old)).isNull();

    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText("qzscan"));
  }

  @SeededTest
  void expectedFailureEditOfARevisionThatWasSupersededAfterTheOrderIsStored(long seed) {
    Revision old = startWithSupersededMatch(seed);
    saveReleasedOrder(SELECTOR);
    Revision leaf = fixture.readDocument(ID).getWinner().revision();
    Revision child = fixture.pushRevision(ID, CORRECTED, leaf);
    saveReleasedOrder("{\"qzfield\":\"other\"}");
    fixture.pushRevision(ID, CORRECTED, child);
    fixture.pushRevision("new", CORRECTED);

    List<Revision> branches =
        Arrays.asList(
            fixture.pushRevision(ID, MATCHING, leaf),
            fixture.pushRevision(ID, MATCHING, child),
            fixture.pushRevision("new", MATCHING));

    assertThat(fixture.pushRevision(ID, MATCHING, old)).isNull();
    KnownBugs.expectFailure("K21", () -> assertThat(branches).doesNotContainNull());
  }

  @Test
  void conflictOfAMatchFromAfterTheReleaseIsStored() {
    startWithSupersededMatch(1);
    saveReleasedOrder(SELECTOR);
    Revision leaf = fixture.readDocument(ID).getWinner().revision();
    fixture.pushRevision(ID, MATCHING, leaf);
    fixture.pushRevision("new", MATCHING);

    List<Revision> conflicts =
        Arrays.asList(
            fixture.pushRevision(ID, MATCHING, leaf), fixture.pushRevision("new", MATCHING));

    assertThat(conflicts).doesNotContainNull();
  }

  @SeededTest
  void repeatedOrderRefusesTheRevisionsThatWereSupersededSinceTheFirst(long seed) {
    startCluster(seed);
    saveReleasedOrder(SELECTOR);
    Revision old = fixture.pushRevision(ID, MATCHING);
    fixture.pushRevision(ID, CORRECTED, old);
    saveReleasedOrder(SELECTOR);

    assertThat(fixture.pushRevision(ID, MATCHING, old)).isNull();
  }

  @SeededTest
  void laterChildAdmitsNoBranchOnceTheFirstChildIsStemmedOrPurged(long seed) {
    Revision old = startWithSupersededMatch(seed);
    saveReleasedOrder(SELECTOR);
    Revision leaf = fixture.readDocument(ID).getWinner().revision();
    fixture.pushRevision(ID, CORRECTED, old);
    for (int editCount = 0; editCount < (seed % 4 < 2 ? 0 : 16); editCount++) {
      leaf = fixture.pushRevision(ID, CORRECTED, leaf);
    }
    assertThat(fixture.pushRevision(ID, MATCHING, old)).isNull();

    Edit purge = new Edit.Purge(ID.getBytes(UTF_8), List.of(leaf));
    fixture.callAnyNode(node -> node.getDocuments().edit(cluster.getDatabase(), purge));

    assertThat(fixture.pushRevision(ID, MATCHING, old)).isNull();
  }

  @SeededTest
  void documentFromAfterTheOrderAdmitsABranchAfterAPurgeByRevision(long seed) {
    startCluster(seed);
    saveReleasedOrder(SELECTOR);
    Revision root = fixture.pushRevision(ID, MATCHING);
    Revision child = fixture.pushRevision(ID, CORRECTED, root);
    Edit purge =
        new Edit.Purge(ID.getBytes(UTF_8), List.of(fixture.pushRevision(ID, CORRECTED, root)));
    fixture.callAnyNode(node -> node.getDocuments().edit(cluster.getDatabase(), purge));

    Revision branch = fixture.pushRevision(ID, MATCHING, root);

    assertThat(fixture.readDocument(ID).leaves())
        .map(Leaf::revision)
        .containsExactlyInAnyOrder(child, branch);
  }

  @SeededTest
  void restorePurgesTheMatchesOfAnOlderBackupOfAnotherCluster(long seed) {
    startCluster(seed);
    Revision old = fixture.pushRevision(ID, MATCHING);
    int firstNumber =
        fixture.callBackups(backups -> backups.computeBackupNumber(cluster.getDatabase()));
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    fixture.pushRevision(ID, Content.TOMBSTONE, old);
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    saveReleasedOrder(SELECTOR);

    // The other cluster numbered its backup by the clock, and did not raise this counter.
    fixture.replaceDatabase(firstNumber + 10, backup);

    assertThat(fixture.readDocument(ID).leaves()).isEmpty();
  }

  @SeededTest
  void restorePurgesTheMatchesOfAnOlderBackup(long seed) {
    startCluster(seed);
    Revision old = fixture.pushRevision(ID, MATCHING);
    fixture.pushRevision("retained", createContent("{\"qzfield\":\"other\"}"));
    int backupNumber =
        fixture.callBackups(backups -> backups.computeBackupNumber(cluster.getDatabase()));
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    fixture.pushRevision(ID, Content.TOMBSTONE, old);
    saveReleasedOrder(SELECTOR);

    fixture.replaceDatabase(backupNumber, backup);

    assertThat(fixture.readDocument(ID).leaves()).isEmpty();
    assertThat(fixture.readDocument("retained").leaves()).hasSize(1);
    assertThat(fixture.pushRevision(ID, MATCHING, old)).isNull();
  }

  @SeededTest
  void restoreKeepsTheMatchesOfANewerBackupUntilTheOrderIsRepeated(long seed) {
    startCluster(seed);
    saveReleasedOrder(SELECTOR);
    Revision revision = fixture.pushRevision(ID, MATCHING);
    int backupNumber =
        fixture.callBackups(backups -> backups.computeBackupNumber(cluster.getDatabase()));
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);

    fixture.replaceDatabase(backupNumber, backup);
    assertThat(fixture.readDocument(ID).leaves()).hasSize(1);

    fixture.pushRevision(ID, CORRECTED, revision);
    saveReleasedOrder(SELECTOR);
    fixture.replaceDatabase(backupNumber, backup);
    assertThat(fixture.readDocument(ID).leaves()).isEmpty();
  }

  @SeededTest
  void documentWhoseTombstoneARestoreDiscardedStaysErased(long seed) {
    startCluster(seed);
    saveReleasedOrder("{\"qzfield\":\"earlier\"}");
    int backupNumber =
        fixture.callBackups(backups -> backups.computeBackupNumber(cluster.getDatabase()));
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    Revision old = fixture.pushRevision(ID, MATCHING);
    fixture.pushRevision(ID, Content.TOMBSTONE, old);
    fixture.saveOrder(SELECTOR);
    fixture.replaceDatabase(backupNumber, backup);
    saveReleasedOrder("{\"qzfield\":\"later\"}");

    fixture.pushRevision(ID, MATCHING, old);

    assertThat(fixture.readDocument(ID).leaves()).isEmpty();
    for (String value : List.of("earlier", "later")) {
      assertThat(fixture.pushRevision(value, createContent("{\"qzfield\":\"" + value + "\"}")))
          .isNotNull();
    }
  }

  @SeededTest
  void erasedRevisionDoesNotReturnAsTheChildOfARestoredLeaf(long seed) {
    startCluster(seed);
    Edit.Replicate root = fixture.createExternalEdit(ID, CORRECTED);
    Revision rootRevision = root.path().getFirst();
    fixture.callAnyNode(node -> node.getClientDocuments().edit(cluster.getDatabase(), root));
    int backupNumber =
        fixture.callBackups(backups -> backups.computeBackupNumber(cluster.getDatabase()));
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    Revision match = fixture.pushRevision(ID, MATCHING, rootRevision);
    fixture.pushRevision(ID, CORRECTED, match, rootRevision);
    String orderId = fixture.saveOrder(SELECTOR);
    fixture.waitUntilErased(orderId);
    if (seed % 2 == 0) {
      fixture.replaceDatabase(backupNumber, backup);
    } else {
      fixture.recreateDatabase(fixture.deleteDatabase());
      fixture.callAnyNode(node -> node.getClientDocuments().edit(cluster.getDatabase(), root));
    }

    assertThat(fixture.pushRevision(ID, MATCHING, rootRevision)).isNull();
    assertThat(fixture.pushRevision(ID, CORRECTED, rootRevision)).isNotNull();
    releaseOrder(orderId);
    Edit creation = new Edit.Update("later".getBytes(UTF_8), null, MATCHING);
    Revision laterMatch =
        fixture
            .callAnyNode(node -> node.getDocuments().edit(cluster.getDatabase(), creation))
            .revisions()
            .getFirst();
    assertThat(fixture.pushRevision("later", MATCHING, laterMatch)).isNotNull();
  }

  @SeededTest
  void deletionWithAStoppedCopyRetainsAStandingOrder(long seed) {
    Revision old = startWithSupersededMatch(seed);
    String orderId = fixture.saveOrder(SELECTOR);
    cluster.nodes.get((int) (seed % 3)).crashProcess();

    fixture.recreateDatabase(fixture.deleteDatabase());

    assertThat(fixture.pushRevision(ID, MATCHING, old)).isNull();
    releaseOrder(orderId);
    assertThat(fixture.pushRevision("new", MATCHING)).isNotNull();
  }

  @SeededTest
  void restoredReceiptWithoutItsOrderFails(long seed) {
    startCluster(seed);
    String orderId = "0".repeat(28);
    String receipt =
        """
   {"id":"%s", "reference":"case 18", "kind":"ids", "state":"running", "created_at":"",
    "target_count":2, "matched_count":2, "purged_count":1, "shards":[0], "owed":[]}"""
            .formatted(orderId);
    Edit creation =
        new Edit.Update(
            HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + orderId),
            null,
            createContent(receipt));
    fixture.callAnyNode(node -> node.getDocuments().edit(cluster.getDatabase(), creation));
    fixture.replaceDatabase(0, List.of());

    fixture.callAnyNode(
        node -> fixture.getErasures(node).resumeOrder(cluster.getDatabase(), orderId));
    cluster.scheduler.runFor(Duration.ofSeconds(60));

    Receipt restored =
        fixture.callAnyNode(
            node -> fixture.getErasures(node).readReceipt(cluster.getDatabase(), orderId));
    assertThat(restored.state()).isEqualTo(Receipt.State.FAILED);
    assertThat(restored.purgedCount()).isOne();
    assertThat(restored.error()).contains("Submit the order again");
  }

  @SeededTest
  void selectorWithARangeIsRefusedBeforeAnyPurge(long seed) {
    startCluster(seed);
    fixture.pushRevision(ID, MATCHING);

    assertThatThrownBy(() -> saveReleasedOrder("{\"qzfield\":{\"$gt\":\"a\"}}"))
        .hasMessageContainingAll("a range", "leaves_only");

    cluster.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(fixture.readDocument(ID).leaves()).hasSize(1);
  }

  @Test
  void expectedFailureErasedLeavesOnlyOrderRefusesABranchOfADocumentThatWasNoTarget() {
    Revision old = startWithSupersededMatch(1);
    fixture.waitUntilErased(fixture.saveOrder(SELECTOR, true));

    Revision branch = fixture.pushRevision(ID, MATCHING, old);

    KnownBugs.expectFailure("K7", () -> assertThat(branch).isNull());
  }

  @Test
  void documentFromBeforeTheOrderAdmitsALaterBranchAfterAPurgeByRevision() {
    startCluster(1);
    Revision root = fixture.pushRevision(ID, CORRECTED);
    saveReleasedOrder(SELECTOR);
    fixture.pushRevision(ID, CORRECTED, root);
    Edit purge =
        new Edit.Purge(ID.getBytes(UTF_8), List.of(fixture.pushRevision(ID, CORRECTED, root)));
    fixture.callAnyNode(node -> node.getDocuments().edit(cluster.getDatabase(), purge));

    Revision branch = fixture.pushRevision(ID, MATCHING, root);

    KnownBugs.expectFailure("K21", () -> assertThat(branch).isNotNull());
  }

  @Test
  void documentFromAfterTheOrderIsAdmittedAfterTheRestoreOfAnOlderBackup() {
    startCluster(1);
    int backupNumber =
        fixture.callBackups(backups -> backups.computeBackupNumber(cluster.getDatabase()));
    List<Document> backup = fixture.scanStates(StateScan.Scope.ALL);
    saveReleasedOrder(SELECTOR);
    fixture.replaceDatabase(backupNumber, backup);

    Revision root = fixture.pushRevision(ID, MATCHING);

    assertThat(root).isNotNull();
  }

  private void saveReleasedOrder(String selector) {
    releaseOrder(fixture.saveOrder(selector));
  }

  private void releaseOrder(String orderId) {
    fixture.callAnyNode(
        node -> fixture.getErasures(node).releaseOrder(cluster.getDatabase(), orderId, "admin"));
  }

  private void startCluster(long seed) {
    Scheduler scheduler = new Scheduler(seed);
    cluster =
        new SimulatedCluster(
            scheduler, ClusterConfig.createSingleShard(scheduler.createRandom()), null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    fixture = new SuppressionFixture(cluster);
  }

  /** Returns a matching revision that was deleted or corrected. */
  private Revision startWithSupersededMatch(long seed) {
    startCluster(seed);
    Revision old = fixture.pushRevision(ID, MATCHING);
    fixture.pushRevision(ID, seed % 2 == 0 ? Content.TOMBSTONE : CORRECTED, old);
    return old;
  }
}
