package io.purgedb.system.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/**
 * Documents are created and purged in batches. A purge spares the first document of its batch. The
 * first batches are created before the split, so the cut-off node holds them.
 */
@Command(
    name = "long-split",
    description = "Cuts off a node during millions of purges, and checks its reseed.")
final class LongSplitScenario extends ClusterScenario {
  private static final int PURGES_PER_BATCH = 1_000;
  private static final int CUT_OFF_INDEX = 2;

  @Option(names = "--purges", description = "Documents that are purged during the split.")
  private int purgeCount = 20_000_000;

  @Option(names = "--documents", description = "Those of them that the cut-off node holds.")
  private int staleDocumentCount = 100_000;

  @Option(names = "--shards", description = "The q of the database.")
  private int shardCount = 128;

  @Option(names = "--clients", description = "Concurrent bulk requests.")
  private int clientCount = 8;

  private final AtomicLong savedPurgeCount = new AtomicLong();
  private final LongAccumulator peakLogBytes = new LongAccumulator(Math::max, 0);

  @Override
  void runScenario(TestCluster cluster) {
    TestDatabase database = TestDatabase.createDatabase(cluster.getEndpoints(), shardCount);
    ClusterAdmin admin = new ClusterAdmin(cluster);
    BulkClient client = new BulkClient(cluster.getEndpoints().subList(0, CUT_OFF_INDEX), database);
    List<Map<String, Object>> stalePurges =
        IntStream.range(0, getStaleBatchCount())
            .mapToObj(batch -> createBatch(client, batch))
            .toList();
    admin.assertCopiesIdentical();

    cluster.getNetwork().isolateNodes(List.of(CUT_OFF_INDEX));
    double splitSeconds = getElapsedSeconds();
    try (BackgroundTasks sampler = new BackgroundTasks()) {
      sampler.startRepeating(Duration.ofSeconds(1), () -> samplePurgeLogs(admin));
      sampler.startRepeating(
          Duration.ofSeconds(10),
          () ->
              printProgress(
                  "%,d purges, purge log of %,d bytes"
                      .formatted(savedPurgeCount.get(), samplePurgeLogs(admin))));
      savePurges(client, stalePurges);
      printProgress(
          "%,d purges saved, %,.0f/s"
              .formatted(
                  savedPurgeCount.get(),
                  savedPurgeCount.get() / (getElapsedSeconds() - splitSeconds)));
      Polling.waitUntil(
          "the truncation of the purge logs during the split",
          () -> samplePurgeLogs(admin),
          bytes -> bytes == 0);
    }
    printProgress("Peak purge log of a node: %,d bytes".formatted(peakLogBytes.get()));
    reportRegistrySize(cluster, admin);

    reseedNode(cluster, database);
    admin.assertCopiesIdentical();
    cluster.getNode(0).killProcess();
    assertContent(new BulkClient(List.of(cluster.getNode(CUT_OFF_INDEX).getEndpoint()), database));
  }

  private int getBatchCount() {
    return Math.ceilDiv(purgeCount, PURGES_PER_BATCH);
  }

  private int getStaleBatchCount() {
    return Math.clamp(staleDocumentCount / PURGES_PER_BATCH, 1, getBatchCount());
  }

  private static List<String> listIds(int batch) {
    return IntStream.rangeClosed(0, PURGES_PER_BATCH)
        .mapToObj(index -> formatId(batch, index))
        .toList();
  }

  private static String formatId(int batch, int index) {
    return "patient-" + (1_000_000_000L + (long) batch * (PURGES_PER_BATCH + 1) + index);
  }

  private static Map<String, Object> createBatch(BulkClient client, int batch) {
    Map<String, Object> purge = client.createDocuments(listIds(batch), "patient batch" + batch);
    purge.remove(formatId(batch, 0));
    return purge;
  }

  private void savePurges(BulkClient client, List<Map<String, Object>> stalePurges) {
    AtomicInteger nextBatch = new AtomicInteger();
    try (BackgroundTasks writers = new BackgroundTasks()) {
      for (int index = 0; index < clientCount; index++) {
        writers.startTask(
            () -> {
              for (int batch; (batch = nextBatch.getAndIncrement()) < getBatchCount(); ) {
                client.purgeDocuments(
                    batch < stalePurges.size()
                        ? stalePurges.get(batch)
                        : createBatch(client, batch));
                savedPurgeCount.addAndGet(PURGES_PER_BATCH);
              }
            });
      }
    }
  }

  /** Returns the size of the purge logs of the live node on which they are larger. */
  private long samplePurgeLogs(ClusterAdmin admin) {
    long logBytes =
        admin.listNodeTotals().stream()
            .mapToLong(totals -> totals.required("purge_log_bytes").longValue())
            .max()
            .orElseThrow();
    peakLogBytes.accumulate(logBytes);
    return logBytes;
  }

  private void reportRegistrySize(TestCluster cluster, ClusterAdmin admin) {
    JsonNode totals = admin.listNodeTotals().getFirst();
    long registryCount = totals.required("registry_count").longValue();
    assertThat(registryCount).as("registry entries of node0").isEqualTo(savedPurgeCount.get());
    printProgress(
        "Registry: %.1f live bytes per purge; the data directory has %.1f bytes per purge"
            .formatted(
                totals.required("live_bytes").doubleValue() / registryCount,
                (double) cluster.getNode(0).getFiles().measureDataBytes() / registryCount));
  }

  /** Heals the split, and reads purged documents through the returning node until it serves. */
  private void reseedNode(TestCluster cluster, TestDatabase database) {
    TestNode node = cluster.getNode(CUT_OFF_INDEX);
    AtomicLong readCount = new AtomicLong();
    try (BackgroundTasks reader = new BackgroundTasks()) {
      reader.startRepeating(
          Duration.ofMillis(10),
          () -> {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            String id =
                formatId(
                    random.nextInt(getStaleBatchCount()), 1 + random.nextInt(PURGES_PER_BATCH));
            assertThat(node.sendRequest("GET", database.getPath(id), null).status())
                .as("status of the purged %s", id)
                .isIn(404, 503);
            readCount.incrementAndGet();
          });
      long healMillis = System.currentTimeMillis();
      cluster.getNetwork().healLinks();
      Reply refusal =
          Polling.waitUntil(
              node + " to refuse service",
              () -> node.sendRequest("GET", "/_up", null),
              reply ->
                  reply.status() != 503
                      || reply.body().path("reason").asString().contains("reseeding"));
      assertThat(refusal.status()).as("status of /_up before the reseed").isEqualTo(503);
      printProgress(node + " refuses service: " + refusal.body().path("reason").asString());
      long convergedMillis = new ClusterAdmin(cluster).waitUntilCaughtUp();
      node.waitUntilUp();
      printProgress(
          "Reseed time: %.1f s, with %,d reads of purged ids through %s"
              .formatted((convergedMillis - healMillis) / 1e3, readCount.get(), node));
    }
  }

  private void assertContent(BulkClient client) {
    assertThat(client.getDatabaseInfo().required("doc_count").intValue())
        .as("doc_count, with the design document")
        .isEqualTo(getBatchCount() + 1);
    assertThat(client.countHits("search", "patient")).isEqualTo(getBatchCount());
    List<String> sparedIds =
        IntStream.range(0, getBatchCount()).mapToObj(batch -> formatId(batch, 0)).toList();
    assertThat(client.findLiveIds(sparedIds)).isEqualTo(sparedIds);
    for (int batch = 0; batch < getStaleBatchCount(); batch++) {
      assertThat(client.findLiveIds(listIds(batch))).containsExactly(formatId(batch, 0));
    }
    printProgress(
        "The reseeded node has all %,d saved documents, and no purged one"
            .formatted(sparedIds.size()));
  }
}
