package io.purgedb.coordinator.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A consumer's position in the purges of one shard. Each purge at or below {@code sequences} was
 * delivered, unless its id is in a later record of one of the {@code requiredCopies}.
 *
 * @param issuer the index of the copy that answered last
 * @param requiredCopies one bit for each copy index that must be read to its head, because another
 *     copy had a record without an id
 * @param sequences a purge sequence for each copy index
 */
record ShardCursor(int issuer, int requiredCopies, List<Long> sequences) {
  boolean isRequired(int copyIndex) {
    return (requiredCopies & 1 << copyIndex) != 0;
  }

  /** Returns the copy indexes in the order in which to ask them. */
  List<Integer> listCandidates() {
    return IntStream.range(0, sequences.size())
        .map(offset -> (issuer + offset) % sequences.size())
        .boxed()
        .sorted(Comparator.comparing(copyIndex -> !isRequired(copyIndex)))
        .toList();
  }

  /**
   * Returns the position after {@code page} of copy {@code copyIndex}. At that copy's head the
   * consumer has also seen what it had applied of its peers, so their positions advance without a
   * read.
   */
  ShardCursor advancePast(int copyIndex, FeedProtocol.Page page) {
    int ownBit = 1 << copyIndex;
    int required =
        page.lacksIds()
            ? requiredCopies | (((1 << sequences.size()) - 1) & ~ownBit)
            : requiredCopies;
    List<Long> next = new ArrayList<>(sequences);
    next.set(copyIndex, page.sequence());
    if (page.isAtHead()) {
      required &= ~ownBit;
      for (int index = 0; index < next.size(); index++) {
        if ((required & 1 << index) == 0) {
          next.set(index, Math.max(next.get(index), page.peerCursors().get(index)));
        }
      }
    }
    return new ShardCursor(copyIndex, required, List.copyOf(next));
  }
}
