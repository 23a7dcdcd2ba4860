package io.purgedb.model;

import java.util.List;

/** What the purges of a document mean for a leaf that a device holds. */
public enum ExternalLeafStatus {
  /** The leaf is stored, or no purge forbids its replication. */
  VALID,
  /** Its replication is refused, but only because its history cannot exclude a purged ancestor. */
  REFUSED,
  /**
   * It is a purged revision, an ancestor or an edit of one, or precedes a purge of its whole id.
   */
  PURGED;

  /** {@code path} is the leaf and its ancestors, newest first. Needs full history. */
  public static ExternalLeafStatus classifyLeaf(
      Document document, byte[] id, List<Revision> path, int revsLimit) {
    Content content = new Content(false, Content.TOMBSTONE.body(), Content.TOMBSTONE.attachments());
    Verdict verdict =
        EditRules.evaluate(document, new Edit.Replicate(id, path, content), revsLimit);
    if (!(verdict instanceof Verdict.Refused refused) || refused.error().getStatus() != 403) {
      return VALID;
    }
    return isProvablyPurged(document, id, path) ? PURGED : REFUSED;
  }

  private static boolean isProvablyPurged(Document document, byte[] id, List<Revision> path) {
    Covers covers = document.covers();
    for (Revision revision : path) {
      if (EditRules.isPurgedByName(covers, id, revision)) {
        return true;
      }
      if (document.findDescendant(revision) != null) {
        return false;
      }
      // A covered ancestor may also belong to a remaining leaf, from whose history it was stemmed.
      if (covers.removesRevision(id, revision)
          && (document.stemVersion() == 0 || revision.equals(path.getFirst()))) {
        return true;
      }
    }
    // A tree that was created after a purge of the whole id starts above its highest generation.
    return covers.getRootEpoch() != 0
        && ((document.leaves().isEmpty() && covers.getHighestGeneration() == 0)
            || path.getLast().generation() <= covers.getHighestGeneration());
  }
}
