package io.purgedb.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Mixes the replica sets of a placement within groups of {@code width / 2} adjacent sets, so that a
 * node shares its shards with the group's nodes in the other zones. Pure and deterministic.
 *
 * <p>Copies are exchanged only between shards whose indexes are equal modulo 4. So each node keeps
 * its number of copies, and with 1, 2 or 4 workers each worker does. See
 * journal/placement-width.md.
 */
final class PlacementWidener {
  private static final int RESIDUE_COUNT = 4;

  /**
   * By copy index and residue, the shift of the copies in quarters of a group. The differences
   * between any two rows also vary, so each pair of zones is mixed.
   */
  private static final int[][] SHIFTS_OF_FOUR_SETS = {{0, 0, 0, 0}, {0, 1, 2, 3}, {0, 2, 3, 1}};

  private static final int[][] SHIFTS_OF_TWO_SETS = {{0, 0, 0, 0}, {0, 2, 0, 2}, {0, 0, 2, 2}};

  private PlacementWidener() {}

  /**
   * Modifies {@code placement}, in which the shards of each node are adjacent at each copy index.
   *
   * @param domainsByNodeId no shard comes to span fewer of these failure domains
   */
  static void widenPlacement(
      List<List<Integer>> placement, int width, Map<Integer, Integer> domainsByNodeId) {
    List<Integer> setStarts = new ArrayList<>();
    for (int shard = 0; shard < placement.size(); shard++) {
      if (shard == 0
          || !placement.get(shard).getFirst().equals(placement.get(shard - 1).getFirst())) {
        setStarts.add(shard);
      }
    }
    int setCount = setStarts.size();
    setStarts.add(placement.size());
    int groupCount = Math.ceilDiv(setCount, width / 2);
    ToIntFunction<List<Integer>> measureSpread =
        copies ->
            (int)
                (copies.stream().distinct().count()
                    * copies.stream().map(domainsByNodeId::get).distinct().count());
    for (int group = 0; group < groupCount; group++) {
      int startSet = group * setCount / groupCount;
      int endSet = (group + 1) * setCount / groupCount;
      if (endSet - startSet > 1) {
        mixGroup(
            placement.subList(setStarts.get(startSet), setStarts.get(endSet)),
            endSet - startSet == 2 ? SHIFTS_OF_TWO_SETS : SHIFTS_OF_FOUR_SETS,
            measureSpread);
      }
    }
  }

  private static void mixGroup(
      List<List<Integer>> shards, int[][] shifts, ToIntFunction<List<Integer>> measureSpread) {
    for (int residue = 0; residue < RESIDUE_COUNT; residue++) {
      List<List<Integer>> selected = new ArrayList<>();
      for (int index = residue; index < shards.size(); index += RESIDUE_COUNT) {
        selected.add(shards.get(index));
      }
      for (int copyIndex = 1; copyIndex < shifts.length; copyIndex++) {
        int distance = Math.round((float) selected.size() * shifts[copyIndex][residue] / 4);
        int[] spreads = selected.stream().mapToInt(measureSpread).toArray();
        rotateCopies(selected, copyIndex, distance);
        for (int index = 0; index < spreads.length; index++) {
          // With unequal zones, one copy index has nodes of several zones.
          if (measureSpread.applyAsInt(selected.get(index)) < spreads[index]) {
            rotateCopies(selected, copyIndex, -distance);
            break;
          }
        }
      }
    }
  }

  private static void rotateCopies(List<List<Integer>> shards, int copyIndex, int distance) {
    List<Integer> nodeIds = new ArrayList<>();
    shards.forEach(copies -> nodeIds.add(copies.get(copyIndex)));
    Collections.rotate(nodeIds, distance);
    for (int index = 0; index < shards.size(); index++) {
      shards.get(index).set(copyIndex, nodeIds.get(index));
    }
  }
}
