package io.purgedb.bench;

import io.purgedb.bench.BenchOptions.Phases;
import io.purgedb.bench.BenchOptions.Verification;
import io.purgedb.bench.check.ExpectedState;
import io.purgedb.bench.check.ReadOperations;
import io.purgedb.bench.check.WriteOperations;
import io.purgedb.bench.data.DataSet;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.engine.Engine;
import io.purgedb.bench.engine.Measurements;
import io.purgedb.bench.report.ControlMeter;
import io.purgedb.bench.report.CpuMeter;
import io.purgedb.bench.report.Report;
import io.purgedb.bench.report.RunRecorder;
import io.purgedb.bench.report.RunResult;
import io.purgedb.bench.workload.MainWorkload;
import io.purgedb.bench.workload.PhraseQueries;
import io.purgedb.bench.workload.SlotSweep;
import io.purgedb.bench.workload.Sweeps;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the phases of one invocation: set-up, scan, load, run and verification. */
final class Benchmark {
  private final BenchOptions options;
  private final Driver driver;
  private final PrintWriter output;
  private final ExpectedState state = new ExpectedState();
  private final ReadOperations reads;
  private final WriteOperations writes;
  private final @Nullable PhraseQueries phrases;
  private final Sweeps sweeps;
  private final Measurements allPhases;
  private Report.@Nullable LoadResult loadResult;
  private @Nullable RunResult runResult;
  private long verificationRequestCount;

  Benchmark(
      BenchOptions options,
      Driver driver,
      KeySpace keySpace,
      DocumentGenerator generator,
      PrintWriter output) {
    this.options = options;
    this.driver = driver;
    this.output = output;
    this.reads = new ReadOperations(state, keySpace, generator);
    this.writes = new WriteOperations(state, reads);
    this.phrases =
        options.dataSet == DataSet.CLINICAL
            ? new PhraseQueries(state, reads, generator, !options.allowsUnspacedMisses)
            : null;
    this.sweeps = new Sweeps(state, reads, writes);
    this.allPhases = new Measurements(driver.getEndpointNames().size());
  }

  Report runPhases() throws InterruptedException {
    String error = null;
    try {
      driver.prepareDatabase(options.shardCount, !options.omitsQueries);
      if (options.isShardAware) {
        driver.enableRouting();
      }
      Duration timeout = Duration.ofSeconds(options.timeoutSeconds);
      try (Engine engine =
          new Engine(
              driver,
              options.threadCount,
              options.connectionCount * getConnectionsPerRequest(),
              timeout,
              options.requestsPerSecond > 0)) {
        scanDocuments(engine);
        if (options.phases != Phases.RUN) {
          loadDocuments(engine);
        }
        if (options.phases != Phases.LOAD) {
          int runStartMillis = state.getNowMillis();
          runWorkload(engine);
          verifyDocuments(engine, runStartMillis);
        }
      }
    } catch (IOException exception) {
      error = Objects.requireNonNullElse(exception.getMessage(), exception.toString());
    }
    return new Report(
        loadResult,
        runResult,
        verificationRequestCount,
        allPhases.getWrongAnswerCount(),
        allPhases.getWrongAnswerExamples(),
        error);
  }

  /** A closed loop can choose among endpoints only if some connections are idle. */
  private int getConnectionsPerRequest() {
    return options.isShardAware && options.requestsPerSecond == 0 ? 2 : 1;
  }

  /** Scans beyond {@code --documents} until the last range of slots is empty. */
  private void scanDocuments(Engine engine) throws IOException, InterruptedException {
    int startSlot = 0;
    int endSlot = options.documentCount + Sweeps.LIST_SLOT_COUNT;
    do {
      runSweep(engine, "scan", sweeps.createScan(startSlot, endSlot), options.loadConcurrency);
      startSlot = endSlot;
      endSlot = Math.min(endSlot + endSlot / 2, KeySpace.SLOT_LIMIT);
    } while (state.getSlotCount() > startSlot - Sweeps.LIST_SLOT_COUNT);
    requireNoWrongAnswer();
  }

  private void loadDocuments(Engine engine) throws IOException, InterruptedException {
    long previousCount = countLiveDocuments();
    long startNanos = System.nanoTime();
    SlotSweep load = sweeps.createLoad(options.documentCount, options.meanBodyBytes);
    runSweep(engine, "load", load, options.loadConcurrency);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    long loadedCount = countLiveDocuments() - previousCount;
    loadResult = loadedCount == 0 ? null : new Report.LoadResult(loadedCount, seconds);
    requireNoWrongAnswer();
  }

  private long countLiveDocuments() {
    return IntStream.range(0, state.getSlotCount()).filter(state::isLive).count();
  }

  private void requireNoWrongAnswer() throws IOException {
    if (allPhases.getWrongAnswerCount() > 0) {
      throw new IOException("the database content is unknown after a wrong answer");
    }
  }

  private void runWorkload(Engine engine) throws IOException, InterruptedException {
    if (state.getSlotCount() == 0) {
      throw new IOException(
          "no documents of this --workload with --partition %d and --body-size %d; run --phase load first"
              .formatted(options.partition, options.meanBodyBytes));
    }
    state.collectEmptySlots();
    output.printf(
        "start: %,d documents, %d connections, %d threads%n",
        countLiveDocuments(), engine.getConnectionCount(), options.threadCount);
    int totalSeconds = options.warmupSeconds + options.durationSeconds;
    Duration surgeStart =
        Duration.ofSeconds(options.warmupSeconds).plusSeconds(options.surgeStartSeconds);
    MainWorkload.Settings settings =
        new MainWorkload.Settings(
            Duration.ofSeconds(totalSeconds),
            options.keys,
            options.omitsQueries ? 0 : options.queryFactor,
            options.extraPurgesPerSecond,
            options.requestsPerSecond,
            new MainWorkload.Surge(
                options.surgeRequestsPerSecond,
                surgeStart,
                surgeStart.plusSeconds(options.surgeDurationSeconds)));
    ControlMeter control = new ControlMeter();
    RunRecorder recorder =
        new RunRecorder(
            driver.getEndpointNames(),
            new CpuMeter(options.pids, options.clusterDirectories),
            control,
            options.withUrlHistograms);
    MainWorkload workload = new MainWorkload(settings, state, reads, writes, phrases);
    try (control) {
      engine.runPhase(
          workload,
          engine.getConnectionCount() / getConnectionsPerRequest(),
          totalSeconds,
          (secondIndex, interval) -> {
            recordRunInterval(recorder, secondIndex, interval);
            if (options.stopFile != null && Files.exists(options.stopFile)) {
              workload.stopWorkload();
            }
          });
    } finally {
      runResult = recorder.createResult(options.requestsPerSecond);
    }
  }

  private void recordRunInterval(RunRecorder recorder, int secondIndex, Measurements interval) {
    int runSecond = secondIndex - options.warmupSeconds;
    boolean isMeasured = runSecond >= 0 && runSecond < options.durationSeconds;
    RunResult.Second second = recorder.recordSecond(interval, isMeasured);
    reportProgress(
        isMeasured ? "run" : runSecond < 0 ? "warmup" : "drain",
        runSecond < 0 ? secondIndex : runSecond,
        "%,9d requests  read p99 %7.2f ms  write p99 %7.2f ms  server %5.1f cores  by URL %s"
            .formatted(
                second.requests(),
                second.readP99Ms(),
                second.writeP99Ms(),
                second.serverCores(),
                second.readP99MsByUrl().stream().map(Math::round).toList()),
        interval);
  }

  private void verifyDocuments(Engine engine, int runStartMillis)
      throws IOException, InterruptedException {
    if (options.verification == Verification.NONE) {
      return;
    }
    long previousCount = allPhases.getSuccessCount();
    runSweep(engine, "list", sweeps.createListVerification(), options.loadConcurrency);
    int sinceMillis = options.verification == Verification.ALL ? -1 : runStartMillis - 1;
    SlotSweep readBack = sweeps.createReadVerification(sinceMillis, !options.omitsQueries);
    runSweep(engine, "verify", readBack, engine.getConnectionCount() / getConnectionsPerRequest());
    verificationRequestCount = allPhases.getSuccessCount() - previousCount;
  }

  private void runSweep(Engine engine, String phaseName, SlotSweep sweep, int concurrency)
      throws IOException, InterruptedException {
    engine.runPhase(
        sweep,
        concurrency,
        0,
        (secondIndex, interval) ->
            reportProgress(
                phaseName,
                secondIndex,
                "%,d of %,d keys".formatted(sweep.getVisitedCount(), sweep.getSlotCount()),
                interval));
  }

  private void reportProgress(
      String phaseName, int secondIndex, String summary, Measurements interval) {
    int printedCount = allPhases.getWrongAnswerExamples().size();
    allPhases.add(interval);
    output.printf(
        "%-6s %4d s  %s  failures %,d  wrong %,d%n",
        phaseName,
        secondIndex + 1,
        summary,
        interval.getFailureCount(),
        interval.getWrongAnswerCount());
    if (!interval.getFailureExample().isEmpty()) {
      output.println("  failed " + interval.getFailureExample());
    }
    List<String> examples = allPhases.getWrongAnswerExamples();
    examples
        .subList(printedCount, examples.size())
        .forEach(example -> output.println("wrong answer: " + example));
    output.flush();
  }
}
