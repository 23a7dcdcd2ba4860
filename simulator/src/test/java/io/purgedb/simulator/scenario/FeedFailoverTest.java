package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Edit;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.StoreConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A paging reader of the change feed whose node stops. */
class FeedFailoverTest extends AttachmentTestBase {
  private static final int DOCUMENT_COUNT = 3000;

  private final List<String> receivedIds = new ArrayList<>();
  private String since = "0";

  @Test
  void repeatedRowsDoNotGrowWithTheWorkerCount() {
    startCluster(
        1,
        _ ->
            new ClusterConfig(
                3,
                8,
                8,
                4,
                WriteRouting.LOCAL_COPY,
                new Worker.Config(
                    StoreConfig.DEFAULT, ReplicationConfig.DEFAULT, IndexConfig.DEFAULT)));
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      saveEdit(first, new Edit.Update(("patient" + index).getBytes(UTF_8), null, createContent()));
    }
    while (receivedIds.size() < DOCUMENT_COUNT / 2) {
      readPage(first, 100);
    }
    first.crashProcess();
    readPage(second, Long.MAX_VALUE);
    assertThat(Set.copyOf(receivedIds)).hasSize(DOCUMENT_COUNT);
    assertThat(receivedIds.size() - DOCUMENT_COUNT).as("repeated rows").isLessThan(300);
  }

  private void readPage(SimulatedNode node, long limit) {
    ChangeFeed.Options options = new ChangeFeed.Options(since, limit, 1, false);
    ChangeFeed feed =
        awaitSuccess(node, () -> node.getQueries().openChanges(cluster.getDatabase(), options));
    while (!feed.isFinished()) {
      awaitSuccess(node, feed::readBatch)
          .forEach(row -> receivedIds.add(new String(row.document().id(), UTF_8)));
    }
    since = new String(feed.formatToken(), UTF_8);
  }
}
