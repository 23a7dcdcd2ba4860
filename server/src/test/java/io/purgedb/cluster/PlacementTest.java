package io.purgedb.cluster;

import static io.purgedb.cluster.InMemoryMetadataService.createNodes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PlacementTest {
  @ParameterizedTest
  @CsvSource({"3,0", "4,0", "5,0", "7,0", "61,0", "600,0", "3,3", "60,3", "8,4", "60,5", "60,6"})
  void balancesCopiesAcrossDatabases(int nodeCount, int zoneCount) {
    List<NodeInfo> nodes = createNodes(nodeCount, zoneCount);
    InMemoryMetadataService service = new InMemoryMetadataService(nodes);
    int[] copyCounts = new int[nodeCount];
    int databaseIndex = 0;
    for (int shardCount : new int[] {1, 128, 8, 1, 2, 7, 1, 1, 33, 128}) {
      DatabaseInfo database = service.createDatabase("db" + databaseIndex++, shardCount);
      assertThat(database.placement()).hasSize(shardCount);
      for (List<Integer> copies : database.placement()) {
        assertThat(copies).hasSize(3).doesNotHaveDuplicates();
        if (zoneCount > 0) {
          assertThat(copies.stream().map(id -> nodes.get(id).zone())).doesNotHaveDuplicates();
        }
        copies.forEach(nodeId -> copyCounts[nodeId]++);
      }
      assertThat(computeSpread(copyCounts)).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void separatesZonesOfAnySize() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      int zoneCount = random.nextInt(1, 7);
      List<NodeInfo> nodes =
          IntStream.range(0, random.nextInt(3, 20))
              .mapToObj(id -> new NodeInfo(id, "z" + random.nextInt(zoneCount), "host", 1, false))
              .toList();
      int expectedZoneCount = (int) nodes.stream().map(NodeInfo::zone).distinct().limit(3).count();
      InMemoryMetadataService service = new InMemoryMetadataService(nodes);
      for (String name : List.of("first", "second")) {
        for (List<Integer> copies :
            service.createDatabase(name, random.nextInt(1, 40)).placement()) {
          assertThat(copies).hasSize(3).doesNotHaveDuplicates();
          assertThat(copies.stream().map(id -> nodes.get(id).zone()).distinct())
              .hasSize(expectedZoneCount);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"12,0", "12,3", "60,0", "60,3", "60,6"})
  void givesEachNodeTwoPeersIfNodeCountIsMultipleOfThree(int nodeCount, int zoneCount) {
    InMemoryMetadataService service =
        new InMemoryMetadataService(createNodes(nodeCount, zoneCount));
    Set<Set<Integer>> replicaSets = new HashSet<>();
    for (int shardCount : new int[] {128, 8, 5}) {
      service
          .createDatabase("db" + shardCount, shardCount)
          .placement()
          .forEach(copies -> replicaSets.add(Set.copyOf(copies)));
    }

    assertThat(replicaSets).hasSize(nodeCount / 3);
  }

  @ParameterizedTest
  @CsvSource({"4,0", "7,0", "12,3", "59,0", "60,3", "60,5"})
  void givesEachReplicaSetOneRangeOfShards(int nodeCount, int zoneCount) {
    List<Set<Integer>> ranges = new ArrayList<>();
    for (List<Integer> copies :
        Placement.placeShards(createNodes(nodeCount, zoneCount), Map.of(), 128)) {
      if (ranges.isEmpty() || !ranges.getLast().equals(Set.copyOf(copies))) {
        ranges.add(Set.copyOf(copies));
      }
    }

    assertThat(ranges).doesNotHaveDuplicates().hasSizeLessThanOrEqualTo(nodeCount);
  }

  @ParameterizedTest
  @CsvSource({"3,1", "12,2", "60,2"})
  void balancesFirstCopies(int nodeCount, int maxSpread) {
    int[] firstCopyCounts = new int[nodeCount];
    Placement.placeShards(createNodes(nodeCount, 3), Map.of(), 128)
        .forEach(copies -> firstCopyCounts[copies.getFirst()]++);

    assertThat(computeSpread(firstCopyCounts)).isLessThanOrEqualTo(maxSpread);
  }

  @ParameterizedTest
  @CsvSource({
    "12,3,26,4,4",
    "12,3,26,8,7",
    "60,3,128,4,4",
    "60,3,128,8,7",
    "60,0,1024,8,7",
    "6,3,8,8,4"
  })
  void widerPlacementGivesMorePeersAndKeepsTheCopiesOfEachWorker(
      int nodeCount, int zoneCount, int shardCount, int width, int minMeanPeerCount) {
    List<NodeInfo> nodes = createNodes(nodeCount, zoneCount);
    List<List<Integer>> narrow = Placement.placeShards(nodes, Map.of(), shardCount);

    List<List<Integer>> wide = createPlacement(nodes, shardCount, width);

    assertThat(listWorkersOfCopies(wide)).isEqualTo(listWorkersOfCopies(narrow));
    IntSummaryStatistics peerCounts =
        IntStream.range(0, nodeCount)
            .map(
                nodeId ->
                    (int)
                            wide.stream()
                                .filter(copies -> copies.contains(nodeId))
                                .flatMap(List::stream)
                                .distinct()
                                .count()
                        - 1)
            .summaryStatistics();
    assertThat(peerCounts.getMax()).isLessThanOrEqualTo(width);
    assertThat(peerCounts.getAverage()).isGreaterThanOrEqualTo(minMeanPeerCount);
  }

  @Test
  void widerPlacementSeparatesZonesOfAnySize() {
    SplittableRandom random = new SplittableRandom(2);
    for (int round = 0; round < 500; round++) {
      int zoneCount = random.nextInt(1, 7);
      List<NodeInfo> nodes =
          IntStream.range(0, random.nextInt(3, 30))
              .mapToObj(id -> new NodeInfo(id, "z" + random.nextInt(zoneCount), "host", 1, false))
              .toList();
      int expectedZoneCount = (int) nodes.stream().map(NodeInfo::zone).distinct().limit(3).count();
      for (List<Integer> copies : createPlacement(nodes, random.nextInt(1, 100), 4 << round % 2)) {
        assertThat(copies).hasSize(3).doesNotHaveDuplicates();
        assertThat(copies.stream().map(id -> nodes.get(id).zone()).distinct())
            .hasSize(expectedZoneCount);
      }
    }
  }

  private static List<List<Integer>> createPlacement(
      List<NodeInfo> nodes, int shardCount, int width) {
    InMemoryMetadataService service = new InMemoryMetadataService(nodes);
    service
        .submit(
            ClusterSettings.createCommand(
                service.getCurrent(), "placement_width", Integer.toString(width)))
        .join();
    return service.createDatabase("db", shardCount).placement();
  }

  /** Returns one element for each copy, in ascending order, that identifies one of 4 workers. */
  private static List<Integer> listWorkersOfCopies(List<List<Integer>> placement) {
    return IntStream.range(0, placement.size())
        .boxed()
        .flatMap(shard -> placement.get(shard).stream().map(nodeId -> 4 * nodeId + shard % 4))
        .sorted()
        .toList();
  }

  @Test
  void ignoresOrderOfNodes() {
    List<NodeInfo> nodes = createNodes(11, 4);

    assertThat(Placement.placeShards(nodes.reversed(), Map.of(), 16))
        .isEqualTo(Placement.placeShards(nodes, Map.of(), 16));
  }

  @Test
  void placesOneCopyOnOneNodeAndRefusesTwoNodes() {
    assertThat(Placement.placeShards(createNodes(1, 0), Map.of(), 2))
        .containsExactly(List.of(0), List.of(0));
    assertThatThrownBy(() -> Placement.placeShards(createNodes(2, 0), Map.of(), 2))
        .hasMessageContaining("at least 3 nodes");
  }

  @Test
  void spreadsVotersOverZones() {
    List<NodeInfo> nodes =
        IntStream.range(0, 12)
            .mapToObj(id -> new NodeInfo(id, "z" + id / 4, "host", 1, false))
            .toList();

    assertThat(new InMemoryMetadataService(nodes).getCurrent().getVoterIds())
        .containsExactly(0, 1, 4, 5, 8);
  }

  private static int computeSpread(int[] counts) {
    return Arrays.stream(counts).max().orElseThrow() - Arrays.stream(counts).min().orElseThrow();
  }
}
