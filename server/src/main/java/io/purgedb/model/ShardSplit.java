package io.purgedb.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Converts the keys and states of a database to a multiple of its shard count. A key depends on the
 * shard that its id selects, so one whose id is unknown has several possible successors.
 */
public record ShardSplit(byte[] hashKey, int shardCount, int newShardCount) {
  /** Returns whether a reshard can lead from {@code shardCount} to {@code newShardCount}. */
  public static boolean canSplit(int shardCount, int newShardCount) {
    return shardCount < newShardCount
        && Integer.bitCount(shardCount) == 1
        && Integer.bitCount(newShardCount) == 1;
  }

  /** Returns whether no conversion changes anything. */
  public boolean isIdentity() {
    return shardCount == newShardCount;
  }

  /** Returns the new shards that the ids of one shard select. */
  public static IntStream listChildren(int shardIndex, int shardCount, int newShardCount) {
    int factor = newShardCount / shardCount;
    return IntStream.range(shardIndex * factor, (shardIndex + 1) * factor);
  }

  /** Returns every key that an id with {@code key} can have: one or two in each child. */
  public List<DocumentKey> listNewKeys(DocumentKey key) {
    if (isIdentity() || Routing.findSalt(hashKey) == null) {
      return List.of(key);
    }
    int shardIndex = key.getShardIndex(shardCount);
    long rangeStart = Routing.computeRangeStart(shardIndex, shardCount);
    long rangeSize = Routing.computeRangeStart(shardIndex + 1L, shardCount) - rangeStart;
    long offset = (key.high() >>> 32) - rangeStart;
    // The least and the greatest upper word of a hash that is scaled to this offset.
    long minWord = Long.divideUnsigned((offset << 32) + rangeSize - 1, rangeSize);
    long maxWord = Long.divideUnsigned(((offset + 1) << 32) - 1, rangeSize);
    return listChildren(shardIndex, shardCount, newShardCount)
        .boxed()
        .flatMap(
            child ->
                LongStream.of(minWord, maxWord)
                    .mapToObj(
                        word ->
                            Routing.scaleHash(
                                word << 32 | (key.high() & 0xFFFF_FFFFL),
                                key.low(),
                                child,
                                newShardCount)))
        .distinct()
        .toList();
  }

  /** Returns {@code state} under each key that it can have. Its chunks keep their former hashes. */
  public List<Document> convertState(Document state) {
    List<DocumentKey> keys =
        state.leaves().isEmpty()
            ? listNewKeys(state.key())
            : List.of(Routing.computeKey(hashKey, newShardCount, state.id()));
    return keys.stream()
        .map(
            key ->
                new Document(
                    key,
                    state.id(),
                    state.leaves(),
                    state.covers(),
                    state.version(),
                    state.stemVersion()))
        .toList();
  }

  /** Applies {@link #convertState} to each of {@code states}. */
  public List<Document> convertStates(List<Document> states) {
    return isIdentity()
        ? states
        : states.stream().flatMap(state -> convertState(state).stream()).toList();
  }

  /** Returns {@code state} with the hashes that its chunks have under its new key. */
  public static Document replaceChunkHashes(
      Document state, Map<Long, Chunks.Hash> hashesByFormerId) {
    List<Leaf> leaves = new ArrayList<>();
    for (Leaf leaf : state.leaves()) {
      List<Attachment> attachments =
          Attachment.decodeAll(leaf.content()).stream()
              .map(attachment -> replaceChunkHashes(attachment, hashesByFormerId))
              .toList();
      leaves.add(
          leaf.withContent(leaf.content().withAttachments(attachments), leaf.contentStamp()));
    }
    return state.withLeaves(leaves);
  }

  private static Attachment replaceChunkHashes(
      Attachment attachment, Map<Long, Chunks.Hash> hashesByFormerId) {
    if (!(attachment.location() instanceof Attachment.Chunked chunked)) {
      return attachment;
    }
    List<Chunks.Hash> hashes =
        Arrays.stream(chunked.chunkIds())
            .mapToObj(id -> Objects.requireNonNull(hashesByFormerId.get(id)))
            .toList();
    return new Attachment(
        attachment.name(),
        attachment.contentType(),
        attachment.revisionPosition(),
        attachment.digest(),
        attachment.hasForeignDigest(),
        attachment.length(),
        new Attachment.Chunked(
            chunked.chunkSizeBytes(),
            hashes.stream().mapToLong(Chunks.Hash::id).toArray(),
            hashes.stream()
                .flatMapToLong(hash -> LongStream.of(hash.checksumHigh(), hash.checksumLow()))
                .toArray()),
        attachment.verifiedPosition(),
        attachment.earlierRanges());
  }
}
