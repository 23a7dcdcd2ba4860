package io.purgedb.replication.bulk;

import io.purgedb.replication.copy.CopyRole;
import io.purgedb.replication.copy.CopyState;
import io.purgedb.replication.copy.PeerLink;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.transport.Rpc;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Makes the record transfers of one worker finish one after another, so that each shard regains its
 * third copy early. A copy is queued while its catch-up succeeds, and mostly by records. Merges are
 * limited by round trips, and so run for many copies at once.
 */
public final class TransferQueue {
  /** One copy's records fill the log while the other compares its next page. */
  private static final int MAX_ACTIVE_COPY_COUNT = 2;

  /** The shards that lack a copy precede moves, and then the shortest transfer is first. */
  private static final Comparator<ShardCopy> PRIORITY_ORDER =
      Comparator.comparing((ShardCopy copy) -> copy.role.getKind() != CopyRole.Kind.HOLDER)
          .thenComparingLong(TransferQueue::getPendingCount);

  private final Rpc rpc;
  private final int minStepKeyCount;
  private final Set<ShardCopy> queuedCopies = new LinkedHashSet<>();

  /** A step that fetches fewer than {@code minStepKeyCount} keys changes nothing. */
  public TransferQueue(Rpc rpc, int minStepKeyCount) {
    this.rpc = rpc;
    this.minStepKeyCount = minStepKeyCount;
  }

  /** Returns whether {@code copy} should only pull purges for now. */
  public boolean isWaiting(ShardCopy copy) {
    queuedCopies.removeIf(each -> !isTransferring(rpc, each));
    return queuedCopies.contains(copy)
        && queuedCopies.stream()
            .sorted(PRIORITY_ORDER)
            .limit(MAX_ACTIVE_COPY_COUNT)
            .noneMatch(copy::equals);
  }

  /** Records a successful step, which fetched its keys as records or for merges. */
  public void recordStep(PeerLink link, int recordCount, int mergeCount) {
    if (recordCount + mergeCount < minStepKeyCount) {
      if (queuedCopies.contains(link.copy)) {
        // Another source was ahead. Without this, that one would supply all records.
        link.rounds.repeatStep(link.copy.role.getPulledLinks().size() - 1);
      }
    } else if (recordCount > mergeCount) {
      queuedCopies.add(link.copy);
    } else {
      queuedCopies.remove(link.copy);
    }
  }

  /** Call it after a failed step, so that {@code copy} blocks no other. */
  public void removeCopy(ShardCopy copy) {
    queuedCopies.remove(copy);
  }

  static boolean isTransferring(Rpc rpc, ShardCopy copy) {
    return copy.getState() instanceof CopyState.PullingDocuments
        && copy.role.getPulledLinks().stream()
            .anyMatch(link -> link.needsCatchUp() && rpc.isResponsive(link.getNodeId()));
  }

  private static long getPendingCount(ShardCopy copy) {
    return copy.role.getPulledLinks().stream().mapToLong(PeerLink::getPendingCount).max().orElse(0);
  }
}
