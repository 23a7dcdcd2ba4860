package io.purgedb.simulator;

import io.purgedb.simulator.cluster.Coverage;
import io.purgedb.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** Runs a range of seeds in parallel, and sums their coverage. */
public final class SeedBatch {
  /** Every seed that is a multiple of this runs twice, and both runs must be identical. */
  private static final int DETERMINISM_CHECK_INTERVAL = 50;

  private final Coverage coverage = new Coverage();
  private final SortedMap<Long, Throwable> failures = new TreeMap<>();
  private final WorkloadKind workload;
  private final int maxFailureCount;
  private final BiConsumer<Long, Throwable> failureListener;
  private long passedCount;
  private Duration simulatedTime = Duration.ZERO;

  /** The batch stops early after {@code maxFailureCount} failures. */
  public SeedBatch(
      WorkloadKind workload, int maxFailureCount, BiConsumer<Long, Throwable> failureListener) {
    this.workload = workload;
    this.maxFailureCount = maxFailureCount;
    this.failureListener = failureListener;
  }

  public List<Coverage.Event> listMissingEvents() {
    return workload.getRequiredEvents().stream()
        .filter(event -> coverage.getCount(event) == 0)
        .toList();
  }

  public void runSeeds(long firstSeed, long seedCount, int threadCount) {
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int thread = 0; thread < threadCount; thread++) {
        executor.execute(
            () -> {
              for (long seed = nextSeed.getAndIncrement();
                  seed < firstSeed + seedCount && getFailures().size() < maxFailureCount;
                  seed = nextSeed.getAndIncrement()) {
                runSeed(seed);
              }
            });
      }
    }
  }

  public Coverage getCoverage() {
    return coverage;
  }

  public synchronized SortedMap<Long, Throwable> getFailures() {
    return new TreeMap<>(failures);
  }

  public synchronized long getPassedCount() {
    return passedCount;
  }

  public synchronized Duration getSimulatedTime() {
    return simulatedTime;
  }

  private void runSeed(long seed) {
    try {
      SimulatedCluster cluster = workload.runSeed(seed, null);
      if (seed % DETERMINISM_CHECK_INTERVAL == 0
          && workload.runSeed(seed, null).scheduler.getTraceHash()
              != cluster.scheduler.getTraceHash()) {
        throw new AssertionError("two runs of the seed differ");
      }
      recordSuccess(cluster);
    } catch (RuntimeException | Error failure) {
      recordFailure(seed, failure);
    }
  }

  private synchronized void recordSuccess(SimulatedCluster cluster) {
    passedCount++;
    coverage.add(cluster.coverage);
    simulatedTime = simulatedTime.plusNanos(cluster.scheduler.getNanos());
  }

  private synchronized void recordFailure(long seed, Throwable failure) {
    failures.put(seed, failure);
    failureListener.accept(seed, failure);
  }
}
