package io.purgedb.system.scenario;

import io.purgedb.system.harness.TestCluster;
import java.time.Duration;
import java.util.function.IntPredicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Slows one of three nodes, and measures the requests through the other two. */
@Command(
    name = "slow-node",
    description =
        "Delays a node's messages or halves its CPU time, and checks the latency through the others.")
final class SlowNodeScenario extends LatencyScenario {
  enum Fault {
    /** Everything that the node sends to its peers arrives 100 ms later. */
    DELAY,
    /** The process is paused for 10 ms of every 20 ms. */
    HALF_CPU
  }

  private static final int SLOW_NODE_INDEX = 2;
  private static final Duration SEND_DELAY = Duration.ofMillis(100);

  /** The conditions apply from this time after the start of the fault. */
  private static final long DETECTION_MILLIS = 2_000;

  @Option(names = "--fault", description = "One of ${COMPLETION-CANDIDATES}.")
  private Fault fault = Fault.DELAY;

  @Option(names = "--healthy-seconds", description = "The measured time before the fault.")
  private int healthySeconds = 30;

  @Option(names = "--fault-seconds", description = "The duration of the fault.")
  private int faultSeconds = 60;

  SlowNodeScenario() {
    loadPercent = 50;
  }

  @Override
  boolean needsProxies() {
    return fault == Fault.DELAY;
  }

  @Override
  void runScenario(TestCluster cluster) {
    int faultSecond = warmupSeconds + healthySeconds;
    int endSecond = faultSecond + faultSeconds;
    BenchRun bench = startOpenLoop(cluster, "slow-node", "--warmup=0", "--duration=" + endSecond);
    bench.waitForSecond(faultSecond);
    long faultMillis = System.currentTimeMillis();
    printProgress("%s at %,d requests/s".formatted(fault, getRequestRate(cluster)));
    if (fault == Fault.DELAY) {
      cluster.getNetwork().setSendDelay(SLOW_NODE_INDEX, SEND_DELAY);
      bench.waitForSecond(endSecond);
      cluster.getNetwork().setSendDelay(SLOW_NODE_INDEX, Duration.ZERO);
    } else {
      cluster.getNode(SLOW_NODE_INDEX).halveCpuDuring(() -> bench.waitForSecond(endSecond));
    }

    IntPredicate isOther = index -> index != SLOW_NODE_INDEX;
    Timeline timeline = Timeline.parseRun(bench.waitForReport()).selectNodes(isOther);
    Timeline healthy = timeline.selectIndexes(warmupSeconds, faultSecond);
    Timeline slow = timeline.selectSeconds(faultMillis + DETECTION_MILLIS, Long.MAX_VALUE);
    printPhase("Healthy, other nodes", healthy);
    printPhase(
        "First 2 s, other nodes",
        timeline.selectSeconds(faultMillis, faultMillis + DETECTION_MILLIS));
    printPhase("Slow, other nodes", slow);
    printPhase("Slow, that node", slow.selectNodes(isOther.negate()));
    new ClusterAdmin(cluster).assertCopiesIdentical();
    checkReadLimit("Slow, other nodes", slow);
    checkSlowdown("Slow, other nodes", slow, healthy);
    assertConditions();
  }
}
