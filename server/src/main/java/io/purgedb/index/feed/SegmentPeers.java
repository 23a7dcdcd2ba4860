package io.purgedb.index.feed;

import io.purgedb.model.ShardId;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Rpc;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the indexes of a worker need from its replication to transfer segments. */
public interface SegmentPeers {
  Rpc getRpc();

  /** Returns the local copy of {@code shard}, if it may be a source. */
  @Nullable ShardStore findSource(ShardId shard);

  /** Returns the update sequence of the last record that {@code copy} took from a peer, or 0. */
  long getTransferredSequence(ShardStore copy);

  /** Returns whether {@code copy} is likely to take more records soon. */
  boolean isReceivingRecords(ShardStore copy);

  /** Returns the nodes with another copy that respond, and none below feature level 7. */
  List<Integer> listSourceNodeIds(ShardStore copy);
}
