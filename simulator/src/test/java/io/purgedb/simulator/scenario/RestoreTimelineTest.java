package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.coordinator.backup.RestoreService;
import io.purgedb.model.Revision;
import io.purgedb.replication.quorum.UnresolvedDocument;
import io.purgedb.replication.quorum.UnresolvedDocument.Cause;
import java.util.List;

/** Restores in a standby cluster, whose purges the backup's cluster does not know. */
class RestoreTimelineTest extends RestoreTestBase {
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
