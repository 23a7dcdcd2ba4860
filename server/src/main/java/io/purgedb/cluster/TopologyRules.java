package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.AdvanceMoves;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataCommand.SetVoters;
import io.purgedb.cluster.MovePlanner.PlannedMove;
import io.purgedb.cluster.NodeInfo.State;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The part of the {@link MetadataRules} that changes nodes, voters and moves. Each change also
 * starts the next moves and removes the nodes that have finished leaving, so no node coordinates a
 * rebalancing. An instance builds one next version.
 */
final class TopologyRules {
  /**
   * The moves that one node takes part in at a time, as source or target. From feature level 6, the
   * moves of lost copies count only each other, because others may wait for a purge consumer.
   */
  static final int MAX_MOVES_PER_NODE = 32;

  private static final int MAX_NODE_ID = 65_535;
  private static final int MAX_PORT = 65_535;

  private final ClusterMetadata previous;
  private final long version;
  private final SortedMap<Integer, NodeInfo> nodes;
  private final List<Integer> removedNodeIds;
  private final SortedMap<Long, DatabaseInfo> databases = new TreeMap<>();
  private Map<String, String> properties;

  TopologyRules(ClusterMetadata previous) {
    this(previous, previous.databases());
  }

  TopologyRules(ClusterMetadata previous, Map<String, DatabaseInfo> remainingDatabases) {
    this.previous = previous;
    version = previous.version() + 1;
    nodes = new TreeMap<>(previous.nodes());
    removedNodeIds = new ArrayList<>(previous.removedNodeIds());
    properties = previous.properties();

    remainingDatabases.values().forEach(database -> databases.put(database.id(), database));
  }

  ClusterMetadata changeNodes(ChangeNodes command) {
    int copyCount = Placement.getCopyCount(nodes.size());
    if (copyCount == 1) {
      throw DatabaseException.createConflict(
          "A cluster that was created with one node cannot change its nodes. Use `purgedb backup`"
              + " and `purgedb restore` to move its databases to a new cluster.");
    }
    command.addedNodes().forEach(this::addNode);
    for (int nodeId : command.removedNodeIds()) {
      NodeInfo node = getNode(nodeId);
      if (command.isLost() || node.isActive()) {
        nodes.put(nodeId, node.withState(command.isLost() ? State.LOST : State.LEAVING));
      }
    }
    long activeCount = nodes.values().stream().filter(NodeInfo::isActive).count();
    if (activeCount < copyCount) {
      throw DatabaseException.createConflict(
          "The change leaves %d active nodes, but each shard needs %d."
              .formatted(activeCount, copyCount));
    }
    if (command.isLost() && previous.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
      Set<Integer> lostIds = new TreeSet<>(command.removedNodeIds());
      lostIds.removeIf(previous::hasDeparted);
      properties = LostQuorums.addRecords(previous, lostIds);
    }
    Set<Integer> pendingIds = PendingLosses.listNodeIds(previous);
    for (DatabaseInfo database : List.copyOf(databases.values())) {
      if (database.placement().stream()
          .anyMatch(ids -> ids.stream().allMatch(id -> isLost(id) || pendingIds.contains(id)))) {
        throw DatabaseException.createConflict(
            "The change declares every copy of a shard of " + database.name() + " lost.");
      }
      editMoves(database, moves -> moves.values().removeIf(move -> isObsolete(database, move)));
    }
    return continueRebalancing();
  }

  ClusterMetadata advanceMoves(AdvanceMoves command) {
    boolean hasFinishedMove = false;
    for (AdvanceMoves.Step step : command.steps()) {
      DatabaseInfo database = databases.get(step.databaseId());
      Move move = step.move();
      if (database == null || !move.equals(database.moves().get(move.shardIndex()))) {
        continue;
      }
      if (move.isCutOver()) {
        editMoves(database, moves -> moves.remove(move.shardIndex()));
        hasFinishedMove = true;
      } else {
        databases.put(database.id(), database.withCutOver(move));
      }
    }
    return hasFinishedMove ? continueRebalancing() : buildState();
  }

  ClusterMetadata setVoters(SetVoters command) {
    if (command.expectedEpoch() != previous.voterEpoch()
        || command.voterIds().isEmpty()
        || !command.voterIds().stream().map(this::getNode).allMatch(NodeInfo::isActive)) {
      throw DatabaseException.createConflict(
          "The nodes or voters changed after the new voters were selected.");
    }
    nodes.replaceAll((nodeId, node) -> node.withVoterRole(command.voterIds().contains(nodeId)));
    removeDepartedNodes();
    return buildState().withNewEpoch(command.machineTokens());
  }

  ClusterMetadata confirmErasure(int nodeId) {
    NodeInfo node = getNode(nodeId);
    if (node.state() != State.LEAVING || previous.assignsCopiesTo(nodeId)) {
      throw DatabaseException.createConflict(
          "Node " + nodeId + " is not leaving, or still holds copies.");
    }
    nodes.put(nodeId, node.withState(State.ERASED));
    removeDepartedNodes();
    return buildState();
  }

  /** Starts the planned moves that the limits permit, and returns the next version. */
  ClusterMetadata continueRebalancing() {
    List<PlannedMove> plan = MovePlanner.planMoves(buildState());
    if (previous.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
      startMoves(plan, this::isLost);
    }
    startMoves(plan, _ -> true);
    removeDepartedNodes();
    return buildState();
  }

  /** Starts and counts only the moves whose source {@code isSelected} accepts. */
  private void startMoves(List<PlannedMove> plan, IntPredicate isSelected) {
    Map<Integer, Integer> moveCounts = new HashMap<>();
    for (DatabaseInfo database : databases.values()) {
      for (Move move : database.moves().values()) {
        if (isSelected.test(move.sourceNodeId())) {
          moveCounts.merge(move.sourceNodeId(), 1, Integer::sum);
          moveCounts.merge(move.targetNodeId(), 1, Integer::sum);
        }
      }
    }
    List<PlannedMove> selected =
        plan.stream().filter(planned -> isSelected.test(planned.sourceNodeId())).toList();
    // Raising the limit in steps spreads the moves over the nodes, and the shards in order spread
    // them over the workers.
    for (int limit = 1; limit <= MAX_MOVES_PER_NODE; limit++) {
      for (PlannedMove planned : selected) {
        if (moveCounts.getOrDefault(planned.sourceNodeId(), 0) < limit
            && moveCounts.getOrDefault(planned.targetNodeId(), 0) < limit
            && tryStartMove(planned)) {
          moveCounts.merge(planned.sourceNodeId(), 1, Integer::sum);
          moveCounts.merge(planned.targetNodeId(), 1, Integer::sum);
        }
      }
    }
  }

  /**
   * Adds the {@link MovePlanner#planIndirectMoves} to {@code next} if its other moves have ended.
   */
  static ClusterMetadata startIndirectMoves(ClusterMetadata next) {
    if (next.databases().values().stream().anyMatch(database -> !database.moves().isEmpty())) {
      return next;
    }
    TopologyRules rules = new TopologyRules(next.withVersion(next.version() - 1));
    MovePlanner.planIndirectMoves(next).forEach(rules::tryStartMove);
    return rules.buildState();
  }

  private boolean tryStartMove(PlannedMove planned) {
    DatabaseInfo database = Objects.requireNonNull(databases.get(planned.databaseId()));
    int shardIndex = planned.shardIndex();
    int copyIndex = database.placement().get(shardIndex).indexOf(planned.sourceNodeId());
    Move move =
        new Move(
            version, shardIndex, copyIndex, planned.sourceNodeId(), planned.targetNodeId(), false);
    if (database.moves().containsKey(shardIndex) || isObsolete(database, move)) {
      return false;
    }
    editMoves(database, moves -> moves.put(shardIndex, move));
    return true;
  }

  /** A shard replaces its lost copy first, because any other cut-over would cost its quorum. */
  private boolean isObsolete(DatabaseInfo database, Move move) {
    if (move.isCutOver()) {
      return isLost(move.targetNodeId());
    }
    return !getNode(move.targetNodeId()).isActive()
        || (!isLost(move.sourceNodeId())
            && database.placement().get(move.shardIndex()).stream().anyMatch(this::isLost));
  }

  private void addNode(NodeInfo node) {
    MetadataRules.checkRange("The node id", node.id(), 0, MAX_NODE_ID);
    MetadataRules.checkRange("The port", node.port(), 1, MAX_PORT);
    if (node.host().isBlank()) {
      throw DatabaseException.createBadRequest("The host of node " + node.id() + " is empty.");
    }
    NodeInfo added = new NodeInfo(node.id(), node.zone(), node.host(), node.port(), false);
    NodeInfo existing = nodes.get(node.id());
    if (existing != null && existing.withVoterRole(false).equals(added)) {
      return;
    }
    if (existing != null || removedNodeIds.contains(node.id())) {
      throw DatabaseException.createConflict(
          "The node id " + node.id() + " has been used; choose a new one.");
    }
    for (NodeInfo other : nodes.values()) {
      if (other.host().equals(node.host()) && other.port() == node.port()) {
        throw DatabaseException.createConflict(
            "Node %d has the address %s:%d.".formatted(other.id(), node.host(), node.port()));
      }
    }
    nodes.put(node.id(), added);
  }

  private void removeDepartedNodes() {
    ClusterMetadata state = buildState();
    for (NodeInfo node : state.nodes().values()) {
      if ((node.state() == State.LOST || node.state() == State.ERASED)
          && !node.isVoter()
          && !state.assignsCopiesTo(node.id())) {
        nodes.remove(node.id());
        removedNodeIds.add(node.id());
        Map<String, String> next = new TreeMap<>(properties);
        next.put(FormerDisks.formatHostProperty(node.id()), node.host());
        if (node.state() == State.ERASED) {
          next.put(FormerDisks.formatErasureProperty(node.id()), "true");
        }
        properties = Collections.unmodifiableMap(next);
      }
    }
  }

  private void editMoves(DatabaseInfo database, Consumer<SortedMap<Integer, Move>> edit) {
    SortedMap<Integer, Move> moves = new TreeMap<>(database.moves());
    edit.accept(moves);
    databases.put(database.id(), database.withMoves(moves));
  }

  private boolean isLost(int nodeId) {
    return getNode(nodeId).state() == State.LOST;
  }

  private NodeInfo getNode(int nodeId) {
    NodeInfo node = nodes.get(nodeId);
    if (node == null) {
      throw DatabaseException.createNotFound("Node " + nodeId + " is not a member.");
    }
    return node;
  }

  private ClusterMetadata buildState() {
    Map<String, DatabaseInfo> databasesByName = new TreeMap<>();
    databases.values().forEach(database -> databasesByName.put(database.name(), database));
    return new ClusterMetadata(
        version,
        previous.clusterId(),
        previous.voterEpoch(),
        Collections.unmodifiableSortedMap(new TreeMap<>(nodes)),
        List.copyOf(removedNodeIds),
        databasesByName,
        properties,
        previous.timelines(),
        previous.voterTokens());
  }
}
