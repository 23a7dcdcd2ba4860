package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyRules;
import io.purgedb.rule.RefusedWrites.Count;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Returns the updates that an order has refused on the answering copies. */
public final class RefusedWritesEvaluator
    implements ShardEvaluator<RuleId, List<RefusedWritesEvaluator.CopyCount>> {
  /** The refusals of one write on the copy {@code copyIndex} of its shard. */
  public record CopyCount(int copyIndex, Count count) {
    private static void write(ByteBuf buffer, CopyCount value) {
      buffer.writeInt(value.copyIndex).writeLong(value.count.writeHash());
      Encoding.writeVarLong(buffer, value.count.refusalCount());
      Encoding.writeVarLong(buffer, value.count.ageNanos());
    }

    private static CopyCount read(ByteBuf buffer) {
      return new CopyCount(
          buffer.readInt(),
          new Count(buffer.readLong(), Encoding.readVarLong(buffer), Encoding.readVarLong(buffer)));
    }
  }

  public static final ShardMethod<RuleId, List<CopyCount>> METHOD =
      ShardMethod.create(
          MethodId.READ_REFUSED_WRITES,
          new Codec<>(RuleId::writeId, RuleId::readId),
          Codec.createForList(CopyCount::write, CopyCount::read));

  private final Function<ShardId, @Nullable CopyRules> findRules;

  public RefusedWritesEvaluator(Function<ShardId, @Nullable CopyRules> findRules) {
    this.findRules = findRules;
  }

  @Override
  public CompletableFuture<List<CopyCount>> evaluate(Evaluation evaluation, RuleId orderId) {
    List<CopyCount> counts = new ArrayList<>();
    for (ShardStore copy : evaluation.getCopies()) {
      CopyRules rules = findRules.apply(copy.getShard());
      if (rules != null) {
        rules
            .getRefusedWrites()
            .listCounts(orderId, evaluation.getLoop().getNanos())
            .forEach(count -> counts.add(new CopyCount(evaluation.getCopyIndex(copy), count)));
      }
    }
    return CompletableFuture.completedFuture(counts);
  }
}
