package io.purgedb.http.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.purgedb.coordinator.find.FindReader;
import io.purgedb.coordinator.find.FindRequest;
import io.purgedb.coordinator.find.RowSpool;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.erasure.ErasureService;
import io.purgedb.http.Json;
import io.purgedb.http.RouteTable;
import io.purgedb.http.SimulatedClient;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import io.purgedb.selector.Selector;
import io.purgedb.selector.SortField;
import io.purgedb.testing.KnownBugs;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sorted {@code _find} result of several batches, during updates of the sort field. */
class StreamedFindTest {
  private static final class MemorySpool implements RowSpool {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int capacityBytes = Integer.MAX_VALUE;

    @Override
    public long appendBytes(byte[] added) throws IOException {
      if (bytes.size() + added.length > capacityBytes) {
        throw new IOException("the spool is full");
      }
      bytes.writeBytes(added);
      return (long) bytes.size() - added.length;
    }

    @Override
    public byte[] readBytes(long offset, int length) {
      throw new UnsupportedOperationException();
    }

    @Override
    public InputStream openInput() {
      return new ByteArrayInputStream(bytes.toByteArray());
    }
  }

  private static final List<String> IDS = QueryCluster.createIds("p", 200);
  private static final String LAST_ID = IDS.getLast();
  private static final String PADDING = "x".repeat(40_000);

  private final QueryCluster cluster = new QueryCluster(3, 2);
  private final RouteTable routes = new RouteTable();
  private final SimulatedClient client =
      new SimulatedClient(cluster.scheduler, routes, cluster::getDatabase);
  private final MemorySpool spool = new MemorySpool();
  private final List<Document> rows = new ArrayList<>();

  @BeforeEach
  void writeDocuments() {
    new QueryRoutes(
            cluster.getQueries(1), cluster.createAttachmentService(1), cluster.createPipeline(1))
        .addTo(routes);
    client.sendPost("/patients/_index", "{\"index\":{\"fields\":[\"rank\"]}}");
    for (int index = 0; index < IDS.size(); index++) {
      writeRank(IDS.get(index), 1 + index, IDS.get(index));
    }
  }

  @Test
  void responseIsCompleteIfADocumentMovesBeforeTheSentRows() {
    SimulatedClient.Reply reply =
        client.sendPostWithPause(
            "/patients/_find",
            "{\"selector\":{},\"sort\":[\"rank\"],\"limit\":999,\"fields\":[\"_id\",\"padding\"]}",
            () -> writeRank(LAST_ID, 0, "moved"));

    assertThat(reply.json().findValuesAsString("_id")).isEqualTo(IDS);
  }

  @ParameterizedTest
  @CsvSource({"false,0,999", "true,0,999", "false,7,150", "true,20,999"})
  void resultIsSortedAndCompleteDuringUpdatesBetweenAllBatches(
      boolean isDescending, int skipCount, int limit) {
    Random random = new Random(skipCount + limit);
    FindReader reader = openReader(isDescending, skipCount, limit);

    while (!reader.isFinished()) {
      rows.addAll(cluster.await(reader.readBatch()));
      for (int count = 0; count < 4; count++) {
        writeRank(IDS.get(random.nextInt(IDS.size())), random.nextInt(IDS.size()), "moved");
      }
    }

    assertThat(rows)
        .extracting(Document::key)
        .doesNotHaveDuplicates()
        .hasSize(Math.min(limit, IDS.size() - skipCount));
    assertThat(
            rows.stream()
                .map(row -> Json.parse(row.getWinner().content().body()).get("rank").asInt())
                .toList())
        .isSortedAccordingTo(isDescending ? Comparator.reverseOrder() : Comparator.naturalOrder());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "purge",
        "re-creation",
        "deletion",
        "hold",
        "order",
        "non-leaf purge",
        "leaves_only order"
      })
  void returnsNoSupersededRevisionThatIsRemovedOrUnreadable(String change) {
    List<ErasureService> erasures =
        IntStream.range(0, 3).mapToObj(this::createErasureService).toList();

    Throwable failure =
        catchThrowable(
            () ->
                readRowsWithUpdate(
                    () -> {
                      Revision former = cluster.revisions.get(LAST_ID);
                      writeRank(LAST_ID, 0, "corrected");
                      switch (change) {
                        case "purge" -> cluster.purge(List.of(LAST_ID));
                        case "re-creation" -> recreateLastDocument();
                        case "deletion" -> cluster.delete(LAST_ID);
                        case "hold" -> cluster.blockReads(LAST_ID);
                        case "non-leaf purge" ->
                            cluster.await(
                                cluster.startEdit(
                                    new Edit.Purge(LAST_ID.getBytes(UTF_8), List.of(former))));
                        default ->
                            erasePatient(erasures.getFirst(), LAST_ID, !change.equals("order"));
                      }
                    }));

    assertThat(failure == null || DatabaseException.hasStatus(failure, 503)).isTrue();
    assertThat(rows)
        .extracting(row -> new String(row.id(), UTF_8))
        .isEqualTo(IDS.subList(0, IDS.size() - 1));
  }

  @Test
  void resultIsCompleteIfADocumentStopsMatchingAndMatchesAgainBeforeTheSentRows() {
    String id = IDS.get(IDS.size() - 2);
    FindReader reader = openReader(false, 0, 999);
    readRowsBeyond(reader, 0);
    assertThat(rows).hasSizeLessThan(IDS.indexOf(id));

    cluster.write(id, "{}");
    readRowsBeyond(reader, IDS.indexOf(id));
    writeRank(id, 0, "moved");
    readRowsBeyond(reader, IDS.size());

    assertThat(rows)
        .extracting(row -> new String(row.id(), UTF_8))
        .isEqualTo(IDS.stream().filter(other -> !other.equals(id)).toList());
  }

  @Test
  void selectorThatWasErasedBeforeTheQueryWithholdsNoRow() {
    List<ErasureService> erasures =
        IntStream.range(0, 3).mapToObj(this::createErasureService).toList();
    erasePatient(erasures.getFirst(), "absent", true);

    readRowsWithUpdate(() -> writeRank(LAST_ID, 0, "moved"));

    assertThat(rows).extracting(row -> new String(row.id(), UTF_8)).isEqualTo(IDS);
  }

  @Test
  void fullSpoolFailsNoResultWithoutAMovedDocument() {
    spool.capacityBytes = 3 << 20;

    readRowsWithUpdate(() -> writeRank(LAST_ID, 999, "moved"));

    assertThat(rows).extracting(row -> new String(row.id(), UTF_8)).isEqualTo(IDS);
  }

  @Test
  void resultIsCompleteIfAMovedDocumentOnceHadAPurge() {
    cluster.purge(List.of(LAST_ID));
    writeRank(LAST_ID, 999, "new");

    readRowsWithUpdate(() -> writeRank(LAST_ID, 0, "moved"));

    assertThat(rows).extracting(row -> new String(row.id(), UTF_8)).isEqualTo(IDS);
  }

  @Test
  void expectedFailureResultIsCompleteIfADocumentMovesWhileTheSpoolIsFull() {
    spool.capacityBytes = 3 << 20;

    Throwable failure =
        catchThrowable(() -> readRowsWithUpdate(() -> writeRank(LAST_ID, 0, "moved")));

    assertThat(failure == null || DatabaseException.hasStatus(failure, 503)).isTrue();
    KnownBugs.expectFailure("K20", () -> assertThat(failure).isNull());
  }

  private void writeRank(String id, int rank, String patient) {
    cluster.write(
        id,
        "{\"rank\":%d,\"patient\":\"%s\",\"padding\":\"%s\"}".formatted(rank, patient, PADDING));
  }

  private void recreateLastDocument() {
    cluster.purge(List.of(LAST_ID));
    writeRank(LAST_ID, 0, "new");
  }

  private FindReader openReader(boolean isDescending, int skipCount, int limit) {
    FindRequest request =
        new FindRequest(
            null,
            Selector.parse("{}".getBytes(UTF_8)),
            List.of(new SortField("rank", isDescending)),
            List.of(),
            false,
            null,
            skipCount,
            limit);
    FindReader reader =
        cluster.await(cluster.getQueries(1).openFind(cluster.getDatabase(), request));
    reader.setSpool(spool);
    return reader;
  }

  /** Runs {@code update} after the first batch that has rows. */
  private void readRowsWithUpdate(Runnable update) {
    FindReader reader = openReader(false, 0, 999);
    readRowsBeyond(reader, 0);
    update.run();
    readRowsBeyond(reader, Integer.MAX_VALUE);
  }

  private void readRowsBeyond(FindReader reader, int rowCount) {
    while (rows.size() <= rowCount && !reader.isFinished()) {
      rows.addAll(cluster.await(reader.readBatch()));
    }
  }

  private ErasureService createErasureService(int nodeId) {
    return new ErasureService(
        cluster.getWorkers(nodeId).stream().map(Worker::getErasureWorker).toList(),
        cluster.getDocuments(nodeId),
        cluster.getQueries(nodeId));
  }

  /** The order matches only the superseded revision, so it purges no document. */
  private void erasePatient(ErasureService erasures, String patient, boolean isLeavesOnly) {
    String json =
        "{\"patient\":{\"%s\":\"%s\"}}".formatted(isLeavesOnly ? "$beginsWith" : "$eq", patient);
    Selector selector = Selector.parseExact(json.getBytes(UTF_8));
    cluster.await(
        erasures.submitOrder(
            cluster.getDatabase(),
            new ErasureService.Order(
                new ErasureService.SelectorScope(selector, 1000, isLeavesOnly),
                "case",
                "admin",
                true)));
    cluster.scheduler.runFor(Duration.ofSeconds(5));
  }
}
