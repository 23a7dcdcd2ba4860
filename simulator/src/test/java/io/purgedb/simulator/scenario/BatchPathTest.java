package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.admin.VerifyResult;
import io.purgedb.cluster.FeatureLevelCommands;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Content;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.Revision;
import io.purgedb.node.Worker;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.workload.Requests;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Bulk writes of documents that the logs compress. */
class BatchPathTest {
  private static final String TEXT = "the patient rests ".repeat(40);

  private Scheduler scheduler;
  private SimulatedCluster cluster;
  private SimulatedNode coordinator;
  private final List<String> proposals = new ArrayList<>();
  private final Map<String, String> bodiesById = new HashMap<>();

  @SeededTest
  void proposalHasTheCompressedRecordInPlaceOfTheBody(long seed) {
    startCluster(seed);

    scheduler.await(startBulkEdits(List.of(createUpdate("visit", null, "first"))));

    assertThat(proposals).hasSize(2).allMatch(message -> message.length() < TEXT.length() / 2);
    assertCopiesHold("visit");
  }

  @SeededTest
  void proposalAtThePreviousFeatureLevelHasTheBody(long seed) {
    startCluster(seed);
    cluster.metadata.submit(
        FeatureLevelCommands.createLevelChange(
            cluster.metadata.getCurrent(), FeatureLevels.LEVEL_7 - 1));
    scheduler.runFor(Duration.ofSeconds(1));

    scheduler.await(startBulkEdits(List.of(createUpdate("visit", null, "first"))));

    assertThat(proposals).hasSize(2).allMatch(message -> message.contains(TEXT));
  }

  @SeededTest
  void copyStoresNoSuggestedPayloadOfAnotherDocument(long seed) {
    startCluster(seed);
    scheduler.await(startBulkEdits(List.of(createUpdate("visit", null, "first"))));
    for (SimulatedCopy copy : cluster.getCopies()) {
      copy.store().suggestPayload(copy.store().compressDocument(loadDocument(copy, "visit")));
    }
    // This copy misses the proposal, whose own payload would replace the suggestion.
    cluster.network.isolate(cluster.nodes.getLast().id);

    scheduler.await(startBulkEdits(List.of(createUpdate("other", null, "second"))));
    cluster.network.heal();

    assertCopiesHold("other");
  }

  @SeededTest
  void indexesFollowBulkWritesPurgesAndCrashes(long seed) {
    startCluster(seed);
    SplittableRandom random = scheduler.createRandom();
    for (int round = 0; round < 12; round++) {
      List<Edit> edits = new ArrayList<>();
      for (int index : random.ints(random.nextInt(1, 80), 0, 120).distinct().toArray()) {
        String id = "visit" + index;
        Document current = loadDocument(coordinator.getCopies().getFirst(), id);
        edits.add(
            random.nextInt(4) == 0
                ? new Edit.PurgeAll(id.getBytes(UTF_8))
                : createUpdate(
                    id,
                    current.leaves().isEmpty() ? null : current.getWinner().revision(),
                    "word" + random.nextInt(1000)));
      }
      CompletableFuture<?> request = startBulkEdits(edits);
      if (random.nextInt(3) == 0) {
        scheduler.runFor(Duration.ofMillis(random.nextInt(10)));
        SimulatedNode node = cluster.nodes.get(random.nextInt(1, 3));
        node.crashProcess();
        node.start();
      }
      scheduler.runUntil(request::isDone);
    }

    scheduler.runUntil(() -> cluster.findDivergence() == null);
    scheduler.runFor(Duration.ofSeconds(5));
    cluster.getCopies().forEach(this::verifyCopy);
  }

  private void startCluster(long seed) {
    scheduler = new Scheduler(seed);
    Worker.Config base = ClusterConfig.createSingleShard(scheduler.createRandom()).worker();
    Worker.Config config =
        new Worker.Config(
            base.store().withCompressionThreshold(0), base.replication(), base.index());
    cluster =
        new SimulatedCluster(
            scheduler, new ClusterConfig(3, 1, 1, 4, WriteRouting.LOCAL_COPY, config), null);
    coordinator = cluster.nodes.getFirst();
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    Requests requests = new Requests(cluster);
    requests.awaitSuccess(() -> requests.createTextIndex(coordinator));
    scheduler.runFor(Duration.ofSeconds(3));
    cluster.network.setFilter(
        (_, _, message) ->
            !Messages.isProposal(message) || proposals.add(new String(message, ISO_8859_1)));
  }

  private Edit createUpdate(String id, Revision parent, String word) {
    String body = "{\"text\":\"" + TEXT + word + "\"}";
    bodiesById.put(id, body);
    return new Edit.Update(
        id.getBytes(UTF_8), parent, new Content(false, body.getBytes(UTF_8), new byte[0]));
  }

  private CompletableFuture<List<EditResult>> startBulkEdits(List<Edit> edits) {
    return coordinator.call(
        () -> {
          List<CompletableFuture<EditResult>> results = new ArrayList<>();
          coordinator
              .getWorkers()
              .getFirst()
              .getLoop()
              .runAs(
                  WorkClass.BULK,
                  () ->
                      edits.forEach(
                          edit ->
                              results.add(
                                  coordinator.getDocuments().edit(cluster.getDatabase(), edit))));
          return Futures.collectAll(results);
        });
  }

  private Document loadDocument(SimulatedCopy copy, String id) {
    return scheduler.await(
        copy.node()
            .call(
                () ->
                    copy.store().load(cluster.getDatabase().computeKey(id.getBytes(UTF_8)), true)));
  }

  private void assertCopiesHold(String id) {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    for (SimulatedCopy copy : cluster.getCopies()) {
      assertThat(loadDocument(copy, id).getWinner().content().body())
          .asString(UTF_8)
          .isEqualTo(bodiesById.get(id));
      assertThat(copy.store().getStatistics().liveBytes()).isLessThan(TEXT.length());
    }
  }

  private void verifyCopy(SimulatedCopy copy) {
    for (Long next = 0L; next != null; ) {
      long cursor = next;
      VerifyResult result =
          scheduler.await(
              copy.node()
                  .callAdmin(
                      admin ->
                          admin.verifyCopy(cluster.getDatabase(), 0, copy.node().id, cursor, 0)));
      assertThat(result.differences()).isEmpty();
      next = result.nextCursor();
    }
  }
}
