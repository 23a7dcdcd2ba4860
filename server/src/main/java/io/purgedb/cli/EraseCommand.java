package io.purgedb.cli;

import io.purgedb.admin.AdminJson;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.ErasureService.DryRun;
import io.purgedb.erasure.Obligation;
import io.purgedb.erasure.Receipt;
import io.purgedb.http.Json;
import io.purgedb.http.erasure.ErasureRoutes;
import io.purgedb.node.ConfigException;
import io.purgedb.transfer.ApiException;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.util.RawValue;

/**
 * Submits the ids of a file or a selector as erasure orders, and follows their receipts, or
 * releases orders.
 */
@Command(
    name = "erase",
    description =
        "Erase the documents whose ids a file lists, or the matches of a selector, and print the receipts.")
final class EraseCommand implements Callable<Integer> {
  /** Leaves room below the 8 MiB limit of a request. */
  private static final int MAX_ORDER_BYTES = 7 << 20;

  private static final int BAR_WIDTH = 30;
  private static final Duration POLL_PERIOD = Duration.ofMillis(200);

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Mixin ScopeOptions scope = new ScopeOptions();

  @Parameters(index = "0", paramLabel = "DATABASE", description = "The name of the database.")
  String database = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "FILE",
      description = "UTF-8 text with one id on each line, or a CSV file with --column.")
  @Nullable Path file;

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description = "Kept in the receipt, such as a case number. Required without --dry-run.")
  String reference = "";

  @Option(names = "--dry-run", description = "Count the documents, and erase nothing.")
  boolean isDryRun;

  @Option(
      names = "--until-saved",
      description = "Exit once the purges are saved, without waiting for the erasure.")
  boolean stopsWhenSaved;

  @Option(
      names = "--column",
      paramLabel = "NAME",
      description = "Read FILE as CSV, and take the ids from the column with this header.")
  @Nullable String columnName;

  @Option(
      names = "--verbatim",
      description = "Treat quotes, spaces and delimiters as part of an id.")
  boolean isVerbatim;

  @Option(
      names = "--allow-unknown",
      description = "Also purge the ids that match no document and were never purged.")
  boolean allowsUnknownIds;

  @Option(
      names = "--max-matches",
      paramLabel = "N",
      description = "With --selector: erase nothing if more match. Default: ${DEFAULT-VALUE}.")
  long maxMatchCount = ErasureService.DEFAULT_MAX_MATCH_COUNT;

  @Option(
      names = "--no-standing",
      description = "Release the orders at once, so that the ids can be written again.")
  boolean releasesAtOnce;

  @Option(
      names = "--release",
      paramLabel = "ORDER_ID",
      description = "Release this standing order, and erase nothing. Repeatable; replaces FILE.")
  List<String> releasedOrderIds = new ArrayList<>();

  @Option(
      names = "--confirm",
      description = "With --release: also if devices may then write the documents back.")
  boolean confirmsRelease;

  private String lastProgressLine = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    String path = scope.getPath(database) + "/_erasures";
    RawValue selector = scope.readSelector();
    boolean releases = !releasedOrderIds.isEmpty();
    if (Collections.frequency(List.of(file != null, selector != null, releases), true) != 1
        || (releases && isDryRun)) {
      throw new ConfigException(
          "pass either FILE, --selector FILE, or --release ORDER_ID without --dry-run");
    }
    if (!releases && !isDryRun && reference.isBlank()) {
      throw new ConfigException("--reference is required without --dry-run");
    }
    if (file != null) {
      return eraseDocuments(path, file);
    }
    if (selector != null) {
      return eraseMatches(path, selector);
    }
    try (ApiClient client = connection.createClient()) {
      for (String orderId : releasedOrderIds) {
        printReceipt(
            client.sendJson(
                "POST",
                path
                    + "/"
                    + ApiClient.encodeComponent(orderId)
                    + "/release"
                    + (confirmsRelease ? "?confirm=true" : ""),
                Map.of()));
      }
    }
    return 0;
  }

  private int eraseDocuments(String path, Path idFile) throws IOException, InterruptedException {
    IdListFile idList = new IdListFile(idFile);
    IdResolver resolver = new IdResolver(idList, idList.readEntries(columnName), isVerbatim);
    try (ApiClient client = connection.createClient()) {
      Set<String> unknownIds = new HashSet<>();
      previewOrders(client, path, splitIntoOrders(resolver.listCandidateIds()))
          .forEach(preview -> unknownIds.addAll(preview.unknownIds()));
      List<IdListFile.Entry> entries = resolver.resolveIds(unknownIds);
      List<List<String>> orders =
          splitIntoOrders(entries.stream().map(IdListFile.Entry::text).toList());
      reportUnknownIds(
          entries.stream().filter(entry -> unknownIds.contains(entry.text())).toList(),
          entries.size());
      if (isDryRun) {
        long matchedCount =
            previewOrders(client, path, orders).stream().mapToLong(DryRun::matchedCount).sum();
        System.out.println(
            matchedCount + " of " + entries.size() + " ids exist. Nothing was erased.");
        return 0;
      }
      return runOrders(
          client, path, orders.stream().map(ids -> Map.<String, Object>of("ids", ids)).toList());
    }
  }

  private int eraseMatches(String path, RawValue selector)
      throws IOException, InterruptedException {
    Map<String, Object> order = Map.of("selector", selector, "max_matches", maxMatchCount);
    try (ApiClient client = connection.createClient()) {
      if (!isDryRun) {
        return runOrders(client, path, List.of(order));
      }
      JsonNode preview = client.sendJson("POST", path + "?dry_run=true", order);
      System.out.println(
          preview.required("matched_count").asLong() + " documents match. Nothing was erased.");
      return 0;
    }
  }

  private int runOrders(ApiClient client, String path, List<Map<String, Object>> orders)
      throws IOException, InterruptedException {
    List<String> receiptPaths = new ArrayList<>();
    for (Map<String, Object> targets : orders) {
      Map<String, Object> order = new HashMap<>(targets);
      order.putAll(Map.of("reference", reference, "standing", !releasesAtOnce));
      String orderId = client.sendJson("POST", path, order).required("id").stringValue();
      System.err.println("Order " + orderId + " is accepted, and continues if this command stops.");
      receiptPaths.add(path + "/" + orderId);
    }
    List<JsonNode> receipts = waitForReceipts(client, receiptPaths);
    receipts.forEach(EraseCommand::printReceipt);
    for (JsonNode receipt : receipts) {
      if (receipt.hasNonNull("error")) {
        throw new IOException(
            "order "
                + receipt.path("id").asString()
                + " failed: "
                + receipt.path("error").asString());
      }
      explainOutcome(AdminJson.MAPPER.treeToValue(receipt, Receipt.class));
    }
    return 0;
  }

  private static void printReceipt(JsonNode receipt) {
    System.out.writeBytes(Json.serialize(receipt));
    System.out.println();
  }

  private void explainOutcome(Receipt receipt) {
    if (receipt.matchedCount() == 0 && file == null) {
      System.err.printf("Warning: order %s matched no document.%n", receipt.id());
    } else if (receipt.matchedCount() == 0) {
      System.err.printf(
          "Warning: order %s matched no document. Of its %s ids, %s never existed, and any others were purged earlier.%n",
          receipt.id(), receipt.targetCount(), receipt.unknownCount());
    }
    if (receipt.retainedCount() > 0) {
      System.err.printf(
          "Order %s retains %s documents under the legal holds %s, and erases them once those are released.%n",
          receipt.id(), receipt.retainedCount(), String.join(", ", receipt.legalHolds()));
    }
    if (receipt.standing()) {
      System.err.println(
          "Writes of the %s get 403 until erase is run with --release %s."
              .formatted(file == null ? "matches" : "ids", receipt.id()));
    }
  }

  /** Prints each entry, and throws if there is one and {@code --allow-unknown} is absent. */
  private void reportUnknownIds(List<IdListFile.Entry> unknownEntries, int idCount) {
    for (IdListFile.Entry entry : unknownEntries) {
      System.err.printf(
          "%s, line %s: %s matches no document and was never purged%n",
          file, entry.lineNumber(), IdResolver.quoteId(entry.text()));
    }
    if (!unknownEntries.isEmpty() && !allowsUnknownIds) {
      throw new ConfigException(
          unknownEntries.size()
              + " of "
              + idCount
              + " ids are unknown, so nothing was erased. Correct them, pass --column NAME if the"
              + " file has a header, or pass --allow-unknown");
    }
  }

  private static List<List<String>> splitIntoOrders(Collection<String> ids) {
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

  private static List<DryRun> previewOrders(
      ApiClient client, String path, List<List<String>> orders)
      throws IOException, InterruptedException {
    List<DryRun> previews = new ArrayList<>();
    for (List<String> ids : orders) {
      JsonNode result = client.sendJson("POST", path, Map.of("ids", ids, "dry_run", true));
      previews.add(AdminJson.MAPPER.treeToValue(result, DryRun.class));
    }
    return previews;
  }

  /** Returns the signed receipts. */
  private List<JsonNode> waitForReceipts(ApiClient client, List<String> paths)
      throws IOException, InterruptedException {
    Receipt.State finalState = stopsWhenSaved ? Receipt.State.SAVED : Receipt.State.HELD;
    while (true) {
      List<JsonNode> signedReceipts = new ArrayList<>();
      for (String path : paths) {
        signedReceipts.add(readReceipt(client, path));
      }
      List<Receipt> receipts =
          signedReceipts.stream()
              .map(json -> AdminJson.MAPPER.treeToValue(json, Receipt.class))
              .toList();
      Receipt slowest = Collections.min(receipts, Comparator.comparing(Receipt::state));
      boolean isFinished = slowest.state().compareTo(finalState) >= 0;
      printProgress(formatProgress(receipts, slowest), isFinished);
      if (isFinished) {
        receipts.stream()
            .flatMap(receipt -> Objects.requireNonNull(receipt.unerasedDisks()).stream())
            .distinct()
            .forEach(
                disk ->
                    System.err.println(
                        "A disk of node "
                            + disk.node()
                            + " may still hold the documents: "
                            + AdminJson.formatConstant(disk.cause())));
        return signedReceipts;
      }
      Thread.sleep(POLL_PERIOD);
    }
  }

  /** Retries while the node is unreachable or answers 5xx. */
  private static JsonNode readReceipt(ApiClient client, String path)
      throws IOException, InterruptedException {
    return Retries.callWithRetries(
        () -> client.getJson(path),
        failure -> !(failure instanceof ApiException error) || error.getStatus() >= 500);
  }

  private static String formatProgress(List<Receipt> receipts, Receipt slowest) {
    long purgedCount = receipts.stream().mapToLong(Receipt::purgedCount).sum();
    long targetCount = receipts.stream().mapToLong(Receipt::targetCount).sum();
    int filledWidth = (int) (BAR_WIDTH * purgedCount / Math.max(1, targetCount));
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
