package io.purgedb.storage.log;

import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.encryption.LogKeyFile;
import io.purgedb.runtime.encryption.LogKeys;
import io.purgedb.runtime.encryption.LogKeys.Field;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decrypts the segment files of one log for a search. It applies each key that exists for the
 * present or the former range of a file, with each nonce that occurs in it, to all its bytes. So it
 * also reveals torn, damaged and partly overwritten records.
 */
public final class SegmentDecryptor {
  /** It is equal in the versions of adjacent files that continue each other. */
  public record Keystream(int keyFileIndex, Field field, long nonce, boolean isFormer) {}

  /** The bytes after a file's header, under {@code keystream} or, if that is null, as stored. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Version(@Nullable Keystream keystream, byte[] bytes) {}

  private final List<LogKeys> keyFiles = new ArrayList<>();
  private Set<Long> precedingNonces = Set.of();

  /** {@code keyFileContents} are those of the log's {@link LogKeyFile#listPaths} that exist. */
  public SegmentDecryptor(DirectoryEncryption encryption, List<byte[]> keyFileContents)
      throws IOException {
    byte[] previous = {};
    for (byte[] content : keyFileContents) {
      if (!Arrays.equals(content, previous)) {
        keyFiles.add(LogKeyFile.parseKeys(content, encryption));
      }
      previous = content;
    }
  }

  /** The segment files of an index have shorter names. */
  public static boolean isSegmentFile(Path path) {
    return String.valueOf(path.getFileName()).matches("[0-7][0-9a-f]{15}\\.segment");
  }

  /** Call it in the order of the names, because a record may start in an earlier file. */
  public List<Version> listVersions(Path path, byte[] content) {
    if (content.length <= FileHeader.SIZE_BYTES) {
      return List.of();
    }
    byte[] stored = Arrays.copyOfRange(content, FileHeader.SIZE_BYTES, content.length);
    List<Version> versions = new ArrayList<>(List.of(new Version(null, stored)));
    if (keyFiles.isEmpty() || Arrays.equals(stored, new byte[stored.length])) {
      return versions;
    }
    long basePosition = Long.parseLong(String.valueOf(path.getFileName()), 0, 16, 16);
    // Without the checksum, so that damage to another field hides nothing.
    long formerBasePosition = ByteBuffer.wrap(content).getLong(FileHeader.START_POSITION_OFFSET);
    Set<Long> ownNonces = findNonces(stored, basePosition, formerBasePosition);
    Set<Long> nonces = new TreeSet<>(ownNonces);
    nonces.addAll(precedingNonces);
    precedingNonces = ownNonces.isEmpty() ? precedingNonces : ownNonces;
    for (long position : List.of(basePosition, formerBasePosition)) {
      for (int keyFileIndex = 0; keyFileIndex < keyFiles.size(); keyFileIndex++) {
        for (Field field : Field.values()) {
          for (long nonce : nonces) {
            byte[] bytes = stored.clone();
            keyFiles
                .get(keyFileIndex)
                .transformRange(field, nonce, position, stored, 0, bytes, 0, bytes.length);
            if (position > LogRecord.NO_POSITION && !Arrays.equals(bytes, stored)) {
              Keystream keystream =
                  new Keystream(keyFileIndex, field, nonce, position != basePosition);
              versions.add(new Version(keystream, bytes));
            }
          }
        }
      }
    }
    return versions;
  }

  /** Returns the nonces of the records that have the id of an existing key. */
  private Set<Long> findNonces(byte[] bytes, long... basePositions) {
    Set<Long> nonces = new TreeSet<>();
    for (int offset = 0; offset < bytes.length; offset++) {
      if (bytes[offset] != RecordFormat.ENCRYPTED_CODE) {
        continue;
      }
      for (long basePosition : basePositions) {
        for (LogKeys keys : keyFiles) {
          LogRecord record =
              RecordFormat.parseUnverified(
                  bytes, offset, bytes.length - offset, basePosition + offset, keys);
          if (record != null
              && record.getMetadataOffset() <= bytes.length
              && record.hasKeys(Field.METADATA)) {
            nonces.add(record.getNonce());
          }
        }
      }
    }
    return nonces;
  }
}
