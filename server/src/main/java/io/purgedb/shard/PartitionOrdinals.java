package io.purgedb.shard;

import io.purgedb.cluster.IndexDefinition;
import io.purgedb.index.IndexManager;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Partition;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * The documents of one partition in one copy. Each of them is in at least one of the arrays when
 * {@link #read} completes.
 *
 * @param live from the id index
 * @param deleted from the tombstone index
 * @param changed those that changed while the indexes were read, so that both may lack them
 * @param untested the documents, of any partition, that changed even later
 */
record PartitionOrdinals(int[] live, int[] deleted, int[] changed, int[] untested) {
  private static final int[] NO_ORDINALS = {};

  /** Fails with status 503 if an index of {@code copy} cannot answer. */
  static CompletableFuture<PartitionOrdinals> read(
      IndexManager indexes, DocumentLoader loader, ShardStore copy, Partition partition) {
    long indexedSequence = copy.getUpdateSequence();
    IdRange range =
        IdRange.ALL.restrictToScope(
            new IdRange.Scope(partition.getLowerBound(), partition.getUpperBound()), false);
    CompletableFuture<int[]> live =
        indexes.getQueries().scanOrdinals(copy, IndexManager.ID_INDEX, range);
    CompletableFuture<int[]> deleted =
        indexes.getQueries().scanOrdinals(copy, IndexDefinition.TOMBSTONES.id(), range);
    return CompletableFuture.allOf(live, deleted)
        .thenCompose(
            _ -> {
              long testedSequence = copy.getUpdateSequence();
              return selectMembers(loader, copy, partition, listChanges(copy, indexedSequence))
                  .thenApply(
                      changed ->
                          new PartitionOrdinals(
                              live.resultNow(),
                              deleted.resultNow(),
                              changed,
                              listChanges(copy, testedSequence)));
            });
  }

  /** Returns a superset of the partition's changes after {@code sequence}, without an index. */
  static PartitionOrdinals fromRecentChanges(ShardStore copy, long sequence) {
    return new PartitionOrdinals(
        NO_ORDINALS, NO_ORDINALS, NO_ORDINALS, listChanges(copy, sequence));
  }

  PartitionOrdinals removeMembers(RoaringBitmap removed) {
    UnaryOperator<int[]> filter =
        ordinals -> Arrays.stream(ordinals).filter(ordinal -> !removed.contains(ordinal)).toArray();
    return new PartitionOrdinals(
        filter.apply(live), filter.apply(deleted), filter.apply(changed), untested);
  }

  long countMembers() {
    return (long) live.length + deleted.length + changed.length;
  }

  /** May repeat an ordinal. */
  IntStream streamCandidates() {
    return IntStream.concat(streamMembers(), Arrays.stream(untested));
  }

  /** Includes every document that existed when {@link #read} was called. May repeat an ordinal. */
  IntStream streamMembers() {
    return Stream.of(live, deleted, changed).flatMapToInt(Arrays::stream);
  }

  private static CompletableFuture<int[]> selectMembers(
      DocumentLoader loader, ShardStore copy, Partition partition, int[] ordinals) {
    IntArrayList members = new IntArrayList();
    IntIterator remaining = IntIterators.wrap(ordinals);
    return loader
        .visitDocuments(
            Arrays.stream(ordinals)
                .mapToObj(ordinal -> new DocumentLoader.Target(copy, copy.getKey(ordinal)))
                .toList(),
            null,
            document -> {
              int ordinal = remaining.nextInt();
              return !partition.containsId(document.id()) || members.add(ordinal);
            })
        .thenApply(_ -> members.toIntArray());
  }

  private static int[] listChanges(ShardStore copy, long afterSequence) {
    IntArrayList ordinals = new IntArrayList();
    copy.scanChanges(
        afterSequence, (_, ordinal) -> ChangeScan.isHidden(copy, ordinal) || ordinals.add(ordinal));
    return ordinals.toIntArray();
  }
}
