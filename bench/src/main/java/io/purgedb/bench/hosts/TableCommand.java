package io.purgedb.bench.hosts;

import io.purgedb.bench.check.OperationKind;
import io.purgedb.bench.report.Histograms;
import io.purgedb.bench.report.MergedSeconds;
import io.purgedb.bench.report.MergedSeconds.Total;
import io.purgedb.bench.report.Report;
import io.purgedb.bench.report.TimeRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Prints, as Markdown, where the servers' time went in each phase, and what the clients saw. */
@Command(
    name = "purgedb bench table",
    description = "Summarizes the samples and reports of machines whose clocks agree.",
    sortOptions = false,
    usageHelpWidth = 100,
    mixinStandardHelpOptions = true)
public final class TableCommand implements Callable<Integer> {
  private static final double MAX_READ_P99_MILLIS = 50;

  private record Finish(String host, double epochSeconds) {}

  @Option(
      names = "--samples",
      arity = "1..*",
      required = true,
      paramLabel = "FILE",
      description = "The files of 'purgedb bench host'.")
  private List<Path> sampleFiles = new ArrayList<>();

  @Option(
      names = "--reports",
      arity = "1..*",
      paramLabel = "FILE",
      description = "The --json reports of the generators.")
  private List<Path> reportFiles = new ArrayList<>();

  @Option(
      names = "--range",
      required = true,
      paramLabel = "NAME=START-END",
      converter = {TimeRange.NameConverter.class, TimeRange.Converter.class},
      description = "A phase between two Unix times, in seconds.")
  private Map<String, TimeRange> rangesByName = new LinkedHashMap<>();

  @Option(
      names = "--finish-times",
      paramLabel = "NAME=FILE",
      description = "When each machine finished a phase: lines with its name and a Unix time.")
  private Map<String, Path> finishFilesByName = new HashMap<>();

  @Option(
      names = "--limit",
      paramLabel = "NAME=SECONDS",
      description = "The least time that the hardware needs for a phase.")
  private Map<String, Double> limitsByName = new HashMap<>();

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  private CommandSpec spec;

  private final List<HostSample> samples = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Stream.concat(finishFilesByName.keySet().stream(), limitsByName.keySet().stream())
        .filter(name -> !rangesByName.containsKey(name))
        .findFirst()
        .ifPresent(
            name -> {
              throw createUsageError("no --range has the name " + name);
            });
    for (Path file : sampleFiles) {
      samples.addAll(
          Report.MAPPER.readerFor(HostSample.class).<HostSample>readValues(file).readAll());
    }
    List<Report> reports = reportFiles.stream().map(Report::readJson).toList();

    PrintWriter output = spec.commandLine().getOut();
    output.println(
        "| Phase | Took | Limit | Half, 90%, last | Computing | Other processes and kernel | I/O wait"
            + " | Stolen | Idle | Disk | Busiest threads | Last or busiest server |");
    output.println("|---|--:|--:|---|--:|--:|--:|--:|--:|---|---|---|");
    for (Map.Entry<String, TimeRange> phase : rangesByName.entrySet()) {
      output.println(formatPhase(phase.getKey(), phase.getValue()));
    }
    output.printf("%nSeconds, and the cores of the mean server up to the 90%% mark.%n%n");
    output.println(
        "| Phase | Echo | Failed echoes | Requests/s | Read | Worst second's read p99 | Seconds over"
            + " 50 ms | Update p99 | Searches/s | Search | Failed reads, searches, others |");
    output.println("|---|---|--:|--:|---|--:|--:|--:|--:|---|---|");
    MergedSeconds seconds = MergedSeconds.mergeReports(reports);
    rangesByName.forEach(
        (name, range) -> {
          if (seconds.selectRange(range).getSecondCount() > 0) {
            output.println(formatRequests(name, range, seconds.selectRange(range)));
          }
        });
    output.printf(
        "%nThe median and the p99, in ms. Reports: %d, of which %d are incomplete. Wrong answers: %d.%n",
        reports.size(),
        reports.stream().filter(report -> report.error() != null).count(),
        reports.stream().mapToLong(Report::wrongAnswers).sum());
    output.flush();
    return 0;
  }

  private String formatPhase(String name, TimeRange range) throws IOException {
    List<Finish> finishes = readFinishes(name);
    long start = range.startSecond();
    TimeRange beforeTail =
        finishes.isEmpty()
            ? range
            : new TimeRange(start, (long) Math.ceil(findFinishTime(finishes, 0.9)));
    HostUsage mean = new HostUsage(selectServerSamples(beforeTail));
    if (mean.samples().isEmpty()) {
      throw createUsageError("--range " + name + " contains no sample of a server");
    }
    return "| %s | %d | %s | %s | %.1f | %.1f | %.1f | %.1f | %.1f | %s | %s | %s |"
        .formatted(
            name,
            range.endSecond() - start,
            limitsByName.containsKey(name) ? limitsByName.get(name) : "",
            Stream.of(0.5, 0.9, 1.0)
                .filter(_ -> !finishes.isEmpty())
                .map(share -> "%.0f".formatted(findFinishTime(finishes, share) - start))
                .collect(Collectors.joining(", ")),
            mean.computeServerCores(),
            mean.computeOtherCores(),
            mean.computeIoWaitCores(),
            mean.computeStolenCores(),
            mean.computeIdleCores(),
            mean.describeDisk(),
            mean.describeBusiestThreads(),
            describeLastServer(range, finishes));
  }

  /** Describes the one with the fewest idle cores unless a server was the last to finish. */
  private String describeLastServer(TimeRange range, List<Finish> finishes) {
    Map<String, List<HostSample>> samplesByHost =
        selectServerSamples(range).stream()
            .collect(Collectors.groupingBy(HostSample::host, TreeMap::new, Collectors.toList()));
    if (!finishes.isEmpty() && samplesByHost.containsKey(finishes.getLast().host())) {
      samplesByHost.keySet().retainAll(List.of(finishes.getLast().host()));
    }
    HostUsage usage =
        samplesByHost.values().stream()
            .map(HostUsage::new)
            .min(Comparator.comparingDouble(HostUsage::computeIdleCores))
            .orElseThrow();
    return "%s: %.1f computing, %.1f stolen, %.1f idle"
        .formatted(
            usage.samples().getFirst().host(),
            usage.computeServerCores(),
            usage.computeStolenCores(),
            usage.computeIdleCores());
  }

  private String formatRequests(String name, TimeRange range, MergedSeconds seconds) {
    Histogram echoMicros = new Histogram(2);
    selectSamples(range)
        .forEach(sample -> echoMicros.add(Histograms.decodeHistogram(sample.echoHistogram())));
    Total echoes =
        new Total(
            echoMicros.getTotalCount(),
            selectSamples(range).mapToLong(HostSample::echoFailureCount).sum(),
            echoMicros);
    Total reads = seconds.sumOperations(MergedSeconds.IS_READ);
    Total searches = seconds.sumOperations(OperationKind::isSearchLabel);
    Total others =
        seconds.sumOperations(MergedSeconds.IS_READ.or(OperationKind::isSearchLabel).negate());
    return "| %s | %s | %d | %,d | %s | %.0f | %d of %d | %.0f | %,d | %s | %.2f%%, %.2f%%, %.2f%% |"
        .formatted(
            name,
            formatLatency(echoes),
            echoes.failureCount(),
            (reads.successCount() + others.successCount()) / seconds.getSecondCount(),
            formatLatency(reads),
            seconds.computeWorstReadP99Millis(),
            seconds.countSlowSeconds(MAX_READ_P99_MILLIS),
            seconds.getSecondCount(),
            seconds.sumOperations(MergedSeconds.IS_UPDATE).getMillis(99),
            searches.successCount() / seconds.getSecondCount(),
            formatLatency(searches),
            reads.getFailurePercent(),
            searches.getFailurePercent(),
            others.getFailurePercent());
  }

  private static String formatLatency(Total total) {
    return total.micros().getTotalCount() == 0
        ? ""
        : "%.1f, %.1f".formatted(total.getMillis(50), total.getMillis(99));
  }

  /** A sample belongs to the range that holds its middle. */
  private Stream<HostSample> selectSamples(TimeRange range) {
    return samples.stream()
        .filter(
            sample -> {
              long second = (sample.endEpochMillis() - sample.durationMillis() / 2) / 1000;
              return range.startSecond() <= second && second < range.endSecond();
            });
  }

  private List<HostSample> selectServerSamples(TimeRange range) {
    return selectSamples(range).filter(sample -> sample.serverTicks() != null).toList();
  }

  /** Returns them in the order of their times. */
  private List<Finish> readFinishes(String phaseName) throws IOException {
    Path file = finishFilesByName.get(phaseName);
    List<Finish> finishes = new ArrayList<>();
    for (String line : file == null ? List.<String>of() : Files.readAllLines(file)) {
      String[] fields = line.replace("\uFEFF", "").strip().split("\\s+", -1);
      if (fields.length == 2 && fields[1].matches("\\d+(\\.\\d+)?")) {
        finishes.add(new Finish(fields[0], Double.parseDouble(fields[1])));
      } else if (!line.isBlank()) {
        throw createUsageError(file + " has the line '" + line + "', expected a name and a time");
      }
    }
    finishes.sort(Comparator.comparingDouble(Finish::epochSeconds));
    return finishes;
  }

  private static double findFinishTime(List<Finish> finishes, double share) {
    return finishes.get((int) Math.ceil(share * finishes.size()) - 1).epochSeconds();
  }

  private ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }
}
