package io.purgedb.storage.log;

import io.purgedb.runtime.io.DiskFullException;
import io.purgedb.runtime.io.FileEraser;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.io.UnreadableBlockException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Opens, renames and deletes the segment files in {@code path}. All methods block. */
record SegmentDirectory(FileSystem fileSystem, Path path) {
  private static final Pattern FILE_NAME =
      Pattern.compile("([0-7][0-9a-f]{15})\\.(headers|segment)");

  private static final String TEMPORARY_HEADERS_NAME = "headers.tmp";

  /**
   * Returns the segments in log order, and removes the temporary files.
   *
   * @param obsoletePaths receives the files that are replaced or unusable
   */
  List<LogSegment> openSegments(List<Path> obsoletePaths) throws IOException {
    fileSystem.delete(path.resolve(LogSegmentBuilder.TEMPORARY_NAME));
    FileEraser.eraseFile(fileSystem, path.resolve(TEMPORARY_HEADERS_NAME));
    List<LogSegment> segments = new ArrayList<>();
    // A header file sorts before the segment file that it replaces.
    for (Path filePath : fileSystem.list(path)) {
      Matcher name = FILE_NAME.matcher(filePath.getFileName().toString());
      if (!name.matches()) {
        continue;
      }
      long basePosition = Long.parseLong(name.group(1), 16);
      boolean isReplaced = !segments.isEmpty() && segments.getLast().basePosition() == basePosition;
      LogSegment segment =
          isReplaced ? null : openSegment(filePath, basePosition, name.group(2).equals("headers"));
      if (segment != null) {
        segments.add(segment);
      } else {
        obsoletePaths.add(filePath);
      }
    }
    return segments;
  }

  /** Returns null if a header file is unusable, in which case the log lacks its range. */
  private @Nullable LogSegment openSegment(Path filePath, long basePosition, boolean isStripped)
      throws IOException {
    long sizeBytes;
    FileHeader header;
    try (FileHandle file = fileSystem.open(filePath)) {
      sizeBytes = file.getSize();
      header = FileHeader.read(file, filePath, 0);
    }
    if (!isStripped) {
      return new LogSegment(
          basePosition,
          Math.max(0, sizeBytes - FileHeader.SIZE_BYTES),
          fileSystem.openMapped(filePath, sizeBytes),
          header == null ? LogRecord.NO_POSITION : header.startPosition(),
          header != null && header.durablePosition() == FileHeader.FORMER_KEYS_DESTROYED,
          /* reuseFence= */ null,
          /* headers= */ null);
    }
    if (header == null || header.startPosition() != basePosition) {
      return null;
    }
    long capacityBytes = header.durablePosition() - basePosition;
    FileHandle file = fileSystem.openMapped(filePath, sizeBytes);
    HeaderFile headers = HeaderFile.openFile(file, capacityBytes);
    if (headers == null) {
      file.close();
      return null;
    }
    return new LogSegment(
        basePosition,
        capacityBytes,
        file,
        LogRecord.NO_POSITION,
        /* areFormerKeysDestroyed= */ false,
        /* reuseFence= */ null,
        headers);
  }

  /**
   * Durably adds the header file of {@code segment}; see {@link HeaderFileWriter#writeFile}. From
   * then on, a start erases the file of {@code segment} unless that has been reused.
   *
   * @return the stripped segment, or {@code segment} if the disk is full or damaged the new file
   */
  LogSegment stripSegment(
      LogSegment segment, SegmentView view, long firstPosition, long limitPosition)
      throws IOException {
    Path temporaryPath = path.resolve(TEMPORARY_HEADERS_NAME);
    Path filePath = LogSegment.getPath(path, segment.basePosition(), /* isStripped= */ true);
    try {
      try (FileHandle file = fileSystem.open(temporaryPath)) {
        new HeaderFileWriter(segment, file).writeFile(view, firstPosition, limitPosition);
      }
      fileSystem.rename(temporaryPath, filePath);
    } catch (DiskFullException _) {
      FileEraser.eraseFile(fileSystem, temporaryPath);
      return segment;
    } catch (UnreadableBlockException failure) {
      FileEraser.eraseFile(fileSystem, temporaryPath);
      throw failure;
    }
    fileSystem.syncDirectory(path);
    LogSegment stripped = openSegment(filePath, segment.basePosition(), /* isStripped= */ true);
    if (stripped != null) {
      return stripped;
    }
    FileEraser.eraseFile(fileSystem, filePath);
    return segment;
  }

  /** Durably reassigns the file of {@code free} to the range from {@code basePosition}. */
  LogSegment reuseSegment(FencedSegment free, SegmentView view, long basePosition)
      throws IOException {
    LogSegment former = free.segment();
    // The header file of a replaced segment keeps its metadata key, and holds that metadata anyway.
    boolean areKeysDestroyed = view.findEncryptedStart(former) == former.basePosition();
    LogSegment segment =
        new LogSegment(
            basePosition,
            former.capacityBytes(),
            former.file(),
            former.basePosition(),
            areKeysDestroyed,
            free.fence(),
            /* headers= */ null);
    new FileHeader(
            view.salt,
            former.basePosition(),
            areKeysDestroyed ? FileHeader.FORMER_KEYS_DESTROYED : 0)
        .write(segment.file(), 0);
    segment.file().sync();
    fileSystem.rename(former.getPath(path), segment.getPath(path));
    fileSystem.syncDirectory(path);
    return segment;
  }

  /**
   * Requires that each of {@code segments} is stripped or wiped.
   *
   * @param needsZeros whether a header file holds more than the ciphertext of destroyed keys
   */
  void deleteSegments(List<LogSegment> segments, Predicate<LogSegment> needsZeros)
      throws IOException {
    for (LogSegment segment : segments) {
      segment.file().close();
      if (segment.isStripped() && needsZeros.test(segment)) {
        FileEraser.eraseFile(fileSystem, segment.getPath(path));
      } else {
        fileSystem.delete(segment.getPath(path));
      }
    }
  }
}
