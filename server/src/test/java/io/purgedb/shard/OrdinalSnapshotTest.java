package io.purgedb.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.model.ShardId;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.StoreConfig;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class OrdinalSnapshotTest {
  private final QueryCluster cluster = new QueryCluster(1, 1);

  @Test
  void omitsAReassignedOrdinalButNoUpdatedDocument() {
    List<String> purgedIds =
        QueryCluster.createIds("purged", StoreConfig.DEFAULT.registryFlushCount() + 4);
    cluster.write(purgedIds, "{}");
    cluster.write("kept", "{}");
    ShardId shard = new ShardId(cluster.getDatabase().id(), 0);
    ShardStore copy =
        cluster.getWorkers(0).get(shard.getWorkerIndex(2)).getStore().findShard(shard);
    int ordinalCount = copy.getOrdinalCount();
    OrdinalSnapshot snapshot =
        OrdinalSnapshot.recordKeys(
                copy, RoaringBitmap.bitmapOfRange(0, ordinalCount), Runnable::run)
            .join();

    for (int start = 0; start < purgedIds.size(); start += 100) {
      cluster.purge(purgedIds.subList(start, start + 100));
    }
    cluster.await(cluster.getQueries(0).startCompaction(cluster.getDatabase()));
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    cluster.write(List.of(purgedIds.getLast(), "kept"), "{\"n\":1}");

    assertThat(copy.getOrdinalCount()).isEqualTo(ordinalCount);
    assertThat(snapshot.takeTargets(ordinalCount))
        .extracting(DocumentLoader.Target::key)
        .containsExactly(cluster.getDatabase().computeKey("kept".getBytes(UTF_8)));
  }
}
