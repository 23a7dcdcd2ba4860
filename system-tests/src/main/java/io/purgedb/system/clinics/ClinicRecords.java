package io.purgedb.system.clinics;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * The documents of all clinics, numbered consecutively. A revision and its body follow from the
 * document's number and generation, so a write is idempotent. Thread-safe.
 */
public final class ClinicRecords {
  public static final String DATABASE_PATH = "/clinics";

  private static final int LOAD_BATCH_SIZE = 500;
  private static final int LOAD_CONNECTION_COUNT = 24;

  /** The first document of each clinic, and then the document count. */
  private final int[] offsets;

  private final AtomicIntegerArray savedGenerations;
  private final String text;
  private final int textLength;

  /** Clinic sizes are log-normal: the largest of 9,000 has about 30 times the mean. */
  public ClinicRecords(int clinicCount, int documentCount, int textLength) {
    Random random = new Random(1);
    double[] weights =
        DoubleStream.generate(() -> Math.exp(random.nextGaussian())).limit(clinicCount).toArray();
    Arrays.parallelPrefix(weights, Double::sum);
    offsets = new int[clinicCount + 1];
    for (int clinic = 1; clinic <= clinicCount; clinic++) {
      offsets[clinic] =
          clinic
              + (int)
                  (weights[clinic - 1] / weights[clinicCount - 1] * (documentCount - clinicCount));
    }
    savedGenerations = new AtomicIntegerArray(documentCount);
    text =
        random
            .ints(2L * textLength, 'a', 'z' + 1)
            .mapToObj(Character::toString)
            .collect(Collectors.joining());
    this.textLength = textLength;
  }

  /**
   * Stores the first generation. Each batch spans the clinics, so their changes are interleaved.
   */
  public void loadDocuments(LoadClient client) {
    int batchCount = Math.ceilDiv(savedGenerations.length(), LOAD_BATCH_SIZE);
    VirtualThreads.startEach(
            LOAD_CONNECTION_COUNT,
            firstBatch -> {
              try (LoadClient.Connection connection = client.createConnection()) {
                for (int batch = firstBatch; batch < batchCount; batch += LOAD_CONNECTION_COUNT) {
                  int[] numbers =
                      IntStream.iterate(
                              batch,
                              number -> number < savedGenerations.length(),
                              number -> number + batchCount)
                          .toArray();
                  String body =
                      Arrays.stream(numbers)
                          .mapToObj(number -> formatDocument(number, 1))
                          .collect(
                              Collectors.joining(",", "{\"new_edits\":false,\"docs\":[", "]}"));
                  assertThat(
                          connection.fetchJson(
                              HttpMethod.POST, DATABASE_PATH + "/_bulk_docs", body))
                      .isEmpty();
                  Arrays.stream(numbers).forEach(number -> savedGenerations.set(number, 1));
                }
              }
            })
        .join();
  }

  /** Also accepts the clinic count, for which it returns the document count. */
  int getFirstNumber(int clinic) {
    return offsets[clinic];
  }

  int getDocumentCount() {
    return savedGenerations.length();
  }

  public int getDocumentCount(int clinic) {
    return offsets[clinic + 1] - offsets[clinic];
  }

  int getSavedGeneration(int number) {
    return savedGenerations.get(number);
  }

  /** Saves the next generation, as a device's replicator would. Blocks. */
  void updateDocument(LoadClient.Connection connection, int number) {
    int generation = getSavedGeneration(number) + 1;
    connection.fetchJson(
        HttpMethod.PUT,
        formatDocumentPath(number) + "?new_edits=false",
        formatDocument(number, generation));
    savedGenerations.set(number, generation);
  }

  /** Reads a document, and checks that it is intact and not stale. Blocks. */
  void readDocument(LoadClient.Connection connection, int number) {
    int minGeneration = getSavedGeneration(number);
    checkDocument(
        connection.fetchJson(HttpMethod.GET, formatDocumentPath(number), ""),
        number,
        minGeneration);
  }

  void checkDocument(JsonNode document, int number, int minGeneration) {
    int generation = parseGeneration(number, document.required("_rev").stringValue());
    if (generation < minGeneration
        || !document.required("text").stringValue().equals(getText(number, generation))) {
      throw new AssertionError(
          "expected generation " + minGeneration + " or later, with its text: " + document);
    }
  }

  /** Returns the number of {@code id}, which must be a document of {@code clinic}. */
  int parseNumber(int clinic, String id) {
    int number = Integer.parseInt(id, id.indexOf(':') + 1, id.length(), 10);
    if (findClinic(number) != clinic || !id.equals(formatId(number))) {
      throw new AssertionError("clinic " + clinic + " received the id " + id);
    }
    return number;
  }

  /** Returns the generation of {@code revision}, which must belong to document {@code number}. */
  static int parseGeneration(int number, String revision) {
    int generation = Integer.parseInt(revision, 0, revision.indexOf('-'), 10);
    if (!revision.endsWith(formatHash(number, generation))) {
      throw new AssertionError("document " + number + " has no revision " + revision);
    }
    return generation;
  }

  static String formatClinicPath(int clinic) {
    return DATABASE_PATH + "/_partition/c" + clinic;
  }

  private String formatDocumentPath(int number) {
    return formatClinicPath(findClinic(number)) + "/" + formatId(number);
  }

  private String formatId(int number) {
    return "c" + findClinic(number) + ":" + number;
  }

  private int findClinic(int number) {
    int index = Arrays.binarySearch(offsets, number);
    return index >= 0 ? index : -index - 2;
  }

  private String formatDocument(int number, int generation) {
    String parent = generation == 1 ? "" : ",\"" + formatHash(number, generation - 1) + "\"";
    return "{\"_id\":\"%s\",\"_revisions\":{\"start\":%s,\"ids\":[\"%s\"%s]},\"text\":\"%s\"}"
        .formatted(
            formatId(number),
            generation,
            formatHash(number, generation),
            parent,
            getText(number, generation));
  }

  private String getText(int number, int generation) {
    int start = (number + generation) % textLength;
    return text.substring(start, start + textLength);
  }

  private static String formatHash(long number, long generation) {
    return HexFormat.of().toHexDigits(number) + HexFormat.of().toHexDigits(generation);
  }
}
