package io.purgedb.model;

import io.purgedb.model.ExactCover.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The merge of a backup's state with a registry entry. The entry's stem version stands for the
 * ancestors that its covers cannot name, so it must not drop a leaf that is none of those.
 *
 * @param isAmbiguous whether {@code state} lacks a leaf that may or may not be an ancestor of a
 *     purged revision
 */
public record RestoreMerge(Document state, boolean isAmbiguous) {
  /** The error of a request that would drop an ambiguous leaf. */
  public static final String AMBIGUITY_ERROR = "ambiguous_ancestry";

  /**
   * Commutative. Needs full history.
   *
   * @param liveRevisions leaves of the replaced database, which no purged revision has superseded
   */
  public static RestoreMerge mergeStates(
      Document first, Document second, List<Revision> liveRevisions) {
    if (first.leaves().isEmpty() == second.leaves().isEmpty()) {
      return new RestoreMerge(first.merge(second), false);
    }
    Document backup = first.leaves().isEmpty() ? second : first;
    Document entry = raiseStemVersion(first.leaves().isEmpty() ? first : second, backup);
    RestoreMerge exempted = exemptSparedLeaves(backup, entry);
    Document merged = exempted.state().merge(entry);
    long version = merged.version() + 1;
    List<Leaf> leaves = new ArrayList<>(merged.leaves());
    boolean isAmbiguous = exempted.isAmbiguous();
    for (Leaf leaf : backup.leaves()) {
      if (merged.findLeaf(leaf.revision()) != null || merged.covers().covers(backup.id(), leaf)) {
        continue;
      }
      if (!liveRevisions.contains(leaf.revision())
          && (mayPrecedePurge(leaf, listAddedCovers(backup.covers(), merged.covers(), leaf.epoch()))
              || (!backup.isLocal()
                  && mayPrecedeStemmedPurge(leaf, backup.covers(), merged.covers())))) {
        // A local document has one branch.
        isAmbiguous = !backup.isLocal();
      } else {
        leaves.add(leaf.withVersion(version));
      }
    }
    if (leaves.isEmpty()) {
      // The backup's version would make a repeated purge close the epoch of a later backup's leaf.
      long entryVersion = Math.max(entry.version(), merged.stemVersion());
      return new RestoreMerge(
          Document.create(
              merged.key(),
              backup.id(),
              leaves,
              merged.covers(),
              entryVersion,
              merged.stemVersion()),
          isAmbiguous);
    }
    Document restored =
        leaves.size() == merged.leaves().size()
            ? merged
            : Document.create(
                merged.key(), backup.id(), leaves, merged.covers(), version, merged.stemVersion());
    return new RestoreMerge(addStemBoundaries(restored, backup.covers()), isAmbiguous);
  }

  /**
   * The restore of an older backup lowers the versions, so a leaf of {@code backup} may have been
   * stemmed although it exceeds the stem version. Returns {@code entry} with a stem version that
   * includes each leaf for which the covers show that possibility.
   */
  private static Document raiseStemVersion(Document entry, Document backup) {
    if (entry.stemVersion() == 0 || backup.isLocal()) {
      return entry;
    }
    Covers covers = backup.covers().merge(entry.covers());
    // A gap below a covered revision of the backup belongs to the history of that revision.
    int coveredGeneration =
        backup.leaves().stream()
            .flatMap(leaf -> leaf.getPath(leaf.getAncestorCount() + 1).stream())
            .filter(revision -> covers.coversExactly(backup.id(), revision))
            .mapToInt(Revision::generation)
            .max()
            .orElse(0);
    int boundaryGeneration = StemmedAncestors.findBoundaryGeneration(covers);
    boolean hasBoundaryAboveLeaves =
        backup.leaves().stream()
            .allMatch(leaf -> leaf.revision().generation() < boundaryGeneration);
    long stemVersion = entry.stemVersion();
    for (Leaf leaf : backup.leaves()) {
      if (leaf.version() <= stemVersion || covers.covers(backup.id(), leaf)) {
        continue;
      }
      int generation = Math.max(leaf.revision().generation(), coveredGeneration);
      List<Revision> purges = StemmedAncestors.listPurgesAboveGap(covers, generation, _ -> false);
      if (listAddedCovers(backup.covers(), covers, leaf.epoch()).stream()
              .anyMatch(cover -> purges.contains(cover.keyedHash()))
          || (hasBoundaryAboveLeaves && mayPrecedeStemmedPurge(leaf, backup.covers(), covers))) {
        stemVersion = leaf.version();
      }
    }
    return stemVersion == entry.stemVersion()
        ? entry
        : new Document(
            entry.key(),
            entry.id(),
            entry.leaves(),
            entry.covers(),
            Math.max(entry.version(), stemVersion),
            stemVersion);
  }

  /**
   * Adds the stem boundaries that the purges of unknown revisions since {@code backupCovers} would
   * have stored if the database had held the leaves of {@code restored}.
   */
  private static Document addStemBoundaries(Document restored, Covers backupCovers) {
    if (restored.stemVersion() == 0 || restored.isLocal()) {
      return restored;
    }
    int boundaryGeneration = StemmedAncestors.findBoundaryGeneration(restored.covers());
    List<ExactCover> purges =
        listUnknownPurges(backupCovers, restored.covers())
            .filter(cover -> cover.keyedHash().generation() >= boundaryGeneration)
            .toList();
    Covers boundaries = PurgeRules.computeStemBoundaries(restored, purges);
    Covers added =
        boundaries.merge(UnknownPurgeMarkers.computeRestoreMarkers(restored, boundaries));
    return added.isEmpty() ? restored : restored.applyCovers(added);
  }

  /** Returns the covers of the unknown revisions that purges since {@code previous} named. */
  private static Stream<ExactCover> listUnknownPurges(Covers previous, Covers current) {
    return UnknownPurgeMarkers.listUnknownPurges(current).stream()
        .filter(cover -> !previous.hasExactCover(cover));
  }

  /**
   * A purge of a stemmed revision covers its subtree, and spares the current leaf by a stem
   * boundary that may be above the leaf of {@code backup}. Returns {@code backup} with a boundary
   * for that leaf.
   */
  private static RestoreMerge exemptSparedLeaves(Document backup, Document entry) {
    if (entry.covers().getExactCount() == 0 || backup.isLocal()) {
      return new RestoreMerge(backup, false);
    }
    byte[] id = backup.id();
    Covers covers = backup.covers().merge(entry.covers());
    Set<Revision> earlierHashes = collectHashes(backup.covers());
    Covers withoutSubtrees = narrowSubtrees(covers, _ -> true);
    // Only a revision that was stored, and not yet purged in the backup, may have been a leaf.
    Covers withLeafSubtrees =
        narrowSubtrees(
            covers, cover -> !cover.hasKnownEpoch() || earlierHashes.contains(cover.keyedHash()));
    // A purge that the backup holds has spared its leaves, whatever a repetition covered since.
    // So has one with an empty-subtree marker.
    Set<Revision> namedHashes =
        backup.covers().exactCovers().stream()
            .filter(cover -> cover.includesKind(Kind.NAMED) && !cover.isProvisional())
            .map(ExactCover::keyedHash)
            .collect(Collectors.toSet());
    Covers withNewSubtrees =
        narrowSubtrees(
            covers,
            cover ->
                namedHashes.contains(cover.keyedHash())
                    || PurgeRules.hasEmptySubtreeMarker(covers, id, cover));
    List<ExactCover> boundaries = new ArrayList<>();
    boolean isAmbiguous = false;
    for (Leaf leaf : backup.leaves()) {
      if (!covers.covers(id, leaf) || withoutSubtrees.covers(id, leaf)) {
        continue;
      }
      if (withNewSubtrees.covers(id, leaf)) {
        List<ExactCover> added = listAddedCovers(backup.covers(), covers, leaf.epoch());
        if (entry.stemVersion() == 0
            || added.stream()
                .noneMatch(
                    cover -> cover.keyedHash().generation() > leaf.revision().generation())) {
          continue;
        }
        if (withLeafSubtrees.covers(id, leaf) || mayPrecedePurge(leaf, added)) {
          isAmbiguous = true;
          continue;
        }
      }
      boundaries.add(
          ExactCover.create(
              ExactCover.toBoundaryKey(id), leaf.revision(), leaf.epoch(), Kind.ANCESTOR));
    }
    return new RestoreMerge(
        boundaries.isEmpty() ? backup : backup.applyCovers(Covers.createExact(boundaries)),
        isAmbiguous);
  }

  /**
   * Returns {@code covers}, in which each subtree cover that {@code isSelected} has only its root.
   */
  private static Covers narrowSubtrees(Covers covers, Predicate<ExactCover> isSelected) {
    return new Covers(covers.watermark(), covers.legacyRevisions())
        .withOrderIds(covers.orderIds())
        .merge(
            Covers.createExact(
                covers.exactCovers().stream()
                    .map(
                        cover ->
                            cover.kind() == Kind.SUBTREE && isSelected.test(cover)
                                ? cover.withKind(Kind.ANCESTOR)
                                : cover)
                    .toList()));
  }

  /**
   * Returns whether {@code stored} closes the epoch of a re-created leaf of {@code backup},
   * although no purge has seen a revision of its tree, which would have raised the purged
   * generation.
   */
  public static boolean closesUnseenTree(Covers stored, Document backup) {
    int generation = stored.getHighestGeneration();
    return generation <= backup.covers().getHighestGeneration()
        && backup.leaves().stream()
            .anyMatch(
                leaf ->
                    leaf.epoch() > 0
                        && leaf.getPosition() <= stored.watermark()
                        && generation < leaf.revision().generation() - leaf.getAncestorCount());
  }

  /** Returns a registry entry that covers the leaves of {@code state} and their descendants. */
  public static Document createSubtreeEntry(Document state) {
    List<ExactCover> covers =
        state.leaves().stream()
            .map(leaf -> ExactCover.create(state.id(), leaf.revision(), leaf.epoch(), Kind.SUBTREE))
            .toList();
    return new Document(state.key(), new byte[0], List.of(), createTreeCovers(state, covers), 0, 0);
  }

  /**
   * Returns {@code state} without leaves, and with covers of their ancestors and of each leaf that
   * {@code isPurged}. Any other leaf gets an <em>omission marker</em>, which refuses it from a
   * replicator but not from another backup. Descendants stay uncovered, because a later backup may
   * hold one that does not match.
   */
  public static Document suppressLeaves(Document state, Predicate<Leaf> isPurged) {
    List<ExactCover> covers = new ArrayList<>();
    AncestorCollector ancestors = new AncestorCollector(state.id(), state.covers(), covers);
    for (Leaf leaf : state.leaves()) {
      if (isPurged.test(leaf)) {
        ancestors.addPath(leaf, 0);
      } else {
        ancestors.addPath(leaf, 1);
        covers.add(
            ExactCover.create(
                ExactCover.toOmissionKey(state.id()),
                leaf.revision(),
                leaf.epoch(),
                Kind.ANCESTOR));
      }
    }
    return state.applyCovers(createTreeCovers(state, covers)).withLeaves(new ArrayList<>());
  }

  /** Also makes a new root start above the leaves of {@code state}, so that it wins on a device. */
  private static Covers createTreeCovers(Document state, List<ExactCover> covers) {
    int generation =
        state.leaves().stream().mapToInt(leaf -> leaf.revision().generation()).max().orElse(0);
    return new Covers(
        0, 0, generation, Covers.createExact(covers).exactCovers(), List.of(), List.of());
  }

  static boolean hasOmissionMarker(Covers covers, byte[] id, Revision revision) {
    return covers.getExactCount() > 0
        && covers.findExactCover(ExactCover.toOmissionKey(id), revision) != null;
  }

  private static Set<Revision> collectHashes(Covers covers) {
    return covers.exactCovers().stream()
        .filter(cover -> !cover.isProvisional())
        .map(ExactCover::keyedHash)
        .collect(Collectors.toSet());
  }

  /** Omits the purges of unknown revisions, which cover no ancestor. */
  private static List<ExactCover> listAddedCovers(Covers previous, Covers current, int epoch) {
    Set<Revision> previousHashes = collectHashes(previous);
    return current.exactCovers().stream()
        .filter(cover -> !previousHashes.contains(cover.keyedHash()))
        .filter(cover -> !UnknownPurgeMarkers.isMarker(cover))
        .filter(
            cover ->
                cover.hasKnownEpoch() ? cover.epoch() == epoch : !cover.includesKind(Kind.NAMED))
        .toList();
  }

  /**
   * Returns whether a purge since {@code previous} named an unknown revision above {@code leaf}
   * that may have been stemmed. Such a purge stores a stem boundary above that revision.
   */
  private static boolean mayPrecedeStemmedPurge(Leaf leaf, Covers previous, Covers current) {
    int maxGeneration =
        current.exactCovers().stream()
            .filter(cover -> cover.epoch() == leaf.epoch())
            .mapToInt(cover -> cover.keyedHash().generation())
            .max()
            .orElse(0);
    return listUnknownPurges(previous, current)
        .filter(new UnknownPurgeMarkers(current)::mayHaveBeenStemmedAtPurge)
        .mapToInt(cover -> cover.keyedHash().generation())
        .anyMatch(
            generation -> generation > leaf.revision().generation() && generation < maxGeneration);
  }

  /**
   * Covers have no parent links, so only the path of a single purged revision can be followed to
   * the generation of {@code leaf}. Any cover of format 1 or 2 may be that of a purged leaf.
   */
  private static boolean mayPrecedePurge(Leaf leaf, List<ExactCover> added) {
    int generation = leaf.revision().generation();
    List<ExactCover> named =
        added.stream()
            .filter(cover -> cover.includesKind(Kind.NAMED) || !cover.hasKnownEpoch())
            .toList();
    Set<Integer> coveredGenerations =
        added.stream().map(cover -> cover.keyedHash().generation()).collect(Collectors.toSet());
    return named.stream().anyMatch(cover -> cover.keyedHash().generation() > generation)
        && (named.size() > 1
            || !IntStream.range(generation, named.getFirst().keyedHash().generation())
                .allMatch(coveredGenerations::contains));
  }
}
