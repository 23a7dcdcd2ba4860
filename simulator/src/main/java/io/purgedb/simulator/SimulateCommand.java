package io.purgedb.simulator;

import io.purgedb.simulator.cluster.Coverage;
import io.purgedb.simulator.mutation.Mutant;
import io.purgedb.simulator.mutation.SourceMutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of {@code bin/simulate}. */
@Command(
    name = "bin/simulate",
    description = "Runs simulated clusters under random faults and checks the invariants.",
    showDefaultValues = true,
    sortOptions = false)
public final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_PERIOD_SECONDS = 15;

  @Option(names = "--orders", description = "Runs the workload of erasure orders.")
  private boolean runsOrders;

  @Option(names = "--holds", description = "Runs the workload of legal holds.")
  private boolean runsHolds;

  @Option(names = "--transfers", description = "Runs rebuilds and moves under purges and orders.")
  private boolean runsTransfers;

  @Option(names = "--seeds", description = "The number of seeds.")
  private long seedCount = 1000;

  @Option(names = "--first-seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--threads", description = "The number of seeds that run in parallel.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Stops after this many failed seeds.")
  private int maxFailureCount = 10;

  @Option(names = "--seed", description = "Replays one seed and prints its trace and server logs.")
  private @Nullable Long replaySeed;

  @Option(
      names = "--mutations",
      description = "Removes each safety rule in turn and reports which tests notice.")
  private boolean runsMutations;

  @Option(
      names = "--test-prefix",
      description = "Limits --mutations to those whose scripted test starts with this text.")
  private String testPrefix = "";

  @Option(names = "--help", usageHelp = true, description = "Prints this help.")
  boolean isHelpRequested;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (replaySeed != null) {
      System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "info");
      getWorkload().runSeed(replaySeed, System.out::println);
      System.out.println("Seed " + replaySeed + " passed.");
      return 0;
    }
    return runsMutations ? runMutations() : runBatch();
  }

  private WorkloadKind getWorkload() {
    if (runsTransfers) {
      return WorkloadKind.TRANSFERS;
    }
    if (runsHolds) {
      return WorkloadKind.HOLDS;
    }
    return runsOrders ? WorkloadKind.ORDERS : WorkloadKind.DOCUMENTS;
  }

  private int runMutations() throws InterruptedException, ExecutionException {
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (SourceMutation rule : SourceMutation.listMutations()) {
      if (rule.testName().startsWith(testPrefix)) {
        tasks.add(() -> reportMutation(rule));
      }
    }
    boolean areAllDetected = true;
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Boolean> isDetected : executor.invokeAll(tasks)) {
        areAllDetected &= isDetected.get();
      }
    }
    return areAllDetected ? 0 : 1;
  }

  private boolean reportMutation(SourceMutation rule)
      throws IOException, ReflectiveOperationException {
    Mutant mutant = new Mutant(rule);
    Optional<String> scripted = mutant.runScriptedTest().map(Mutant.Detection::toString);
    Optional<String> random =
        mutant.runRandomSeeds(getWorkload(), seedCount).map(Mutant.Detection::toString);
    System.out.printf(
        "%s%n  scripted test: %.200s%n  random seeds:  %.200s%n",
        rule,
        scripted.orElse("NOT DETECTED"),
        random.orElse("not detected in " + seedCount + " seeds"));
    return scripted.isPresent();
  }

  private int runBatch() {
    long startNanos = System.nanoTime();
    SeedBatch batch =
        new SeedBatch(
            getWorkload(),
            maxFailureCount,
            (seed, failure) ->
                System.out.println(
                    "FAILED "
                        + getWorkload().formatReplayCommand(seed)
                        + " # "
                        + failure.getMessage()));
    try (ScheduledExecutorService progress = Executors.newSingleThreadScheduledExecutor()) {
      progress.scheduleAtFixedRate(
          () -> System.out.println(batch.getPassedCount() + " of " + seedCount + " seeds passed"),
          PROGRESS_PERIOD_SECONDS,
          PROGRESS_PERIOD_SECONDS,
          TimeUnit.SECONDS);
      batch.runSeeds(firstSeed, seedCount, threadCount);
    }
    for (Coverage.Event event : getWorkload().getRequiredEvents()) {
      System.out.printf(
          "%,14d %s%n",
          batch.getCoverage().getCount(event),
          event.name().toLowerCase(Locale.ROOT).replace('_', ' '));
    }
    System.out.printf(
        "%,d seeds passed and %,d failed in %.0f s on %d threads; %.1f hours simulated.%n",
        batch.getPassedCount(),
        batch.getFailures().size(),
        (System.nanoTime() - startNanos) / 1e9,
        threadCount,
        batch.getSimulatedTime().toSeconds() / 3600.0);
    List<Coverage.Event> missingEvents = batch.listMissingEvents();
    if (!missingEvents.isEmpty()) {
      System.out.println("FAILED: these events never occurred: " + missingEvents);
    }
    return batch.getFailures().isEmpty() && missingEvents.isEmpty() ? 0 : 1;
  }
}
