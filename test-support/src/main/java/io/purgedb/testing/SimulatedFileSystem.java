package io.purgedb.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.encryption.WrappingKey;
import io.purgedb.runtime.io.DescriptorLimitException;
import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.Marker;
import io.purgedb.testing.Inode.Directory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory disk of one machine. It outlives processes: after {@link SimulatedProcess#crash},
 * call {@link #crashProcess} or {@link #losePower} and pass the same instance to the next process.
 */
public final class SimulatedFileSystem implements FileSystem {
  /** The content of all files at one time, without the markers. */
  public static final class Snapshot {
    private final Directory root;

    private Snapshot(Directory root) {
      this.root = root;
    }
  }

  /** The failure of {@link #failAtOperation}. */
  public static final class InjectedIoException extends IOException {
    private static final long serialVersionUID = 1L;

    private InjectedIoException(long operationNumber) {
      super("injected I/O error at operation " + operationNumber);
    }
  }

  private record MemoryMarker(long[] fields) implements Marker {
    @Override
    public long get(int fieldIndex) {
      return fields[fieldIndex];
    }

    @Override
    public void set(int fieldIndex, long value) {
      fields[fieldIndex] = value;
    }
  }

  public static final long UNLIMITED_CAPACITY_BYTES = 1L << 40;

  /** The largest text or compressed record that tests search across two segments. */
  private static final int MAX_SPANNING_BYTES = 4096;

  private static final List<WrappingKey> WRAPPING_KEYS = List.of(SimulatedEncryption.WRAPPING_KEY);

  final RandomGenerator random;
  private final Map<Path, Marker> markers = new HashMap<>();
  private DirectoryTree tree = new DirectoryTree(new Directory());
  long capacityBytes = UNLIMITED_CAPACITY_BYTES;
  double cacheMissRate = 0.2;
  long blockingReadCount;
  private long operationCount;
  long writtenBytes;
  long readBytes;
  private long crashOperationNumber = -1;
  private long errorOperationNumber = -1;
  private @Nullable Runnable onCrash;
  Runnable syncListener = () -> {};
  private Consumer<Path> releaseListener = _ -> {};
  private @Nullable String overwriteLimitation;
  private boolean hasFlippedBit;
  private boolean isCrashed;
  int processGeneration;
  int openHandleCount;
  private int maxOpenHandleCount = Integer.MAX_VALUE;
  private long fileId = 1;

  int pageBytes = 1;
  int folioBytes = 1;
  private boolean isDirectoryFull;

  public SimulatedFileSystem(RandomGenerator random) {
    this.random = random;
  }

  /** Invalidates all handles and cancels injected faults. Unsynced data and markers survive. */
  public void crashProcess() {
    processGeneration++;
    openHandleCount = 0;
    isCrashed = false;
    crashOperationNumber = -1;
    errorOperationNumber = -1;
  }

  /** Like {@link #losePower(double)}, with a rate of 0, 1 or a random value between them. */
  public void losePower() {
    losePower(Math.clamp(random.nextDouble(-0.5, 1.25), 0, 1));
  }

  /**
   * Crashes the process and clears the markers. Each unsynced sector, create, rename and delete
   * survives with probability {@code keepRate}.
   */
  public void losePower(double keepRate) {
    crashProcess();
    markers.clear();
    tree.losePower(random, keepRate);
  }

  /**
   * Precedes {@link #losePower()} on a device without atomic writes: in each file with unsynced
   * bytes, one block of {@code blockBytes} that holds some is destroyed, together with its synced
   * bytes.
   */
  public void tearUnsyncedBlocks(int blockBytes) {
    tree.forEachFile((_, file) -> hasFlippedBit |= file.tearBlock(random, blockBytes));
  }

  /**
   * Runs {@code action}, typically {@code process::crash}, instead of the {@code count}-th mutating
   * operation from now (1 is the next). That operation and all later ones throw {@link
   * SimulatedCrashError} until {@link #crashProcess} or {@link #losePower}.
   */
  public void crashAtOperation(long count, Runnable action) {
    crashOperationNumber = operationCount + count;
    onCrash = action;
  }

  /**
   * Makes the {@code count}-th mutating operation from now throw an {@link IOException}. As on
   * Linux, the sectors that a failed sync did not write stay readable until a power loss or {@link
   * FileHandle#syncAndDropCache}, and later syncs succeed without writing them.
   */
  public void failAtOperation(long count) {
    errorOperationNumber = operationCount + count;
  }

  /** Cancels the pending crash, the pending I/O error and the capacity limit. */
  public void cancelFaults() {
    crashOperationNumber = -1;
    errorOperationNumber = -1;
    capacityBytes = UNLIMITED_CAPACITY_BYTES;
  }

  /** Returns the number of creates, writes, truncations, syncs, renames and deletes so far. */
  public long getOperationCount() {
    return operationCount;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  public long getReadBytes() {
    return readBytes;
  }

  public long getBlockingReadCount() {
    return blockingReadCount;
  }

  public int getOpenHandleCount() {
    return openHandleCount;
  }

  public void setMaxOpenHandleCount(int maxOpenHandleCount) {
    this.maxOpenHandleCount = maxOpenHandleCount;
  }

  public Snapshot createSnapshot() {
    return new Snapshot(tree.copyRoot());
  }

  /** Crashes the process and replaces all files with {@code snapshot}. Markers are unchanged. */
  public void restore(Snapshot snapshot) {
    crashProcess();
    tree = new DirectoryTree(snapshot.root.copy());
  }

  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public long getUsedBytes() {
    return tree.getUsedBytes();
  }

  /** Sets the probability that {@link FileHandle#tryReadCached} fails. Default: 0.2. */
  public void setCacheMissRate(double cacheMissRate) {
    this.cacheMissRate = cacheMissRate;
  }

  /** Returns the absolute paths of all files in name order. */
  public List<Path> listAllFiles() {
    List<Path> paths = new ArrayList<>();
    tree.forEachFile((path, _) -> paths.add(path));
    return paths;
  }

  /** Returns the files whose content includes {@code text} in UTF-8. */
  public List<Path> findFilesContaining(String text) {
    String pattern = new String(text.getBytes(UTF_8), ISO_8859_1);
    Map<Path, String> texts = readAllTexts();
    return listAllFiles().stream()
        .filter(path -> requireNonNull(texts.get(path)).contains(pattern))
        .toList();
  }

  /** Returns the {@link FileText} of each file. */
  public SortedMap<Path, String> readAllTexts() {
    return decodeFiles(FileInode::getBytes, 0);
  }

  /**
   * Returns whether a file holds the ASCII string {@code text}, or adjacent segments of a log do.
   */
  public boolean containsText(String text) {
    String pattern = new String(text.getBytes(UTF_8), ISO_8859_1);
    return decodeFiles(FileInode::getBytes, MAX_SPANNING_BYTES).values().stream()
        .anyMatch(content -> content.contains(pattern));
  }

  /** Returns whether some file held the ASCII string {@code text} at its last sync. */
  public boolean hasSyncedText(String text) {
    return decodeFiles(FileInode::getSyncedBytes, 0).values().stream()
        .anyMatch(content -> content.contains(text));
  }

  /** Returns a file decrypted, with one character for each stored byte, to locate a text in it. */
  public String readPlaintext(Path path) {
    return FileText.decryptInPlace(readFiles(FileInode::getBytes), path, WRAPPING_KEYS);
  }

  /** Returns the offset at which the content of a file starts, after its key if it has one. */
  public int getContentOffset(Path path) {
    try {
      boolean hasKey = DirectoryEncryption.hasFileKey(new ByteArrayInputStream(readAllBytes(path)));
      return hasKey ? FileHandle.BLOCK_BYTES : 0;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns the stored bytes, which may be encrypted. */
  public byte[] readAllBytes(Path path) {
    return ((FileInode) requireNonNull(tree.find(path))).getBytes();
  }

  /** Inverts one random bit of the byte at {@code offset}. */
  public void flipBit(Path path, long offset) {
    ((FileInode) requireNonNull(tree.find(path)))
        .flipBit(Math.toIntExact(offset), random.nextInt(Byte.SIZE));
    hasFlippedBit = true;
  }

  /** Makes a write fail if it covers an unreadable page of {@code pageBytes} only in part. */
  public void setPageBytes(int pageBytes) {
    this.pageBytes = pageBytes;
  }

  /** Makes a cached read fail if its aligned range of {@code folioBytes} has an unreadable byte. */
  public void setFolioBytes(int folioBytes) {
    this.folioBytes = folioBytes;
  }

  /** Makes renames fail for lack of space for the new name, until a file is deleted. */
  public void fillDirectories() {
    isDirectoryFull = true;
  }

  /** Ends the errors of {@link #injectReadError}, as if they were transient. */
  public void clearReadErrors() {
    tree.forEachFile((_, file) -> file.unreadableOffsets.clear());
  }

  /** Makes each read of the byte at {@code offset} fail until that byte is written. */
  public void injectReadError(Path path, int offset) {
    ((FileInode) requireNonNull(tree.find(path))).unreadableOffsets.set(offset);
    hasFlippedBit = true;
  }

  /** Returns whether {@link #flipBit} was ever called, or a block was torn or unreadable. */
  public boolean hasFlippedBit() {
    return hasFlippedBit;
  }

  /** Runs {@code listener} after each successful {@link FileHandle#sync}. */
  public void setSyncListener(Runnable listener) {
    syncListener = listener;
  }

  /**
   * Runs {@code listener} whenever a file is unlinked while its durable content has {@code text}.
   */
  public void setUnerasedReleaseListener(String text, Runnable listener) {
    releaseListener =
        path -> {
          if (requireNonNull(decodeFiles(FileInode::getSyncedBytes, 0).get(path)).contains(text)) {
            listener.run();
          }
        };
  }

  /** Sets the result of {@link #findOverwriteLimitation}. */
  public void setOverwriteLimitation(String limitation) {
    overwriteLimitation = limitation;
  }

  @Override
  public @Nullable String findOverwriteLimitation(Path directory) {
    return overwriteLimitation;
  }

  @Override
  public boolean hasFreeDescriptor() {
    return openHandleCount < maxOpenHandleCount;
  }

  @Override
  public FileHandle open(Path path) throws IOException {
    checkAlive();
    if (!hasFreeDescriptor()) {
      throw new DescriptorLimitException(path, "Too many open files");
    }
    if (tree.find(path) == null) {
      beginMutation();
      tree.setEntry(path, new FileInode());
    }
    if (!(tree.find(path) instanceof FileInode file)) {
      throw new FileSystemException(path.toString(), null, "Is a directory");
    }
    openHandleCount++;
    return new SimulatedFileHandle(this, path, file);
  }

  @Override
  public boolean exists(Path path) {
    checkAlive();
    return tree.find(path) != null;
  }

  /** Distinguishes no snapshots, as if each were a clone of one block device. */
  @Override
  public long getFileId(Path path) {
    return fileId;
  }

  /** Sets the id of every file. A new value simulates a copy to another disk. */
  public void setFileId(long fileId) {
    this.fileId = fileId;
  }

  @Override
  public List<Path> list(Path directory) throws IOException {
    checkAlive();
    return tree.getDirectory(directory).entries().keySet().stream()
        .map(directory::resolve)
        .toList();
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    beginMutation();
    tree.createDirectories(directory);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    beginMutation();
    if (isDirectoryFull) {
      throw new DiskFullException(target);
    }
    reportRelease(target);
    tree.rename(source, target);
  }

  @Override
  public void delete(Path path) throws IOException {
    beginMutation();
    Inode inode = tree.find(path);
    if (inode instanceof Directory directory && !directory.entries().isEmpty()) {
      throw new DirectoryNotEmptyException(path.toString());
    }
    if (inode != null) {
      reportRelease(path);
      tree.setEntry(path, null);
      isDirectoryFull = false;
    }
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    beginMutation();
    tree.sync(tree.getDirectory(directory));
  }

  @Override
  public long getFreeBytes(Path directory) {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public Marker openMarker(Path directory) {
    checkAlive();
    return markers.computeIfAbsent(directory, _ -> new MemoryMarker(new long[Marker.FIELD_COUNT]));
  }

  private SortedMap<Path, String> decodeFiles(
      Function<FileInode, byte[]> reader, int overlapBytes) {
    return FileText.decodeFiles(readFiles(reader), WRAPPING_KEYS, overlapBytes);
  }

  private Map<Path, byte[]> readFiles(Function<FileInode, byte[]> reader) {
    Map<Path, byte[]> contents = new LinkedHashMap<>();
    tree.forEachFile((path, file) -> contents.put(path, reader.apply(file)));
    return contents;
  }

  private void reportRelease(Path path) {
    if (tree.find(path) instanceof FileInode) {
      releaseListener.accept(path);
    }
  }

  void checkAlive() {
    if (isCrashed) {
      throw new SimulatedCrashError();
    }
  }

  void beginMutation() throws IOException {
    checkAlive();
    operationCount++;
    if (operationCount == crashOperationNumber) {
      isCrashed = true;
      requireNonNull(onCrash).run();
      throw new SimulatedCrashError();
    }
    if (operationCount == errorOperationNumber) {
      throw new InjectedIoException(operationCount);
    }
  }
}
