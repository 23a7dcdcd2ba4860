package io.purgedb.bench.search;

import io.purgedb.bench.couchdb.DatabaseClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Writes a corpus to the server. */
record CorpusLoader(DatabaseClient client, PatientCorpus corpus) {
  private static final int BATCH_SIZE = 20 * PatientCorpus.UPDATE_INTERVAL;
  private static final int MAX_CONCURRENT_BATCH_COUNT = 4;

  /** Does nothing if the database has all the documents, and fails if it has only some. */
  void loadCorpus(int shardCount) throws IOException, InterruptedException {
    client.prepareDatabase(shardCount, corpus.partitionSize > 0, Patient.INDEX_DEFINITION);
    // The design document counts too.
    long storedCount = client.sendRequest("GET", "", "").path("doc_count").asLong() - 1;
    if (storedCount == 0) {
      IntStream.range(0, Math.ceilDiv(corpus.documentCount, BATCH_SIZE))
          .boxed()
          .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_BATCH_COUNT, this::loadBatch))
          .forEach(_ -> {});
    } else if (storedCount != corpus.documentCount) {
      throw new IOException(
          "the database %s has %d documents instead of %d; delete it"
              .formatted(corpus.formatName(), storedCount, corpus.documentCount));
    }
  }

  /** Returns the results of the updates. */
  private JsonNode loadBatch(int batchIndex) {
    int start = batchIndex * BATCH_SIZE;
    int count = Math.min(BATCH_SIZE, corpus.documentCount - start);
    JsonNode results =
        writeDocuments(
            IntStream.range(0, count)
                .mapToObj(index -> corpus.createPatient(start + index, false).createBody())
                .toList());
    return writeDocuments(
        IntStream.iterate(0, index -> index < count, index -> index + PatientCorpus.UPDATE_INTERVAL)
            .mapToObj(
                index ->
                    corpus
                        .createPatient(start + index, true)
                        .createBody()
                        .set("_rev", results.get(index).get("rev")))
            .toList());
  }

  private JsonNode writeDocuments(List<ObjectNode> documents) {
    ObjectNode body = JsonNodeFactory.instance.objectNode();
    body.putArray("docs").addAll(documents);
    try {
      JsonNode results = client.sendRequest("POST", "/_bulk_docs", body.toString());
      for (JsonNode result : results) {
        if (result.has("error")) {
          throw new IOException("_bulk_docs answered " + result);
        }
      }
      return results;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
