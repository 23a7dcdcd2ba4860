package io.purgedb.runtime.io;

import static io.purgedb.runtime.io.FileHandle.BLOCK_BYTES;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Presents the unreadable blocks of a working device as blocks with invalid content, so that
 * checksums report them as damage. That discards their records, so it happens only while the owner
 * permits it. Otherwise a read fails with an {@link UnreadableBlockException}. Thread-safe.
 */
public final class BadBlocks {
  private record Block(Path path, long offset) {}

  private enum State {
    /** A read failed without permission to mask it, so no reader has seen invalid content. */
    RETAINED,
    /** Its records may be discarded only after a check of the peers. */
    MASKED,
    /** As {@code MASKED}, but it stays masked whatever the owner's permission is. */
    PERMITTED,
    /** As {@code PERMITTED}, but an operator has accepted the loss of its records. */
    ACCEPTED,
    /** It was overwritten, or its file is gone. */
    REMOVED
  }

  /** One write to a file. */
  interface Write {
    void run(ByteBuffer source, long offset) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(BadBlocks.class);

  /** A device with more has failed. */
  private static final int MAX_BLOCK_COUNT = 64;

  /** Not zero, or recovery would not overwrite the block when it clears the end of a log. */
  private static final byte INVALID_BYTE = 0x5A;

  private final Map<Block, State> statesByBlock = new LinkedHashMap<>();
  private final Object syncLock = new Object();
  private @Nullable IOException syncFailure;
  private volatile boolean isMaskingEnabled;

  public BadBlocks(boolean isMaskingEnabled) {
    this.isMaskingEnabled = isMaskingEnabled;
  }

  public void setMaskingEnabled(boolean isEnabled) {
    isMaskingEnabled = isEnabled;
  }

  /** Returns the number of blocks that were ever unreadable. */
  public synchronized int getBlockCount() {
    return statesByBlock.size();
  }

  /** Returns whether a checksum failure may be the effect of a failed read. */
  public synchronized boolean mayHideRecords() {
    return statesByBlock.containsValue(State.MASKED)
        || statesByBlock.containsValue(State.PERMITTED);
  }

  /** Keeps the present blocks masked until they are removed. */
  public synchronized void permitBlocks(boolean isLossAccepted) {
    State next = isLossAccepted ? State.ACCEPTED : State.PERMITTED;
    statesByBlock.replaceAll((_, state) -> state == State.MASKED ? next : state);
  }

  /** Returns whether a masked block has become readable in {@code device}. Blocks. */
  public boolean hasReadableBlock(FileSystem device) throws IOException {
    for (Block block : listBlocks(State.MASKED)) {
      try (FileHandle file = device.open(block.path)) {
        int length = (int) Math.min(BLOCK_BYTES, file.getSize() - block.offset);
        if (file.tryReadUncached(new byte[length], block.offset)) {
          return true;
        }
      }
    }
    return false;
  }

  private synchronized List<Block> listBlocks(State state) {
    return statesByBlock.keySet().stream()
        .filter(block -> statesByBlock.get(block) == state)
        .toList();
  }

  /** Follows the deletion or renaming of {@code path}. */
  synchronized void removeFile(Path path) {
    statesByBlock.replaceAll((block, state) -> block.path.equals(path) ? State.REMOVED : state);
  }

  private synchronized void removeBlock(Block block) {
    statesByBlock.replace(block, State.REMOVED);
  }

  private synchronized boolean hasPermittedBlock(Path path) {
    return statesByBlock.keySet().stream()
        .anyMatch(block -> block.path.equals(path) && isPermitted(block));
  }

  private synchronized boolean isPermitted(Block block) {
    State state = statesByBlock.get(block);
    return state == State.PERMITTED || state == State.ACCEPTED;
  }

  /** See {@link FileHandle#read}. */
  void readRange(FileHandle file, Path path, ByteBuffer target, long offset) throws IOException {
    try {
      file.read(target, offset);
    } catch (IOException failure) {
      checkDevice(file, failure);
      for (long position = offset; target.hasRemaining(); ) {
        byte[] bytes =
            new byte[(int) Math.min(target.remaining(), BLOCK_BYTES - position % BLOCK_BYTES)];
        if (!tryReadInBlock(file, path, bytes, position)) {
          Arrays.fill(bytes, INVALID_BYTE);
        }
        target.put(bytes);
        position += bytes.length;
      }
    }
  }

  /** Runs {@code write}. The kernel reads each block that it covers in part. */
  void writeRange(FileHandle file, Path path, ByteBuffer source, long offset, Write write)
      throws IOException {
    int startPosition = source.position();
    long lastOffset = offset + source.remaining() - 1;
    try {
      write.run(source, offset);
    } catch (IOException failure) {
      if (!(isMaskingEnabled || hasPermittedBlock(path))) {
        throw failure;
      }
      checkDevice(file, failure);
      boolean wasFirstCleared = clearIfUnreadable(file, path, offset);
      if (!clearIfUnreadable(file, path, lastOffset) && !wasFirstCleared) {
        throw failure;
      }
      write.run(source.position(startPosition), offset);
    }
  }

  /** See {@link FileHandle#tryWrite}. */
  boolean tryWriteRange(FileHandle file, Path path, ByteBuffer source, long offset)
      throws IOException {
    long lastOffset = offset + source.remaining() - 1;
    try {
      file.write(source, offset);
      return true;
    } catch (IOException failure) {
      checkDevice(file, failure);
      try {
        if (isBlockReadable(file, path, offset) && isBlockReadable(file, path, lastOffset)) {
          throw failure;
        }
        return false;
      } catch (UnreadableBlockException _) {
        return false;
      }
    }
  }

  /** Throws unless {@code failure} may be that of a single block. */
  private void checkDevice(FileHandle file, IOException failure) throws IOException {
    if (failure instanceof EOFException || failure instanceof DiskFullException) {
      throw failure;
    }
    // Fails during an outage of the whole device.
    synchronized (syncLock) {
      try {
        file.sync();
      } catch (IOException cause) {
        syncFailure = cause;
        throw cause;
      }
    }
  }

  /**
   * Throws if a sync of this class has failed, because Linux reports a write-back error only once.
   * Blocks.
   */
  void checkSyncs() throws IOException {
    synchronized (syncLock) {
      if (syncFailure != null) {
        throw new IOException("an earlier sync failed", syncFailure);
      }
    }
  }

  private boolean clearIfUnreadable(FileHandle file, Path path, long offset) throws IOException {
    if (isBlockReadable(file, path, offset)) {
      return false;
    }
    Block block = new Block(path, offset - offset % BLOCK_BYTES);
    file.clearBlock(block.offset);
    removeBlock(block);
    return true;
  }

  private boolean isBlockReadable(FileHandle file, Path path, long offset) throws IOException {
    long blockOffset = offset - offset % BLOCK_BYTES;
    return blockOffset >= file.getSize() || tryReadInBlock(file, path, new byte[1], blockOffset);
  }

  private boolean tryReadInBlock(FileHandle file, Path path, byte[] target, long offset)
      throws IOException {
    if (file.tryReadUncached(target, offset)) {
      return true;
    }
    maskBlock(new Block(path, offset - offset % BLOCK_BYTES));
    return false;
  }

  private synchronized void maskBlock(Block block) throws IOException {
    if (isPermitted(block)) {
      return;
    }
    if (!statesByBlock.containsKey(block)) {
      if (statesByBlock.size() == MAX_BLOCK_COUNT) {
        throw new IOException(
            "cannot read offset %d of %s, after %d other unreadable blocks"
                .formatted(block.offset, block.path, MAX_BLOCK_COUNT));
      }
      statesByBlock.put(block, State.RETAINED);
      LOGGER.error("Cannot read offset {} of {}; check the disk", block.offset, block.path);
    }
    if (!isMaskingEnabled) {
      throw new UnreadableBlockException(block.path, block.offset);
    }
    statesByBlock.put(block, State.MASKED);
  }
}
