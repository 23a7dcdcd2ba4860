package io.purgedb.cli;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;

/** A file that only its owner can read, and that gets its name only once it is complete. */
final class OutputFile implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final Path path;
  private final Path temporaryPath;
  private final FileChannel channel;
  private final OutputStream stream;

  OutputFile(Path path, boolean overwrites) throws IOException {
    this.path = path.toAbsolutePath();
    if (Files.exists(path) && !Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)) {
      throw new IOException(path + " is not a regular file");
    }
    if (Files.exists(path) && !overwrites) {
      throw new IOException(path + " exists; use --overwrite to replace it");
    }
    temporaryPath = Files.createTempFile(getDirectory(), path.getFileName() + ".", ".partial");
    temporaryPath.toFile().deleteOnExit();
    channel = FileChannel.open(temporaryPath, StandardOpenOption.WRITE);
    stream = new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES);
  }

  OutputStream getStream() {
    return stream;
  }

  void commitFile() throws IOException {
    stream.flush();
    channel.force(true);
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    try (FileChannel directory = FileChannel.open(getDirectory())) {
      directory.force(true);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(temporaryPath);
  }

  private Path getDirectory() {
    return Objects.requireNonNull(path.getParent());
  }
}
