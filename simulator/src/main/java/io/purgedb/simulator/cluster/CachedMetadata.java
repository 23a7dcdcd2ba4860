package io.purgedb.simulator.cluster;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.model.DatabaseException;
import io.purgedb.transport.LeaseFence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One node's view of the metadata group, which can be cut off, skip versions and roll back. */
public final class CachedMetadata implements MetadataService {
  private final LeaseFence leaseFence = new LeaseFence();
  private final MetadataService group;
  private final List<Consumer<ClusterMetadata>> listeners = new ArrayList<>();
  private final Set<Integer> declaredNodeIds = new TreeSet<>();
  private Duration fenceDelay = Duration.ZERO;
  private ClusterMetadata current;
  private boolean isConnected = true;
  private boolean refusesCommands;

  CachedMetadata(MetadataService group) {
    this.group = group;
    current = group.getCurrent();
    group.addListener(_ -> followGroup());
  }

  public void setConnected(boolean isConnected) {
    this.isConnected = isConnected;
    followGroup();
  }

  /** While it is set, {@link #submit} fails, and reads still succeed. */
  public void setRefusesCommands(boolean refusesCommands) {
    this.refusesCommands = refusesCommands;
  }

  /** Replaces the cache of a node that is down, and cuts the node off from the group. */
  public void rollBack(ClusterMetadata state) {
    isConnected = false;
    current = state;
  }

  void withdrawDeclaration(int nodeId) {
    declaredNodeIds.remove(nodeId);
  }

  void removeListeners() {
    listeners.clear();
  }

  @Override
  public LeaseFence getLeaseFence() {
    return leaseFence;
  }

  @Override
  public ClusterMetadata getCurrent() {
    return current;
  }

  @Override
  public void addListener(Consumer<ClusterMetadata> listener) {
    listeners.add(listener);
    listener.accept(current);
  }

  @Override
  public CompletableFuture<ClusterMetadata> readLatest() {
    return isConnected ? group.readLatest() : createFailure();
  }

  @Override
  public CompletableFuture<ClusterMetadata> submit(MetadataCommand command) {
    return isConnected && !refusesCommands ? group.submit(command) : createFailure();
  }

  @Override
  public CompletableFuture<ClusterMetadata> readFromQuorum(DatabaseInfo database) {
    return readLatest();
  }

  /** Sets how long lost nodes keep their leases, which the simulated cluster does not model. */
  public void setFenceDelay(Duration delay) {
    fenceDelay = delay;
  }

  @Override
  public CompletableFuture<Duration> computeFenceDelay(
      DatabaseInfo database, Set<Integer> lostIds) {
    return CompletableFuture.completedFuture(fenceDelay);
  }

  @Override
  public Set<Integer> listFencedNodeIds() {
    Set<Integer> nodeIds = current.listDepartedNodeIds();
    nodeIds.addAll(declaredNodeIds);
    return nodeIds;
  }

  @Override
  public VoterState getVoterState() {
    return group.getVoterState();
  }

  @Override
  public CompletableFuture<Boolean> declareLost(int nodeId) {
    declaredNodeIds.add(nodeId);
    return group.declareLost(nodeId);
  }

  private void followGroup() {
    if (isConnected && group.getCurrent().version() > current.version()) {
      current = group.getCurrent();
      List.copyOf(listeners).forEach(listener -> listener.accept(current));
    }
  }

  private static CompletableFuture<ClusterMetadata> createFailure() {
    return CompletableFuture.failedFuture(
        DatabaseException.createUnavailable("The node is cut off from the metadata group."));
  }
}
