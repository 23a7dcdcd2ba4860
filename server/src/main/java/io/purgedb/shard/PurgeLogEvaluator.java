package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.HiddenIds;
import io.purgedb.runtime.Futures;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Returns the oldest retained purge records of the copies, up to a total count. */
public final class PurgeLogEvaluator implements ShardEvaluator<Integer, List<PurgeInfo>> {
  public static final ShardMethod<Integer, List<PurgeInfo>> METHOD =
      ShardMethod.create(
          47,
          new Codec<>(ByteBuf::writeInt, ByteBuf::readInt),
          Codec.createForList(PurgeLogEvaluator::writeInfo, PurgeLogEvaluator::readInfo));

  @Override
  public CompletableFuture<List<PurgeInfo>> evaluate(Evaluation evaluation, Integer limit) {
    List<CompletableFuture<List<PurgeRecord>>> reads = new ArrayList<>();
    int remainingCount = limit;
    for (ShardStore copy : evaluation.getCopies()) {
      PurgeLog log = copy.getPurgeLog();
      int count = (int) Math.min(remainingCount, log.getRecordCount(log.getFloor()));
      if (count > 0) {
        reads.add(readFromFloor(log, count));
        remainingCount -= count;
      }
    }
    return Futures.concatenateAll(reads)
        .thenApply(
            records ->
                records.stream()
                    .filter(next -> !HiddenIds.isHidden(next.id()))
                    .map(next -> new PurgeInfo(next.id(), next.state().covers().legacyRevisions()))
                    .toList());
  }

  /** Status 410 means that the floor rose during the read. */
  private static CompletableFuture<List<PurgeRecord>> readFromFloor(PurgeLog log, int count) {
    return log.read(log.getFloor(), count)
        .exceptionallyCompose(
            failure -> {
              DatabaseException.requireStatus(failure, 410);
              return readFromFloor(log, count);
            });
  }

  private static void writeInfo(ByteBuf buffer, PurgeInfo info) {
    Encoding.writeBytes(buffer, info.id());
    DocumentCodec.writeRevisions(buffer, info.revisions());
  }

  private static PurgeInfo readInfo(ByteBuf buffer) {
    return new PurgeInfo(Encoding.readBytes(buffer), DocumentCodec.readRevisions(buffer));
  }
}
