package io.purgedb.simulator.check;

import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.EditRequest.Outcome;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;

/** I1: a 4xx response means that nothing was stored. */
final class RefusedWriteIsNotStored implements Checker {
  @Override
  public void onEditResponse(EditRequest request) {
    KnownRevision revision = request.revision;
    if (revision != null
        && revision.request == request
        && revision.savedTime < request.responseTime) {
      checkNotRefused(revision, "an earlier read");
    }
  }

  @Override
  public void onObservation(Observation observation) {
    observation.leaves().forEach(leaf -> checkNotRefused(leaf, observation));
  }

  private static void checkNotRefused(KnownRevision revision, Object context) {
    if (revision.request.outcome == Outcome.REFUSED) {
      throw new InvariantViolation("I1", context, "the write was refused: " + revision);
    }
  }
}
