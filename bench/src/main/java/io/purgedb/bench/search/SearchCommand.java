package io.purgedb.bench.search;

import io.purgedb.bench.couchdb.DatabaseClient;
import io.purgedb.bench.report.CpuMeter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** The entry point of {@code purgedb bench search}. */
@Command(
    name = "purgedb bench search",
    description =
        "Times each class of search on a server and in Lucene, and checks every answer against Lucene's.",
    sortOptions = false,
    abbreviateSynopsis = true,
    usageHelpWidth = 100,
    showDefaultValues = true,
    exitCodeOnExecutionException = 3,
    footer = "%nExit status: 0 success, 1 wrong answer, 2 invalid option, 3 incomplete run.")
public final class SearchCommand implements Callable<Integer> {
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_IDLE_INTERVAL_COUNT = 150;
  private static final int WARMUP_THREAD_COUNT = 4;
  private static final int MAX_PRINTED_ERROR_COUNT = 10;

  private interface SearchAction {
    void runSearch(int index) throws IOException;
  }

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Parameters(
      paramLabel = "URL",
      description = "Credentials: in the URL, or PURGEDB_ADMIN_USER and PURGEDB_ADMIN_PASSWORD.")
  URI url;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Option(
      names = "--lucene-dir",
      required = true,
      paramLabel = "DIR",
      description = "Receives Lucene's index, which later runs reuse.")
  Path luceneDirectory;

  @Option(names = "--documents", paramLabel = "N", description = "Documents to load.")
  int documentCount = 100_000;

  @Option(names = "--body-size", paramLabel = "BYTES", description = "Mean document size.")
  int meanBodyBytes = 1_500;

  @Option(names = "--shards", paramLabel = "N", description = "q of a new database.")
  int shardCount = 1;

  @Option(
      names = "--partition-size",
      paramLabel = "N",
      description = "Search in partitions of N documents; 0 searches the whole database.")
  int partitionSize;

  @Option(
      names = "--classes",
      split = ",",
      paramLabel = "CLASS",
      showDefaultValue = Visibility.NEVER,
      description = "Some of ${COMPLETION-CANDIDATES}. Default: all.")
  List<QueryClass> classes = new ArrayList<>();

  @Option(names = "--queries", paramLabel = "N", description = "Queries of each class.")
  int queryCount = 200;

  @Option(
      names = "--min-time",
      paramLabel = "SECONDS",
      description = "Repeat the queries of a class for this long.")
  double minSeconds = 1;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description = "Unmeasured time for each engine.")
  int warmupSeconds = 30;

  @Option(names = "--seed", paramLabel = "N", description = "Selects the queries.")
  long seed = 1;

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

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Print this text.")
  boolean isHelpRequested;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  private CommandSpec spec;

  private final @Nullable String credentials;
  private int wrongAnswerCount;

  /** {@code credentials} is {@code user:password}, used if the URL has none. */
  public SearchCommand(@Nullable String credentials) {
    this.credentials = credentials;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (documentCount < 1 || queryCount < 1 || shardCount < 1 || partitionSize < 0) {
      throw new ParameterException(
          spec.commandLine(),
          "--documents, --queries and --shards must be positive, and --partition-size at least 0");
    }
    PrintWriter output = spec.commandLine().getOut();
    PatientCorpus corpus = new PatientCorpus(documentCount, meanBodyBytes, partitionSize);
    CpuMeter serverCpu = new CpuMeter(pids, clusterDirectories);
    List<QueryClass> selected = classes.isEmpty() ? List.of(QueryClass.values()) : classes;
    try (DatabaseClient client = new DatabaseClient(url, corpus.formatName(), credentials)) {
      new CorpusLoader(client, corpus).loadCorpus(shardCount);
      try (LuceneIndex lucene = new LuceneIndex(luceneDirectory, corpus)) {
        List<Search> warmupSearches = new ArrayList<>();
        selected.forEach(
            each -> warmupSearches.addAll(each.createSearches(corpus, queryCount, ~seed)));
        Collections.shuffle(warmupSearches, new SplittableRandom(seed));
        warmUpEngine(warmupSearches.size(), index -> sendSearch(client, warmupSearches.get(index)));
        warmUpEngine(
            warmupSearches.size(), index -> lucene.runExactSearch(warmupSearches.get(index)));
        waitUntilIdle(serverCpu);
        output.printf(
            "%-13s %10s %10s %10s %10s %10s %10s%n",
            "class", "mean hits", "p50 ms", "p99 ms", "CPU ms", "Lucene", "same count");
        for (QueryClass queryClass : selected) {
          List<Search> searches = queryClass.createSearches(corpus, queryCount, seed);
          output.printf(
              "%-13s %s%n",
              queryClass.formatName(), measureSearches(searches, client, lucene, serverCpu));
        }
      }
    }
    output.println("Wrong answers: " + wrongAnswerCount);
    return wrongAnswerCount == 0 ? 0 : 1;
  }

  private void warmUpEngine(int searchCount, SearchAction action) {
    long endNanos = System.nanoTime() + Duration.ofSeconds(warmupSeconds).toNanos();
    IntStream.range(0, WARMUP_THREAD_COUNT)
        .parallel()
        .forEach(
            start -> {
              for (int index = start;
                  System.nanoTime() - endNanos < 0;
                  index += WARMUP_THREAD_COUNT) {
                try {
                  action.runSearch(index % searchCount);
                } catch (IOException exception) {
                  throw new UncheckedIOException(exception);
                }
              }
            });
  }

  /** Waits for the merges after the load, which would count as the searches' CPU time. */
  private static void waitUntilIdle(CpuMeter serverCpu) throws InterruptedException {
    for (int count = 0;
        count < MAX_IDLE_INTERVAL_COUNT
            && serverCpu.sampleCpuTime().compareTo(IDLE_INTERVAL.dividedBy(5)) > 0;
        count++) {
      Thread.sleep(IDLE_INTERVAL);
    }
  }

  /** Returns the columns of one class. */
  private String measureSearches(
      List<Search> searches, DatabaseClient client, LuceneIndex lucene, CpuMeter serverCpu)
      throws IOException {
    JsonNode[] responses = new JsonNode[queryCount];
    Histogram latencies = new Histogram(3);
    serverCpu.sampleCpuTime();
    long searchCount =
        repeatSearches(
            index -> {
              long startNanos = System.nanoTime();
              JsonNode response = sendSearch(client, searches.get(index));
              latencies.recordValue(System.nanoTime() - startNanos);
              if (responses[index] == null) {
                responses[index] = response;
              } else if (!hasSameAnswer(responses[index], response)) {
                reportError(searches.get(index), "a repetition has another answer");
              }
            });
    double cpuMillis = serverCpu.sampleCpuTime().toNanos() / 1e6 / searchCount;
    long hitCount = 0;
    for (int index = 0; index < queryCount; index++) {
      hitCount += responses[index].path("total_hits").asLong(0);
      String error = new ResponseChecker(lucene).findError(searches.get(index), responses[index]);
      if (error != null) {
        reportError(searches.get(index), error);
      }
    }
    return "%10d %10.3f %10.3f %10s %10.3f %10.3f"
        .formatted(
            hitCount / queryCount,
            latencies.getValueAtPercentile(50) / 1e6,
            latencies.getValueAtPercentile(99) / 1e6,
            serverCpu.hasProcesses() ? "%.3f".formatted(cpuMillis) : "-",
            measureThreadMillis(index -> lucene.runDefaultSearch(searches.get(index))),
            measureThreadMillis(
                index -> {
                  if (ResponseChecker.isCountExact(responses[index])) {
                    lucene.runExactSearch(searches.get(index));
                  } else {
                    lucene.runDefaultSearch(searches.get(index));
                  }
                }));
  }

  /** A lower bound of the count may depend on the copies that answer. */
  private static boolean hasSameAnswer(JsonNode first, JsonNode second) {
    return (ResponseChecker.isCountExact(first) && ResponseChecker.isCountExact(second))
        ? first.equals(second)
        : first.path("hits").equals(second.path("hits"));
  }

  private static JsonNode sendSearch(DatabaseClient client, Search search) throws IOException {
    return client.sendRequest("POST", search.formatPath(), search.formatBody());
  }

  private double measureThreadMillis(SearchAction action) throws IOException {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    long searchCount = repeatSearches(action);
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
        / 1e6
        / searchCount;
  }

  /** Runs whole passes over the queries, one at a time, and returns the number of searches. */
  private long repeatSearches(SearchAction action) throws IOException {
    long startNanos = System.nanoTime();
    long searchCount = 0;
    do {
      for (int index = 0; index < queryCount; index++) {
        action.runSearch(index);
      }
      searchCount += queryCount;
    } while (System.nanoTime() - startNanos < minSeconds * 1e9);
    return searchCount;
  }

  private void reportError(Search search, String error) {
    if (++wrongAnswerCount <= MAX_PRINTED_ERROR_COUNT) {
      spec.commandLine()
          .getOut()
          .printf("wrong answer to %s %s: %s%n", search.formatPath(), search.formatBody(), error);
    }
  }
}
