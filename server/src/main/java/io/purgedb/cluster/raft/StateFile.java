package io.purgedb.cluster.raft;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.transport.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds one immutable value and changes atomically, off the event loop. A value that is
 * superseded before its write starts is skipped, and a failed write is retried. The changes of a
 * large value are appended, until they exceed twice its size. See {@link StateFileFormat}.
 */
public final class StateFile<T> {
  /** The file is truncated or fails its checksum. */
  public static final class CorruptFileException extends IOException {
    private static final long serialVersionUID = 1L;

    CorruptFileException(Path path, String problem) {
      super(path + " is corrupt: " + problem);
    }
  }

  /** The binary form of the difference between two values. Any thread may call it. */
  public interface ChangeCodec<T> {
    /** Returns null if the file must be rewritten, which erases {@code previous}. */
    byte @Nullable [] encodeChange(T previous, T next);

    T applyChange(T previous, ByteBuf change);
  }

  /** A durable file that holds {@code value}, and to which a change may be appended. */
  private record AppendState<T>(T value, long sizeBytes, long maxSizeBytes) {}

  private record Waiter(long sequence, Runnable task) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(StateFile.class);
  private static final int MIN_APPENDABLE_BYTES = 16 << 10;
  private static final int MAX_WAITER_COUNT = 1024;
  private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop loop;
  private final FileSystem fileSystem;
  private final Path directory;
  private final Path path;
  private final AtomicFile atomicFile;
  private final Codec<T> codec;
  private final @Nullable ChangeCodec<T> changeCodec;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private @Nullable T newestValue;
  private long newestSequence;
  private long durableSequence;
  private boolean isFailing;
  private @Nullable CompletableFuture<Void> closure;

  /** Whether the stored value is plaintext. */
  private volatile boolean isPlaintext;

  /** Used only by the write in progress. */
  private @Nullable AppendState<T> appendState;

  public StateFile(
      EventLoop loop, FileSystem fileSystem, Path directory, String name, Codec<T> codec) {
    this(loop, fileSystem, directory, name, codec, null);
  }

  public StateFile(
      EventLoop loop,
      FileSystem fileSystem,
      Path directory,
      String name,
      Codec<T> codec,
      @Nullable ChangeCodec<T> changeCodec) {
    this.changeCodec = changeCodec;
    this.loop = loop;
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.path = directory.resolve(name);
    this.atomicFile = AtomicFile.createErasing(fileSystem, path);
    this.codec = codec;
    if (fileSystem.hasWrappingKey()) {
      loop.execute(this::checkEncryption);
    }
  }

  /** Rewrites a plaintext value once the file system encrypts. */
  private void checkEncryption() {
    if (closure != null) {
      return;
    }
    if (!fileSystem.isEncrypting() || !isDurable()) {
      loop.schedule(RETRY_DELAY_NANOS, this::checkEncryption);
    } else if (isPlaintext) {
      write(Objects.requireNonNull(newestValue));
    }
  }

  /** Returns the stored value, which is durable, or null if the file is absent. Blocks. */
  public @Nullable T read() throws IOException {
    if (!atomicFile.recoverFile()) {
      return null;
    }
    ByteBuf content;
    boolean isEncrypted;
    try (FileHandle file = fileSystem.open(path)) {
      isEncrypted = file.isEncrypted();
      // An earlier process may have appended a change without syncing it.
      file.syncAndDropCache();
      byte[] bytes = new byte[Math.toIntExact(file.getSize())];
      file.read(ByteBuffer.wrap(bytes), 0);
      content = Unpooled.wrappedBuffer(bytes);
    }
    List<ByteBuf> bodies = StateFileFormat.decodeBodies(path, content);
    T value = codec.reader().apply(bodies.getFirst());
    for (ByteBuf change : bodies.subList(1, bodies.size())) {
      value = Objects.requireNonNull(changeCodec).applyChange(value, change);
    }
    newestValue = value;
    isPlaintext = !isEncrypted;
    return value;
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

  /** Ends the retries of failed writes, and completes once no write is in progress. */
  CompletableFuture<Void> close() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    closure = result;
    runWhenDurable(() -> result.complete(null));
    return result;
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
    loop.offload(() -> storeValue(value))
        .whenComplete((_, failure) -> loop.execute(() -> finishWrite(sequence, failure)));
  }

  private void finishWrite(long sequence, @Nullable Throwable failure) {
    if (failure != null) {
      if (!isFailing) {
        LOGGER.error("Cannot write {}; retrying every second: {}", path, failure.toString());
      }
      isFailing = true;
      if (closure == null) {
        loop.schedule(RETRY_DELAY_NANOS, this::writeNewest);
      } else {
        closure.complete(null);
      }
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

  private boolean storeValue(T value) throws IOException {
    AppendState<T> previous = appendState;
    // The end of the file is unknown after a failure.
    appendState = null;
    byte[] change =
        previous != null && previous.sizeBytes() < previous.maxSizeBytes()
            ? Objects.requireNonNull(changeCodec).encodeChange(previous.value(), value)
            : null;
    if (previous == null || change == null || !tryAppendChange(previous, change, value)) {
      boolean isEncrypting = fileSystem.isEncrypting();
      replaceFile(value);
      isPlaintext = !isEncrypting;
    }
    return true;
  }

  /** Returns false instead of appending plaintext while the file system encrypts. */
  private boolean tryAppendChange(AppendState<T> previous, byte[] change, T value)
      throws IOException {
    ByteBuffer frame = StateFileFormat.encodeFrame(change);
    long sizeBytes = previous.sizeBytes() + frame.remaining();
    try (FileHandle file = fileSystem.open(path)) {
      if (fileSystem.isEncrypting() && !file.isEncrypted()) {
        return false;
      }
      file.write(frame, previous.sizeBytes());
      file.sync();
    }
    appendState = new AppendState<>(value, sizeBytes, previous.maxSizeBytes());
    return true;
  }

  private void replaceFile(T value) throws IOException {
    byte[] body = Codecs.encode(codec.writer(), value);
    if (changeCodec == null || body.length < MIN_APPENDABLE_BYTES) {
      ByteBuffer content = StateFileFormat.encodePlain(body);
      replaceContent(content, content.remaining());
    } else {
      ByteBuffer frame = StateFileFormat.encodeFrame(body);
      long sizeBytes = frame.remaining();
      replaceContent(frame, 3 * sizeBytes);
      appendState = new AppendState<>(value, sizeBytes, 3 * sizeBytes);
    }
  }

  /** {@code maxSizeBytes} is the size to which appended changes may extend {@code content}. */
  private void replaceContent(ByteBuffer content, long maxSizeBytes) throws IOException {
    try {
      atomicFile.replaceContent(content.duplicate());
    } catch (DiskFullException exception) {
      if (!StateFileReserve.releaseSpace(fileSystem, directory, content.remaining())) {
        throw exception;
      }
      atomicFile.replaceContent(content);
    }
    StateFileReserve.allocateSpace(fileSystem, directory, maxSizeBytes);
  }
}
