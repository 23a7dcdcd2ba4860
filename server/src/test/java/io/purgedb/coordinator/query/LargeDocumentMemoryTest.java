package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.testing.KnownBugs;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeDocumentMemoryTest {
  private static final int DOCUMENT_BYTES = 200_000;

  private QueryCluster cluster = new QueryCluster(4, 1);
  private final List<Integer> holderIds = cluster.getDatabase().placement().getFirst();

  @Test
  void scanReservesItsLargestDocument() {
    cluster.write("large", createBody(DOCUMENT_BYTES));
    List<MemoryShare.Reservation> reservations =
        holderIds.stream()
            .map(id -> reserveBatches(id, WorkClass.getCurrent(), DOCUMENT_BYTES / 2))
            .toList();

    CompletableFuture<List<Document>> batch = readFirstBatch();
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    assertThat(batch).isNotDone();

    reservations.forEach(MemoryShare.Reservation::release);
    assertThat(cluster.await(batch)).hasSize(1);
  }

  @Test
  void purgeReservesTheHistoryOfItsDocument() {
    byte[] id = "edited".getBytes(UTF_8);
    List<Revision> path =
        IntStream.range(0, 10_000)
            .mapToObj(index -> new Revision(10_000 - index, 1, index))
            .toList();
    cluster.await(
        cluster.startEdit(new Edit.Replicate(id, path, QueryCluster.createContent("{}"))));
    List<MemoryShare.Reservation> reservations =
        holderIds.stream()
            .flatMap(
                nodeId ->
                    Arrays.stream(WorkClass.values())
                        .map(workClass -> reserveBatches(nodeId, workClass, 0)))
            .toList();

    CompletableFuture<?> purge = cluster.startEdit(new Edit.Purge(id, List.of(path.getFirst())));
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    assertThat(purge).isNotDone();

    reservations.forEach(MemoryShare.Reservation::release);
    cluster.await(purge);
  }

  @Test
  void boundedNumberOfForwardedReadsWaitsForMemory() {
    cluster.write("large", createBody(DOCUMENT_BYTES));
    holderIds.forEach(id -> reserveBatches(id, WorkClass.READ, 0));
    int coordinatorId =
        IntStream.range(0, 4).filter(id -> !holderIds.contains(id)).findAny().orElseThrow();

    WorkClass previousClass = WorkClass.READ.makeCurrent();
    try {
      for (int index = 0; index < 1000; index++) {
        cluster
            .getNode(coordinatorId)
            .documents()
            .read(cluster.getDatabase(), "large".getBytes(UTF_8), false);
      }
    } finally {
      previousClass.makeCurrent();
    }
    cluster.scheduler.runFor(Duration.ofMillis(200));

    assertThat(
            holderIds.stream()
                .mapToInt(id -> getShare(id, WorkClass.READ).getStatistics().waitingCount())
                .max())
        .hasValue(256);
  }

  @Test
  void firstBatchOfAListingFitsItsReservation() {
    assertThat(countReceivedBytes(this::readFirstBatch)).isLessThan(10 << 20);
  }

  @Test
  void largeAnswersWaitForTheMemoryOfTheirCoordinator() {
    createLargeDocuments();
    MemoryShare.Reservation reservation = fillBulkShare(0, MemoryPool.ANSWER);

    CompletableFuture<? extends List<?>> batch = startChangesBatch();
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(batch).isNotDone();
    assertThat(getBulkShare(0, MemoryPool.ANSWER).getStatistics().waitingCount()).isOne();

    reservation.release();
    assertThat(cluster.await(batch)).isNotEmpty();
    assertThat(getBulkShare(0, MemoryPool.ANSWER).getStatistics().reservedBytes()).isZero();
  }

  @Test
  void copyWithoutMemorySendsOneLargeResultAtATime() {
    createLargeDocuments();
    IntStream.range(1, 6).forEach(nodeId -> fillBulkShare(nodeId, MemoryPool.TRANSFER));
    int[] maxMessageBytes = {0};
    cluster.network.setFilter(
        (_, _, message) -> {
          maxMessageBytes[0] = Math.max(maxMessageBytes[0], message.length);
          return true;
        });

    assertThat(cluster.await(startChangesBatch())).isNotEmpty();
    assertThat(maxMessageBytes[0]).isBetween(3 << 20, 4 << 20);
  }

  private void createLargeDocuments() {
    cluster = new QueryCluster(6, 8);
    cluster.write(QueryCluster.createIds("large", 12), createBody(3 << 20));
    cluster.scheduler.runFor(Duration.ofSeconds(5));
  }

  private CompletableFuture<? extends List<?>> startChangesBatch() {
    WorkClass previousClass = WorkClass.BULK.makeCurrent();
    try {
      return cluster
          .getQueries(0)
          .openChanges(cluster.getDatabase(), new ChangeFeed.Options("0", 100, 100, true))
          .thenCompose(ChangeFeed::readBatch);
    } finally {
      previousClass.makeCurrent();
    }
  }

  private MemoryShare.Reservation fillBulkShare(int nodeId, MemoryPool pool) {
    MemoryShare.Reservation reservation = getBulkShare(nodeId, pool).createReservation();
    reservation.forceResize(getBulkShare(nodeId, pool).getLimitBytes());
    return reservation;
  }

  private MemoryShare getBulkShare(int nodeId, MemoryPool pool) {
    return cluster
        .getWorkers(nodeId)
        .getFirst()
        .getLoop()
        .getMemoryBudget()
        .getShare(pool, WorkClass.BULK);
  }

  /** Each answering worker sends one document, whatever its size. */
  @Test
  void expectedFailureFirstBatchOfChangesFitsItsReservation() {
    ChangeFeed.Options options = new ChangeFeed.Options("0", 100, 100, true);
    long receivedBytes =
        countReceivedBytes(
            () ->
                cluster
                    .getQueries(0)
                    .openChanges(cluster.getDatabase(), options)
                    .thenCompose(ChangeFeed::readBatch));

    KnownBugs.expectFailure("K16", () -> assertThat(receivedBytes).isLessThan(10 << 20));
  }

  private <T> long countReceivedBytes(Supplier<CompletableFuture<List<T>>> readBatch) {
    cluster = new QueryCluster(12, 32);
    cluster.write(QueryCluster.createIds("large", 24), createBody(2 << 20));
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    long[] receivedBytes = {0};
    cluster.network.setFilter(
        (_, targetId, message) -> {
          receivedBytes[0] += targetId == 0 ? message.length : 0;
          return true;
        });

    assertThat(cluster.await(readBatch.get())).isNotEmpty();
    return receivedBytes[0];
  }

  private CompletableFuture<List<Document>> readFirstBatch() {
    return cluster
        .getQueries(0)
        .openRange(cluster.getDatabase(), IdRange.ALL, 0, 100, true)
        .readBatch();
  }

  private MemoryShare.Reservation reserveBatches(
      int nodeId, WorkClass workClass, long remainingBytes) {
    MemoryShare share = getShare(nodeId, workClass);
    MemoryShare.Reservation reservation = share.createReservation();
    reservation.forceResize(share.getLimitBytes() - remainingBytes);
    return reservation;
  }

  private MemoryShare getShare(int nodeId, WorkClass workClass) {
    return cluster
        .getWorkers(nodeId)
        .getFirst()
        .getLoop()
        .getMemoryBudget()
        .getShare(MemoryPool.BATCH, workClass);
  }

  private static String createBody(int sizeBytes) {
    return "{\"notes\":\"" + "x".repeat(sizeBytes) + "\"}";
  }
}
