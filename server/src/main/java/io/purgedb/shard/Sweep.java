package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.storage.ShardStore;
import java.util.IntSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * A scan of one copy's changes in ordinal order, which ends however fast the copy changes. A scan
 * in sequence order does not, and cutting it short would omit the documents whose updates moved
 * them to the end. The reader's position advances only when the sweep is complete.
 *
 * @param continuityId identifies the copy and its ordinals; any other copy starts the sweep again
 * @param endOrdinal exceeds the ordinal of every key that had changed when the sweep started
 * @param end the head of the copy when the sweep, or the descending scan before it, started
 */
public record Sweep(long continuityId, int nextOrdinal, int endOrdinal, ShardPosition end) {
  public static final Sweep UNSTARTED = new Sweep(0, -1, -1, ShardPosition.INITIAL);

  static Sweep createUnstarted(ShardStore copy, ShardPosition head) {
    return new Sweep(copy.getContinuityId(), -1, -1, head);
  }

  /** Starts a sweep of the changes after {@code afterSequence}. */
  static Sweep start(ShardStore copy, long afterSequence, ShardPosition head) {
    IntSummaryStatistics ordinals = new IntSummaryStatistics();
    copy.scanChanges(
        afterSequence,
        (_, ordinal) -> {
          ordinals.accept(ordinal);
          return true;
        });
    return new Sweep(copy.getContinuityId(), ordinals.getMin(), ordinals.getMax() + 1, head);
  }

  boolean hasStartedOn(ShardStore copy) {
    return nextOrdinal >= 0 && continuityId == copy.getContinuityId();
  }

  Sweep resumeAt(int ordinal) {
    return new Sweep(continuityId, ordinal, endOrdinal, end);
  }

  static @Nullable Sweep readNullable(ByteBuf buffer) {
    return buffer.readBoolean()
        ? new Sweep(
            buffer.readLong(), buffer.readInt(), buffer.readInt(), ShardPosition.read(buffer))
        : null;
  }

  static void writeNullable(ByteBuf buffer, @Nullable Sweep sweep) {
    buffer.writeBoolean(sweep != null);
    if (sweep != null) {
      sweep.end.write(
          buffer
              .writeLong(sweep.continuityId)
              .writeInt(sweep.nextOrdinal)
              .writeInt(sweep.endOrdinal));
    }
  }
}
