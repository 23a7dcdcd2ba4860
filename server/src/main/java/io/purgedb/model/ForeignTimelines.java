package io.purgedb.model;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the covers of a document record about the {@link Timelines} of other databases.
 *
 * @param epochCounts the watermark vector: for each timeline, in ascending order, the number of
 *     epochs that its purges ended
 * @param removedLives the timeline and epoch of each life that a purge on another timeline found
 *     and removed, sorted and distinct. The root hash of a replicated tree stands for its unknown
 *     timeline, with the value 0. The hash of one purged revision has the value 1
 */
public record ForeignTimelines(List<Entry> epochCounts, List<Entry> removedLives) {
  static final ForeignTimelines NONE = new ForeignTimelines(List.of(), List.of());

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
    return new ForeignTimelines(List.of(), List.of(new Entry(Integer.toUnsignedLong(rootHash), 0)));
  }

  static ForeignTimelines createRemovedRevisions(IntStream hashes) {
    return new ForeignTimelines(
        List.of(),
        hashes.mapToObj(ForeignTimelines::createRevisionEntry).sorted().distinct().toList());
  }

  boolean hasRemovedRevision(int hash) {
    return removedLives.contains(createRevisionEntry(hash));
  }

  private static Entry createRevisionEntry(int hash) {
    return new Entry(Integer.toUnsignedLong(hash), 1);
  }

  boolean hasRemovedRoot(int rootHash) {
    return removedLives.contains(new Entry(Integer.toUnsignedLong(rootHash), 0));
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
