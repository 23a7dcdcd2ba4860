package io.purgedb.runtime.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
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

  // The layouts of struct fiemap and struct fiemap_extent in linux/fiemap.h.
  private static final long FS_IOC_FIEMAP = 0xC020660BL;
  private static final int MAP_LENGTH_OFFSET = 8;
  private static final int MAP_RESULT_COUNT_OFFSET = 20;
  private static final int MAP_CAPACITY_OFFSET = 24;
  private static final int MAP_HEADER_BYTES = 32;
  private static final int EXTENT_LENGTH_OFFSET = 16;
  private static final int EXTENT_FLAGS_OFFSET = 40;
  private static final int EXTENT_BYTES = 56;
  private static final int FIEMAP_EXTENT_LAST = 1;
  private static final int MAX_EXTENT_COUNT = 1024;

  private OverwriteSupport() {}

  /** Returns false also if the journal mode is unknown. {@code file} may be a descriptor's link. */
  static boolean isExt4WithoutDataJournal(Path file) throws IOException {
    List<String> options = readExt4Options(formatDeviceNumber(file));
    return !options.isEmpty() && findLimitation("ext4", options, Libc.getInodeFlags(file)) == null;
  }

  /**
   * Returns the size of a prefix of the file that has no hole and no unwritten, delayed, shared or
   * encoded extent. It is 0 if the file system does not report extents.
   */
  static long getWrittenPrefixBytes(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment map =
          arena.allocate(MAP_HEADER_BYTES + MAX_EXTENT_COUNT * EXTENT_BYTES, Long.BYTES);
      map.set(JAVA_LONG, MAP_LENGTH_OFFSET, Long.MAX_VALUE);
      map.set(JAVA_INT, MAP_CAPACITY_OFFSET, MAX_EXTENT_COUNT);
      int extentCount =
          Libc.tryIoctl(descriptor, FS_IOC_FIEMAP, map)
              ? map.get(JAVA_INT, MAP_RESULT_COUNT_OFFSET)
              : 0;
      long prefixBytes = 0;
      for (long index = 0; index < extentCount; index++) {
        MemorySegment extent = map.asSlice(MAP_HEADER_BYTES + index * EXTENT_BYTES);
        if (extent.get(JAVA_LONG, 0) != prefixBytes
            || (extent.get(JAVA_INT, EXTENT_FLAGS_OFFSET) & ~FIEMAP_EXTENT_LAST) != 0) {
          break;
        }
        prefixBytes += extent.get(JAVA_LONG, EXTENT_LENGTH_OFFSET);
      }
      return prefixBytes;
    }
  }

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

  private static String formatDeviceNumber(Path path) throws IOException {
    long device = (Long) Files.getAttribute(path, "unix:dev");
    return ((device >>> 8) & 0xFFF) + ":" + ((device & 0xFF) | ((device >>> 12) & 0xFFFFFF00L));
  }

  private static List<String> readMountOptions(Path directory) throws IOException {
    String deviceNumber = formatDeviceNumber(directory);
    List<String> options = new ArrayList<>(readExt4Options(deviceNumber));
    for (String line : Files.readAllLines(Path.of("/proc/self/mountinfo"), ISO_8859_1)) {
      List<String> fields = List.of(line.split(" ", -1));
      if (fields.get(2).equals(deviceNumber)) {
        options.addAll(List.of(fields.getLast().split(",", -1)));
      }
    }
    return options;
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
    return Files.isReadable(optionsFile) ? Files.readAllLines(optionsFile) : List.of();
  }
}
