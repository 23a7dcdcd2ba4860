package io.purgedb.simulator.check;

import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;

/** I8: the purge of a leaf does not expose its ancestors. */
final class AncestorOfPurgedLeafIsNotReturned implements Checker {
  @Override
  public void onObservation(Observation observation) {
    for (KnownRevision leaf : observation.getReturnedLeaves()) {
      if (leaf.descendantPurgedTime < observation.startTime()) {
        throw new InvariantViolation(
            "I8",
            observation,
            "a descendant of " + leaf + " was purged at #" + leaf.descendantPurgedTime);
      }
    }
  }
}
