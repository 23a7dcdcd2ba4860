package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.selector.Selector;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.log.LogFiles;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent edits exceed the ready segments after another program has filled the disks. */
class FullDiskAdmissionTest {
  private static final int SEGMENT_BYTES = 256 << 10;
  private static final Revision CONFLICT = Revision.parse("1-" + "a".repeat(32));
  private static final Revision WINNER = Revision.parse("1-" + "b".repeat(32));
  private static final String MARKER = "qzasthma";

  private Scheduler scheduler;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void insertsLeaveSpaceForPurges(int nodeCount) {
    startCluster(nodeCount);
    assertSaved(runEdits(0, 10, id -> new Edit.Update(id, null, createContent(MARKER))));
    fillDisks();

    Content content = createContent("x".repeat(20_000));
    assertThat(runEdits(10, 110, id -> new Edit.Update(id, null, content)))
        .anyMatch(CompletableFuture::isCompletedExceptionally);

    assertSaved(runEdits(0, 10, Edit.PurgeAll::new));
    assertErased();
  }

  @ParameterizedTest
  @CsvSource({"1, 12, 125000", "3, 12, 125000", "1, 3, 1000000", "3, 3, 1000000"})
  void purgesOfConflictsRewriteLargeWinners(int nodeCount, int documentCount, int winnerBytes) {
    startCluster(nodeCount);
    Content winner = createContent("x".repeat(winnerBytes));
    Content conflict = createContent(MARKER);
    assertSaved(
        runEdits(0, documentCount, id -> new Edit.Replicate(id, List.of(CONFLICT), conflict)));
    assertSaved(runEdits(0, documentCount, id -> new Edit.Replicate(id, List.of(WINNER), winner)));
    fillDisks();
    scheduler.runFor(Duration.ofSeconds(3));

    assertSaved(runEdits(0, documentCount, id -> new Edit.Purge(id, List.of(CONFLICT))));
    assertErased();
  }

  @Test
  void purgeThatLacksSpaceDoesNotBlockLaterPurges() {
    SimulatedNode fullNode = stopNodeBeforeAPurgeThatLacksSpace();
    for (int index = 100; index < 1300; index += 50) {
      assertSaved(runEdits(index, index + 50, Edit.PurgeAll::new));
    }
    assertSaved(runEdits(2, 3, Edit.PurgeAll::new));
    fullNode.start();

    assertErased();
    assertThat(fullNode.disk.containsText("qzconflict")).isTrue();

    fullNode.disk.cancelFaults();
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(fullNode.disk.containsText("qzconflict")).isFalse();
    assertThat(cluster.findDivergence()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void smallOrderRecordsWaitForCompaction(int nodeCount) {
    startCluster(nodeCount);
    Content content = createContent("x".repeat(20_000));
    for (int index = 0; index < 200; index += 10) {
      assertSaved(runEdits(index, index + 10, id -> new Edit.Update(id, null, content)));
    }
    fillDisks();

    Revision parent = null;
    for (int index = 0; index < 60; index++) {
      Edit edit = new Edit.Update(HiddenIds.createId("record"), parent, content);
      List<CompletableFuture<EditResult>> results = runEdits(0, 1, _ -> edit);
      assertSaved(results);
      parent = results.getFirst().resultNow().revisions().getFirst();
    }
  }

  @Test
  void purgeThatLacksSpaceDoesNotBlockLaterRules() {
    SimulatedNode fullNode = stopNodeBeforeAPurgeThatLacksSpace();
    saveRule(1);
    for (int index = 100; index < 1300; index += 50) {
      assertSaved(runEdits(index, index + 50, Edit.PurgeAll::new));
    }
    saveRule(2);
    fullNode.start();
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(fullNode.disk.containsText("qzconflict")).isTrue();

    cluster.nodes.getFirst().crashProcess();
    CompletableFuture<Document> read =
        fullNode.call(
            () ->
                fullNode
                    .getDocuments()
                    .read(cluster.getDatabase(), "document2".getBytes(UTF_8), false));
    scheduler.runUntil(read::isDone);

    assertThat(read).isCompleted();
  }

  /** Returns a stopped node that has missed a purge for which its disk has no space. */
  private SimulatedNode stopNodeBeforeAPurgeThatLacksSpace() {
    startCluster(3);
    SimulatedNode fullNode = cluster.nodes.getLast();
    Content large = createContent("x".repeat(1_000_000));
    Content conflict = createContent("qzconflict");
    assertSaved(runEdits(0, 1, id -> new Edit.Update(id, null, large)));
    assertSaved(runEdits(1, 2, id -> new Edit.Replicate(id, List.of(CONFLICT), conflict)));
    assertSaved(runEdits(2, 3, id -> new Edit.Update(id, null, createContent(MARKER))));
    scheduler.runFor(Duration.ofSeconds(5));
    assertSaved(runEdits(1, 2, id -> new Edit.Replicate(id, List.of(WINNER), large)));
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    scheduler.runFor(Duration.ofSeconds(5));

    fullNode.crashProcess();
    // Earlier releases let the winner use the ready space for its own rewrite.
    LogFiles.deleteReadySegments(fullNode.disk, 7);
    fullNode.disk.setCapacityBytes(fullNode.disk.getUsedBytes());
    assertSaved(runEdits(1, 2, id -> new Edit.Purge(id, List.of(CONFLICT))));
    return fullNode;
  }

  private void saveRule(int patient) {
    Selector selector = Selector.parseExact(CopyRuleTestBase.encodeSelector("p" + patient));
    Rule rule =
        new Rule(
            new RuleId(1, patient),
            RulePhase.ENFORCED,
            RuleSelector.hashSelector(selector, cluster.getDatabase().hashKey()));
    ShardId shard = new ShardId(cluster.getDatabase().id(), 0);
    scheduler.await(
        CopyRuleTestBase.callRuleStore(
            cluster.nodes.getFirst(), store -> store.applyRules(shard, List.of(), List.of(rule))));
  }

  private void startCluster(int nodeCount) {
    StoreConfig defaults = StoreConfig.DEFAULT;
    StoreConfig store =
        new StoreConfig(
            SEGMENT_BYTES,
            SEGMENT_BYTES,
            defaults.commitIntervalNanos(),
            defaults.maintenancePeriodNanos(),
            defaults.snapshotIntervalBytes(),
            SEGMENT_BYTES,
            defaults.maxUnsyncedBytes(),
            defaults.compactionBytesPerSecond(),
            defaults.registryFlushCount());
    Worker.Config worker = new Worker.Config(store, ReplicationConfig.DEFAULT, IndexConfig.DEFAULT);
    scheduler = new Scheduler(1);
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(nodeCount, 0, 1, 1, 4, WriteRouting.LOCAL_COPY, worker),
            null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
  }

  private void fillDisks() {
    scheduler.runFor(Duration.ofSeconds(5));
    cluster.nodes.forEach(node -> node.disk.setCapacityBytes(node.disk.getUsedBytes()));
  }

  /** Sends the edits concurrently, and returns their completed results. */
  private List<CompletableFuture<EditResult>> runEdits(
      int startIndex, int endIndex, Function<byte[], Edit> editFactory) {
    SimulatedNode node = cluster.nodes.getFirst();
    List<CompletableFuture<EditResult>> results =
        IntStream.range(startIndex, endIndex)
            .mapToObj(index -> editFactory.apply(("document" + index).getBytes(UTF_8)))
            .map(edit -> node.call(() -> node.getDocuments().edit(cluster.getDatabase(), edit)))
            .toList();
    scheduler.runUntil(() -> results.stream().allMatch(CompletableFuture::isDone));
    return results;
  }

  private void assertErased() {
    scheduler.runFor(Duration.ofSeconds(10));
    assertThat(cluster.nodes).noneMatch(node -> node.disk.containsText(MARKER));
  }

  private static void assertSaved(List<CompletableFuture<EditResult>> results) {
    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
  }

  private static Content createContent(String text) {
    return new Content(false, ("{\"text\":\"" + text + "\"}").getBytes(UTF_8), new byte[0]);
  }
}
