package io.purgedb.simulator.check;

import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.history.History;
import java.time.Duration;
import java.util.List;

/** Applies every checker to one run. */
public final class Checkers {
  private final SimulatedCluster cluster;
  private final List<Checker> checkers;
  private Duration samplePeriod = Duration.ofMillis(20);

  public Checkers(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    checkers =
        List.of(
            new SavedWriteIsSyncedTwice(cluster),
            new RefusedWriteIsNotStored(),
            new PurgedRevisionIsNotReturned(),
            new PurgedTreeIsNotReturned(),
            new AncestorOfPurgedLeafIsNotReturned(),
            new SupersededRevisionIsNotReturned(history),
            new SavedWriteIsRetained(),
            new VerdictUsesQuorumState(),
            new IndexCheckpointIsDurable(),
            new LiveCheckpointPinsRecords(),
            new OnePeerStaysLive(),
            new UnprovenCopyAwaitsBothPeers(cluster),
            new ShardRefusesAfterTwoLosses(cluster),
            new CopiesAndIndexesConverge(cluster, history),
            new PurgedBytesAreErased(cluster, history),
            new MovedCopyIsErased(cluster, history),
            new CoverageSampler(cluster));
    checkers.forEach(history::addListener);
    sampleCopies();
  }

  public void setSamplePeriod(Duration period) {
    samplePeriod = period;
  }

  /** Waits for convergence and erasure, and checks every copy. Faults must have stopped. */
  public void checkFinalState() {
    checkers.forEach(Checker::checkFinalState);
  }

  private void sampleCopies() {
    List<SimulatedCopy> copies = cluster.getCopies();
    checkers.forEach(checker -> checker.checkCopies(copies));
    cluster.scheduler.schedule(samplePeriod.toNanos(), this::sampleCopies);
  }
}
