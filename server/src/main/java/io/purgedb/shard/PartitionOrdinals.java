package io.purgedb.shard;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.IndexManager;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Partition;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The documents of one partition in one copy. Each of them is in at least one of the arrays when
 * {@link #read} completes.
 *
 * @param live from the id index
 * @param deleted from the tombstone index
 * @param recent the documents, of any partition, that changed while the indexes were read
 */
record PartitionOrdinals(int[] live, int[] deleted, int[] recent) {
  private static final int[] NO_ORDINALS = {};

  /** Fails with status 503 if an index of {@code copy} cannot answer. */
  static CompletableFuture<PartitionOrdinals> read(
      IndexManager indexes, ShardStore copy, Partition partition) {
    long indexedSequence = copy.getUpdateSequence();
    IdRange range =
        IdRange.ALL.restrictToScope(
            new IdRange.Scope(partition.getLowerBound(), partition.getUpperBound()), false);
    return indexes
        .scanOrdinals(copy, IndexManager.ID_INDEX, range)
        .thenCombine(
            indexes.scanOrdinals(copy, IndexDefinition.TOMBSTONES.id(), range),
            (live, deleted) ->
                new PartitionOrdinals(live, deleted, listChanges(copy, indexedSequence)));
  }

  /** Returns a superset of the partition's changes after {@code sequence}, without an index. */
  static PartitionOrdinals fromRecentChanges(ShardStore copy, long sequence) {
    return new PartitionOrdinals(NO_ORDINALS, NO_ORDINALS, listChanges(copy, sequence));
  }

  /** May repeat an ordinal. */
  IntStream streamCandidates() {
    return IntStream.concat(streamIndexed(), Arrays.stream(recent));
  }

  IntStream streamIndexed() {
    return IntStream.concat(Arrays.stream(live), Arrays.stream(deleted));
  }

  private static int[] listChanges(ShardStore copy, long afterSequence) {
    IntArrayList ordinals = new IntArrayList();
    copy.scanChanges(afterSequence, (_, ordinal) -> ordinals.add(ordinal));
    return ordinals.toIntArray();
  }
}
