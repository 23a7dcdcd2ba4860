package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.index.IndexManager;
import io.purgedb.model.Encoding;
import io.purgedb.model.Partition;
import io.purgedb.replication.sync.ChangeCursors;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/** Returns the counts and the size of one partition. */
public final class PartitionSummaryEvaluator
    implements ShardEvaluator<Partition, List<PartitionSummaryEvaluator.PartitionSummary>> {
  /** {@code head} precedes the counts, so a feed from it has every change that they lack. */
  public record PartitionSummary(
      ShardPosition head, long documentCount, long deletedCount, long sizeBytes) {
    static PartitionSummary read(ByteBuf buffer) {
      return new PartitionSummary(
          ShardPosition.read(buffer),
          Encoding.readVarLong(buffer),
          Encoding.readVarLong(buffer),
          Encoding.readVarLong(buffer));
    }

    static void write(ByteBuf buffer, PartitionSummary summary) {
      summary.head.write(buffer);
      Encoding.writeVarLong(buffer, summary.documentCount);
      Encoding.writeVarLong(buffer, summary.deletedCount);
      Encoding.writeVarLong(buffer, summary.sizeBytes);
    }
  }

  public static final ShardMethod<Partition, List<PartitionSummary>> METHOD =
      ShardMethod.create(
          MethodId.READ_PARTITION_SUMMARY,
          new Codec<>(
              (buffer, partition) -> Encoding.writeString(buffer, partition.name()),
              buffer -> new Partition(Encoding.readString(buffer))),
          Codec.createForList(PartitionSummary::write, PartitionSummary::read));

  /** PouchDB reads the summary for each batch, so the size of more documents is sampled. */
  private static final int MAX_SAMPLE_COUNT = 4096;

  private final IndexManager indexes;
  private final ChangeCursors cursors;
  private final BlockedDocuments blockedDocuments;

  public PartitionSummaryEvaluator(
      IndexManager indexes, ChangeCursors cursors, BlockedDocuments blockedDocuments) {
    this.blockedDocuments = blockedDocuments;
    this.indexes = indexes;
    this.cursors = cursors;
  }

  @Override
  public boolean requiresSavedState(Partition partition) {
    return true;
  }

  @Override
  public CompletableFuture<List<PartitionSummary>> evaluate(
      Evaluation evaluation, Partition partition) {
    return evaluation.mapCopies(
        copy -> {
          ShardPosition head =
              ShardPosition.INITIAL.advanceToHead(
                  evaluation.getCopyIndex(copy), cursors.getPeerCursors(copy.getShard()));
          return PartitionOrdinals.read(indexes, evaluation.getLoader(), copy, partition)
              .thenCompose(
                  ordinals ->
                      evaluation.getDatabase().getHolds().mayBlockReadsIn(partition)
                          ? removeBlocked(evaluation, copy, ordinals)
                          : CompletableFuture.completedFuture(ordinals))
              .thenApply(
                  ordinals ->
                      new PartitionSummary(
                          head,
                          ordinals.live().length,
                          ordinals.deleted().length,
                          estimateSizeBytes(copy, ordinals.live())
                              + estimateSizeBytes(copy, ordinals.deleted())));
        });
  }

  private CompletableFuture<PartitionOrdinals> removeBlocked(
      Evaluation evaluation, ShardStore copy, PartitionOrdinals ordinals) {
    RoaringBitmap members = RoaringBitmap.bitmapOfUnordered(ordinals.streamMembers().toArray());
    return blockedDocuments
        .selectBlocked(evaluation, copy, members)
        .thenApply(ordinals::removeMembers);
  }

  private static long estimateSizeBytes(ShardStore copy, int[] ordinals) {
    int sampleCount = Math.min(ordinals.length, MAX_SAMPLE_COUNT);
    long sizeBytes = 0;
    for (long index = 0; index < sampleCount; index++) {
      sizeBytes +=
          copy.getRecordSizeBytes(
              copy.getKey(ordinals[(int) (index * ordinals.length / sampleCount)]));
    }
    return sizeBytes * ordinals.length / Math.max(1, sampleCount);
  }
}
