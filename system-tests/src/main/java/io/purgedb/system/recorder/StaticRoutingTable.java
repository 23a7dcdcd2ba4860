package io.purgedb.system.recorder;

import io.purgedb.system.harness.HttpEndpoint;
import io.purgedb.system.harness.Polling;
import io.purgedb.system.harness.Reply;
import io.purgedb.system.history.ShardMap;
import java.util.HashMap;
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
record StaticRoutingTable(ShardMap shardMap, Map<Integer, HttpEndpoint> endpointByNodeId) {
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
    return new StaticRoutingTable(new ShardMap(table), endpointByNodeId);
  }

  boolean isPartitioned() {
    return shardMap.isPartitioned();
  }

  /** Returns a random holder of {@code id}, or {@code fallback} if no holder has a known URL. */
  HttpEndpoint selectHolder(String id, HttpEndpoint fallback) {
    List<HttpEndpoint> holders =
        shardMap.listHolderIds(id).stream()
            .map(endpointByNodeId::get)
            .filter(Objects::nonNull)
            .toList();
    return holders.isEmpty()
        ? fallback
        : holders.get(ThreadLocalRandom.current().nextInt(holders.size()));
  }
}
