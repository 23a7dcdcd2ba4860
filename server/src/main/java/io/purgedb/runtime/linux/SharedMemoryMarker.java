package io.purgedb.runtime.linux;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.security.auth.module.UnixSystem;
import io.purgedb.runtime.io.Marker;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * A {@link Marker} in a mapped file, which holds {@link Marker#FIELD_COUNT} 64-bit fields in native
 * byte order. It never reaches a disk, so it has no checksum.
 */
public final class SharedMemoryMarker implements Marker {
  private static final long USER_ID = new UnixSystem().getUid();
  private static final Path USER_DIRECTORY = Path.of("/dev/shm", "purgedb-" + USER_ID);
  private static final int SIZE_BYTES = FIELD_COUNT * Long.BYTES;
  private static final VarHandle FIELD = ValueLayout.JAVA_LONG.varHandle();

  private final MemorySegment fields;

  private SharedMemoryMarker(MemorySegment fields) {
    this.fields = fields;
  }

  /**
   * Returns the directory of a node's markers. Deleting it has a reboot's effect.
   *
   * <p>Its name depends on neither the path nor the content of the data directory, so every
   * directory that the node starts on, even an empty one, is compared with the same markers.
   */
  public static Path getNodeDirectory(String clusterSecret, int nodeId) {
    UUID clusterName = UUID.nameUUIDFromBytes(("marker:" + clusterSecret).getBytes(UTF_8));
    return USER_DIRECTORY.resolve(clusterName + "-node" + nodeId);
  }

  /** Creates a result of {@link #getNodeDirectory}, unless another user could modify it. */
  public static void createNodeDirectory(Path nodeDirectory) throws IOException {
    Libc.mkdir(USER_DIRECTORY);
    int ownerId = (Integer) Files.getAttribute(USER_DIRECTORY, "unix:uid", NOFOLLOW_LINKS);
    if (Integer.toUnsignedLong(ownerId) != USER_ID) {
      throw new AccessDeniedException(
          USER_DIRECTORY.toString(), null, "owned by user " + ownerId + ", expected " + USER_ID);
    }
    Libc.mkdir(nodeDirectory);
  }

  static Marker open(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      if (channel.size() < SIZE_BYTES) {
        // Allocates the page now: on a full tmpfs, a store to a hole would raise SIGBUS.
        channel.write(ByteBuffer.allocate(SIZE_BYTES), 0);
      }
      return new SharedMemoryMarker(
          channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES, Arena.ofAuto()));
    }
  }

  @Override
  public long get(int fieldIndex) {
    return (long) FIELD.getVolatile(fields, (long) fieldIndex * Long.BYTES);
  }

  @Override
  public void set(int fieldIndex, long value) {
    FIELD.setVolatile(fields, (long) fieldIndex * Long.BYTES, value);
  }
}
