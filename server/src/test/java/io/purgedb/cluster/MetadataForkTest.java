package io.purgedb.cluster;

import static io.purgedb.cluster.SimulatedMetadataGroup.assertUnavailable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.MetadataHistory.Timeline;
import io.purgedb.testing.KnownBugs;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes reboot on former directories, which equals a power loss, and a latest one returns. */
final class MetadataForkTest {
  private static final int[] ALL_NODE_IDS = {0, 1, 2, 3};

  private final SimulatedMetadataGroup group = SimulatedMetadataGroup.startGroup(4);
  private DatabaseInfo database;
  private List<SimulatedFileSystem.Snapshot> formerDisks;

  @BeforeEach
  void createCommonDatabase() {
    database = group.createDatabase(0, "common").databases().get("common");
    formerDisks = createSnapshots();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void divergedNodesKeepTheirDatabasesAndServeNothingUntilOneHistoryRemains(int returningId) {
    List<SimulatedFileSystem.Snapshot> latestDisks = createFork();

    rebootOnDisks(latestDisks, returningId);

    for (int nodeId : ALL_NODE_IDS) {
      MetadataService service = group.services[nodeId];
      assertThat(service.getCurrent().databases().containsKey("latest"))
          .isEqualTo(nodeId == returningId);
      assertUnavailable(() -> group.createDatabase(nodeId, "refused"));
      assertUnavailable(() -> group.scheduler.await(service.readFromQuorum(database)));
    }
    assertThat(group.services[1].listDivergedNodeIds()).containsExactly(returningId);
    assertThat(group.services[1].findLossReason().orElseThrow())
        .contains(
            group.services[1].getCurrent().getHistory().describeState(),
            group.services[returningId].getCurrent().getHistory().describeState());
    assertThat(group.services[returningId].getVoterState())
        .isNotEqualTo(MetadataService.VoterState.VOTING);

    rebootOnDisks(
        latestDisks, IntStream.of(ALL_NODE_IDS).filter(id -> id != returningId).toArray());
    assertAllNodesHave("common", "latest");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void operatorSelectsTheHistoryThatStays(int sourceNodeId) {
    List<SimulatedFileSystem.Snapshot> latestDisks = createFork();
    List<SimulatedFileSystem.Snapshot> forkDisks = createSnapshots();
    rebootOnDisks(latestDisks, 0);
    assertThatThrownBy(() -> group.acceptLoss(2)).hasMessageContaining("--metadata-from");

    assertThat(group.scheduler.await(group.services[2].acceptLoss(sourceNodeId, false))).isTrue();

    String[] expectedNames =
        sourceNodeId == 0
            ? new String[] {"common", "latest"}
            : new String[] {"common", "fork1", "fork2"};
    assertAllNodesHave(expectedNames);
    rebootOnDisks(sourceNodeId == 0 ? forkDisks : latestDisks, 2, 3);
    assertAllNodesHave(expectedNames);
  }

  @Test
  void expectedFailureVotersOnFormerDirectoriesDoNotApplyRevokedRights() {
    String security = "{\"members\":{\"names\":[\"owner\"]}}";
    group.submit(
        0,
        new MetadataCommand.SetDatabaseProperty(
            database.id(), DatabaseInfo.SECURITY_PROPERTY, security));

    rebootOnDisks(formerDisks, ALL_NODE_IDS);

    CompletableFuture<ClusterMetadata> lease = group.services[0].readFromQuorum(database);
    group.scheduler.runUntil(lease::isDone);
    boolean appliesFormerRights =
        !lease.isCompletedExceptionally()
            && !lease.join().getCurrentState(database).properties().containsValue(security);
    KnownBugs.expectFailure("N381", () -> assertThat(appliesFormerRights).isFalse());
  }

  @Test
  void refusalOutlastsARestartWhileTheDivergedNodeIsDown() {
    rebootOnDisks(createFork(), 3);
    group.killNode(3);

    IntStream.of(0, 1, 2).forEach(group::killNode);
    IntStream.of(0, 1, 2).forEach(group::startNode);
    group.scheduler.runFor(Duration.ofSeconds(15));

    assertThat(group.services[1].listDivergedNodeIds()).containsExactly(3);
    assertUnavailable(() -> group.scheduler.await(group.services[1].readFromQuorum(database)));
  }

  @Test
  void declarationOfTheDivergedNodeEndsTheRefusal() {
    rebootOnDisks(createFork(), 0);
    group.killNode(0);

    IntStream.of(1, 2, 3).forEach(id -> group.scheduler.await(group.services[id].declareLost(0)));

    assertThat(group.readLatest(3).databases()).containsOnlyKeys("common", "fork1", "fork2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void groupThatResumedWithoutAChangeNeverUndoesAReturningState(int returningId) {
    group.createDatabase(0, "latest");
    List<SimulatedFileSystem.Snapshot> latestDisks = createSnapshots();
    rebootOnDisks(formerDisks, ALL_NODE_IDS);
    rebootOnDisks(latestDisks, returningId);

    assertThatThrownBy(() -> group.createDatabase(1, "refused"))
        .hasMessageContaining("accept-loss");
    assertThat(group.acceptLoss(2)).isTrue();

    assertAllNodesHave("common", "latest");
  }

  @Test
  void returningLogWithAHigherTermAndNoCommandReplacesNoCommit() {
    for (int electionCount = 0; electionCount < 8; electionCount++) {
      rebootOnDisks(createSnapshots(), ALL_NODE_IDS);
    }
    List<SimulatedFileSystem.Snapshot> latestDisks = createSnapshots();
    rebootOnDisks(formerDisks, ALL_NODE_IDS);
    group.createDatabase(0, "fork");

    rebootOnDisks(latestDisks, 0);
    group.killNode(1);

    assertThat(group.createDatabase(0, "last").databases())
        .containsOnlyKeys("common", "fork", "last");
  }

  @Test
  void indexesOfBothHistoriesShareNoId() {
    long abandonedId = createIndex("abandoned");
    List<SimulatedFileSystem.Snapshot> latestDisks = createSnapshots();
    rebootOnDisks(formerDisks, ALL_NODE_IDS);
    assertThat(createIndex("kept")).isEqualTo(abandonedId);
    rebootOnDisks(latestDisks, 0);

    group.scheduler.await(group.services[0].acceptLoss(1, false));

    IndexDefinition index = group.readLatest(0).getCurrentState(database).indexes().getFirst();
    assertThat(index.fields()).containsExactly("kept");
    assertThat(index.id()).isGreaterThan(abandonedId).isLessThan(createIndex("next"));
  }

  @Test
  void acceptedLossDoesNotAbandonAnotherAcceptanceThatItHasNotSeen() {
    MetadataHistory base = group.readLatest(0).getHistory();
    MetadataHistory first = base.appendTimeline(new Timeline(1, base.version(), 70_000, List.of()));
    MetadataHistory second =
        base.appendTimeline(new Timeline(2, base.version(), 70_001, List.of()));

    assertThat(first.hasDivergedFrom(second)).isTrue();
  }

  @Test
  void historyIsBoundedAndStillIncludesItsOldestAncestor() {
    MetadataHistory oldest = group.readLatest(0).getHistory();
    MetadataHistory history = oldest;
    for (int id = 1; id <= 2 * MetadataHistory.MAX_TIMELINE_COUNT; id++) {
      history =
          history.appendTimeline(
              new Timeline(id, history.version(), history.version() + 1, List.of()));
      assertThat(history.includesState(oldest)).isTrue();
    }

    assertThat(history.timelines()).hasSize(MetadataHistory.MAX_TIMELINE_COUNT);
    assertThat(oldest.includesState(history)).isFalse();
  }

  /** Returns the latest disks, whose version is below that of the running group. */
  private List<SimulatedFileSystem.Snapshot> createFork() {
    group.createDatabase(0, "latest");
    List<SimulatedFileSystem.Snapshot> latestDisks = createSnapshots();
    rebootOnDisks(formerDisks, ALL_NODE_IDS);
    group.createDatabase(0, "fork1");
    group.createDatabase(0, "fork2");
    return latestDisks;
  }

  private void assertAllNodesHave(String... databaseNames) {
    for (int nodeId : ALL_NODE_IDS) {
      assertThat(group.readLatest(nodeId).databases()).containsOnlyKeys(databaseNames);
      assertThat(group.services[nodeId].findLossReason()).isEmpty();
    }
  }

  private long createIndex(String field) {
    IndexDefinition index =
        new IndexDefinition(0, "", "text", IndexDefinition.Type.TEXT, List.of(field));
    MetadataCommand command =
        new MetadataCommand.SetIndexes(database.id(), "_design/d", List.of(index), Long.MAX_VALUE);
    return group.submit(0, command).getCurrentState(database).indexes().getFirst().id();
  }

  private List<SimulatedFileSystem.Snapshot> createSnapshots() {
    group.scheduler.runFor(Duration.ofSeconds(5));
    return Arrays.stream(group.disks).map(SimulatedFileSystem::createSnapshot).toList();
  }

  private void rebootOnDisks(List<SimulatedFileSystem.Snapshot> disks, int... nodeIds) {
    for (int nodeId : nodeIds) {
      group.losePower(nodeId);
      group.disks[nodeId].restore(disks.get(nodeId));
    }
    group.startAllNodes();
    group.scheduler.runFor(Duration.ofSeconds(15));
  }
}
