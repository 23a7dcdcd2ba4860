package io.purgedb.runtime.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Detects file systems on which an overwrite may keep the former data, or needs an extra flush. */
final class OverwriteSupport {
  private static final Set<String> IN_PLACE_TYPES = Set.of("ext2", "ext3", "ext4", "tmpfs", "xfs");
  private static final String JOURNAL_OPTION = "data=journal";

  /** The attribute of {@code chattr +j}, which new files inherit from their directory. */
  private static final int FS_JOURNAL_DATA_FL = 0x4000;

  private static final boolean HAS_AFFECTED_KERNEL =
      skipsFlushWithoutJournal(System.getProperty("os.version"));

  private OverwriteSupport() {}

  /** Returns false also if the journal mode is unknown. {@code file} may be a descriptor's link. */
  static boolean isExt4WithoutDataJournal(Path file) throws IOException {
    List<String> options = readExt4Options(formatDeviceNumber(file));
    return !options.isEmpty() && findLimitation("ext4", options, Libc.getInodeFlags(file)) == null;
  }

  /** Returns whether a sync of {@code descriptor} may leave an overwrite in the device's cache. */
  static boolean maySkipFlush(int descriptor) throws IOException {
    return HAS_AFFECTED_KERNEL
        && lacksJournal(
            readExt4Options(formatDeviceNumber(DurableWriter.getDescriptorPath(descriptor))));
  }

  /** In Linux 5.5 to 6.4, {@code ext4_fsync_nojournal} sends no flush if the inode is clean. */
  static boolean skipsFlushWithoutJournal(String kernelRelease) {
    int[] version =
        Arrays.stream(kernelRelease.split("\\D+", -1))
            .limit(2)
            .mapToInt(Integer::parseInt)
            .toArray();
    return Arrays.compare(version, new int[] {5, 5}) >= 0
        && Arrays.compare(version, new int[] {6, 5}) < 0;
  }

  /** ext4 reports a {@code data=} mode only if it has a journal. */
  static boolean lacksJournal(List<String> ext4Options) {
    return !ext4Options.isEmpty()
        && ext4Options.stream().noneMatch(option -> option.startsWith("data="));
  }

  /** Returns why overwriting a file in {@code directory} does not erase it, or null. */
  static @Nullable String findLimitation(Path directory) throws IOException {
    Mount mount = Mount.findMount(directory);
    List<String> options = new ArrayList<>(readExt4Options(formatDeviceNumber(directory)));
    options.addAll(mount.options());
    return findLimitation(mount.type(), options, Libc.getInodeFlags(directory));
  }

  static @Nullable String findLimitation(String type, List<String> mountOptions, int inodeFlags) {
    if (!IN_PLACE_TYPES.contains(type)) {
      return type + " is not known to overwrite data in place";
    }
    if (mountOptions.contains(JOURNAL_OPTION)) {
      return type + " with " + JOURNAL_OPTION + " copies data to its journal";
    }
    if ((inodeFlags & FS_JOURNAL_DATA_FL) != 0) {
      return type + " copies the data of files with the attribute 'j' to its journal";
    }
    return null;
  }

  private static String formatDeviceNumber(Path path) throws IOException {
    long device = (Long) Files.getAttribute(path, "unix:dev");
    return ((device >>> 8) & 0xFFF) + ":" + ((device & 0xFF) | ((device >>> 12) & 0xFFFFFF00L));
  }

  /**
   * Includes the defaults in the superblock, which tune2fs sets and the mount table omits. Returns
   * none for another file system, or if {@code /sys} or {@code /proc/fs} is hidden.
   */
  private static List<String> readExt4Options(String deviceNumber) throws IOException {
    Path deviceLink = Path.of("/sys/dev/block", deviceNumber);
    if (!Files.exists(deviceLink)) {
      return List.of();
    }
    Path optionsFile =
        Path.of("/proc/fs/ext4", String.valueOf(deviceLink.toRealPath().getFileName()), "options");
    return Files.isReadable(optionsFile)
        ? DescriptorWait.runWithDescriptor(() -> Files.readAllLines(optionsFile))
        : List.of();
  }
}
