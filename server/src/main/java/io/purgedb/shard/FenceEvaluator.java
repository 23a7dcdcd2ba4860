package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.replication.Replication;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Raises the {@link io.purgedb.replication.copy.CopyFence} of two copies of each shard to the given
 * number.
 */
public record FenceEvaluator(Replication replication) implements ShardEvaluator<Integer, Boolean> {
  public static final ShardMethod<Integer, Boolean> METHOD =
      ShardMethod.create(
              126,
              new Codec<Integer>(ByteBuf::writeInt, ByteBuf::readInt),
              Codec.createForConstant(true))
          .withAffinity(ShardMethod.CopyAffinity.STRONG);

  @Override
  public CompletableFuture<Boolean> evaluate(Evaluation evaluation, Integer fenceNumber) {
    return replication
        .raiseFences(
            evaluation.getCopies().stream().map(ShardStore::getShard).toList(), fenceNumber)
        .thenApply(Set::copyOf)
        .thenApply(
            raisedShards -> {
              evaluation.getCopies().stream()
                  .filter(copy -> !raisedShards.contains(copy.getShard()))
                  .forEach(evaluation::declineCopy);
              return true;
            });
  }
}
