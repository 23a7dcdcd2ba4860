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
import java.util.Set;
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
  private final Pattern keyName;
  private final List<FileChannel> lockChannels = new ArrayList<>();

  KeyDirectories(List<Path> directories, String repositoryId) throws IOException {
    this.directories = new ArrayList<>();
    this.repositoryId = repositoryId;
    keyName = Pattern.compile(Pattern.quote(repositoryId) + "-([0-9]{1,9})\\.key.*");
    try {
      for (Path directory : directories) {
        lockDirectory(directory.toRealPath());
      }
    } catch (IOException failure) {
      close();
      throw failure;
    }
  }

  String getRepositoryId() {
    return repositoryId;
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
        keys.add(readKey(file));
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

  /** Returns the highest version of which a directory has a key, or -1. */
  int findHighestVersion() throws IOException {
    int highest = -1;
    for (Path directory : directories) {
      for (Path file : fileSystem.list(directory)) {
        highest = Math.max(highest, parseVersion(file));
      }
    }
    return highest;
  }

  /** Overwrites and deletes the keys of all versions but {@code keptVersions}. */
  void destroyKeysExcept(Set<Integer> keptVersions) throws IOException {
    for (Path directory : directories) {
      for (Path file : fileSystem.list(directory)) {
        int version = parseVersion(file);
        if (version >= 0 && !keptVersions.contains(version)) {
          FileEraser.eraseFile(fileSystem, file);
        }
      }
      fileSystem.syncDirectory(directory);
    }
  }

  /** Returns the directories that lack {@code key} as that of {@code version}. */
  List<Path> listDirectoriesWithoutKey(int version, byte[] key) throws IOException {
    List<Path> lacking = new ArrayList<>();
    for (Path directory : directories) {
      Path file = getKeyFile(directory, version);
      if (!Files.exists(file) || !Arrays.equals(readKey(file), key)) {
        lacking.add(directory);
      }
    }
    return lacking;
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

  private static byte[] readKey(Path file) throws IOException {
    return Arrays.copyOf(Files.readAllBytes(file), BlockCipher.KEY_BYTES);
  }

  /** Returns -1 unless {@code file} is a key of this repository. */
  private int parseVersion(Path file) {
    Matcher matcher = keyName.matcher(String.valueOf(file.getFileName()));
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : -1;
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
