package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that wait for a shard with one copy down and one recovering. */
class RetryStormTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, ClusterConfig.createSingleShard(scheduler.createRandom()), null);
  private final SimulatedNode node = cluster.nodes.getFirst();

  @BeforeEach
  void awaitServingCopies() {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
  }

  @Test
  void thousandsOfRequestsFailEarlyAndTheShardThenServesAgain() {
    List<CompletableFuture<Document>> reads = sendReadsWithoutQuorum(5000);

    assertThat(reads)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSizeGreaterThan(2500)
        .extracting(read -> (DatabaseException) DatabaseException.unwrap(read.exceptionNow()))
        .allMatch(error -> error.getStatus() == 503 && error.getError().equals("overloaded"));

    cluster.nodes.getLast().start();
    scheduler.runFor(Duration.ofSeconds(5));
    assertThat(reads).allMatch(CompletableFuture::isDone);
    assertThat(scheduler.await(sendRead(0)).leaves()).isEmpty();
  }

  @Test
  void hundredRequestsWaitForTheQuorum() {
    List<CompletableFuture<Document>> reads = sendReadsWithoutQuorum(100);

    cluster.nodes.getLast().start();
    scheduler.runFor(Duration.ofSeconds(5));

    assertThat(reads).allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
  }

  @Test
  void fullWindowOfBulkEditsWaitsForTheQuorum() {
    sendReadsWithoutQuorum(0);
    List<CompletableFuture<EditResult>> edits = new ArrayList<>();
    node.execute(
        () ->
            node.getWorkers()
                .getFirst()
                .getLoop()
                .runAs(
                    WorkClass.BULK,
                    () -> IntStream.range(0, 1024).forEach(index -> edits.add(startWrite(index)))));
    scheduler.runFor(Duration.ofMillis(900));

    cluster.nodes.getLast().start();
    scheduler.runFor(Duration.ofSeconds(5));

    assertThat(edits)
        .hasSize(1024)
        .allMatch(edit -> edit.isDone() && !edit.isCompletedExceptionally());
  }

  private CompletableFuture<EditResult> startWrite(int index) {
    Content content = new Content(false, "{}".getBytes(UTF_8), new byte[0]);
    return node.getDocuments()
        .edit(
            cluster.getDatabase(),
            new Edit.Update(("document" + index).getBytes(UTF_8), null, content));
  }

  /** Returns before the reads time out. */
  private List<CompletableFuture<Document>> sendReadsWithoutQuorum(int count) {
    cluster.nodes.getLast().crashProcess();
    cluster.nodes.get(1).cutPower();
    cluster.nodes.get(1).start();
    scheduler.runFor(Duration.ofSeconds(3));
    List<CompletableFuture<Document>> reads =
        IntStream.range(0, count).mapToObj(this::sendRead).toList();
    scheduler.runFor(Duration.ofMillis(600));
    return reads;
  }

  private CompletableFuture<Document> sendRead(int index) {
    byte[] id = ("document" + index).getBytes(UTF_8);
    return node.call(() -> node.getDocuments().read(cluster.getDatabase(), id, false));
  }
}
