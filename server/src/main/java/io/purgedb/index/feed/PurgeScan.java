package io.purgedb.index.feed;

import io.purgedb.index.segment.IndexConsumer;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The documents among a range of a copy's changes whose indexed state may have been purged. */
record PurgeScan(IntList ordinals, long lastSequence, boolean isComplete) {
  private static final int MAX_CHANGE_COUNT = 8192;

  /**
   * Only an index that no query can read yet may set {@code includesLive}: it then lacks those
   * documents until its scan reaches them.
   */
  static PurgeScan scanChanges(
      ShardStore copy, IndexConsumer consumer, long afterSequence, boolean includesLive) {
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
        (int ordinal) ->
            !(includesLive
                ? consumer.mayHoldPurgedState(ordinal, copy.getFlags(ordinal))
                : consumer.classifyChange(ordinal, copy.getFlags(ordinal))
                    == IndexConsumer.Action.REMOVE));
    return new PurgeScan(ordinals, sequences.topLong(), isComplete);
  }
}
