package io.purgedb.runtime.io;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Blocking, thread-safe file operations. On an event loop, call them through {@link
 * EventLoop#offload}, except during start-up. Creating, renaming or deleting a file is durable only
 * after {@link #syncDirectory}. A full disk raises {@link DiskFullException}.
 */
public interface FileSystem {
  /** Opens {@code path} for reading and writing, and creates it if it is absent. */
  FileHandle open(Path path) throws IOException;

  /**
   * Like {@link #open}, for a file that has {@code sizeBytes} from its first {@link
   * FileHandle#tryReadCached} until it is closed. Those reads then start no disk access on a miss,
   * and wait only for a page that is evicted during the call.
   */
  default FileHandle openMapped(Path path, long sizeBytes) throws IOException {
    return open(path);
  }

  /** Like {@link #open}, for the bytes as the device holds them, without encryption. */
  default FileHandle openRaw(Path path) throws IOException {
    return open(path);
  }

  /** Returns whether {@link #isEncrypting} is true or may become so. Never blocks. */
  default boolean hasWrappingKey() {
    return false;
  }

  /** Returns whether a file that is empty when it is opened will be encrypted. Never blocks. */
  default boolean isEncrypting() {
    return false;
  }

  /**
   * Durably overwrites the key of {@code rawFile}, a result of {@link #openRaw}, in place.
   *
   * @return false if the file has no key, so that only zeros erase it
   */
  default boolean tryDestroyKey(FileHandle rawFile) throws IOException {
    return false;
  }

  boolean exists(Path path) throws IOException;

  /** Returns a nonzero id of a file that survives a rename and a reboot, and differs in a copy. */
  long getFileId(Path path) throws IOException;

  /** Returns the entries of {@code directory}, sorted by name. */
  List<Path> list(Path directory) throws IOException;

  /** Creates {@code directory} and its parents durably. */
  void createDirectories(Path directory) throws IOException;

  /** Atomically renames {@code source}, replacing {@code target}. */
  void rename(Path source, Path target) throws IOException;

  /** Deletes a file or an empty directory, if it exists. */
  void delete(Path path) throws IOException;

  void syncDirectory(Path directory) throws IOException;

  /** Returns false if a call that needs a file descriptor would now wait for one, or fail. */
  boolean hasFreeDescriptor() throws IOException;

  /** Returns the free bytes of the file system that holds {@code directory}. */
  long getFreeBytes(Path directory) throws IOException;

  /**
   * Returns why overwriting a file in {@code directory} leaves its old content on the device, or
   * null if no such reason is known.
   */
  @Nullable String findOverwriteLimitation(Path directory) throws IOException;

  /**
   * Opens this node's marker for {@code directory}, creating it with zeros if it is absent. Only
   * the path within the data directory counts, so a copied or moved data directory has the same
   * markers.
   */
  Marker openMarker(Path directory) throws IOException;
}
