package io.purgedb.system.scenario;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.harness.TestCluster;
import io.purgedb.system.harness.TestNode;
import io.purgedb.users.PasswordHash;
import io.purgedb.users.UserDocuments;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Closed loops of expensive requests, from other tenants than that of the main workload. */
final class TenantLoad {
  /** The later ones leave databases and indexes behind. */
  enum Kind {
    /** 48 clients search for twelve one-letter prefixes. */
    PREFIX_SEARCHES,
    /** 500 clients log in as 5,000 users. */
    LOGINS,
    /** 60 clients purge 100 documents of another database at a time. */
    PURGES,
    /** One client queries new views of another database. */
    VIEW_BUILDS,
    /** 32 clients create up to 2,000 databases. */
    DATABASE_CREATIONS
  }

  private static final int USER_COUNT = 5_000;
  private static final int DATABASE_COUNT = 2_000;
  private static final int RECORD_COUNT = 600_000;
  private static final int BATCH_SIZE = 1_000;
  private static final int PURGE_BATCH_SIZE = 100;
  private static final String PASSWORD = "tenant-password";
  private static final String INITIALS = "abcdefghiklmnoprstuvw";
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final TestCluster cluster;
  private final Map<Integer, Integer> countsByStatus = new ConcurrentHashMap<>();
  private HttpClient httpClient = HttpEndpoint.createClient();

  TenantLoad(TestCluster cluster) {
    this.cluster = cluster;
  }

  void createData() {
    TestNode node = cluster.getNode(0);
    node.sendUntilDefinite("PUT", "/_users", null);
    node.sendUntilDefinite("PUT", "/records?q=8", null);
    PasswordHash hash = PasswordHash.create(PASSWORD);
    saveDocuments(
        "/_users",
        IntStream.range(0, USER_COUNT)
            .mapToObj(index -> UserDocuments.setPasswordHash(createUser("user" + index), hash))
            .toList());
    IntStream.range(0, RECORD_COUNT / BATCH_SIZE)
        .parallel()
        .forEach(
            batchIndex ->
                saveDocuments(
                    "/records",
                    IntStream.range(batchIndex * BATCH_SIZE, (batchIndex + 1) * BATCH_SIZE)
                        .mapToObj(index -> Map.of("_id", "r" + index, "patient", index / 5))
                        .toList()));
  }

  /** Call it once the generator has created its database. */
  void addSearchingUser() {
    Map<String, ?> security = Map.of("read_only_members", Map.of("names", List.of("user0")));
    cluster.getNode(0).sendUntilDefinite("PUT", "/bench/_security", security).expectStatus(200);
  }

  void startClients(Kind kind, BackgroundTasks tasks) {
    countsByStatus.clear();
    httpClient = HttpEndpoint.createClient();
    switch (kind) {
      case PREFIX_SEARCHES -> startLoops(tasks, 48, Integer.MAX_VALUE, TenantLoad::searchPrefixes);
      case LOGINS ->
          startLoops(
              tasks,
              500,
              USER_COUNT,
              (endpoint, index) ->
                  endpoint
                      .withCredentials("user" + index, PASSWORD)
                      .sendRequest("GET", "/_session", null));
      case PURGES ->
          startLoops(tasks, 60, RECORD_COUNT / 2 / PURGE_BATCH_SIZE, TenantLoad::purgeRecords);
      case VIEW_BUILDS -> startLoops(tasks, 1, Integer.MAX_VALUE, TenantLoad::queryNewView);
      case DATABASE_CREATIONS ->
          startLoops(
              tasks,
              32,
              DATABASE_COUNT,
              (endpoint, index) -> endpoint.sendRequest("PUT", "/empty" + index, null));
    }
  }

  Map<Integer, Integer> getStatusCounts() {
    return new TreeMap<>(countsByStatus);
  }

  /** Closes the connections of the clients. */
  void cancelRequests() {
    httpClient.shutdownNow();
  }

  /** Sends the requests from 0 to {@code requestCount}, and repeats each one after a 503. */
  private void startLoops(
      BackgroundTasks tasks,
      int clientCount,
      int requestCount,
      BiFunction<HttpEndpoint, Integer, Reply> sendRequest) {
    AtomicInteger nextIndex = new AtomicInteger();
    for (int clientIndex = 0; clientIndex < clientCount; clientIndex++) {
      HttpEndpoint endpoint =
          cluster
              .getNode(clientIndex % cluster.getNodes().size())
              .getEndpoint()
              .withClient(httpClient);
      tasks.startTask(
          () -> {
            int index = nextIndex.getAndIncrement();
            while (index < requestCount && !tasks.isStopped()) {
              Reply reply = sendRequest.apply(endpoint, index);
              countsByStatus.merge(reply.status(), 1, Integer::sum);
              if (reply.isDefinite()) {
                index = nextIndex.getAndIncrement();
              } else {
                Polling.sleepFor(RETRY_DELAY);
              }
            }
          });
    }
  }

  private static Reply searchPrefixes(HttpEndpoint endpoint, int unusedIndex) {
    String query =
        ThreadLocalRandom.current()
            .ints(0, INITIALS.length())
            .distinct()
            .limit(12)
            .mapToObj(index -> INITIALS.charAt(index) + "*")
            .collect(Collectors.joining(" OR "));
    return endpoint
        .withCredentials("user0", PASSWORD)
        .sendRequest("POST", "/bench/_design/search/_nouveau/text", Map.of("q", query));
  }

  private static Reply purgeRecords(HttpEndpoint endpoint, int batchIndex) {
    Map<String, String> body =
        IntStream.range(batchIndex * PURGE_BATCH_SIZE, (batchIndex + 1) * PURGE_BATCH_SIZE)
            .boxed()
            .collect(Collectors.toMap(index -> "r" + index, _ -> "*"));
    return endpoint.sendRequest("POST", "/records/_purge", body);
  }

  private static Reply queryNewView(HttpEndpoint endpoint, int viewIndex) {
    String path = "/records/_design/view" + viewIndex;
    String function = "function (doc) { emit(doc.patient + %d); }".formatted(viewIndex);
    endpoint.sendRequest("PUT", path, Map.of("views", Map.of("all", Map.of("map", function))));
    return endpoint.sendRequest("GET", path + "/_view/all?limit=1", null);
  }

  private static ObjectNode createUser(String name) {
    ObjectNode user = JsonMapper.shared().createObjectNode();
    user.put("_id", UserDocuments.ID_PREFIX + name).put("type", "user").put("name", name);
    user.putArray("roles");
    return user;
  }

  private void saveDocuments(String databasePath, List<?> documents) {
    cluster
        .getNode(0)
        .sendUntilDefinite("POST", databasePath + "/_bulk_docs", Map.of("docs", documents))
        .expectStatus(201);
  }
}
