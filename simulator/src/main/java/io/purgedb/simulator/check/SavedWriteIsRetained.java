package io.purgedb.simulator.check;

import io.purgedb.simulator.history.EditRequest.Outcome;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;
import io.purgedb.simulator.history.Observation.Scope;
import java.util.List;

/** I4, and I3 for omissions: a saved write disappears only through a purge that covers it. */
final class SavedWriteIsRetained implements Checker {
  @Override
  public void onObservation(Observation observation) {
    if (observation.scope() == Scope.SOME_LEAVES) {
      return;
    }
    for (KnownRevision revision : observation.document().getRevisions()) {
      if (revision.savedTime < observation.startTime()
          && revision.supersededTime >= observation.startTime()
          && !isReflected(revision, observation)
          && !observation.document().mayBePurged(revision)) {
        throw new InvariantViolation(
            "I4", observation, revision + " was saved at #" + revision.savedTime);
      }
    }
  }

  private static boolean isReflected(KnownRevision revision, Observation observation) {
    List<KnownRevision> leaves = observation.leaves();
    if (observation.scope() != Scope.LIVE_WINNER) {
      return leaves.stream().anyMatch(leaf -> leaf.descendsFrom(revision));
    }
    boolean isOutranked =
        !leaves.isEmpty() && leaves.getFirst().revision.compareTo(revision.revision) >= 0;
    return isOutranked || mayBeDeleted(revision);
  }

  private static boolean mayBeDeleted(KnownRevision revision) {
    return revision.request.outcome != Outcome.REFUSED
        && (revision.content.isDeleted()
            || revision.children.stream().anyMatch(SavedWriteIsRetained::mayBeDeleted));
  }
}
