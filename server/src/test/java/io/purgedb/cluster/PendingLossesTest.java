package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of removals, returns and confirmations. The voters are the nodes 0 to 4. */
final class PendingLossesTest {
  private static final int NODE_COUNT = 12;
  private static final int STEP_COUNT = 12;

  private final Set<Integer> isolatedIds = new TreeSet<>();
  private SimulatedMetadataGroup group;
  private DatabaseInfo database;

  /** The holders of two shards without voters. */
  private List<Integer> holderIds;

  private List<Integer> otherHolderIds;

  @Test
  void returnOfOneNodeDoesNotEndTheLeaseOfTheOther() {
    startGroup(1);
    isolateNodes(holderIds);
    requestRemoval(holderIds.subList(0, 2));
    reconnectNode(holderIds.getFirst());

    requestRemoval(holderIds.subList(2, 3));

    assertThat(getState().listDepartedNodeIds()).containsExactly(holderIds.get(1));
    assertThat(PendingLosses.listNodeIds(getState())).containsExactly(holderIds.get(2));
  }

  @Test
  void removalOfTheLastHolderIsRefusedWhileAnotherIsPending() {
    startGroup(1);
    holderIds.forEach(group::killNode);
    holderIds.subList(0, 2).forEach(nodeId -> requestRemoval(List.of(nodeId)));

    assertThatThrownBy(() -> requestRemoval(holderIds.subList(2, 3)))
        .hasMessageContaining("every copy");

    assertThat(getState().getNode(holderIds.getLast()).isActive()).isTrue();
  }

  @Test
  void waitIncludesADatabaseOfWhichOnlyOneHolderIsLost() {
    startGroup(1);
    List<Integer> lostIds = holderIds.subList(0, 2);
    DatabaseInfo other =
        group.submit(0, new MetadataCommand.CreateDatabase("other", 1)).databases().get("other");
    isolateNodes(lostIds);
    requestRemoval(lostIds);
    DatabaseInfo moved =
        other.withPlacement(
            List.of(List.of(0, 1, lostIds.getFirst())), List.of(0), new TreeMap<>());

    assertThat(
            PendingLosses.listQuorums(
                getState().withDatabases(Map.of("db", database, "other", moved))))
        .isEqualTo(Map.of("db", Set.copyOf(lostIds), "other", Set.of(lostIds.getFirst())));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void noLostPairHasALeaseAndEveryPendingLossCanComplete(long seed) {
    startGroup(seed);
    RandomGenerator random = group.scheduler.createRandom();
    isolateNodes(holderIds);
    if (random.nextBoolean()) {
      isolateNodes(otherHolderIds);
    }
    int longWaitIndex = random.nextInt(2 * STEP_COUNT);

    for (int stepIndex = 0; stepIndex < STEP_COUNT && !isolatedIds.isEmpty(); stepIndex++) {
      List<Integer> absentIds = new ArrayList<>(isolatedIds);
      int nodeId = absentIds.get(random.nextInt(absentIds.size()));
      int otherId = absentIds.get(random.nextInt(absentIds.size()));
      switch (random.nextInt(10)) {
        case 0 -> confirmStop();
        case 1, 2 -> reconnectNode(nodeId);
        case 3, 4, 5 -> tryRemoval(Stream.of(nodeId, otherId).distinct().toList());
        default -> tryRemoval(List.of(nodeId));
      }
      group.scheduler.runFor(
          stepIndex == longWaitIndex
              ? MetadataService.MEMBERSHIP_TIMEOUT.plusSeconds(30)
              : Duration.ofSeconds(random.nextInt(6)));
      assertNoLostPairHasLease();
    }

    confirmStop();
    assertThat(PendingLosses.listNodeIds(getState())).isEmpty();
  }

  /** The members may serve a shard once two of its holders have departed. */
  private void assertNoLostPairHasLease() {
    ClusterMetadata state = getState();
    List<Integer> servingIds =
        state.listDepartedNodeIds().stream().filter(this::canTakeLease).toList();
    assertThat(servingIds).noneMatch(nodeId -> PendingLosses.hasLeaseEnded(state, nodeId));
    assertThat(database.placement())
        .allMatch(ids -> ids.stream().filter(servingIds::contains).count() < 2);
  }

  private boolean canTakeLease(int nodeId) {
    return group.isRunning(nodeId) && awaitSuccess(group.services[nodeId].readFromQuorum(database));
  }

  private void startGroup(long seed) {
    group = new SimulatedMetadataGroup(seed, NODE_COUNT);
    group.startAllNodes();
    database = group.createDatabase(0, "db").databases().get("db");
    List<List<Integer>> nonVoterSets =
        database.placement().stream()
            .map(ids -> ids.stream().sorted().toList())
            .filter(ids -> ids.getFirst() > 4)
            .distinct()
            .toList();
    holderIds = nonVoterSets.getFirst();
    otherHolderIds = nonVoterSets.getLast();
    group.scheduler.runFor(Duration.ofSeconds(5));
  }

  private void isolateNodes(List<Integer> nodeIds) {
    isolatedIds.addAll(nodeIds);
    applyPartition();
  }

  private void reconnectNode(int nodeId) {
    isolatedIds.remove(nodeId);
    applyPartition();
    if (!group.isRunning(nodeId)) {
      group.startNode(nodeId);
    }
    group.scheduler.runFor(Duration.ofSeconds(10));
  }

  private void applyPartition() {
    group.network.heal();
    IntStream.range(0, NODE_COUNT)
        .filter(otherId -> !isolatedIds.contains(otherId))
        .forEach(otherId -> isolatedIds.forEach(nodeId -> group.network.block(nodeId, otherId)));
  }

  /** Stops the nodes that {@code accept-loss --confirm-stopped} probes, and confirms that. */
  private void confirmStop() {
    ClusterMetadata state = getState();
    PendingLosses.listQuorums(state).values().stream()
        .flatMap(Set::stream)
        .distinct()
        .filter(group::isRunning)
        .forEach(group::killNode);
    awaitSuccess(PendingLosses.completeLosses(group.services[0], state));
  }

  private void requestRemoval(List<Integer> nodeIds) {
    group.scheduler.await(startRemoval(nodeIds));
  }

  private void tryRemoval(List<Integer> nodeIds) {
    awaitSuccess(startRemoval(nodeIds));
  }

  private CompletableFuture<?> startRemoval(List<Integer> nodeIds) {
    return PendingLosses.changeNodes(
        group.services[0], new MetadataCommand.ChangeNodes(List.of(), nodeIds, true));
  }

  /** Returns false if {@code request} is refused. */
  private boolean awaitSuccess(CompletableFuture<?> request) {
    try {
      group.scheduler.await(request);
      return true;
    } catch (DatabaseException _) {
      return false;
    }
  }

  private ClusterMetadata getState() {
    return group.readLatest(0);
  }
}
