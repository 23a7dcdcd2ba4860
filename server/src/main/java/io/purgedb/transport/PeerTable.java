package io.purgedb.transport;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes that one {@link Rpc} has exchanged messages with, and which of them are fenced. */
final class PeerTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerTable.class);

  private final int localNodeId;
  private final Int2ObjectMap<PeerState> peers = new Int2ObjectOpenHashMap<>();
  private Set<Integer> fencedNodeIds = Set.of();

  PeerTable(int localNodeId) {
    this.localNodeId = localNodeId;
  }

  Collection<PeerState> getAll() {
    return peers.values();
  }

  void setFencedNodeIds(Set<Integer> nodeIds) {
    if (!nodeIds.equals(fencedNodeIds)) {
      LOGGER.info("Fenced nodes, which are removed or declared lost: {}", nodeIds);
      fencedNodeIds = nodeIds;
      peers.values().forEach(this::updateFence);
    }
  }

  PeerState getPeer(int nodeId) {
    PeerState peer = peers.get(nodeId);
    if (peer == null) {
      peer = new PeerState(nodeId);
      updateFence(peer);
      peers.put(nodeId, peer);
    }
    return peer;
  }

  private void updateFence(PeerState peer) {
    peer.isFenced = fencedNodeIds.contains(peer.nodeId) || fencedNodeIds.contains(localNodeId);
  }
}
