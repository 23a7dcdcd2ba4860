package io.purgedb.accesslog;

import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;

/**
 * The files of an access log. A day has one plaintext file, {@code <date>.jsonl}, or encrypted
 * <em>parts</em>, {@code <date>.jsonl.<number>}: a key encrypts nothing after a restart or a failed
 * write. Part 0 replaces the plaintext file. All methods block.
 */
public final class AccessLogFiles {
  private static final String SUFFIX = ".jsonl";
  private static final int COPY_BYTES = 1 << 20;

  final FileSystem fileSystem;
  final Path directory;
  private final DirectoryEncryption encryption;

  public AccessLogFiles(FileSystem fileSystem, DirectoryEncryption encryption, Path directory) {
    this.fileSystem = encryption.wrapFileSystem(fileSystem);
    this.encryption = encryption;
    this.directory = directory;
  }

  Path getPlaintextPath(LocalDate day) {
    return directory.resolve(day + SUFFIX);
  }

  /** Returns the path after all parts of {@code day}. */
  Path findNextPart(LocalDate day) throws IOException {
    String prefix = day + SUFFIX + ".";
    int lastNumber =
        listNames().stream()
            .filter(name -> name.startsWith(prefix))
            .mapToInt(name -> Integer.parseInt(name.substring(prefix.length())))
            .max()
            .orElse(0);
    return getPart(getPlaintextPath(day), lastNumber + 1);
  }

  /** Returns the names of the files, in the order of their entries. */
  List<String> listNames() throws IOException {
    return fileSystem.exists(directory)
        ? fileSystem.list(directory).stream()
            .map(file -> String.valueOf(file.getFileName()))
            .filter(name -> name.matches(".*\\.jsonl(\\.[0-9]{6})?"))
            .toList()
        : List.of();
  }

  InputStream readFile(String name) throws IOException {
    InputStream stored = Files.newInputStream(directory.resolve(name));
    try {
      return encryption.decryptFile(stored);
    } catch (IOException failure) {
      stored.close();
      throw failure;
    }
  }

  /** Replaces each plaintext file by a part. No write to one may be running, or follow. */
  void encryptFiles() throws IOException {
    for (String name : listNames()) {
      if (name.endsWith(SUFFIX)) {
        Path path = directory.resolve(name);
        // After a crash, the plaintext file may be partly erased.
        if (!fileSystem.exists(getPart(path, 0))) {
          copyFile(path, AtomicFile.createUnlinking(fileSystem, getPart(path, 0), ".tmp"));
        }
        fileSystem.syncDirectory(directory);
        FileEraser.eraseFile(fileSystem, path);
      }
    }
  }

  private static void copyFile(Path path, AtomicFile part) throws IOException {
    try (InputStream source = Files.newInputStream(path);
        FileHandle target = part.openTemporary()) {
      long offset = 0;
      for (byte[] bytes = source.readNBytes(COPY_BYTES);
          bytes.length > 0;
          bytes = source.readNBytes(COPY_BYTES)) {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("the encryption of " + path + " was interrupted");
        }
        target.write(ByteBuffer.wrap(bytes), offset);
        offset += bytes.length;
      }
      part.commitTemporary(target);
    } catch (IOException failure) {
      part.discardTemporary();
      throw failure;
    }
  }

  private static Path getPart(Path plaintextPath, int number) {
    return plaintextPath.resolveSibling("%s.%06d".formatted(plaintextPath.getFileName(), number));
  }
}
