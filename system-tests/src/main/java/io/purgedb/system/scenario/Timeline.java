package io.purgedb.system.scenario;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Seconds of the generator's report, as seen through the nodes that {@code isSelected} accepts. */
record Timeline(List<JsonNode> seconds, IntPredicate isSelected) {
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

  Timeline selectNodes(IntPredicate isNodeSelected) {
    return new Timeline(seconds, isNodeSelected);
  }

  long getEndMillis() {
    return getEndMillis(seconds.getLast());
  }

  /** Returns the seconds in which the read p99 of a selected node exceeds {@code limitMillis}. */
  List<JsonNode> findSlowSeconds(double limitMillis) {
    return seconds.stream().filter(second -> getReadP99(second) > limitMillis).toList();
  }

  String formatSummary(double limitMillis) {
    double[] p99Values = seconds.stream().mapToDouble(this::getReadP99).sorted().toArray();
    if (p99Values.length == 0) {
      return "0 s";
    }
    return "%d s, %,d requests/s, %,d failures; read p99 %.1f ms in the median second, %.1f ms in the worst, over the limit in %d"
        .formatted(
            seconds.size(),
            sumField("requests") / seconds.size(),
            sumField("failures"),
            p99Values[p99Values.length / 2],
            p99Values[p99Values.length - 1],
            findSlowSeconds(limitMillis).size());
  }

  private long sumField(String name) {
    return seconds.stream().mapToLong(second -> second.required(name).longValue()).sum();
  }

  /** Returns the highest read p99 of the selected nodes in {@code second}. */
  private double getReadP99(JsonNode second) {
    JsonNode p99Values = second.required("read_p99_ms_by_url");
    return IntStream.range(0, p99Values.size())
        .filter(isSelected)
        .mapToDouble(index -> p99Values.required(index).doubleValue())
        .max()
        .orElseThrow();
  }

  private static long getEndMillis(JsonNode second) {
    return second.required("end_epoch_millis").longValue();
  }
}
