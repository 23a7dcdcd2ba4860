package io.purgedb.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Computes the moves that must follow those in progress, so that only active nodes hold copies,
 * each shard spans as many zones as possible, and the copy counts are level. Pure and
 * deterministic.
 *
 * <p>Each database is leveled by itself, because databases differ in size. The totals over all
 * databases decide which nodes hold a database's remainder. Both include the {@link CopyShares}.
 */
public final class MovePlanner {
  /** A move that has not started. */
  public record PlannedMove(long databaseId, int shardIndex, int sourceNodeId, int targetNodeId) {}

  private final ClusterMetadata state;
  private final List<Integer> activeNodeIds;
  private final CopyShares shares;
  private final Map<Integer, Integer> totalCounts = new HashMap<>();

  /** The copy counts of the database that is being planned. */
  private final Map<Integer, Integer> counts = new HashMap<>();

  private final Comparator<Integer> loadOrder =
      Comparator.comparingInt(this::getCount).thenComparingInt(this::getTotalCount);

  private MovePlanner(ClusterMetadata state) {
    this.state = state;
    activeNodeIds = state.getActiveNodes().stream().map(NodeInfo::id).toList();
    for (DatabaseInfo database : state.databases().values()) {
      addCounts(totalCounts, projectPlacement(database));
    }
    shares = new CopyShares(state);
    addOffsets(totalCounts);
  }

  /** Returns the moves in the order of the databases and their shards. */
  public static List<PlannedMove> planMoves(ClusterMetadata state) {
    MovePlanner planner = new MovePlanner(state);

    List<PlannedMove> moves = new ArrayList<>();
    state.databases().values().forEach(database -> planner.planDatabase(database, moves));
    return moves;
  }

  /**
   * Returns two moves that level the counts of two nodes through a third, or none. The zones may
   * forbid every direct move between them. No move of {@code state} may be in progress.
   */
  static List<PlannedMove> planIndirectMoves(ClusterMetadata state) {
    MovePlanner planner = new MovePlanner(state);
    return state.databases().values().stream()
        .map(planner::findIndirectMoves)
        .filter(moves -> !moves.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  private List<PlannedMove> findIndirectMoves(DatabaseInfo database) {
    counts.clear();
    addCounts(counts, database.placement());
    addOffsets(counts);
    int leastLoadedId = Collections.min(activeNodeIds, loadOrder);
    Map<Integer, Collection<PlannedMove>> movesBySourceId = new HashMap<>();
    Function<Integer, Collection<PlannedMove>> getMoves =
        nodeId -> movesBySourceId.computeIfAbsent(nodeId, _ -> listPossibleMoves(database, nodeId));
    for (int sourceId : activeNodeIds) {
      if (!improvesBalance(sourceId, leastLoadedId)) {
        continue;
      }
      for (PlannedMove first : getMoves.apply(sourceId)) {
        for (PlannedMove second : getMoves.apply(first.targetNodeId())) {
          if (first.shardIndex() != second.shardIndex()
              && improvesBalance(sourceId, second.targetNodeId())) {
            return List.of(first, second);
          }
        }
      }
    }
    return List.of();
  }

  /** Returns one move for each node that can take a copy of {@code sourceId}. */
  private Collection<PlannedMove> listPossibleMoves(DatabaseInfo database, int sourceId) {
    Map<Integer, PlannedMove> movesByTargetId = new TreeMap<>();
    for (int shardIndex = 0; shardIndex < database.getShardCount(); shardIndex++) {
      for (int targetId : activeNodeIds) {
        if (isMovable(database.placement().get(shardIndex), sourceId, targetId)) {
          movesByTargetId.putIfAbsent(
              targetId, new PlannedMove(database.id(), shardIndex, sourceId, targetId));
        }
      }
    }
    return movesByTargetId.values();
  }

  private void planDatabase(DatabaseInfo database, List<PlannedMove> moves) {
    List<List<Integer>> placement = projectPlacement(database);
    counts.clear();
    addCounts(counts, placement);
    addOffsets(counts);
    placement.forEach(this::evacuateShard);
    placement.forEach(this::spreadOverZones);
    boolean hasMoved;
    do {
      hasMoved = levelOneCopy(placement);
    } while (hasMoved);

    List<List<Integer>> initialPlacement = projectPlacement(database);
    for (int shardIndex = 0; shardIndex < placement.size(); shardIndex++) {
      List<Integer> sourceIds = new ArrayList<>(initialPlacement.get(shardIndex));
      List<Integer> targetIds = new ArrayList<>(placement.get(shardIndex));
      sourceIds.removeAll(placement.get(shardIndex));
      targetIds.removeAll(initialPlacement.get(shardIndex));
      // Pairs within a zone come first, so that no intermediate placement spans fewer zones.
      for (boolean requiresSameZone : List.of(true, false)) {
        for (Integer sourceId : List.copyOf(sourceIds)) {
          Integer targetId =
              targetIds.stream()
                  .filter(id -> !requiresSameZone || isSameZone(id, sourceId))
                  .findFirst()
                  .orElse(null);
          if (targetId != null) {
            sourceIds.remove(/* element */ sourceId);
            targetIds.remove(/* element */ targetId);
            moves.add(new PlannedMove(database.id(), shardIndex, sourceId, targetId));
          }
        }
      }
    }
  }

  private void evacuateShard(List<Integer> copies) {
    for (int sourceId : List.copyOf(copies)) {
      if (!activeNodeIds.contains(sourceId)) {
        moveCopy(copies, sourceId, selectTarget(copies, sourceId));
      }
    }
  }

  private void spreadOverZones(List<Integer> copies) {
    for (int sourceId : copies.stream().sorted(loadOrder.reversed()).toList()) {
      int conflictCount = countZoneConflicts(copies, sourceId, sourceId);
      if (conflictCount > 0 && activeNodeIds.size() > copies.size()) {
        int targetId = selectTarget(copies, sourceId);
        if (countZoneConflicts(copies, sourceId, targetId) == 0) {
          moveCopy(copies, sourceId, targetId);
        }
      }
    }
  }

  private int selectTarget(List<Integer> copies, int sourceId) {
    return activeNodeIds.stream()
        .filter(nodeId -> !copies.contains(nodeId))
        .min(
            Comparator.<Integer>comparingInt(id -> countZoneConflicts(copies, sourceId, id))
                .thenComparing(loadOrder))
        .orElseThrow();
  }

  /** Moves one copy from a node with many to a node with few, and returns whether it found one. */
  private boolean levelOneCopy(List<List<Integer>> placement) {
    List<Integer> sourceIds = activeNodeIds.stream().sorted(loadOrder.reversed()).toList();
    for (int targetId : activeNodeIds.stream().sorted(loadOrder).toList()) {
      for (int sourceId : sourceIds) {
        if (!improvesBalance(sourceId, targetId)) {
          break;
        }
        // Preferring shards whose other holders have few copies keeps new nodes in replica sets of
        // their own, so that each node has few peers.
        List<Integer> selected =
            placement.stream()
                .filter(copies -> isMovable(copies, sourceId, targetId))
                .min(Comparator.comparingInt(all -> all.stream().mapToInt(this::getCount).sum()))
                .orElse(null);
        if (selected != null) {
          moveCopy(selected, sourceId, targetId);
          return true;
        }
      }
    }
    return false;
  }

  private boolean improvesBalance(int sourceId, int targetId) {
    int difference = getCount(sourceId) - getCount(targetId);
    return difference > 1
        || (difference == 1 && getTotalCount(sourceId) - getTotalCount(targetId) > 1);
  }

  private boolean isMovable(List<Integer> copies, int sourceId, int targetId) {
    if (!copies.contains(sourceId) || copies.contains(targetId)) {
      return false;
    }
    int conflictCount = countZoneConflicts(copies, sourceId, targetId);
    return conflictCount <= countZoneConflicts(copies, sourceId, sourceId);
  }

  /** Counts the copies on active nodes, other than {@code sourceId}, in the zone of a node. */
  private int countZoneConflicts(List<Integer> copies, int sourceId, int nodeId) {
    return (int)
        copies.stream()
            .filter(id -> id != sourceId && isSameZone(id, nodeId) && state.getNode(id).isActive())
            .count();
  }

  private boolean isSameZone(int firstNodeId, int secondNodeId) {
    return state.getNode(firstNodeId).sharesZoneWith(state.getNode(secondNodeId));
  }

  private void moveCopy(List<Integer> copies, int sourceId, int targetId) {
    copies.set(copies.indexOf(sourceId), targetId);
    for (Map<Integer, Integer> map : List.of(counts, totalCounts)) {
      map.merge(sourceId, -1, Integer::sum);
      map.merge(targetId, 1, Integer::sum);
    }
  }

  private void addOffsets(Map<Integer, Integer> copyCounts) {
    shares
        .computeOffsets(copyCounts.values().stream().mapToInt(Integer::intValue).sum())
        .forEach((nodeId, offset) -> copyCounts.merge(nodeId, offset, Integer::sum));
  }

  private int getCount(int nodeId) {
    return counts.getOrDefault(nodeId, 0);
  }

  private int getTotalCount(int nodeId) {
    return totalCounts.getOrDefault(nodeId, 0);
  }

  /** Returns a mutable copy of the placement after the moves in progress. */
  private static List<List<Integer>> projectPlacement(DatabaseInfo database) {
    List<List<Integer>> placement =
        IntStream.range(0, database.getShardCount())
            .<List<Integer>>mapToObj(index -> new ArrayList<>(database.placement().get(index)))
            .toList();
    for (Move move : database.moves().values()) {
      placement.get(move.shardIndex()).set(move.copyIndex(), move.targetNodeId());
    }
    return placement;
  }

  private static void addCounts(Map<Integer, Integer> counts, List<List<Integer>> placement) {
    placement.forEach(copies -> copies.forEach(nodeId -> counts.merge(nodeId, 1, Integer::sum)));
  }
}
