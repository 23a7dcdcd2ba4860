package io.purgedb.system.recorder;

import io.purgedb.system.check.Promise;
import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestDatabase;
import io.purgedb.system.harness.TestNode;
import io.purgedb.system.history.NodeState;
import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedHistory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.NullNode;

/** Records a history in a database that is empty except for the text index. */
public final class Recorder {
  private static final int FEED_CLIENT_COUNT = 3;
  private static final int SHARD_AWARE_CLIENT_COUNT = 3;
  private static final int MAX_FINAL_ROUND_COUNT = 10;
  private static final Duration THINK_TIME = Duration.ofMillis(10);
  private static final Duration FEED_PERIOD = Duration.ofMillis(50);
  private static final Duration ACCESS_CHANGE_PERIOD = Duration.ofMillis(200);
  private static final Duration FILLER_PERIOD = Duration.ofMillis(200);
  private static final Duration STATUS_PERIOD = Duration.ofMillis(250);
  private static final Duration FEED_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);

  /** Each is the timeout of one more client, which closes its connection during many requests. */
  private static final List<Duration> SHORT_TIMEOUTS =
      List.of(Duration.ofMillis(4), Duration.ofMillis(25));

  private static final Duration FINAL_ROUND_DELAY = Duration.ofSeconds(3);
  private static final Duration ERASURE_POLL_PERIOD = Duration.ofMillis(500);
  private static final Duration ERASURE_TIMEOUT = Duration.ofMinutes(2);
  private static final int NO_CLIENT_INDEX = -1;
  private static final Pattern WRITE_MEMBER = Pattern.compile("\"write\":\"(\\w+)\"");
  private static final Executor VIRTUAL_THREADS = Thread::startVirtualThread;

  private final List<HttpEndpoint> endpoints;
  private final String databaseName;
  private final HistoryFile file;
  private final ContendedKeys keys = new ContendedKeys();
  private final List<FeedClient> feedClients = new ArrayList<>();
  private final List<CompletableFuture<Void>> clientTasks = new ArrayList<>();
  private final StaticRoutingTable routingTable;
  private final RaceClient raceClient;
  private final ErasureClient erasureClient;
  private final PurgeFeedClient purgeFeedClient;
  private final AccessClient accessClient;
  private volatile boolean isStopped;

  private Recorder(
      List<HttpEndpoint> endpoints,
      String databaseName,
      HistoryFile file,
      SplittableRandom random) {
    this.endpoints = endpoints;
    this.databaseName = databaseName;
    this.file = file;
    routingTable = StaticRoutingTable.fetchTable(endpoints, "/" + databaseName);
    raceClient = new RaceClient(createClients(NO_CLIENT_INDEX, REQUEST_TIMEOUT));
    erasureClient =
        new ErasureClient(createClients(NO_CLIENT_INDEX, FEED_TIMEOUT), keys, random.split());
    purgeFeedClient =
        new PurgeFeedClient(createClients(NO_CLIENT_INDEX, FEED_TIMEOUT), random.split());
    accessClient =
        new AccessClient(
            createClients(NO_CLIENT_INDEX, REQUEST_TIMEOUT),
            routingTable.isPartitioned(),
            random.split());
  }

  /**
   * Runs the clients until {@code faultPhase} returns, and then reads every key through every URL.
   *
   * @param clientCount rounded up to the URL count; each such client keeps to one URL
   * @param faultPhase must leave every URL serving
   * @param finalPhase runs after the load, once the erasure orders are complete
   */
  public static RecordedHistory recordHistory(
      List<HttpEndpoint> endpoints,
      String databaseName,
      Path outputFile,
      int clientCount,
      long seed,
      Consumer<Recorder> faultPhase,
      Consumer<Recorder> finalPhase) {
    try (HistoryFile file = new HistoryFile(outputFile)) {
      SplittableRandom random = new SplittableRandom(seed);
      Recorder recorder = new Recorder(endpoints, databaseName, file, random);
      recorder.createJsonIndex();
      recorder.createView();
      recorder.accessClient.createUsersDatabase();
      recorder.startClients(Math.max(clientCount, endpoints.size()), random);
      try {
        faultPhase.accept(recorder);
      } finally {
        recorder.isStopped = true;
        recorder.clientTasks.forEach(CompletableFuture::join);
      }
      recorder.finishErasure();
      finalPhase.accept(recorder);
      recorder.readFinalState();
      recorder.accessClient.deleteResources();
    }
    return RecordedHistory.readFile(outputFile);
  }

  /**
   * Adds selector orders and deletions of databases. Both rewrite whole logs, which would hide a
   * purged body that a node had failed to overwrite.
   */
  public void enableLogRewrites() {
    erasureClient.enableSelectorOrders();
    accessClient.enableDatabaseDeletions();
  }

  /**
   * Polls {@code safe_to_stop} through every URL. The index of a URL must be the id of its node.
   */
  public void startSafeToStopClients(SplittableRandom random) {
    for (RecordingClient client : createClients(NO_CLIENT_INDEX, FEED_TIMEOUT)) {
      SplittableRandom clientRandom = random.split();
      startLoop(
          () ->
              client.readServerResource(
                  RecordedExchange.Kind.SAFE_TO_STOP,
                  "/_cluster/safe_to_stop?nodes=" + clientRandom.nextInt(endpoints.size())),
          STATUS_PERIOD);
    }
  }

  /** Keeps the clients from creating databases until the returned action runs. */
  public Runnable suspendDatabaseCreations() {
    return accessClient.suspendDatabaseCreations();
  }

  /** Records that {@code state} holds from now until the returned action runs. */
  public Runnable startState(TestNode node, NodeState state) {
    long startMicros = file.getElapsedMicros();
    return () -> appendAction(RecordedExchange.Kind.NODE_STATE, node, startMicros, state);
  }

  /** Creates the documents of the returned client. */
  public UnsavedChangeClient prepareUnsavedChanges(TestNode entryNode, RandomGenerator random) {
    UnsavedChangeClient client =
        new UnsavedChangeClient(
            createClient(entryNode.getEndpoint(), NO_CLIENT_INDEX, 0, REQUEST_TIMEOUT),
            erasureClient,
            random);
    client.createDocuments(keys);
    return client;
  }

  /** Runs rounds of concurrent updates. The caller guarantees that the cluster is healthy. */
  public void runRaces(int raceCount) {
    IntStream.range(0, raceCount).forEach(_ -> raceClient.runRace());
  }

  /** Overloads the node at {@code endpoint} while {@code action} runs. */
  public void overloadDuring(HttpEndpoint endpoint, Runnable action) {
    new OverloadClient(createClient(endpoint, NO_CLIENT_INDEX, 0, REQUEST_TIMEOUT))
        .sendRequestsDuring(action);
  }

  /** Reads the latest keys through {@code node}, which the other clients need not use. */
  public void readThroughNode(TestNode node) {
    RecordingClient client = createClient(node.getEndpoint(), NO_CLIENT_INDEX, 0, FEED_TIMEOUT);
    int key = keys.getKeyCount() - 1;
    Stream.<Runnable>of(
            () -> client.readDocument(key),
            () -> client.readGroupLeaves(key),
            () -> client.listGroup(key),
            () -> client.searchGroup(key))
        .map(request -> CompletableFuture.runAsync(request, VIRTUAL_THREADS))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Records the bodies in the files of each node. */
  public void searchFiles(List<TestNode> nodes) {
    nodes.parallelStream()
        .forEach(
            node ->
                recordAction(
                    RecordedExchange.Kind.FILE_SEARCH, node, () -> findStoredWriteIds(node)));
  }

  /** Runs and records a change of the membership or the files of {@code node}. */
  public void recordChange(RecordedExchange.Kind kind, TestNode node, Runnable change) {
    recordAction(
        kind,
        node,
        () -> {
          change.run();
          return List.of();
        });
  }

  /** Runs and records an action on {@code node}, with its result as the response. */
  private void recordAction(RecordedExchange.Kind kind, TestNode node, Supplier<Object> action) {
    long startMicros = file.getElapsedMicros();
    appendAction(kind, node, startMicros, action.get());
  }

  private void appendAction(
      RecordedExchange.Kind kind, TestNode node, long startMicros, Object value) {
    JsonNode result = JsonMapper.shared().valueToTree(value);
    file.appendExchange(
        new RecordedExchange(
            kind,
            NO_CLIENT_INDEX,
            0,
            startMicros,
            file.getElapsedMicros(),
            node.getUrl(),
            List.of(),
            "",
            "",
            NullNode.getInstance(),
            200,
            result));
  }

  /** Returns the member {@code write} of each body in the files of {@code node}. */
  public static List<String> findStoredWriteIds(TestNode node) {
    return node.getFiles().readAllFiles().values().stream()
        .flatMap(content -> WRITE_MEMBER.matcher(content).results())
        .map(match -> match.group(1))
        .distinct()
        .toList();
  }

  private void createJsonIndex() {
    Object definition =
        Map.of("ddoc", RecordedHistory.JSON_INDEX_ID, "index", Map.of("fields", List.of("group")));
    Polling.waitUntil(
            "the JSON index",
            () ->
                endpoints
                    .getFirst()
                    .sendRequest("POST", "/" + databaseName + "/_index", definition),
            Reply::isDefinite)
        .expectStatus(200);
  }

  /**
   * The values have the member {@code write}, so {@link #findStoredWriteIds} covers the view's
   * files.
   */
  private void createView() {
    Object view =
        Map.of(
            "map",
            "doc => emit(doc.group, {id: doc._id, rev: doc._rev, write: doc.write})",
            "reduce",
            "(keys, values) => values.flat()");
    Object design =
        Map.of("options", Map.of("partitioned", false), "views", Map.of("writes", view));
    TestDatabase.createResource(
        endpoints.getFirst(),
        "/" + databaseName + "/" + RecordedHistory.VIEW_DESIGN_ID,
        design,
        409);
  }

  /** The checker reports an order that is still unfinished after the timeout. */
  private void finishErasure() {
    long deadlineNanos = System.nanoTime() + ERASURE_TIMEOUT.toNanos();
    do {
      Polling.sleepFor(ERASURE_POLL_PERIOD);
      Polling.waitUntil(
          "the head of the purge feed", purgeFeedClient::readBatch, isAtHead -> isAtHead);
    } while (!erasureClient.advanceAllOrders() && System.nanoTime() < deadlineNanos);
    Polling.waitUntil(
        "the removal of the consumer", purgeFeedClient::unregisterConsumer, isRemoved -> isRemoved);
  }

  private void startClients(int clientCount, SplittableRandom random) {
    List<RecordingClient> clients = new ArrayList<>();
    while (clients.size() < clientCount) {
      clients.add(createDocumentClient(clients.size(), REQUEST_TIMEOUT));
    }
    while (clients.size() < clientCount + SHARD_AWARE_CLIENT_COUNT) {
      clients.add(
          createDocumentClient(clients.size(), REQUEST_TIMEOUT).withRoutingTable(routingTable));
    }
    SHORT_TIMEOUTS.forEach(timeout -> clients.add(createDocumentClient(clients.size(), timeout)));
    for (RecordingClient client : clients) {
      startLoop(new DocumentClient(client, keys, random.split())::runOperation, THINK_TIME);
    }
    for (int index :
        IntStream.range(clients.size(), clients.size() + FEED_CLIENT_COUNT).toArray()) {
      FeedClient feedClient = new FeedClient(createClients(index, FEED_TIMEOUT), random.split());
      feedClients.add(feedClient);
      startLoop(feedClient::readPage, FEED_PERIOD);
    }
    if (routingTable.isPartitioned()) {
      startPartitionClients(clients.size() + FEED_CLIENT_COUNT, random);
    }
    erasureClient.recordReferenceData();
    startLoop(erasureClient::runOperation, FEED_PERIOD);
    startLoop(purgeFeedClient::readBatch, FEED_PERIOD);
    startLoop(accessClient::runOperation, ACCESS_CHANGE_PERIOD);
    for (RecordingClient client : createClients(NO_CLIENT_INDEX, FEED_TIMEOUT)) {
      SplittableRandom readerRandom = random.split();
      startLoop(() -> accessClient.readAsUser(client, readerRandom), THINK_TIME);
      if (routingTable.isPartitioned()) {
        SplittableRandom queryRandom = random.split();
        startLoop(() -> queryRandomPartition(client, queryRandom), THINK_TIME);
      }
      startLoop(
          () -> client.readServerResource(RecordedExchange.Kind.HEALTH, "/_up"), STATUS_PERIOD);
      startLoop(
          () -> client.readServerResource(RecordedExchange.Kind.CLUSTER_STATUS, "/_cluster/status"),
          STATUS_PERIOD);
    }
    RegistryFiller filler =
        new RegistryFiller(createClients(NO_CLIENT_INDEX, FEED_TIMEOUT), random.split());
    startLoop(filler::purgeBatch, FILLER_PERIOD);
    for (RecordingClient client : createClients(NO_CLIENT_INDEX, FEED_TIMEOUT)) {
      SplittableRandom searchRandom = random.split();
      startLoop(() -> client.searchGroupPhrase(keys.selectReadKey(searchRandom)), FEED_PERIOD);
    }
  }

  private void startPartitionClients(int firstClientIndex, SplittableRandom random) {
    for (RecordingClient client : accessClient.createPartitionUser()) {
      startLoop(new PartitionUserClient(client, keys, random.split())::runOperation, FEED_PERIOD);
    }
    for (int offset = 0; offset < FEED_CLIENT_COUNT; offset++) {
      SplittableRandom feedRandom = random.split();
      FeedClient feedClient =
          new FeedClient(createClients(firstClientIndex + offset, FEED_TIMEOUT), feedRandom);
      startLoop(() -> feedClient.readPartitionPage(keys.selectReadKey(feedRandom)), THINK_TIME);
    }
  }

  private void queryRandomPartition(RecordingClient client, RandomGenerator random) {
    client.queryPartition(
        RecordingClient.PARTITION_QUERY_KINDS.get(
            random.nextInt(RecordingClient.PARTITION_QUERY_KINDS.size())),
        keys.selectReadKey(random));
  }

  private void startLoop(Runnable operation, Duration delay) {
    clientTasks.add(
        CompletableFuture.runAsync(
            () -> {
              while (!isStopped) {
                operation.run();
                Polling.sleepFor(delay);
              }
            },
            VIRTUAL_THREADS));
  }

  /** A request with an unknown outcome may take effect during a round, so rounds may repeat. */
  private void readFinalState() {
    for (int round : IntStream.rangeClosed(1, MAX_FINAL_ROUND_COUNT).toArray()) {
      List<CompletableFuture<List<RecordedExchange>>> tasks =
          endpoints.stream()
              .map(endpoint -> createClient(endpoint, NO_CLIENT_INDEX, round, REQUEST_TIMEOUT))
              .map(
                  client ->
                      CompletableFuture.supplyAsync(() -> readAllKeys(client), VIRTUAL_THREADS))
              .toList();
      RecordedHistory history =
          new RecordedHistory(tasks.stream().flatMap(task -> task.join().stream()).toList());
      if (Promise.NODES_CONVERGE.findViolations(history).isEmpty()) {
        break;
      }
      Polling.sleepFor(FINAL_ROUND_DELAY);
    }
    for (FeedClient feedClient : feedClients) {
      Polling.waitUntil("the head of the change feed", feedClient::readPage, isAtHead -> isAtHead);
    }
  }

  /** Queries precede the reads of their keys, since a read repairs the copies that it consults. */
  private List<RecordedExchange> readAllKeys(RecordingClient client) {
    List<RecordedExchange> exchanges = new ArrayList<>();
    exchanges.add(
        client.sendRequest(RecordedExchange.Kind.DATABASE_INFO, List.of(), "GET", "", null));
    for (int key = 0; key < keys.getKeyCount() && exchanges.getLast().status() < 500; key++) {
      if (routingTable.isPartitioned() && key % ContendedKeys.PARTITION_SIZE == 0) {
        for (RecordedExchange.Kind kind : RecordingClient.PARTITION_QUERY_KINDS) {
          exchanges.add(client.queryPartition(kind, key));
        }
      }
      if (key % ContendedKeys.GROUP_SIZE == 0) {
        exchanges.add(client.searchGroup(key));
        exchanges.add(client.searchGroupPhrase(key));
        exchanges.add(client.findGroup(key));
        exchanges.add(client.queryView(key, /* isReduced= */ false));
        exchanges.add(client.queryView(key, /* isReduced= */ true));
        exchanges.add(client.listGroup(key));
      }
      exchanges.add(client.readDocument(key));
    }
    return exchanges;
  }

  private RecordingClient createDocumentClient(int clientIndex, Duration timeout) {
    return createClient(endpoints.get(clientIndex % endpoints.size()), clientIndex, 0, timeout);
  }

  private List<RecordingClient> createClients(int clientIndex, Duration timeout) {
    return endpoints.stream()
        .map(endpoint -> createClient(endpoint, clientIndex, 0, timeout))
        .toList();
  }

  private RecordingClient createClient(
      HttpEndpoint endpoint, int clientIndex, int finalRound, Duration timeout) {
    return new RecordingClient(
        file, endpoint, "/" + databaseName, clientIndex, finalRound, timeout, null);
  }
}
