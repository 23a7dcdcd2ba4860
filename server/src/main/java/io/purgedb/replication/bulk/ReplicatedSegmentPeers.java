package io.purgedb.replication.bulk;

import io.purgedb.index.feed.SegmentPeers;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.LocalCopies;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Rpc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Offers the indexes of a copy the sources of its records as sources of segments. */
public record ReplicatedSegmentPeers(QuorumContext context, LocalCopies copies)
    implements SegmentPeers {
  @Override
  public Rpc getRpc() {
    return context.rpc();
  }

  @Override
  public @Nullable ShardStore findSource(ShardId shard) {
    ShardCopy copy = copies.findCopy(shard);
    return copy != null && copy.isActive() ? copy.store : null;
  }

  @Override
  public long getTransferredSequence(ShardStore store) {
    ShardCopy copy = copies.findCopy(store.getShard());
    return copy == null ? 0 : copy.unsyncedChanges.getTransferredSequence();
  }

  @Override
  public boolean isReceivingRecords(ShardStore store) {
    ShardCopy copy = copies.findCopy(store.getShard());
    return copy != null && TransferQueue.isTransferring(context.rpc(), copy);
  }

  @Override
  public List<Integer> listSourceNodeIds(ShardStore store) {
    ShardCopy copy = copies.findCopy(store.getShard());
    return copy == null || !context.hasLevel7()
        ? List.of()
        : copy.role.getPulledLinks().stream()
            .map(PeerLink::getNodeId)
            .filter(context.rpc()::isResponsive)
            .toList();
  }
}
