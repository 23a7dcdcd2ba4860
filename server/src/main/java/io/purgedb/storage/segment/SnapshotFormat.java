package io.purgedb.storage.segment;

import static io.purgedb.model.Encoding.readVarInt;
import static io.purgedb.model.Encoding.readVarLong;
import static io.purgedb.model.Encoding.writeVarLong;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.model.DocumentCodec;
import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.storage.log.FileHeader;
import io.purgedb.storage.log.Log;
import io.purgedb.storage.log.LogRecord;
import io.purgedb.storage.log.RecordFormat;
import io.purgedb.storage.state.ShardState;
import io.purgedb.storage.state.StoreState;
import io.purgedb.storage.table.ArchiveTable;
import io.purgedb.storage.table.KeyTable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/**
 * The snapshot file: a {@link FileHeader}, then blocks. A block is an int size, a kind byte, a
 * shard's handle, entries, and the CRC32C of all that XOR the block's file offset.
 *
 * <pre>
 * 1 keys     ordinal, key, digest, sequence, flags, position, size, archive count,
 *            and the id, position and size of each archive
 * 2 purges   sequence, position, size
 * 3 end
 * 4 keys     as 1, followed by the pages of the key in the form of its archives
 * </pre>
 */
final class SnapshotFormat {
  private static final int KEYS = 1;
  private static final int PURGES = 2;
  private static final int END = 3;
  private static final int KEYS_WITH_PAGES = 4;
  private static final int MAX_BLOCK_BYTES = 256 << 20;

  private SnapshotFormat() {}

  static AtomicFile getFile(FileSystem fileSystem, Path directory) {
    return AtomicFile.createErasing(fileSystem, directory.resolve("snapshot"));
  }

  /** Encodes the keys from {@code fromOrdinal} and below {@code toOrdinal}. */
  static ByteBuf encodeKeys(ShardState shard, int fromOrdinal, int toOrdinal) {
    boolean hasPages = shard.pages.getSizeBytes() > 0;
    ByteBuf block =
        beginBlock(hasPages ? KEYS_WITH_PAGES : KEYS, shard.handle)
            .ensureWritable((toOrdinal - fromOrdinal) * 48);
    KeyTable keys = shard.keys;
    for (int ordinal = fromOrdinal; ordinal < toOrdinal; ordinal++) {
      if (keys.getPosition(ordinal) == LogRecord.NO_POSITION) {
        continue;
      }
      writeVarLong(block, ordinal);
      DocumentCodec.writeKey(block, keys.getKey(ordinal));
      block.writeLong(keys.getDigest(ordinal)).writeLong(keys.getSequence(ordinal));
      block.writeByte(keys.getFlags(ordinal));
      writeExtent(block, keys.getPosition(ordinal), keys.getSizeBytes(ordinal));
      writeEntries(block, shard.archives.getEntries(ordinal));
      if (hasPages) {
        writeEntries(block, shard.pages.getEntries(ordinal));
      }
    }
    return block;
  }

  private static void writeEntries(ByteBuf block, List<ArchiveTable.Entry> entries) {
    writeVarLong(block, entries.size());
    for (ArchiveTable.Entry entry : entries) {
      writeExtent(block.writeLong(entry.archiveId()), entry.position(), entry.sizeBytes());
    }
  }

  static ByteBuf beginPurges(ShardState shard) {
    return beginBlock(PURGES, shard.handle);
  }

  static void writePurge(ByteBuf block, long sequence, long position, int sizeBytes) {
    writeExtent(block.writeLong(sequence), position, sizeBytes);
  }

  static ByteBuf encodeEnd() {
    return beginBlock(END, StoreState.STORE_HANDLE);
  }

  /** Completes {@code block}, writes it at {@code offset}, and returns the offset after it. */
  static long writeBlock(FileHandle file, long offset, ByteBuf block) throws IOException {
    block.setInt(0, block.writerIndex());
    RecordFormat.appendChecksum(block, 0, (int) offset);
    file.write(block.nioBuffer(), offset);
    return offset + block.writerIndex();
  }

  /** Adds all blocks to {@code state}; returns false if one is missing or damaged. */
  static boolean readBlocks(FileHandle file, StoreState state) throws IOException {
    long fileSize = file.getSize();
    for (long offset = FileHeader.SIZE_BYTES; offset + Integer.BYTES <= fileSize; ) {
      ByteBuffer sizeField = ByteBuffer.allocate(Integer.BYTES);
      file.read(sizeField, offset);
      int sizeBytes = sizeField.getInt(0);
      if (sizeBytes <= Integer.BYTES
          || sizeBytes
              > Math.min(MAX_BLOCK_BYTES, fileSize - offset - RecordFormat.CHECKSUM_BYTES)) {
        return false;
      }
      byte[] bytes = new byte[sizeBytes + RecordFormat.CHECKSUM_BYTES];
      file.read(ByteBuffer.wrap(bytes), offset);
      if (!RecordFormat.hasChecksum(bytes, 0, sizeBytes, (int) offset)) {
        return false;
      }
      ByteBuf block = Unpooled.wrappedBuffer(bytes).setIndex(Integer.BYTES, sizeBytes);
      int kind = block.readByte();
      if (kind == END) {
        return true;
      }
      ShardState shard = state.getOrCreateShard(readVarInt(block));
      while (block.isReadable()) {
        if (kind == KEYS || kind == KEYS_WITH_PAGES) {
          readKey(block, shard, kind == KEYS_WITH_PAGES);
        } else {
          shard.purges.setEntry(block.readLong(), readVarLong(block), readVarInt(block));
        }
      }
      offset += bytes.length;
    }
    return false;
  }

  private static void readKey(ByteBuf block, ShardState shard, boolean hasPages) {
    int ordinal = readVarInt(block);
    shard.keys.setEntry(
        ordinal,
        DocumentCodec.readKey(block),
        block.readLong(),
        block.readLong(),
        block.readUnsignedByte(),
        readVarLong(block),
        readVarInt(block));
    readEntries(block, shard.archives, ordinal);
    if (hasPages) {
      readEntries(block, shard.pages, ordinal);
    }
  }

  private static void readEntries(ByteBuf block, ArchiveTable table, int ordinal) {
    for (int count = readVarInt(block); count > 0; count--) {
      table.setEntry(ordinal, block.readLong(), readVarLong(block), readVarInt(block));
    }
  }

  private static ByteBuf beginBlock(int kind, int handle) {
    ByteBuf block = Log.createBuffer().writeInt(0).writeByte(kind);
    writeVarLong(block, handle);
    return block;
  }

  private static void writeExtent(ByteBuf block, long position, int sizeBytes) {
    writeVarLong(block, position);
    writeVarLong(block, sizeBytes);
  }
}
