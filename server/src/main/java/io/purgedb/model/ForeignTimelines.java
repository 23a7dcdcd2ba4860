package io.purgedb.model;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the covers of a document record about the {@link Timelines} of other databases.
 *
 * @param epochCounts the watermark vector: for each timeline, in ascending order, the number of
 *     epochs that its purges ended
 * @param removedLives the timeline and epoch of each life that a purge on another timeline found
 *     and removed, sorted and distinct. The root hash of a replicated tree stands for its unknown
 *     timeline, with the value 0. The hash of one purged revision has the value 1. A larger value
 *     is the target of a link of {@link KeptRoots} from that hash, without its sign bit. One of the
 *     {@link KeptRoots#collectUnlinkedRoots} has its hash above 2^32, and its epoch
 */
public record ForeignTimelines(List<Entry> epochCounts, List<Entry> removedLives) {
  static final ForeignTimelines NONE = new ForeignTimelines(List.of(), List.of());

  private static final int MIN_LINK_VALUE = 2;
  private static final long UNLINKED_ROOT_BIT = 1L << Integer.SIZE;

  /** A timeline with an epoch or a number of epochs. */
  public record Entry(long timeline, int value) implements Comparable<Entry> {
    private static final Comparator<Entry> ORDER =
        Comparator.comparingLong(Entry::timeline).thenComparingInt(Entry::value);

    @Override
    public int compareTo(Entry other) {
      return ORDER.compare(this, other);
    }
  }

  static ForeignTimelines createVector(long timeline, int epochCount) {
    return epochCount == 0
        ? NONE
        : new ForeignTimelines(List.of(new Entry(timeline, epochCount)), List.of());
  }

  static ForeignTimelines createRemovedLife(Leaf leaf) {
    return new ForeignTimelines(List.of(), List.of(getLife(leaf)));
  }

  static ForeignTimelines createRemovedRoot(int rootHash) {
    return new ForeignTimelines(List.of(), List.of(createRootEntry(rootHash)));
  }

  static ForeignTimelines createUnlinkedRoot(int hash, int epoch) {
    return new ForeignTimelines(
        List.of(), List.of(new Entry(UNLINKED_ROOT_BIT | Integer.toUnsignedLong(hash), epoch)));
  }

  List<Entry> listUnlinkedRoots() {
    return removedLives.stream().filter(entry -> entry.timeline >>> Integer.SIZE == 1).toList();
  }

  static ForeignTimelines createRemovedRevisions(IntStream hashes) {
    return new ForeignTimelines(
        List.of(),
        hashes.mapToObj(ForeignTimelines::createRevisionEntry).sorted().distinct().toList());
  }

  /** Links each of {@code hashes} to the next: its purge implies that of the next. */
  static ForeignTimelines createLinks(int... hashes) {
    return new ForeignTimelines(
        List.of(),
        IntStream.range(1, hashes.length)
            .mapToObj(
                index ->
                    new Entry(
                        Integer.toUnsignedLong(hashes[index - 1]),
                        Math.max(MIN_LINK_VALUE, hashes[index] & Integer.MAX_VALUE)))
            .sorted()
            .distinct()
            .toList());
  }

  boolean hasLink(int source, int target) {
    return removedLives.containsAll(createLinks(source, target).removedLives);
  }

  /**
   * Returns the hashes to which links lead from the purged revisions and origins that {@code known}
   * lacks.
   */
  Set<Integer> collectLinkedRevisions(ForeignTimelines known) {
    Deque<Long> sources = new ArrayDeque<>();
    for (Entry entry : removedLives) {
      int hash = (int) entry.timeline;
      if (entry.equals(KeptRoots.isOrigin(hash) ? createRootEntry(hash) : createRevisionEntry(hash))
          && Collections.binarySearch(known.removedLives, entry) < 0) {
        sources.add(entry.timeline);
      }
    }
    Set<Integer> targets = new HashSet<>();
    while (!sources.isEmpty()) {
      long source = sources.remove();
      int index = Collections.binarySearch(removedLives, new Entry(source, MIN_LINK_VALUE));
      for (index = index < 0 ? ~index : index;
          index < removedLives.size() && removedLives.get(index).timeline == source;
          index++) {
        int target = removedLives.get(index).value | Integer.MIN_VALUE;
        if (targets.add(target)) {
          sources.add(Integer.toUnsignedLong(target));
        }
      }
    }
    return targets;
  }

  boolean hasRemovedRevision(int hash) {
    return removedLives.contains(createRevisionEntry(hash));
  }

  private static Entry createRevisionEntry(int hash) {
    return new Entry(Integer.toUnsignedLong(hash), 1);
  }

  private static Entry createRootEntry(int rootHash) {
    return new Entry(Integer.toUnsignedLong(rootHash), 0);
  }

  boolean hasRemovedRoot(int rootHash) {
    return removedLives.contains(createRootEntry(rootHash));
  }

  boolean hasRemovedLife(Leaf leaf) {
    return removedLives.contains(getLife(leaf));
  }

  static Entry getLife(Leaf leaf) {
    return new Entry(leaf.lineage().timeline(), leaf.epoch());
  }

  int getEpochCount(long timeline) {
    for (Entry entry : epochCounts) {
      if (entry.timeline == timeline) {
        return entry.value;
      }
    }
    return 0;
  }

  ForeignTimelines withoutEpochCount(long timeline) {
    return new ForeignTimelines(
        epochCounts.stream().filter(entry -> entry.timeline != timeline).toList(), removedLives);
  }

  int sumEpochCounts() {
    return epochCounts.stream().mapToInt(Entry::value).reduce(0, Math::addExact);
  }

  /** Returns whether each of the two vectors has a purge that the other lacks. */
  boolean isConcurrentWith(ForeignTimelines other) {
    return !includesVector(other) && !other.includesVector(this);
  }

  boolean includesVector(ForeignTimelines other) {
    for (Entry entry : other.epochCounts) {
      if (entry.value > getEpochCount(entry.timeline)) {
        return false;
      }
    }
    return true;
  }

  ForeignTimelines merge(ForeignTimelines other) {
    if (other.equals(NONE) || equals(other)) {
      return this;
    }
    return new ForeignTimelines(
        Stream.concat(
                epochCounts.stream()
                    .filter(entry -> entry.value >= other.getEpochCount(entry.timeline)),
                other.epochCounts.stream()
                    .filter(entry -> entry.value > getEpochCount(entry.timeline)))
            .sorted()
            .toList(),
        Covers.mergeSorted(removedLives, other.removedLives));
  }

  long mixInto(long hash) {
    long result = hash;
    for (Entry entry : epochCounts) {
      result = Hashing.mix(Hashing.mix(result, entry.timeline), entry.value);
    }
    for (Entry entry : removedLives) {
      result = Hashing.mix(Hashing.mix(result, entry.timeline), ~entry.value);
    }
    return result;
  }
}
