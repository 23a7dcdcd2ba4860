package io.purgedb.standby;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.erasure.SavedOrder;
import io.purgedb.shard.ShardPosition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How far a standby has followed its primary in one term.
 *
 * @param passCount the number of complete passes
 * @param finishedShardCount how often the attempts of the next pass have finished a shard
 * @param completeThroughMillis the standby has every change and order that was saved before this
 *     time, by the primary's clock
 * @param lastPassStartMillis the start of the last complete pass; null if release 0.6.0 has stored
 *     the checkpoint
 * @param positions for each shard of the primary
 * @param sentOrders the orders whose receipts were sent, and whose purges the next pass completes
 */
record Checkpoint(
    long passCount,
    int finishedShardCount,
    long completeThroughMillis,
    @Nullable Long lastPassStartMillis,
    List<ShardPosition> positions,
    List<SavedOrder> sentOrders) {
  /** The second pass completes the orders that the first has found. */
  private static final int FIRST_COPY_PASS_COUNT = 2;

  /** What a complete pass adds to {@link #computeVersion}. */
  private static final int VERSIONS_PER_PASS = 1 << 11;

  static Checkpoint createComplete(long nowMillis, List<ShardPosition> heads) {
    return new Checkpoint(FIRST_COPY_PASS_COUNT, 0, nowMillis, nowMillis, heads, List.of());
  }

  /** Returns the checkpoint of a demoted primary that does not know the positions of its peer. */
  static Checkpoint createDrained(long nowMillis, DatabaseInfo database) {
    return createComplete(nowMillis, createInitial(database).positions);
  }

  /**
   * Returns this checkpoint with a version above that of {@link #createDrained}, if it is complete.
   */
  Checkpoint supersedeDrained() {
    return hasFirstCopy() ? withPosition(0, positions.getFirst()) : this;
  }

  boolean hasFirstCopy() {
    return passCount >= FIRST_COPY_PASS_COUNT;
  }

  Checkpoint withOrders(Collection<SavedOrder> orders) {
    return new Checkpoint(
        passCount,
        finishedShardCount,
        completeThroughMillis,
        lastPassStartMillis,
        positions,
        List.copyOf(orders));
  }

  static Checkpoint createInitial(DatabaseInfo database) {
    return new Checkpoint(
        0,
        0,
        0,
        null,
        Collections.nCopies(database.getShardCount(), ShardPosition.INITIAL),
        List.of());
  }

  Checkpoint withPosition(int shardIndex, ShardPosition position) {
    List<ShardPosition> next = new ArrayList<>(positions);
    next.set(shardIndex, position);
    return new Checkpoint(
        passCount,
        finishedShardCount + 1,
        completeThroughMillis,
        lastPassStartMillis,
        next,
        sentOrders);
  }

  /**
   * The result has a higher version, however many attempts the pass took. Only the next pass
   * completes {@code foundOrders}, so with any of them the standby is complete only through the
   * start of the previous pass. No promotion follows the first pass.
   */
  Checkpoint finishPass(long startMillis, Collection<SavedOrder> foundOrders) {
    long completeMillis =
        foundOrders.isEmpty() || passCount == 0
            ? startMillis
            : Objects.requireNonNullElse(lastPassStartMillis, completeThroughMillis);
    int carriedCount = Math.max(0, finishedShardCount + 1 - VERSIONS_PER_PASS);
    return new Checkpoint(
        passCount + 1,
        carriedCount,
        completeMillis,
        startMillis,
        positions,
        List.copyOf(foundOrders));
  }

  /** Orders the checkpoints of one term. Standbys of every release compute the same value. */
  long computeVersion() {
    return passCount * VERSIONS_PER_PASS + finishedShardCount + 1;
  }
}
