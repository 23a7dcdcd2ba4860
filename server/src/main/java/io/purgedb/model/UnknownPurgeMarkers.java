package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Records whether a purged, unknown revision may have been stemmed, where the stem boundaries would
 * mislead. Without a marker, it counts as stemmed at its purge if a boundary lies above it.
 */
public final class UnknownPurgeMarkers {
  /** The highest level of a purge applies. The upper half of a marker's hash holds its code. */
  private enum Level {
    /** The boundary is that of a leaf which had left before the purge. */
    UNSTEMMED(1),
    /** A restore has loaded a stemmed history since the purge. */
    RESTORED(2),
    /** The purge, or a repetition of it, may have found a stemmed history. */
    STEMMED(3);

    private final long code;

    Level(long code) {
      this.code = code;
    }
  }

  private final Set<Revision> markerHashes;

  UnknownPurgeMarkers(Covers covers) {
    markerHashes =
        covers.exactCovers().stream()
            .filter(UnknownPurgeMarkers::isMarker)
            .map(ExactCover::keyedHash)
            .collect(Collectors.toSet());
  }

  static boolean isMarker(ExactCover cover) {
    long code = cover.keyedHash().hashHigh();
    return code >= Level.UNSTEMMED.code && code <= Level.STEMMED.code;
  }

  boolean mayHaveBeenStemmedAtPurge(ExactCover purge) {
    Level level = findLevel(purge);
    return level == null || level == Level.STEMMED;
  }

  boolean mayHaveBeenStemmedSincePurge(ExactCover purge, int boundaryGeneration) {
    Level level = findLevel(purge);
    return level == null
        ? purge.keyedHash().generation() < boundaryGeneration
        : level != Level.UNSTEMMED;
  }

  /**
   * Returns the markers that a registry entry needs in place of the leaves of {@code document}. A
   * boundary of 0.3.0 below a named revision looks like any cover.
   */
  public static Covers computeRegistryMarkers(Document document) {
    List<ExactCover> purges = listUnknownPurges(document.covers());
    if (purges.isEmpty() || document.stemVersion() == 0) {
      return Covers.NONE;
    }
    UnknownPurgeMarkers stored = new UnknownPurgeMarkers(document.covers());
    int boundaryGeneration = StemmedAncestors.findBoundaryGeneration(document.covers());
    int stemGeneration = StemmedAncestors.computeStemGeneration(document, document.covers());
    int epoch = findHighestCoverEpoch(document.covers());
    return Covers.createExact(
        purges.stream()
            .filter(purge -> purge.keyedHash().generation() >= boundaryGeneration)
            .filter(purge -> purge.keyedHash().generation() < stemGeneration)
            .filter(purge -> stored.findLevel(purge) == null)
            .map(purge -> createMarker(purge, Level.STEMMED, epoch))
            .toList());
  }

  /** Returns the markers for the first phase of a purge, which adds {@code added}. */
  static Covers computePurgeMarkers(Document document, Covers added) {
    List<ExactCover> purges = listUnknownPurges(added);
    if (purges.isEmpty() || document.leaves().isEmpty()) {
      return Covers.NONE;
    }
    UnknownPurgeMarkers stored = new UnknownPurgeMarkers(document.covers());
    int boundaryGeneration = StemmedAncestors.findBoundaryGeneration(document.covers());
    int historyStart = StemmedAncestors.findMaxHistoryStart(document);
    int epoch = findHighestCoverEpoch(document.covers());
    List<ExactCover> markers = new ArrayList<>();
    for (ExactCover purge : purges) {
      int generation = purge.keyedHash().generation();
      if (generation < historyStart) {
        if (stored.findLevel(purge) != null) {
          markers.add(createMarker(purge, Level.STEMMED, epoch));
        }
      } else if (generation < boundaryGeneration && !document.covers().hasExactCover(purge)) {
        markers.add(createMarker(purge, Level.UNSTEMMED, epoch));
      }
    }
    return Covers.createExact(markers);
  }

  /**
   * Returns the markers for the purges below the stemmed histories of {@code restored}.
   *
   * @param boundaries the stem boundaries that the restore adds
   */
  static Covers computeRestoreMarkers(Document restored, Covers boundaries) {
    UnknownPurgeMarkers stored = new UnknownPurgeMarkers(restored.covers());
    Covers covers = restored.covers().merge(boundaries);
    int previousGeneration = StemmedAncestors.findMaxKnownGeneration(restored.covers());
    int endGeneration = StemmedAncestors.computeStemGeneration(restored, covers);
    int epoch = findHighestCoverEpoch(covers);
    return Covers.createExact(
        listUnknownPurges(covers).stream()
            .filter(purge -> purge.keyedHash().generation() < endGeneration)
            .filter(
                purge ->
                    purge.keyedHash().generation() >= previousGeneration
                        || stored.findLevel(purge) == Level.UNSTEMMED)
            .map(purge -> createMarker(purge, Level.RESTORED, epoch))
            .toList());
  }

  /** Returns the covers of the unknown revisions that purges named. */
  static List<ExactCover> listUnknownPurges(Covers covers) {
    return covers.exactCovers().stream()
        .filter(cover -> !cover.hasKnownEpoch() && cover.includesKind(Kind.NAMED))
        .toList();
  }

  private @Nullable Level findLevel(ExactCover purge) {
    Level highest = null;
    for (Level level : Level.values()) {
      if (markerHashes.contains(computeHash(purge, level))) {
        highest = level;
      }
    }
    return highest;
  }

  /** A marker takes this epoch, so that it is not the highest cover of any epoch. */
  private static int findHighestCoverEpoch(Covers covers) {
    return covers.exactCovers().reversed().stream()
        .filter(ExactCover::hasKnownEpoch)
        .mapToInt(ExactCover::epoch)
        .findFirst()
        .orElse(0);
  }

  private static ExactCover createMarker(ExactCover purge, Level level, int epoch) {
    return new ExactCover(computeHash(purge, level), epoch, Kind.ANCESTOR);
  }

  private static Revision computeHash(ExactCover purge, Level level) {
    return new Revision(purge.keyedHash().generation(), level.code, purge.keyedHash().hashLow());
  }
}
