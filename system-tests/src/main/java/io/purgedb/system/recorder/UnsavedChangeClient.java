package io.purgedb.system.recorder;

import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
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
  private enum Change {
    UPDATE,
    PURGE,
    /** Only the unsaved child matches the order. */
    ADD_MATCH,
    /** Only the saved parent matches the order. */
    CORRECT_MATCH
  }

  private static final int KEY_COUNT = 4 * Change.values().length;

  private final RecordingClient client;
  private final ErasureClient erasureClient;
  private final RandomGenerator random;
  private final String writeIdPrefix;
  private final String selectedSubject;
  private final Map<Integer, JsonNode> documentByKey = new TreeMap<>();

  UnsavedChangeClient(RecordingClient client, ErasureClient erasureClient, RandomGenerator random) {
    this.client = client;
    this.erasureClient = erasureClient;
    this.random = random;
    writeIdPrefix = "unsaved" + HexFormat.of().toHexDigits(random.nextLong());
    selectedSubject = "patient" + writeIdPrefix;
  }

  /** Gives each of a few keys a new document with one leaf. */
  void createDocuments(ContendedKeys keys) {
    for (int key : keys.takeUnusedKeys(KEY_COUNT)) {
      ObjectNode root = createBody(key, "root");
      client.putDocument(
          key,
          getChange(key) == Change.CORRECT_MATCH ? root.put("subject", selectedSubject) : root);
      RecordedExchange read = client.readDocument(key);
      if (read.status() == 200) {
        documentByKey.put(key, read.response());
      }
    }
  }

  /** Sends the {@link Change} of each document. */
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

  /**
   * Purges the parent of each plain update, saves a sibling of each purged leaf, and orders the
   * erasure of the matches.
   */
  public void contradictChanges() {
    erasureClient.requestOrder(selectedSubject);
    documentByKey.forEach(
        (key, document) -> {
          if (getChange(key) == Change.UPDATE) {
            client.purgeDocument(key, List.of(document.required("_rev")));
          } else if (getChange(key) == Change.PURGE) {
            client.replicateDocument(
                Kind.CONFLICT,
                key,
                ContendedKeys.attachToHistory(
                    createBody(key, "sibling"), document, /* isChild= */ false, random));
          }
        });
  }

  private void changeDocument(int key, JsonNode revision) {
    ObjectNode child = createBody(key, "child").set("_rev", revision);
    switch (getChange(key)) {
      case UPDATE, CORRECT_MATCH -> client.putDocument(key, child);
      case ADD_MATCH -> client.putDocument(key, child.put("subject", selectedSubject));
      case PURGE -> client.purgeDocument(key, List.of(revision));
    }
  }

  private static Change getChange(int key) {
    return Change.values()[key % Change.values().length];
  }

  private ObjectNode createBody(int key, String role) {
    return ContendedKeys.createBody(key, writeIdPrefix + role + key);
  }
}
