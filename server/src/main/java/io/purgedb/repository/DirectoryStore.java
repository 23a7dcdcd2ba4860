package io.purgedb.repository;

import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.linux.LinuxFileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/** Keeps each object in a file. */
final class DirectoryStore implements ObjectStore {
  private final FileSystem fileSystem = new LinuxFileSystem();
  private final Path directory;

  DirectoryStore(Path directory) {
    this.directory = directory.toAbsolutePath();
  }

  @Override
  public void writeObject(String name, byte[] bytes) throws IOException {
    fileSystem.createDirectories(directory);
    AtomicFile.createUnlinking(fileSystem, directory.resolve(name), ".partial")
        .replaceContent(ByteBuffer.wrap(bytes));
  }

  @Override
  public byte[] readRange(String name, int offset, int maxLength) throws IOException {
    try (InputStream input = Files.newInputStream(directory.resolve(name))) {
      return input.skip(offset) == offset ? input.readNBytes(maxLength) : new byte[0];
    } catch (NoSuchFileException _) {
      throw DamagedObjectException.createMissing(name);
    }
  }

  @Override
  public List<String> listNames() throws IOException {
    return fileSystem.exists(directory)
        ? fileSystem.list(directory).stream()
            .map(file -> String.valueOf(file.getFileName()))
            .toList()
        : List.of();
  }

  @Override
  public void deleteObject(String name) throws IOException {
    fileSystem.delete(directory.resolve(name));
  }
}
