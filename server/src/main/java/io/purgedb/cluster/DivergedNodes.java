package io.purgedb.cluster;

import java.util.Collection;
import java.util.Map;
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
 * <p>Only {@link #listNodeIds} and {@link #findReason} may be called from other threads.
 */
final class DivergedNodes {
  private static final Logger LOGGER = LoggerFactory.getLogger(DivergedNodes.class);

  private final MetadataCache cache;
  private final LostDisks lostDisks;
  private final int localNodeId;
  private final Map<Integer, MetadataHistory> historiesByNodeId = new TreeMap<>();
  private volatile Set<Integer> nodeIds = Set.of();
  private volatile @Nullable String reason;

  DivergedNodes(MetadataCache cache, LostDisks lostDisks, int localNodeId) {
    this.cache = cache;
    this.lostDisks = lostDisks;
    this.localNodeId = localNodeId;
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
