package io.purgedb.model;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash functions of the data model. Their results are stored, so they must never change. */
public final class Hashing {
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(Hashing::createSha256);

  private Hashing() {}

  /** Returns the calling thread's SHA-256 instance; the caller must finish its digest. */
  public static MessageDigest getSha256() {
    return SHA_256.get();
  }

  /** Folds {@code value} into the non-cryptographic 64-bit {@code hash}. */
  static long mix(long hash, long value) {
    long result = (Long.rotateLeft(hash, 23) ^ value) * 0xBF58476D1CE4E5B9L;
    result = (result ^ (result >>> 29)) * 0x94D049BB133111EBL;
    return result ^ (result >>> 32);
  }

  static long mix(long hash, Revision revision) {
    return mix(mix(mix(hash, revision.generation()), revision.hashHigh()), revision.hashLow());
  }

  private static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("the JDK lacks SHA-256", exception);
    }
  }
}
