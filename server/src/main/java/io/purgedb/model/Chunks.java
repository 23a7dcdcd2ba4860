package io.purgedb.model;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a piece of a large attachment: a deleted local document, which no index, feed
 * or count includes, with the bytes in place of its attachment descriptors.
 *
 * <p>The key of a chunk is the {@code high} of its <em>owner</em>, the document that it belongs to,
 * and the <em>chunk id</em>: 12 bits of the owner's {@code low}, then 52 bits of a hash of the
 * owner's key and the bytes. So a chunk is in its owner's shard, and equal uploads yield equal
 * revisions. The digest depends on the key alone, which identifies a chunk without loading it.
 *
 * <p>Two chunks can have one id. A copy refuses the second, and the leaf holds 128 more bits of the
 * hash, so a reader recognizes the other chunk on a copy that missed the upload.
 */
public final class Chunks {
  /** The chunk id, and the next 128 bits of the hash. */
  public record Hash(long id, long checksumHigh, long checksumLow) {}

  private static final long OWNER_MASK = -1L << 52;

  private static final byte[] DOCUMENT_ID = HiddenIds.createId("chunk");

  private static final Revision REVISION = new Revision(1, 0, 0);
  private static final byte[] NO_BYTES = {};

  private Chunks() {}

  public static Hash computeHash(DocumentKey owner, byte[] bytes) {
    MessageDigest sha256 = Hashing.getSha256();
    sha256.update(ByteBuffer.allocate(16).putLong(owner.high()).putLong(owner.low()).array());
    ByteBuffer hash = ByteBuffer.wrap(sha256.digest(bytes));
    return new Hash(
        (owner.low() & OWNER_MASK) | (hash.getLong() & ~OWNER_MASK),
        hash.getLong(),
        hash.getLong());
  }

  /**
   * Returns whether {@code bytes} are right wherever a leaf of {@code owner} uses {@code chunkId}.
   */
  public static boolean matchesLeaves(Document owner, long chunkId, byte[] bytes) {
    Hash hash = computeHash(owner.key(), bytes);
    return owner.leaves().stream()
        .flatMap(leaf -> Attachment.decodeAll(leaf.content()).stream())
        .allMatch(
            attachment ->
                !(attachment.location() instanceof Attachment.Chunked chunked)
                    || IntStream.range(0, chunked.chunkIds().length)
                        .allMatch(
                            index ->
                                chunked.chunkIds()[index] != chunkId
                                    || chunked.hasHash(index, hash)));
  }

  public static DatabaseException createCollisionError() {
    return new DatabaseException(
        409,
        "chunk_collision",
        "A chunk of the attachment has the key of another chunk of this document. Store the attachment in another document.");
  }

  public static DocumentKey getKey(DocumentKey owner, long chunkId) {
    return new DocumentKey(owner.high(), chunkId);
  }

  /** Returns whether {@code chunkId}, under the {@code high} of {@code owner}, belongs to it. */
  public static boolean hasOwner(long chunkId, DocumentKey owner) {
    return ((chunkId ^ owner.low()) & OWNER_MASK) == 0;
  }

  public static Document createDocument(DocumentKey key, byte[] bytes) {
    Content content = new Content(true, Content.TOMBSTONE.body(), bytes);
    Leaf leaf = new Leaf(REVISION, 0, 1, new long[0], Archive.EMPTY, content);
    return new Document(key, DOCUMENT_ID, List.of(leaf), Covers.NONE, 1, 0);
  }

  /** Returns the bytes of {@code document}, or null if it is not a chunk. */
  public static byte @Nullable [] findBytes(Document document) {
    return isChunkDocumentId(document.id())
        ? document.leaves().getFirst().content().attachments()
        : null;
  }

  public static boolean isChunkDocumentId(byte[] id) {
    return Arrays.equals(id, DOCUMENT_ID);
  }

  /** Returns whether the state of {@code key} that has {@code digest} is a chunk. */
  public static boolean isChunk(DocumentKey key, long digest) {
    return digest == createDocument(key, NO_BYTES).computeDigest();
  }

  /** Returns the ids of the chunks that the leaves of {@code owner} use, in a stable order. */
  public static LongSet collectIds(Document owner) {
    LongSet ids = new LongLinkedOpenHashSet();
    owner.leaves().forEach(leaf -> ids.addAll(collectIds(leaf.content())));
    return ids;
  }

  public static LongSet collectIds(Content content) {
    LongSet ids = new LongLinkedOpenHashSet();
    for (Attachment attachment : Attachment.decodeAll(content)) {
      if (attachment.location() instanceof Attachment.Chunked chunked) {
        ids.addAll(LongArrayList.wrap(chunked.chunkIds()));
      }
    }
    return ids;
  }
}
