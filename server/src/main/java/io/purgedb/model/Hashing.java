package io.purgedb.model;

import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The hash functions of the data model. Their results are stored, so they must never change. */
public final class Hashing {
  private record Sha256(MessageDigest digest, ByteBuffer output) {}

  private static final FastThreadLocal<Sha256> SHA_256 =
      new FastThreadLocal<>() {
        @Override
        protected Sha256 initialValue() {
          MessageDigest digest = createSha256();
          return new Sha256(digest, ByteBuffer.allocate(digest.getDigestLength()));
        }
      };

  private Hashing() {}

  /** Returns the calling thread's SHA-256 instance; the caller must finish its digest. */
  public static MessageDigest getSha256() {
    return SHA_256.get().digest();
  }

  /** Finishes {@link #getSha256}. The result is valid until the thread's next call. */
  static ByteBuffer finishSha256() {
    Sha256 sha256 = SHA_256.get();
    byte[] output = sha256.output().array();
    try {
      sha256.digest().digest(output, 0, output.length);
    } catch (DigestException exception) {
      throw new IllegalStateException("SHA-256 exceeds " + output.length + " bytes", exception);
    }
    return sha256.output().clear();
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
