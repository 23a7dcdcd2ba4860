package io.purgedb.system.harness;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An ext4 file system in a sparse image, on a loop device. It needs root. */
public record LoopDisk(Path image, Path mountPoint) {
  private static final int O_DIRECTORY = 0x10000;
  private static final long EXT4_IOC_SHUTDOWN = 0x8004587DL;
  private static final int EXT4_GOING_FLAGS_NOLOGFLUSH = 2;
  private static final String MOUNT_COMMAND = "mount -o loop,noatime \"$0\" \"$1\"";

  void createFileSystem() {
    runScript("mkdir -p \"$1\"; mkfs.ext4 -q -b 4096 \"$0\" 2g; " + MOUNT_COMMAND);
  }

  void unmountFileSystem() {
    runScript("if mountpoint -q \"$1\"; then umount --lazy \"$1\"; fi");
  }

  /** Drops the page cache, and replays the journal. No process may have an open file. */
  public void remountFileSystem() {
    // A process that has just exited may not have closed its files yet.
    runScript(
        "for _ in {1..100}; do umount \"$1\" && break; sleep 0.1; done; ! mountpoint -q \"$1\" && "
            + MOUNT_COMMAND);
  }

  /** Discards all unsynced changes. All I/O fails with EIO until {@link #remountFileSystem}. */
  public void shutDownFileSystem() {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int)
              findFunction("open", ADDRESS, JAVA_INT)
                  .invoke(arena.allocateFrom(mountPoint.toString()), O_DIRECTORY);
      try {
        // The call would also shut down the machine's own file system if the mount were missing.
        assertThat(readBackingFile(descriptor)).isEqualTo(image.toRealPath());
        int result =
            (int)
                findFunction("ioctl", JAVA_INT, JAVA_LONG, ADDRESS)
                    .invoke(
                        descriptor,
                        EXT4_IOC_SHUTDOWN,
                        arena.allocateFrom(JAVA_INT, EXT4_GOING_FLAGS_NOLOGFLUSH));
        assertThat(result).as("result of ioctl").isZero();
      } finally {
        findFunction("close", JAVA_INT).invoke(descriptor);
      }
    } catch (Throwable failure) {
      throw new AssertionError("cannot shut down the file system at " + mountPoint, failure);
    }
  }

  /** Fails unless {@code descriptor} is on a loop device. */
  private static Path readBackingFile(int descriptor) throws IOException {
    long device = (long) Files.getAttribute(Path.of("/proc/self/fd/" + descriptor), "unix:dev");
    long major = (device >> 8) & 0xFFF;
    long minor = (device & 0xFF) | ((device >> 12) & 0xFFF00);
    Path attribute = Path.of("/sys/dev/block/%d:%d/loop/backing_file".formatted(major, minor));
    return Path.of(Files.readString(attribute).strip());
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  /** Runs {@code script} with the image as {@code $0} and the mount point as {@code $1}. */
  private void runScript(String script) {
    Path logFile = image.resolveSibling(image.getFileName() + ".log");
    Process process =
        Launcher.startProgram(
            logFile, List.of("bash", "-ec", script, image.toString(), mountPoint.toString()));
    assertThat(process.onExit().join().exitValue()).as(() -> Launcher.readFile(logFile)).isZero();
  }
}
