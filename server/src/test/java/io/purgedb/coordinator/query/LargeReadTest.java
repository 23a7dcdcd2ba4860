package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Document;
import io.purgedb.node.Worker;
import io.purgedb.runtime.memory.MemoryPool;
import io.purgedb.runtime.memory.MemoryShare;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeReadTest {
  private final QueryCluster cluster = new QueryCluster(3, 1);

  @Test
  void boundedNumberOfLargeReadsWaitsForMemoryWhileSmallOnesSucceed() {
    cluster.write("large", "{\"notes\":\"" + "x".repeat(100_000) + "\"}");
    cluster.write("small", "{}");
    MemoryShare share =
        cluster
            .getWorkers(0)
            .getFirst()
            .getLoop()
            .getMemoryBudget()
            .getShare(MemoryPool.BATCH, WorkClass.READ);
    MemoryShare.Reservation reservation = share.createReservation();
    reservation.forceResize(share.getLimitBytes());

    List<CompletableFuture<Document>> reads =
        Stream.generate(() -> startRead("large")).limit(256).toList();
    assertThat(cluster.awaitFailure(startRead("large")).getStatus()).isEqualTo(503);
    assertThat(cluster.await(startRead("small")).leaves()).hasSize(1);
    assertThat(reads).noneMatch(CompletableFuture::isDone);

    reservation.release();
    assertThat(reads).allMatch(read -> cluster.await(read).getContentSizeBytes() > 100_000);
  }

  private CompletableFuture<Document> startRead(String id) {
    DocumentCoordinator coordinator =
        new DocumentCoordinator(
            cluster.getWorkers(0).stream().map(Worker::getReplication).toList(),
            WriteRouting.LOCAL_COPY);
    WorkClass previousClass = WorkClass.READ.makeCurrent();
    try {
      return coordinator.read(cluster.getDatabase(), id.getBytes(UTF_8), false);
    } finally {
      previousClass.makeCurrent();
    }
  }
}
