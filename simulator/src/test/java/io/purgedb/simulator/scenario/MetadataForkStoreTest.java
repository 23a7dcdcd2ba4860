package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.getCopy;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataHistory;
import io.purgedb.cluster.MetadataHistory.Timeline;
import io.purgedb.simulator.history.KnownRevision;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A store that gets metadata of another history than the one that it has applied. */
class MetadataForkStoreTest {
  private static final long ACCEPTED_VERSION = 70_000;

  private Scenario scenario;
  private KnownRevision revision;
  private ClusterMetadata applied;

  @SeededTest
  void storeErasesNothingForADivergedHistory(long seed) {
    saveDocumentAndStopFirstNode(seed);
    List<Throwable> haltCauses = new ArrayList<>();

    scenario.first.metadata.rollBack(createFork(1, 2, new TreeMap<>()));
    scenario.first.start();
    scenario.first.getProcess().setHaltHandler(haltCauses::add);
    scenario.runForSeconds(15);

    assertThat(haltCauses).first().asString().contains(applied.getHistory().describeState());
    assertThat(Scenario.hasMarker(scenario.first, revision)).isTrue();
  }

  @SeededTest
  void databaseOfAnAbandonedHistoryIsErasedAlthoughAnotherHasItsId(long seed) {
    saveDocumentAndStopFirstNode(seed);

    startFirstNode(createFork(1, ACCEPTED_VERSION, applied.databases()));

    assertThat(Scenario.hasMarker(scenario.first, revision)).isFalse();
  }

  @SeededTest
  void databaseFromBeforeTheForkKeepsItsCopy(long seed) {
    saveDocumentAndStopFirstNode(seed);

    startFirstNode(createFork(applied.version() - 1, ACCEPTED_VERSION, applied.databases()));

    assertThat(Scenario.hasMarker(scenario.first, revision)).isTrue();
    assertThat(getCopy(scenario.first).status().hasLostState()).isFalse();
  }

  @SeededTest
  void copyThatAnAbandonedHistoryDeletedHasLostState(long seed) {
    saveDocumentAndStopFirstNode(seed);
    startFirstNode(createFork(applied.version(), applied.version() + 1, new TreeMap<>()));
    scenario.first.crashProcess();

    startFirstNode(createFork(applied.version(), ACCEPTED_VERSION, applied.databases()));

    assertThat(getCopy(scenario.first).status().hasLostState()).isTrue();
  }

  private void saveDocumentAndStopFirstNode(long seed) {
    scenario = new Scenario(seed);
    revision = scenario.saveUpdate(scenario.first, null);
    scenario.runForSeconds(2);
    applied = scenario.first.metadata.getCurrent();
    scenario.first.restoreDisk(scenario.first.disk.createSnapshot());
    scenario.network.isolate(scenario.first.id);
  }

  private void startFirstNode(ClusterMetadata state) {
    scenario.first.metadata.rollBack(state);
    scenario.first.start();
    scenario.runForSeconds(15);
  }

  private ClusterMetadata createFork(
      long baseVersion, long firstVersion, Map<String, DatabaseInfo> databases) {
    return new ClusterMetadata(
        Math.max(firstVersion, applied.version() + 1),
        applied.clusterId(),
        0,
        applied.nodes(),
        List.of(),
        databases,
        applied.properties(),
        List.of(
            MetadataHistory.INITIAL_TIMELINES.getFirst(),
            new Timeline(firstVersion, baseVersion, firstVersion, List.of())),
        Map.of());
  }
}
