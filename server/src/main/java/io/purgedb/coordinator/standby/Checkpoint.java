package io.purgedb.coordinator.standby;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.shard.ShardPosition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * How far a standby has followed its primary in one term.
 *
 * @param passCount the number of complete passes. A pass reads it before it reads any change
 * @param finishedShardCount the number of shards that the next pass has finished
 * @param completeThroughMillis the start of the last complete pass, by the primary's clock
 * @param positions for each shard of the primary
 */
record Checkpoint(
    long passCount,
    int finishedShardCount,
    long completeThroughMillis,
    List<ShardPosition> positions) {
  static Checkpoint createInitial(DatabaseInfo database) {
    return new Checkpoint(
        0, 0, 0, Collections.nCopies(database.getShardCount(), ShardPosition.INITIAL));
  }

  Checkpoint withPosition(int shardIndex, ShardPosition position) {
    List<ShardPosition> next = new ArrayList<>(positions);
    next.set(shardIndex, position);
    return new Checkpoint(passCount, finishedShardCount + 1, completeThroughMillis, next);
  }

  Checkpoint finishPass(long startMillis) {
    return new Checkpoint(passCount + 1, 0, startMillis, positions);
  }
}
