package io.purgedb.bench.couchdb;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * The client side of {@code docs/reference/routing.md}. It refreshes itself in the background.
 * Thread-safe.
 */
final class RoutingTable {
  private record Snapshot(byte[] salt, boolean isPartitioned, List<int[]> endpointIndexesByShard) {}

  private static final Duration REFRESH_PERIOD = Duration.ofSeconds(5);
  private static final int UNKNOWN_NODE = -1;
  private static final ThreadLocal<MessageDigest> SHA_256 =
      ThreadLocal.withInitial(RoutingTable::createDigest);

  private final List<Endpoint> endpoints;
  private final HttpClient client;
  private final int[] nodeIdsByEndpoint;
  private JsonNode newestTable = MissingNode.getInstance();
  private volatile Snapshot snapshot = new Snapshot(new byte[0], false, List.of());

  /** Fails unless some endpoint has a table with a routing hash. */
  RoutingTable(List<Endpoint> endpoints, HttpClient client) throws IOException {
    this.endpoints = endpoints;
    this.client = client;
    nodeIdsByEndpoint = new int[endpoints.size()];
    Arrays.fill(nodeIdsByEndpoint, UNKNOWN_NODE);
    refreshTable().join();
    if (snapshot.salt().length == 0) {
      throw new IOException("--shard-aware needs a database that PurgeDB 0.3.0 or later created");
    }
    scheduleRefresh();
  }

  /** Returns the indexes of the endpoints that hold a copy of {@code id}. Do not modify them. */
  int[] findEndpoints(String id) {
    Snapshot current = snapshot;
    int colonIndex = current.isPartitioned() ? id.indexOf(':') : -1;
    MessageDigest sha256 = SHA_256.get();
    sha256.update(current.salt());
    byte[] hash =
        sha256.digest((colonIndex > 0 ? id.substring(0, colonIndex) : id).getBytes(UTF_8));
    List<int[]> shards = current.endpointIndexesByShard();
    return shards.get(
        (int) ((Integer.toUnsignedLong(ByteBuffer.wrap(hash).getInt()) * shards.size()) >>> 32));
  }

  private void scheduleRefresh() {
    CompletableFuture.delayedExecutor(REFRESH_PERIOD.toMillis(), TimeUnit.MILLISECONDS)
        .execute(() -> refreshTable().thenRun(this::scheduleRefresh));
  }

  /** Asks one random endpoint, and each whose node id is unknown. */
  private synchronized CompletableFuture<Void> refreshTable() {
    int randomIndex = ThreadLocalRandom.current().nextInt(endpoints.size());
    return CompletableFuture.allOf(
        IntStream.range(0, endpoints.size())
            .filter(index -> index == randomIndex || nodeIdsByEndpoint[index] == UNKNOWN_NODE)
            .mapToObj(this::fetchTable)
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> fetchTable(int endpointIndex) {
    HttpRequest request =
        DatabaseSetup.createRequest(endpoints.get(endpointIndex), "GET", "/_routing", "")
            .timeout(REFRESH_PERIOD)
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        .thenAccept(
            response -> applyTable(endpointIndex, JsonMapper.shared().readTree(response.body())))
        .exceptionally(_ -> null);
  }

  private synchronized void applyTable(int endpointIndex, JsonNode table) {
    nodeIdsByEndpoint[endpointIndex] = table.required("node").intValue();
    if (table.required("version").longValue() > newestTable.path("version").longValue(-1)) {
      newestTable = table;
    }
    snapshot =
        new Snapshot(
            HexFormat.of().parseHex(newestTable.path("salt").stringValue("")),
            newestTable.required("partitioned").booleanValue(),
            newestTable.required("shards").valueStream().map(this::findEndpointIndexes).toList());
  }

  private int[] findEndpointIndexes(JsonNode nodeIds) {
    return IntStream.range(0, endpoints.size())
        .filter(
            index ->
                nodeIds.valueStream().anyMatch(id -> id.intValue() == nodeIdsByEndpoint[index]))
        .toArray();
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
