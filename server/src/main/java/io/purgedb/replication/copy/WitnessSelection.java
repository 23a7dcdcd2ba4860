package io.purgedb.replication.copy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.model.Encoding;
import io.purgedb.storage.Store;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Selects the nodes that witness a store: those that follow its node in id order. The store
 * attribute keeps the selection, so that a new member displaces no witness that has the counter.
 */
final class WitnessSelection {
  private static final String ATTRIBUTE = "witness_nodes";

  /** Leaves three outside the placement of any shard. */
  private static final int MAX_WITNESS_COUNT = 5;

  /** In a smaller cluster, every node holds every shard and knows its peers' progress. */
  private static final int MIN_NODE_COUNT = 4;

  private WitnessSelection() {}

  static List<Integer> selectWitnesses(
      Store store, ClusterMetadata state, int localNodeId, Set<Integer> fencedNodeIds) {
    if (state.nodes().size() < MIN_NODE_COUNT) {
      return List.of();
    }
    byte[] saved = store.getAttribute(ATTRIBUTE);
    List<Integer> savedIds =
        saved == null
            ? List.of()
            : Encoding.readList(Unpooled.wrappedBuffer(saved), ByteBuf::readInt);
    List<Integer> nodeIds =
        Stream.of(savedIds, state.nodes().tailMap(localNodeId).keySet(), state.nodes().keySet())
            .flatMap(Collection::stream)
            .filter(id -> state.nodes().containsKey(id))
            .filter(id -> id != localNodeId && !fencedNodeIds.contains(id))
            .distinct()
            .limit(MAX_WITNESS_COUNT)
            .toList();
    if (!nodeIds.equals(savedIds)) {
      store.setAttribute(
          ATTRIBUTE,
          Codecs.encode(
              (buffer, ids) -> Encoding.writeList(buffer, ids, ByteBuf::writeInt), nodeIds));
    }
    return nodeIds;
  }
}
