package io.purgedb.coordinator.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A consumer's position in the purges of one shard. Each purge at or below {@code sequences} was
 * delivered, unless its id is in a later record of one of the {@code requiredCopies}.
 *
 * <p>The cursor is <em>complete</em> when no copy is required. After a record without an id, it
 * becomes complete again in one of two ways. A copy that is read to its head and has every id has
 * delivered every saved purge. If each copy lacks some id, all are read to their heads, which finds
 * each id on the copy that first stored it, provided that no copy has lost records.
 *
 * @param issuer the index of the copy that answered last
 * @param requiredCopies one bit for each copy index that must be read to its head, because another
 *     copy had a record without an id
 * @param incompleteCopies one bit for each copy index that had a record without an id since the
 *     cursor was last complete
 * @param sequences a purge sequence for each copy index
 * @param incarnations for each copy index, at most its incarnation when the cursor was last
 *     complete
 */
record ShardCursor(
    int issuer,
    int requiredCopies,
    int incompleteCopies,
    List<Long> sequences,
    List<Integer> incarnations) {
  static ShardCursor createComplete(List<Long> sequences, List<Integer> incarnations) {
    return new ShardCursor(0, 0, 0, sequences, incarnations);
  }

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

  /** Returns whether an id is missing that none but the unreadable {@code goneCopies} can have. */
  boolean dependsOn(int goneCopies) {
    return (requiredCopies & goneCopies) != 0 && (incompleteCopies | goneCopies) == getAllCopies();
  }

  /** Returns whether copy {@code copyIndex} may have lost the only record with a missing id. */
  boolean mayHaveLostId(int copyIndex, FeedProtocol.Page page) {
    return addIncomplete(copyIndex, page) == getAllCopies()
        && !page.incarnations().get(copyIndex).equals(incarnations.get(copyIndex));
  }

  /**
   * Returns the position after {@code page} of copy {@code copyIndex}. At that copy's head the
   * consumer has also seen what it had applied of its peers, so their positions advance without a
   * read.
   */
  ShardCursor advancePast(int copyIndex, FeedProtocol.Page page) {
    int ownBit = 1 << copyIndex;
    int incomplete = addIncomplete(copyIndex, page);
    int required = page.lacksIds() ? requiredCopies | (getAllCopies() & ~ownBit) : requiredCopies;
    List<Long> next = new ArrayList<>(sequences);
    next.set(copyIndex, page.sequence());
    if (page.isAtHead()) {
      required = (incomplete & ownBit) == 0 ? 0 : required & ~ownBit;
      for (int index = 0; index < next.size(); index++) {
        if ((required & 1 << index) == 0) {
          next.set(index, Math.max(next.get(index), page.peerCursors().get(index)));
        }
      }
    }
    return page.isAtHead() && required == 0
        ? new ShardCursor(copyIndex, 0, 0, List.copyOf(next), mergeIncarnations(incarnations, page))
        : new ShardCursor(copyIndex, required, incomplete, List.copyOf(next), incarnations);
  }

  /** Returns the higher of {@code known} and those of {@code page}, which may name none. */
  static List<Integer> mergeIncarnations(List<Integer> known, FeedProtocol.Page page) {
    return page.incarnations().isEmpty()
        ? known
        : IntStream.range(0, known.size())
            .mapToObj(index -> Math.max(known.get(index), page.incarnations().get(index)))
            .toList();
  }

  private int addIncomplete(int copyIndex, FeedProtocol.Page page) {
    return page.lacksIds() ? incompleteCopies | 1 << copyIndex : incompleteCopies;
  }

  private int getAllCopies() {
    return (1 << sequences.size()) - 1;
  }
}
