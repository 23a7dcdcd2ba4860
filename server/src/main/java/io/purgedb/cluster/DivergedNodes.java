package io.purgedb.cluster;

import io.purgedb.cluster.raft.StateFile;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.transport.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The members whose last reported state has diverged from this node's. Both histories may hold
 * acknowledged changes, so only an operator can select one. An entry ends when its node reports
 * another state or is declared lost, or when {@code accept-loss} abandons either history.
 *
 * <p>The entries outlast a restart in the {@link StateFile} {@code diverged-nodes}: a list of node
 * ids (4 bytes), each with the version (8) and the timelines of its state.
 *
 * <p>Only {@link #listNodeIds} and {@link #findReason} may be called from other threads.
 */
final class DivergedNodes {
  private static final Logger LOGGER = LoggerFactory.getLogger(DivergedNodes.class);

  private static final Codec<Map<Integer, MetadataHistory>> CODEC =
      new Codec<>(
          (buffer, histories) ->
              Encoding.writeList(
                  buffer,
                  histories.entrySet(),
                  (_, entry) ->
                      MetadataHistory.writeTimelines(
                          buffer.writeInt(entry.getKey()).writeLong(entry.getValue().version()),
                          entry.getValue().timelines())),
          buffer -> {
            Map<Integer, MetadataHistory> histories = new TreeMap<>();
            for (int count = Encoding.readVarInt(buffer); count > 0; count--) {
              histories.put(
                  buffer.readInt(),
                  new MetadataHistory(buffer.readLong(), MetadataHistory.readTimelines(buffer)));
            }
            return histories;
          });

  private final StateFile<Map<Integer, MetadataHistory>> file;
  private final MetadataCache cache;
  private final LostDisks lostDisks;
  private final int localNodeId;
  private final Map<Integer, MetadataHistory> historiesByNodeId = new TreeMap<>();
  private Map<Integer, MetadataHistory> storedHistories = Map.of();
  private volatile Set<Integer> nodeIds = Set.of();
  private volatile @Nullable String reason;

  /** Reads the stored entries. Blocks. */
  DivergedNodes(
      EventLoop loop,
      FileSystem fileSystem,
      Path directory,
      MetadataCache cache,
      LostDisks lostDisks,
      int localNodeId)
      throws IOException {
    this.cache = cache;
    this.lostDisks = lostDisks;
    this.localNodeId = localNodeId;
    file = new StateFile<>(loop, fileSystem, directory, "diverged-nodes", CODEC);
    try {
      storedHistories = Objects.requireNonNullElse(file.read(), Map.of());
    } catch (StateFile.CorruptFileException exception) {
      LOGGER.error("Forgetting the diverged nodes because {}", exception.getMessage());
    }
    historiesByNodeId.putAll(storedHistories);
    cache.addListener(_ -> removeEndedEntries());
  }

  Set<Integer> listNodeIds() {
    return nodeIds;
  }

  Optional<String> findReason() {
    return Optional.ofNullable(reason);
  }

  Collection<MetadataHistory> listHistories() {
    return historiesByNodeId.values();
  }

  void addNode(int nodeId, MetadataHistory history) {
    historiesByNodeId.put(nodeId, history);
    removeEndedEntries();
  }

  void removeNode(int nodeId) {
    if (historiesByNodeId.remove(nodeId) != null) {
      removeEndedEntries();
    }
  }

  /** Call it after a declaration. */
  void removeEndedEntries() {
    ClusterMetadata state = cache.getNewest();
    historiesByNodeId
        .entrySet()
        .removeIf(
            entry ->
                state.hasDeparted(entry.getKey())
                    || lostDisks.listNodeIds(state).contains(entry.getKey())
                    || !state.getHistory().hasDivergedFrom(entry.getValue()));
    reason = historiesByNodeId.isEmpty() ? null : formatReason(state);
    if (!nodeIds.containsAll(historiesByNodeId.keySet())) {
      LOGGER.error("{}", reason);
    }
    nodeIds = new TreeSet<>(historiesByNodeId.keySet());
    if (!historiesByNodeId.equals(storedHistories)) {
      storedHistories = new TreeMap<>(historiesByNodeId);
      file.write(storedHistories);
    }
  }

  private String formatReason(ClusterMetadata state) {
    return ("The metadata has diverged: node %d has %s, but %s. Start all nodes on directories of"
            + " one history, or run accept-loss with --metadata-from NODE (`metadata_from`), which"
            + " keeps that node's history and erases the databases that only others have.")
        .formatted(
            localNodeId,
            state.getHistory().describeState(),
            historiesByNodeId.entrySet().stream()
                .map(entry -> "node " + entry.getKey() + " has " + entry.getValue().describeState())
                .collect(Collectors.joining(", ")));
  }
}
