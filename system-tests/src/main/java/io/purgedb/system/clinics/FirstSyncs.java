package io.purgedb.system.clinics;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;

/** Reads whole clinics while nothing writes, and checks that each document arrives. */
public final class FirstSyncs {
  /** PouchDB's default. */
  private static final int BATCH_SIZE = 100;

  private final LoadClient client;
  private final ClinicRecords records;
  private final LongAdder repeatedRowCount = new LongAdder();

  public FirstSyncs(LoadClient client, ClinicRecords records) {
    this.client = client;
    this.records = records;
  }

  /** Returns the nanoseconds of one {@code _changes} from the start for each of {@code clinics}. */
  public Histogram measureChanges(List<Integer> clinics) {
    Histogram latencies = new Histogram(3);
    try (LoadClient.Connection connection = client.createConnection()) {
      for (int clinic : clinics) {
        long startNanos = System.nanoTime();
        JsonNode response =
            connection.fetchJson(
                HttpMethod.GET, ClinicRecords.formatClinicPath(clinic) + "/_changes", "");
        latencies.recordValue(System.nanoTime() - startNanos);
        checkCompleteness(clinic, parseRows(clinic, response));
      }
    }
    return latencies;
  }

  /** Rows repeat if a copy is so late that another one answers. */
  public long getRepeatedRowCount() {
    return repeatedRowCount.sum();
  }

  /** Pulls {@code clinics} concurrently, and returns the documents per second. */
  public double measurePulls(List<Integer> clinics) {
    long startNanos = System.nanoTime();
    VirtualThreads.startEach(clinics.size(), index -> pullClinic(clinics.get(index))).join();
    return clinics.stream().mapToInt(records::getDocumentCount).sum()
        * 1e9
        / (System.nanoTime() - startNanos);
  }

  /**
   * Sends PouchDB's requests for each batch: the summary, the changes, their revisions, and a
   * checkpoint.
   */
  private void pullClinic(int clinic) {
    String path = ClinicRecords.formatClinicPath(clinic);
    List<Integer> receivedNumbers = new ArrayList<>();
    try (LoadClient.Connection connection = client.createConnection()) {
      String since = "0";
      while (true) {
        assertThat(connection.fetchJson(HttpMethod.GET, path, "").required("doc_count").intValue())
            .isEqualTo(records.getDocumentCount(clinic));
        JsonNode changes =
            connection.fetchJson(
                HttpMethod.GET,
                path + "/_changes?style=all_docs&limit=" + BATCH_SIZE + "&since=" + since,
                "");
        List<Integer> numbers = parseRows(clinic, changes);
        if (numbers.isEmpty()) {
          break;
        }
        String request =
            changes
                .required("results")
                .valueStream()
                .map(
                    row ->
                        "{\"id\":\""
                            + row.required("id").stringValue()
                            + "\",\"rev\":\""
                            + getRevision(row)
                            + "\"}")
                .collect(Collectors.joining(",", "{\"docs\":[", "]}"));
        JsonNode results =
            connection
                .fetchJson(HttpMethod.POST, path + "/_bulk_get?revs=true&latest=true", request)
                .required("results");
        for (int index = 0; index < numbers.size(); index++) {
          int number = numbers.get(index);
          records.checkDocument(
              results.required(index).required("docs").required(0).required("ok"),
              number,
              records.getSavedGeneration(number));
        }
        receivedNumbers.addAll(numbers);
        since = changes.required("last_seq").stringValue();
        connection.fetchJson(
            HttpMethod.PUT, path + "/_local/device", "{\"last_seq\":\"" + since + "\"}");
      }
    }
    checkCompleteness(clinic, receivedNumbers);
  }

  static String getRevision(JsonNode row) {
    return row.required("changes").required(0).required("rev").stringValue();
  }

  private List<Integer> parseRows(int clinic, JsonNode response) {
    List<Integer> numbers = new ArrayList<>();
    for (JsonNode row : response.required("results")) {
      int number = records.parseNumber(clinic, row.required("id").stringValue());
      if (ClinicRecords.parseGeneration(number, getRevision(row))
          != records.getSavedGeneration(number)) {
        throw new AssertionError("the row does not have the saved generation: " + row);
      }
      numbers.add(number);
    }
    return numbers;
  }

  private void checkCompleteness(int clinic, List<Integer> numbers) {
    int distinctCount = Set.copyOf(numbers).size();
    repeatedRowCount.add(numbers.size() - distinctCount);
    assertThat(distinctCount)
        .as("distinct rows of clinic %d", clinic)
        .isEqualTo(records.getDocumentCount(clinic));
  }
}
