package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import io.purgedb.model.PurgeMarker.MarkerType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The purged revisions of one document. The set of covered revisions only grows, and is kept
 * forever. An epoch is <em>closed</em> once the watermark covers all its generations.
 *
 * @param watermark the highest covered position, with the epoch in the upper 32 bits and the
 *     generation in the lower; 0 covers nothing. Only formats 1 and 2 stored a watermark that does
 *     not close its epoch
 * @param pendingEpochCount the number of epochs that are closed after the second phase of a purge
 *     whose first phase left no leaf; 0 if they are closed
 * @param purgedGeneration the highest generation of the wholly purged trees
 * @param exactCovers sorted and distinct in {@link ExactCover#ORDER}; none is in a closed epoch
 * @param legacyRevisions the revisions that formats 1 and 2 covered exactly, sorted and distinct
 * @param markers sorted and distinct; none is in a closed epoch
 * @param orderIds the erasure orders that have the document as a target, sorted and distinct
 * @param timelines the part of the ended epochs that other databases ended
 */
public record Covers(
    long watermark,
    int pendingEpochCount,
    int purgedGeneration,
    List<ExactCover> exactCovers,
    List<Revision> legacyRevisions,
    List<PurgeMarker> markers,
    List<RuleId> orderIds,
    ForeignTimelines timelines) {
  public static final Covers NONE = new Covers(0, List.of());

  /** Bounds the generation of a new root, so that clients can still name its descendants. */
  static final int MAX_ROOT_GENERATION = Revision.MAX_GENERATION / 2;

  /** Creates covers with the components of formats 1 and 2. */
  public Covers(long watermark, List<Revision> legacyRevisions) {
    this(
        watermark,
        0,
        0,
        List.of(),
        legacyRevisions,
        List.of(),
        List.of(),
        ForeignTimelines.createVector(
            Timelines.LEGACY, watermark == 0 ? 0 : (int) (watermark >>> 32) + 1));
  }

  /** Creates covers without markers, orders and foreign timelines. */
  Covers(
      long watermark,
      int pendingEpochCount,
      int purgedGeneration,
      List<ExactCover> exactCovers,
      List<Revision> legacyRevisions) {
    this(
        watermark,
        pendingEpochCount,
        purgedGeneration,
        exactCovers,
        legacyRevisions,
        List.of(),
        List.of(),
        ForeignTimelines.NONE);
  }

  /** Returns these covers without the names of the orders that {@code retainedIds} lacks. */
  public Covers retainOrderIds(Set<RuleId> retainedIds) {
    return new Covers(
        watermark,
        pendingEpochCount,
        purgedGeneration,
        exactCovers,
        legacyRevisions,
        markers,
        orderIds.stream().filter(retainedIds::contains).toList(),
        timelines);
  }

  static long toPosition(int epoch, int generation) {
    return (long) epoch << 32 | generation;
  }

  /** Returns covers that close {@code lastEpoch} and all earlier epochs. */
  static Covers createClosed(int lastEpoch, int purgedGeneration) {
    return new Covers(
        toPosition(lastEpoch, Integer.MAX_VALUE), 0, purgedGeneration, List.of(), List.of());
  }

  /** Returns covers that close {@code lastEpoch} and all earlier epochs in the name of an order. */
  public static Covers createClosed(int lastEpoch, int purgedGeneration, RuleId orderId) {
    return createClosed(lastEpoch, purgedGeneration)
        .withExtensions(List.of(), List.of(orderId), ForeignTimelines.NONE);
  }

  /** Returns covers that cover nothing, and give new roots the epoch after {@code lastEpoch}. */
  static Covers createPending(int lastEpoch, int purgedGeneration) {
    return new Covers(0, Math.addExact(lastEpoch, 1), purgedGeneration, List.of(), List.of());
  }

  static Covers createExact(List<ExactCover> exactCovers) {
    return new Covers(0, 0, 0, mergeExactCovers(exactCovers, List.of(), 0), List.of());
  }

  static Covers createMarkers(List<PurgeMarker> markers) {
    return markers.isEmpty()
        ? NONE
        : NONE.withExtensions(mergeSorted(List.of(), markers), List.of(), ForeignTimelines.NONE);
  }

  Covers withExtensions(
      List<PurgeMarker> newMarkers, List<RuleId> newOrderIds, ForeignTimelines newTimelines) {
    return new Covers(
        watermark,
        pendingEpochCount,
        purgedGeneration,
        exactCovers,
        legacyRevisions,
        newMarkers,
        newOrderIds,
        newTimelines);
  }

  /** Adds facts about epochs that these covers have ended already. */
  Covers addTimelines(ForeignTimelines added) {
    return withExtensions(markers, orderIds, timelines.merge(added));
  }

  public boolean isEmpty() {
    return watermark == 0 && pendingEpochCount == 0 && orderIds.isEmpty() && getExactCount() == 0;
  }

  /** Returns the number of individually covered revisions and of markers. */
  public int getExactCount() {
    return exactCovers.size() + legacyRevisions.size() + markers.size();
  }

  /**
   * Returns whether {@code leaf} of the document {@code id} is covered. Needs the full history of a
   * leaf that a {@link Kind#SUBTREE} cover may include.
   */
  public boolean covers(byte[] id, Leaf leaf) {
    if (leaf.getPosition() <= watermark || removesRevision(id, leaf.revision())) {
      return true;
    }
    for (ExactCover cover : exactCovers) {
      if (isInSubtree(id, leaf, cover)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code cover} includes {@code leaf} as a descendant of its revision. */
  boolean isInSubtree(byte[] id, Leaf leaf, ExactCover cover) {
    int distance = cover.kind() == Kind.SUBTREE ? leaf.findDistance(id, cover.keyedHash()) : -1;
    return distance > 0
        && leaf.getPath(distance).stream()
            .noneMatch(revision -> hasMarker(MarkerType.STEM_BOUNDARY, id, revision));
  }

  /**
   * Returns whether {@code leaf} is covered only through a revision that two copies lacked when it
   * was purged. Such a leaf was never saved, so it supersedes none of its ancestors.
   */
  boolean coversAsUnsaved(byte[] id, Leaf leaf) {
    if (!covers(id, leaf)) {
      return false;
    }
    List<ExactCover> others =
        exactCovers.stream()
            .filter(cover -> cover.hasKnownEpoch() || cover.kind() != Kind.SUBTREE)
            .toList();
    return !new Covers(watermark, 0, 0, others, legacyRevisions, markers, orderIds, timelines)
        .covers(id, leaf);
  }

  /** Returns whether no edit may store {@code revision}. */
  boolean covers(byte[] id, int epoch, Revision revision) {
    return toPosition(epoch, revision.generation()) <= watermark || coversExactly(id, revision);
  }

  /** Returns whether {@code revision} of the document {@code id} has a marker of {@code type}. */
  boolean hasMarker(MarkerType type, byte[] id, Revision revision) {
    PurgeMarker first = findNextMarker(new Revision(revision.generation(), 0, 0), type);
    if (first != null && first.keyedHash().generation() == revision.generation()) {
      Revision keyedHash = ExactCover.computeKeyedHash(id, revision);
      PurgeMarker next = findNextMarker(keyedHash, type);
      if (next != null && next.getTag() == type.tag && next.keyedHash().equals(keyedHash)) {
        return true;
      }
    }
    return !exactCovers.isEmpty() && LegacyCovers.hasMarker(this, type, id, revision);
  }

  /** Returns the first marker that is not below those with {@code keyedHash} and {@code type}. */
  private @Nullable PurgeMarker findNextMarker(Revision keyedHash, MarkerType type) {
    int index =
        -Collections.binarySearch(markers, new PurgeMarker.RevisionMarker(keyedHash, -1, type)) - 1;
    return index < markers.size() ? markers.get(index) : null;
  }

  /** Returns the highest generation of a {@link MarkerType#STEM_BOUNDARY}, or 0. */
  int findBoundaryGeneration() {
    return listMarkedGenerations(MarkerType.STEM_BOUNDARY).max().orElse(0);
  }

  private IntStream listMarkedGenerations(MarkerType type) {
    return markers.stream()
        .filter(marker -> marker.getTag() == type.tag)
        .mapToInt(marker -> marker.keyedHash().generation());
  }

  /** Returns the covers of the revisions that a purge named and the quorum did not hold. */
  List<ExactCover> listUnknownRevisions() {
    return exactCovers.stream()
        .filter(cover -> !cover.hasKnownEpoch() && cover.includesKind(Kind.NAMED))
        .toList();
  }

  boolean coversExactly(byte[] id, Revision revision) {
    return findExactCover(id, revision) != null || LegacyCovers.coversRevision(this, revision);
  }

  /** As {@link #coversExactly}, without the {@link ExactCover#isProvisional provisional} covers. */
  boolean removesRevision(byte[] id, Revision revision) {
    for (ExactCover cover : listExactCovers(id, revision)) {
      if (!cover.isProvisional()) {
        return true;
      }
    }
    return LegacyCovers.coversRevision(this, revision);
  }

  /**
   * Returns the element of {@code exactCovers} for {@code revision} with the last kind, or null.
   */
  @Nullable ExactCover findExactCover(byte[] id, Revision revision) {
    ExactCover match = null;
    for (ExactCover cover : listExactCovers(id, revision)) {
      if (match == null || cover.includesKind(match.kind())) {
        match = cover;
      }
    }
    return match;
  }

  /** Returns the covers of {@code revision}, which differ in their epoch. */
  private List<ExactCover> listExactCovers(byte[] id, Revision revision) {
    if (exactCovers.isEmpty()) {
      return List.of();
    }
    int index = findFirstIndex(new Revision(revision.generation(), 0, 0));
    if (index == exactCovers.size()
        || exactCovers.get(index).keyedHash().generation() != revision.generation()) {
      return List.of();
    }
    Revision keyedHash = ExactCover.computeKeyedHash(id, revision);
    int startIndex = findFirstIndex(keyedHash);
    int endIndex = startIndex;
    while (endIndex < exactCovers.size()
        && exactCovers.get(endIndex).keyedHash().equals(keyedHash)) {
      endIndex++;
    }
    return exactCovers.subList(startIndex, endIndex);
  }

  /** Returns the index of the first exact cover whose hash is not below {@code keyedHash}. */
  private int findFirstIndex(Revision keyedHash) {
    ExactCover lowerBound = new ExactCover(keyedHash, -1, Kind.LEGACY);
    return -Collections.binarySearch(exactCovers, lowerBound, ExactCover.ORDER) - 1;
  }

  /** Returns whether a revision below {@code generation} is covered exactly, or omitted. */
  boolean hasExactCoverBelow(int generation) {
    return (!exactCovers.isEmpty() && exactCovers.getFirst().keyedHash().generation() < generation)
        || (!legacyRevisions.isEmpty() && legacyRevisions.getFirst().generation() < generation)
        || listMarkedGenerations(MarkerType.OMISSION).anyMatch(omitted -> omitted < generation);
  }

  /** Returns whether {@code exactCovers} has {@code cover}, of whatever kind. */
  boolean hasExactCover(ExactCover cover) {
    return Collections.binarySearch(exactCovers, cover, ExactCover.ORDER) >= 0;
  }

  /** Returns the epoch that a new root takes. */
  public int getRootEpoch() {
    return Math.max(
        pendingEpochCount, watermark == 0 ? 0 : Math.addExact((int) (watermark >>> 32), 1));
  }

  /** Returns the generation of a new root, which wins over the purged tree on a device. */
  int getRootGeneration() {
    return Math.min(getHighestGeneration() + 1, MAX_ROOT_GENERATION);
  }

  /** Returns {@code purgedGeneration}, or the watermark's generation if it is finite and higher. */
  int getHighestGeneration() {
    return Math.max(purgedGeneration, (int) watermark == Integer.MAX_VALUE ? 0 : (int) watermark);
  }

  /** Returns whether these covers are the result of {@link #createClosed}. */
  boolean isClosed() {
    return (int) watermark == Integer.MAX_VALUE && pendingEpochCount == 0 && getExactCount() == 0;
  }

  /** Returns the union, which is this instance if {@code other} adds nothing. */
  public Covers merge(Covers other) {
    if (other.isEmpty() || equals(other)) {
      return this;
    }
    ForeignTimelines mergedTimelines = timelines.merge(other.timelines);
    long mergedWatermark = Math.max(watermark, other.watermark);
    if (timelines.isConcurrentWith(other.timelines)) {
      int lastEpoch = mergedTimelines.sumEpochCounts() - 1;
      mergedWatermark = Math.max(mergedWatermark, toPosition(lastEpoch, Integer.MAX_VALUE));
    }
    int epochCount = Math.max(pendingEpochCount, other.pendingEpochCount);
    Covers merged =
        new Covers(
            mergedWatermark,
            isEpochClosed(epochCount - 1, mergedWatermark) ? 0 : epochCount,
            Math.max(purgedGeneration, other.purgedGeneration),
            mergeExactCovers(exactCovers, other.exactCovers, mergedWatermark),
            mergeSorted(legacyRevisions, other.legacyRevisions),
            mergeMarkers(markers, other.markers, mergedWatermark),
            mergeSorted(orderIds, other.orderIds),
            mergedTimelines);
    return merged.equals(this) ? this : merged;
  }

  static <T extends Comparable<T>> List<T> mergeSorted(List<T> first, List<T> second) {
    return second.isEmpty()
        ? first
        : Stream.concat(first.stream(), second.stream()).sorted().distinct().toList();
  }

  private static List<PurgeMarker> mergeMarkers(
      List<PurgeMarker> first, List<PurgeMarker> second, long watermark) {
    List<PurgeMarker> merged = mergeSorted(first, second);
    return merged.isEmpty()
        ? merged
        : merged.stream().filter(marker -> !isEpochClosed(marker.epoch(), watermark)).toList();
  }

  private static List<ExactCover> mergeExactCovers(
      List<ExactCover> first, List<ExactCover> second, long watermark) {
    List<ExactCover> sorted = new ArrayList<>(first);
    sorted.addAll(second);
    sorted.removeIf(cover -> isEpochClosed(cover.epoch(), watermark));
    sorted.sort(ExactCover.ORDER);
    List<ExactCover> distinct = new ArrayList<>(sorted.size());
    for (ExactCover cover : sorted) {
      if (distinct.isEmpty() || ExactCover.ORDER.compare(distinct.getLast(), cover) != 0) {
        distinct.add(cover);
      } else if (cover.includesKind(distinct.getLast().kind())) {
        distinct.set(distinct.size() - 1, cover);
      }
    }
    return List.copyOf(distinct);
  }

  private static boolean isEpochClosed(int epoch, long watermark) {
    return toPosition(epoch, Integer.MAX_VALUE) <= watermark;
  }

  /**
   * Returns equivalent covers that hold no revision id, for files that leave the cluster.
   *
   * @param id the key of the hashes; empty if the document has no leaf and therefore no stored id
   */
  public Covers hashLegacyRevisions(byte[] id) {
    return legacyRevisions.isEmpty() ? this : LegacyCovers.hashRevisions(this, id);
  }

  /**
   * Returns a value that the first phase of a purge changes and its second phase does not. It is
   * for comparison only, and must never be stored.
   */
  Covers toPhaseIndependentForm() {
    if (pendingEpochCount == 0 && exactCovers.isEmpty()) {
      return this;
    }
    List<ExactCover> subtrees = new ArrayList<>();
    for (ExactCover cover : exactCovers) {
      if (cover.kind() == Kind.NAMED) {
        subtrees.add(cover.withKind(Kind.SUBTREE));
      }
    }
    return closePendingEpochs().merge(createExact(subtrees));
  }

  Covers closePendingEpochs() {
    return pendingEpochCount == 0 ? this : merge(createClosed(pendingEpochCount - 1, 0));
  }

  /** Data files hold digests, so the covers of formats 1 to 4 must keep their result. */
  long mixInto(long hash) {
    long result = Hashing.mix(hash, watermark);
    if (isEmpty() && purgedGeneration == 0) {
      return result;
    }
    for (Revision revision : legacyRevisions) {
      result = Hashing.mix(result, revision);
    }
    if (pendingEpochCount != 0 || purgedGeneration != 0) {
      result = Hashing.mix(result, toPosition(pendingEpochCount, purgedGeneration));
    }
    for (ExactCover cover : exactCovers) {
      result = Hashing.mix(result, cover.keyedHash());
      result = Hashing.mix(result, CoversCodec.packEpochAndKind(cover));
    }
    return LegacyCovers.isRepresentable(this) ? result : mixExtensions(result);
  }

  private long mixExtensions(long hash) {
    long result = Hashing.mix(hash, markers.size());
    for (PurgeMarker marker : markers) {
      result =
          Hashing.mix(
              marker.keyedHash().mixInto(result), toPosition(marker.epoch(), marker.getTag()));
      if (marker instanceof PurgeMarker.HistoryGap gap) {
        result = Hashing.mix(result, gap.endGeneration());
      }
    }
    for (RuleId orderId : orderIds) {
      result = orderId.mixInto(result);
    }
    return timelines.mixInto(result);
  }

  /** Most edits keep the instance, and the generated method would still compare every list. */
  @Override
  public boolean equals(@Nullable Object object) {
    return this == object
        || (object instanceof Covers other
            && watermark == other.watermark
            && pendingEpochCount == other.pendingEpochCount
            && purgedGeneration == other.purgedGeneration
            && exactCovers.equals(other.exactCovers)
            && legacyRevisions.equals(other.legacyRevisions)
            && markers.equals(other.markers)
            && orderIds.equals(other.orderIds)
            && timelines.equals(other.timelines));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(mixInto(0));
  }
}
