package io.purgedb.model;

import java.util.List;

/** What the purges of a document mean for a leaf that a device holds. */
public enum ExternalLeafStatus {
  /** The leaf is stored, or no purge forbids its replication. */
  VALID,
  /** Its replication is refused, but the covers do not prove that a purge included it. */
  REFUSED,
  /**
   * It is a purged revision, an ancestor or an edit of one, or precedes a purge of its whole id.
   */
  PURGED;

  /** Returns the status of the first revision of the path of {@code leaf}. Needs full history. */
  public static ExternalLeafStatus classifyLeaf(
      Document document, Edit.Replicate leaf, int revsLimit) {
    // A named revision stays in the history of the descendants that its purge spared.
    if (EditRules.isPurgedByName(document.covers(), leaf.id(), leaf.path().getFirst())) {
      return PURGED;
    }
    Verdict verdict = EditRules.evaluate(document, leaf, revsLimit);
    if (!(verdict instanceof Verdict.Refused refused) || refused.error().getStatus() != 403) {
      return VALID;
    }
    return isProvablyPurged(document, leaf.id(), leaf.path()) ? PURGED : REFUSED;
  }

  /** Returns whether {@code document} has no leaf, although no purge removed its last one. */
  public static boolean isLost(Document document) {
    return document.leaves().isEmpty() && document.covers().getRootEpoch() == 0;
  }

  /** Returns a text that changes with each purge of {@code document}, and is empty before. */
  public static String formatPurgeState(Document document) {
    Covers covers = document.covers();
    return DiscardedHistory.hasPurges(covers)
        ? covers.getRootEpoch() + "-" + covers.exactCovers().size()
        : "";
  }

  private static boolean isProvablyPurged(Document document, byte[] id, List<Revision> path) {
    Covers covers = document.covers();
    // A covered ancestor proves nothing about its other descendants, which a restore may have lost.
    if (covers.removesRevision(id, path.getFirst())
        && document.findDescendant(path.getFirst()) == null
        && !isLost(document)) {
      return true;
    }
    for (Revision revision : path) {
      if (EditRules.isPurgedByName(covers, id, revision)) {
        return true;
      }
      if (document.findDescendant(revision) != null) {
        return false;
      }
    }
    return precedesWholePurge(document, path.getLast());
  }

  /** {@code oldest} is the end of a history that shares no revision with {@code document}. */
  private static boolean precedesWholePurge(Document document, Revision oldest) {
    Covers covers = document.covers();
    if (covers.getRootEpoch() == 0) {
      return false;
    }
    // A tree that was created after a purge of the whole id starts above its highest generation.
    if (covers.purgedGeneration() > 0
        || covers.timelines().getEpochCount(Timelines.LEGACY) < covers.getRootEpoch()) {
      return oldest.generation() < covers.getRootGeneration();
    }
    // Formats 1 and 2 may not record that generation, so only complete histories tell trees apart.
    int highestGeneration = covers.getHighestGeneration();
    return (document.leaves().isEmpty() && highestGeneration == 0)
        || (oldest.generation() <= Math.max(1, highestGeneration)
            && document.leaves().stream()
                .allMatch(leaf -> leaf.getOldestGeneration() <= covers.getRootGeneration()));
  }
}
