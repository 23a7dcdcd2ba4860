package io.purgedb.repository;

import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.linux.LinuxFileSystem;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The directories outside a repository that each hold the key of its manifest, as {@code
 * <repository id>-<version>.key}. An open instance locks the repository.
 */
final class KeyDirectories implements Closeable {
  private final FileSystem fileSystem = new LinuxFileSystem();
  private final List<Path> directories;
  private final String repositoryId;
  private final List<FileChannel> lockChannels = new ArrayList<>();

  KeyDirectories(List<Path> directories, String repositoryId) throws IOException {
    this.directories = new ArrayList<>();
    this.repositoryId = repositoryId;
    try {
      for (Path directory : directories) {
        lockDirectory(directory.toRealPath());
      }
    } catch (IOException failure) {
      close();
      throw failure;
    }
  }

  int getDirectoryCount() {
    return directories.size();
  }

  /** Returns the key from each directory that has one. */
  List<byte[]> readKeys(int version) throws IOException {
    List<byte[]> keys = new ArrayList<>();
    for (Path directory : directories) {
      Path file = getKeyFile(directory, version);
      if (Files.exists(file)) {
        keys.add(Arrays.copyOf(Files.readAllBytes(file), BlockCipher.KEY_BYTES));
      }
    }
    return keys;
  }

  void writeKey(int version, byte[] key) throws IOException {
    for (Path directory : directories) {
      Path path = getKeyFile(directory, version);
      AtomicFile file = AtomicFile.createErasing(fileSystem, path);
      try (FileHandle temporary = file.openTemporary()) {
        Files.setPosixFilePermissions(
            Path.of(path + ".tmp"), PosixFilePermissions.fromString("rw-------"));
        temporary.write(ByteBuffer.wrap(key), 0);
        file.commitTemporary(temporary);
      }
    }
  }

  /** Overwrites and deletes the keys of the versions below {@code version}. */
  void destroyKeysBefore(int version) throws IOException {
    Pattern keyName = Pattern.compile(Pattern.quote(repositoryId) + "-([0-9]{1,9})\\.key.*");
    for (Path directory : directories) {
      for (Path file : fileSystem.list(directory)) {
        Matcher matcher = keyName.matcher(String.valueOf(file.getFileName()));
        if (matcher.matches() && Integer.parseInt(matcher.group(1)) < version) {
          FileEraser.eraseFile(fileSystem, file);
        }
      }
      fileSystem.syncDirectory(directory);
    }
  }

  String formatKeyName(int version) {
    return repositoryId + "-" + version + ".key";
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : lockChannels) {
      channel.close();
    }
  }

  private Path getKeyFile(Path directory, int version) {
    return directory.resolve(formatKeyName(version));
  }

  private void lockDirectory(Path directory) throws IOException {
    if (directories.contains(directory)) {
      throw new IOException("the key directory " + directory + " is named twice");
    }
    directories.add(directory);
    FileChannel channel =
        FileChannel.open(
            directory.resolve(repositoryId + ".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    lockChannels.add(channel);
    if (channel.tryLock() == null) {
      throw new IOException("another command uses the repository; its lock is in " + directory);
    }
  }
}
