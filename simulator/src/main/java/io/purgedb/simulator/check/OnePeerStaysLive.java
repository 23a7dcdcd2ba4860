package io.purgedb.simulator.check;

import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.storage.PurgeCheckpoint;
import java.util.List;

/** I13: a copy never has both peers expired, and its eraser never expires. */
final class OnePeerStaysLive implements Checker {
  @Override
  public void checkCopies(List<SimulatedCopy> copies) {
    for (SimulatedCopy copy : copies) {
      int expiredPeerCount = 0;
      for (PurgeCheckpoint checkpoint : copy.store().getPurgeLog().getCheckpoints()) {
        if (checkpoint.isExpired()
            && (checkpoint.consumer().equals(PurgeCheckpoint.ERASER)
                || (checkpoint.consumer().startsWith(PurgeCheckpoint.PEER_PREFIX)
                    && ++expiredPeerCount == 2))) {
          throw new InvariantViolation(
              "I13", copy, copy.store().getPurgeLog().getCheckpoints().toString());
        }
      }
    }
  }
}
