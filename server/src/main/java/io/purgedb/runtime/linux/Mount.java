package io.purgedb.runtime.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * The mount that holds a file.
 *
 * @param options those of the file system, not of this mount point
 */
public record Mount(String type, List<String> options) {
  private static final String MOUNT_ID_PREFIX = "mnt_id:";

  /** Memory, and the writable layers of containers. */
  private static final Set<String> EPHEMERAL_TYPES =
      Set.of("tmpfs", "ramfs", "overlay", "aufs", "fuse.fuse-overlayfs");

  /**
   * Asks the kernel for the mount of an open descriptor. {@link Files#getFileStore} compares paths
   * instead, and so returns a mount that a later one hides.
   */
  public static Mount findMount(Path path) throws IOException {
    String mountId = readMountId(path);
    for (String line : Files.readAllLines(Path.of("/proc/self/mountinfo"), ISO_8859_1)) {
      List<String> fields = List.of(line.split(" ", -1));
      if (fields.getFirst().equals(mountId)) {
        return new Mount(
            fields.get(fields.indexOf("-") + 1), List.of(fields.getLast().split(",", -1)));
      }
    }
    // The table omits a mount above the root directory of a chroot, and sandboxes omit the id.
    return new Mount("an unlisted file system", List.of());
  }

  /** Returns whether its files end with the container, or at a reboot. */
  public boolean isEphemeral() {
    return EPHEMERAL_TYPES.contains(type);
  }

  private static String readMountId(Path path) throws IOException {
    int descriptor = Libc.open(path, Libc.O_RDONLY);
    try {
      return Files.readAllLines(Path.of("/proc/self/fdinfo/" + descriptor)).stream()
          .filter(line -> line.startsWith(MOUNT_ID_PREFIX))
          .map(line -> line.substring(MOUNT_ID_PREFIX.length()).strip())
          .findFirst()
          .orElse("");
    } finally {
      Libc.close(descriptor, path);
    }
  }
}
