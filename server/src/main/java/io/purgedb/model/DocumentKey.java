package io.purgedb.model;

import java.nio.ByteBuffer;
import java.security.MessageDigest;

/** The keyed 128-bit hash of a document id. It addresses a document without revealing its id. */
public record DocumentKey(long high, long low) implements Comparable<DocumentKey> {
  /** Returns the truncated SHA-256 of the database's {@code hashKey} and the UTF-8 id. */
  public static DocumentKey compute(byte[] hashKey, byte[] documentId) {
    MessageDigest sha256 = Hashing.getSha256();
    sha256.update(hashKey);
    sha256.update(documentId);
    ByteBuffer hash = Hashing.finishSha256();
    return new DocumentKey(hash.getLong(), hash.getLong());
  }

  /** Returns the shard of this key. It depends on {@code high} only. */
  public int getShardIndex(int shardCount) {
    return (int) (((high >>> 32) * shardCount) >>> 32);
  }

  @Override
  public int compareTo(DocumentKey other) {
    int order = Long.compareUnsigned(high, other.high);
    return order != 0 ? order : Long.compareUnsigned(low, other.low);
  }

  @Override
  public int hashCode() {
    return (int) low;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof DocumentKey key && high == key.high && low == key.low;
  }
}
