package io.purgedb.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.lifecycle.DatabaseLifecycle;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Routing;
import io.purgedb.model.ShardId;
import io.purgedb.rule.HoldSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A database and the placement of its shards.
 *
 * @param id the metadata version that created the database, so it is never reused
 * @param hashKey the immutable parameters of {@link Routing}
 * @param placement for each shard, the node id of each copy; the position in that list is the
 *     copy's index, and stays the same when another copy moves
 * @param generations for each shard, the number of changes of its placement
 * @param moves the moves in progress, by shard index; their sources and targets hold data too
 * @param revsLimit the number of revisions that a leaf's history retains at least
 * @param properties JSON values by name; see {@link DatabaseProperty}
 */
public record DatabaseInfo(
    long id,
    String name,
    byte[] hashKey,
    List<List<Integer>> placement,
    List<Integer> generations,
    SortedMap<Integer, Move> moves,
    int revsLimit,
    List<IndexDefinition> indexes,
    Map<String, String> properties,
    DatabaseLifecycle lifecycle) {
  /** The name of the security object in {@link #properties}. */
  public static final String SECURITY_PROPERTY = "_security";

  public static final String ACCESS_LOG_PROPERTY = "_access_log";
  public static final String USER_DATABASE_NAME = "_users";

  public DatabaseInfo {
    properties = HoldProperties.wrapProperties(hashKey, properties);
  }

  public HoldSet getHolds() {
    return properties instanceof HoldProperties holdProperties
        ? holdProperties.getHolds()
        : HoldSet.NONE;
  }

  public DatabaseState getState() {
    return lifecycle.state();
  }

  /** Returns the name under which the database serves, has served or will serve. */
  public String getPublicName() {
    return name.substring(getState().getNamePrefix().length());
  }

  /** Returns whether this database and one with these values may hold the same records. */
  public boolean hasNameOrKey(String publicName, byte[] otherHashKey) {
    return getPublicName().equals(publicName) || Arrays.equals(hashKey, otherHashKey);
  }

  /**
   * Returns the id of the database's timeline, which differs for each creation and each restore. It
   * is never 0 or 1.
   */
  public long computeTimeline(String clusterId) {
    byte[] identity = (clusterId + "/" + id + "/" + lifecycle.instanceId()).getBytes(UTF_8);
    return UUID.nameUUIDFromBytes(identity).getLeastSignificantBits() | Long.MIN_VALUE;
  }

  /** Returns the database under the name that {@code newLifecycle} implies. */
  DatabaseInfo withLifecycle(
      DatabaseLifecycle newLifecycle,
      List<IndexDefinition> newIndexes,
      Map<String, String> newProperties) {
    return new DatabaseInfo(
        id,
        newLifecycle.state().getNamePrefix() + getPublicName(),
        hashKey,
        placement,
        generations,
        moves,
        revsLimit,
        newIndexes,
        newProperties,
        newLifecycle);
  }

  DatabaseInfo withRevsLimit(int newRevsLimit) {
    return new DatabaseInfo(
        id,
        name,
        hashKey,
        placement,
        generations,
        moves,
        newRevsLimit,
        indexes,
        properties,
        lifecycle);
  }

  public int getShardCount() {
    return placement.size();
  }

  public DocumentKey computeKey(byte[] documentId) {
    return Routing.computeKey(hashKey, getShardCount(), documentId);
  }

  public String getSecurityJson() {
    return properties.getOrDefault(
        SECURITY_PROPERTY,
        "{\"members\":{\"roles\":[\"_admin\"]},\"admins\":{\"roles\":[\"_admin\"]}}");
  }

  public boolean hasAccessLog() {
    return properties.containsKey(ACCESS_LOG_PROPERTY);
  }

  public boolean isPartitioned() {
    return Routing.isPartitioned(hashKey);
  }

  public ShardId getShard(DocumentKey key) {
    return new ShardId(id, key.getShardIndex(getShardCount()));
  }

  /** Returns whether the placement or a move names {@code nodeId}. */
  public boolean assignsCopiesTo(int nodeId) {
    return placement.stream().anyMatch(nodeIds -> nodeIds.contains(nodeId))
        || moves.values().stream().anyMatch(move -> move.involvesNode(nodeId));
  }

  boolean hasMajorityOfEachShard(Predicate<Integer> isIncluded) {
    return placement.stream().allMatch(nodeIds -> Placement.isMajority(nodeIds, isIncluded));
  }

  /** Also needs a majority of each moving shard's placement before and after the cut-over. */
  boolean hasMajorityOfEachPlacement(Predicate<Integer> isIncluded) {
    for (Move move : moves.values()) {
      for (int nodeId : List.of(move.sourceNodeId(), move.targetNodeId())) {
        List<Integer> nodeIds =
            replaceElement(placement.get(move.shardIndex()), move.copyIndex(), nodeId);
        if (!Placement.isMajority(nodeIds, isIncluded)) {
          return false;
        }
      }
    }
    return hasMajorityOfEachShard(isIncluded);
  }

  /** Ignores the shards that are moving, whose placement may already have changed. */
  boolean hasQuorumOfAnyShard(Predicate<List<Integer>> hasQuorum) {
    return IntStream.range(0, getShardCount())
        .anyMatch(index -> !moves.containsKey(index) && hasQuorum.test(placement.get(index)));
  }

  /** Returns whether {@code nodeId} holds copy 0 of a shard, or is part of a move of that copy. */
  public boolean hasFirstCopyOn(int shardIndex, int nodeId) {
    Move move = moves.get(shardIndex);
    return placement.get(shardIndex).getFirst() == nodeId
        || (move != null && move.copyIndex() == 0 && move.involvesNode(nodeId));
  }

  DatabaseInfo withMoves(SortedMap<Integer, Move> newMoves) {
    return withPlacement(placement, generations, newMoves);
  }

  /** Returns the database in which the target of {@code move} has replaced its source. */
  DatabaseInfo withCutOver(Move move) {
    int shardIndex = move.shardIndex();
    SortedMap<Integer, Move> newMoves = new TreeMap<>(moves);
    newMoves.put(
        shardIndex,
        new Move(
            move.id(),
            shardIndex,
            move.copyIndex(),
            move.sourceNodeId(),
            move.targetNodeId(),
            true));
    List<Integer> nodeIds =
        replaceElement(placement.get(shardIndex), move.copyIndex(), move.targetNodeId());
    return withPlacement(
        replaceElement(placement, shardIndex, nodeIds),
        replaceElement(generations, shardIndex, generations.get(shardIndex) + 1),
        newMoves);
  }

  DatabaseInfo withPlacement(
      List<List<Integer>> newPlacement,
      List<Integer> newGenerations,
      SortedMap<Integer, Move> newMoves) {
    return new DatabaseInfo(
        id,
        name,
        hashKey,
        newPlacement,
        newGenerations,
        Collections.unmodifiableSortedMap(newMoves),
        revsLimit,
        indexes,
        properties,
        lifecycle);
  }

  private static <T> List<T> replaceElement(List<T> list, int index, T element) {
    List<T> copy = new ArrayList<>(list);
    copy.set(index, element);
    return List.copyOf(copy);
  }
}
