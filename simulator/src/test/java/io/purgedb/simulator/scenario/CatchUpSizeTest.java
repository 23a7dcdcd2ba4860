package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.coordinator.feed.PurgeFeed;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.StoreConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The messages of catch-up, reseed and the purge feed are bounded in bytes, and omit nothing. */
class CatchUpSizeTest extends AttachmentTestBase {
  private static final int MAX_EXPECTED_MESSAGE_BYTES = 2 << 20;
  private static final Content EMPTY_CONTENT = createContent();

  private int maxMessageBytes;

  @BeforeEach
  void startClusterWithoutThirdNode() {
    startCluster(
        1,
        _ ->
            new ClusterConfig(
                3,
                1,
                1,
                1000,
                WriteRouting.LOCAL_COPY,
                new Worker.Config(
                    StoreConfig.DEFAULT, ReplicationConfig.DEFAULT, IndexConfig.DEFAULT)));
    scheduler.runFor(Duration.ofSeconds(2));
    third.crashProcess();
  }

  @Test
  void fetchCountsHistories() {
    for (int index = 0; index < 24; index++) {
      saveBranches("patient" + index, 10);
    }
    assertCatchUpSendsBoundedMessages();
  }

  @Test
  void purgePageCountsCovers() {
    purgeBranchesSeparately();
    assertCatchUpSendsBoundedMessages();
  }

  @Test
  void registryPageAndFetchRequestCountCovers() {
    for (int index = 0; index < 32; index++) {
      List<Revision> leaves = saveBranches("patient" + index, 6);
      saveEdit(first, new Edit.Purge(("patient" + index).getBytes(UTF_8), leaves.subList(1, 6)));
    }
    String consumer =
        PurgeCheckpoint.PEER_PREFIX
            + cluster.getDatabase().placement().getFirst().indexOf(third.id);
    for (SimulatedNode node : List.of(first, second)) {
      SimulatedCopy copy = Scenario.getCopy(node);
      scheduler.await(copy.worker().getReplication().expireCheckpoint(copy.getShard(), consumer));
    }
    assertCatchUpSendsBoundedMessages();
  }

  @Test
  void purgeFeedAndListingContinueAfterAPageThatIsLimitedByBytes() {
    DatabaseInfo database = cluster.getDatabase();
    PurgeFeed feed = new PurgeFeed(first.getWorkers().stream().map(Worker::getParts).toList());
    third.start();
    String cursor = awaitSuccess(first, () -> feed.registerConsumer(database, "warehouse"));
    third.crashProcess();
    purgeBranchesSeparately();
    saveEdit(first, new Edit.Purge("last".getBytes(UTF_8), saveBranches("last", 1)));

    PurgeFeed.Batch batch =
        awaitSuccess(first, () -> feed.readBatch(cluster.getDatabase(), "warehouse", cursor, 1000));
    assertThat(batch.ids()).containsExactly("patient");
    assertThat(batch.hasMore()).isTrue();
    assertThat(
            awaitSuccess(
                    first,
                    () -> feed.readBatch(cluster.getDatabase(), "warehouse", batch.cursor(), 1000))
                .ids())
        .contains("last");
    assertThat(awaitSuccess(first, () -> first.getQueries().readPurgeInfos(database, 1000)))
        .extracting(info -> new String(info.id(), UTF_8))
        .hasSizeGreaterThan(24)
        .endsWith("last");
  }

  /** Appends about 10 MB of purge records, each of which repeats the covers of the previous one. */
  private void purgeBranchesSeparately() {
    for (Revision leaf : saveBranches("patient", 25).subList(1, 25)) {
      saveEdit(first, new Edit.Purge("patient".getBytes(UTF_8), List.of(leaf)));
    }
  }

  /** Stores {@code branchCount} unrelated branches of 1,000 revisions, and returns their leaves. */
  private List<Revision> saveBranches(String id, int branchCount) {
    List<Revision> leaves = new ArrayList<>();
    while (leaves.size() < branchCount) {
      List<Revision> path =
          IntStream.range(0, 1000)
              .mapToObj(depth -> new Revision(1000 - depth, random.nextLong(), random.nextLong()))
              .toList();
      saveEdit(first, new Edit.Replicate(id.getBytes(UTF_8), path, EMPTY_CONTENT));
      leaves.add(path.getFirst());
    }
    return leaves;
  }

  private void assertCatchUpSendsBoundedMessages() {
    cluster.network.setFilter(
        (_, _, message) -> {
          maxMessageBytes = Math.max(maxMessageBytes, message.length);
          return true;
        });
    third.start();
    scheduler.runUntil(third::hasRecovered);
    awaitEqualCopies();
    assertThat(maxMessageBytes).isBetween(100 << 10, MAX_EXPECTED_MESSAGE_BYTES);
  }
}
