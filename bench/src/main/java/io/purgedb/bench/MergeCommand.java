package io.purgedb.bench;

import io.purgedb.bench.check.OperationKind;
import io.purgedb.bench.report.Report;
import io.purgedb.bench.report.RunResult;
import io.purgedb.bench.report.RunResult.Second;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Merges the histograms of the reports of concurrent generators. */
@Command(
    name = "purgedb bench merge",
    description = "Merges the --json reports of generators whose clocks agree.",
    sortOptions = false,
    usageHelpWidth = 100,
    mixinStandardHelpOptions = true,
    exitCodeOnExecutionException = BenchCommand.EXIT_INCOMPLETE)
final class MergeCommand implements Callable<Integer> {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,12})-(\\d{1,12})");
  private static final Predicate<String> IS_READ = OperationKind.READ.getLabel()::equals;

  @Parameters(arity = "1..*", paramLabel = "FILE")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--range",
      paramLabel = "NAME=START-END",
      description = "Adds a row for the time between two Unix times, in seconds.")
  private Map<String, String> rangeByName = new LinkedHashMap<>();

  @Option(
      names = "--seconds",
      description = "Adds a row for each second, named by the Unix time of its start.")
  private boolean printsSeconds;

  @Option(
      names = "--max-read-p99",
      paramLabel = "MS",
      description = "The limit for counting slow seconds. Default: ${DEFAULT-VALUE}.")
  private double maxReadP99Millis = 50;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  private CommandSpec spec;

  private record Total(long successCount, long failureCount, Histogram micros) {
    double getMillis(double percentile) {
      return micros.getValueAtPercentile(percentile) / 1e3;
    }

    double getFailurePercent() {
      return 100.0 * failureCount / Math.max(successCount + failureCount, 1);
    }
  }

  @Override
  public Integer call() throws DataFormatException {
    List<Report> reports = files.stream().map(Report::readJson).toList();
    NavigableMap<Long, List<Second>> timeline = alignSeconds(reports);
    Map<String, Collection<List<Second>>> rows = new LinkedHashMap<>();
    if (printsSeconds) {
      timeline.forEach((start, parts) -> rows.put(start.toString(), List.of(parts)));
    }
    rangeByName.forEach((name, range) -> rows.put(name, selectRange(timeline, range)));
    rows.put("all", timeline.values());

    PrintWriter output = spec.commandLine().getOut();
    output.println(
        "range        seconds requests/s   read_p50   read_p99 worst_1s_p99 slow_seconds  update_p99  query_p50  query_p99 read_failed_% other_failed_%");
    for (Map.Entry<String, Collection<List<Second>>> row : rows.entrySet()) {
      output.println(formatRow(row.getKey(), row.getValue()));
    }
    long wrongAnswerCount = reports.stream().mapToLong(Report::wrongAnswers).sum();
    long incompleteCount =
        reports.stream().filter(report -> report.error() != null || report.run() == null).count();
    output.printf(
        "Latencies in ms. %d reports, %d incomplete, %,d wrong answers%n",
        reports.size(), incompleteCount, wrongAnswerCount);
    output.flush();
    return BenchCommand.selectExitStatus(wrongAnswerCount, incompleteCount == 0);
  }

  /** Groups the seconds of all reports by the Unix time that is nearest to their start. */
  private static NavigableMap<Long, List<Second>> alignSeconds(List<Report> reports) {
    NavigableMap<Long, List<Second>> timeline = new TreeMap<>();
    for (Report report : reports) {
      RunResult run = report.run();
      List<Second> seconds = run == null ? List.of() : run.timeline();
      for (int index = 0; index < seconds.size(); index++) {
        long start = Math.round(seconds.getFirst().endEpochMillis() / 1e3) - 1 + index;
        timeline.computeIfAbsent(start, _ -> new ArrayList<>()).add(seconds.get(index));
      }
    }
    return timeline;
  }

  private Collection<List<Second>> selectRange(
      NavigableMap<Long, List<Second>> timeline, String range) {
    Matcher matcher = RANGE.matcher(range);
    if (matcher.matches()) {
      long start = Long.parseLong(matcher.group(1));
      long end = Math.max(start, Long.parseLong(matcher.group(2)));
      Collection<List<Second>> seconds = timeline.subMap(start, end).values();
      if (!seconds.isEmpty()) {
        return seconds;
      }
    }
    throw new CommandLine.ParameterException(
        spec.commandLine(),
        "--range " + range + " must be START-END in Unix seconds, and contain a measured second");
  }

  private String formatRow(String name, Collection<List<Second>> seconds)
      throws DataFormatException {
    double worstP99Millis = 0;
    int slowSecondCount = 0;
    for (List<Second> parts : seconds) {
      Total reads = sumOperations(parts, IS_READ);
      worstP99Millis = Math.max(worstP99Millis, reads.getMillis(99));
      if (reads.successCount() == 0 || reads.getMillis(99) > maxReadP99Millis) {
        slowSecondCount++;
      }
    }
    List<Second> parts = seconds.stream().flatMap(List::stream).toList();
    Total reads = sumOperations(parts, IS_READ);
    Total others = sumOperations(parts, IS_READ.negate());
    Total queries = sumOperations(parts, OperationKind::isSearchLabel);
    return "%-12s %7d %10d %10.2f %10.2f %12.2f %12d %11.2f %10.2f %10.2f %13.4f %14.4f"
        .formatted(
            name,
            seconds.size(),
            (reads.successCount() + others.successCount()) / Math.max(seconds.size(), 1),
            reads.getMillis(50),
            reads.getMillis(99),
            worstP99Millis,
            slowSecondCount,
            sumOperations(parts, OperationKind.UPDATE.getLabel()::equals).getMillis(99),
            queries.getMillis(50),
            queries.getMillis(99),
            reads.getFailurePercent(),
            others.getFailurePercent());
  }

  private static Total sumOperations(List<Second> parts, Predicate<String> isLabelSelected)
      throws DataFormatException {
    long successCount = 0;
    long failureCount = 0;
    Histogram micros = new Histogram(2);
    for (Second part : parts) {
      for (Map.Entry<String, RunResult.Sample> entry : part.operations().entrySet()) {
        if (isLabelSelected.test(entry.getKey())) {
          RunResult.Sample sample = entry.getValue();
          successCount += sample.requests();
          failureCount += sample.failures();
          micros.add(
              Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(sample.histogram()), 0));
        }
      }
    }
    return new Total(successCount, failureCount, micros);
  }
}
