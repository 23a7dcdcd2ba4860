package io.purgedb.coordinator.feed;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A consumer's committed position in one shard, which the copies store. Moves advance it past the
 * records that have no id for the consumer, so it stays valid while all copies are replaced.
 *
 * @param committedSequences those of the consumer's own commit
 * @param cursor a complete cursor. No undelivered id lies between the commit and it
 */
record CommittedCursor(List<Long> committedSequences, ShardCursor cursor) {
  CommittedCursor mergeCursor(CommittedCursor other) {
    return new CommittedCursor(
        selectMaxima(committedSequences, other.committedSequences),
        ShardCursor.createComplete(
            selectMaxima(cursor.sequences(), other.cursor.sequences()),
            selectMaxima(cursor.incarnations(), other.cursor.incarnations())));
  }

  /**
   * Returns {@code requested} without the records that {@code cursor} has passed, or unchanged if
   * it precedes the commit, whose ids the consumer then asks for again.
   */
  ShardCursor advanceCursor(ShardCursor requested) {
    List<Long> sequences = requested.sequences();
    if (!selectMaxima(sequences, committedSequences).equals(sequences)) {
      return requested;
    }
    List<Long> next = selectMaxima(sequences, cursor.sequences());
    return next.equals(cursor.sequences()) && !next.equals(sequences)
        ? cursor
        : new ShardCursor(
            requested.issuer(),
            requested.requiredCopies(),
            requested.incompleteCopies(),
            next,
            requested.incarnations());
  }

  private static <T extends Comparable<T>> List<T> selectMaxima(List<T> first, List<T> second) {
    return IntStream.range(0, first.size())
        .mapToObj(
            index ->
                first.get(index).compareTo(second.get(index)) < 0
                    ? second.get(index)
                    : first.get(index))
        .toList();
  }
}
