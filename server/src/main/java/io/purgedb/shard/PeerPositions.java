package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.replication.sync.ChangeCursors;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.shard.ChangesEvaluator.ShardChanges;
import io.purgedb.shard.ShardMethod.Request;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Advances the positions that a reader with a backlog has in the copies that did not answer it, so
 * that few rows repeat if it must switch copies. Each peer lists its next changes, and its position
 * passes those whose exact state the reader has received from the local copy.
 */
public final class PeerPositions
    implements ShardEvaluator<List<PeerPositions.Range>, List<PeerPositions.Listing>> {
  /** The changes to list, of one shard. */
  public record Range(int shard, long afterSequence, int maxCount) {
    static Range read(ByteBuf buffer) {
      return new Range(Encoding.readVarInt(buffer), buffer.readLong(), buffer.readInt());
    }

    static void write(ByteBuf buffer, Range range) {
      Encoding.writeVarLong(buffer, range.shard);
      buffer.writeLong(range.afterSequence).writeInt(range.maxCount);
    }
  }

  /** The latest change of one document. */
  public record Entry(DocumentKey key, long sequence, long digest) {
    static Entry read(ByteBuf buffer) {
      return new Entry(DocumentCodec.readKey(buffer), buffer.readLong(), buffer.readLong());
    }

    static void write(ByteBuf buffer, Entry entry) {
      DocumentCodec.writeKey(buffer, entry.key);
      buffer.writeLong(entry.sequence).writeLong(entry.digest);
    }
  }

  /** The first changes of a {@link Range} that have a row, in sequence order. */
  public record Listing(int shard, int copyIndex, List<Entry> entries) {
    static Listing read(ByteBuf buffer) {
      return new Listing(
          Encoding.readVarInt(buffer), buffer.readByte(), Encoding.readList(buffer, Entry::read));
    }

    static void write(ByteBuf buffer, Listing listing) {
      Encoding.writeVarLong(buffer, listing.shard);
      Encoding.writeList(buffer.writeByte(listing.copyIndex), listing.entries, Entry::write);
    }
  }

  public static final ShardMethod<List<Range>, List<Listing>> METHOD =
      ShardMethod.create(
          MethodId.READ_PEER_POSITIONS,
          Codec.createForList(Range::write, Range::read),
          Codec.createForList(Listing::write, Listing::read));

  /** The peers are asked once for this many changes that a reader gets from all shards. */
  private static final int INTERVAL_CHANGE_COUNT = 256;

  private static final int MIN_SHARD_INTERVAL_COUNT = 8;
  private static final int MAX_HIDDEN_KEY_COUNT = 1 << 15;

  /** A peer that misses this only causes more repeated rows. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Rpc rpc;
  private final ChangeCursors cursors;

  public PeerPositions(EventLoop loop, Rpc rpc, ChangeCursors cursors) {
    this.loop = loop;
    this.rpc = rpc;
    this.cursors = cursors;
  }

  @Override
  public CompletableFuture<List<Listing>> evaluate(Evaluation evaluation, List<Range> ranges) {
    Map<Integer, Range> rangesByShard =
        ranges.stream().collect(Collectors.toMap(Range::shard, range -> range));
    List<Listing> listings = new ArrayList<>();
    for (ShardStore copy : evaluation.getCopies()) {
      Range range = Objects.requireNonNull(rangesByShard.get(copy.getShard().index()));
      List<Entry> entries = new ArrayList<>();
      int[] remainingCount = {range.maxCount + MAX_HIDDEN_KEY_COUNT / ranges.size()};
      copy.scanChanges(
          cursors.clampSequence(copy.getShard(), range.afterSequence),
          (sequence, ordinal) -> {
            if (!ChangeScan.isHidden(copy, ordinal)) {
              entries.add(new Entry(copy.getKey(ordinal), sequence, copy.getDigest(ordinal)));
            }
            return --remainingCount[0] > 0 && entries.size() < range.maxCount;
          });
      listings.add(new Listing(range.shard, evaluation.getCopyIndex(copy), entries));
    }
    return CompletableFuture.completedFuture(listings);
  }

  /** Returns {@code results}, one for each copy of {@code evaluation}, with later positions. */
  CompletableFuture<List<ShardChanges>> advancePositions(
      Evaluation evaluation, List<ShardChanges> results) {
    List<ShardChanges> backlogs =
        results.stream().filter(next -> !next.isComplete() && next.sweep() == null).toList();
    long counterSum =
        backlogs.stream()
            .mapToLong(next -> ChangeToken.getCounter(next.end().getIssuerSequence()))
            .sum();
    DatabaseInfo database = evaluation.getDatabase();
    int shardIntervalCount =
        Math.max(MIN_SHARD_INTERVAL_COUNT, INTERVAL_CHANGE_COUNT / database.getShardCount());
    if (backlogs.isEmpty()
        || counterSum % ((long) shardIntervalCount * backlogs.size())
            >= backlogs.stream().mapToInt(ShardChanges::scannedCount).sum()) {
      return CompletableFuture.completedFuture(results);
    }
    Map<Integer, List<Range>> rangesByNode = new TreeMap<>();
    for (ShardChanges backlog : backlogs) {
      List<Integer> nodeIds = database.placement().get(backlog.shard());
      int maxCount = 2 * (backlog.scannedCount() + shardIntervalCount);
      for (int copyIndex = 0; copyIndex < nodeIds.size(); copyIndex++) {
        if (copyIndex != backlog.end().issuer() && rpc.isResponsive(nodeIds.get(copyIndex))) {
          rangesByNode
              .computeIfAbsent(nodeIds.get(copyIndex), _ -> new ArrayList<>())
              .add(new Range(backlog.shard(), backlog.end().getSequence(copyIndex), maxCount));
        }
      }
    }
    List<Listing> listings = new ArrayList<>();
    List<CompletableFuture<Boolean>> calls = new ArrayList<>();
    rangesByNode.forEach(
        (nodeId, ranges) ->
            calls.add(readListings(database, nodeId, ranges).thenApply(listings::addAll)));
    return CompletableFuture.anyOf(Futures.collectAll(calls), loop.delay(TIMEOUT_NANOS))
        .thenApply(
            _ ->
                IntStream.range(0, results.size())
                    .mapToObj(
                        index ->
                            applyListings(
                                evaluation.getCopies().get(index), results.get(index), listings))
                    .toList());
  }

  private CompletableFuture<List<Listing>> readListings(
      DatabaseInfo database, int nodeId, List<Range> ranges) {
    BitSet shards = new BitSet();
    ranges.forEach(range -> shards.set(range.shard));
    return rpc.call(
            nodeId,
            METHOD.method(),
            new Request<>(database, shards, ranges.size(), ranges),
            TimeUnit.SECONDS.toNanos(5))
        .handle(
            (response, _) ->
                response == null
                    ? List.of()
                    : response.answers().stream()
                        .flatMap(answer -> answer.result().stream())
                        .toList());
  }

  private static ShardChanges applyListings(
      ShardStore copy, ShardChanges result, List<Listing> listings) {
    ShardPosition position = result.end();
    for (Listing listing : listings) {
      for (int index = 0;
          listing.shard == result.shard() && index < listing.entries.size();
          index++) {
        Entry entry = listing.entries.get(index);
        int ordinal = copy.findOrdinal(entry.key);
        if (ordinal < 0
            || copy.getDigest(ordinal) != entry.digest
            || copy.getUpdateSequence(ordinal) > position.getIssuerSequence()) {
          break;
        }
        position = position.withSequence(listing.copyIndex, entry.sequence);
      }
    }
    return result.withEnd(position);
  }
}
