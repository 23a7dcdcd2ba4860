package io.purgedb.system.scenario;

import static io.purgedb.system.scenario.LimitData.SEARCH_PATH;
import static io.purgedb.system.scenario.LimitData.createList;
import static io.purgedb.system.scenario.LimitData.formatId;
import static io.purgedb.system.scenario.LimitData.generateWords;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.system.harness.Polling;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The expensive requests of the API, at the limits of docs/reference/api.md. Cases that purge come
 * last.
 */
final class LimitCases {
  /** Only {@code load} is measured. */
  record Case(String name, Runnable setup, Runnable load) {}

  private static final int MAX_BULK_COUNT = 100_000;
  private static final int MAX_DOCUMENT_BYTES = (8 << 20) - 100;
  private static final String REVISION = "1-" + "a".repeat(32);
  private static final Duration MAX_ORDER_DURATION = Duration.ofSeconds(2);
  private static final Duration MAX_SEARCH_P99 = Duration.ofSeconds(1);

  /** Spans two polls of each idle index. */
  private static final Duration IDLE_DURATION = Duration.ofSeconds(20);

  private final List<Case> cases = new ArrayList<>();
  private final LimitClient client;
  private final LimitData data;
  private final int clientCount;

  LimitCases(LimitClient client, LimitData data, int clientCount) {
    this.client = client;
    this.data = data;
    this.clientCount = clientCount;
    addWriteCases();
    addIdListCases("small", data::loadSmallDatabase, MAX_BULK_COUNT);
    addQueryCases();
    addClientCases();
    addIdListCases("large", data::loadLargeDatabase, data.largeCount);
    addOrderCases();
    addConflictCases();
    addCase("idle-databases", data::loadIdleDatabases, () -> Polling.sleepFor(IDLE_DURATION));
  }

  List<Case> getCases() {
    return cases;
  }

  private void addCase(String name, Runnable setup, Runnable load) {
    cases.add(new Case(name, setup, load));
  }

  private void addRequest(String name, Runnable setup, String path, @Nullable Object body) {
    addCase(name, setup, () -> client.repeatRequest(path, body));
  }

  private void addWriteCases() {
    Runnable setup = () -> client.createDatabase("/writes");
    Object largestDocument = Map.of("notes", generateWords(0, MAX_DOCUMENT_BYTES));
    addRequest("bulk-docs", setup, "/writes/_bulk_docs", createBulkBody(MAX_BULK_COUNT, 600));
    addCase(
        "bulk-photos",
        setup,
        () ->
            client.repeatTask(
                () -> client.requireSuccess("/writes/_bulk_docs", createPhotoPush())));
    addCase(
        "largest-documents",
        setup,
        () -> client.runClients(30, _ -> client.sendRequest(0, "/writes", largestDocument)));
    Object history =
        Map.of(
            "start",
            MAX_BULK_COUNT,
            "ids",
            createList(MAX_BULK_COUNT, index -> "%016x%<016x".formatted(index + 1)));
    addRequest(
        "longest-history",
        setup,
        "/writes/_bulk_docs",
        Map.of(
            "new_edits", false, "docs", List.of(Map.of("_id", "history", "_revisions", history))));
    addCase(
        "largest-attachment",
        setup,
        () -> {
          String path = "/writes/attached/file";
          assertThat(
                  client
                      .getNode(0)
                      .getEndpoint()
                      .sendBytes("PUT", path, BodyPublishers.ofByteArray(new byte[128 << 20]))
                      .statusCode())
              .isEqualTo(201);
          client.repeatRequest(path, null);
        });
    addCase(
        "many-text-indexes",
        () -> {
          client.getNode(0).sendUntilDefinite("DELETE", "/writes", null);
          data.createIndexedDatabase("/indexed", 50);
        },
        () -> {
          client.requireSuccess("/indexed", largestDocument);
          client.repeatTask(
              () ->
                  Polling.waitUntil(
                      "a search",
                      () -> client.sendRequest(0, "/indexed" + SEARCH_PATH + "a", null),
                      status -> status == 200));
          client.getNode(0).sendUntilDefinite("DELETE", "/indexed", null);
        });
  }

  private void addIdListCases(String database, Runnable setup, int idCount) {
    String path = "/" + database;
    List<String> ids = createList(idCount, LimitData::formatId);
    addRequest(
        database + "-revs-diff",
        setup,
        path + "/_revs_diff",
        ids.stream().collect(toMap(id -> id, _ -> List.of(REVISION))));
    addRequest(
        database + "-bulk-get",
        setup,
        path + "/_bulk_get?revs=true",
        Map.of("docs", ids.stream().map(id -> Map.of("id", id)).toList()));
    addRequest(
        database + "-keys", setup, path + "/_all_docs?include_docs=true", Map.of("keys", ids));
    addRequest(
        database + "-doc-ids",
        setup,
        path + "/_changes?include_docs=true&filter=_doc_ids",
        Map.of("doc_ids", ids));
    addRequest(
        database + "-dry-run", setup, path + "/_erasures?dry_run=true", createOrder("ids", ids));
    Map<String, String> targetsByName =
        Map.of(
            "changes",
            "/_changes?include_docs=true",
            "feeds",
            "/_changes?include_docs=true&feed=continuous",
            "all-docs",
            "/_all_docs?include_docs=true",
            "gets",
            "/d0");
    for (String name : targetsByName.keySet().stream().sorted().toList()) {
      addCase(
          database + "-unread-" + name,
          setup,
          () -> client.holdConnections(clientCount, path + targetsByName.get(name), false));
    }
  }

  private void addQueryCases() {
    Runnable setup = data::loadSmallDatabase;
    String regex = "(?i)" + String.join("|", createList(20, index -> generateWords(-1 - index, 7)));
    addRequest(
        "regex",
        () -> {
          client.createDatabase("/notes");
          data.loadDocuments("/notes", 4_000, 500, 8_000);
        },
        "/notes/_find",
        Map.of("selector", Map.of("notes", Map.of("$regex", regex))));
    addRequest("skip", setup, "/small/_all_docs?limit=10&skip=" + data.smallCount * 49 / 50, null);
    addRequest(
        "prefixes",
        setup,
        "/small"
            + SEARCH_PATH
            + String.join("+", createList(26, index -> (char) ('a' + index) + "*")),
        null);
    addRequest(
        "most-hits", setup, "/small" + SEARCH_PATH + "*:*&limit=10000&include_docs=true", null);
    addRequest(
        "largest-in",
        setup,
        "/small/_find",
        Map.of(
            "selector", Map.of("notes", Map.of("$in", createList(700_000, index -> "v" + index)))));
    Object emptyObjects = Map.of("keys", Collections.nCopies(999_990, Map.of()), "limit", 1);
    addCase(
        "largest-trees",
        setup,
        () -> client.runClients(10, _ -> client.sendRequest(0, "/small/_all_docs", emptyObjects)));
    Object selector =
        Map.of("selector", Map.of("notes", Map.of("$in", Collections.nCopies(999_990, Map.of()))));
    addCase(
        "largest-selectors",
        () -> client.createDatabase("/empty"),
        () -> client.runClients(10, _ -> client.sendRequest(0, "/empty/_find", selector)));
  }

  private void addClientCases() {
    Object batch = createBulkBody(1_000, 1_500);
    addCase(
        "bulk-under-feeds",
        () -> client.createDatabase("/feeds"),
        () -> {
          try (BackgroundTasks tasks = new BackgroundTasks()) {
            tasks.startRepeating(
                Duration.ofSeconds(3), () -> client.requireSuccess("/feeds/_bulk_docs", batch));
            client.holdConnections(
                clientCount * 5 / 3, "/feeds/_changes?feed=continuous&since=now", true);
          }
        });
    Object push = createBulkBody(20, 1_500);
    addCase(
        "replicators",
        () -> client.createDatabase("/devices"),
        () ->
            client.runClients(
                clientCount,
                index ->
                    index % 2 == 0
                        ? client.sendRequest(index, "/devices/_bulk_docs", push)
                        : client.sendRequest(
                            index, "/devices/_changes?style=all_docs&limit=100", null)));
    addCase(
        "searches-under-uploads",
        () -> data.createIndexedDatabase("/uploads", 1),
        this::searchUnderUploads);
  }

  private void searchUnderUploads() {
    List<String> words = createList(20_000, index -> generateWords(index, 7));
    Random random = new Random(0);
    List<Object> pushes =
        createList(
            64,
            _ ->
                Map.of(
                    "docs",
                    createList(
                        100,
                        _ ->
                            Map.of(
                                "notes",
                                random
                                    .ints(190, 0, words.size())
                                    .mapToObj(words::get)
                                    .collect(joining(" "))))));
    try (BackgroundTasks tasks = new BackgroundTasks()) {
      tasks.startTask(
          () ->
              client.runClients(
                  clientCount / 10,
                  index ->
                      index % 2 == 0
                          ? client.sendRequest(
                              index, "/uploads/_bulk_docs", pushes.get(index / 2 % pushes.size()))
                          : client.sendRequest(
                              index, "/uploads/_changes?style=all_docs&limit=100", null)));
      assertThat(
              client.measureRequests(
                  50, index -> "/uploads" + SEARCH_PATH + words.get(index % words.size())))
          .as("search p99")
          .isLessThanOrEqualTo(MAX_SEARCH_P99);
    }
  }

  private void addConflictCases() {
    Runnable setup = () -> client.createDatabase("/conflicts");
    IntFunction<String> formatRevision = index -> "1-%016x%<016x".formatted(index + 1);
    addRequest(
        "most-conflicts",
        setup,
        "/conflicts/_bulk_docs",
        Map.of(
            "new_edits",
            false,
            "docs",
            createList(
                1_000,
                index ->
                    Map.of(
                        "_id",
                        "conflicts",
                        "_rev",
                        formatRevision.apply(index),
                        "notes",
                        generateWords(index, 1_500)))));
    addRequest(
        "most-unknown-revisions",
        setup,
        "/conflicts/_purge",
        createList(300, LimitData::formatId).stream()
            .collect(toMap(id -> id, _ -> createList(1_000, formatRevision))));
  }

  private void addOrderCases() {
    Runnable setup = data::loadSmallDatabase;
    addCase(
        "large-purge",
        data::loadLargeDatabase,
        () ->
            client.repeatRequest(
                "/large/_purge",
                createList(data.largeCount, LimitData::formatId).stream()
                    .collect(toMap(id -> id, _ -> "*"))));
    addCase(
        "large-order",
        () -> {
          data.loadLargeDatabase();
          data.loadDocuments("/large", data.largeCount, 8, 4 << 20);
        },
        () ->
            saveOrder(
                0, "/large", createOrder("ids", createList(data.largeCount, LimitData::formatId))));
    addCase(
        "id-orders",
        setup,
        () ->
            client.runAtRate(
                300,
                index ->
                    assertThat(
                            saveOrder(
                                index,
                                "/small",
                                createOrder(
                                    "ids",
                                    createList(10, offset -> formatId(10 * index + offset)))))
                        .isLessThanOrEqualTo(MAX_ORDER_DURATION)));
    addCase(
        "selector-orders",
        setup,
        () ->
            client.runAtRate(
                50,
                index ->
                    saveOrder(
                        index,
                        "/small",
                        createOrder(
                            "selector", Map.of("patient", "p" + (data.smallCount - 1 - index))))));
    addRequest(
        "largest-purge",
        setup,
        "/small/_purge",
        createList(10_000, index -> formatId(data.smallCount / 2 + index)).stream()
            .collect(toMap(id -> id, _ -> "*")));
    addCase(
        "largest-order",
        setup,
        () -> saveOrder(0, "/small", createOrder("ids", createList(200_000, LimitData::formatId))));
  }

  /** Returns the time from the request until the order was saved. */
  private Duration saveOrder(int clientIndex, String databasePath, Object order) {
    String path = databasePath + "/_erasures";
    Instant start = Instant.now();
    String id =
        client
            .getNode(clientIndex)
            .sendRequest("POST", path, order)
            .expectStatus(202)
            .required("id")
            .stringValue();
    // The receipt has the time, so polling it earlier would only add load.
    Polling.sleepFor(MAX_ORDER_DURATION);
    JsonNode savedAt =
        Polling.waitUntil(
            "saved_at of order " + id,
            () ->
                client
                    .getNode(clientIndex)
                    .sendRequest("GET", path + "/" + id, null)
                    .body()
                    .path("saved_at"),
            JsonNode::isString);
    return Duration.between(start, Instant.parse(savedAt.stringValue()));
  }

  private static Object createOrder(String targetName, Object targets) {
    return Map.of("reference", "limits", targetName, targets);
  }

  private static Object createBulkBody(int documentCount, int sizeBytes) {
    return Map.of(
        "docs", Collections.nCopies(documentCount, Map.of("notes", generateWords(0, sizeBytes))));
  }

  /** Returns PouchDB's default batch of 100 documents, with a photo of 600 kB each. */
  private static Object createPhotoPush() {
    Object attachments =
        Map.of(
            "photo.jpg",
            Map.of(
                "content_type",
                "image/jpeg",
                "data",
                Base64.getEncoder().encodeToString(new byte[600_000])));
    return Map.of(
        "new_edits",
        false,
        "docs",
        createList(
            100,
            _ -> Map.of("_id", UUID.randomUUID(), "_rev", REVISION, "_attachments", attachments)));
  }
}
