package io.purgedb.system.recorder;

import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Leaves updates and purges on the copy of one node, and then contradicts them through its peers.
 * The caller injects the faults between the steps.
 */
public final class UnsavedChangeClient {
  private static final int KEY_COUNT = 8;

  private final RecordingClient client;
  private final RandomGenerator random;
  private final String writeIdPrefix;
  private final Map<Integer, JsonNode> documentByKey = new TreeMap<>();
  private final Set<Integer> updatedKeys = new HashSet<>();

  UnsavedChangeClient(RecordingClient client, RandomGenerator random) {
    this.client = client;
    this.random = random;
    writeIdPrefix = "unsaved" + HexFormat.of().toHexDigits(random.nextLong());
  }

  /** Gives each of a few keys a new document with one leaf. */
  void createDocuments(ContendedKeys keys) {
    for (int key : keys.takeUnusedKeys(KEY_COUNT)) {
      client.putDocument(key, createBody(key, "root"));
      RecordedExchange read = client.readDocument(key);
      if (read.status() == 200) {
        documentByKey.put(key, read.response());
        if (documentByKey.size() % 2 == 1) {
          updatedKeys.add(key);
        }
      }
    }
  }

  /** Updates half of the documents, and purges the other half by revision. */
  public CompletableFuture<Void> startChanges() {
    return CompletableFuture.allOf(
        documentByKey.entrySet().stream()
            .map(
                entry ->
                    CompletableFuture.runAsync(
                        () -> changeDocument(entry.getKey(), entry.getValue().required("_rev")),
                        Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Purges the parent of each update, and saves a sibling of each purged leaf. */
  public void contradictChanges() {
    documentByKey.forEach(
        (key, document) -> {
          if (updatedKeys.contains(key)) {
            client.purgeDocument(key, List.of(document.required("_rev")));
          } else {
            client.replicateDocument(
                Kind.CONFLICT,
                key,
                ContendedKeys.attachToHistory(
                    createBody(key, "sibling"), document, /* isChild= */ false, random));
          }
        });
  }

  private void changeDocument(int key, JsonNode revision) {
    if (updatedKeys.contains(key)) {
      client.putDocument(key, createBody(key, "child").set("_rev", revision));
    } else {
      client.purgeDocument(key, List.of(revision));
    }
  }

  private ObjectNode createBody(int key, String role) {
    return ContendedKeys.createBody(key, writeIdPrefix + role + key);
  }
}
