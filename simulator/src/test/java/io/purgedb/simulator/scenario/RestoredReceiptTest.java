package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RepositoryProperties;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Document;
import io.purgedb.model.Leaf;
import io.purgedb.model.Mutation;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restores files whose receipts differ from those of the replaced database. */
final class RestoredReceiptTest extends RestoreTestBase {
  @Test
  void backupWithHigherVersionsUndoesNoReleaseOfAReceipt() {
    startCluster(1);
    String orderId = saveIdOrder("a");
    RestoreFixture.Backup backup = restores.takeBackup();
    fixture.waitForState(orderId, Receipt.State.ERASED);
    releaseOrder(orderId);

    restores.restoreBackup(
        new RestoreFixture.Backup(
            backup.source(),
            backup.number(),
            backup.rules(),
            backup.states().stream().map(RestoredReceiptTest::divergeReceipt).toList()));

    Receipt receipt = fixture.waitForState(orderId, Receipt.State.SAVED);
    assertThat(receipt.standing()).isFalse();
    assertThat(receipt.state()).isEqualTo(Receipt.State.ERASED);
  }

  /** Returns a receipt as another cluster has it after many updates that change no value. */
  private static Document divergeReceipt(Document state) {
    Document next = state;
    for (int count = 0; count < 200 && RegistryRecords.isReceipt(state); count++) {
      Leaf leaf = next.getWinner();
      Revision child = new Revision(leaf.revision().generation() + 1, 1, count);
      next =
          new Mutation.AddLeaf(state.id(), List.of(child, leaf.revision()), 0, leaf.content(), 1)
              .applyTo(next);
    }
    return next;
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void repositoryTimePrecedesOnlyAnOrderThatTheFileAdds(boolean addsOrder, boolean isDeleted) {
    startCluster(1);
    RestoreFixture.Backup earlier = restores.takeBackup();
    Receipt receipt = fixture.waitForState(saveIdOrder("a"), Receipt.State.ERASED);
    RestoreFixture.Backup later = restores.takeBackup();
    restores.eraseDatabase();
    restores.restoreBackup(addsOrder ? earlier : later);
    registerRepositoryAfter(receipt);
    if (isDeleted) {
      restores.deleteDatabase();
    }

    restores.restoreBackup(later);

    assertThat(isRepositoryTimeBefore(receipt)).isEqualTo(addsOrder);
  }

  @Test
  void loweredRepositoryTimeOutlastsADeletionAndTheRestoreOfAnEarlierFile() {
    startCluster(1);
    RestoreFixture.Backup earlier = restores.takeBackup();
    Receipt receipt = fixture.waitForState(saveIdOrder("a"), Receipt.State.ERASED);
    RestoreFixture.Backup later = restores.takeBackup();
    restores.eraseDatabase();
    restores.restoreBackup(earlier);
    registerRepositoryAfter(receipt);
    RestoreFixture.Backup registered = restores.takeBackup();
    restores.restoreBackup(later);
    assertThat(isRepositoryTimeBefore(receipt)).isTrue();

    restores.deleteDatabase();
    restores.restoreBackup(registered);

    assertThat(isRepositoryTimeBefore(receipt)).isTrue();
  }

  private void registerRepositoryAfter(Receipt receipt) {
    Instant backupTime = Instant.parse(receipt.erasedAt()).plus(Duration.ofHours(1));
    cluster
        .metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                cluster.getDatabase().id(),
                RepositoryProperties.formatName("/backups", null),
                Long.toString(backupTime.getEpochSecond())))
        .join();
  }

  private boolean isRepositoryTimeBefore(Receipt receipt) {
    return Instant.parse(
            RepositoryProperties.listRepositories(cluster.getDatabase()).getFirst().purgedThrough())
        .isBefore(Instant.parse(receipt.savedAt()));
  }
}
