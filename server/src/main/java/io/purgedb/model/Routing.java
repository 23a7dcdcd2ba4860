package io.purgedb.model;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Assigns document ids to shards; see {@code docs/reference/routing.md}. The parameters are part of
 * a database's <em>hash key</em>, so they are immutable and go wherever its purge registry goes:
 *
 * <ol>
 *   <li>16 secret bytes, from which {@link DocumentKey}s are computed.
 *   <li>8 bytes of public salt. A database of format 1 or 2 has none, and its keys alone select
 *       their shards.
 *   <li>One further byte if the database is partitioned.
 * </ol>
 */
public final class Routing {
  private static final int SECRET_BYTES = 16;
  private static final int SALT_BYTES = 8;

  /** The number of random bytes in the hash key of a new database. */
  public static final int RANDOM_BYTES = SECRET_BYTES + SALT_BYTES;

  private static final int PARTITIONED_BYTES = RANDOM_BYTES + 1;

  private Routing() {}

  public static byte[] createHashKey(byte[] randomBytes, boolean isPartitioned) {
    return isPartitioned ? Arrays.copyOf(randomBytes, PARTITIONED_BYTES) : randomBytes;
  }

  /** Returns {@code hashKey} with the secret of {@code source}, and so with its {@link #hashId}. */
  public static byte[] copySecret(byte[] source, byte[] hashKey) {
    byte[] result = hashKey.clone();
    System.arraycopy(source, 0, result, 0, SECRET_BYTES);
    return result;
  }

  public static boolean isValidHashKey(byte[] hashKey) {
    return hashKey.length == SECRET_BYTES
        || hashKey.length == RANDOM_BYTES
        || isPartitioned(hashKey);
  }

  public static boolean isPartitioned(byte[] hashKey) {
    return hashKey.length == PARTITIONED_BYTES;
  }

  public static byte @Nullable [] findSalt(byte[] hashKey) {
    return hashKey.length < RANDOM_BYTES
        ? null
        : Arrays.copyOfRange(hashKey, SECRET_BYTES, RANDOM_BYTES);
  }

  /** Returns {@link DocumentKey#low} of the key of {@code id}, which no shard count changes. */
  public static long hashId(byte[] hashKey, byte[] id) {
    return computeKey(hashKey, 1, id).low();
  }

  /**
   * Returns the key of {@code id}. The keyed hash is scaled into the key range of the shard that
   * the routing hash selects, so a cover, which has no id, still names its shard.
   */
  public static DocumentKey computeKey(byte[] hashKey, int shardCount, byte[] id) {
    if (hashKey.length < RANDOM_BYTES) {
      return DocumentKey.compute(hashKey, id);
    }
    int partitionLength = isPartitioned(hashKey) ? Partition.findNameLength(id) : 0;
    MessageDigest sha256 = Hashing.getSha256();
    sha256.update(hashKey, SECRET_BYTES, SALT_BYTES);
    sha256.update(id, 0, partitionLength > 0 ? partitionLength : id.length);
    long shardIndex = (Integer.toUnsignedLong(Hashing.finishSha256().getInt()) * shardCount) >>> 32;

    sha256.update(hashKey, 0, SECRET_BYTES);
    sha256.update(id);
    ByteBuffer hash = Hashing.finishSha256();
    return scaleHash(hash.getLong(), hash.getLong(), shardIndex, shardCount);
  }

  /** Returns the least upper word of the keys of a shard. */
  static long computeRangeStart(long shardIndex, int shardCount) {
    return Math.ceilDiv(shardIndex << 32, shardCount);
  }

  static DocumentKey scaleHash(long high, long low, long shardIndex, int shardCount) {
    long rangeStart = computeRangeStart(shardIndex, shardCount);
    long rangeSize = computeRangeStart(shardIndex + 1, shardCount) - rangeStart;
    long upperWord = rangeStart + (((high >>> 32) * rangeSize) >>> 32);
    return new DocumentKey(upperWord << 32 | (high & 0xFFFF_FFFFL), low);
  }
}
