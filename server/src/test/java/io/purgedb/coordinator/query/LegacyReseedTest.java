package io.purgedb.coordinator.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.storage.ShardStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LegacyReseedTest {
  private final QueryCluster cluster = new QueryCluster(3, 1);
  private final ShardId shard = new ShardId(cluster.getDatabase().id(), 0);

  @Test
  void copyThatFormatFourLeftReseedingRefusesUntilARound() {
    cluster.write("a", "{}");
    cluster.network.isolate(2);
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    ShardStore store = getWorker().getStore().findShard(shard);
    store.setAttribute("replication", requireRounds(store.getAttribute("replication").clone()));
    cluster.await(store.awaitSync());
    cluster.getNode(2).process().crash();
    cluster.getFileSystem(2).crashProcess();

    cluster.startNode(2, cluster.getFileSystem(2));
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(getState()).isEqualTo(CopyStatus.State.RESEEDING);

    cluster.network.heal();
    cluster.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(getState()).isEqualTo(CopyStatus.State.SERVING);
  }

  /** Sets the flag of each link, which follows the incarnation, the lineage and its cursors. */
  private static byte[] requireRounds(byte[] attribute) {
    ByteBuf buffer = Unpooled.wrappedBuffer(attribute).skipBytes(2 * Long.BYTES + 2);
    skipNumbers(buffer, 3);
    Encoding.readList(buffer, Encoding::readVarLong);
    for (int linkIndex = 0; linkIndex < 2; linkIndex++) {
      skipNumbers(buffer, 4);
      buffer.setBoolean(buffer.readerIndex(), true).skipBytes(1);
    }
    return attribute;
  }

  private static void skipNumbers(ByteBuf buffer, int count) {
    for (int index = 0; index < count; index++) {
      Encoding.readVarLong(buffer);
    }
  }

  private CopyStatus.State getState() {
    return getWorker().getReplication().findCopyStatus(shard).state();
  }

  private Worker getWorker() {
    List<Worker> workers = cluster.getWorkers(2);
    return workers.get(shard.getWorkerIndex(workers.size()));
  }
}
