package io.purgedb.simulator.check;

import io.purgedb.index.feed.IndexStatus;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.storage.PurgeCheckpoint;
import java.util.List;

/** I11: an index's checkpoint never exceeds what the index has applied, even after a crash. */
final class IndexCheckpointIsDurable implements Checker {
  @Override
  public void checkCopies(List<SimulatedCopy> copies) {
    for (SimulatedCopy copy : copies) {
      for (PurgeCheckpoint checkpoint : copy.store().getPurgeLog().getCheckpoints()) {
        IndexStatus status = copy.findIndexStatus(checkpoint.consumer());
        if (status != null
            && status.state() == IndexStatus.State.READY
            && checkpoint.sequence() > status.purgeSequence()) {
          throw new InvariantViolation("I11", copy, checkpoint + " is ahead of " + status);
        }
      }
    }
  }
}
