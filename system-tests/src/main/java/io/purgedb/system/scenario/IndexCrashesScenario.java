package io.purgedb.system.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/**
 * Documents are created and purged in batches, first in, first out, so the purged ones are in index
 * files by then. A purge spares the first document of its batch, which every later search must
 * find.
 */
@Command(
    name = "index-crashes",
    description = "Kills nodes during purges and compaction, and checks every index.")
final class IndexCrashesScenario extends ClusterScenario {
  private static final int PURGES_PER_BATCH = 100;
  private static final int WRITER_COUNT = 6;
  private static final int BATCHES_PER_QUERY = 50;
  private static final Duration QUERY_PERIOD = Duration.ofMillis(200);
  private static final Duration COMPACTION_PERIOD = Duration.ofSeconds(3);

  @Option(names = "--kills", description = "SIGKILLs of one node, or of all three at once.")
  private int killCount = 200;

  @Option(names = "--purge-rate", description = "Purged documents per second.")
  private int purgeRate = 3_000;

  @Option(names = "--documents", description = "Documents that await their purge.")
  private int documentCount = 100_000;

  @Option(names = "--shards", description = "The q of the database.")
  private int shardCount = 8;

  @Option(names = "--seed", description = "Selects the nodes and times of the kills.")
  private long seed = 1;

  private final AtomicInteger batchCount = new AtomicInteger();
  private final Map<Integer, Map<String, Object>> purgeByBatch = new ConcurrentHashMap<>();
  private final List<Integer> purgedBatches = new CopyOnWriteArrayList<>();
  private final LongAdder queryCount = new LongAdder();
  private final LongAdder compactionCount = new LongAdder();

  @Override
  void runScenario(TestCluster cluster) {
    TestDatabase database = TestDatabase.createDatabase(cluster.getEndpoints(), shardCount);
    BulkClient client = new BulkClient(cluster.getEndpoints(), database);
    while (batchCount.get() < getBacklogBatchCount()) {
      createBatch(client);
    }
    double startSeconds = getElapsedSeconds();
    try (BackgroundTasks tasks = new BackgroundTasks()) {
      Duration writerPeriod =
          Duration.ofSeconds((long) WRITER_COUNT * PURGES_PER_BATCH).dividedBy(purgeRate);
      for (int index = 0; index < WRITER_COUNT; index++) {
        tasks.startRepeating(writerPeriod, () -> replaceBatch(client));
      }
      for (TestNode node : cluster.getNodes()) {
        BulkClient nodeClient = new BulkClient(List.of(node.getEndpoint()), database);
        tasks.startRepeating(QUERY_PERIOD, () -> checkPurgedBatches(nodeClient));
      }
      tasks.startRepeating(COMPACTION_PERIOD, () -> requestCompaction(client));
      killNodes(cluster, tasks);
      expireIndexes(new ClusterAdmin(cluster));
    }
    long purgeCount = (long) purgedBatches.size() * PURGES_PER_BATCH;
    printProgress(
        "%,d purges (%,.0f/s), %,d compaction requests, %,d searches without a purged hit"
            .formatted(
                purgeCount,
                purgeCount / (getElapsedSeconds() - startSeconds),
                compactionCount.sum(),
                queryCount.sum()));
    assertThat(queryCount.sum()).as("checked searches").isPositive();
    compareWithRebuild(cluster, client);
    new ClusterAdmin(cluster).assertCopiesIdentical();
  }

  private void killNodes(TestCluster cluster, BackgroundTasks tasks) {
    Random random = new Random(seed);
    for (int doneCount = 0; doneCount < killCount && !tasks.isStopped(); ) {
      Polling.sleepFor(Duration.ofMillis(random.nextInt(2_000)));
      boolean killsAll = random.nextInt(4) == 0 && doneCount + 3 <= killCount;
      List<TestNode> nodes =
          killsAll ? cluster.getNodes() : List.of(cluster.getNode(random.nextInt(3)));
      nodes.parallelStream().forEach(TestNode::killProcess);
      cluster.restoreNodes();
      doneCount += nodes.size();
      printProgress(
          "%d kills, %,d purges".formatted(doneCount, purgedBatches.size() * PURGES_PER_BATCH));
    }
  }

  /** The searches go on meanwhile, and must be refused or correct. */
  private void expireIndexes(ClusterAdmin admin) {
    int expiredCount = IntStream.range(0, 3).map(admin::expireIndexes).sum();
    assertThat(expiredCount).as("expired index checkpoints").isPositive();
    Polling.waitUntil(
        "new checkpoints of the expired indexes",
        admin::listIndexConsumers,
        consumers ->
            consumers.stream()
                .allMatch(consumer -> consumer.required("expired_count").intValue() == 0));
    admin.waitUntilCaughtUp();
    printProgress("%d indexes were expired and have rebuilt".formatted(expiredCount));
  }

  private int getBacklogBatchCount() {
    return Math.max(1, documentCount / PURGES_PER_BATCH);
  }

  private int createBatch(BulkClient client) {
    int batch = batchCount.getAndIncrement();
    List<String> ids =
        IntStream.rangeClosed(0, PURGES_PER_BATCH).mapToObj(index -> batch + "-" + index).toList();
    Map<String, Object> purge = client.createDocuments(ids, "patient batch" + batch);
    purge.remove(ids.getFirst());
    purgeByBatch.put(batch, purge);
    return batch;
  }

  private void replaceBatch(BulkClient client) {
    int batch = createBatch(client) - getBacklogBatchCount();
    Polling.waitUntil(
        "the creation of batch " + batch,
        () -> purgeByBatch.containsKey(batch),
        isCreated -> isCreated);
    client.purgeDocuments(requireNonNull(purgeByBatch.remove(batch)));
    purgedBatches.add(batch);
  }

  /** Searches for the newest purged batches, and for a random range of them. */
  private void checkPurgedBatches(BulkClient client) {
    List<Integer> batches = List.copyOf(purgedBatches);
    if (batches.isEmpty()) {
      return;
    }
    for (int endIndex :
        List.of(batches.size(), 1 + ThreadLocalRandom.current().nextInt(batches.size()))) {
      List<Integer> selected = batches.subList(Math.max(0, endIndex - BATCHES_PER_QUERY), endIndex);
      JsonNode result = client.searchIndex("search", formatQuery(selected), 10_000);
      assertThat(result.required("hits").findValuesAsString("id"))
          .containsExactlyInAnyOrderElementsOf(
              selected.stream().map(batch -> batch + "-0").toList());
      assertThat(result.required("total_hits").intValue()).isEqualTo(selected.size());
      queryCount.increment();
    }
  }

  private void requestCompaction(BulkClient client) {
    client.sendRequest("POST", client.database().getPath("_compact"), Map.of()).expectStatus(202);
    compactionCount.increment();
  }

  /** Builds a second index from the documents, and compares both through every node. */
  private void compareWithRebuild(TestCluster cluster, BulkClient client) {
    Object design = Map.of("nouveau", Map.of("text", Map.of("fields", List.of("notes"))));
    cluster.getNode(0).putDocument(client.database().getPath("_design/rebuilt"), design);
    long expectedCount = batchCount.get() + (long) purgeByBatch.size() * PURGES_PER_BATCH;
    for (TestNode node : cluster.getNodes()) {
      BulkClient nodeClient = new BulkClient(List.of(node.getEndpoint()), client.database());
      assertThat(nodeClient.countHits("search", "patient"))
          .as("hits via %s", node)
          .isEqualTo(expectedCount);
      for (int first = 0; first < batchCount.get(); first += BATCHES_PER_QUERY) {
        String query =
            formatQuery(IntStream.range(first, first + BATCHES_PER_QUERY).boxed().toList());
        assertThat(searchWithoutBookmark(nodeClient, "search", query))
            .as("the hits of %s via %s", query, node)
            .isEqualTo(searchWithoutBookmark(nodeClient, "rebuilt", query));
      }
    }
    printProgress(
        "The index equals a rebuild through every node, with %,d documents"
            .formatted(expectedCount));
  }

  /** A bookmark names its index, so it differs between two indexes with the same content. */
  private static JsonNode searchWithoutBookmark(
      BulkClient client, String designName, String query) {
    return client.searchIndex(designName, query, 10_000).asObject().without("bookmark");
  }

  private static String formatQuery(List<Integer> batches) {
    return batches.stream().map(batch -> "batch" + batch).collect(Collectors.joining("+"));
  }
}
