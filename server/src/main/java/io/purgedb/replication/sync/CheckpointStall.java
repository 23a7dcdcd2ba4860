package io.purgedb.replication.sync;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Encoding;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ShardStore;
import java.util.List;

/**
 * How long a checkpoint has pinned records at {@code sequence} while its node ran. The stalls of a
 * copy are one attribute of its store, so that a restart does not reset them.
 */
record CheckpointStall(String consumer, long sequence, long durationNanos) {
  private static final String ATTRIBUTE = "stalls";

  static List<CheckpointStall> readStalls(ShardStore store) {
    byte[] saved = store.getAttribute(ATTRIBUTE);
    return saved == null
        ? List.of()
        : Encoding.readList(
            Unpooled.wrappedBuffer(saved),
            buffer ->
                new CheckpointStall(
                    Encoding.readString(buffer), buffer.readLong(), buffer.readLong()));
  }

  static long readDurationNanos(ShardStore store, PurgeCheckpoint checkpoint) {
    return readStalls(store).stream()
        .filter(
            stall ->
                stall.consumer.equals(checkpoint.consumer())
                    && stall.sequence == checkpoint.sequence())
        .mapToLong(CheckpointStall::durationNanos)
        .sum();
  }

  static void saveStallsIfChanged(ShardStore store, List<CheckpointStall> stalls) {
    if (!stalls.equals(readStalls(store))) {
      ByteBuf buffer = Unpooled.buffer();
      Encoding.writeList(
          buffer,
          stalls,
          (output, stall) -> {
            Encoding.writeString(output, stall.consumer);
            output.writeLong(stall.sequence).writeLong(stall.durationNanos);
          });
      store.setAttribute(ATTRIBUTE, ByteBufUtil.getBytes(buffer));
    }
  }
}
