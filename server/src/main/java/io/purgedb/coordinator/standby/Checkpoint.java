package io.purgedb.coordinator.standby;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.erasure.SavedOrder;
import io.purgedb.shard.ShardPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * How far a standby has followed its primary in one term.
 *
 * @param passCount the number of complete passes
 * @param finishedShardCount the number of shards that the next pass has finished
 * @param completeThroughMillis the start of the last complete pass, by the primary's clock
 * @param positions for each shard of the primary
 * @param sentOrders the orders whose receipts were sent, and whose purges the next pass completes
 */
record Checkpoint(
    long passCount,
    int finishedShardCount,
    long completeThroughMillis,
    List<ShardPosition> positions,
    List<SavedOrder> sentOrders) {
  /** The second pass completes the orders that the first has found. */
  private static final int FIRST_COPY_PASS_COUNT = 2;

  static Checkpoint createComplete(long nowMillis, List<ShardPosition> heads) {
    return new Checkpoint(FIRST_COPY_PASS_COUNT, 0, nowMillis, heads, List.of());
  }

  boolean hasFirstCopy() {
    return passCount >= FIRST_COPY_PASS_COUNT;
  }

  Checkpoint withOrders(Collection<SavedOrder> orders) {
    return new Checkpoint(
        passCount, finishedShardCount, completeThroughMillis, positions, List.copyOf(orders));
  }

  static Checkpoint createInitial(DatabaseInfo database) {
    return new Checkpoint(
        0, 0, 0, Collections.nCopies(database.getShardCount(), ShardPosition.INITIAL), List.of());
  }

  Checkpoint withPosition(int shardIndex, ShardPosition position) {
    List<ShardPosition> next = new ArrayList<>(positions);
    next.set(shardIndex, position);
    return new Checkpoint(
        passCount, finishedShardCount + 1, completeThroughMillis, next, sentOrders);
  }

  Checkpoint finishPass(long startMillis) {
    return new Checkpoint(passCount + 1, 0, startMillis, positions, sentOrders);
  }
}
