package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.SetClusterProperty;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.cluster.raft.StateFile;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a data directory that an operator declared lost out of the cluster, and admits an empty one
 * under the same node id.
 *
 * <p>The cluster property {@code _disk_generation/<node id>} is odd from a declaration until that
 * node has an empty directory, and even otherwise. A directory is lost if it first sees an odd
 * generation, or any later one, after it has cached an earlier one.
 *
 * <p>A declaration needs no Raft majority: it is <em>pending</em> in the {@link StateFile} {@code
 * lost-disks} until it is committed. The value is a list of node ids (4 bytes), each with the last
 * generation that has ended (8). An even one was declared lost. An odd one means that an empty
 * directory has since succeeded the declared one. That directory stores the same entry for its own
 * node and commits it, so a late commit of the declaration does not apply to it. The local entry
 * {@link #LOST_GENERATION} marks this directory as lost.
 *
 * <p>Only {@link #listNodeIds} and {@link #commitPendingChanges} may be called from other threads.
 */
final class LostDisks {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostDisks.class);
  private static final String PROPERTY_PREFIX = "_disk_generation/";
  private static final long LOST_GENERATION = Long.MAX_VALUE;
  private static final long CHECK_PERIOD_NANOS = Duration.ofMillis(200).toNanos();

  private final EventLoop loop;
  private final int localNodeId;
  private final StateFile<Map<Integer, Long>> file;
  private volatile Map<Integer, Long> pendingGenerations = Map.of();

  /** Reads the pending declarations, and throws if this directory was declared lost. Blocks. */
  LostDisks(EventLoop loop, FileSystem fileSystem, Path directory, int localNodeId)
      throws IOException {
    this.loop = loop;
    this.localNodeId = localNodeId;
    file = new StateFile<>(loop, fileSystem, directory, "lost-disks", Codecs.LONGS_BY_NODE_ID);
    try {
      Map<Integer, Long> stored = file.read();
      pendingGenerations = stored != null ? stored : Map.of();
    } catch (StateFile.CorruptFileException exception) {
      LOGGER.error("Using only the committed declarations because {}", exception.getMessage());
    }
    if (isLocalDirectoryLost()) {
      throw createLostDirectoryError();
    }
  }

  static long getGeneration(ClusterMetadata state, int nodeId) {
    return Long.parseLong(state.properties().getOrDefault(PROPERTY_PREFIX + nodeId, "0"));
  }

  /** Returns whether {@code state} declares the directory of {@code nodeId} lost. */
  static boolean isDeclared(ClusterMetadata state, int nodeId) {
    return getGeneration(state, nodeId) % 2 == 1;
  }

  /** Returns whether {@code nodeId} sent {@code state} from a directory that was declared lost. */
  boolean isFromDeclaredDirectory(ClusterMetadata state, int nodeId, ClusterMetadata cached) {
    return isPending(state, nodeId)
        || countDeclarations(state, nodeId) < countDeclarations(cached, nodeId);
  }

  /** Returns the nodes with a pending or committed declaration. */
  Set<Integer> listNodeIds(ClusterMetadata state) {
    Set<Integer> nodeIds = new TreeSet<>(state.nodes().keySet());
    nodeIds.removeIf(nodeId -> !isDeclared(state, nodeId) && !isPending(state, nodeId));
    return nodeIds;
  }

  /** Returns whether this node has a declaration for {@code nodeId} that {@code state} lacks. */
  private boolean isPending(ClusterMetadata state, int nodeId) {
    long generation = pendingGenerations.getOrDefault(nodeId, -1L);
    return generation % 2 == 0 && getGeneration(state, nodeId) <= generation;
  }

  /** Completes when the declaration is durable on this node. */
  CompletableFuture<Void> addDeclaration(ClusterMetadata state, int nodeId) {
    long generation = getKnownGeneration(state, nodeId);
    if (generation % 2 == 0) {
      setPendingGeneration(nodeId, generation);
    }
    return awaitDurability();
  }

  /**
   * Records that {@code nodeId} has an empty directory, which ends its pending declaration.
   *
   * @return the generation of that directory if {@code state} lacks it, or else 0
   */
  long admitEmptyDirectory(ClusterMetadata state, int nodeId) {
    if (isPending(state, nodeId)) {
      setPendingGeneration(nodeId, getKnownGeneration(state, nodeId));
    }
    return hasUncommittedGeneration(state, nodeId) ? getKnownGeneration(state, nodeId) : 0;
  }

  /** Durably stores another node's result of {@link #admitEmptyDirectory} for this directory. */
  CompletableFuture<Void> adoptGeneration(long generation) {
    if (generation - 1 > pendingGenerations.getOrDefault(localNodeId, -1L)) {
      setPendingGeneration(localNodeId, generation - 1);
    }
    return generation == 0 ? CompletableFuture.completedFuture(null) : awaitDurability();
  }

  /**
   * Returns whether {@code state} shows that this node's directory is lost, and if so stops the
   * node. A node that has also been removed continues, so that it erases its copies.
   *
   * @param cached the newest state of this directory
   * @param isCacheCorrupt whether version 0 of {@code cached} is due to a corrupt file
   */
  boolean stopIfLost(ClusterMetadata state, ClusterMetadata cached, boolean isCacheCorrupt) {
    if (isLocalDirectoryLost()) {
      return true;
    }
    boolean isLost =
        cached.version() == 0
            ? isCacheCorrupt && isDeclared(state, localNodeId)
            : countDeclarations(state, localNodeId)
                > Math.ceilDiv(getKnownGeneration(cached, localNodeId), 2);
    if (!isLost
        || (state.getHistory().supersedesState(cached.getHistory())
            && state.hasDeparted(localNodeId))) {
      return false;
    }
    setPendingGeneration(localNodeId, LOST_GENERATION);
    file.runWhenDurable(() -> loop.halt(createLostDirectoryError()));
    return true;
  }

  /**
   * From now on, commits the pending declarations and the admission of this directory, and then
   * ends the {@link UnconfirmedDeclarations}.
   */
  void scheduleCommits(MetadataService metadata, MetadataDistributor distributor) {
    loop.schedule(
        CHECK_PERIOD_NANOS,
        () ->
            commitNextChange(metadata, distributor)
                .whenComplete((_, _) -> scheduleCommits(metadata, distributor)));
  }

  private CompletableFuture<?> commitNextChange(
      MetadataService metadata, MetadataDistributor distributor) {
    ClusterMetadata current = metadata.getCurrent();
    if (isLocalDirectoryLost() || current.hasDeparted(localNodeId)) {
      return CompletableFuture.completedFuture(null);
    }
    if (isDeclared(current, localNodeId)) {
      long generation =
          Math.max(
              getGeneration(current, localNodeId) + 1, getKnownGeneration(current, localNodeId));
      return metadata.submit(createGenerationCommand(current, localNodeId, generation));
    }
    if (findPendingCommand(current).isEmpty()) {
      // The successor of a directory whose declaration is uncommitted would confirm in its place.
      return current.listRemainingNodeIds().stream()
              .anyMatch(id -> hasUncommittedGeneration(current, id))
          ? CompletableFuture.completedFuture(null)
          : UnconfirmedDeclarations.removeConfirmedRecord(metadata, distributor, localNodeId);
    }
    return commitPendingCommand(metadata);
  }

  /** Completes once the cache includes every pending entry, whichever node commits it. */
  CompletableFuture<Void> commitPendingChanges(MetadataService metadata) {
    if (findPendingCommand(metadata.getCurrent()).isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long version = metadata.getCurrent().version();
    return commitPendingCommand(metadata)
        .exceptionallyCompose(
            failure -> {
              DatabaseException.requireStatus(failure, 409);
              return metadata
                  .readLatest()
                  .thenCompose(
                      latest ->
                          latest.version() > version
                              ? CompletableFuture.completedFuture(latest)
                              : CompletableFuture.failedFuture(failure));
            })
        .thenCompose(_ -> commitPendingChanges(metadata));
  }

  private CompletableFuture<ClusterMetadata> commitPendingCommand(MetadataService metadata) {
    // An empty directory may end the declaration while this read waits for a majority.
    return metadata
        .readLatest()
        .thenCompose(
            latest ->
                findPendingCommand(latest)
                    .map(metadata::submit)
                    .orElseGet(() -> CompletableFuture.completedFuture(latest)));
  }

  private Optional<MetadataCommand> findPendingCommand(ClusterMetadata state) {
    return pendingGenerations.keySet().stream()
        .filter(
            id -> id == localNodeId ? hasUncommittedGeneration(state, id) : isPending(state, id))
        .filter(id -> !state.hasDeparted(id))
        .findFirst()
        .map(id -> createGenerationCommand(state, id, getKnownGeneration(state, id)));
  }

  private boolean isLocalDirectoryLost() {
    return pendingGenerations.getOrDefault(localNodeId, -1L) == LOST_GENERATION;
  }

  boolean hasUncommittedGeneration(ClusterMetadata state, int nodeId) {
    return getKnownGeneration(state, nodeId) > getGeneration(state, nodeId);
  }

  /** Returns the generation of {@code nodeId} once {@code state} includes the pending entry. */
  private long getKnownGeneration(ClusterMetadata state, int nodeId) {
    long ended = pendingGenerations.getOrDefault(nodeId, -1L);
    return Math.max(getGeneration(state, nodeId), ended == LOST_GENERATION ? 0 : ended + 1);
  }

  private CompletableFuture<Void> awaitDurability() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    file.runWhenDurable(() -> result.complete(null));
    return result;
  }

  private void setPendingGeneration(int nodeId, long generation) {
    Map<Integer, Long> generations = new TreeMap<>(pendingGenerations);
    generations.put(nodeId, generation);
    pendingGenerations = generations;
    file.write(generations);
  }

  static long countDeclarations(ClusterMetadata state, int nodeId) {
    return Math.ceilDiv(getGeneration(state, nodeId), 2);
  }

  private static MetadataCommand createGenerationCommand(
      ClusterMetadata state, int nodeId, long generation) {
    String name = PROPERTY_PREFIX + nodeId;
    return new SetClusterProperty(name, state.properties().get(name), Long.toString(generation));
  }

  private IOException createLostDirectoryError() {
    return new IOException(
        "the data_directory of node "
            + localNodeId
            + " was declared lost; erase it and start the node with an empty one");
  }
}
