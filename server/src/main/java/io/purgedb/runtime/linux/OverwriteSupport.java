package io.purgedb.runtime.linux;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Detects file systems on which overwritten data is known to stay on the device. */
final class OverwriteSupport {
  private static final Set<String> OUT_OF_PLACE_TYPES =
      Set.of("bcachefs", "btrfs", "f2fs", "jffs2", "nilfs2", "ubifs", "zfs");
  private static final String JOURNAL_OPTION = "data=journal";

  /** The attribute of {@code chattr +j}, which new files inherit from their directory. */
  private static final int FS_JOURNAL_DATA_FL = 0x4000;

  private OverwriteSupport() {}

  /** Returns why overwriting a file in {@code directory} does not erase it, or null. */
  static @Nullable String findLimitation(Path directory) throws IOException {
    return findLimitation(
        Files.getFileStore(directory).type(),
        readMountOptions(directory),
        Libc.getInodeFlags(directory));
  }

  static @Nullable String findLimitation(String type, List<String> mountOptions, int inodeFlags) {
    if (OUT_OF_PLACE_TYPES.contains(type)) {
      return type + " writes changed data to new blocks";
    }
    if (mountOptions.contains(JOURNAL_OPTION)) {
      return type + " with " + JOURNAL_OPTION + " copies data to its journal";
    }
    if ((inodeFlags & FS_JOURNAL_DATA_FL) != 0) {
      return type + " copies the data of files with the attribute 'j' to its journal";
    }
    return null;
  }

  private static List<String> readMountOptions(Path directory) throws IOException {
    long device = (Long) Files.getAttribute(directory, "unix:dev");
    String deviceNumber =
        ((device >>> 8) & 0xFFF) + ":" + ((device & 0xFF) | ((device >>> 12) & 0xFFFFFF00L));
    List<String> options = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("/proc/self/mountinfo"), ISO_8859_1)) {
      List<String> fields = List.of(line.split(" ", -1));
      if (fields.get(2).equals(deviceNumber)) {
        options.addAll(List.of(fields.getLast().split(",", -1)));
      }
    }
    // The mount table omits the defaults in an ext4 superblock, which tune2fs sets.
    Path deviceLink = Path.of("/sys/dev/block", deviceNumber);
    if (Files.exists(deviceLink)) {
      Path optionsFile =
          Path.of(
              "/proc/fs/ext4", String.valueOf(deviceLink.toRealPath().getFileName()), "options");
      if (Files.isReadable(optionsFile)) {
        options.addAll(Files.readAllLines(optionsFile));
      }
    }
    return options;
  }
}
