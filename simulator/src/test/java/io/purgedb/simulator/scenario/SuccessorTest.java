package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.NameLookup;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Leaf;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.Revision;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A database that takes the name of another one, after a restore, a reshard or a deletion. */
class SuccessorTest extends RestoreTestBase {
  @BeforeEach
  void startCluster() {
    startCluster(1);
    restores.eraseDatabase();
    cluster.metadata.createDatabase(StandbyFixture.NAME, 2);
    scheduler.runFor(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void predecessorIsClosedBeforeItLosesItsName(boolean isReshard) {

    DatabaseInfo predecessor = cluster.getDatabase();
    List<NameLookup> lookups = new ArrayList<>();
    cluster.metadata.addListener(
        state -> lookups.add(NameLookup.lookUpName(state, predecessor.name())));

    if (isReshard) {
      DatabaseInfo staging =
          fixture.callAnyNode(
              node ->
                  restores.getService(node).getRestores().beginReshard(predecessor, 8, "instance"));
      assertThat(restores.waitForResult(staging.id())).isEqualTo(new DatabaseState.Serving());
    } else {
      restores.restoreBackup(restores.takeBackup());
    }

    lookups.removeIf(lookup -> lookup.database().id() != predecessor.id());
    assertThat(lookups.getLast()).isInstanceOf(NameLookup.Closed.class);
  }

  @Test
  void replacementKeepsTheDevicesThatRegisteredAfterItsBackup() {
    saveDevice("earlier", null, SuppressionFixture.createContent("{}"));
    Revision removed = saveDevice("removed", null, SuppressionFixture.createContent("{}"));
    RestoreFixture.Backup backup = restores.takeBackup();
    saveDevice("later", null, SuppressionFixture.createContent("{}"));
    saveDevice("removed", removed, Content.TOMBSTONE);

    restores.restoreBackup(backup);

    assertThat(Stream.of("earlier", "later", "removed").filter(this::hasDevice))
        .containsExactly("earlier", "later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionKeepsTheDevices(boolean isRestored) {
    RestoreFixture.Backup backup = restores.takeBackup();
    saveDevice("tablet", null, SuppressionFixture.createContent("{}"));

    DatabaseInfo deleted = restores.deleteDatabase();
    if (isRestored) {
      restores.restoreBackup(backup);
    } else {
      restores.recreateDatabase(deleted);
    }

    assertThat(hasDevice("tablet")).isTrue();
  }

  @Test
  void orderWaitsForTheStagingDatabaseOfADeletedPredecessor() {
    saveDocument("record", null, MATCH);
    long stagingId = loadBackup(restores.takeBackup());
    restores.recreateDatabase(restores.deleteDatabase());

    String orderId = saveIdOrder("record");
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(fixture.waitForState(orderId, Receipt.State.SAVED).state())
        .isEqualTo(Receipt.State.SAVED);
    RestoreRules.discardStagingDatabase(
            cluster.metadata, cluster.metadata.getCurrent().getDatabase(stagingId))
        .join();
    assertThat(fixture.waitForState(orderId, Receipt.State.ERASED).state())
        .isEqualTo(Receipt.State.ERASED);
  }

  private Revision saveDevice(String name, Revision parent, Content content) {
    return saveEdit(new Edit.Update(createDeviceId(name), parent, content)).revisions().getFirst();
  }

  private boolean hasDevice(String name) {
    Leaf winner =
        fixture
            .callAnyNode(
                node ->
                    node.getDocuments().read(cluster.getDatabase(), createDeviceId(name), false))
            .getWinner();
    return winner != null && !winner.isDeleted();
  }

  private static byte[] createDeviceId(String name) {
    return HiddenIds.createUnlistedId(RegistryRecords.DEVICE_PREFIX + "0/clinic:" + name);
  }
}
