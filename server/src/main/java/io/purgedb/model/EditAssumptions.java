package io.purgedb.model;

/**
 * Names the state on which an edit was decided, so that an attempt that a bypassed copy runs much
 * later has no effect. The assumption is one number, and 0 in a first attempt:
 *
 * <ul>
 *   <li>For a create, the {@link Document#computeRemovalDigest removal digest}.
 *   <li>For a replicated write, a version of the document that lacked its revision.
 *   <li>For a purge of all revisions, the root epoch, which the edit itself then names.
 * </ul>
 *
 * <p>The other edits name their revisions, and need no assumption.
 */
public final class EditAssumptions {
  private EditAssumptions() {}

  /** Returns whether {@code edit} takes its epoch from a quorum. */
  public static boolean needsEpoch(Edit edit) {
    return edit instanceof Edit.PurgeAll purge
        && (purge.epoch() == Edit.PurgeAll.CURRENT_EPOCH || purge.orderId() != null);
  }

  /** Returns the assumption of {@code edit} in the quorum's state {@code document}. */
  public static long computeAssumption(Document document, Edit edit) {
    return switch (edit) {
      case Edit.Update _ -> document.computeRemovalDigest();
      case Edit.Replicate _ -> document.version();
      case Edit.PurgeAll _ -> document.covers().getRootEpoch();
      case Edit.Purge _ -> 0;
    };
  }

  /** Needs the history that {@link EditRules#needsFullHistory} states. */
  public static boolean isAssumptionValid(Document document, Edit edit, long assumption) {
    return switch (edit) {
      case Edit.Update update ->
          update.parent() != null || document.computeRemovalDigest() == assumption;
      case Edit.Replicate replicate ->
          document.stemVersion() <= assumption
              || !mayBeStemmed(document, replicate.path().getFirst());
      case Edit.PurgeAll purge ->
          !needsEpoch(purge)
              || purge.epoch() >= document.covers().getRootEpoch()
              || PurgeRules.isOrderApplied(document, purge);
      case Edit.Purge _ -> true;
    };
  }

  /** Returns whether the history of a leaf, or of a purged one, may have lost {@code revision}. */
  private static boolean mayBeStemmed(Document document, Revision revision) {
    return document.findDescendant(revision) == null
        && (document.leaves().stream().anyMatch(leaf -> leaf.mayDescendFrom(revision))
            || document.covers().exactCovers().stream()
                .anyMatch(cover -> cover.keyedHash().generation() > revision.generation()));
  }
}
