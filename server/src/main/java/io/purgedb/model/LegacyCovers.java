package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import io.purgedb.model.PurgeMarker.HistoryGap;
import io.purgedb.model.PurgeMarker.MarkerType;
import io.purgedb.model.PurgeMarker.Origin;
import io.purgedb.model.PurgeMarker.RevisionMarker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Interprets the covers of formats 1 to 4. Their stored components stay unchanged, because data
 * files hold digests of them; {@link #upgradeCovers} adds the facts that they did not record.
 *
 * <ul>
 *   <li>Formats 1 and 2 stored plain revisions, and watermarks inside an epoch.
 *   <li>Formats 3 and 4 stored each marker as an {@link Kind#ANCESTOR} cover that matches no
 *       revision. Most can only be recognized by a lookup with the document id.
 * </ul>
 */
final class LegacyCovers {
  /** The key of the hash of a {@link Kind#LEGACY} cover. */
  private static final byte[] EMPTY_KEY = {};

  private LegacyCovers() {}

  /** Returns {@code stored} with its epochs on the legacy timeline, and with assumed markers. */
  static Covers upgradeCovers(Covers stored) {
    return stored.isEmpty()
        ? Covers.NONE
        : stored.withExtensions(
            deriveMarkers(stored.exactCovers()), List.of(), deriveVector(stored));
  }

  /** Returns whether {@code covers} is a result of {@link #upgradeCovers}. */
  static boolean isRepresentable(Covers covers) {
    return covers.isEmpty()
        || (covers.orderIds().isEmpty()
            && covers.timelines().equals(deriveVector(covers))
            && covers.markers().equals(deriveMarkers(covers.exactCovers())));
  }

  private static ForeignTimelines deriveVector(Covers covers) {
    return ForeignTimelines.createVector(Timelines.LEGACY, covers.getRootEpoch());
  }

  /**
   * Nothing shows that a purged history was complete, so each revision that a purge may have named
   * gets a gap. The exception is an unknown revision without a stem boundary above it.
   */
  private static List<PurgeMarker> deriveMarkers(List<ExactCover> covers) {
    if (covers.isEmpty()) {
      return List.of();
    }
    List<PurgeMarker> markers = new ArrayList<>();
    ExactCover highestKnown = null;
    ExactCover boundary = null;
    boolean hasSubtree = false;
    for (ExactCover cover : covers.reversed()) {
      Revision hash = cover.keyedHash();
      boolean isNamed = cover.includesKind(Kind.NAMED);
      hasSubtree |= cover.kind() == Kind.SUBTREE;
      // Format 4 stored the hash (0, 1) beside a boundary. In format 3, it is above every purge.
      boolean isHighest = highestKnown == null && cover.hasKnownEpoch();
      if (boundary == null
          && ((isHighest && !isNamed) || (hash.hashHigh() == 0 && hash.hashLow() == 1))) {
        boundary = cover;
      }
      if (isHighest) {
        highestKnown = cover;
      }
      // A cover that has no epoch and is not named is the export of a plain revision.
      if (isNamed == cover.hasKnownEpoch()) {
        markers.add(createGap(hash, cover.epoch()));
      } else if (isNamed && highestKnown != null) {
        markers.add(createGap(hash, highestKnown.epoch()));
      }
    }
    if (boundary != null && (hasSubtree || !markers.isEmpty())) {
      Revision hash = new Revision(boundary.keyedHash().generation(), 0, 1);
      markers.add(new RevisionMarker(hash, boundary.epoch(), MarkerType.STEM_BOUNDARY));
    }
    return Covers.mergeSorted(List.of(), markers);
  }

  private static HistoryGap createGap(Revision keyedHash, int epoch) {
    return new HistoryGap(keyedHash, epoch, keyedHash.generation(), Origin.MIGRATION);
  }

  /** Returns whether format 1 or 2 covered {@code revision} without a hash key. */
  static boolean coversRevision(Covers covers, Revision revision) {
    return covers.findExactCover(EMPTY_KEY, revision) != null
        || Collections.binarySearch(covers.legacyRevisions(), revision) >= 0;
  }

  /** The hash key of a marker was the id and a byte that UTF-8 never contains. */
  static boolean hasMarker(Covers covers, MarkerType type, byte[] id, Revision revision) {
    byte[] key = Arrays.copyOf(id, id.length + 1);
    key[id.length] =
        (byte)
            switch (type) {
              case STEM_BOUNDARY -> 0xFF;
              case ABANDONMENT -> 0xFE;
              case SUBTREE_INTENT -> 0xFD;
              case OMISSION -> 0xF8;
              case EMPTY_SUBTREE -> 0xF6;
              case DISCARDED_LEAF, LEAF_EXEMPTION ->
                  throw new IllegalArgumentException("no legacy format has the type " + type);
            };
    return covers.findExactCover(key, revision) != null;
  }

  static boolean hasPlainRevisionAbove(Covers covers, int generation) {
    List<Revision> revisions = covers.legacyRevisions();
    return !revisions.isEmpty() && revisions.getLast().generation() > generation;
  }

  /** See {@link Covers#hashLegacyRevisions}. */
  static Covers hashRevisions(Covers covers, byte[] id) {
    Kind kind = id.length == 0 ? Kind.LEGACY : Kind.ANCESTOR;
    List<ExactCover> hashed =
        covers.legacyRevisions().stream()
            .map(revision -> ExactCover.create(id, revision, ExactCover.UNKNOWN_EPOCH, kind))
            .toList();
    return new Covers(
            covers.watermark(),
            covers.pendingEpochCount(),
            covers.purgedGeneration(),
            covers.exactCovers(),
            List.of())
        .withExtensions(covers.markers(), covers.orderIds(), covers.timelines())
        .merge(upgradeCovers(Covers.createExact(hashed)));
  }

  /**
   * As {@link Timelines#isConflict}, if the life or the purges have no timeline of their own. A
   * purge that had found the life would have raised the purged generation. Formats 1 and 2 stored
   * none, and a local document always starts at generation 1.
   */
  static boolean isConflict(
      Document holder, Leaf leaf, Covers merged, boolean hasOnlyLegacyPurges) {
    int generation = merged.getHighestGeneration();
    return !holder.isLocal()
        && (generation > 0 || !hasOnlyLegacyPurges)
        && generation == holder.covers().getHighestGeneration()
        && generation < leaf.getOldestGeneration();
  }
}
