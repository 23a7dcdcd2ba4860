package io.purgedb.bench.report;

import io.purgedb.bench.check.OperationKind;
import io.purgedb.bench.report.RunResult.Second;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** The measured seconds of concurrent generators, by the Unix time nearest to their start. */
public record MergedSeconds(NavigableMap<Long, List<Second>> partsBySecond) {
  public static final Predicate<String> IS_READ = OperationKind.READ.getLabel()::equals;
  public static final Predicate<String> IS_UPDATE = OperationKind.UPDATE.getLabel()::equals;

  /** The requests of some operations. */
  public record Total(long successCount, long failureCount, Histogram micros) {
    public double getMillis(double percentile) {
      return micros.getValueAtPercentile(percentile) / 1e3;
    }

    public double getFailurePercent() {
      return 100.0 * failureCount / Math.max(successCount + failureCount, 1);
    }
  }

  public static MergedSeconds mergeReports(List<Report> reports) {
    NavigableMap<Long, List<Second>> partsBySecond = new TreeMap<>();
    for (Report report : reports) {
      RunResult run = report.run();
      List<Second> seconds = run == null ? List.of() : run.timeline();
      for (int index = 0; index < seconds.size(); index++) {
        long start = Math.round(seconds.getFirst().endEpochMillis() / 1e3) - 1 + index;
        partsBySecond.computeIfAbsent(start, _ -> new ArrayList<>()).add(seconds.get(index));
      }
    }
    return new MergedSeconds(partsBySecond);
  }

  public int getSecondCount() {
    return partsBySecond.size();
  }

  public MergedSeconds selectRange(TimeRange range) {
    return new MergedSeconds(
        partsBySecond.subMap(range.startSecond(), true, range.endSecond(), false));
  }

  public MergedSeconds selectSecond(long startSecond) {
    return selectRange(new TimeRange(startSecond, startSecond + 1));
  }

  public double computeWorstReadP99Millis() {
    return listReadsBySecond().stream().mapToDouble(reads -> reads.getMillis(99)).max().orElse(0);
  }

  public long countSlowSeconds(double maxReadP99Millis) {
    return listReadsBySecond().stream()
        .filter(reads -> reads.successCount() == 0 || reads.getMillis(99) > maxReadP99Millis)
        .count();
  }

  private List<Total> listReadsBySecond() {
    return partsBySecond.keySet().stream()
        .map(second -> selectSecond(second).sumOperations(IS_READ))
        .toList();
  }

  public Total sumOperations(Predicate<String> isLabelSelected) {
    long successCount = 0;
    long failureCount = 0;
    Histogram micros = new Histogram(2);
    for (Second part : partsBySecond.values().stream().flatMap(List::stream).toList()) {
      for (var entry : part.operations().entrySet()) {
        if (isLabelSelected.test(entry.getKey())) {
          successCount += entry.getValue().requests();
          failureCount += entry.getValue().failures();
          micros.add(Histograms.decodeHistogram(entry.getValue().histogram()));
        }
      }
    }
    return new Total(successCount, failureCount, micros);
  }
}
