package io.purgedb.system.recorder;

import io.purgedb.system.history.RecordedExchange;
import io.purgedb.system.history.RecordedExchange.Kind;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ObjectNode;

/** Updates one revision twice through every URL at once, on keys that no other client edits. */
final class RaceClient {
  private final List<RecordingClient> clients;
  private int raceCount;
  private int writeCount;

  RaceClient(List<RecordingClient> clients) {
    this.clients = clients;
  }

  /** Creates the next key instead, if it does not exist yet. */
  void runRace() {
    int key = raceCount++ % ContendedKeys.RACE_KEY_COUNT;
    String id = ContendedKeys.formatId(key);
    RecordedExchange read = clients.getFirst().readDocument(key);
    if (read.status() == 404) {
      clients.getFirst().sendRequest(Kind.PUT, List.of(id), "PUT", "/" + id, createBody(key));
    } else if (read.status() == 200) {
      clients.stream()
          .flatMap(client -> Collections.nCopies(2, client).stream())
          .map(
              client -> {
                ObjectNode body = createBody(key).set("_rev", read.response().required("_rev"));
                return CompletableFuture.supplyAsync(
                    () -> client.sendRequest(Kind.RACING_PUT, List.of(id), "PUT", "/" + id, body),
                    Thread::startVirtualThread);
              })
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private ObjectNode createBody(int key) {
    return ContendedKeys.createBody(key, "race" + writeCount++);
  }
}
