package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.Leaf;
import io.purgedb.model.Partition;
import io.purgedb.model.Revision;
import io.purgedb.selector.Selector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the rows of a change feed. The copies apply it, so rejected documents do not travel.
 *
 * @param keys the only documents to report, distinct and in ascending order; or null for all
 * @param selector must match the winner, or with {@code testsAllLeaves} any leaf
 * @param scannedRanges if not null, a document outside them is rejected without the selector
 * @param partition if not null, the only partition to report
 */
public record ChangeFilter(
    @Nullable List<DocumentKey> keys,
    @Nullable Selector selector,
    boolean testsAllLeaves,
    @Nullable ScannedRanges scannedRanges,
    @Nullable Partition partition) {
  public static final ChangeFilter NONE = new ChangeFilter(null, null, false);

  public ChangeFilter(
      @Nullable List<DocumentKey> keys, @Nullable Selector selector, boolean testsAllLeaves) {
    this(keys, selector, testsAllLeaves, null);
  }

  public ChangeFilter(
      @Nullable List<DocumentKey> keys,
      @Nullable Selector selector,
      boolean testsAllLeaves,
      @Nullable ScannedRanges scannedRanges) {
    this(keys, selector, testsAllLeaves, scannedRanges, null);
  }

  public ChangeFilter withPartition(@Nullable Partition newPartition) {
    return new ChangeFilter(keys, selector, testsAllLeaves, scannedRanges, newPartition);
  }

  public static ChangeFilter createForKeys(List<DocumentKey> keys) {
    return new ChangeFilter(keys.stream().sorted().distinct().toList(), null, false);
  }

  /** Returns whether the coordinator tests all leaves. */
  boolean needsAllBodies() {
    return testsAllLeaves && selector == null;
  }

  /** Returns the shards that can have a row. */
  public BitSet getShards(DatabaseInfo database) {
    if (partition != null) {
      return ShardQuery.getShardOf(database, partition);
    }
    if (keys == null) {
      return ShardQuery.getAllShards(database);
    }
    BitSet shards = new BitSet();
    keys.forEach(key -> shards.set(key.getShardIndex(database.getShardCount())));
    return shards;
  }

  public ChangeFilter restrictTo(BitSet shards, int shardCount) {
    if (keys == null) {
      return this;
    }
    List<DocumentKey> selectedKeys = new ArrayList<>();
    shards.stream().forEach(shard -> selectedKeys.addAll(findKeys(shard, shardCount)));
    return new ChangeFilter(selectedKeys, selector, testsAllLeaves, scannedRanges, partition);
  }

  /** Returns the keys of {@code shard}, or null if the filter accepts all keys. */
  @Nullable List<DocumentKey> findKeys(int shard, int shardCount) {
    return keys == null
        ? null
        : keys.subList(
            countKeysBefore(keys, shard, shardCount), countKeysBefore(keys, shard + 1, shardCount));
  }

  private static int countKeysBefore(List<DocumentKey> keys, int shard, int shardCount) {
    return ~Collections.binarySearch(
        keys, null, (key, _) -> key.getShardIndex(shardCount) < shard ? -1 : 1);
  }

  /** The document has no row if the result has all of its leaves. */
  List<Revision> findRejectedLeaves(Document document) {
    if ((partition != null && !partition.containsId(document.id()))
        || (scannedRanges != null && scannedRanges.findEntry(document) == null)) {
      return document.leaves().stream().map(Leaf::revision).toList();
    }
    Leaf winner = document.getWinner();
    if (selector == null
        || winner == null
        || (!testsAllLeaves && selector.matches(document, winner))) {
      return List.of();
    }
    List<Revision> rejected = new ArrayList<>();
    for (Leaf leaf : document.leaves()) {
      if (!testsAllLeaves || !selector.matches(document, leaf)) {
        rejected.add(leaf.revision());
      }
    }
    return rejected;
  }

  void write(ByteBuf buffer) {
    buffer.writeBoolean(keys != null);
    if (keys != null) {
      Encoding.writeList(buffer, keys, DocumentCodec::writeKey);
    }
    Encoding.writeBytes(buffer, selector != null ? selector.getJson() : new byte[0]);
    buffer.writeBoolean(selector != null && selector.isExact());
    buffer.writeBoolean(testsAllLeaves);
    Encoding.writeNullable(buffer, scannedRanges, ScannedRanges::writeRanges);
    Encoding.writeNullable(
        buffer, partition, (output, value) -> Encoding.writeString(output, value.name()));
  }

  static ChangeFilter read(ByteBuf buffer) {
    List<DocumentKey> keys =
        buffer.readBoolean() ? Encoding.readList(buffer, DocumentCodec::readKey) : null;
    byte[] json = Encoding.readBytes(buffer);
    boolean isExact = buffer.readBoolean();
    return new ChangeFilter(
        keys,
        json.length > 0 ? Selector.parseLazily(json, isExact) : null,
        buffer.readBoolean(),
        Encoding.readNullable(buffer, ScannedRanges::readRanges),
        Encoding.readNullable(buffer, input -> new Partition(Encoding.readString(input))));
  }
}
