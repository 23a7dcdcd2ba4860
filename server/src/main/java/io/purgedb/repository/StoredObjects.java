package io.purgedb.repository;

import java.io.IOException;
import java.util.UUID;

/**
 * Reads and writes the objects that are one encrypted block. Thread-safe.
 *
 * @param memory is charged for each table before it is decoded
 */
public record StoredObjects(ObjectStore store, MemoryAccount memory) {
  /** Limits the heap that the tables of one task occupy. */
  @FunctionalInterface
  public interface MemoryAccount {
    MemoryAccount UNLIMITED = _ -> {};

    /** Throws if the heap has no space for {@code versionCount} further versions. */
    void reserveVersions(long versionCount) throws IOException;
  }

  /** The compressed size of a version in a table is at least that of its two random keys. */
  private static final int MIN_VERSION_BYTES = 48;

  public byte[] readObject(Manifest.StoredObject object) throws IOException {
    return decryptObject(object, store.readObject(object.name()));
  }

  public KeyTable readTable(Manifest.StoredObject table) throws IOException {
    byte[] block = store.readObject(table.name());
    memory.reserveVersions(block.length / MIN_VERSION_BYTES);
    return KeyTable.decodeTable(decryptObject(table, block));
  }

  /** Stores {@code content} under a new key, and reads it back. */
  public Manifest.StoredObject writeObject(byte[] content) throws IOException {
    try (BlockCipher cipher = new BlockCipher()) {
      Manifest.StoredObject object =
          new Manifest.StoredObject("table-" + UUID.randomUUID(), cipher.createKey());
      writeAndVerify(cipher, object, content);
      return object;
    }
  }

  void writeAndVerify(BlockCipher cipher, Manifest.StoredObject object, byte[] content)
      throws IOException {
    store.writeObject(object.name(), cipher.encryptBlock(object.key(), content));
    readObject(object);
  }

  private static byte[] decryptObject(Manifest.StoredObject object, byte[] block)
      throws IOException {
    try (BlockCipher cipher = new BlockCipher()) {
      return cipher.decryptBlock(object.key(), block, object.name());
    }
  }
}
