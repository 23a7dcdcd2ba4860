package io.purgedb.system.check;

import io.purgedb.system.history.Exchange;
import io.purgedb.system.history.History;
import java.util.ArrayList;
import java.util.List;

/** Checks a history against every promise, and prints the result. */
public final class HistoryReport {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private HistoryReport() {}

  /** Fails on a violation, and on a history in which some kind of request never succeeded. */
  public static void assertPromises(History history) {
    List<String> failures = new ArrayList<>();
    System.out.printf("%n%-14s %10s %10s %10s%n", "request", "2xx", "4xx", "failed");
    for (Exchange.Kind kind : Exchange.Kind.values()) {
      long successCount = countExchanges(history, kind, 200, 400);
      System.out.printf(
          "%-14s %,10d %,10d %,10d%n",
          kind,
          successCount,
          countExchanges(history, kind, 400, 500),
          countExchanges(history, kind, 500, 600));
      if (successCount == 0) {
        failures.add("no request of kind " + kind + " succeeded");
      }
    }
    System.out.printf(
        "%n%,d requests on %,d documents%n",
        history.getExchanges().size(), history.getDocuments().size());
    for (Promise promise : Promise.values()) {
      List<String> violations = promise.findViolations(history);
      System.out.printf("%-36s %,d violations%n", promise, violations.size());
      violations.stream()
          .limit(MAX_EXAMPLE_COUNT)
          .forEach(text -> failures.add(promise + ": " + text));
    }
    if (!failures.isEmpty()) {
      throw new AssertionError(String.join("\n", failures));
    }
  }

  private static long countExchanges(
      History history, Exchange.Kind kind, int minStatus, int endStatus) {
    return history.getExchanges().stream()
        .filter(
            exchange ->
                exchange.kind() == kind
                    && exchange.status() >= minStatus
                    && exchange.status() < endStatus)
        .count();
  }
}
