package io.purgedb.simulator.check;

import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;

/** I2 and I5: no request that starts after a purge is saved returns a purged revision. */
final class PurgedRevisionIsNotReturned implements Checker {
  @Override
  public void onObservation(Observation observation) {
    for (KnownRevision leaf : observation.getReturnedLeaves()) {
      if (leaf.purgedTime < observation.startTime()) {
        throw new InvariantViolation(
            "I2", observation, leaf + " was purged at #" + leaf.purgedTime);
      }
    }
  }
}
