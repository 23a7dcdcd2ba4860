package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.rule.HoldSet;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Lists the ids whose reads some legal holds block, in key order. It needs feature level 7. */
public record BlockedIdsEvaluator(BlockedDocuments blockedDocuments)
    implements ShardEvaluator<BlockedIdsEvaluator.Parameters, List<BlockedIdsEvaluator.Page>> {
  /** The keys of {@code shard} after {@code lastKey}, or all if that is null. */
  public record Position(int shard, @Nullable DocumentKey lastKey) {
    private static void write(ByteBuf buffer, Position position) {
      Encoding.writeVarLong(buffer, position.shard);
      Encoding.writeNullable(buffer, position.lastKey, DocumentCodec::writeKey);
    }

    private static Position read(ByteBuf buffer) {
      return new Position(
          Encoding.readVarInt(buffer), Encoding.readNullable(buffer, DocumentCodec::readKey));
    }
  }

  /** {@code maxCount} bounds the blocked documents that each shard tests against the holds. */
  public record Parameters(List<String> holdNames, List<Position> starts, int maxCount) {}

  /** The ids of one shard. {@code next} is null after its last one. */
  public record Page(List<byte[]> ids, @Nullable Position next) {}

  public static final ShardMethod<Parameters, List<Page>> METHOD =
      ShardMethod.create(
          MethodId.LIST_BLOCKED_IDS,
          new Codec<>(
              (buffer, parameters) -> {
                Encoding.writeList(buffer, parameters.holdNames, Encoding::writeString);
                Encoding.writeList(buffer, parameters.starts, Position::write);
                Encoding.writeVarLong(buffer, parameters.maxCount);
              },
              buffer ->
                  new Parameters(
                      Encoding.readList(buffer, Encoding::readString),
                      Encoding.readList(buffer, Position::read),
                      Encoding.readVarInt(buffer))),
          Codec.createForList(
              (buffer, page) -> {
                Encoding.writeList(buffer, page.ids, Encoding::writeBytes);
                Encoding.writeNullable(buffer, page.next, Position::write);
              },
              buffer ->
                  new Page(
                      Encoding.readList(buffer, Encoding::readBytes),
                      Encoding.readNullable(buffer, Position::read))));

  @Override
  public boolean requiresSavedState(Parameters parameters) {
    return true;
  }

  @Override
  public CompletableFuture<List<Page>> evaluate(Evaluation evaluation, Parameters parameters) {
    return evaluation.mapCopies(
        copy ->
            blockedDocuments
                .selectBlocked(
                    evaluation, copy, RoaringBitmap.bitmapOfRange(0, copy.getOrdinalCount()))
                .thenCompose(blocked -> loadPage(evaluation, parameters, copy, blocked)));
  }

  private static CompletableFuture<@Nullable Page> loadPage(
      Evaluation evaluation, Parameters parameters, ShardStore copy, RoaringBitmap blocked) {
    int shard = copy.getShard().index();
    DocumentKey lastKey =
        parameters.starts.stream()
            .filter(start -> start.shard == shard)
            .findFirst()
            .orElseThrow()
            .lastKey;
    TreeSet<DocumentKey> keys = new TreeSet<>();
    for (int ordinal : blocked) {
      DocumentKey key = copy.getKey(ordinal);
      if ((lastKey == null || key.compareTo(lastKey) > 0)
          && (keys.size() < parameters.maxCount || key.compareTo(keys.last()) < 0)
          && keys.add(key)
          && keys.size() > parameters.maxCount) {
        keys.removeLast();
      }
    }
    Position next = keys.size() < parameters.maxCount ? null : new Position(shard, keys.last());
    HoldSet holds = evaluation.getDatabase().getHolds();
    Set<String> names = Set.copyOf(parameters.holdNames);
    List<byte[]> ids = new ArrayList<>();
    return evaluation
        .getLoader()
        .visitOffLoop(
            keys.stream().map(key -> new DocumentLoader.Target(copy, key)).toList(),
            document -> {
              if (!Collections.disjoint(names, holds.findBlockingHoldNames(document))) {
                ids.add(document.id());
              }
              return true;
            })
        .thenApply(_ -> new Page(ids, next));
  }
}
