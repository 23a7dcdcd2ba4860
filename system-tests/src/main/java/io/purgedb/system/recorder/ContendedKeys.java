package io.purgedb.system.recorder;

import io.purgedb.system.history.RecordedRevision;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The keys that all clients contend for, and the documents that they have read.
 *
 * <p>Writes go to a window of keys that advances with them. Most keys behind the window are only
 * read and replayed, so whatever state a fault left in them stays visible until the end of the run.
 */
final class ContendedKeys {
  static final int GROUP_SIZE = 8;
  static final int PARTITION_SIZE = 2 * GROUP_SIZE;

  /** The keys below this one are written only by {@link RaceClient}. */
  static final int RACE_KEY_COUNT = GROUP_SIZE;

  private static final int WINDOW_SIZE = 12;
  private static final int WRITES_PER_KEY = 40;

  /** Of this many keys behind the window, one is revisited, and one may get a selector order. */
  private static final int OLD_KEY_STRIDE = 4;

  private final Map<Integer, List<JsonNode>> readDocumentsByKey = new HashMap<>();
  private int writeCount;
  private int takenSubjectCount;
  private int selectorKey = RACE_KEY_COUNT + 1;

  static String formatId(int key) {
    return "%s:key%07d".formatted(formatPartition(key), key);
  }

  static String formatPartition(int key) {
    return "clinic%06d".formatted(key / PARTITION_SIZE);
  }

  /** Returns the word that every body of the key's group contains. */
  static String formatGroupTerm(int key) {
    return "group" + key / GROUP_SIZE;
  }

  /** Returns a phrase of every body of the key's group. The next group has its words apart. */
  static String formatGroupPhrase(int key) {
    return "ward%d ward%d".formatted(key / GROUP_SIZE + 1, key / GROUP_SIZE + 2);
  }

  static List<String> listGroupIds(int key) {
    return listAlignedIds(key, GROUP_SIZE);
  }

  static List<String> listPartitionIds(int key) {
    return listAlignedIds(key, PARTITION_SIZE);
  }

  private static List<String> listAlignedIds(int key, int keyCount) {
    int firstKey = key - key % keyCount;
    return IntStream.range(firstKey, firstKey + keyCount)
        .mapToObj(ContendedKeys::formatId)
        .toList();
  }

  static ObjectNode createBody(int key, String writeId) {
    return JsonMapper.shared()
        .createObjectNode()
        .put("_id", formatId(key))
        .put("write", writeId)
        .put("subject", "subject" + writeId)
        .put("group", formatGroupTerm(key))
        .put("note", formatGroupPhrase(key) + " after ward" + key / GROUP_SIZE)
        // Only large bodies are stored compressed.
        .put("padding", ".".repeat(writeId.hashCode() % 4 == 0 ? 512 : 0));
  }

  /** Makes {@code body} a child or a sibling of {@code document}, as an offline device does. */
  static ObjectNode attachToHistory(
      ObjectNode body, JsonNode document, boolean isChild, RandomGenerator random) {
    String hash = HexFormat.of().toHexDigits(random.nextLong()).repeat(2);
    ObjectNode revisions = (ObjectNode) document.required("_revisions").deepCopy();
    if (isChild) {
      revisions.put("start", revisions.required("start").intValue() + 1);
      revisions.withArray("/ids").insert(0, hash);
    } else {
      revisions.withArray("/ids").set(0, hash);
    }
    return body.put(
            "_rev", new RecordedRevision(revisions.required("start").intValue(), hash).toString())
        .set("_revisions", revisions);
  }

  synchronized int getKeyCount() {
    return RACE_KEY_COUNT + writeCount / WRITES_PER_KEY + WINDOW_SIZE;
  }

  synchronized int selectWriteKey(RandomGenerator random) {
    return RACE_KEY_COUNT + writeCount++ / WRITES_PER_KEY + random.nextInt(WINDOW_SIZE);
  }

  /** Selects a key for a rare write, so that a purge of it has time to reach a registry file. */
  int selectRevisitedKey(RandomGenerator random) {
    return RACE_KEY_COUNT
        + OLD_KEY_STRIDE * random.nextInt((getKeyCount() - RACE_KEY_COUNT) / OLD_KEY_STRIDE);
  }

  /** Returns a key behind the window that no earlier call returned, or null if there is none. */
  synchronized @Nullable Integer takeSelectorKey() {
    if (selectorKey >= getKeyCount() - WINDOW_SIZE) {
      return null;
    }
    selectorKey += OLD_KEY_STRIDE;
    return selectorKey - OLD_KEY_STRIDE;
  }

  /**
   * Selects the subject that the next call of {@link #takeSharedSubject} returns, or a recent one.
   */
  synchronized String selectSharedSubject(RandomGenerator random) {
    return formatSharedSubject(
        Math.max(0, takenSubjectCount - (random.nextBoolean() ? 0 : random.nextInt(1, 4))));
  }

  /** Returns a subject of several documents that no earlier call returned. */
  synchronized String takeSharedSubject() {
    return formatSharedSubject(takenSubjectCount++);
  }

  private static String formatSharedSubject(int index) {
    return "patient" + index;
  }

  /** Returns keys that were never written, and moves the window past them. */
  synchronized List<Integer> takeUnusedKeys(int keyCount) {
    int firstKey = getKeyCount();
    writeCount += (WINDOW_SIZE + keyCount) * WRITES_PER_KEY;
    return IntStream.range(firstKey, firstKey + keyCount).boxed().toList();
  }

  /** Selects within the window, just behind it, or among all keys. */
  int selectReadKey(RandomGenerator random) {
    int keyCount = getKeyCount();
    int span =
        switch (random.nextInt(4)) {
          case 0 -> keyCount;
          case 1 -> Math.min(keyCount, 5 * WINDOW_SIZE);
          default -> WINDOW_SIZE;
        };
    return keyCount - 1 - random.nextInt(span);
  }

  synchronized void addReadDocument(int key, JsonNode document) {
    List<JsonNode> documents = readDocumentsByKey.computeIfAbsent(key, _ -> new ArrayList<>());
    if (documents.isEmpty() || !documents.getLast().equals(document)) {
      documents.add(document);
    }
  }

  /** Returns a document that was read at any earlier time, and may be superseded or purged. */
  synchronized @Nullable JsonNode selectReadDocument(int key, RandomGenerator random) {
    List<JsonNode> documents = readDocumentsByKey.get(key);
    return documents == null ? null : documents.get(random.nextInt(documents.size()));
  }
}
