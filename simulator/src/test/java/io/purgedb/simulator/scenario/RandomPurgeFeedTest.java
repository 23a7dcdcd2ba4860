package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.feed.PurgeFeed;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.node.Worker;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.FaultInjector;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** A consumer that reads the purge feed under random faults. */
class RandomPurgeFeedTest {
  private static final int PURGE_COUNT = 150;

  private final Set<String> savedIds = new HashSet<>();
  private final Set<String> deliveredIds = new HashSet<>();
  private Scheduler scheduler;
  private RandomGenerator random;
  private SimulatedCluster cluster;
  private String consumerName;
  private String cursor;
  private int registrationCount;
  private int sentCount;

  @SeededTest
  void everySavedPurgeIsDeliveredUnlessTheFeedIsGone(long seed) {
    scheduler = new Scheduler(seed);
    random = scheduler.createRandom();
    ClusterConfig base = ClusterConfig.createRandom(random);
    // The random expiry policy would end most registrations with status 410.
    Worker.Config worker = ClusterConfig.createSingleShard(random).worker();
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(
                base.nodeCount(),
                base.spareNodeCount(),
                base.workerCount(),
                base.shardCount(),
                base.revsLimit(),
                base.routing(),
                worker),
            null);
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    FaultInjector faults = new FaultInjector(cluster);
    registerConsumer();
    faults.start();
    sendPurge();
    while (sentCount < PURGE_COUNT) {
      scheduler.runFor(Duration.ofMillis(random.nextInt(1 << random.nextInt(12))));
      readBatch();
    }
    faults.stop();
    waitForConvergence();

    for (int readCount = 0; !deliveredIds.containsAll(savedIds) && readCount < 500; readCount++) {
      scheduler.runFor(Duration.ofMillis(20));
      readBatch();
    }

    assertThat(deliveredIds).containsAll(savedIds);
  }

  /** Reads the feed only while a move waits for a consumer. */
  private void waitForConvergence() {
    for (int readCount = 0; ; readCount++) {
      scheduler.runUntil(() -> cluster.findDivergence() == null || hasWaitingMove());
      if (cluster.findDivergence() == null) {
        return;
      }
      assertThat(readCount).as("reads while a move waits").isLessThan(500);
      unregisterFormerConsumers();
      readBatch();
      scheduler.runFor(Duration.ofMillis(200));
    }
  }

  /** A removal may have failed during the faults. */
  private void unregisterFormerConsumers() {
    List<String> names = new ArrayList<>();
    callFeed(feed -> feed.listConsumers(cluster.getDatabase()).thenAccept(names::addAll));
    names.remove(consumerName);
    for (String name : names) {
      callFeed(feed -> feed.unregisterConsumer(cluster.getDatabase(), name).thenAccept(_ -> {}));
    }
  }

  private boolean hasWaitingMove() {
    return cluster.nodes.stream()
        .flatMap(node -> node.getWorkers().stream())
        .anyMatch(worker -> !worker.getReplication().getMoveDriver().listConsumerWaits().isEmpty());
  }

  /** The documents do not exist, so a copy that learns a purge by its key has no id for it. */
  private void sendPurge() {
    if (sentCount == PURGE_COUNT) {
      return;
    }
    String id = "purged" + sentCount++;
    String startCursor = cursor;
    int startRegistrationCount = registrationCount;
    SimulatedNode node = selectNode();
    node.call(
            () ->
                node.getDocuments()
                    .edit(cluster.getDatabase(), new Edit.PurgeAll(id.getBytes(UTF_8))))
        .thenRun(
            () -> {
              if (startCursor != null && startRegistrationCount == registrationCount) {
                savedIds.add(id);
              }
            });
    scheduler.schedule(random.nextLong(300_000_000), this::sendPurge);
  }

  private void readBatch() {
    if (cursor == null) {
      registerConsumer();
      return;
    }
    Set<String> expectedIds = Set.copyOf(savedIds);
    Throwable failure =
        callFeed(
            feed ->
                feed.readBatch(cluster.getDatabase(), consumerName, cursor, 1 + random.nextInt(50))
                    .thenAccept(
                        batch -> {
                          deliveredIds.addAll(batch.ids());
                          cursor = batch.cursor();
                          if (!batch.hasMore()) {
                            assertThat(deliveredIds).containsAll(expectedIds);
                          }
                        }));
    if (failure == null) {
      callFeed(
          feed ->
              feed.commitCheckpoint(cluster.getDatabase(), consumerName, cursor)
                  .thenAccept(_ -> {}));
    } else if (DatabaseException.hasStatus(failure, 410)) {
      cursor = null;
      registrationCount++;
      savedIds.clear();
    }
  }

  private void registerConsumer() {
    if (consumerName != null) {
      callFeed(
          feed -> feed.unregisterConsumer(cluster.getDatabase(), consumerName).thenAccept(_ -> {}));
    }
    consumerName = "consumer" + ++registrationCount;
    callFeed(
        feed ->
            feed.registerConsumer(cluster.getDatabase(), consumerName)
                .thenAccept(first -> cursor = first));
  }

  /** Returns the error of {@code request}, or null. */
  private Throwable callFeed(Function<PurgeFeed, CompletableFuture<Void>> request) {
    SimulatedNode node = selectNode();
    Throwable failure =
        scheduler.await(
            node.call(
                    () ->
                        request.apply(
                            new PurgeFeed(
                                node.getWorkers().stream().map(Worker::getParts).toList())))
                .handle((_, error) -> error == null ? null : DatabaseException.unwrap(error)));
    if (failure != null) {
      assertThat(failure).isInstanceOf(DatabaseException.class);
    }
    return failure;
  }

  private SimulatedNode selectNode() {
    return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
  }
}
