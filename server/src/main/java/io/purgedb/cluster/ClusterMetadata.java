package io.purgedb.cluster;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One committed state of the metadata group.
 *
 * @param version increases with every change
 * @param clusterId random, chosen when the cluster is created
 * @param voterEpoch the version that started the current Raft group, or 0
 * @param removedNodeIds the former members, whose ids are never used again
 * @param databases by name
 * @param properties cluster-wide JSON values by name
 * @param timelines see {@link MetadataHistory}
 * @param voterTokens by node id, the token of the one machine on which a voter may join {@code
 *     voterEpoch} without a recovery
 */
public record ClusterMetadata(
    long version,
    String clusterId,
    long voterEpoch,
    SortedMap<Integer, NodeInfo> nodes,
    List<Integer> removedNodeIds,
    DatabaseTable databases,
    Map<String, String> properties,
    List<MetadataHistory.Timeline> timelines,
    Map<Integer, Long> voterTokens) {

  /** Absent at {@link FeatureLevels#FIRST_LEVEL}. */
  public static final String FEATURE_LEVEL_PROPERTY = "feature_level";

  public ClusterMetadata(
      long version,
      String clusterId,
      long voterEpoch,
      SortedMap<Integer, NodeInfo> nodes,
      List<Integer> removedNodeIds,
      Map<String, DatabaseInfo> databases,
      Map<String, String> properties,
      List<MetadataHistory.Timeline> timelines,
      Map<Integer, Long> voterTokens) {
    this(
        version,
        clusterId,
        voterEpoch,
        nodes,
        removedNodeIds,
        DatabaseTable.copyOf(databases),
        properties,
        timelines,
        voterTokens);
  }

  /** Returns the highest level whose messages and formats a node with this state may produce. */
  public int getFeatureLevel() {
    String level = properties.get(FEATURE_LEVEL_PROPERTY);
    return level == null ? FeatureLevels.FIRST_LEVEL : Integer.parseInt(level);
  }

  /**
   * Returns whether every node understands the messages and formats of {@code level}. A node must
   * read them regardless, because the sender may have a newer state.
   */
  public boolean hasFeatureLevel(int level) {
    return getFeatureLevel() >= level;
  }

  public MetadataHistory getHistory() {
    return new MetadataHistory(version, timelines);
  }

  /** Returns the ids of the nodes that vote in the metadata group, in ascending order. */
  public List<Integer> getVoterIds() {
    return nodes.values().stream().filter(NodeInfo::isVoter).map(NodeInfo::id).toList();
  }

  /** Returns the member {@code nodeId}, which must exist. */
  public NodeInfo getNode(int nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId));
  }

  public Optional<DatabaseInfo> findDatabase(long id) {
    return Optional.ofNullable(databases.findById(id));
  }

  /** Throws status 404 unless the database exists. */
  public DatabaseInfo getDatabase(long id) {
    return findDatabase(id).orElseThrow(DatabaseException::createDatabaseNotFound);
  }

  /** Returns the database that a request for {@code name} resolves to, or null. */
  public @Nullable DatabaseInfo findServingDatabase(String name) {
    DatabaseInfo database = databases.get(name);
    return database != null && database.getState().isServing() ? database : null;
  }

  /** Returns this version of {@code database}, or throws status 404 if it was deleted. */
  public DatabaseInfo getCurrentState(DatabaseInfo database) {
    DatabaseInfo current = databases.get(database.name());
    if (current == null || current.id() != database.id()) {
      throw DatabaseException.createDatabaseNotFound();
    }
    return current;
  }

  /**
   * Returns a decimal number that changes whenever the database is created again, promoted or
   * restored, even in another cluster. A replicator compares it between checkpoints.
   *
   * @param database may precede a promotion, which keeps its id, as that of a long job does
   */
  public String computeInstanceStartTime(DatabaseInfo database) {
    long startVersion =
        Math.max(
            getStartVersion(database),
            getStartVersion(findDatabase(database.id()).orElse(database)));
    return Long.toString((Integer.toUnsignedLong(clusterId.hashCode()) << 20) + startVersion);
  }

  private static long getStartVersion(DatabaseInfo database) {
    String promotion = database.properties().get(LinkRules.PROMOTION_VERSION_PROPERTY);
    return promotion == null ? database.id() : Long.parseLong(promotion);
  }

  public List<NodeInfo> getActiveNodes() {
    return nodes.values().stream().filter(NodeInfo::isActive).toList();
  }

  /** Returns whether {@code nodeId} was removed, or is being removed as lost. */
  public boolean hasDeparted(int nodeId) {
    NodeInfo node = nodes.get(nodeId);
    return node == null ? removedNodeIds.contains(nodeId) : node.state() == NodeInfo.State.LOST;
  }

  /** Returns the nodes that {@link #hasDeparted} is true for, as a new set. */
  public Set<Integer> listDepartedNodeIds() {
    Set<Integer> nodeIds = new TreeSet<>(removedNodeIds);
    nodes.keySet().stream().filter(this::hasDeparted).forEach(nodeIds::add);
    return nodeIds;
  }

  /** Returns the members that are not being removed as lost. */
  public List<Integer> listRemainingNodeIds() {
    return nodes.keySet().stream().filter(nodeId -> !hasDeparted(nodeId)).toList();
  }

  ClusterMetadata withVersion(long newVersion) {
    return new ClusterMetadata(
        newVersion,
        clusterId,
        voterEpoch,
        nodes,
        removedNodeIds,
        databases,
        properties,
        timelines,
        voterTokens);
  }

  ClusterMetadata withDatabases(Map<String, DatabaseInfo> newDatabases) {
    return new ClusterMetadata(
        version,
        clusterId,
        voterEpoch,
        nodes,
        removedNodeIds,
        newDatabases,
        properties,
        timelines,
        voterTokens);
  }

  ClusterMetadata withHistory(MetadataHistory history) {
    return new ClusterMetadata(
        history.version(),
        clusterId,
        voterEpoch,
        nodes,
        removedNodeIds,
        databases,
        properties,
        history.timelines(),
        voterTokens);
  }

  /** Returns this state as the first one of a new Raft group of the same voters. */
  ClusterMetadata withNewEpoch(Map<Integer, Long> newVoterTokens) {
    return new ClusterMetadata(
        version,
        clusterId,
        version,
        nodes,
        removedNodeIds,
        databases,
        properties,
        timelines,
        newVoterTokens);
  }

  boolean hasVoterMajority(Predicate<Integer> isIncluded) {
    return Placement.isMajority(getVoterIds(), isIncluded);
  }

  /** Returns whether a placement or a move names {@code nodeId}. */
  public boolean assignsCopiesTo(int nodeId) {
    return databases.values().stream().anyMatch(database -> database.assignsCopiesTo(nodeId));
  }

  /** Returns whether no copy is moving, no node is leaving, and the voters are final. */
  public boolean isTopologyStable() {
    return nodes.values().stream().allMatch(NodeInfo::isActive)
        && databases.values().stream().allMatch(database -> database.moves().isEmpty())
        && !needsOtherVoters();
  }

  boolean needsOtherVoters() {
    return getVoterIds().size() != Placement.getVoterCount(getActiveNodes().size())
        || nodes.values().stream().anyMatch(node -> node.isVoter() && !node.isActive());
  }
}
