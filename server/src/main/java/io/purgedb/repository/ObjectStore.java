package io.purgedb.repository;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Immutable objects with flat names. Thread-safe. */
public interface ObjectStore extends Closeable {
  /** Opens a directory, or {@code s3:URL} with a bucket and an optional prefix as its path. */
  static ObjectStore open(String location) throws IOException {
    return location.startsWith("s3:")
        ? new S3Store(location.substring("s3:".length()))
        : new DirectoryStore(Path.of(location));
  }

  /** Opens a directory if {@code credentials} is null, and else the bucket {@code s3:URL}. */
  static ObjectStore open(String location, @Nullable BucketCredentials credentials)
      throws IOException {
    return credentials == null
        ? new DirectoryStore(Path.of(location))
        : new S3Store(location.replaceFirst("^s3:", ""), credentials);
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
