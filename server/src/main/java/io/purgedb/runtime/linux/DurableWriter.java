package io.purgedb.runtime.linux;

import io.purgedb.runtime.scheduler.DiskScheduler;
import io.purgedb.runtime.scheduler.DiskScheduler.Operation;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The durable writes to one file. Linux reports a failed write-back once to each open file
 * description, so they have their own, or a concurrent sync could consume their error.
 */
final class DurableWriter implements Closeable {
  private final Path path;
  private final DiskScheduler scheduler;
  private final int descriptor;
  private final @Nullable CommitQueue queue;

  private DurableWriter(
      int descriptor, Path path, DiskScheduler scheduler, @Nullable CommitQueue queue) {
    this.queue = queue;
    this.descriptor = descriptor;
    this.path = path;
    this.scheduler = scheduler;
  }

  /** Opens the file of {@code openDescriptor} again, which may no longer be at {@code path}. */
  static DurableWriter open(int openDescriptor, Path path, DiskScheduler scheduler)
      throws IOException {
    Path file = getDescriptorPath(openDescriptor);
    // The lookup closes its descriptors first, so that one free descriptor suffices.
    CommitQueue queue = findCommitQueue(file);
    return new DurableWriter(Libc.open(file, Libc.O_RDWR), path, scheduler, queue);
  }

  /** Returns the queue for {@link #trySubmitWrite} on ext4 without data journaling. Blocks. */
  private static @Nullable CommitQueue findCommitQueue(Path file) throws IOException {
    return OverwriteSupport.isExt4WithoutDataJournal(file)
        ? CommitQueue.getForDevice((Long) Files.getAttribute(file, "unix:dev"))
        : null;
  }

  /** Writes and syncs {@code source} by itself. Blocks. */
  void writeAndSync(MemorySegment source, long offset) throws IOException {
    scheduler.runOperation(
        Operation.COMMIT,
        source.byteSize(),
        () -> {
          for (long start = 0; start < source.byteSize(); ) {
            start += Libc.pwriteAndSync(descriptor, source.asSlice(start), offset + start, path);
          }
        });
  }

  /** Calls {@link CommitQueue#submitCommit}, or returns null if the file has no queue. */
  @Nullable CompletableFuture<Integer> trySubmitWrite(
      MemorySegment source, long offset, long flushNanos) {
    return queue == null ? null : queue.submitCommit(new Overwrite(source, offset), flushNanos);
  }

  private final class Overwrite implements CommitQueue.Commit {
    private final MemorySegment source;
    private final long offset;
    private final long startNanos = System.nanoTime();

    Overwrite(MemorySegment source, long offset) {
      this.source = source;
      this.offset = offset;
    }

    @Override
    public void startWriteBack() throws IOException {
      for (long start = 0; start < source.byteSize(); ) {
        start += Libc.pwrite(descriptor, source.asSlice(start), offset + start, path);
      }
      Libc.syncFileRange(descriptor, offset, source.byteSize(), Libc.SYNC_FILE_RANGE_WRITE, path);
    }

    @Override
    public void awaitWriteBack() throws IOException {
      Libc.syncFileRange(
          descriptor, offset, source.byteSize(), Libc.SYNC_FILE_RANGE_WRITE_AND_WAIT, path);
      scheduler.recordCommit(source.byteSize(), startNanos);
    }

    @Override
    public void flushDevice() throws IOException {
      scheduler.runOperation(Operation.FLUSH, 0, () -> Libc.fdatasync(descriptor, path));
    }
  }

  @Override
  public void close() throws IOException {
    Libc.close(descriptor, path);
  }

  static Path getDescriptorPath(int descriptor) {
    return Path.of("/proc/self/fd/" + descriptor);
  }
}
