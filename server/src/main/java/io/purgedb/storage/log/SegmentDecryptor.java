package io.purgedb.storage.log;

import io.purgedb.runtime.encryption.DirectoryEncryption;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decrypts the segment files of one log for a search. It applies each nonce that occurs in a file
 * to all its bytes, so it also reveals torn, damaged and partly overwritten records.
 */
public final class SegmentDecryptor {
  /**
   * The bytes after a file's header, under one keystream or as they are stored.
   *
   * @param streamId is equal in the versions of adjacent files that continue each other
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Version(long streamId, byte[] bytes) {}

  private static final long STORED_STREAM_ID = 0;

  private final DirectoryEncryption encryption;
  private Set<Long> precedingNonces = Set.of();

  public SegmentDecryptor(DirectoryEncryption encryption) {
    this.encryption = encryption;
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
    List<Version> versions = new ArrayList<>(List.of(new Version(STORED_STREAM_ID, stored)));
    if (Arrays.equals(stored, new byte[stored.length])) {
      return versions;
    }
    long basePosition = Long.parseLong(String.valueOf(path.getFileName()), 0, 16, 16);
    // Without the checksum, so that damage to another field hides nothing.
    long formerBasePosition = ByteBuffer.wrap(content).getLong(FileHeader.START_POSITION_OFFSET);
    Set<Long> ownNonces = findNonces(stored);
    Set<Long> nonces = new TreeSet<>(ownNonces);
    nonces.addAll(precedingNonces);
    precedingNonces = ownNonces.isEmpty() ? precedingNonces : ownNonces;
    for (long nonce : nonces) {
      versions.add(new Version(nonce, decryptBytes(stored, nonce, basePosition)));
      if (formerBasePosition > LogRecord.NO_POSITION) {
        versions.add(new Version(~nonce, decryptBytes(stored, nonce, formerBasePosition)));
      }
    }
    return versions;
  }

  private Set<Long> findNonces(byte[] bytes) {
    Set<Long> nonces = new TreeSet<>();
    for (int offset = 0; offset < bytes.length; offset++) {
      LogRecord record =
          bytes[offset] == RecordFormat.ENCRYPTED_CODE
              ? RecordFormat.parseUnverified(bytes, offset, bytes.length - offset, 0, encryption)
              : null;
      if (record != null
          && record.getMetadataOffset() <= bytes.length
          && encryption.isLogNonce(record.getNonce())) {
        nonces.add(record.getNonce());
      }
    }
    return nonces;
  }

  private byte[] decryptBytes(byte[] stored, long nonce, long position) {
    byte[] bytes = stored.clone();
    encryption.getLogCipher(nonce).transformInPlace(nonce, position, bytes, 0, bytes.length);
    return bytes;
  }
}
