package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.backup.RestoreService;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.ServerUuid;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.cluster.migration.LegacyLifecycles;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores and deletions whose clients and owners fail. */
class RestoreJobTest extends RestoreTestBase {
  private static final DatabaseState SERVING = new DatabaseState.Serving();

  private RestoreFixture.Backup backup;
  private Revision retainedRevision;

  static Stream<Arguments> listCrashPoints() {
    return Stream.of(
            "RECEIVING_REGISTRY",
            "MERGING_REGISTRY",
            "RECEIVING_DOCUMENTS",
            "FREEZING",
            "COMPLETING",
            "Published")
        .flatMap(
            stateName -> LongStream.range(0, 4).mapToObj(seed -> Arguments.of(stateName, seed)));
  }

  @ParameterizedTest
  @MethodSource("listCrashPoints")
  void restoreSurvivesACrashOfItsOwner(String stateName, long seed) {
    prepareBackup(seed);
    SimulatedNode owner = cluster.nodes.getFirst();
    MetadataCommand.BeginRestore command = restores.createBeginCommand(backup, false);
    long id =
        scheduler
            .await(
                owner.call(
                    () ->
                        restores
                            .getService(owner)
                            .getRestores()
                            .beginRestore(command, 0, Map.of())))
            .id();
    AtomicBoolean hasCrashed = restartInState(owner, id, stateName, seed * 2);

    restores.uploadRegistry(id, backup);
    restores.uploadDocuments(id, backup);
    purgeId("purged during");

    assertThat(restores.finishRestore(id)).isEqualTo(SERVING);
    assertThat(hasCrashed).isTrue();
    assertThat(List.of("purged before", "purged during", "later"))
        .flatMap(this::readRevisions)
        .isEmpty();
    assertThat(readRevisions("retained")).containsExactly(retainedRevision);
    ClusterMetadata state = cluster.metadata.getCurrent();
    assertThat(ServerUuid.computeUuid(state)).isNotEqualTo(state.clusterId());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 5, 10, 20, 50, 100, 200})
  void deletionSurvivesTheLossOfItsOwner(int delayMillis) {
    prepareBackup(delayMillis);
    saveSelectorOrder();
    DatabaseInfo database = cluster.getDatabase();
    DatabaseInfo deleting =
        cluster
            .metadata
            .submit(new MetadataCommand.BeginDeletion(database.name()))
            .join()
            .getDatabase(database.id());
    SimulatedNode owner = cluster.nodes.getFirst();
    owner.execute(() -> restores.getService(owner).finishDeletion(deleting));
    scheduler.runFor(Duration.ofMillis(delayMillis));

    owner.crashProcess();
    restores.waitUntil(() -> cluster.metadata.getCurrent().findDatabase(database.id()).isEmpty());

    restores.restoreBackup(backup);
    assertThat(readRevisions("purged before")).isEmpty();
    assertRefused("new", MATCH);
  }

  @SeededTest
  void restoreFailsAndEndsItsFreezeIfANodeStaysDown(long seed) {
    prepareBackup(seed);
    long id = loadBackup(backup);
    cluster.nodes.getLast().crashProcess();

    assertThat(restores.finishRestore(id))
        .isEqualTo(
            new DatabaseState.RestoreFailed("The command needs every node, but node 2 is down."));

    assertThat(readRevisions("later")).hasSize(1);
    assertThat(pushRevision("new", "{}")).isNotNull();
  }

  @SeededTest
  void freezeWaitsForNodesThatCanStillSaveAPurge(long seed) {
    prepareBackup(seed);
    long id = loadBackup(backup);
    List<SimulatedNode> staleNodes = cluster.nodes.subList(1, 3);
    staleNodes.forEach(node -> node.metadata.setConnected(false));
    restores.sendRequest(id, RestoreService::finishUpload);
    scheduler.runFor(Duration.ofSeconds(20));

    assertThat(restores.getState(id)).asString().contains("FREEZING");
    staleNodes.forEach(node -> node.metadata.setConnected(true));
    assertThat(restores.waitForResult(id)).isEqualTo(SERVING);
  }

  @SeededTest
  void publicationWithAnUnknownOutcomeWaitsForEveryMember(long seed) {
    startCluster(seed);
    long id = cluster.metadata.beginRestore(cluster.getDatabase(), RestorePhase.COMPLETING).id();
    scheduler.runFor(Duration.ofSeconds(1));
    SimulatedNode staleNode = cluster.nodes.getLast();
    staleNode.metadata.setConnected(false);
    cluster.metadata.submit(new MetadataCommand.FinishRestore(id)).join();

    restores.startServices();
    scheduler.runFor(Duration.ofSeconds(60));

    assertThat(restores.getState(id)).isEqualTo(new DatabaseState.Published());
    staleNode.metadata.setConnected(true);
    assertThat(restores.waitForResult(id)).isEqualTo(SERVING);
  }

  @SeededTest
  void purgeDuringARestoreThatMakesARevisionAmbiguousFailsIt(long seed) {
    prepareBackup(seed);
    long id = loadBackup(backup);
    pushRevision("retained", "{}");
    Revision leaf = retainedRevision;
    for (int count = 0; count < 150; count++) {
      leaf = saveDocument("retained", leaf, "{}");
    }

    saveEdit(new Edit.Purge("retained".getBytes(UTF_8), List.of(leaf)));

    assertThat(restores.finishRestore(id)).asString().contains("ambiguous");
    assertThat(readRevisions("later")).hasSize(1);
  }

  @SeededTest
  void restoreIsDiscardedOnlyOnceItsClientIsSilent(long seed) {
    prepareBackup(seed);
    long id = loadBackup(backup);

    for (int count = 0; count < 2; count++) {
      scheduler.runFor(Duration.ofMinutes(4));
      restores.uploadDocuments(id, backup);
    }
    scheduler.runFor(Duration.ofSeconds(330));

    assertThat(cluster.metadata.getCurrent().findDatabase(id)).isEmpty();
    assertThat(readRevisions("later")).hasSize(1);
  }

  @Test
  void unfinishedRestoreOfAnEarlierReleaseIsDiscarded() {
    prepareBackup(1);
    DatabaseInfo database = cluster.getDatabase();
    cluster
        .metadata
        .submit(
            new MetadataCommand.BeginRestore(
                database.name(),
                3,
                database.hashKey(),
                1,
                Map.of(),
                true,
                "",
                LegacyLifecycles.ORPHANED_STATE))
        .join();

    restores.waitUntil(() -> cluster.metadata.getCurrent().databases().size() == 1);

    assertThat(cluster.getDatabase().id()).isEqualTo(database.id());
    assertThat(pushRevision("new", "{}")).isNotNull();
  }

  @Test
  void requestsOutsideTheirPhaseAreRefused() {
    prepareBackup(1);
    long id = restores.beginRestore(backup, false);

    assertThatThrownBy(() -> restores.uploadDocuments(id, backup))
        .hasMessageContaining("_REGISTRY");
    assertThatThrownBy(() -> restores.finishRestore(id)).hasMessageContaining("_REGISTRY");
    assertThat(cluster.metadata.submit(new MetadataCommand.FinishRestore(id)))
        .isCompletedExceptionally();
    restores.uploadRegistry(id, backup);
    assertThatThrownBy(() -> restores.uploadRegistry(id, backup)).hasMessageContaining("phase");
  }

  @SeededTest
  void readThatResolvedTheNameBeforeARestoreContinuesOnTheReplacement(long seed) {
    prepareBackup(seed);

    restores.restoreBackup(backup);

    Document document =
        fixture.callAnyNode(
            node -> node.getDocuments().read(backup.source(), "retained".getBytes(UTF_8), false));
    assertThat(document.getWinner().revision()).isEqualTo(retainedRevision);
  }

  /**
   * Restarts {@code node} once, {@code delayMillis} after the database {@code id} enters a state.
   */
  private AtomicBoolean restartInState(
      SimulatedNode node, long id, String stateName, long delayMillis) {
    AtomicBoolean isScheduled = new AtomicBoolean();
    cluster.metadata.addListener(
        state -> {
          if (state.getDatabase(id).getState().toString().contains(stateName)
              && !isScheduled.getAndSet(true)) {
            // The owner cannot store its next state before the crash.
            node.metadata.setRefusesCommands(true);
            scheduler.schedule(
                TimeUnit.MILLISECONDS.toNanos(delayMillis),
                () -> {
                  node.crashProcess();
                  node.metadata.setRefusesCommands(false);
                  node.start();
                });
          }
        });
    return isScheduled;
  }

  private void prepareBackup(long seed) {
    startCluster(seed);
    retainedRevision = pushRevision("retained", "{}");
    List.of("purged before", "purged during").forEach(id -> pushRevision(id, "{}"));
    backup = restores.takeBackup();
    purgeId("purged before");
    pushRevision("later", "{}");
  }
}
