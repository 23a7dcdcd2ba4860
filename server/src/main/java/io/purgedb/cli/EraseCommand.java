package io.purgedb.cli;

import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.erasure.Obligation;
import io.purgedb.coordinator.erasure.Receipt;
import io.purgedb.http.Json;
import io.purgedb.http.document.DocumentIds;
import io.purgedb.http.erasure.ErasureRoutes;
import io.purgedb.model.DatabaseException;
import io.purgedb.node.ConfigException;
import java.io.Console;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Submits the ids of a file as erasure orders, and follows their receipts. */
@Command(
    name = "erase",
    description = "Erase the documents whose ids a file lists, and print the receipts.")
final class EraseCommand implements Callable<Integer> {
  /** Leaves room below the 8 MiB limit of a request. */
  private static final int MAX_ORDER_BYTES = 7 << 20;

  private static final int BAR_WIDTH = 30;
  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Parameters(index = "0", paramLabel = "DATABASE", description = "The name of the database.")
  String database = "";

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "UTF-8 text with one id on each line.")
  Path file = Path.of("");

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description = "Kept in the receipt, such as a case number. Required without --dry-run.")
  String reference = "";

  @Option(names = "--dry-run", description = "Count the ids that exist, and erase nothing.")
  boolean isDryRun;

  @Option(
      names = "--until-saved",
      description = "Exit once the purges are saved, without waiting for the erasure.")
  boolean stopsWhenSaved;

  private String lastProgressLine = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!isDryRun && reference.isBlank()) {
      throw new ConfigException("--reference is required without --dry-run");
    }
    List<List<String>> orders = splitIntoOrders(readIds());
    String path = "/" + ApiClient.encodeComponent(database) + "/_erasures";
    try (ApiClient client = connection.createClient()) {
      if (isDryRun) {
        printDryRun(client, path, orders);
        return 0;
      }
      List<String> receiptPaths = new ArrayList<>();
      for (List<String> ids : orders) {
        String orderId =
            client
                .sendJson("POST", path, Map.of("ids", ids, "reference", reference))
                .required("id")
                .stringValue();
        System.err.println(
            "Order " + orderId + " is accepted, and continues if this command stops.");
        receiptPaths.add(path + "/" + orderId);
      }
      waitForReceipts(client, receiptPaths)
          .forEach(receipt -> System.out.println(AdminJson.MAPPER.writeValueAsString(receipt)));
      return 0;
    }
  }

  /**
   * Validates the whole file before anything is erased. A byte order mark and empty lines are
   * skipped.
   */
  private Set<String> readIds() throws IOException {
    List<String> lines;
    try {
      lines = Files.readString(file).replaceFirst("^\uFEFF", "").lines().toList();
    } catch (CharacterCodingException _) {
      throw new ConfigException(file + " is not UTF-8 text");
    }
    Set<String> ids = new LinkedHashSet<>();
    for (int index = 0; index < lines.size(); index++) {
      String id = lines.get(index);
      if (!id.isEmpty()) {
        try {
          DocumentIds.encode(id);
        } catch (DatabaseException error) {
          throw new ConfigException(file + ", line " + (index + 1) + ": " + error.getReason());
        }
        ids.add(id);
      }
    }
    if (ids.isEmpty()) {
      throw new ConfigException(file + " has no ids");
    }
    return ids;
  }

  private static List<List<String>> splitIntoOrders(Set<String> ids) {
    List<List<String>> orders = new ArrayList<>();
    long sizeBytes = 0;
    for (String id : ids) {
      if (orders.isEmpty()
          || sizeBytes >= MAX_ORDER_BYTES
          || orders.getLast().size() == ErasureRoutes.MAX_ID_COUNT) {
        orders.add(new ArrayList<>());
        sizeBytes = 0;
      }
      orders.getLast().add(id);
      sizeBytes += Json.serialize(id).length + 1;
    }
    return orders;
  }

  private static void printDryRun(ApiClient client, String path, List<List<String>> orders)
      throws IOException, InterruptedException {
    long targetCount = 0;
    long matchedCount = 0;
    for (List<String> ids : orders) {
      JsonNode result = client.sendJson("POST", path, Map.of("ids", ids, "dry_run", true));
      targetCount += result.required("target_count").longValue();
      matchedCount += result.required("matched_count").longValue();
    }
    System.out.println(matchedCount + " of " + targetCount + " ids exist. Nothing was erased.");
  }

  private List<Receipt> waitForReceipts(ApiClient client, List<String> paths)
      throws IOException, InterruptedException {
    Receipt.State finalState = stopsWhenSaved ? Receipt.State.SAVED : Receipt.State.ERASED;
    while (true) {
      List<Receipt> receipts = new ArrayList<>();
      for (String path : paths) {
        receipts.add(readReceipt(client, path));
      }
      Receipt slowest = Collections.min(receipts, Comparator.comparing(Receipt::state));
      boolean isFinished = slowest.state().compareTo(finalState) >= 0;
      printProgress(formatProgress(receipts, slowest), isFinished);
      if (isFinished) {
        return receipts;
      }
      Thread.sleep(POLL_PERIOD);
    }
  }

  /** Retries while the node is unreachable or answers 5xx. */
  private static Receipt readReceipt(ApiClient client, String path)
      throws IOException, InterruptedException {
    return AdminJson.MAPPER.treeToValue(
        Retries.callWithRetries(
            () -> client.getJson(path),
            failure -> !(failure instanceof ApiException error) || error.getStatus() >= 500),
        Receipt.class);
  }

  private static String formatProgress(List<Receipt> receipts, Receipt slowest) {
    long purgedCount = receipts.stream().mapToLong(Receipt::purgedCount).sum();
    long targetCount = receipts.stream().mapToLong(Receipt::targetCount).sum();
    int filledWidth = (int) (BAR_WIDTH * purgedCount / targetCount);
    String line =
        "[%s%s] %d/%d %s"
            .formatted(
                "#".repeat(filledWidth),
                "-".repeat(BAR_WIDTH - filledWidth),
                purgedCount,
                targetCount,
                AdminJson.formatConstant(slowest.state()));
    return slowest.owed().stream()
        .min(Comparator.comparing(Obligation::task))
        .map(
            first ->
                "%s; node %d owes %s %s"
                    .formatted(
                        line,
                        first.node(),
                        AdminJson.formatConstant(first.task()),
                        Objects.requireNonNullElse(first.consumer(), ""))
                    .strip())
        .orElse(line);
  }

  /** Redraws one line on a terminal, and otherwise prints a line for each change. */
  private void printProgress(String line, boolean isFinished) {
    if (Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent()) {
      System.err.print("\r" + line + "\033[K" + (isFinished ? "\n" : ""));
    } else if (!line.equals(lastProgressLine)) {
      System.err.println(line);
    }
    lastProgressLine = line;
  }
}
