package io.purgedb.runtime.linux;

import io.purgedb.runtime.io.DescriptorLimitException;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.Marker;
import io.purgedb.runtime.scheduler.DiskScheduler;
import io.purgedb.runtime.scheduler.DiskStatistics;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The machine's file system. New files and directories are accessible to their owner only. */
public final class LinuxFileSystem implements FileSystem {
  private static final Path NULL_DEVICE = Path.of("/dev/null");

  private final DiskScheduler scheduler = new DiskScheduler(System::nanoTime);
  private final @Nullable Path dataDirectory;
  private final @Nullable Path markerDirectory;
  private final Map<Path, FileStore> fileStoresByDirectory = new ConcurrentHashMap<>();

  /** Creates a file system without markers. */
  public LinuxFileSystem() {
    dataDirectory = null;
    markerDirectory = null;
  }

  /**
   * Keeps the markers of the subdirectories of {@code dataDirectory} in {@code markerDirectory}.
   */
  public LinuxFileSystem(Path dataDirectory, Path markerDirectory) {
    this.dataDirectory = dataDirectory;
    this.markerDirectory = markerDirectory;
  }

  public DiskStatistics getStatistics() {
    return scheduler.getStatistics();
  }

  @Override
  public FileHandle openMapped(Path path, long sizeBytes) throws IOException {
    return MappedFileHandle.open(path, sizeBytes, scheduler);
  }

  @Override
  public FileHandle open(Path path) throws IOException {
    return new LinuxFileHandle(path, scheduler);
  }

  @Override
  public boolean exists(Path path) throws IOException {
    // Files.exists reports an I/O error as an absent file, which a caller could then re-create.
    try {
      Files.readAttributes(path, BasicFileAttributes.class);
      return true;
    } catch (NoSuchFileException absent) {
      return false;
    }
  }

  /** Omits the device number, which a reboot may change. */
  @Override
  public long getFileId(Path path) throws IOException {
    FileTime creationTime = (FileTime) Files.getAttribute(path, "creationTime");
    long inodeNumber = (Long) Files.getAttribute(path, "unix:ino");
    return (creationTime.to(TimeUnit.NANOSECONDS) + inodeNumber) << 1 | 1;
  }

  @Override
  public List<Path> list(Path directory) throws IOException {
    return DescriptorWait.runWithDescriptor(() -> listWithoutWaiting(directory));
  }

  private static List<Path> listWithoutWaiting(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    }
  }

  @Override
  public boolean hasFreeDescriptor() throws IOException {
    try {
      Libc.close(Libc.openWithoutWaiting(NULL_DEVICE, Libc.O_RDONLY), NULL_DEVICE);
      return true;
    } catch (DescriptorLimitException _) {
      return false;
    }
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(parent)) {
      createDirectories(parent);
    }
    Libc.mkdir(directory);
    if (!Files.isDirectory(directory)) {
      throw new NotDirectoryException(directory.toString());
    }
    // Also for an existing directory: its creator may have crashed before this call.
    syncDirectory(parent);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    Libc.rename(source, target);
  }

  @Override
  public void delete(Path path) throws IOException {
    Files.deleteIfExists(path);
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    int descriptor = Libc.open(directory, Libc.O_RDONLY);
    try {
      Libc.fsync(descriptor, directory);
    } finally {
      Libc.close(descriptor, directory);
    }
  }

  @Override
  public long getFreeBytes(Path directory) throws IOException {
    FileStore fileStore = fileStoresByDirectory.get(directory);
    if (fileStore == null) {
      // The lookup opens /proc/mounts. A measurement is a statvfs of the path, without a
      // descriptor.
      fileStore = Files.getFileStore(directory);
      fileStoresByDirectory.put(directory, fileStore);
    }
    return fileStore.getUsableSpace();
  }

  @Override
  public @Nullable String findOverwriteLimitation(Path directory) throws IOException {
    return OverwriteSupport.findLimitation(directory);
  }

  @Override
  public Marker openMarker(Path directory) throws IOException {
    if (dataDirectory == null || markerDirectory == null) {
      throw new IllegalStateException("no markerDirectory is set for " + directory);
    }
    String name = dataDirectory.relativize(directory).toString().replace('/', '-');
    return SharedMemoryMarker.open(markerDirectory.resolve(name));
  }
}
