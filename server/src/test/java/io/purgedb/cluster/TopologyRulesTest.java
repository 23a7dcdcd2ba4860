package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.netty.buffer.Unpooled;
import io.purgedb.cluster.MetadataCommand.AdvanceMoves;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataCommand.ConfirmErasure;
import io.purgedb.cluster.raft.Codecs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TopologyRulesTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private InMemoryMetadataService service;
  private int zoneCount;

  @ParameterizedTest
  @CsvSource({"3,4,0", "3,6,0", "3,6,3", "4,5,0", "12,15,3", "12,13,0", "60,63,3"})
  void growthMovesOnlyTheCopiesThatTheNewNodesReceive(int oldCount, int newCount, int zones) {
    createCluster(oldCount, zones);
    changeNodes(IntStream.range(oldCount, newCount).boxed().toList(), List.of(), false);

    int moveCount = finishMoves();

    assertThat(moveCount)
        .isEqualTo(IntStream.range(oldCount, newCount).map(this::countCopies).sum());
    assertThat(IntStream.range(0, newCount).map(this::countCopies).boxed())
        .allMatch(count -> count == 384 / newCount || count == Math.ceilDiv(384, newCount));
  }

  @ParameterizedTest
  @CsvSource({"4,0,50", "6,3,50", "6,3,0", "12,3,25", "12,4,75", "60,3,50"})
  void nodeKeepsItsShareOfLargeSmallAndLaterDatabasesAndRegainsItsCopies(
      int nodeCount, int zones, int percent) {
    createCluster(nodeCount, zones);
    IntStream.range(0, 100).forEach(index -> service.createDatabase("small" + index, 1));
    int initialCount = countCopies(1);

    setShare(1, percent);
    int moveCount = finishMoves();

    assertThat(countCopies(1)).isCloseTo(3 * 228 * percent / 100 / nodeCount, within(2));
    assertThat(moveCount).isLessThanOrEqualTo(2 * (initialCount - countCopies(1)));
    service.createDatabase("later", 72);
    assertThat(countCopies(1)).isCloseTo(3 * 300 * percent / 100 / nodeCount, within(2));

    setShare(1, 100);
    finishMoves();
    assertThat(countCopies(1)).isCloseTo(3 * 300 / nodeCount, within(1));
  }

  @Test
  void movesEndForAnyShares() {
    for (int round = 0; round < 40; round++) {
      int nodeCount = random.nextInt(6, 14);
      createCluster(nodeCount, List.of(0, 3, 4).get(round % 3));
      IntStream.range(0, 10)
          .forEach(index -> service.createDatabase("db" + index, random.nextInt(1, 9)));
      for (int count = 0; count < 8; count++) {
        setShare(random.nextInt(nodeCount), random.nextInt(101));
        advanceSomeMoves();
      }

      finishMoves();
    }
  }

  private void setShare(int nodeId, int percent) {
    submitCommand(CopyShares.createCommand(service.getCurrent(), nodeId, percent));
    changeNodes(List.of(), List.of(), false);
  }

  @Test
  void doublingFromThreeNodesLeavesTwoReplicaSets() {
    createCluster(3, 0);
    changeNodes(List.of(3, 4, 5), List.of(), false);
    finishMoves();

    assertThat(getDatabase().placement().stream().map(Set::copyOf).distinct())
        .containsExactlyInAnyOrder(Set.of(0, 1, 2), Set.of(3, 4, 5));
  }

  @Test
  void replacementMovesOnlyTheCopiesOfTheOldNode() {
    createCluster(6, 3);
    changeNodes(List.of(7), List.of(4), true);

    assertThat(finishMoves()).isEqualTo(64);
    assertThat(countCopies(7)).isEqualTo(64);
    assertThat(service.getCurrent().nodes()).doesNotContainKey(4);
  }

  @Test
  void leavingNodeStaysAMemberUntilItConfirmsErasure() {
    createCluster(4, 0);
    changeNodes(List.of(), List.of(3), false);
    assertThatThrownBy(() -> submitCommand(new ConfirmErasure(3)))
        .hasMessageContaining("holds copies");
    service.createDatabase("later", 8);
    finishMoves();
    assertThat(service.getCurrent().isTopologyStable()).isFalse();

    submitCommand(new ConfirmErasure(3));

    assertThat(service.getCurrent().nodes()).containsOnlyKeys(0, 1, 2);
    assertThat(service.getCurrent().isTopologyStable()).isTrue();
    assertThatThrownBy(() -> changeNodes(List.of(3), List.of(), false))
        .hasMessageContaining("has been used");
  }

  @Test
  void smallDatabasesSpreadOverTheNewNodes() {
    service = new InMemoryMetadataService(3);
    IntStream.range(0, 20).forEach(index -> service.createDatabase("db" + index, 1));
    changeNodes(List.of(3, 4), List.of(), false);
    finishMoves();

    assertThat(IntStream.range(0, 5).map(this::countCopies)).containsOnly(12);
  }

  @Test
  void newZoneReceivesACopyOfEveryShard() {
    createCluster(6, 2);
    submitCommand(
        new ChangeNodes(List.of(new NodeInfo(6, "third", "n6", 1, false)), List.of(), false));
    finishMoves();

    assertThat(countCopies(6)).isEqualTo(128);
  }

  @Test
  void randomOverlappingChangesEndBalancedOnTheActiveNodes() {
    createCluster(5, 0);
    service.createDatabase("small", 7);
    for (int nodeId = 5; nodeId < 60; nodeId++) {
      List<NodeInfo> activeNodes = service.getCurrent().getActiveNodes();
      int removedId = activeNodes.get(random.nextInt(activeNodes.size())).id();
      changeNodes(List.of(nodeId), random.nextInt(4) > 0 ? List.of(removedId) : List.of(), false);
      IntStream.range(0, random.nextInt(20)).forEach(_ -> advanceSomeMoves());
    }
    finishMoves();

    List<Integer> counts =
        service.getCurrent().getActiveNodes().stream()
            .map(node -> countCopies(node.id()))
            .sorted()
            .toList();
    assertThat(counts.stream().mapToInt(Integer::intValue).sum()).isEqualTo(3 * (128 + 7));
    assertThat(counts.getLast() - counts.getFirst()).isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0", "2", "3", "4", "5"})
  void changesOfEqualZonesEndBalancedWithSeveralDatabases(int zones) {
    int step = Math.max(1, zones);
    int minCount = Math.ceilDiv(3, step);
    List<String> failures = new ArrayList<>();
    for (int round = 0; round < 400; round++) {
      zoneCount = zones;
      int oldCount = step * random.nextInt(minCount, 16 / step + 1);
      int newCount = step * random.nextInt(minCount, 16 / step + 1);
      service = new InMemoryMetadataService(InMemoryMetadataService.createNodes(oldCount, zones));
      List<Integer> shardCounts = random.ints(random.nextInt(1, 5), 1, 17).boxed().toList();
      for (int index = 0; index < shardCounts.size(); index++) {
        service.createDatabase("db" + index, shardCounts.get(index));
      }
      changeNodes(
          IntStream.range(oldCount, newCount).boxed().toList(),
          IntStream.range(newCount, oldCount).boxed().toList(),
          false);
      finishMoves();
      List<Integer> counts = IntStream.range(0, newCount).map(this::countCopies).boxed().toList();
      if (Collections.max(counts) - Collections.min(counts) > 1) {
        failures.add("%d nodes, q=%s: %s".formatted(oldCount, shardCounts, counts));
      }
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void shardReplacesItsLostCopyBeforeAnyOtherMove() {
    createCluster(3, 0);
    changeNodes(List.of(3, 4), List.of(), false);
    changeNodes(List.of(), List.of(0), true);

    assertThat(getDatabase().moves().values())
        .isNotEmpty()
        .allMatch(move -> move.sourceNodeId() == 0);
  }

  @Test
  void lostCopiesMoveWhileOtherMovesOfTheirTargetDoNotAdvance() {
    createCluster(6, 0);
    changeNodes(List.of(6), List.of(0), false);
    int lostId =
        IntStream.range(1, 6)
            .filter(
                id ->
                    getDatabase().placement().stream()
                        .noneMatch(ids -> ids.containsAll(List.of(0, id))))
            .findFirst()
            .orElseThrow();
    List<Move> stalled = List.copyOf(getDatabase().moves().values());
    changeNodes(List.of(), List.of(lostId), true);

    for (int round = 0; round < 20; round++) {
      List<AdvanceMoves.Step> steps =
          getDatabase().moves().values().stream()
              .filter(move -> move.sourceNodeId() == lostId)
              .map(move -> new AdvanceMoves.Step(getDatabase().id(), move))
              .toList();
      submitCommand(new AdvanceMoves(steps));
    }

    assertThat(countCopies(lostId)).isZero();
    assertThat(getDatabase().moves().values()).containsAll(stalled);
  }

  @Test
  void repeatedStepDoesNotAdvanceAMoveTwice() {
    createCluster(3, 0);
    changeNodes(List.of(3), List.of(), false);
    Move move = getDatabase().moves().firstEntry().getValue();
    AdvanceMoves command =
        new AdvanceMoves(List.of(new AdvanceMoves.Step(getDatabase().id(), move)));

    submitCommand(command);
    submitCommand(command);

    assertThat(getDatabase().moves().get(move.shardIndex()).isCutOver()).isTrue();
    assertThat(getDatabase().generations().get(move.shardIndex())).isEqualTo(1);
  }

  @Test
  void refusesChangesThatWouldLoseCopies() {
    createCluster(3, 0);
    assertThatThrownBy(() -> changeNodes(List.of(), List.of(0), false))
        .hasMessageContaining("leaves 2 active");
    assertThatThrownBy(() -> changeNodes(List.of(), List.of(9), false))
        .hasMessageContaining("not a member");
    assertThatThrownBy(() -> changeNodes(List.of(3, 4, 5), List.of(0, 1, 2), true))
        .hasMessageContaining("every copy");
    assertThatThrownBy(
            () ->
                submitCommand(
                    new ChangeNodes(
                        List.of(new NodeInfo(3, "", "n0", 1, false)), List.of(), false)))
        .hasMessageContaining("has the address");
    createCluster(1, 0);
    assertThatThrownBy(() -> changeNodes(List.of(1, 2), List.of(), false))
        .hasMessageContaining("one node");
  }

  private void createCluster(int nodeCount, int zones) {
    zoneCount = zones;
    service = new InMemoryMetadataService(InMemoryMetadataService.createNodes(nodeCount, zones));
    service.createDatabase("db", 128);
  }

  private void changeNodes(List<Integer> addedIds, List<Integer> removedIds, boolean isLost) {
    List<NodeInfo> added =
        addedIds.stream()
            .map(id -> InMemoryMetadataService.createNodes(id + 1, zoneCount).getLast())
            .toList();
    submitCommand(new ChangeNodes(added, removedIds, isLost));
  }

  /** Returns the number of cut-overs. */
  private int finishMoves() {
    for (int count = 0;
        service.getCurrent().databases().values().stream()
            .anyMatch(database -> !database.moves().isEmpty());
        count++) {
      assertThat(count).as("rounds of moves").isLessThan(10_000);
      advanceSomeMoves();
    }
    assertThat(MovePlanner.planMoves(service.getCurrent())).isEmpty();
    return service.getCurrent().databases().values().stream()
        .flatMap(database -> database.generations().stream())
        .reduce(0, Integer::sum);
  }

  private void advanceSomeMoves() {
    List<AdvanceMoves.Step> steps = new ArrayList<>();
    for (DatabaseInfo database : service.getCurrent().databases().values()) {
      database.moves().values().stream()
          .filter(_ -> random.nextBoolean())
          .forEach(move -> steps.add(new AdvanceMoves.Step(database.id(), move)));
    }
    submitCommand(new AdvanceMoves(steps));
    ClusterMetadata state = service.getCurrent();
    for (DatabaseInfo database : state.databases().values()) {
      for (List<Integer> nodeIds : database.placement()) {
        assertThat(new HashSet<>(nodeIds)).hasSize(3);
        if (zoneCount >= 3) {
          assertThat(nodeIds.stream().map(id -> state.getNode(id).zone())).doesNotHaveDuplicates();
        }
      }
    }
  }

  /** Passes the command and the resulting state through their codecs. */
  private void submitCommand(MetadataCommand command) {
    byte[] encodedCommand = Codecs.encode(MetadataCodec::writeCommand, command);
    assertThat(MetadataCodec.readCommand(Unpooled.wrappedBuffer(encodedCommand)))
        .isEqualTo(command);
    byte[] encodedState = Codecs.encode(MetadataCodec::writeState, service.submit(command).join());
    ClusterMetadata decoded = MetadataCodec.readState(Unpooled.wrappedBuffer(encodedState));
    assertThat(Codecs.encode(MetadataCodec::writeState, decoded)).isEqualTo(encodedState);
  }

  private DatabaseInfo getDatabase() {
    return service.getCurrent().databases().get("db");
  }

  private int countCopies(int nodeId) {
    return (int)
        service.getCurrent().databases().values().stream()
            .flatMap(database -> database.placement().stream())
            .filter(ids -> ids.contains(nodeId))
            .count();
  }
}
