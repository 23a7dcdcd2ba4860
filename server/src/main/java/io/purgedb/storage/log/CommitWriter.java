package io.purgedb.storage.log;

import io.purgedb.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** Makes one closed batch at a time durable, through a direct buffer. */
final class CommitWriter {
  /** A larger batch is written by itself, so that it does not delay the commits of other logs. */
  private static final int MAX_GROUPED_BYTES = 1 << 20;

  private static final int MAX_STAGING_BYTES = 4 << 20;

  private final EventLoop loop;
  private final LogSegmentFiles files;
  private ByteBuffer stagingBuffer = ByteBuffer.allocateDirect(0);

  CommitWriter(EventLoop loop, LogSegmentFiles files) {
    this.loop = loop;
    this.files = files;
  }

  /** See {@link io.purgedb.runtime.io.FileHandle#startCommit}. */
  CompletableFuture<Integer> writeBatch(Batch batch, long flushNanos) {
    long position = batch.position;
    byte[] bytes = batch.buffer.array();
    int length = batch.buffer.writerIndex();
    if (stagingBuffer.capacity() < Math.min(length, MAX_STAGING_BYTES)) {
      stagingBuffer =
          ByteBuffer.allocateDirect(
              (int) Math.min(2L * Integer.highestOneBit(length), MAX_STAGING_BYTES));
    }
    ByteBuffer staging = stagingBuffer;
    LogSegment segment =
        length <= MAX_GROUPED_BYTES ? files.getView().tryReserveForCommit(position, length) : null;
    if (segment == null) {
      return files
          .run(view -> view.writeDurably(position, bytes, length, staging))
          .thenApply(_ -> 1);
    }
    staging.clear().put(bytes, 0, length).flip();
    return files.startTask(
        () -> segment.file().startCommit(loop, staging, segment.toOffset(position), flushNanos));
  }
}
