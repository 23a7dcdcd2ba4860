package io.purgedb.system.check;

import io.purgedb.system.history.DocumentHistory;
import io.purgedb.system.history.Edit;
import io.purgedb.system.history.Exchange.Outcome;
import io.purgedb.system.history.Observation;
import io.purgedb.system.history.Purge;
import io.purgedb.system.history.Revision;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** After a purge is saved, its revisions are neither returned nor edited. */
final class PurgeChecks {
  private PurgeChecks() {}

  static void checkObservations(DocumentHistory document, Consumer<String> violations) {
    for (Purge purge : document.getPurges()) {
      Set<Revision> covered = findCoveredRevisions(document, purge);
      for (Observation observation : document.getObservations()) {
        if (!purge.isSavedBefore(observation.exchange())) {
          continue;
        }
        // A saved write that is run again after the purge has the same body and a new revision.
        Edit edit = document.findEdit(observation.writeId());
        boolean hasPurgedBody =
            edit != null
                && edit.exchange().precedes(purge.exchange())
                && covered.contains(edit.revision());
        if (hasPurgedBody || observation.leaves().stream().anyMatch(covered::contains)) {
          violations.accept(observation + " follows " + purge.exchange());
        }
      }
    }
  }

  static void checkEdits(DocumentHistory document, Consumer<String> violations) {
    Set<String> observedWriteIds =
        document.getObservations().stream()
            .flatMap(observation -> Stream.ofNullable(observation.writeId()))
            .collect(Collectors.toSet());
    for (Purge purge : document.getPurges()) {
      Set<Revision> covered = findCoveredRevisions(document, purge);
      for (Edit edit : document.getEdits()) {
        // A replicated revision may attach to a covered ancestor that a remaining leaf shares.
        boolean mustBeRefused =
            purge.isSavedBefore(edit.exchange())
                && covered.contains(edit.parent())
                && (purge.isWildcard() || !edit.isReplicated());
        if (mustBeRefused
            && (edit.outcome() == Outcome.SAVED || observedWriteIds.contains(edit.writeId()))) {
          violations.accept(
              "the edit of %s in %s was stored after %s"
                  .formatted(edit.parent(), edit.exchange(), purge.exchange()));
        }
      }
    }
  }

  /** Returns the revisions that the purge certainly covers if it is saved. */
  private static Set<Revision> findCoveredRevisions(DocumentHistory document, Purge purge) {
    Set<Revision> tips = new HashSet<>(purge.named());
    tips.addAll(purge.removed());
    if (purge.isWildcard()) {
      document.getObservations().stream()
          .filter(observation -> observation.exchange().precedes(purge.exchange()))
          .forEach(observation -> tips.addAll(observation.leaves()));
    }
    Set<Revision> covered = new HashSet<>();
    tips.forEach(tip -> document.streamLineage(tip).forEach(covered::add));
    if (purge.isWildcard()) {
      // It also covers the edits of these revisions that were in flight or on a cut-off copy.
      document.getObservations().stream()
          .flatMap(observation -> observation.leaves().stream())
          .distinct()
          .filter(leaf -> document.streamLineage(leaf).anyMatch(covered::contains))
          .toList()
          .forEach(covered::add);
    }
    return covered;
  }
}
