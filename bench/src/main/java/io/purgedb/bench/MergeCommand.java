package io.purgedb.bench;

import io.purgedb.bench.check.OperationKind;
import io.purgedb.bench.report.MergedSeconds;
import io.purgedb.bench.report.MergedSeconds.Total;
import io.purgedb.bench.report.Report;
import io.purgedb.bench.report.TimeRange;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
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
  @Parameters(arity = "1..*", paramLabel = "FILE")
  private List<Path> files = new ArrayList<>();

  @Option(
      names = "--range",
      paramLabel = "NAME=START-END",
      converter = {TimeRange.NameConverter.class, TimeRange.Converter.class},
      description = "Adds a row for the time between two Unix times, in seconds.")
  private Map<String, TimeRange> rangeByName = new LinkedHashMap<>();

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

  @Override
  public Integer call() {
    List<Report> reports = files.stream().map(Report::readJson).toList();
    MergedSeconds timeline = MergedSeconds.mergeReports(reports);
    Map<String, MergedSeconds> rows = new LinkedHashMap<>();
    if (printsSeconds) {
      timeline
          .partsBySecond()
          .keySet()
          .forEach(start -> rows.put(start.toString(), timeline.selectSecond(start)));
    }
    rangeByName.forEach((name, range) -> rows.put(name, selectRange(timeline, range)));
    rows.put("all", timeline);

    PrintWriter output = spec.commandLine().getOut();
    output.println(
        "range        seconds requests/s   read_p50   read_p99 worst_1s_p99 slow_seconds  update_p99  query_p50  query_p99 read_failed_% other_failed_%");
    rows.forEach((name, seconds) -> output.println(formatRow(name, seconds)));
    long wrongAnswerCount = reports.stream().mapToLong(Report::wrongAnswers).sum();
    long incompleteCount =
        reports.stream().filter(report -> report.error() != null || report.run() == null).count();
    output.printf(
        "Latencies in ms. %d reports, %d incomplete, %,d wrong answers%n",
        reports.size(), incompleteCount, wrongAnswerCount);
    output.flush();
    return BenchCommand.selectExitStatus(wrongAnswerCount, incompleteCount == 0);
  }

  private MergedSeconds selectRange(MergedSeconds timeline, TimeRange range) {
    MergedSeconds seconds = timeline.selectRange(range);
    if (seconds.getSecondCount() == 0) {
      throw new CommandLine.ParameterException(
          spec.commandLine(),
          "--range %d-%d must be START-END in Unix seconds, and contain a measured second"
              .formatted(range.startSecond(), range.endSecond()));
    }
    return seconds;
  }

  private String formatRow(String name, MergedSeconds seconds) {
    Total reads = seconds.sumOperations(MergedSeconds.IS_READ);
    Total others = seconds.sumOperations(MergedSeconds.IS_READ.negate());
    Total queries = seconds.sumOperations(OperationKind::isSearchLabel);
    return "%-12s %7d %10d %10.2f %10.2f %12.2f %12d %11.2f %10.2f %10.2f %13.4f %14.4f"
        .formatted(
            name,
            seconds.getSecondCount(),
            (reads.successCount() + others.successCount()) / Math.max(seconds.getSecondCount(), 1),
            reads.getMillis(50),
            reads.getMillis(99),
            seconds.computeWorstReadP99Millis(),
            seconds.countSlowSeconds(maxReadP99Millis),
            seconds.sumOperations(MergedSeconds.IS_UPDATE).getMillis(99),
            queries.getMillis(50),
            queries.getMillis(99),
            reads.getFailurePercent(),
            others.getFailurePercent());
  }
}
