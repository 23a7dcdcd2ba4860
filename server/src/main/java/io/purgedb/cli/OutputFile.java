package io.purgedb.cli;

import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.linux.LinuxFileSystem;
import java.io.BufferedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/** A file that only its owner can read, and that gets its name only once it is complete. */
final class OutputFile implements AutoCloseable {
  /** Names the file whose lock makes the last check and the rename atomic among commands. */
  private static final String LOCK_SUFFIX = ".purgedb-lock";

  private static final int BUFFER_BYTES = 1 << 16;

  private final Path path;
  private final boolean overwrites;
  private final AtomicFile file;
  private final FileHandle temporaryFile;
  private final OutputStream stream;

  OutputFile(Path path, boolean overwrites) throws IOException {
    this.path = path;
    this.overwrites = overwrites;
    if (path.toString().equals("-")) {
      throw new IOException(
          "FILE cannot be standard output, because it must appear only once it is complete; write a file named - as ./-");
    }
    checkTarget(path, overwrites);
    Path directory = path.toAbsolutePath().getParent();
    if (directory == null || !Files.isDirectory(directory)) {
      throw new IOException("the directory " + directory + " does not exist");
    }
    String suffix = "." + UUID.randomUUID() + ".partial";
    file = AtomicFile.createUnlinking(new LinuxFileSystem(), path.toAbsolutePath(), suffix);
    temporaryFile = file.openTemporary();
    new File(path + suffix).deleteOnExit();
    stream = new BufferedOutputStream(new TemporaryFileStream(), BUFFER_BYTES);
  }

  private static void checkTarget(Path path, boolean overwrites) throws IOException {
    if (Files.exists(path) && !Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
      throw new IOException(path + " is not a regular file");
    }
    if (Files.exists(path) && !overwrites) {
      throw new IOException(path + " exists; use --overwrite to replace it");
    }
  }

  OutputStream getStream() {
    return stream;
  }

  void commitFile() throws IOException {
    stream.flush();
    // The sync may take minutes, during which another command can create the file.
    temporaryFile.sync();
    Path lockPath = Path.of(path + LOCK_SUFFIX);
    try (FileChannel lockFile =
            FileChannel.open(
                lockPath,
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS);
        FileLock _ = lockFile.lock()) {
      checkTarget(path, overwrites);
      file.commitTemporary(temporaryFile);
    } finally {
      // Once the target exists, every check finds it, whichever lock file its command has opened.
      if (Files.exists(path)) {
        Files.deleteIfExists(lockPath);
      }
    }
  }

  @Override
  public void close() throws IOException {
    temporaryFile.close();
    file.discardTemporary();
  }

  private final class TemporaryFileStream extends OutputStream {
    private long sizeBytes;

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      temporaryFile.write(ByteBuffer.wrap(bytes, offset, length), sizeBytes);
      sizeBytes += length;
    }
  }
}
