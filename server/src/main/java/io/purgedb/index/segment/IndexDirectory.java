package io.purgedb.index.segment;

import io.purgedb.index.postings.ByteBuilder;
import io.purgedb.index.segment.IndexConsumer.Commit;
import io.purgedb.index.segment.IndexConsumer.Origin;
import io.purgedb.index.segment.IndexConsumer.Position;
import io.purgedb.runtime.io.AtomicFile;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of one index: {@code <number>.segment} and {@code manifest}. All methods block.
 *
 * <p>The manifest is replaced by a rename and holds no terms. Format version 2, little-endian:
 * magic (4), version (4), the number of copies (4), for each copy its shard index (4) and eight
 * bytes each for the build id, integrity id, copy sequence, built flag, update sequence and purge
 * sequence, then each segment number (8), and the CRC-32C of all that (4).
 */
record IndexDirectory(FileSystem fileSystem, Path path) {
  /** The commit of each shard index, and the segment files. */
  record Manifest(Map<Integer, Commit> commits, List<Path> segmentPaths) {}

  private static final int MAGIC = 0x4D494450;
  private static final int VERSION = 2;
  private static final int MIN_MANIFEST_BYTES = 16;
  private static final int MAX_MANIFEST_BYTES = 4 << 20;

  private static final String SEGMENT_SUFFIX = ".segment";

  Path getSegmentPath(long number) {
    return path.resolve(number + SEGMENT_SUFFIX);
  }

  static long getSegmentNumber(Path segmentPath) {
    String name = segmentPath.getFileName().toString();
    return Long.parseLong(name, 0, name.length() - SEGMENT_SUFFIX.length(), 10);
  }

  List<Path> listSegments() throws IOException {
    return listFiles().stream()
        .filter(file -> file.getFileName().toString().matches("\\d{1,18}\\.segment"))
        .toList();
  }

  @Nullable Manifest readManifest() throws IOException {
    Path manifestPath = getManifestPath();
    if (!fileSystem.exists(manifestPath)) {
      return null;
    }
    ByteBuffer content;
    try (FileHandle file = fileSystem.open(manifestPath)) {
      long sizeBytes = file.getSize();
      if (sizeBytes < MIN_MANIFEST_BYTES || sizeBytes > MAX_MANIFEST_BYTES) {
        throw new CorruptIndexException(manifestPath, "invalid size " + sizeBytes, null);
      }
      int length = (int) sizeBytes - Integer.BYTES;
      content =
          ByteBuffer.wrap(RegionReader.readRegion(manifestPath, file::read, 0, length), 0, length);
    }
    content.order(ByteOrder.LITTLE_ENDIAN);
    if (content.getInt() != MAGIC || content.getInt() != VERSION) {
      throw new CorruptIndexException(manifestPath, "not a manifest of version " + VERSION, null);
    }
    Map<Integer, Commit> commits = new TreeMap<>();
    for (int count = content.getInt(); count > 0; count--) {
      int shard = content.getInt();
      Origin origin =
          new Origin(
              content.getLong(), content.getLong(), content.getLong(), content.getLong() != 0);
      commits.put(shard, new Commit(origin, new Position(content.getLong(), content.getLong())));
    }
    List<Path> segmentPaths = new ArrayList<>();
    while (content.hasRemaining()) {
      segmentPaths.add(getSegmentPath(content.getLong()));
    }
    return new Manifest(commits, segmentPaths);
  }

  /** Replaces the manifest durably. {@code hasNewSegments} syncs their directory entries first. */
  void writeManifest(Manifest manifest, boolean hasNewSegments) throws IOException {
    ByteBuilder content = new ByteBuilder(256);
    content.appendInt(MAGIC);
    content.appendInt(VERSION);
    content.appendInt(manifest.commits().size());
    manifest
        .commits()
        .forEach(
            (shard, commit) -> {
              content.appendInt(shard);
              content.appendLong(commit.origin().buildId());
              content.appendLong(commit.origin().integrityId());
              content.appendLong(commit.origin().copySequence());
              content.appendLong(commit.origin().isBuilt() ? 1 : 0);
              content.appendLong(commit.position().updateSequence());
              content.appendLong(commit.position().purgeSequence());
            });
    manifest.segmentPaths().forEach(segment -> content.appendLong(getSegmentNumber(segment)));
    content.appendChecksum(0);
    createDirectoryIfAbsent();
    if (hasNewSegments) {
      fileSystem.syncDirectory(path);
    }
    AtomicFile.createUnlinking(fileSystem, getManifestPath(), ".new")
        .replaceContent(ByteBuffer.wrap(content.bytes, 0, content.size));
  }

  /** Opens a file, creating the directory first: an index without data has none. */
  FileHandle createFile(Path file) throws IOException {
    createDirectoryIfAbsent();
    return fileSystem.open(file);
  }

  private void createDirectoryIfAbsent() throws IOException {
    if (!fileSystem.exists(path)) {
      fileSystem.createDirectories(path);
    }
  }

  long readSizeBytes(Path file) throws IOException {
    try (FileHandle handle = createFile(file)) {
      return handle.getSize();
    }
  }

  /** Overwrites a file durably and deletes it, if it exists. */
  void eraseFile(Path filePath) throws IOException {
    FileEraser.eraseFile(fileSystem, filePath);
  }

  /** Erases every file and the directory. The manifest goes first, so no remainder is opened. */
  void eraseAll() throws IOException {
    if (fileSystem.exists(path)) {
      fileSystem.delete(getManifestPath());
      fileSystem.syncDirectory(path);
      for (Path file : listFiles()) {
        eraseFile(file);
      }
      fileSystem.syncDirectory(path);
      fileSystem.delete(path);
    }
  }

  private List<Path> listFiles() throws IOException {
    return fileSystem.exists(path) ? fileSystem.list(path) : List.of();
  }

  private Path getManifestPath() {
    return path.resolve("manifest");
  }
}
