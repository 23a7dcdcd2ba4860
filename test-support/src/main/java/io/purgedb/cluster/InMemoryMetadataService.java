package io.purgedb.cluster;

import static java.util.Objects.requireNonNull;

import io.purgedb.cluster.lifecycle.DatabaseLifecycle;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.cluster.lifecycle.RestorePhase;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.transport.LeaseFence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Applies commands with the production rules, immediately and deterministically, and calls the
 * listeners on the submitting thread. All nodes of a test may share one instance.
 */
public final class InMemoryMetadataService implements MetadataService {
  private final LeaseFence leaseFence = new LeaseFence();
  private final List<Consumer<ClusterMetadata>> listeners = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(0);
  private volatile ClusterMetadata state;
  private volatile boolean acceptsReads = true;
  private volatile boolean acceptsCommands = true;

  /** Creates a cluster of the nodes 0 to {@code nodeCount - 1}, without zones. */
  public InMemoryMetadataService(int nodeCount) {
    this(createNodes(nodeCount, 0));
  }

  public InMemoryMetadataService(List<NodeInfo> nodes) {
    this(nodes, FeatureLevels.SUPPORTED.max());
  }

  public InMemoryMetadataService(List<NodeInfo> nodes, int featureLevel) {
    state =
        MetadataRules.createFirstVersion("in-memory", Placement.assignVoters(nodes), featureLevel);
  }

  /** Returns nodes that alternate between {@code zoneCount} zones, or have none if that is 0. */
  public static List<NodeInfo> createNodes(int nodeCount, int zoneCount) {
    return IntStream.range(0, nodeCount)
        .mapToObj(
            id -> new NodeInfo(id, zoneCount == 0 ? "" : "z" + id % zoneCount, "n" + id, 1, false))
        .toList();
  }

  public DatabaseInfo createDatabase(String name, int shardCount) {
    return requireNonNull(
        submit(new MetadataCommand.CreateDatabase(name, shardCount)).join().databases().get(name));
  }

  /** Returns the command that begins to restore a backup over {@code replaced}. */
  public static MetadataCommand createRestoreCommand(DatabaseInfo replaced, RestorePhase phase) {
    return new MetadataCommand.BeginRestore(
        replaced.name(),
        replaced.getShardCount(),
        replaced.hashKey(),
        replaced.revsLimit(),
        Map.of(),
        true,
        "instance",
        new DatabaseState.Staging(phase, 0, false, 0));
  }

  /** Returns a new staging database in {@code phase}, for which no job runs. */
  public DatabaseInfo beginRestore(DatabaseInfo replaced, RestorePhase phase) {
    return RestoreRules.getStagingDatabase(
        submit(createRestoreCommand(replaced, phase)).join(), replaced.name());
  }

  /** Makes {@code database} a restored one, which has the id of its original by coincidence. */
  public synchronized DatabaseInfo markRestored(DatabaseInfo database) {
    DatabaseInfo current = state.getCurrentState(database);
    DatabaseLifecycle lifecycle = new DatabaseLifecycle("1", true, 0, current.getState(), 0);
    SortedMap<String, DatabaseInfo> databases = new TreeMap<>(state.databases());
    databases.put(
        current.name(), current.withLifecycle(lifecycle, current.indexes(), current.properties()));
    state = MetadataRules.incrementVersion(state.withDatabases(databases));
    List.copyOf(listeners).forEach(listener -> listener.accept(state));
    return state.getCurrentState(database);
  }

  /** Continues from {@code base}, as {@code accept-loss} does if all later changes are lost. */
  public synchronized void acceptLossSince(ClusterMetadata base) {
    state =
        base.withHistory(
            base.getHistory()
                .appendTimeline(
                    new MetadataHistory.Timeline(
                        random.nextLong(), base.version(), state.version() + 2, List.of())));
    List.copyOf(listeners).forEach(listener -> listener.accept(state));
  }

  /** Makes {@link #readLatest} or {@link #submit} fail as without a majority of the voters. */
  public void setAvailability(boolean acceptsReads, boolean acceptsCommands) {
    this.acceptsReads = acceptsReads;
    this.acceptsCommands = acceptsCommands;
  }

  @Override
  public CompletableFuture<ClusterMetadata> readFromQuorum(DatabaseInfo database) {
    return CompletableFuture.completedFuture(state);
  }

  @Override
  public Set<Integer> listFencedNodeIds() {
    return state.listDepartedNodeIds();
  }

  @Override
  public VoterState getVoterState() {
    return VoterState.VOTING;
  }

  @Override
  public CompletableFuture<Boolean> declareLost(int nodeId) {
    return CompletableFuture.completedFuture(false);
  }

  @Override
  public LeaseFence getLeaseFence() {
    return leaseFence;
  }

  @Override
  public ClusterMetadata getCurrent() {
    return state;
  }

  @Override
  public synchronized void addListener(Consumer<ClusterMetadata> listener) {
    listeners.add(listener);
    listener.accept(state);
  }

  @Override
  public CompletableFuture<ClusterMetadata> readLatest() {
    return acceptsReads ? CompletableFuture.completedFuture(state) : createNoMajorityFailure();
  }

  @Override
  public synchronized CompletableFuture<ClusterMetadata> submit(MetadataCommand command) {
    if (!acceptsCommands) {
      return createNoMajorityFailure();
    }
    byte[] hashKey = new byte[MetadataRules.HASH_KEY_BYTES];
    random.nextBytes(hashKey);
    try {
      state = MetadataRules.apply(state, command, hashKey);
    } catch (DatabaseException exception) {
      return CompletableFuture.failedFuture(exception);
    }
    List.copyOf(listeners).forEach(listener -> listener.accept(state));
    return CompletableFuture.completedFuture(state);
  }

  private static CompletableFuture<ClusterMetadata> createNoMajorityFailure() {
    return CompletableFuture.failedFuture(
        DatabaseException.createUnavailable("No majority of the metadata voters is available."));
  }
}
