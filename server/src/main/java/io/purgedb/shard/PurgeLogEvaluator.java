package io.purgedb.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentCodec;
import io.purgedb.model.Encoding;
import io.purgedb.model.HiddenIds;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.PurgeRecord;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Returns the oldest retained purge records of the copies, up to a total count. */
public final class PurgeLogEvaluator implements ShardEvaluator<Integer, List<PurgeInfo>> {
  public static final ShardMethod<Integer, List<PurgeInfo>> METHOD =
      ShardMethod.create(
          MethodId.READ_PURGE_LOG,
          new Codec<>(ByteBuf::writeInt, ByteBuf::readInt),
          Codec.createForList(PurgeLogEvaluator::writeInfo, PurgeLogEvaluator::readInfo));

  private static final int MAX_PAGE_BYTES = 1 << 20;

  @Override
  public CompletableFuture<List<PurgeInfo>> evaluate(Evaluation evaluation, Integer limit) {
    List<PurgeInfo> infos = new ArrayList<>();
    CompletableFuture<Void> reads = completedFuture(null);
    int remainingCount = limit;
    for (ShardStore copy : evaluation.getCopies()) {
      PurgeLog log = copy.getPurgeLog();
      int count = (int) Math.min(remainingCount, log.getRecordCount(log.getFloor()));
      reads = reads.thenCompose(_ -> appendInfos(evaluation.getLoop(), log, 0, count, infos));
      remainingCount -= count;
    }
    return reads.thenApply(_ -> infos);
  }

  /** Reads {@code count} records, one page at a time, because each holds all covers of its key. */
  private static CompletableFuture<Void> appendInfos(
      EventLoop loop, PurgeLog log, long afterSequence, int count, List<PurgeInfo> infos) {
    if (count == 0) {
      return completedFuture(null);
    }
    return readPage(log, afterSequence, count)
        .thenComposeAsync(
            records -> {
              records.stream()
                  .filter(next -> !HiddenIds.isHidden(next.id()))
                  .forEach(
                      next ->
                          infos.add(
                              new PurgeInfo(next.id(), next.state().covers().legacyRevisions())));
              return records.isEmpty()
                  ? completedFuture(null)
                  : appendInfos(
                      loop, log, records.getLast().sequence(), count - records.size(), infos);
            },
            loop);
  }

  /** Status 410 means that the floor rose during the read. */
  private static CompletableFuture<List<PurgeRecord>> readPage(
      PurgeLog log, long afterSequence, int count) {
    long startSequence = Math.max(afterSequence, log.getFloor());
    return log.read(startSequence, log.limitRecordCount(startSequence, count, MAX_PAGE_BYTES))
        .exceptionallyCompose(
            failure -> {
              DatabaseException.requireStatus(failure, 410);
              return readPage(log, afterSequence, count);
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
