package io.purgedb.simulator.check;

import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.history.InvariantViolation;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.PurgeLog;
import io.purgedb.storage.ShardStore;
import java.util.IdentityHashMap;
import java.util.List;

/** I12: the purge log discards no record above a live checkpoint. */
final class LiveCheckpointPinsRecords implements Checker {
  private record Sample(long floor, List<PurgeCheckpoint> checkpoints) {}

  private final IdentityHashMap<ShardStore, Sample> samples = new IdentityHashMap<>();

  @Override
  public void checkCopies(List<SimulatedCopy> copies) {
    for (SimulatedCopy copy : copies) {
      PurgeLog log = copy.store().getPurgeLog();
      Sample previous = samples.put(copy.store(), new Sample(log.getFloor(), log.getCheckpoints()));
      // A copy that lost purge records to a damaged disk raises its floor and recovers.
      if (previous == null || log.getFloor() <= previous.floor() || !copy.isServing()) {
        continue;
      }
      for (PurgeCheckpoint before : previous.checkpoints()) {
        PurgeCheckpoint after = log.findCheckpoint(before.consumer());
        if (before.equals(after) && !before.isExpired() && before.sequence() < log.getFloor()) {
          throw new InvariantViolation(
              "I12",
              copy,
              "the floor rose from "
                  + previous.floor()
                  + " to "
                  + log.getFloor()
                  + ", past "
                  + after);
        }
      }
    }
  }
}
