package io.purgedb.shard;

import io.purgedb.shard.SummaryEvaluator.Parameters;
import io.purgedb.shard.SummaryEvaluator.ShardSummary;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.roaringbitmap.RoaringBitmap;

/**
 * As {@link SummaryEvaluator}, with counts that omit the {@link BlockedDocuments}. It needs feature
 * level 7.
 */
public record VisibleSummaryEvaluator(SummaryEvaluator summaries, BlockedDocuments blockedDocuments)
    implements ShardEvaluator<Parameters, List<ShardSummary>> {
  public static final ShardMethod<Parameters, List<ShardSummary>> METHOD =
      ShardMethod.create(
          MethodId.READ_VISIBLE_SUMMARY,
          Codec.createForConstant(new Parameters()),
          Codec.createForList(ShardSummary::write, ShardSummary::read));

  @Override
  public boolean requiresSavedState(Parameters parameters) {
    return true;
  }

  @Override
  public CompletableFuture<List<ShardSummary>> evaluate(
      Evaluation evaluation, Parameters parameters) {
    return evaluation.mapCopies(
        copy -> {
          ShardSummary summary = summaries.createSummary(evaluation, copy);
          return blockedDocuments
              .selectBlocked(
                  evaluation, copy, RoaringBitmap.bitmapOfRange(0, copy.getOrdinalCount()))
              .thenApply(blocked -> subtractDocuments(summary, copy, blocked));
        });
  }

  private static ShardSummary subtractDocuments(
      ShardSummary summary, ShardStore copy, RoaringBitmap ordinals) {
    long deletedCount =
        ordinals.stream()
            .filter(ordinal -> (copy.getFlags(ordinal) & ShardStore.IS_DELETED) != 0)
            .count();
    return new ShardSummary(
        summary.shard(),
        summary.head(),
        summary.documentCount() - (ordinals.getCardinality() - deletedCount),
        summary.deletedCount() - deletedCount,
        summary.purgeSequence(),
        summary.liveBytes());
  }
}
