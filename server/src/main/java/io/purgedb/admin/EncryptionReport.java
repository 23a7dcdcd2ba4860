package io.purgedb.admin;

import org.jspecify.annotations.Nullable;

/**
 * The encryption of a node that has a wrapping key, or of one of its workers.
 *
 * @param keyId the id of the wrapping key under which all its key files are stored, or null while a
 *     write of one is due
 * @param isActive whether new data is encrypted, which needs feature level 7
 * @param plaintextBytes the size of the files that remain to be encrypted
 */
public record EncryptionReport(@Nullable String keyId, boolean isActive, long plaintextBytes) {
  EncryptionReport combineWith(EncryptionReport other) {
    return new EncryptionReport(
        keyId, isActive && other.isActive, plaintextBytes + other.plaintextBytes);
  }
}
