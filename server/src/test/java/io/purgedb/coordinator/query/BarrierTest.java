package io.purgedb.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.ShardId;
import io.purgedb.replication.sync.Barrier;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BarrierTest {
  @Test
  void barriersShareOnlyARoundThatStartsAfterAllOfThem() {
    QueryCluster cluster = new QueryCluster(3, 1);
    cluster.scheduler.runFor(Duration.ofMillis(50));
    List<ShardId> shards = List.of(new ShardId(cluster.getDatabase().id(), 0));
    int workerIndex = shards.getFirst().getWorkerIndex(cluster.getWorkers(0).size());
    Barrier barrier = cluster.getWorkers(0).get(workerIndex).getReplication().getBarrier();

    CompletableFuture<List<ShardId>> first = barrier.await(shards);
    CompletableFuture<List<ShardId>> second = barrier.await(shards);
    CompletableFuture<List<ShardId>> third = barrier.await(shards);

    assertThat(cluster.await(first)).isEqualTo(shards);
    assertThat(second).isNotDone();
    assertThat(third).isSameAs(second);
    assertThat(cluster.await(second)).isEqualTo(shards);
  }
}
