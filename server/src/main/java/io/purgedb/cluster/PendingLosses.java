package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.MetadataCommand.SetClusterProperty;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Delays the removal of lost nodes that are a quorum of a shard until their leases have expired. If
 * they still run, they acknowledge changes until then, which only their disks hold.
 *
 * <p>Such a node is {@code LEAVING} and fenced, and no copy skips it. If it reaches a member, it
 * withdraws its pending loss, and hands over its copies.
 */
public final class PendingLosses {
  /**
   * The cluster property that lists {@code <node id>:<version>}, where the version identifies the
   * request, or is {@link #LEASE_ENDED} or {@link #NO_QUORUM}. Those two remove the node in the
   * same commit; see {@link #applyRecords}. One property changes the records of a pair atomically.
   */
  private static final String PROPERTY = "_pending_losses";

  /** The node was stopped, or its lease had expired. The record outlasts its removal. */
  private static final long LEASE_ENDED = 0;

  /** The node was in no lost quorum, so nothing waited for its lease, which it may still have. */
  private static final long NO_QUORUM = -1;

  private static final long CHECK_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private PendingLosses() {}

  /** Submits {@code command}, whose lost nodes become pending if they may still be a quorum. */
  public static CompletableFuture<ClusterMetadata> changeNodes(
      MetadataService metadata, ChangeNodes command) {
    if (!command.isLost()) {
      return metadata.submit(command);
    }
    return metadata
        .commitDeclarations()
        .thenCompose(_ -> metadata.readLatest())
        .thenCompose(
            state ->
                countQuorums(state, command) > 0
                    ? addRecords(metadata, state, command)
                    : removeUnlessQuorum(metadata, command));
  }

  /** A concurrent loss of another holder can make the nodes a quorum before the commit. */
  private static CompletableFuture<ClusterMetadata> removeUnlessQuorum(
      MetadataService metadata, ChangeNodes command) {
    return metadata
        .submit(new MetadataCommand.Conditional(0, command))
        .exceptionallyCompose(
            failure -> {
              DatabaseException.requireStatus(failure, 503);
              ClusterMetadata state = metadata.getCurrent();
              return countQuorums(state, command) > 0
                  ? addRecords(metadata, state, command)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /** Returns the number of shards in which {@code command} would complete a lost quorum. */
  static int countQuorums(ClusterMetadata state, ChangeNodes command) {
    return LostQuorums.findQuorums(state, listReturnableIds(state, command)).size();
  }

  /** A declared directory cannot return, so a delay would save none of its changes. */
  private static Set<Integer> listReturnableIds(ClusterMetadata state, ChangeNodes command) {
    Set<Integer> nodeIds = new TreeSet<>(command.removedNodeIds());
    nodeIds.removeIf(id -> state.hasDeparted(id) || LostDisks.isDeclared(state, id));
    return nodeIds;
  }

  private static CompletableFuture<ClusterMetadata> addRecords(
      MetadataService metadata, ClusterMetadata observed, ChangeNodes command) {
    // Throws if the final command would be refused.
    new TopologyRules(observed).changeNodes(command);
    Set<Integer> nodeIds = listReturnableIds(observed, command);
    List<Integer> otherIds =
        command.removedNodeIds().stream().filter(id -> !nodeIds.contains(id)).toList();
    CompletableFuture<ClusterMetadata> result =
        metadata
            .submit(new ChangeNodes(command.addedNodes(), List.copyOf(nodeIds), false))
            .thenCompose(
                state ->
                    updateRecords(
                        metadata,
                        state,
                        records ->
                            nodeIds.forEach(id -> records.putIfAbsent(id, state.version()))));
    return otherIds.isEmpty()
        ? result
        : result.thenCompose(_ -> metadata.submit(new ChangeNodes(List.of(), otherIds, true)));
  }

  /** Returns the nodes whose removal as lost has not taken effect, as a new set. */
  public static Set<Integer> listNodeIds(ClusterMetadata state) {
    Set<Integer> nodeIds = new TreeSet<>(parseRecords(state).keySet());
    nodeIds.removeIf(state::hasDeparted);
    return nodeIds;
  }

  /**
   * Returns the nodes for whose leases the pending losses wait, by database name. {@link
   * #hasLeaseEnded} covers every database, so a node is listed for all of which it holds a copy.
   */
  public static Map<String, Set<Integer>> listQuorums(ClusterMetadata state) {
    Set<Integer> quorumIds = listQuorumNodeIds(state);
    Map<String, Set<Integer>> nodeIdsByDatabase = new TreeMap<>();
    for (DatabaseInfo database : state.databases().values()) {
      Set<Integer> holderIds = new TreeSet<>();
      for (int shardIndex = 0; shardIndex < database.getShardCount(); shardIndex++) {
        holderIds.addAll(LostQuorums.listHolderIds(database, shardIndex));
      }
      holderIds.retainAll(quorumIds);
      if (!holderIds.isEmpty() && !database.getState().isStaging()) {
        nodeIdsByDatabase.put(database.name(), holderIds);
      }
    }
    return nodeIdsByDatabase;
  }

  private static Set<Integer> listQuorumNodeIds(ClusterMetadata state) {
    return LostQuorums.findQuorums(state, listNodeIds(state)).stream()
        .flatMap(quorum -> quorum.nodeIds().stream())
        .collect(Collectors.toSet());
  }

  /** Returns whether {@code nodeId} was stopped, or had no lease, when its loss took effect. */
  public static boolean hasLeaseEnded(ClusterMetadata state, int nodeId) {
    return Objects.equals(parseRecords(state).get(nodeId), LEASE_ENDED);
  }

  /**
   * Call it once the {@link #listQuorums} of {@code state} are stopped, or have no lease. Fails
   * with status 409 if a node has withdrawn its loss since {@code state}.
   */
  public static CompletableFuture<?> completeLosses(
      MetadataService metadata, ClusterMetadata state) {
    Set<Integer> quorumIds = listQuorumNodeIds(state);
    return updateRecords(
        metadata,
        state,
        records ->
            listNodeIds(state)
                .forEach(id -> records.put(id, quorumIds.contains(id) ? LEASE_ENDED : NO_QUORUM)));
  }

  /**
   * Returns {@code next}, the result of {@code command}, with the removals that its records
   * complete. Throws status 409 if one of its pending losses could not take effect.
   */
  static ClusterMetadata applyRecords(SetClusterProperty command, ClusterMetadata next) {
    if (!command.name().equals(PROPERTY) || !next.hasFeatureLevel(FeatureLevels.LEVEL_6)) {
      return next;
    }
    Map<Integer, Long> records = parseRecords(next);
    List<Integer> lostIds =
        listNodeIds(next).stream()
            .filter(id -> Objects.requireNonNull(records.get(id)) <= LEASE_ENDED)
            .toList();
    ClusterMetadata base = next.withVersion(next.version() - 1);
    ClusterMetadata completed =
        new TopologyRules(base).changeNodes(new ChangeNodes(List.of(), lostIds, true));
    return lostIds.isEmpty() ? next : TopologyRules.startIndirectMoves(completed);
  }

  /** Returns the version of each record by node id, as a new map. */
  static Map<Integer, Long> parseRecords(ClusterMetadata state) {
    Map<Integer, Long> records = new TreeMap<>();
    String value = state.properties().get(PROPERTY);
    if (value != null) {
      for (String entry : value.split(",", -1)) {
        String[] fields = entry.split(":", -1);
        records.put(Integer.valueOf(fields[0]), Long.valueOf(fields[1]));
      }
    }
    return records;
  }

  /** From now on, withdraws the loss of this node, and on a voter completes those of the others. */
  static void scheduleCheck(EventLoop loop, MetadataService metadata, int localNodeId) {
    loop.schedule(
        CHECK_PERIOD_NANOS,
        () ->
            commitNextChange(metadata, localNodeId)
                .whenComplete((_, _) -> scheduleCheck(loop, metadata, localNodeId)));
  }

  private static CompletableFuture<?> commitNextChange(MetadataService metadata, int localNodeId) {
    ClusterMetadata state = metadata.getCurrent();
    Set<Integer> nodeIds = listNodeIds(state);
    if (nodeIds.contains(localNodeId)) {
      return updateRecords(metadata, state, records -> records.remove(localNodeId));
    }
    if (nodeIds.isEmpty() || !state.getVoterIds().contains(localNodeId)) {
      return CompletableFuture.completedFuture(null);
    }
    return canCompleteLosses(metadata, state)
        .thenCompose(
            canComplete ->
                canComplete
                    ? completeLosses(metadata, state).thenRun(() -> {})
                    : CompletableFuture.completedFuture(null));
  }

  /** A node that answers is about to withdraw its loss. */
  private static CompletableFuture<Boolean> canCompleteLosses(
      MetadataService metadata, ClusterMetadata state) {
    return LostQuorums.computeMaxDelay(metadata, listQuorums(state))
        .thenCompose(
            delay ->
                delay.isPositive()
                    ? CompletableFuture.completedFuture(false)
                    : Futures.collectAll(
                            listNodeIds(state).stream().map(metadata::probeNode).toList())
                        .thenApply(answers -> !answers.contains(true)));
  }

  /** Fails with status 409 if the records have changed since {@code state}. */
  private static CompletableFuture<ClusterMetadata> updateRecords(
      MetadataService metadata, ClusterMetadata state, Consumer<Map<Integer, Long>> update) {
    Map<Integer, Long> records = parseRecords(state);
    update.accept(records);
    String value =
        records.entrySet().stream()
            .map(entry -> entry.getKey() + ":" + entry.getValue())
            .collect(Collectors.joining(","));
    return metadata.submit(
        new SetClusterProperty(
            PROPERTY, state.properties().get(PROPERTY), value.isEmpty() ? null : value));
  }
}
