package io.purgedb.storage.log;

import static java.util.Objects.requireNonNull;

import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decrypts and changes the files of a closed log. */
public final class LogFiles {
  private LogFiles() {}

  /** Replaces each encrypted record in {@code content}, a copy of the segment at {@code path}. */
  public static void decryptSegment(
      Map<Path, byte[]> files, Path path, DirectoryEncryption encryption, byte[] content) {
    byte[] stored = requireNonNull(files.get(path));
    if (stored.length <= FileHeader.SIZE_BYTES) {
      return;
    }
    SegmentDecryptor decryptor = new SegmentDecryptor(encryption);
    files.keySet().stream()
        .filter(
            other ->
                other.resolveSibling(path.getFileName()).equals(path) && other.compareTo(path) < 0)
        .filter(SegmentDecryptor::isSegmentFile)
        .sorted()
        .forEach(other -> decryptor.listVersions(other, requireNonNull(files.get(other))));
    List<SegmentDecryptor.Version> versions = decryptor.listVersions(path, stored);
    Map<Long, byte[]> bytesByStream = new HashMap<>();
    versions.forEach(version -> bytesByStream.put(version.streamId(), version.bytes()));
    long salt = ByteBuffer.wrap(stored).getLong(2 * Integer.BYTES);
    long formerPosition = ByteBuffer.wrap(stored).getLong(FileHeader.START_POSITION_OFFSET);
    long basePosition = Long.parseLong(path.getFileName().toString(), 0, 16, 16);
    byte[] body = versions.getFirst().bytes();
    // The file may start within a record.
    byte[] current = versions.get(Math.min(1, versions.size() - 1)).bytes();
    for (int offset = 0; offset < body.length; offset++) {
      int length = body.length - offset;
      LogRecord record =
          RecordFormat.parseUnverified(body, offset, length, basePosition + offset, encryption);
      if (record != null && record.headerSizeBytes() <= length) {
        boolean isFormer = RecordFormat.wasWrittenAt(record, salt, formerPosition + offset);
        if (isFormer || RecordFormat.hasValidHeader(record, salt)) {
          current =
              record.encryption() == null
                  ? body
                  : requireNonNull(
                      bytesByStream.get(isFormer ? ~record.getNonce() : record.getNonce()));
        }
      }
      content[FileHeader.SIZE_BYTES + offset] = current[offset];
    }
  }

  /** Deletes the last {@code count} ready segments, as if they were never allocated. */
  public static void deleteReadySegments(SimulatedFileSystem disk, int count) {
    List<Path> paths =
        disk.listAllFiles().stream()
            .filter(path -> path.toString().matches(".*/store/[0-9a-f]+[.]segment"))
            .sorted()
            .toList();
    Path firstDeleted = paths.get(paths.size() - count);
    long position = Long.parseLong(firstDeleted.getFileName().toString().substring(0, 16), 16);
    Path manifestPath = firstDeleted.resolveSibling(Manifest.FILE_NAME);
    try (FileHandle file = disk.open(manifestPath)) {
      Manifest manifest = new Manifest(manifestPath, file);
      manifest.writeAllocatedPosition(requireNonNull(manifest.read()).salt(), position);
      for (Path path : paths.subList(paths.size() - count, paths.size())) {
        disk.delete(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
