package io.purgedb.shard;

import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.PartitionEntryAnalyzer;
import io.purgedb.index.feed.IndexStatus;
import io.purgedb.index.search.IdPage;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Partition;
import io.purgedb.storage.ShardStore;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Scans bounded ranges of one copy's id-order or JSON index. For a partition it reads the order of
 * {@link PartitionEntryAnalyzer}, once that is built.
 */
final class EntryScan {
  private final IndexManager indexes;
  private final ShardStore copy;
  private final long indexId;

  /** The bytes before each entry in the scanned index. */
  private final byte[] prefix;

  EntryScan(IndexManager indexes, ShardStore copy, FindEvaluator.Parameters parameters) {
    this.indexes = indexes;
    this.copy = copy;
    Partition partition = parameters.partition();
    long partitionIndexId = PartitionEntryAnalyzer.getIndexId(parameters.indexId());
    IndexStatus status = partition == null ? null : indexes.findStatus(copy, partitionIndexId);
    if (partition != null && status != null && status.state() == IndexStatus.State.READY) {
      indexId = partitionIndexId;
      prefix = partition.getLowerBound();
    } else {
      indexId = parameters.indexId();
      prefix = new byte[0];
    }
  }

  /** See {@link io.purgedb.index.IndexQueries#scanEntries}. */
  CompletableFuture<IdPage> scanEntries(IdRange range, int limit) {
    CompletableFuture<IdPage> page =
        indexes.getQueries().scanEntries(copy, indexId, prefixRange(range), limit);
    return prefix.length == 0 ? page : page.thenApply(this::removePrefixes);
  }

  /** See {@link io.purgedb.index.IndexQueries#scanOrdinals}. */
  CompletableFuture<int[]> scanOrdinals(IdRange range) {
    return indexes.getQueries().scanOrdinals(copy, indexId, prefixRange(range));
  }

  private IdRange prefixRange(IdRange range) {
    return prefix.length == 0
        ? range
        : new IdRange(
            prefixBound(Objects.requireNonNull(range.startId())),
            range.isStartInclusive(),
            prefixBound(Objects.requireNonNull(range.endId())),
            range.isEndInclusive(),
            range.isDescending(),
            false);
  }

  private byte[] prefixBound(byte[] bound) {
    return PartitionEntryAnalyzer.prefixEntry(prefix, prefix.length, bound);
  }

  private IdPage removePrefixes(IdPage page) {
    return new IdPage(
        page.totalRowCount(),
        page.offset(),
        page.rangeRowCount(),
        page.rows().stream()
            .map(
                row ->
                    new IdPage.Row(
                        Arrays.copyOfRange(row.id(), prefix.length, row.id().length), row.key()))
            .toList());
  }
}
