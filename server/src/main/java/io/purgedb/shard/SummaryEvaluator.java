package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.replication.sync.ChangeCursors;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Returns the counts and the head position of each shard. */
public final class SummaryEvaluator
    implements ShardEvaluator<SummaryEvaluator.Parameters, List<SummaryEvaluator.ShardSummary>> {
  public record Parameters() {}

  public record ShardSummary(
      int shard,
      ShardPosition head,
      long documentCount,
      long deletedCount,
      long purgeSequence,
      long liveBytes) {
    static ShardSummary read(ByteBuf buffer) {
      return new ShardSummary(
          Encoding.readVarInt(buffer),
          ShardPosition.read(buffer),
          Encoding.readVarLong(buffer),
          Encoding.readVarLong(buffer),
          Encoding.readVarLong(buffer),
          Encoding.readVarLong(buffer));
    }

    static void write(ByteBuf buffer, ShardSummary summary) {
      Encoding.writeVarLong(buffer, summary.shard);
      summary.head.write(buffer);
      Encoding.writeVarLong(buffer, summary.documentCount);
      Encoding.writeVarLong(buffer, summary.deletedCount);
      Encoding.writeVarLong(buffer, summary.purgeSequence);
      Encoding.writeVarLong(buffer, summary.liveBytes);
    }
  }

  public static final ShardMethod<Parameters, List<ShardSummary>> METHOD =
      ShardMethod.create(
          MethodId.READ_SUMMARY,
          Codec.createForConstant(new Parameters()),
          Codec.createForList(ShardSummary::write, ShardSummary::read));

  private final ChangeCursors cursors;

  public SummaryEvaluator(ChangeCursors cursors) {
    this.cursors = cursors;
  }

  @Override
  public boolean requiresSavedState(Parameters parameters) {
    return true;
  }

  @Override
  public CompletableFuture<List<ShardSummary>> evaluate(
      Evaluation evaluation, Parameters parameters) {
    List<ShardStore> copies = evaluation.getCopies();
    List<ShardSummary> summaries = new ArrayList<>(copies.size());
    for (ShardStore copy : copies) {
      summaries.add(createSummary(evaluation, copy));
    }
    return CompletableFuture.completedFuture(summaries);
  }

  ShardSummary createSummary(Evaluation evaluation, ShardStore copy) {
    ShardStore.Statistics statistics = copy.getStatistics();
    return new ShardSummary(
        copy.getShard().index(),
        ShardPosition.INITIAL.advanceToHead(
            evaluation.getCopyIndex(copy), cursors.getPeerCursors(copy.getShard())),
        statistics.documentCount(),
        statistics.deletedCount(),
        copy.getPurgeLog().getSequence(),
        statistics.liveBytes());
  }
}
