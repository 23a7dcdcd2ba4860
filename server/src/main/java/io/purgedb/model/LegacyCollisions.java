package io.purgedb.model;

import java.util.ArrayList;
import java.util.List;

/**
 * Turns a purge and a creation from before release 0.5.0 into a conflict of a restore. All clusters
 * share the legacy timeline, so nothing shows whether the creation in a backup knew the purge in
 * another source. That purge therefore counts once more, on a timeline of its own.
 */
public final class LegacyCollisions {
  private static final long PURGE_TIMELINE = -1;
  private static final long CREATION_TIMELINE = -2;

  private static final long KNOWN_CREATION_TIMELINE = -3;

  private LegacyCollisions() {}

  /**
   * Returns the registry {@code entry} of a replaced or deleted database, which records if that
   * database had created its id again. The purge in one of its earlier backups is then no
   * collision.
   */
  public static Document recordCreation(Document entry) {
    Covers covers = entry.covers();
    int epoch = covers.getRootEpoch();
    return entry.leaves().isEmpty()
            && entry.version() <= entry.stemVersion()
            && epoch > 0
            && covers.timelines().getEpochCount(Timelines.LEGACY) == epoch
        ? entry.applyCovers(
            covers.addTimelines(new ForeignTimelines(List.of(), List.of(createKnownLife(epoch)))))
        : entry;
  }

  private static ForeignTimelines.Entry createKnownLife(int epoch) {
    return new ForeignTimelines.Entry(KNOWN_CREATION_TIMELINE, epoch);
  }

  /** Returns whether {@code backup} has a tree that an earlier release created after a purge. */
  public static boolean isRecreated(Document backup) {
    return !backup.isLocal()
        && !HiddenIds.isHidden(backup.id())
        && backup.leaves().stream().anyMatch(leaf -> isLegacy(leaf) && leaf.epoch() > 0);
  }

  /**
   * Returns {@code stored}, with a further ended epoch if a source holds the id of {@code backup}
   * as purged, and not as created again. Only the registry entry of a state without leaves has a
   * version above its stem version.
   *
   * @param stored the merged registry entries of all sources
   * @param backup a state that {@link #isRecreated}
   */
  public static Document separatePurge(Document stored, Document backup) {
    Covers covers = stored.covers();
    int epoch = covers.getRootEpoch();
    return stored.leaves().isEmpty()
            && stored.version() > stored.stemVersion()
            && !covers.timelines().removedLives().contains(createKnownLife(epoch))
            && covers.timelines().getEpochCount(Timelines.LEGACY) == epoch
            && backup.leaves().stream().anyMatch(leaf -> isLegacy(leaf) && leaf.epoch() == epoch)
        ? stored.applyCovers(
            Covers.createClosed(epoch, 0)
                .addTimelines(covers.timelines())
                .addTimelines(ForeignTimelines.createVector(PURGE_TIMELINE, 1)))
        : stored;
  }

  /**
   * Returns {@code backup} with the leaves that only {@link #separatePurge} has covered in {@code
   * stored} on another timeline. They are then a conflict whatever generation that purge had.
   */
  public static Document separateCreation(Document stored, Document backup) {
    Covers covers = stored.covers();
    int epoch = covers.timelines().getEpochCount(Timelines.LEGACY);
    if (covers.timelines().getEpochCount(PURGE_TIMELINE) == 0
        || covers.getRootEpoch() > epoch + 1) {
      return backup;
    }
    List<Leaf> leaves = new ArrayList<>(backup.leaves());
    leaves.replaceAll(
        leaf ->
            isLegacy(leaf) && leaf.epoch() == epoch
                ? leaf.withLineage(leaf.lineage().withTimeline(CREATION_TIMELINE))
                : leaf);
    return backup.withLeaves(leaves);
  }

  private static boolean isLegacy(Leaf leaf) {
    return leaf.lineage().timeline() == Timelines.LEGACY;
  }
}
