package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A {@link SharedScan} of a simulated cluster, with more matches than it may keep keys. */
class LargeScanTest {
  private static final byte[] BODY = "{\"patient\":\"p1\"}".getBytes(UTF_8);
  private static final int DOCUMENT_COUNT = 3600;
  private static final SharedScan.KeyLimits LIMITS = new SharedScan.KeyLimits(500, 1100);

  private final Scheduler scheduler = new Scheduler(1);
  private final ClusterConfig base = ClusterConfig.createSingleShard(scheduler.createRandom());
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new ClusterConfig(3, 0, 1, 4, base.revsLimit(), base.routing(), base.worker()),
          null);
  private final SimulatedNode node = cluster.nodes.getFirst();

  @Test
  void updatedDocumentsAreCountedOnceAndTheEndTokenCoversEveryShard() {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    for (int index = 0; index < DOCUMENT_COUNT; index++) {
      saveMatch(index, 0);
    }
    cluster.network.setLatency(Duration.ofMillis(5));

    CompletableFuture<Matches> result = countMatches("0");
    int updateCount = 0;
    while (!result.isDone()) {
      updateCount++;
      saveMatch(LIMITS.shardKeyCount() + 200 + updateCount, 1);
    }

    assertThat(result.join().matchCount()).isEqualTo(DOCUMENT_COUNT);
    assertThat(scheduler.await(countMatches(result.join().endToken())).matchCount())
        .isBetween(1L, (long) updateCount);
  }

  @Test
  void shardAboveTheKeyLimitCountsUpdatedDocumentsOnce() {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    int documentCount = 2 * DOCUMENT_COUNT;
    for (int index = 0; index < documentCount; index++) {
      saveMatch(index, 0);
    }
    cluster.network.setLatency(Duration.ofMillis(5));

    CompletableFuture<Matches> result = countMatches("0", new SharedScan.KeyLimits(500, 400));
    // Each round updates documents on both sides of the cursor of every shard.
    for (int roundIndex = 1; !result.isDone(); roundIndex++) {
      List<CompletableFuture<?>> updates = new ArrayList<>();
      for (int index = roundIndex; index < documentCount; index += 200) {
        updates.add(startEdit(index, roundIndex));
      }
      updates.forEach(scheduler::await);
    }

    assertThat(result.join().matchCount()).isEqualTo(documentCount);
  }

  private CompletableFuture<Matches> countMatches(String since) {
    return countMatches(since, LIMITS);
  }

  private CompletableFuture<Matches> countMatches(String since, SharedScan.KeyLimits limits) {
    SharedScan.Count count = new SharedScan.Count(Selector.parseExact(BODY), since, Long.MAX_VALUE);
    TargetFinder finder = new TargetFinder(cluster.getDatabase(), node.getQueries());
    SharedScan scan =
        new SharedScan(
            node.getWorkers().getFirst().getLoop(), finder, List.of(count), since, limits);
    return node.call(() -> scan.startScan().thenCompose(_ -> count.result));
  }

  private void saveMatch(int index, long revisionHash) {
    scheduler.await(startEdit(index, revisionHash));
  }

  private CompletableFuture<?> startEdit(int index, long revisionHash) {
    Edit edit =
        new Edit.Replicate(
            ("visit" + index).getBytes(UTF_8),
            List.of(new Revision(1, 1, revisionHash)),
            new Content(false, BODY, new byte[0]));
    return node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit));
  }
}
