package io.purgedb.shard;

import io.purgedb.index.IndexManager;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.storage.ShardStore;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.concurrent.CompletableFuture;

/** Sums the status of the index with a given id, also while it is being built. */
public final class IndexInfoEvaluator implements ShardEvaluator<Long, IndexInfo> {
  public static final ShardMethod<Long, IndexInfo> METHOD =
      ShardMethod.create(
          MethodId.READ_INDEX_INFO,
          new Codec<>(Encoding::writeVarLong, Encoding::readVarLong),
          new Codec<>(
              (buffer, info) -> {
                Encoding.writeVarLong(buffer, info.documentCount());
                Encoding.writeVarLong(buffer, info.diskSizeBytes());
                buffer.writeBoolean(info.isBuilding());
              },
              buffer ->
                  new IndexInfo(
                      Encoding.readVarLong(buffer),
                      Encoding.readVarLong(buffer),
                      buffer.readBoolean())));

  private final IndexManager indexes;

  public IndexInfoEvaluator(IndexManager indexes) {
    this.indexes = indexes;
  }

  @Override
  public boolean requiresSavedState(Long indexId) {
    return true;
  }

  @Override
  public CompletableFuture<IndexInfo> evaluate(Evaluation evaluation, Long indexId) {
    return evaluation
        .<IndexInfo>mapCopies(
            copy ->
                indexes
                    .getQueries()
                    .awaitCurrent(copy, indexId)
                    .handle((_, failure) -> getInfo(copy, indexId, failure != null)))
        .thenApply(infos -> infos.stream().reduce(IndexInfo.EMPTY, IndexInfo::addInfo));
  }

  private IndexInfo getInfo(ShardStore copy, long indexId, boolean isBuilding) {
    IndexStatus status = indexes.findStatus(copy, indexId);
    if (status == null) {
      throw DatabaseException.createUnavailable("This node does not know the index.");
    }
    return new IndexInfo(status.documentCount(), status.diskSizeBytes(), isBuilding);
  }
}
