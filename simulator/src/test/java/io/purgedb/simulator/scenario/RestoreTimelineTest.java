package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.backup.RestoreService;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditRules;
import io.purgedb.model.Leaf;
import io.purgedb.model.Lineage;
import io.purgedb.model.Revision;
import io.purgedb.model.Timelines;
import io.purgedb.model.Verdict;
import io.purgedb.replication.quorum.UnresolvedDocument;
import io.purgedb.replication.quorum.UnresolvedDocument.Cause;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores in a standby cluster, whose purges the backup's cluster does not know. */
class RestoreTimelineTest extends RestoreTestBase {
  private static final byte[] ID = "visit".getBytes(UTF_8);
  private static final long LEGACY_TIMELINE = 1;
  private static final UnresolvedDocument CONFLICT =
      new UnresolvedDocument("visit", Cause.CONFLICT);

  /** A backup of the primary, which has purged and re-created {@code visit} and {@code other}. */
  private RestoreFixture.Backup backup;

  private Revision recreatedRevision;

  @SeededTest
  void purgeAppliesToADocumentThatAnotherClusterRecreated(long seed) {
    startStandby(seed);
    purgeId("visit");

    assertThat(restores.restoreBackup(backup).unresolved()).containsExactly(CONFLICT);

    assertThat(readRevisions("visit")).isEmpty();
    assertThat(readRevisions("other")).hasSize(1);
  }

  @SeededTest
  void purgeInAnOriginalDatabaseAppliesToTheBackupOfAnotherCluster(long seed) {
    startCluster(seed);
    RestoreFixture.Backup empty = restores.takeBackup();
    purgeId("visit");
    RestoreFixture.Backup original = restores.takeBackup();
    restores.eraseDatabase();
    restores.restoreBackup(empty);
    purgeId("visit");
    saveDocument("visit", null, "{}");
    RestoreFixture.Backup foreign = restores.takeBackup();
    restores.eraseDatabase();
    restores.restoreBackup(original);

    assertThat(restores.restoreBackup(foreign).unresolved()).containsExactly(CONFLICT);

    assertThat(readRevisions("visit")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void purgeAndCreationBeforeTheUpgradeOfTwoClustersAreAConflict(int editCount) {
    startCluster(1);
    Edit purge = new Edit.PurgeAll(ID);
    Edit create = new Edit.Update(ID, null, SuppressionFixture.createContent("{}"));
    Document created =
        applyEdit(Document.createAbsent(cluster.getDatabase().computeKey(ID)), create);
    Document edited = created;
    for (int index = 0; index < editCount; index++) {
      edited =
          applyEdit(
              edited,
              new Edit.Update(
                  ID, edited.getWinner().revision(), SuppressionFixture.createContent("{}")));
    }
    RestoreFixture.Backup recreated =
        createLegacyBackup(applyEdit(applyEdit(created, purge), create));
    RestoreFixture.Backup erased = createLegacyBackup(applyEdit(edited, purge));
    for (int index = 0; index < 2; index++) {
      assertThat(restores.restoreBackup(recreated).unresolved()).as("without that purge").isEmpty();
      assertThat(readRevisions("visit")).hasSize(1);
    }
    restores.restoreBackup(createLegacyBackup(applyEdit(created, purge)));
    assertThat(restores.restoreBackup(recreated).unresolved()).as("after its own purge").isEmpty();
    assertThat(readRevisions("visit")).hasSize(1);
    restores.eraseDatabase();
    restores.restoreBackup(erased);

    assertThat(restores.restoreBackup(recreated).unresolved()).containsExactly(CONFLICT);

    assertThat(readRevisions("visit")).isEmpty();
    assertThat(restores.restoreBackup(recreated, "visit").keptIds()).containsExactly("visit");
    assertThat(readRevisions("visit")).hasSize(1);
    purgeId("visit");
    assertThat(restores.restoreBackup(recreated, "visit").keptIds()).isEmpty();
    assertThat(readRevisions("visit")).isEmpty();
  }

  private static Document applyEdit(Document state, Edit edit) {
    return ((Verdict.Admitted) EditRules.evaluate(state, edit, 1000)).mutation().applyTo(state);
  }

  private RestoreFixture.Backup createLegacyBackup(Document state) {
    List<Leaf> leaves = new ArrayList<>(state.leaves());
    leaves.replaceAll(RestoreTimelineTest::convertToLegacyLeaf);
    return new RestoreFixture.Backup(
        cluster.getDatabase(),
        1,
        List.of(),
        List.of(Timelines.toLegacyState(state.withLeaves(leaves))));
  }

  private static Leaf convertToLegacyLeaf(Leaf leaf) {
    Lineage own = leaf.lineage();
    Lineage legacy = new Lineage(LEGACY_TIMELINE, own.fork(), own.samples(), own.legacyFields(), 0);
    return new Leaf(
        leaf.revision(),
        leaf.epoch(),
        leaf.version(),
        leaf.recentHashes(),
        leaf.archive(),
        leaf.content(),
        0,
        legacy,
        List.of(),
        leaf.fallbackStemVersion());
  }

  @SeededTest
  void selectorOrderThatPurgedARestoredTreeIsNoConflictWithItsResentCopy(long seed) {
    startCluster(seed);
    RestoreFixture.Backup empty = restores.takeBackup();
    Revision root = saveDocument("visit", null, "{}");
    RestoreFixture.Backup original = restores.takeBackup();
    restores.restoreBackup(empty);
    saveEdit(new Edit.Replicate(ID, List.of(root), SuppressionFixture.createContent("{}")));
    RestoreFixture.Backup resent = restores.takeBackup();
    restores.restoreBackup(original);
    saveDocument("visit", root, MATCH);
    releaseOrder(saveSelectorOrder());

    assertThat(restores.restoreBackup(resent, "visit").keptIds()).isEmpty();

    assertThat(readRevisions("visit")).isEmpty();
  }

  @SeededTest
  void conflictChangesNothingUntilItIsKept(long seed) {
    startStandby(seed);
    purgeId("visit");
    purgeId("visit");

    long id = loadBackup(backup);

    assertThatThrownBy(() -> restores.finishRestore(id)).hasMessageContaining("LISTING_UNRESOLVED");
    assertThat(readRevisions("other")).isEmpty();
    restores.sendRequest(id, RestoreService::abortRestore);
    RestoreService.UploadResult result = restores.restoreBackup(backup, "visit", "other");
    assertThat(result.keptIds()).containsExactly("visit");
    assertThat(result.unresolved()).isEmpty();
    assertThat(readRevisions("visit")).hasSize(1).doesNotContain(recreatedRevision);
  }

  @SeededTest
  void purgeThatFoundTheDocumentIsNoConflictAndCannotBeUndone(long seed) {
    startStandby(seed);
    restores.restoreBackup(backup);
    purgeId("visit");

    assertThat(restores.restoreBackup(backup, "visit").unresolved()).isEmpty();

    assertThat(readRevisions("visit")).isEmpty();
  }

  @SeededTest
  void documentIsKeptOnlyAfterTheReleaseOfItsOrder(long seed) {
    startStandby(seed);
    String orderId = saveIdOrder("visit");

    assertThat(restores.restoreBackup(backup, "visit").unresolved())
        .containsExactly(new UnresolvedDocument("visit", Cause.STANDING_ORDER));
    assertThat(readRevisions("visit")).isEmpty();

    releaseOrder(orderId);
    restores.restoreBackup(backup, "visit");
    assertThat(readRevisions("visit")).hasSize(1);
  }

  @SeededTest
  void repeatedUploadKeepsADocumentOnce(long seed) {
    startStandby(seed);
    purgeId("visit");
    long id = loadBackup(backup, "visit");

    restores.uploadDocuments(id, backup, "visit");
    restores.finishRestore(id);

    assertThat(readRevisions("visit")).hasSize(1).doesNotContain(recreatedRevision);
  }

  @SeededTest
  void purgeDuringARestoreRemovesALoadedOrKeptDocument(long seed) {
    startStandby(seed);
    purgeId("visit");
    long id = loadBackup(backup, "visit");

    List.of("visit", "other").forEach(this::purgeId);

    assertThat(restores.finishRestore(id)).isEqualTo(new DatabaseState.Serving());
    assertThat(List.of("visit", "other")).flatMap(this::readRevisions).isEmpty();
  }

  private void startStandby(long seed) {
    startCluster(seed);
    RestoreFixture.Backup empty = restores.takeBackup();
    List.of("visit", "other").forEach(this::purgeId);
    recreatedRevision = saveDocument("visit", null, "{}");
    saveDocument("other", null, "{}");
    backup = restores.takeBackup();
    restores.eraseDatabase();
    restores.restoreBackup(empty);
  }
}
