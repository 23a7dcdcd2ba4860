package io.purgedb.repository;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Immutable objects with flat names. Thread-safe. */
public interface ObjectStore extends Closeable {
  /** Opens a directory, or {@code s3:URL} with a bucket and an optional prefix as its path. */
  static ObjectStore open(String location) throws IOException {
    return location.startsWith("s3:")
        ? new S3Store(location.substring("s3:".length()))
        : new DirectoryStore(Path.of(location));
  }

  /** Stores the object durably. After a failure it is whole or absent. */
  void writeObject(String name, byte[] bytes) throws IOException;

  /**
   * Reads {@code maxLength} bytes from {@code offset}, or those up to the end of the object. Throws
   * a {@link DamagedObjectException} if it does not exist.
   */
  byte[] readRange(String name, int offset, int maxLength) throws IOException;

  default byte[] readObject(String name) throws IOException {
    return readRange(name, 0, Integer.MAX_VALUE);
  }

  List<String> listNames() throws IOException;

  void deleteObject(String name) throws IOException;

  @Override
  default void close() {}
}
