package io.purgedb.index.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.http.query.QueryRoutes;
import io.purgedb.index.oracle.BruteForceSearch.Match;
import io.purgedb.index.oracle.SearchGenerator.Search;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.DocumentKey;
import io.purgedb.node.Worker;
import io.purgedb.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Compares the responses of a simulated cluster with a brute-force search: ids, revisions, order,
 * scores, counts, facets and pages, through updates, purges of the best hits, flushes, merges,
 * erasure passes and restarts.
 *
 * <p>The properties {@code purgedb.oracle.seeds} and {@code purgedb.oracle.firstSeed} select the
 * seeds, and {@code purgedb.oracle.scale} multiplies the number of documents.
 */
class SearchOracleTest {
  private static final int ROUND_COUNT = 5;
  private static final int SEARCHES_PER_ROUND = 50;
  private static final String DESIGN =
      """
      {"nouveau":{"text":{"fields":["title","note","name","code","born","summary"],
        "value_fields":{"age":"double","born":"string","city":"string","_id":"string"}}}}""";

  private record Layout(int nodeCount, int shardCount, boolean isPartitioned, int documentCount) {}

  private static final List<Layout> LAYOUTS =
      List.of(
          new Layout(1, 1, false, 20_000),
          new Layout(1, 6, true, 12_000),
          new Layout(3, 4, true, 5000),
          new Layout(5, 16, false, 2500));

  private final Map<String, Corpus.Entry> entries = new LinkedHashMap<>();
  private final Map<String, DocumentKey> keys = new HashMap<>();
  private final List<String> ids = new ArrayList<>();
  private SplittableRandom random;
  private Layout layout;
  private Corpus corpus;
  private QueryCluster cluster;
  private SimulatedClient client;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("purgedb.oracle.firstSeed", 0);
    return LongStream.range(
        firstSeed, firstSeed + Long.getLong("purgedb.oracle.seeds", LAYOUTS.size()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void searchesEqualABruteForceScan(long seed) {
    random = new SplittableRandom(seed);
    layout = LAYOUTS.get((int) (seed % LAYOUTS.size()));
    corpus = new Corpus(random);
    int documentCount = layout.documentCount * Integer.getInteger("purgedb.oracle.scale", 1);
    cluster =
        new QueryCluster(
            layout.nodeCount,
            layout.shardCount,
            layout.isPartitioned,
            drawConfig(seed, documentCount));
    connectClient();
    cluster.write("_design/search", DESIGN);
    for (int round = 0; round < ROUND_COUNT; round++) {
      writeEntries(drawNewIds(round == 0 ? documentCount * 3 / 5 : documentCount / 10));
      writeEntries(drawKnownIds(documentCount / 20));
      purgeEntries(drawKnownIds(documentCount / 50));
      changeSegments((int) ((seed + round) % ROUND_COUNT));
      SearchGenerator generator =
          new SearchGenerator(random, corpus, List.copyOf(entries.values()), layout.isPartitioned);
      for (int index = 0; index < SEARCHES_PER_ROUND; index++) {
        Search search = generator.drawSearch();
        try {
          verifySearch(search);
        } catch (AssertionError | RuntimeException failure) {
          throw new AssertionError(
              "seed %d, round %d, %s: %s".formatted(seed, round, search, failure), failure);
        }
      }
    }
  }

  private Worker.Config drawConfig(long seed, int documentCount) {
    IndexConfig defaults = IndexConfig.DEFAULT;
    return new Worker.Config(
        Worker.Config.DEFAULT.store(),
        Worker.Config.DEFAULT.replication(),
        new IndexConfig(
            defaults.erasureDeadlineNanos(),
            defaults.pollIntervalNanos(),
            defaults.commitIntervalNanos(),
            defaults.batchIntervalNanos(),
            defaults.bufferBudgetBytes(),
            Math.min(documentCount / random.nextInt(4, 20), defaults.maxBufferDocumentCount()),
            defaults.maxBatchDocumentCount(),
            // Some batches are written in one task, and others in several.
            random.nextInt(8 << 10, 16 << 10),
            random.nextInt(2, 5),
            random.nextBoolean() ? 64 : defaults.blockSizeBytes(),
            Integer.MAX_VALUE,
            defaults.maxOpenFileCount(),
            // From a cache that never evicts to one that admits only term blocks.
            (16L << 20) >> (seed % 5 * 3)));
  }

  private void connectClient() {
    int nodeId = random.nextInt(layout.nodeCount);
    RouteTable routes = new RouteTable();
    new QueryRoutes(
            cluster.getQueries(nodeId),
            cluster.createAttachmentService(nodeId),
            cluster.createPipeline(nodeId))
        .addTo(routes);
    client = new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);
  }

  private void changeSegments(int step) {
    switch (step) {
      case 1 -> cluster.scheduler.runFor(Duration.ofSeconds(20));
      case 2 -> {
        for (int nodeId = 0; nodeId < layout.nodeCount; nodeId++) {
          for (Worker worker : cluster.getWorkers(nodeId)) {
            cluster.await(
                worker.getIndexManager().getErasure().compact(cluster.getDatabase().id()));
          }
        }
      }
      case 3 -> {
        for (int nodeId = 0; nodeId < layout.nodeCount; nodeId++) {
          cluster.restartNode(nodeId);
        }
        connectClient();
      }
      default -> {}
    }
  }

  private List<String> drawNewIds(int count) {
    int start = ids.size();
    while (ids.size() < start + count) {
      String id = (layout.isPartitioned ? corpus.drawPartition() + ":" : "") + "d" + ids.size();
      ids.add(id);
      keys.put(id, cluster.getDatabase().computeKey(id.getBytes(UTF_8)));
    }
    return ids.subList(start, ids.size());
  }

  private List<String> drawKnownIds(int count) {
    return Stream.generate(() -> ids.get(random.nextInt(ids.size())))
        .limit(count)
        .distinct()
        .toList();
  }

  private void writeEntries(List<String> writtenIds) {
    writtenIds.forEach(id -> entries.put(id, corpus.drawEntry(id)));
    for (int start = 0; start < writtenIds.size(); start += 200) {
      cluster.await(
          Futures.collectAll(
              writtenIds.subList(start, Math.min(start + 200, writtenIds.size())).stream()
                  .map(
                      id ->
                          cluster.startWrite(
                              id, QueryCluster.createContent(corpus.formatBody(entries.get(id)))))
                  .toList()));
    }
  }

  private void purgeEntries(List<String> purgedIds) {
    List<String> liveIds = purgedIds.stream().filter(id -> entries.remove(id) != null).toList();
    for (int start = 0; start < liveIds.size(); start += 200) {
      cluster.purge(liveIds.subList(start, Math.min(start + 200, liveIds.size())));
    }
  }

  private void verifySearch(Search search) {
    List<String> bestIds = verifyPages(search);
    if (random.nextInt(4) == 0) {
      // Whatever the engine has stored about the best postings of these terms is now outdated.
      List<String> removedIds = bestIds.subList(0, Math.min(bestIds.size(), 40));
      purgeEntries(removedIds.stream().skip(2).toList());
      writeEntries(removedIds.stream().limit(2).toList());
      verifyPages(search);
    }
  }

  /** Reads up to three pages, and returns their ids. */
  private List<String> verifyPages(Search search) {
    BruteForceSearch scan = scanEntries(search);
    BruteForceSearch.Weights weights = scan.computeWeights();
    Map<String, Match> matches = scan.findMatches(weights);
    PageChecker checker = new PageChecker(search, corpus, keys::get);
    JsonNode page = sendSearch(search, null);
    List<String> hitIds = new ArrayList<>(checker.verifyPage(page, matches));
    for (int count = random.nextInt(-2, 3); count > 0 && !hitIds.isEmpty(); count--) {
      if (random.nextInt(4) == 0) {
        // A bookmark keeps the weights of the first page, and outlives its document.
        purgeEntries(List.of(hitIds.getLast()));
        purgeEntries(drawKnownIds(10));
        matches = scanEntries(search).findMatches(weights);
      }
      page = sendSearch(search, page.get("bookmark").stringValue());
      hitIds.addAll(checker.verifyPage(page, matches));
    }
    return hitIds;
  }

  private BruteForceSearch scanEntries(Search search) {
    String prefix = search.partition() == null ? "" : search.partition() + ":";
    return new BruteForceSearch(
        search.query(),
        entries.values().stream().filter(entry -> entry.id().startsWith(prefix)).toList());
  }

  private JsonNode sendSearch(Search search, String bookmark) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    body.put("q", search.query().formatQuery()).put("limit", search.limit());
    search.sort().forEach(body.putArray("sort")::add);
    if (search.partition() != null) {
      body.put("partition", search.partition());
    }
    if (bookmark != null) {
      body.put("bookmark", bookmark);
    }
    if (search.hasFacets()) {
      body.put("counts", "city").put("ranges", PageChecker.RANGES);
    }
    SimulatedClient.Reply reply =
        client.sendPost("/patients/_design/search/_nouveau/text", body.toString());
    assertThat(reply.status()).as("%s", reply.json()).isEqualTo(200);
    for (JsonNode hit : reply.json().get("hits")) {
      assertThat(cluster.revisions.get(hit.get("id").stringValue()))
          .as("revision of %s", hit)
          .hasToString(hit.get("rev").stringValue());
    }
    return reply.json();
  }
}
