package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.CopyRules;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Counts the orders of each shard that have erased their selector. */
public final class ErasedSelectorEvaluator
    implements ShardEvaluator<Boolean, List<ErasedSelectorEvaluator.ShardCount>> {
  /** The result for one shard. {@code orderCount} never decreases. */
  public record ShardCount(int shardIndex, int orderCount) {
    private static void write(ByteBuf buffer, ShardCount value) {
      buffer.writeInt(value.shardIndex).writeInt(value.orderCount);
    }

    private static ShardCount read(ByteBuf buffer) {
      return new ShardCount(buffer.readInt(), buffer.readInt());
    }
  }

  public static final ShardMethod<Boolean, List<ShardCount>> METHOD =
      ShardMethod.create(
          MethodId.COUNT_ERASED_SELECTORS,
          Codec.createForConstant(true),
          Codec.createForList(ShardCount::write, ShardCount::read));

  private final Function<ShardId, @Nullable CopyRules> findRules;

  public ErasedSelectorEvaluator(Function<ShardId, @Nullable CopyRules> findRules) {
    this.findRules = findRules;
  }

  @Override
  public CompletableFuture<List<ShardCount>> evaluate(Evaluation evaluation, Boolean unused) {
    List<ShardCount> counts = new ArrayList<>();
    for (ShardStore copy : evaluation.getCopies()) {
      CopyRules rules = findRules.apply(copy.getShard());
      if (rules == null) {
        evaluation.declineCopy(copy);
      } else {
        counts.add(
            new ShardCount(copy.getShard().index(), rules.getRuleSet().getErasedSelectorCount()));
      }
    }
    return CompletableFuture.completedFuture(counts);
  }
}
