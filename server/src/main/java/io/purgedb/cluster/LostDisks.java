package io.purgedb.cluster;

import io.purgedb.cluster.MetadataCommand.SetClusterProperty;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.cluster.raft.StateFile;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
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
 * lost-disks} until it is committed. The value is a list of node ids (4 bytes), each with the
 * generation that was declared lost (8). The local node's id marks this directory as lost.
 *
 * <p>Only {@link #listNodeIds} may be called from other threads.
 */
final class LostDisks {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostDisks.class);
  private static final String PROPERTY_PREFIX = "_disk_generation/";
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
    if (pendingGenerations.containsKey(localNodeId)) {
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

  /** Returns whether {@code state} lacks a declaration that {@code known} has. */
  static boolean lacksDeclaration(ClusterMetadata state, ClusterMetadata known) {
    return known.properties().keySet().stream()
        .filter(name -> name.startsWith(PROPERTY_PREFIX))
        .map(name -> Integer.parseInt(name.substring(PROPERTY_PREFIX.length())))
        .anyMatch(nodeId -> countDeclarations(state, nodeId) < countDeclarations(known, nodeId));
  }

  /** Returns the nodes with a pending or committed declaration. */
  Set<Integer> listNodeIds(ClusterMetadata state) {
    Set<Integer> nodeIds = new TreeSet<>(state.nodes().keySet());
    nodeIds.removeIf(nodeId -> !isDeclared(state, nodeId) && !isPending(state, nodeId));
    return nodeIds;
  }

  /** Returns whether this node has a declaration for {@code nodeId} that {@code state} lacks. */
  boolean isPending(ClusterMetadata state, int nodeId) {
    return getGeneration(state, nodeId) <= pendingGenerations.getOrDefault(nodeId, -1L);
  }

  /** Completes when the declaration is durable on this node. */
  CompletableFuture<Void> addDeclaration(ClusterMetadata state, int nodeId) {
    if (!isDeclared(state, nodeId)) {
      setPendingGeneration(nodeId, getGeneration(state, nodeId));
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    file.runWhenDurable(() -> result.complete(null));
    return result;
  }

  /** Drops the pending declaration of {@code nodeId}, if there is one. */
  void removeDeclaration(int nodeId) {
    if (nodeId != localNodeId && pendingGenerations.containsKey(nodeId)) {
      Map<Integer, Long> generations = new TreeMap<>(pendingGenerations);
      generations.remove(nodeId);
      pendingGenerations = generations;
      file.write(generations);
    }
  }

  /**
   * Returns whether {@code state} shows that this node's directory is lost, and if so stops the
   * node. A node that has also been removed continues, so that it erases its copies.
   *
   * @param cached the newest state of this directory
   * @param isCacheCorrupt whether version 0 of {@code cached} is due to a corrupt file
   */
  boolean stopIfLost(ClusterMetadata state, ClusterMetadata cached, boolean isCacheCorrupt) {
    if (pendingGenerations.containsKey(localNodeId)) {
      return true;
    }
    boolean isLost =
        cached.version() == 0
            ? isCacheCorrupt && isDeclared(state, localNodeId)
            : countDeclarations(state, localNodeId) > countDeclarations(cached, localNodeId);
    if (!isLost || (state.version() > cached.version() && state.hasDeparted(localNodeId))) {
      return false;
    }
    setPendingGeneration(localNodeId, Long.MAX_VALUE);
    file.runWhenDurable(() -> loop.halt(createLostDirectoryError()));
    return true;
  }

  /** Commits the pending declarations and the admission of this directory, from now on. */
  void scheduleCommits(MetadataService metadata) {
    loop.schedule(
        CHECK_PERIOD_NANOS,
        () -> commitNextChange(metadata).whenComplete((_, _) -> scheduleCommits(metadata)));
  }

  private CompletableFuture<?> commitNextChange(MetadataService metadata) {
    ClusterMetadata current = metadata.getCurrent();
    if (pendingGenerations.containsKey(localNodeId) || current.hasDeparted(localNodeId)) {
      return CompletableFuture.completedFuture(null);
    }
    if (isDeclared(current, localNodeId)) {
      return metadata.submit(createIncrementCommand(current, localNodeId));
    }
    if (pendingGenerations.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    // An empty directory may withdraw the declaration while this read waits for a majority.
    return metadata.readLatest().thenCompose(latest -> commitDeclaration(metadata, latest));
  }

  private CompletableFuture<ClusterMetadata> commitDeclaration(
      MetadataService metadata, ClusterMetadata latest) {
    for (int nodeId : pendingGenerations.keySet()) {
      if (nodeId != localNodeId && isPending(latest, nodeId) && !latest.hasDeparted(nodeId)) {
        return metadata.submit(createIncrementCommand(latest, nodeId));
      }
      removeDeclaration(nodeId);
    }
    return CompletableFuture.completedFuture(latest);
  }

  private void setPendingGeneration(int nodeId, long generation) {
    Map<Integer, Long> generations = new TreeMap<>(pendingGenerations);
    generations.put(nodeId, generation);
    pendingGenerations = generations;
    file.write(generations);
  }

  private static long countDeclarations(ClusterMetadata state, int nodeId) {
    return Math.ceilDiv(getGeneration(state, nodeId), 2);
  }

  private static MetadataCommand createIncrementCommand(ClusterMetadata state, int nodeId) {
    String name = PROPERTY_PREFIX + nodeId;
    return new SetClusterProperty(
        name, state.properties().get(name), Long.toString(getGeneration(state, nodeId) + 1));
  }

  private IOException createLostDirectoryError() {
    return new IOException(
        "the data_directory of node "
            + localNodeId
            + " was declared lost; erase it and start the node with an empty one");
  }
}
