package io.purgedb.runtime.linux;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.scheduler.DiskScheduler;
import io.purgedb.runtime.scheduler.DiskScheduler.Operation;
import io.purgedb.runtime.scheduler.WorkClass;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One file descriptor, whose device operations pass the {@link DiskScheduler}. Heap buffers are
 * copied through native memory in bounded chunks.
 */
sealed class LinuxFileHandle implements FileHandle permits MappedFileHandle {
  private static final int CLOSED = -1;
  private static final int PAGE_BYTES = 4096;
  private static final int MAX_CHUNK_BYTES = 64 * 1024;
  private static final ThreadLocal<MemorySegment> STAGING_BUFFER =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(MAX_CHUNK_BYTES));

  private final Path path;
  private final AtomicInteger descriptor;
  private final DiskScheduler scheduler;

  /** Opened by the first {@link #writeDurably}. */
  private volatile @Nullable DurableWriter durableWriter;

  /** The size of the pages that were written since the last write-back. */
  private final AtomicLong dirtyBytes = new AtomicLong();

  LinuxFileHandle(Path path, DiskScheduler scheduler) throws IOException {
    this.scheduler = scheduler;
    this.path = path;
    descriptor = new AtomicInteger(Libc.open(path, Libc.O_RDWR | Libc.O_CREAT));
  }

  @Override
  public void read(ByteBuffer target, long offset) throws IOException {
    scheduler.runOperation(Operation.READ, target.remaining(), () -> fillBuffer(target, offset));
  }

  final void fillBuffer(ByteBuffer target, long offset) throws IOException {
    MemorySegment segment = MemorySegment.ofBuffer(target);
    if (segment.isNative()) {
      readFully(segment, offset);
    } else {
      MemorySegment staging = STAGING_BUFFER.get();
      for (long start = 0; start < segment.byteSize(); start += MAX_CHUNK_BYTES) {
        long length = Math.min(segment.byteSize() - start, MAX_CHUNK_BYTES);
        readFully(staging.asSlice(0, length), offset + start);
        MemorySegment.copy(staging, 0, segment, start, length);
      }
    }
    target.position(target.limit());
  }

  @Override
  public boolean tryReadCached(byte[] target, int length, long offset) {
    MemorySegment staging = STAGING_BUFFER.get();
    for (int start = 0; start < length; start += MAX_CHUNK_BYTES) {
      MemorySegment chunk = staging.asSlice(0, Math.min(length - start, MAX_CHUNK_BYTES));
      if (Libc.preadWithoutWaiting(descriptor.get(), chunk, offset + start) != chunk.byteSize()) {
        return false;
      }
      MemorySegment.copy(chunk, ValueLayout.JAVA_BYTE, 0, target, start, (int) chunk.byteSize());
    }
    return true;
  }

  @Override
  public boolean tryReadUncached(byte[] target, long offset) throws IOException {
    int start = (int) (offset % BLOCK_BYTES);
    int directDescriptor =
        Libc.open(
            DurableWriter.getDescriptorPath(getOpenDescriptor()), Libc.O_RDONLY | Libc.O_DIRECT);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment block = arena.allocate(BLOCK_BYTES, BLOCK_BYTES);
      long byteCount;
      try {
        byteCount = Libc.pread(directDescriptor, block, offset - start, path);
      } catch (IOException _) {
        return false;
      }
      if (byteCount < start + target.length) {
        throw new EOFException(path + " has no byte at offset " + (offset - start + byteCount));
      }
      MemorySegment.copy(block, ValueLayout.JAVA_BYTE, start, target, 0, target.length);
      return true;
    } finally {
      Libc.close(directDescriptor, path);
    }
  }

  @Override
  public void clearBlock(long offset) throws IOException {
    int length = Math.clamp(getSize() - offset, 0, BLOCK_BYTES);
    if (length < BLOCK_BYTES) {
      // The kernel would read the block before a shorter write.
      Libc.zeroRange(getOpenDescriptor(), offset, BLOCK_BYTES, path);
    }
    write(ByteBuffer.allocate(length), offset);
  }

  @Override
  public void write(ByteBuffer source, long offset) throws IOException {
    MemorySegment segment = MemorySegment.ofBuffer(source);
    if (segment.isNative()) {
      writeFully(segment, offset);
    } else {
      MemorySegment staging = STAGING_BUFFER.get();
      for (long start = 0; start < segment.byteSize(); start += MAX_CHUNK_BYTES) {
        long length = Math.min(segment.byteSize() - start, MAX_CHUNK_BYTES);
        MemorySegment.copy(segment, start, staging, 0, length);
        writeFully(staging.asSlice(0, length), offset + start);
      }
    }
    source.position(source.limit());
  }

  @Override
  public void writeDurably(ByteBuffer source, long offset) throws IOException {
    if (!source.isDirect()) {
      throw new IllegalArgumentException("source must be a direct buffer: " + source);
    }
    openDurableWriter().writeAndSync(MemorySegment.ofBuffer(source), offset);
    source.position(source.limit());
  }

  @Override
  public CompletableFuture<Integer> startCommit(
      EventLoop loop, ByteBuffer source, long offset, long flushNanos) {
    DurableWriter writer = durableWriter;
    CompletableFuture<Integer> commit =
        writer == null
            ? null
            : writer.trySubmitWrite(MemorySegment.ofBuffer(source), offset, flushNanos);
    if (commit == null) {
      return FileHandle.super.startCommit(loop, source, offset, flushNanos);
    }
    WorkClass workClass = loop.getWorkClass();
    return commit.whenCompleteAsync((_, _) -> {}, task -> loop.execute(workClass, task));
  }

  @Override
  public void sync() throws IOException {
    syncWith(List.of());
  }

  @Override
  public void syncWith(List<FileHandle> others) throws IOException {
    List<LinuxFileHandle> group = new ArrayList<>();
    long groupBytes = 0;
    for (FileHandle other : others) {
      if (other instanceof LinuxFileHandle file) {
        group.add(file);
        groupBytes += file.dirtyBytes.getAndSet(0);
      }
      if (groupBytes >= DiskScheduler.WRITE_BACK_BYTES) {
        scheduler.runOperation(Operation.WRITE_BACK, groupBytes, () -> writeBack(group));
        group.clear();
        groupBytes = 0;
      }
    }
    group.add(this);
    scheduler.runOperation(
        Operation.SYNC,
        groupBytes + dirtyBytes.getAndSet(0),
        () -> {
          writeBack(group);
          Libc.fdatasync(getOpenDescriptor(), path);
        });
    for (FileHandle other : others) {
      other.sync();
    }
  }

  @Override
  public void syncAndDropCache() throws IOException {
    sync();
    adviseAccess(0, 0, Libc.POSIX_FADV_DONTNEED);
  }

  final void adviseAccess(long offset, long length, int advice) throws IOException {
    Libc.adviseAccess(getOpenDescriptor(), offset, length, advice, path);
  }

  @Override
  public long getSize() throws IOException {
    return Libc.getSize(getOpenDescriptor(), path);
  }

  @Override
  public void truncate(long sizeBytes) throws IOException {
    closeDurableWriter();
    Libc.ftruncate(getOpenDescriptor(), sizeBytes, path);
  }

  @Override
  public synchronized void close() throws IOException {
    int openDescriptor = descriptor.getAndSet(CLOSED);
    if (openDescriptor != CLOSED) {
      try {
        Libc.close(openDescriptor, path);
      } finally {
        closeDurableWriter();
      }
    }
  }

  private synchronized DurableWriter openDurableWriter() throws IOException {
    DurableWriter writer = durableWriter;
    if (writer == null) {
      writer = DurableWriter.open(getOpenDescriptor(), path, scheduler);
      durableWriter = writer;
    }
    return writer;
  }

  private synchronized void closeDurableWriter() throws IOException {
    DurableWriter writer = durableWriter;
    durableWriter = null;
    if (writer != null) {
      writer.close();
    }
  }

  private void readFully(MemorySegment target, long offset) throws IOException {
    for (long start = 0; start < target.byteSize(); ) {
      long byteCount = Libc.pread(getOpenDescriptor(), target.asSlice(start), offset + start, path);
      if (byteCount == 0) {
        throw new EOFException(path + " has no byte at offset " + (offset + start));
      }
      start += byteCount;
    }
  }

  private void writeFully(MemorySegment source, long offset) throws IOException {
    for (long start = 0; start < source.byteSize(); ) {
      if (dirtyBytes.get() >= DiskScheduler.WRITE_BACK_BYTES) {
        scheduler.runOperation(
            Operation.WRITE_BACK, dirtyBytes.getAndSet(0), () -> writeBack(List.of(this)));
      }
      long length = Math.min(source.byteSize() - start, DiskScheduler.WRITE_BACK_BYTES);
      long firstPage = (offset + start) / PAGE_BYTES;
      start +=
          Libc.pwrite(getOpenDescriptor(), source.asSlice(start, length), offset + start, path);
      dirtyBytes.addAndGet((Math.ceilDiv(offset + start, PAGE_BYTES) - firstPage) * PAGE_BYTES);
    }
  }

  /**
   * Starts each write-back without waiting, as a group commit does. The block layer's throttle
   * prefers the requests of a call that waits, so they would overtake commits.
   */
  private static void writeBack(List<LinuxFileHandle> files) throws IOException {
    for (int flags : new int[] {Libc.SYNC_FILE_RANGE_WRITE, Libc.SYNC_FILE_RANGE_WRITE_AND_WAIT}) {
      for (LinuxFileHandle file : files) {
        Libc.syncFileRange(file.getOpenDescriptor(), 0, 0, flags, file.path);
      }
    }
  }

  final int getOpenDescriptor() throws ClosedChannelException {
    int openDescriptor = descriptor.get();
    if (openDescriptor == CLOSED) {
      throw new ClosedChannelException();
    }
    return openDescriptor;
  }
}
