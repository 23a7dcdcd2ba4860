package io.purgedb.cli;

import static io.purgedb.cli.TextTable.formatCount;

import io.purgedb.admin.AdminJson;
import io.purgedb.admin.ClusterStatus;
import io.purgedb.admin.VerifyResult;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.node.ConfigException;
import io.purgedb.node.NodeConfig;
import io.purgedb.runtime.Futures;
import io.purgedb.transfer.ApiException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the steps of {@code POST /{db}/_verify} for every copy, several per node at a time. */
@Command(
    name = "verify",
    description = "Compare the documents, covers and indexes of all copies.",
    footer = "Exit status: 0 if they are identical, 3 if they differ, 1 if a copy is unverified.")
final class VerifyCommand implements Callable<Integer> {
  private record Copy(String database, int shard, int node) {
    @Override
    public String toString() {
      return database + " shard " + shard + " on node " + node;
    }
  }

  private static final int DIFFERENCE_EXIT_CODE = 3;
  private static final int MAX_CONCURRENCY = 16;
  private static final long PROGRESS_PERIOD_SECONDS = 5;

  @Mixin ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--database", paramLabel = "NAME", description = "Default: all databases.")
  @Nullable String database;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "The copies that each node verifies at a time, 1 to 16. Default: 2.")
  int concurrency = 2;

  @Option(
      names = "--quick",
      description = "Checks only the logs' checksums and the copies' digests, and no index.")
  boolean isQuick;

  private final int runId = ThreadLocalRandom.current().nextInt(1, Integer.MAX_VALUE);
  private final AtomicLong checkedCount = new AtomicLong();
  private final AtomicLong changingCount = new AtomicLong();
  private final AtomicLong differenceCount = new AtomicLong();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private final AtomicInteger unverifiedCount = new AtomicInteger();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    NodeConfig.checkRange("--concurrency", concurrency, 1, MAX_CONCURRENCY);
    long startNanos = System.nanoTime();
    List<Copy> copies;
    try (ApiClient client = connection.createClient()) {
      copies = listCopies(client);
      verifyCopies(client, copies);
    }
    System.out.printf(
        Locale.ROOT,
        "Checked %,d records of %d copies in %.1f s; omitted %,d comparisons of changing documents.%n",
        checkedCount.get(),
        copies.size(),
        (System.nanoTime() - startNanos) / 1e9,
        changingCount.get());
    if (differenceCount.get() == 0 && unverifiedCount.get() == 0) {
      System.out.println(
          isQuick
              ? "All logs are intact, and all copies have equal digests. No index was checked."
              : "All copies and indexes are identical.");
      return 0;
    }
    System.out.printf(
        "Found %d differences; %d copies are unverified.%n",
        differenceCount.get(), unverifiedCount.get());
    return differenceCount.get() > 0 ? DIFFERENCE_EXIT_CODE : PurgeDbCommand.FAILURE_EXIT_CODE;
  }

  private List<Copy> listCopies(ApiClient client) throws IOException, InterruptedException {
    if (database == null) {
      // This reads the latest metadata, so that a stale cache omits no database.
      client.getJson("/_all_dbs?limit=0");
    }
    ClusterStatus status =
        AdminJson.MAPPER.treeToValue(client.getJson("/_cluster/status"), ClusterStatus.class);
    List<Copy> copies = new ArrayList<>();
    for (ClusterStatus.Database each : status.databases()) {
      if (isSelected(each.name())) {
        for (int shard = 0; shard < each.placement().size(); shard++) {
          for (int node : each.placement().get(shard)) {
            copies.add(new Copy(each.name(), shard, node));
          }
        }
      }
    }
    if (database != null && copies.isEmpty()) {
      throw new ConfigException("--database " + database + " does not exist");
    }
    return copies;
  }

  /** A standby and a retained registry count under their names with and without the prefix. */
  private boolean isSelected(String name) {
    String publicName =
        Stream.of(DatabaseState.Linked.NAME_PREFIX, DatabaseState.Retained.NAME_PREFIX)
            .filter(name::startsWith)
            .findFirst()
            .map(prefix -> name.substring(prefix.length()))
            .orElse(name);
    return !DatabaseState.hasNamePrefix(publicName)
        && (database == null || database.equals(name) || database.equals(publicName));
  }

  private void verifyCopies(ApiClient client, List<Copy> copies)
      throws InterruptedException, ExecutionException {
    Map<Integer, ExecutorService> executorsByNode = new HashMap<>();
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (Copy copy : copies) {
      ExecutorService executor =
          executorsByNode.computeIfAbsent(
              copy.node(),
              _ -> Executors.newFixedThreadPool(concurrency, Thread.ofVirtual().factory()));
      tasks.add(CompletableFuture.runAsync(() -> verifyCopy(client, copy), executor));
    }
    executorsByNode.values().forEach(ExecutorService::shutdown);
    for (ExecutorService executor : executorsByNode.values()) {
      while (!executor.awaitTermination(PROGRESS_PERIOD_SECONDS, TimeUnit.SECONDS)) {
        System.err.printf(
            "%d of %d copies, %s records%n",
            finishedCount.get(), copies.size(), formatCount(checkedCount.get()));
      }
    }
    Futures.collectAll(tasks).get();
  }

  private void verifyCopy(ApiClient client, Copy copy) {
    String path =
        (DatabaseState.hasNamePrefix(copy.database())
                    ? "/_cluster/_verify?database=%s&"
                    : "/%s/_verify?")
                .formatted(ApiClient.encodeComponent(copy.database()))
            + (isQuick ? "quick=true&" : "")
            + "shard=%d&node=%d&run=%d&cursor=".formatted(copy.shard(), copy.node(), runId);
    try {
      Long cursor = 0L;
      while (cursor != null) {
        String stepPath = path + cursor;
        VerifyResult result =
            AdminJson.MAPPER.treeToValue(
                Retries.callWithRetries(
                    () -> client.sendJson("POST", stepPath, Map.of()), VerifyCommand::isTransient),
                VerifyResult.class);
        checkedCount.addAndGet(result.checkedCount());
        changingCount.addAndGet(result.changingCount());
        for (VerifyResult.Difference difference : result.differences()) {
          differenceCount.addAndGet(difference.count());
          printFinding(copy, describeDifference(difference));
        }
        cursor = result.nextCursor();
      }
    } catch (IOException | InterruptedException failure) {
      unverifiedCount.incrementAndGet();
      printFinding(copy, "unverified: " + failure.getMessage());
    }
    finishedCount.incrementAndGet();
  }

  /** Retries of an unavailable copy would add their timeout once for each copy of its node. */
  private static boolean isTransient(IOException failure) {
    return failure instanceof ApiException error
        && error.getStatus() == 503
        && !error.getError().equals(VerifyResult.COPY_UNAVAILABLE_ERROR);
  }

  private static void printFinding(Copy copy, String finding) {
    System.out.println(TextTable.removeControls(copy + ": " + finding));
  }

  private static String describeDifference(VerifyResult.Difference difference) {
    return formatCount(difference.count())
        + switch (difference.kind()) {
          case DOCUMENTS -> " document(s) differ from " + difference.subject();
          case COVERS -> " purge cover(s) differ from " + difference.subject();
          case RECORDS -> " stored record(s) differ from their digests in memory";
          case INDEX -> " document(s) differ from their terms in index " + difference.subject();
        };
  }
}
