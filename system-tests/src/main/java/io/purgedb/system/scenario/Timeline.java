package io.purgedb.system.scenario;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/** Seconds of the generator's report, as seen through the nodes that {@code isSelected} accepts. */
record Timeline(List<JsonNode> seconds, IntPredicate isSelected) {
  static final Predicate<String> READS = "read"::equals;
  static final Predicate<String> WRITES = Set.of("create", "update", "bulk_write")::contains;
  static final Predicate<String> PURGES = Set.of("purge", "purge_batch")::contains;
  static final Predicate<String> SEARCHES = "query"::equals;
  static final Predicate<String> ALL_OPERATIONS = _ -> true;

  static Timeline parseRun(JsonNode run) {
    return new Timeline(run.required("timeline").valueStream().toList(), _ -> true);
  }

  /** Keeps the seconds that end after {@code startMillis} and not after {@code endMillis}. */
  Timeline selectSeconds(long startMillis, long endMillis) {
    return new Timeline(
        seconds.stream()
            .filter(second -> getEndMillis(second) > startMillis)
            .filter(second -> getEndMillis(second) <= endMillis)
            .toList(),
        isSelected);
  }

  /** Removes the seconds that overlap the time from {@code startMillis} to {@code endMillis}. */
  Timeline removeSeconds(long startMillis, long endMillis) {
    return new Timeline(
        seconds.stream()
            .filter(
                second ->
                    getEndMillis(second) < startMillis || getEndMillis(second) - 1000 > endMillis)
            .toList(),
        isSelected);
  }

  /** Keeps the seconds with an index in [{@code startIndex}, {@code endIndex}). */
  Timeline selectIndexes(int startIndex, int endIndex) {
    return new Timeline(seconds.stream().limit(endIndex).skip(startIndex).toList(), isSelected);
  }

  Timeline selectNodes(IntPredicate isNodeSelected) {
    return new Timeline(seconds, isNodeSelected);
  }

  long getEndMillis() {
    return getEndMillis(seconds.getLast());
  }

  /** Returns the read p99 by the index of each second in which it exceeds {@code limitMillis}. */
  Map<Integer, Double> findSlowSeconds(double limitMillis) {
    Map<Integer, Double> p99ByIndex = new TreeMap<>();
    seconds.forEach(second -> p99ByIndex.put(p99ByIndex.size(), getReadP99(second)));
    p99ByIndex.values().removeIf(p99 -> p99 <= limitMillis);
    return p99ByIndex;
  }

  long countSuccesses(Predicate<String> operations) {
    return streamSamples(operations)
        .mapToLong(sample -> sample.required("requests").longValue())
        .sum();
  }

  long countFailures(Predicate<String> operations) {
    return streamSamples(operations)
        .mapToLong(sample -> sample.required("failures").longValue())
        .sum();
  }

  /** Returns the p99 over all seconds, failed requests included. */
  double getP99Millis(Predicate<String> operations) {
    Histogram micros = new Histogram(2);
    for (JsonNode sample : streamSamples(operations).toList()) {
      try {
        micros.add(Histogram.fromString(sample.required("histogram").stringValue()));
      } catch (DataFormatException exception) {
        throw new IllegalArgumentException("invalid histogram in " + sample, exception);
      }
    }
    return micros.getValueAtPercentile(99) / 1e3;
  }

  String formatSummary(double limitMillis) {
    double[] p99Values = seconds.stream().mapToDouble(this::getReadP99).sorted().toArray();
    if (p99Values.length == 0) {
      return "0 s";
    }
    return "%d s, %,d requests/s, %,d failures; read p99 %.1f ms in the median second, %.1f ms in the worst, over the limit in %d%n           reads %s; writes %s; purges %s; searches %s"
        .formatted(
            seconds.size(),
            countSuccesses(ALL_OPERATIONS) / seconds.size(),
            countFailures(ALL_OPERATIONS),
            p99Values[p99Values.length / 2],
            p99Values[p99Values.length - 1],
            findSlowSeconds(limitMillis).size(),
            formatOperations(READS),
            formatOperations(WRITES),
            formatOperations(PURGES),
            formatOperations(SEARCHES));
  }

  private String formatOperations(Predicate<String> operations) {
    return "%,d/s, p99 %.1f ms, %,d failed"
        .formatted(
            countSuccesses(operations) / seconds.size(),
            getP99Millis(operations),
            countFailures(operations));
  }

  private Stream<JsonNode> streamSamples(Predicate<String> operations) {
    return seconds.stream()
        .map(second -> second.required("operations_by_url"))
        .flatMap(
            urls -> IntStream.range(0, urls.size()).filter(isSelected).mapToObj(urls::required))
        .flatMap(JsonNode::propertyStream)
        .filter(entry -> operations.test(entry.getKey()))
        .map(Map.Entry::getValue);
  }

  /**
   * Returns the highest read p99 of the selected nodes in {@code second}. It is infinite if one of
   * them answered no read, which includes a node that the generator has ejected.
   */
  private double getReadP99(JsonNode second) {
    JsonNode p99Values = second.required("read_p99_ms_by_url");
    return IntStream.range(0, p99Values.size())
        .filter(isSelected)
        .mapToDouble(index -> p99Values.required(index).doubleValue())
        .map(p99 -> p99 == 0 ? Double.POSITIVE_INFINITY : p99)
        .max()
        .orElseThrow();
  }

  private static long getEndMillis(JsonNode second) {
    return second.required("end_epoch_millis").longValue();
  }
}
