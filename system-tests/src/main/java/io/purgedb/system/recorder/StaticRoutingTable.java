package io.purgedb.system.recorder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * The table of docs/reference/routing.md. It is never refreshed, so it is stale after the first
 * move.
 */
record StaticRoutingTable(JsonNode table, Map<Integer, HttpEndpoint> endpointByNodeId) {
  static StaticRoutingTable fetchTable(List<HttpEndpoint> endpoints, String databasePath) {
    Map<Integer, HttpEndpoint> endpointByNodeId = new HashMap<>();
    JsonNode table = MissingNode.getInstance();
    for (HttpEndpoint endpoint : endpoints) {
      table =
          Polling.waitUntil(
                  "the routing table of " + endpoint.getUrl(),
                  () -> endpoint.sendRequest("GET", databasePath + "/_routing", null),
                  Reply::isDefinite)
              .expectStatus(200);
      endpointByNodeId.put(table.required("node").intValue(), endpoint);
    }
    return new StaticRoutingTable(table, endpointByNodeId);
  }

  boolean isPartitioned() {
    return table.required("partitioned").booleanValue();
  }

  /** Returns a random holder of {@code id}, or {@code fallback} if no holder has a known URL. */
  HttpEndpoint selectHolder(String id, HttpEndpoint fallback) {
    JsonNode shards = table.required("shards");
    long hash = computeHash(isPartitioned() ? id.substring(0, id.indexOf(':')) : id);
    List<HttpEndpoint> holders =
        shards
            .required((int) ((hash * shards.size()) >>> Integer.SIZE))
            .valueStream()
            .map(nodeId -> endpointByNodeId.get(nodeId.intValue()))
            .filter(Objects::nonNull)
            .toList();
    return holders.isEmpty()
        ? fallback
        : holders.get(ThreadLocalRandom.current().nextInt(holders.size()));
  }

  private long computeHash(String routingKey) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(HexFormat.of().parseHex(table.required("salt").stringValue()));
      return Integer.toUnsignedLong(
          ByteBuffer.wrap(digest.digest(routingKey.getBytes(UTF_8))).getInt());
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
