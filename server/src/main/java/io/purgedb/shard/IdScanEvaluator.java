package io.purgedb.shard;

import io.purgedb.index.IndexManager;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Encoding;
import io.purgedb.transport.Codec;
import io.purgedb.transport.MethodId;
import java.util.concurrent.CompletableFuture;

/** Returns the first ids of a range from the id indexes, without loading a document. */
public final class IdScanEvaluator
    implements ShardEvaluator<IdScanEvaluator.Parameters, MergedIdPage> {
  public record Parameters(IdRange range, int idCountPerShard) {}

  public static final ShardMethod<Parameters, MergedIdPage> METHOD =
      ShardMethod.create(
          MethodId.SCAN_IDS,
          new Codec<>(
              (buffer, parameters) -> {
                IdRanges.write(buffer, parameters.range());
                Encoding.writeVarLong(buffer, parameters.idCountPerShard());
              },
              buffer -> new Parameters(IdRanges.read(buffer), Encoding.readVarInt(buffer))),
          new Codec<>(MergedIdPage::write, MergedIdPage::read));

  private final IndexManager indexes;

  public IdScanEvaluator(IndexManager indexes) {
    this.indexes = indexes;
  }

  @Override
  public boolean requiresSavedState(Parameters parameters) {
    return true;
  }

  @Override
  public boolean readsSelectableLeaves(Parameters parameters) {
    return !parameters.range().isLocal();
  }

  @Override
  public CompletableFuture<MergedIdPage> evaluate(Evaluation evaluation, Parameters parameters) {
    return evaluation
        .<MergedIdPage>mapCopies(
            copy ->
                indexes
                    .getQueries()
                    .scanIds(copy, parameters.range(), parameters.idCountPerShard())
                    .thenApply(MergedIdPage::create))
        .thenApply(pages -> MergedIdPage.merge(pages, parameters.range()));
  }
}
