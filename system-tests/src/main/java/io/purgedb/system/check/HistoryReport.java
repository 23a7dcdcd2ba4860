package io.purgedb.system.check;

import io.purgedb.system.history.RecordedDocument;
import io.purgedb.system.history.RecordedEdit;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedHistory;
import io.purgedb.system.history.RecordedOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Checks a history against every promise, and prints the result. */
public final class HistoryReport {
  private static final int MAX_EXAMPLE_COUNT = 5;

  /**
   * The {@code record} command assumes no healthy period, and has no access to nodes. In {@code
   * faults}, selector orders are an option. Partitions are an option of both. Orders are listed
   * only after a lost response.
   */
  private static final Set<RecordedExchange.Kind> OPTIONAL_KINDS =
      Set.of(
          RecordedExchange.Kind.SELECTOR_ORDER,
          RecordedExchange.Kind.ORDER_LIST,
          RecordedExchange.Kind.PARTITION_INFO,
          RecordedExchange.Kind.FOREIGN_PATH,
          RecordedExchange.Kind.FOREIGN_ID,
          RecordedExchange.Kind.RACING_PUT,
          RecordedExchange.Kind.FILE_SEARCH,
          RecordedExchange.Kind.DISK_ROLLBACK,
          RecordedExchange.Kind.DISK_WIPE,
          RecordedExchange.Kind.SAFE_TO_STOP,
          RecordedExchange.Kind.NODE_STATE,
          RecordedExchange.Kind.NODE_FENCE);

  private HistoryReport() {}

  /** Returns the member {@code write} of each body that no file may hold any longer. */
  public static Set<String> findPurgedWriteIds(RecordedHistory history) {
    return history.getDocuments().stream()
        .flatMap(PurgeChecks::streamPurgedWriteIds)
        .collect(Collectors.toSet());
  }

  /** Fails on a violation, and on a history in which some kind of request never succeeded. */
  public static void assertPromises(RecordedHistory history) {
    List<String> failures = new ArrayList<>();
    System.out.printf("%n%-16s %10s %10s %10s%n", "request", "2xx", "4xx", "failed");
    for (RecordedExchange.Kind kind : RecordedExchange.Kind.values()) {
      long successCount = countExchanges(history, kind, 200, 400);
      System.out.printf(
          "%-16s %,10d %,10d %,10d%n",
          kind,
          successCount,
          countExchanges(history, kind, 400, 500),
          countExchanges(history, kind, 500, 600));
      if (successCount == 0 && !OPTIONAL_KINDS.contains(kind)) {
        failures.add("no request of kind " + kind + " succeeded");
      }
    }
    System.out.printf(
        "%n%,d requests on %,d documents; %,d were shed%n",
        history.getExchanges().size(),
        history.getDocuments().size(),
        history.getExchanges().stream().filter(RecordedExchange::isShed).count());
    reportOrders(history, RecordedExchange.Kind.ERASURE_ORDER, failures::add);
    // A short run may have few selector orders.
    reportOrders(history, RecordedExchange.Kind.SELECTOR_ORDER, _ -> {});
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

  /** Prints how many writes tested the orders of {@code kind}, and fails if a count is zero. */
  private static void reportOrders(
      RecordedHistory history, RecordedExchange.Kind kind, Consumer<String> failures) {
    List<RecordedOrder> orders =
        history.getOrders().stream().filter(order -> order.getSubmission().kind() == kind).toList();
    int targetCount = 0;
    int refusedCount = 0;
    int admittedCount = 0;
    for (RecordedOrder order : orders) {
      for (RecordedDocument document : history.listAffectedDocuments(order)) {
        targetCount += document.isCertainTarget(order) ? 1 : 0;
        for (RecordedEdit edit :
            StandingOrderChecks.streamAffectedEdits(order, document).toList()) {
          refusedCount += edit.isRefusedBy(order) ? 1 : 0;
          admittedCount +=
              edit.revision() != null && order.isReleasedBefore(edit.exchange()) ? 1 : 0;
        }
      }
    }
    String summary =
        "%s: %,d saved, %,d failed, %,d certain targets, %,d writes refused, %,d saved after a release"
            .formatted(
                kind,
                orders.stream().filter(order -> order.findSavedReceipt().isPresent()).count(),
                orders.stream().filter(RecordedOrder::isFailed).count(),
                targetCount,
                refusedCount,
                admittedCount);
    System.out.println(summary);
    if (refusedCount == 0 || admittedCount == 0) {
      failures.accept("expected refused and saved writes in " + summary);
    }
  }

  private static long countExchanges(
      RecordedHistory history, RecordedExchange.Kind kind, int minStatus, int endStatus) {
    return history.getExchanges().stream()
        .filter(
            exchange ->
                exchange.kind() == kind
                    && exchange.status() >= minStatus
                    && exchange.status() < endStatus)
        .count();
  }
}
