package io.purgedb.bench;

import io.purgedb.bench.data.DataSet;
import io.purgedb.bench.data.DocumentGenerator;
import io.purgedb.bench.data.KeySpace;
import io.purgedb.bench.workload.KeyDistribution;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command-line options. */
final class BenchOptions {
  enum Phases {
    ALL,
    LOAD,
    RUN
  }

  enum Verification {
    ALL,
    CHANGED,
    NONE
  }

  @Parameters(
      arity = "1..*",
      split = ",",
      paramLabel = "URL",
      description =
          "Server URLs. Credentials: in the URL, or PURGEDB_ADMIN_USER and PURGEDB_ADMIN_PASSWORD.")
  List<URI> urls = new ArrayList<>();

  @Option(
      names = "--database",
      paramLabel = "NAME",
      description = "Created if absent. Default: ${DEFAULT-VALUE}.")
  String database = "bench";

  @Option(
      names = "--workload",
      paramLabel = "clinical|plain",
      description = "Plain has no codes, dates, unspaced scripts or phrases. Default: clinical.")
  DataSet dataSet = DataSet.CLINICAL;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "q of a new database. Default: ${DEFAULT-VALUE}.")
  int shardCount = 128;

  @Option(
      names = "--documents",
      paramLabel = "N",
      description = "Documents to load. Default: ${DEFAULT-VALUE}.")
  int documentCount = 100_000;

  @Option(
      names = "--body-size",
      paramLabel = "BYTES",
      description = "Mean document size. Default: ${DEFAULT-VALUE}.")
  int meanBodyBytes = 1_500;

  @Option(
      names = "--partition",
      paramLabel = "N",
      description =
          "Key range; concurrent generators need different ones. Default: ${DEFAULT-VALUE}.")
  int partition;

  @Option(names = "--phase", paramLabel = "all|load|run", description = "Default: all.")
  Phases phases = Phases.ALL;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Measured time. Default: ${DEFAULT-VALUE}.")
  int durationSeconds = 30;

  @Option(
      names = "--stop-file",
      paramLabel = "FILE",
      description = "End the run early once this file exists.")
  @Nullable Path stopFile;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Unmeasured time before it. Default: ${DEFAULT-VALUE}.")
  int warmupSeconds = 10;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Open loop at N requests/s. Default: closed loop.")
  int requestsPerSecond;

  @Option(
      names = "--surge-rate",
      paramLabel = "N",
      description = "Add N writes and searches per second to --rate, during the surge.")
  int surgeRequestsPerSecond;

  @Option(
      names = "--surge-start",
      paramLabel = "SECONDS",
      description = "Measured time before the surge. Default: ${DEFAULT-VALUE}.")
  int surgeStartSeconds;

  @Option(
      names = "--surge-duration",
      paramLabel = "SECONDS",
      description = "Default: ${DEFAULT-VALUE}.")
  int surgeDurationSeconds = 30;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "Connections to all URLs; with --rate, per request class. Default: ${DEFAULT-VALUE}.")
  int connectionCount = 512;

  @Option(
      names = "--load-concurrency",
      paramLabel = "N",
      description = "Concurrent bulk writes or listings. Default: ${DEFAULT-VALUE}.")
  int loadConcurrency = 16;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Event loops. Default: a quarter of the cores.")
  int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);

  @Option(names = "--keys", paramLabel = "zipfian|uniform", description = "Default: zipfian.")
  KeyDistribution keys = KeyDistribution.ZIPFIAN;

  @Option(
      names = "--extra-purges",
      paramLabel = "N",
      description = "Purge N more documents/s, in batches of 100.")
  int extraPurgesPerSecond;

  @Option(names = "--no-queries", description = "Create no text index and send no queries.")
  boolean omitsQueries;

  @Option(
      names = "--allow-unspaced-misses",
      description = "Accept that a search misses words inside Chinese, Japanese and Thai text.")
  boolean allowsUnspacedMisses;

  @Option(
      names = "--query-factor",
      paramLabel = "N",
      description = "Multiply the weight of queries. Default: 1.")
  int queryFactor = 1;

  @Option(
      names = "--shard-aware",
      description =
          "Send requests to a node with a copy. Doubles the connections of a closed loop.")
  boolean isShardAware;

  @Option(
      names = "--partitioned",
      description = "Use a partitioned database, and search in partitions of 1,000 documents.")
  boolean isDatabasePartitioned;

  @Option(
      names = "--verify",
      paramLabel = "all|changed|none",
      description = "Documents to read back after the run. Default: all.")
  Verification verification = Verification.ALL;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "Request timeout. Default: ${DEFAULT-VALUE}.")
  int timeoutSeconds = 30;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Measure the CPU time of the processes in DIR/node*/pid.")
  List<Path> clusterDirectories = new ArrayList<>();

  @Option(
      names = "--pid",
      split = ",",
      paramLabel = "PID",
      description = "Measure the CPU time of these processes.")
  List<Long> pids = new ArrayList<>();

  @Option(names = "--json", paramLabel = "FILE", description = "Also write the report as JSON.")
  @Nullable Path jsonFile;

  @Option(
      names = "--url-histograms",
      description = "Add each second's histograms by URL to the JSON report.")
  boolean withUrlHistograms;

  /** Throws an IllegalArgumentException that names the first invalid option. */
  void validate() {
    requireRange("--shards", shardCount, 1, 65_536);
    requireRange("--documents", documentCount, 1, KeySpace.SLOT_LIMIT / 2);
    requireRange(
        "--body-size",
        meanBodyBytes,
        DocumentGenerator.MIN_MEAN_BODY_BYTES,
        DocumentGenerator.MAX_MEAN_BODY_BYTES);
    requireRange("--query-factor", queryFactor, 1, 10_000);
    requireRange("--partition", partition, 0, 999_999);
    requireRange("--duration", durationSeconds, 1, 604_800);
    requireRange("--warmup", warmupSeconds, 0, 604_800);
    requireRange("--rate", requestsPerSecond, 0, 100_000_000);
    requireRange("--surge-rate", surgeRequestsPerSecond, 0, 100_000_000);
    requireRange("--surge-start", surgeStartSeconds, 0, 604_800);
    requireRange("--surge-duration", surgeDurationSeconds, 1, 604_800);
    if (surgeRequestsPerSecond > 0 && requestsPerSecond == 0) {
      throw new IllegalArgumentException("--surge-rate needs --rate");
    }
    requireRange("--connections", connectionCount, 1, 1_000_000);
    requireRange("--load-concurrency", loadConcurrency, 1, 1_000_000);
    requireRange("--threads", threadCount, 1, 1_024);
    requireRange("--extra-purges", extraPurgesPerSecond, 0, 100_000_000);
    requireRange("--timeout", timeoutSeconds, 1, 100);
    clusterDirectories.forEach(directory -> requireDirectory("--data-dir", directory));
    if (jsonFile != null) {
      requireDirectory("--json", jsonFile.toAbsolutePath().resolveSibling(""));
    }
    for (long pid : pids) {
      if (ProcessHandle.of(pid).isEmpty()) {
        throw new IllegalArgumentException("--pid " + pid + " is not a running process");
      }
    }
  }

  private static void requireDirectory(String option, Path directory) {
    if (!Files.isDirectory(directory)) {
      throw new IllegalArgumentException(option + ": " + directory + " is not a directory");
    }
  }

  private static void requireRange(String option, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "%s is %d; it must be from %d to %d".formatted(option, value, min, max));
    }
  }
}
