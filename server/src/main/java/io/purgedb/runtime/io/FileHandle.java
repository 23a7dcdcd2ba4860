package io.purgedb.runtime.io;

import io.purgedb.runtime.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * An open file with positional, thread-safe access. Writes are durable only after {@link #sync}.
 * The caller must not close it while another call is in progress.
 */
public interface FileHandle extends Closeable {
  /** The unit in which a device fails to read. */
  int BLOCK_BYTES = 4096;

  /** Fills {@code target} from {@code offset}, or throws {@link java.io.EOFException}. Blocks. */
  void read(ByteBuffer target, long offset) throws IOException;

  /**
   * Fills the first {@code length} bytes of {@code target} from {@code offset} if that needs no
   * disk access. Never blocks, so an event loop may call it.
   *
   * @return false if {@link #read} is needed
   */
  boolean tryReadCached(byte[] target, int length, long offset);

  /**
   * Fills {@code target} from {@code offset}, within one block, without the page cache. There a bad
   * block also fails the reads of the other blocks of its folio. Blocks.
   *
   * @return false if the device cannot read the block
   */
  boolean tryReadUncached(byte[] target, long offset) throws IOException;

  /** Writes all remaining bytes of {@code source} at {@code offset}. Blocks. */
  void write(ByteBuffer source, long offset) throws IOException;

  /**
   * Like {@link #write}, but never discards the rest of an unreadable block; see {@link BadBlocks}.
   *
   * @return false if such a block prevented the write
   */
  default boolean tryWrite(ByteBuffer source, long offset) throws IOException {
    write(source, offset);
    return true;
  }

  /**
   * Zeroes the block at the aligned {@code offset} without reading it, even if the file ends within
   * it. The size is unchanged. Blocks.
   */
  void clearBlock(long offset) throws IOException;

  /**
   * Like {@link #write}, and makes only that range durable, so it does not wait for other writes to
   * the file. {@code source} is a direct buffer. Blocks.
   */
  void writeDurably(ByteBuffer source, long offset) throws IOException;

  /**
   * Starts a {@link #writeDurably} from {@code loop}, on which it completes in the current work
   * class. {@code source} must not change until then.
   *
   * @param flushNanos the time of {@code loop} until which it may wait for commits to other files
   * @return the number of commits that were written back together
   */
  default CompletableFuture<Integer> startCommit(
      EventLoop loop, ByteBuffer source, long offset, long flushNanos) {
    return loop.offload(
        () -> {
          writeDurably(source, offset);
          return 1;
        });
  }

  /** Makes the content and size durable (fdatasync). Blocks. */
  void sync() throws IOException;

  /** Syncs this file and {@code others}, whose write-backs may overlap. Blocks. */
  default void syncWith(List<FileHandle> others) throws IOException {
    sync();
    for (FileHandle other : others) {
      other.sync();
    }
  }

  /**
   * Syncs the file and drops it from the page cache, so that reads return what the device holds.
   * After a failed sync, Linux keeps the unwritten pages as clean ones, and later syncs succeed
   * without writing them. Call it before the first {@link #tryReadCached}. Blocks.
   */
  void syncAndDropCache() throws IOException;

  /** Returns whether the content is encrypted under a key of its own. */
  default boolean isEncrypted() {
    return false;
  }

  long getSize() throws IOException;

  void truncate(long sizeBytes) throws IOException;
}
