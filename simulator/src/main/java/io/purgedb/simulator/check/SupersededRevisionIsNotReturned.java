package io.purgedb.simulator.check;

import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;

/** I3 and I9: a revision is not a leaf once a descendant is saved, even after stemming. */
final class SupersededRevisionIsNotReturned implements Checker {
  @Override
  public void onObservation(Observation observation) {
    for (KnownRevision leaf : observation.getReturnedLeaves()) {
      if (leaf.supersededTime < observation.startTime()
          && observation.document().isPermanentlySuperseded(leaf, observation.startTime())) {
        boolean isConflict =
            observation.leaves().stream()
                .anyMatch(other -> other != leaf && other.descendsFrom(leaf));
        throw new InvariantViolation(
            isConflict ? "I9" : "I3",
            observation,
            leaf + " was superseded at #" + leaf.supersededTime);
      }
    }
  }
}
