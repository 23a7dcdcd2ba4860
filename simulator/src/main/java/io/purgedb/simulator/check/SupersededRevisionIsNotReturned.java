package io.purgedb.simulator.check;

import io.purgedb.simulator.history.History;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;
import java.util.HashMap;
import java.util.Map;

/**
 * I3 and I9: a revision is not a leaf once a descendant is saved, even after stemming. The
 * exception is a purge of an unsaved descendant, which knows no ancestor to remove with it.
 */
final class SupersededRevisionIsNotReturned implements Checker {
  private final History history;

  /** When the return of an ancestor proved that a purge had removed the revision. */
  private final Map<KnownRevision, Long> removalTimes = new HashMap<>();

  SupersededRevisionIsNotReturned(History history) {
    this.history = history;
  }

  @Override
  public void onObservation(Observation observation) {
    for (KnownRevision leaf : observation.getReturnedLeaves()) {
      long removalTime = removalTimes.getOrDefault(leaf, History.NEVER);
      if (removalTime < observation.startTime()) {
        throw new InvariantViolation("I3", observation, leaf + " was removed at #" + removalTime);
      }
      if (leaf.supersededTime < observation.startTime()) {
        checkDescendantsMayBePurged(observation, leaf);
      }
    }
  }

  private void checkDescendantsMayBePurged(Observation observation, KnownRevision leaf) {
    String message = leaf + " was superseded at #" + leaf.supersededTime;
    if (observation.leaves().stream()
        .anyMatch(other -> other != leaf && other.descendsFrom(leaf))) {
      throw new InvariantViolation("I9", observation, message);
    }
    for (KnownRevision other : observation.document().getRevisions()) {
      if (other != leaf && other.descendsFrom(leaf) && other.savedTime < observation.startTime()) {
        if (!observation.document().mayBePurgedAsUnsaved(other, leaf)) {
          throw new InvariantViolation("I3", observation, message);
        }
        removalTimes.putIfAbsent(other, history.getTime());
      }
    }
  }
}
