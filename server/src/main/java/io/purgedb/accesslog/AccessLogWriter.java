package io.purgedb.accesslog;

import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends entries to one file for each UTC day, and syncs them from its own thread. After a crash
 * or an overflow of its queue, an entry says that earlier ones may be missing. Thread-safe.
 */
public final class AccessLogWriter implements AutoCloseable {

  private static final Logger LOGGER = LoggerFactory.getLogger(AccessLogWriter.class);
  private static final long FLUSH_PERIOD_MILLIS = 100;
  private static final int MAX_BACKLOG_BYTES = 16 << 20;

  /** Purges, administration and refused callers add entries despite a backlog, up to this size. */
  private static final int MAX_PENDING_BYTES = 2 * MAX_BACKLOG_BYTES;

  private final AccessLogFiles files;
  private final FileSystem fileSystem;
  private final Path directory;
  private final InstantSource clock;

  /** Exists while a process may have entries in memory. */
  private final Path openMarker;

  private final Queue<byte[]> pendingLines = new ConcurrentLinkedQueue<>();
  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicBoolean hasGap = new AtomicBoolean();
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("access-log").factory());

  /** The lines of the running write, or of a failed one. */
  private final ByteArrayOutputStream batch = new ByteArrayOutputStream();

  private @Nullable Path path;
  private @Nullable LocalDate partDay;
  private long durableBytes;
  private volatile boolean followsCrash;
  private boolean hasCreatedMarker;
  private volatile boolean isActive;
  private volatile boolean isFailing;

  /** Blocks. */
  public AccessLogWriter(AccessLogFiles files, InstantSource clock) throws IOException {
    this.files = files;
    this.fileSystem = files.fileSystem;
    this.directory = files.directory;
    this.clock = clock;
    openMarker = directory.resolveSibling(directory.getFileName() + ".open");
    followsCrash = fileSystem.exists(openMarker);
    // The marker must precede the first entry, or a crash before the first flush would leave no
    // gap.
    isActive = fileSystem.exists(directory);
    flushLines();
    var _ =
        executor.scheduleWithFixedDelay(
            this::flushLines, FLUSH_PERIOD_MILLIS, FLUSH_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  public AccessLogFiles getFiles() {
    return files;
  }

  /** Encrypts the plaintext files. Requires that new files are encrypted. Blocks. */
  public void encryptFiles() throws IOException {
    // Only a running write can still append to a plaintext file.
    CompletableFuture.runAsync(() -> {}, executor).join();
    files.encryptFiles();
  }

  /** Records a preceding crash. Call it as soon as some database has an access log. */
  public synchronized void activateLog() {
    isActive = true;
    if (followsCrash) {
      followsCrash = false;
      queueGap();
    }
  }

  /** {@code line} ends with a line feed. It is dropped if the queue is full. */
  public void appendLine(byte[] line) {
    if (pendingBytes.get() < MAX_PENDING_BYTES) {
      queueLine(line);
    } else {
      hasGap.set(true);
    }
  }

  private void queueGap() {
    queueLine(
        "{\"time\":\"%s\",%s}\n"
            .formatted(clock.instant().truncatedTo(ChronoUnit.MILLIS), AccessLogSearch.GAP_MEMBER)
            .getBytes(StandardCharsets.UTF_8));
  }

  private void queueLine(byte[] line) {
    pendingBytes.addAndGet(line.length);
    pendingLines.add(line);
  }

  /** Returns whether requests that need an entry must be refused. */
  public boolean isBacklogged() {
    return isFailing || pendingBytes.get() > MAX_BACKLOG_BYTES;
  }

  @Override
  public void close() throws IOException {
    executor.close();
    do {
      flushLines();
    } while (!isFailing && !pendingLines.isEmpty());
    if (hasCreatedMarker && !followsCrash && pendingBytes.get() == 0) {
      fileSystem.delete(openMarker);
    }
  }

  private void flushLines() {
    while (batch.size() < MAX_PENDING_BYTES && !pendingLines.isEmpty()) {
      batch.writeBytes(pendingLines.remove());
    }
    try {
      if (isActive && !hasCreatedMarker) {
        fileSystem.open(openMarker).close();
        fileSystem.syncDirectory(Objects.requireNonNull(openMarker.getParent()));
        hasCreatedMarker = true;
      }
      if (batch.size() > 0) {
        LocalDate today = LocalDate.ofInstant(clock.instant(), ZoneOffset.UTC);
        if (fileSystem.isEncrypting()) {
          writeEncryptedBatch(today);
        } else {
          writeBatch(files.getPlaintextPath(today));
        }
      }
      pendingBytes.addAndGet(-batch.size());
      batch.reset();
      isFailing = false;
      if (hasGap.getAndSet(false)) {
        queueGap();
      }
    } catch (IOException failure) {
      if (!isFailing) {
        LOGGER.error(
            "Cannot write the access log; its databases refuse requests: {}", failure.toString());
      }
      isFailing = true;
    }
  }

  /** A retry overwrites what the failed write left. */
  private void writeBatch(Path todayPath) throws IOException {
    if (!todayPath.equals(path) || !fileSystem.exists(todayPath)) {
      fileSystem.createDirectories(directory);
      try (FileHandle file = fileSystem.openRaw(todayPath)) {
        durableBytes = endLastLine(file);
      }
      fileSystem.syncDirectory(directory);
      path = todayPath;
    }
    try (FileHandle file = fileSystem.openRaw(todayPath)) {
      durableBytes = Math.min(durableBytes, file.getSize());
      file.write(ByteBuffer.wrap(batch.toByteArray()), durableBytes);
      file.sync();
    }
    durableBytes += batch.size();
  }

  /** A retry starts a new part, so the lines of a failed write may occur twice. */
  private void writeEncryptedBatch(LocalDate today) throws IOException {
    Path part = path;
    boolean isNew = part == null || !today.equals(partDay) || !fileSystem.exists(part);
    partDay = null;
    if (part == null || isNew) {
      fileSystem.createDirectories(directory);
      part = files.findNextPart(today);
      path = part;
    }
    try (FileHandle file = fileSystem.open(part)) {
      if (!file.isEncrypted()) {
        throw new IOException("the key of " + part + " is damaged");
      }
      file.write(ByteBuffer.wrap(batch.toByteArray()), file.getSize());
      file.sync();
      if (isNew) {
        fileSystem.syncDirectory(directory);
      }
    } catch (IOException failure) {
      if (isNew) {
        FileEraser.eraseFile(fileSystem, part);
      }
      throw failure;
    }
    partDay = today;
  }

  /** Ends a line that a crash has torn, and returns the size of {@code file}. */
  private static long endLastLine(FileHandle file) throws IOException {
    long sizeBytes = file.getSize();
    byte[] lastByte = {'\n'};
    if (sizeBytes > 0) {
      file.read(ByteBuffer.wrap(lastByte), sizeBytes - 1);
    }
    if (lastByte[0] != '\n') {
      file.write(ByteBuffer.wrap(new byte[] {'\n'}), sizeBytes++);
    }
    return sizeBytes;
  }
}
