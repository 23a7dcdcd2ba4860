package io.purgedb.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * The values of {@link Lineage#rootHash} that identify a tree which an ordinary write created: the
 * hash of the client's creation token, or else that of the root once stemming has removed it. Like
 * any root hash, a marker is inherited, and the purge of its last leaf records it. Most trees have
 * none. Only feature level 7 sets a marker, in a form that release 0.6.0 reads.
 */
public final class TreeMarkers {
  /** Replicated roots and the origins of {@link KeptRoots} have one of the other two bits. */
  private static final int MARKER_MASK = (1 << 30) - 1;

  private TreeMarkers() {}

  public static int hashCreationToken(byte[] id, String token) {
    MessageDigest sha256 = Hashing.getSha256();
    sha256.update(token.getBytes(UTF_8));
    return toMarker(ByteBuffer.wrap(sha256.digest(id)).getInt());
  }

  /** Returns whether a purge removed the last leaf of the tree that {@code token} created. */
  public static boolean isCreationPurged(Covers covers, byte[] id, String token) {
    return covers.timelines().hasRemovedRoot(hashCreationToken(id, token));
  }

  static int hashStemmedRoot(byte[] id, Revision root) {
    return toMarker(Timelines.hashRoot(id, root));
  }

  private static int toMarker(int hash) {
    return Math.max(1, hash & MARKER_MASK);
  }

  static boolean isMarker(int rootHash) {
    return toMarker(rootHash) == rootHash;
  }

  /**
   * Returns each {@link Timelines#hashRoot} that the root of a tree with {@code rootHash} can have.
   */
  static int[] listRootHashes(int rootHash) {
    if (isMarker(rootHash)) {
      return new int[] {rootHash | Integer.MIN_VALUE, rootHash | ~MARKER_MASK};
    }
    return rootHash < 0 ? new int[] {rootHash} : new int[0];
  }
}
