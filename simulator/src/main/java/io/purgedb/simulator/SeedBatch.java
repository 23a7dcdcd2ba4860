package io.purgedb.simulator;

import io.purgedb.simulator.cluster.Coverage;
import java.time.Duration;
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
  private final int maxFailureCount;
  private final BiConsumer<Long, Throwable> failureListener;
  private long passedCount;
  private Duration simulatedTime = Duration.ZERO;

  /** The batch stops early after {@code maxFailureCount} failures. */
  public SeedBatch(int maxFailureCount, BiConsumer<Long, Throwable> failureListener) {
    this.maxFailureCount = maxFailureCount;
    this.failureListener = failureListener;
  }

  public static String formatReplayCommand(long seed) {
    return "bin/simulate --seed " + seed;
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
      Simulation simulation = Simulation.runRandom(seed, null);
      if (seed % DETERMINISM_CHECK_INTERVAL == 0
          && Simulation.runRandom(seed, null).scheduler.getTraceHash()
              != simulation.scheduler.getTraceHash()) {
        throw new AssertionError("two runs of the seed differ");
      }
      recordSuccess(simulation);
    } catch (RuntimeException | Error failure) {
      recordFailure(seed, failure);
    }
  }

  private synchronized void recordSuccess(Simulation simulation) {
    passedCount++;
    coverage.add(simulation.cluster.coverage);
    simulatedTime = simulatedTime.plusNanos(simulation.scheduler.getNanos());
  }

  private synchronized void recordFailure(long seed, Throwable failure) {
    failures.put(seed, failure);
    failureListener.accept(seed, failure);
  }
}
