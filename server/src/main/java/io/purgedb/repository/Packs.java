package io.purgedb.repository;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Chunks;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.repository.KeyTable.Extent;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;

/** Reads and writes packs, which are concatenated blocks. Not thread-safe. */
final class Packs implements AutoCloseable {
  private static final int PACK_BYTES = 16 << 20;
  private static final int MIN_READ_BYTES = 16 << 10;
  private static final int MAX_READ_BYTES = 4 << 20;

  private final ObjectStore store;
  private final BlockCipher cipher = new BlockCipher();
  private final SecureRandom random = new SecureRandom();
  private final ByteArrayOutputStream pendingBytes = new ByteArrayOutputStream();
  private long pendingPackId = random.nextLong();
  private Extent window = new Extent(0, 0, 0);
  private byte[] windowBytes = {};

  Packs(ObjectStore store) {
    this.store = store;
  }

  static String formatName(long packId) {
    return "pack-" + HexFormat.of().toHexDigits(packId);
  }

  /** Returns the ids of the chunks of {@code state}, in the order of their extents. */
  static long[] listChunkIds(Document state) {
    long[] ids = Chunks.collectIds(state).toLongArray();
    Arrays.sort(ids);
    return ids;
  }

  /** Encrypts {@code state} under a new key. It can be read after {@link #flushPack}. */
  KeyTable.Version writeVersion(
      DocumentKey documentKey,
      Document state,
      int firstBackup,
      int endBackup,
      ShardUpdate.ChunkSource chunks)
      throws IOException, InterruptedException {
    byte[] key = cipher.createKey();
    List<Extent> extents = new ArrayList<>(List.of(writeState(key, state)));
    for (long chunkId : listChunkIds(state)) {
      extents.add(writeBlock(key, chunks.readChunk(state, chunkId)));
    }
    return new KeyTable.Version(documentKey, firstBackup, endBackup, key, List.copyOf(extents));
  }

  private Extent writeBlock(byte[] key, byte[] content) throws IOException {
    byte[] block = cipher.encryptBlock(key, content);
    Extent extent = new Extent(pendingPackId, pendingBytes.size(), block.length);
    pendingBytes.writeBytes(block);
    if (pendingBytes.size() >= PACK_BYTES) {
      flushPack();
    }
    return extent;
  }

  private Extent writeState(byte[] key, Document state) throws IOException {
    ByteBuf buffer = Unpooled.buffer();
    DocumentCodec.writeKeyedDocument(buffer, state);
    return writeBlock(key, ByteBufUtil.getBytes(buffer));
  }

  void flushPack() throws IOException {
    if (pendingBytes.size() > 0) {
      store.writeObject(formatName(pendingPackId), pendingBytes.toByteArray());
      pendingBytes.reset();
      pendingPackId = random.nextLong();
    }
  }

  Document readState(KeyTable.Version version) throws IOException {
    return DocumentCodec.readKeyedDocument(
        Unpooled.wrappedBuffer(readBlock(version.key(), version.extents().getFirst())));
  }

  /** Reads further ahead while the extents are close together. */
  byte[] readBlock(byte[] key, Extent extent) throws IOException {
    String name = formatName(extent.packId());
    long startIndex =
        extent.packId() == window.packId() ? extent.offset() - (long) window.offset() : -1;
    if (startIndex < 0 || startIndex + extent.length() > window.length()) {
      int readBytes =
          startIndex >= 0 && startIndex < 2L * window.length()
              ? Math.clamp(8L * window.length(), MIN_READ_BYTES, MAX_READ_BYTES)
              : MIN_READ_BYTES;
      windowBytes = store.readRange(name, extent.offset(), Math.max(readBytes, extent.length()));
      window = new Extent(extent.packId(), extent.offset(), windowBytes.length);
    }
    int index = extent.offset() - window.offset();
    return cipher.decryptBlock(
        key, Arrays.copyOfRange(windowBytes, index, index + extent.length()), name);
  }

  @Override
  public void close() {
    cipher.close();
  }
}
