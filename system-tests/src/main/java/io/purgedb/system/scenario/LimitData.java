package io.purgedb.system.scenario;

import io.purgedb.system.harness.Polling;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The databases that the {@link LimitCases} share. Each is loaded by the first case that needs it.
 */
final class LimitData {
  static final String SEARCH_PATH = "/_design/text0/_nouveau/text?q=";
  private static final int LOAD_BATCH_SIZE = 10_000;
  private static final int CREATOR_COUNT = 32;

  final int smallCount;
  final int largeCount;
  private final int idleDatabaseCount;
  private final LimitClient client;
  private boolean hasSmallDatabase;
  private boolean hasLargeDatabase;

  LimitData(LimitClient client, int smallCount, int largeCount, int idleDatabaseCount) {
    this.idleDatabaseCount = idleDatabaseCount;
    this.client = client;
    this.smallCount = smallCount;
    this.largeCount = largeCount;
  }

  /** Loads {@code /small}, with a text index and a JSON index on {@code patient}. */
  void loadSmallDatabase() {
    if (!hasSmallDatabase) {
      hasSmallDatabase = true;
      createIndexedDatabase("/small", 1);
      client.requireSuccess("/small/_index", Map.of("index", Map.of("fields", List.of("patient"))));
      loadDocuments("/small", smallCount, LOAD_BATCH_SIZE, 200);
      Polling.waitUntil(
          "the text index",
          () -> client.sendRequest(0, "/small" + SEARCH_PATH + "a", null),
          status -> status == 200);
    }
  }

  /** Loads {@code /large} with documents of 4 MiB. */
  void loadLargeDatabase() {
    if (!hasLargeDatabase) {
      hasLargeDatabase = true;
      client.createDatabase("/large");
      loadDocuments("/large", largeCount, 8, 4 << 20);
    }
  }

  /** Creates databases of one shard, one text index and one document. */
  void loadIdleDatabases() {
    LimitClient.runConcurrently(
        CREATOR_COUNT,
        firstIndex -> {
          for (int index = firstIndex; index < idleDatabaseCount; index += CREATOR_COUNT) {
            String path = "/idle" + index;
            client.createDatabase(path, 1);
            createTextIndexes(path, 1);
            loadDocuments(path, 1, 1, 200);
          }
        });
  }

  void createIndexedDatabase(String path, int indexCount) {
    client.createDatabase(path);
    createTextIndexes(path, indexCount);
  }

  private void createTextIndexes(String path, int indexCount) {
    for (int index = 0; index < indexCount; index++) {
      Object fields = Map.of("fields", List.of("notes", "field" + index));
      client
          .getNode(0)
          .putDocument(path + "/_design/text" + index, Map.of("nouveau", Map.of("text", fields)));
    }
  }

  void loadDocuments(String path, int documentCount, int batchSize, int sizeBytes) {
    for (int startIndex = 0; startIndex < documentCount; startIndex += batchSize) {
      List<?> documents =
          IntStream.range(startIndex, Math.min(documentCount, startIndex + batchSize))
              .mapToObj(
                  index ->
                      Map.of(
                          "_id",
                          formatId(index),
                          "patient",
                          "p" + index,
                          "notes",
                          generateWords(index, sizeBytes)))
              .toList();
      client
          .getNode(0)
          .sendUntilDefinite("POST", path + "/_bulk_docs", Map.of("docs", documents))
          .expectStatus(201);
    }
  }

  static String formatId(int index) {
    return "d" + index;
  }

  static <T> List<T> createList(int count, IntFunction<T> createElement) {
    return IntStream.range(0, count).mapToObj(createElement).toList();
  }

  /** Returns random words of seven letters. */
  static String generateWords(long seed, int sizeBytes) {
    SplittableRandom random = new SplittableRandom(seed);
    StringBuilder text = new StringBuilder(sizeBytes);
    while (text.length() < sizeBytes) {
      text.append(text.length() % 8 == 7 ? ' ' : (char) random.nextInt('a', 'z' + 1));
    }
    return text.toString();
  }
}
