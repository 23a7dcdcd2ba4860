package io.purgedb.simulator.check;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.simulator.cluster.Coverage;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.history.InvariantViolation;
import java.util.List;

/**
 * I19: no copy serves from a wrong directory while another copy of its shard is on one too. A copy
 * whose disk lost nothing never reports a loss, or a single fault could stop its shard.
 */
final class ShardRefusesAfterTwoLosses implements Checker {
  private final SimulatedCluster cluster;

  ShardRefusesAfterTwoLosses(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void checkCopies(List<SimulatedCopy> copies) {
    DatabaseInfo database = cluster.getDatabase();
    for (SimulatedCopy copy : copies) {
      if (database == null || copy.getShard().databaseId() != database.id()) {
        continue;
      }
      int shardIndex = copy.getShard().index();
      if (copy.isServing()
          && copy.node().hasUnmountedDirectory()
          && database.placement().get(shardIndex).stream()
                  .filter(id -> cluster.nodes.get(id).hasUnmountedDirectory())
                  .count()
              > 1) {
        throw new InvariantViolation("I19", copy, "it serves although two copies lost saved state");
      }
      // The target of a move inherits the loss of its predecessor.
      if (copy.status().hasLostState()
          && !copy.node().mayHaveLostData()
          && database.generations().get(shardIndex) == 0) {
        throw new InvariantViolation("I19", copy, "it reports a loss although its disk is intact");
      }
      // The next loss of one disk would count as the second.
      if (copy.isServing() && copy.status().hasLostState()) {
        throw new InvariantViolation("I19", copy, "it still reports a loss after its recovery");
      }
      if (copy.status().hasUnacceptedLoss()) {
        cluster.coverage.record(Coverage.Event.REFUSAL_AFTER_LOSS);
      }
    }
  }
}
