package io.purgedb.index.feed;

import io.purgedb.index.segment.IndexConsumer;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The documents among a range of a copy's changes whose indexed state may have been purged.
 *
 * @param includesLive whether the index must add one of them again
 */
record PurgeScan(IntList ordinals, boolean includesLive, long lastSequence, boolean isComplete) {
  private static final int MAX_CHANGE_COUNT = 8192;

  static PurgeScan scanChanges(ShardStore copy, IndexConsumer consumer, long afterSequence) {
    IntList ordinals = new IntArrayList();
    LongArrayList sequences = LongArrayList.of(afterSequence);
    boolean isComplete =
        copy.scanTable(
            afterSequence,
            (sequence, ordinal) ->
                ordinals.size() < MAX_CHANGE_COUNT
                    && ordinals.add(ordinal)
                    && sequences.add(sequence));
    ordinals.removeIf(
        (int ordinal) -> !consumer.mayHoldPurgedState(ordinal, copy.getFlags(ordinal)));
    boolean includesLive =
        ordinals
            .intStream()
            .anyMatch(
                ordinal ->
                    consumer.classifyChange(ordinal, copy.getFlags(ordinal))
                        == IndexConsumer.Action.REINDEX);
    return new PurgeScan(ordinals, includesLive, sequences.topLong(), isComplete);
  }
}
