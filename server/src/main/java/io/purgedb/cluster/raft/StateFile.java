package io.purgedb.cluster.raft;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Checksums;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.transport.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds one immutable value and is replaced atomically, off the event loop. A value
 * that is superseded before its write starts is skipped, and a failed write is retried.
 *
 * <p>Layout, big-endian: CRC-32C of the rest of the file (4 bytes), format version (4), value.
 */
public final class StateFile<T> {
  /** The file is truncated or fails its checksum. */
  public static final class CorruptFileException extends IOException {
    private static final long serialVersionUID = 1L;

    CorruptFileException(Path path, String problem) {
      super(path + " is corrupt: " + problem);
    }
  }

  private record Waiter(long sequence, Runnable task) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(StateFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = 8;
  private static final int MAX_WAITER_COUNT = 1024;
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop loop;
  private final FileSystem fileSystem;
  private final Path path;
  private final AtomicFile atomicFile;
  private final Codec<T> codec;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private @Nullable T newestValue;
  private long newestSequence;
  private long durableSequence;
  private boolean isFailing;

  public StateFile(
      EventLoop loop, FileSystem fileSystem, Path directory, String name, Codec<T> codec) {
    this.loop = loop;
    this.fileSystem = fileSystem;
    this.path = directory.resolve(name);
    this.atomicFile = AtomicFile.createErasing(fileSystem, path);
    this.codec = codec;
  }

  /** Returns the stored value, which is durable, or null if the file is absent. Blocks. */
  public @Nullable T read() throws IOException {
    if (!atomicFile.recoverFile()) {
      return null;
    }
    ByteBuf content;
    try (FileHandle file = fileSystem.open(path)) {
      byte[] bytes = new byte[Math.toIntExact(file.getSize())];
      file.read(ByteBuffer.wrap(bytes), 0);
      content = Unpooled.wrappedBuffer(bytes);
    }
    if (content.readableBytes() < HEADER_BYTES) {
      throw new CorruptFileException(path, "it has only " + content.readableBytes() + " bytes");
    }
    int actualChecksum = computeChecksum(content);
    int expectedChecksum = content.readInt();
    if (actualChecksum != expectedChecksum) {
      throw new CorruptFileException(
          path, "its checksum is %08x, expected %08x".formatted(actualChecksum, expectedChecksum));
    }
    int version = content.readInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          path + " has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return codec.reader().apply(content);
  }

  /** Starts to replace the stored value. */
  public void write(T value) {
    newestValue = value;
    if (newestSequence++ == durableSequence) {
      loop.execute(this::writeNewest);
    }
  }

  /** Runs {@code task} once all earlier writes are durable. Tasks run in the order of the calls. */
  public void runWhenDurable(Runnable task) {
    if (isDurable() && waiters.isEmpty()) {
      task.run();
    } else {
      waiters.add(new Waiter(newestSequence, task));
    }
  }

  /** Returns whether the file holds the newest value, and no earlier one. */
  public boolean isDurable() {
    return newestSequence == durableSequence;
  }

  /** Returns whether so many tasks wait for the disk that the caller must refuse new work. */
  public boolean isBacklogged() {
    return waiters.size() >= MAX_WAITER_COUNT;
  }

  private void writeNewest() {
    T value = Objects.requireNonNull(newestValue);
    long sequence = newestSequence;
    loop.offload(() -> replaceFile(value))
        .whenComplete((_, failure) -> loop.execute(() -> finishWrite(sequence, failure)));
  }

  private void finishWrite(long sequence, @Nullable Throwable failure) {
    if (failure != null) {
      if (!isFailing) {
        LOGGER.error("Cannot write {}; retrying every second: {}", path, failure.toString());
      }
      isFailing = true;
      loop.schedule(RETRY_DELAY_NANOS, this::writeNewest);
      return;
    }
    isFailing = false;
    durableSequence = sequence;
    if (newestSequence > sequence) {
      loop.execute(this::writeNewest);
    }
    while (!waiters.isEmpty() && waiters.element().sequence() <= sequence) {
      waiters.remove().task().run();
    }
  }

  private boolean replaceFile(T value) throws IOException {
    ByteBuf content = Unpooled.buffer().writeInt(0).writeInt(FORMAT_VERSION);
    codec.writer().accept(content, value);
    content.setInt(0, computeChecksum(content));
    atomicFile.replaceContent(content.nioBuffer());
    return true;
  }

  private static int computeChecksum(ByteBuf content) {
    return Checksums.computeCrc32c(
        content.nioBuffer(Integer.BYTES, content.writerIndex() - Integer.BYTES));
  }
}
