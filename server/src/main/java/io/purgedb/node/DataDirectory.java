package io.purgedb.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.linux.LinuxFileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Exclusive use of a node's data directory. Beside the subdirectories of the workers and of the
 * metadata group, it holds two empty files: {@code lock}, which the running node locks, and {@code
 * identity-node<id>-workers<count>}, which records the settings that the data depends on.
 */
final class DataDirectory implements Closeable {
  private static final String IDENTITY_PREFIX = "identity-";

  private final Path path;
  private final FileChannel lockChannel;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /**
   * Creates {@code path} if needed, and locks it.
   *
   * @throws ConfigException if another process uses it, or it was created with other settings
   */
  static DataDirectory open(FileSystem fileSystem, Path path, int nodeId, int workerCount)
      throws IOException {
    fileSystem.createDirectories(path);
    FileChannel lockChannel =
        lockDirectory(path, "data_directory " + path + " is in use by another process");
    try {
      checkIdentity(
          fileSystem,
          path,
          IDENTITY_PREFIX + "node" + nodeId + "-workers" + workerCount,
          "node_id and cluster.worker_count cannot change: data_directory");
      return new DataDirectory(path.toRealPath(), lockChannel);
    } catch (IOException | RuntimeException failure) {
      lockChannel.close();
      throw failure;
    }
  }

  /**
   * Locks {@code directory} until the result is closed.
   *
   * @throws ConfigException with {@code conflictMessage} if another process holds the lock
   */
  static FileChannel lockDirectory(Path directory, String conflictMessage) throws IOException {
    FileChannel channel = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new ConfigException(conflictMessage);
      }
      return channel;
    } catch (IOException | RuntimeException failure) {
      channel.close();
      throw failure;
    }
  }

  Path getPath() {
    return path;
  }

  Path getMetadataDirectory() {
    return path.resolve("metadata");
  }

  Path getWorkerDirectory(int workerIndex) {
    return resolveWorkerDirectory(path, workerIndex);
  }

  static Path resolveWorkerDirectory(Path dataDirectory, int workerIndex) {
    return dataDirectory.resolve("worker" + workerIndex);
  }

  /**
   * Returns the files below {@code directory} in the order of their paths, also while a node runs.
   * It omits the {@code lost+found} of a mount point, which only the superuser can read.
   */
  static List<Path> listFiles(Path directory) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path entry : new LinuxFileSystem().list(directory)) {
      if (Files.isRegularFile(entry)) {
        files.add(entry);
      } else if (Files.isDirectory(entry) && !entry.endsWith("lost+found")) {
        try {
          files.addAll(listFiles(entry));
        } catch (NoSuchFileException _) {
          // The node has erased an index.
        }
      }
    }
    return files;
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  /**
   * Throws a {@link ConfigException} if {@code path} belongs to another worker or node, whose
   * copies this worker would erase. Each worker's directory can be a mount point.
   *
   * @return the {@link FileSystem#getFileId} of the directory's identity file
   */
  static long checkWorkerDirectory(FileSystem fileSystem, Path path, int nodeId, int workerIndex)
      throws IOException {
    fileSystem.createDirectories(path);
    String identityName = IDENTITY_PREFIX + "node" + nodeId + "-worker" + workerIndex;
    checkIdentity(
        fileSystem, path, identityName, "a worker cannot use the files of another: directory");
    return fileSystem.getFileId(path.resolve(identityName));
  }

  private static void checkIdentity(
      FileSystem fileSystem, Path path, String expectedName, String messagePrefix)
      throws IOException {
    for (Path entry : fileSystem.list(path)) {
      String name = String.valueOf(entry.getFileName());
      if (name.startsWith(IDENTITY_PREFIX) && !name.equals(expectedName)) {
        throw new ConfigException(
            "%s %s has %s, expected %s".formatted(messagePrefix, path, name, expectedName));
      }
    }
    fileSystem.open(path.resolve(expectedName)).close();
    fileSystem.syncDirectory(path);
  }
}
