package io.purgedb.runtime.io;

import io.purgedb.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A file of a {@link ReopeningFileSystem}. No system call holds its monitor. */
final class ReopeningFileHandle implements FileHandle {
  static final long NOT_MAPPED = -1;

  /** Keeps the descriptor open. */
  private final class Lease implements AutoCloseable {
    final FileHandle file;
    private final long initialWriteCount = writeCount;

    Lease(FileHandle file) {
      this.file = file;
    }

    void recordSync() {
      synchronized (ReopeningFileHandle.this) {
        syncedWriteCount = Math.max(syncedWriteCount, initialWriteCount);
      }
    }

    @Override
    public void close() {
      synchronized (ReopeningFileHandle.this) {
        leaseCount--;
      }
    }
  }

  private final ReopeningFileSystem fileSystem;
  private final long mappedBytes;

  /** Keeps a rename and an open apart. */
  private final Object pathLock = new Object();

  private final SyncOutcomes syncOutcomes = new SyncOutcomes();
  private volatile Path path;
  private volatile boolean isClosed;
  private volatile boolean isEncrypted;
  private @Nullable FileHandle descriptor;
  private boolean wasUsed;
  private int leaseCount;
  private long writeCount;
  private long syncedWriteCount;

  ReopeningFileHandle(ReopeningFileSystem fileSystem, Path path, long mappedBytes) {
    this.fileSystem = fileSystem;
    this.path = path;
    this.mappedBytes = mappedBytes;
  }

  @Override
  public void read(ByteBuffer target, long offset) throws IOException {
    try (Lease lease = acquireLease()) {
      fileSystem.badBlocks.readRange(lease.file, path, target, offset);
    }
  }

  @Override
  public boolean tryReadCached(byte[] target, int length, long offset) {
    try (Lease lease = tryAcquireLease()) {
      return lease != null && lease.file.tryReadCached(target, length, offset);
    }
  }

  @Override
  public void write(ByteBuffer source, long offset) throws IOException {
    try (Lease lease = acquireLease()) {
      fileSystem.badBlocks.writeRange(lease.file, path, source, offset, lease.file::write);
      recordWrite();
    }
  }

  @Override
  public boolean tryWrite(ByteBuffer source, long offset) throws IOException {
    try (Lease lease = acquireLease()) {
      boolean isWritten = fileSystem.badBlocks.tryWriteRange(lease.file, path, source, offset);
      recordWrite();
      return isWritten;
    }
  }

  @Override
  public boolean tryReadUncached(byte[] target, long offset) throws IOException {
    try (Lease lease = acquireLease()) {
      return lease.file.tryReadUncached(target, offset);
    }
  }

  @Override
  public void clearBlock(long offset) throws IOException {
    try (Lease lease = acquireLease()) {
      lease.file.clearBlock(offset);
      recordWrite();
    }
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    try (Lease lease = acquireLease()) {
      lease.file.truncate(sizeBytes);
      recordWrite();
    }
  }

  /** The descriptor stays open until a sync, because a later one could miss a write-back error. */
  private void recordWrite() throws IOException {
    synchronized (this) {
      writeCount++;
    }
    if (fileSystem.exceedsLimit()) {
      sync();
    }
  }

  @Override
  public void writeDurably(ByteBuffer source, long offset) throws IOException {
    try (Lease lease = acquireLease()) {
      // The first durable write opens a second descriptor.
      fileSystem.freeDescriptor();
      fileSystem.badBlocks.writeRange(lease.file, path, source, offset, lease.file::writeDurably);
      fileSystem.badBlocks.checkSyncs();
    }
  }

  @Override
  public CompletableFuture<Integer> startCommit(
      EventLoop loop, ByteBuffer source, long offset, long flushNanos) {
    // A failed read of a partial block would fail the whole group of commits.
    Lease lease = offset % BLOCK_BYTES == 0 ? tryAcquireLease() : null;
    return lease == null
        ? FileHandle.super.startCommit(loop, source, offset, flushNanos)
        : lease
            .file
            .startCommit(loop, source, offset, flushNanos)
            .whenComplete((_, _) -> lease.close());
  }

  @Override
  public void sync() throws IOException {
    try (Lease lease = acquireLease()) {
      runSync(List.of(this), lease.file::sync);
      lease.recordSync();
    }
  }

  @Override
  public void syncWith(List<FileHandle> others) throws IOException {
    List<Lease> otherLeases = new ArrayList<>();
    try (Lease lease = acquireLease()) {
      for (FileHandle other : others) {
        // A file without a descriptor has no unsynced write.
        Lease otherLease = ((ReopeningFileHandle) other).tryAcquireLease();
        if (otherLease != null) {
          otherLeases.add(otherLease);
        }
      }
      runSync(
          Stream.concat(Stream.of(this), others.stream().map(ReopeningFileHandle.class::cast))
              .toList(),
          () -> lease.file.syncWith(otherLeases.stream().map(each -> each.file).toList()));
      lease.recordSync();
      otherLeases.forEach(Lease::recordSync);
    } finally {
      otherLeases.forEach(Lease::close);
    }
  }

  private void runSync(List<ReopeningFileHandle> files, SyncOutcomes.Sync sync) throws IOException {
    SyncOutcomes.runSync(files.stream().map(file -> file.syncOutcomes).toList(), sync);
    fileSystem.badBlocks.checkSyncs();
  }

  @Override
  public void syncAndDropCache() throws IOException {
    try (Lease lease = acquireLease()) {
      lease.file.syncAndDropCache();
      lease.recordSync();
    }
  }

  @Override
  public boolean isEncrypted() {
    return isEncrypted;
  }

  @Override
  public long getSize() throws IOException {
    try (Lease lease = acquireLease()) {
      return lease.file.getSize();
    }
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    fileSystem.removeFile(path, this);
    FileHandle detached = detachDescriptor();
    if (detached != null) {
      detached.close();
    }
  }

  void renameFile(Path target) throws IOException {
    synchronized (pathLock) {
      fileSystem.delegate.rename(path, target);
      path = target;
    }
  }

  /** Requires that the file has no descriptor. Creates an absent file. */
  void openDescriptor() throws IOException {
    fileSystem.freeDescriptor();
    FileHandle file =
        mappedBytes == NOT_MAPPED
            ? fileSystem.delegate.open(path)
            : fileSystem.delegate.openMapped(path, mappedBytes);
    isEncrypted = file.isEncrypted();
    synchronized (this) {
      descriptor = file;
      wasUsed = true;
      fileSystem.addDescriptor(this);
    }
  }

  /** Closes the descriptor if the file is synced, and was not used since the previous call. */
  void closeDescriptorIfIdle() throws IOException {
    FileHandle detached = null;
    synchronized (this) {
      if (!wasUsed && leaseCount == 0 && syncedWriteCount == writeCount) {
        detached = detachDescriptor();
      }
      wasUsed = false;
    }
    if (detached != null) {
      detached.close();
    }
  }

  private synchronized @Nullable FileHandle detachDescriptor() {
    FileHandle detached = descriptor;
    descriptor = null;
    fileSystem.removeDescriptor(this);
    return detached;
  }

  private synchronized @Nullable Lease tryAcquireLease() {
    if (descriptor == null) {
      return null;
    }
    wasUsed = true;
    leaseCount++;
    return new Lease(descriptor);
  }

  private Lease acquireLease() throws IOException {
    Lease lease = tryAcquireLease();
    if (lease != null) {
      return lease;
    }
    synchronized (pathLock) {
      for (lease = tryAcquireLease(); lease == null; lease = tryAcquireLease()) {
        if (isClosed) {
          throw new ClosedChannelException();
        }
        if (!fileSystem.exists(path)) {
          throw new NoSuchFileException(path.toString());
        }
        fileSystem.closeSurplusDescriptors();
        openDescriptor();
      }
      return lease;
    }
  }
}
