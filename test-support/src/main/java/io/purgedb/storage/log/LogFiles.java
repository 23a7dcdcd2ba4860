package io.purgedb.storage.log;

import static java.util.Objects.requireNonNull;

import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.encryption.LogKeyFile;
import io.purgedb.runtime.encryption.LogKeys.Field;
import io.purgedb.runtime.io.FileHandle;
import io.purgedb.storage.log.SegmentDecryptor.Keystream;
import io.purgedb.testing.SimulatedFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Decrypts and changes the files of a closed log. */
public final class LogFiles {
  private LogFiles() {}

  /** Returns the key files of the log in the directory of {@code path}, if it has one. */
  public static List<byte[]> listKeyFiles(Map<Path, byte[]> files, Path path) {
    return LogKeyFile.listPaths(path.resolveSibling("")).stream()
        .filter(files::containsKey)
        .map(files::get)
        .toList();
  }

  /** Replaces each encrypted record in {@code content}, a copy of the segment at {@code path}. */
  public static void decryptSegment(
      Map<Path, byte[]> files, Path path, DirectoryEncryption encryption, byte[] content)
      throws IOException {
    byte[] stored = requireNonNull(files.get(path));
    if (stored.length <= FileHeader.SIZE_BYTES) {
      return;
    }
    SegmentDecryptor decryptor = new SegmentDecryptor(encryption, listKeyFiles(files, path));
    List<Path> paths =
        files.keySet().stream()
            .filter(other -> other.resolveSibling(path.getFileName()).equals(path))
            .filter(SegmentDecryptor::isSegmentFile)
            .sorted()
            .toList();
    int index = paths.indexOf(path);
    paths
        .subList(0, index)
        .forEach(other -> decryptor.listVersions(other, requireNonNull(files.get(other))));
    List<SegmentDecryptor.Version> versions = decryptor.listVersions(path, stored);
    long salt = ByteBuffer.wrap(stored).getLong(2 * Integer.BYTES);
    long formerPosition = ByteBuffer.wrap(stored).getLong(FileHeader.START_POSITION_OFFSET);
    long basePosition = Long.parseLong(path.getFileName().toString(), 0, 16, 16);
    byte[] body = versions.getFirst().bytes();
    // The first and the last record of the file may have their headers in its neighbors.
    byte[] preceding = index == 0 ? new byte[0] : readBody(files, paths.get(index - 1));
    byte[] following =
        index + 1 == paths.size() ? new byte[0] : readBody(files, paths.get(index + 1));
    byte[] range =
        ByteBuffer.allocate(preceding.length + body.length + following.length)
            .put(preceding)
            .put(body)
            .put(following)
            .array();
    byte[] metadata = body;
    byte[] payload = findVersion(versions, each -> each.field() == Field.PAYLOAD);
    int payloadOffset = 0;
    for (int offset = -preceding.length; offset < body.length; offset++) {
      int length = body.length + following.length - offset;
      LogRecord record =
          RecordFormat.parseUnverified(
              range, preceding.length + offset, length, basePosition + offset, null);
      if (record != null && record.headerSizeBytes() <= length) {
        boolean isFormer = RecordFormat.wasWrittenAt(record, salt, formerPosition + offset);
        if (isFormer || RecordFormat.hasValidHeader(record, salt)) {
          Predicate<Keystream> isOwn =
              each ->
                  record.hasNonce()
                      && each.nonce() == record.getNonce()
                      && each.isFormer() == isFormer;
          metadata = findVersion(versions, isOwn.and(each -> each.field() == Field.METADATA));
          payload = findVersion(versions, isOwn.and(each -> each.field() == Field.PAYLOAD));
          payloadOffset = offset + record.headerSizeBytes();
        }
      }
      if (offset >= 0) {
        content[FileHeader.SIZE_BYTES + offset] =
            (offset < payloadOffset ? metadata : payload)[offset];
      }
    }
  }

  private static byte[] readBody(Map<Path, byte[]> files, Path path) {
    byte[] stored = requireNonNull(files.get(path));
    return Arrays.copyOfRange(
        stored, Math.min(FileHeader.SIZE_BYTES, stored.length), stored.length);
  }

  /** Returns the first version whose keystream meets {@code condition}, or the stored bytes. */
  private static byte[] findVersion(
      List<SegmentDecryptor.Version> versions, Predicate<Keystream> condition) {
    return versions.stream()
        .filter(version -> version.keystream() != null && condition.test(version.keystream()))
        .findFirst()
        .orElse(versions.getFirst())
        .bytes();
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
