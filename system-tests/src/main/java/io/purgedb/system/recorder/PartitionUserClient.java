package io.purgedb.system.recorder;

import io.purgedb.system.history.RecordedExchange.Kind;
import io.purgedb.system.history.RecordedHistory;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A user who may write every second partition. It queries those, and requests the documents of the
 * partitions between them.
 */
record PartitionUserClient(RecordingClient client, ContendedKeys keys, RandomGenerator random) {
  private record Request(String method, String suffix, @Nullable Object body) {}

  static final String ROLE_PREFIX = "writer:";
  private static final int ROLE_COUNT = 1_000;
  private static final int KEYS_PER_ROLE = 2 * ContendedKeys.PARTITION_SIZE;

  static List<String> listRoles() {
    return IntStream.range(0, ROLE_COUNT)
        .mapToObj(index -> ROLE_PREFIX + ContendedKeys.formatPartition(index * KEYS_PER_ROLE))
        .toList();
  }

  void runOperation() {
    int ownKey = keys.selectReadKey(random) / KEYS_PER_ROLE % ROLE_COUNT * KEYS_PER_ROLE;
    int foreignKey = ownKey + random.nextInt(ContendedKeys.PARTITION_SIZE, KEYS_PER_ROLE);
    switch (random.nextInt(3)) {
      case 0 -> client.queryPartition(selectElement(RecordingClient.PARTITION_QUERY_KINDS), ownKey);
      case 1 ->
          sendRequest(client.withPartition(ownKey), Kind.FOREIGN_ID, listIdRequests(foreignKey));
      default ->
          sendRequest(
              random.nextBoolean() ? client : client.withPartition(foreignKey),
              Kind.FOREIGN_PATH,
              random.nextBoolean() ? listIdRequests(foreignKey) : listScans());
    }
  }

  /** The history has no edit for these writes, so a stored one violates CONTENT_MATCHES_WRITE. */
  private static List<Request> listIdRequests(int key) {
    String id = ContendedKeys.formatId(key);
    Object document = ContendedKeys.createBody(key, "foreign");
    return List.of(
        new Request("GET", "/" + id, null),
        new Request("GET", "/" + id + "?open_revs=all", null),
        new Request("PUT", "/" + id, document),
        new Request("POST", "/_bulk_docs", Map.of("docs", List.of(document))),
        new Request("POST", "/_bulk_get", Map.of("docs", List.of(Map.of("id", id)))),
        new Request("POST", "/_all_docs?include_docs=true", Map.of("keys", List.of(id))),
        new Request("POST", "/_find", Map.of("selector", Map.of("_id", id))),
        new Request("POST", "/_changes?filter=_doc_ids", Map.of("doc_ids", List.of(id))));
  }

  private static List<Request> listScans() {
    return List.of(
        new Request("GET", "", null),
        new Request("GET", "/_all_docs", null),
        new Request("GET", "/_changes", null),
        new Request("GET", "/" + RecordedHistory.DESIGN_ID + "/_nouveau/text?q=*:*", null));
  }

  private void sendRequest(RecordingClient sender, Kind kind, List<Request> candidates) {
    Request request = selectElement(candidates);
    sender.sendRequest(kind, List.of(), request.method(), request.suffix(), request.body());
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
