package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.Scenario.ID;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Content;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.node.Worker;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.storage.ShardStore;
import io.purgedb.testing.Scheduler;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The cost of purges, in catch-up budget and in messages. */
class PurgeBurstTest {
  /** Exceeds a registry's cache of lookups. */
  private static final int COLD_KEY_COUNT = 300;

  private final Scheduler scheduler = new Scheduler(1);
  private SimulatedCluster cluster;
  private SimulatedNode node;

  @Test
  void barrierPassesDuringABurstAtTheFloorOfTheCatchUpRate() {
    startCluster();
    // 100 purges per second overflow a round. Applying them would take twice the whole budget.
    for (int index = 0; index < 2000; index++) {
      Edit purge = new Edit.PurgeAll((ID + index).getBytes(UTF_8));
      scheduler.schedule(Duration.ofSeconds(index / 100).toNanos(), () -> sendEdit(node, purge));
    }
    scheduler.runFor(Duration.ofSeconds(10));

    assertBarrierPasses();
  }

  @Test
  void catchUpOutpacesPurgesOnASlowNetwork() {
    startCluster();
    SimulatedNode peer = cluster.nodes.get(1);
    cluster.network.setLatency(Duration.ofMillis(100));
    cluster.network.isolate(node.id);
    // Steps of the smallest size would apply at most 10 of these 20 purges per second.
    for (int index = 0; index < 600; index++) {
      Edit purge = new Edit.PurgeAll((ID + index).getBytes(UTF_8));
      scheduler.schedule(Duration.ofMillis(50L * index).toNanos(), () -> sendEdit(peer, purge));
    }
    scheduler.runFor(Duration.ofSeconds(15));
    var missedKeys = List.copyOf(Scenario.getCopy(peer).getDigests().keySet());
    cluster.network.heal();
    scheduler.runFor(Duration.ofSeconds(15));

    assertThat(missedKeys).hasSizeGreaterThan(250);
    assertThat(Scenario.getCopy(node).getDigests().keySet()).containsAll(missedKeys);
  }

  @Test
  void barrierPassesOverColdKeysThatAreNotInThePageCache() {
    startCluster();
    SimulatedNode relay = cluster.nodes.get(1);
    SimulatedNode peer = cluster.nodes.get(2);
    // Both node and peer get every purge from relay, and their cursors in each other stay behind.
    cluster.network.block(node.id, peer.id);
    for (int index = 0; index < COLD_KEY_COUNT; index++) {
      scheduler.await(sendEdit(relay, new Edit.PurgeAll((ID + index).getBytes(UTF_8))));
    }
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    scheduler.runFor(ClusterConfig.ERASURE_DEADLINE.multipliedBy(3));
    ShardStore store = Scenario.getCopy(node).store();
    assertThat(store.getColdSequence()).isEqualTo(store.getUpdateSequence());
    // One cold key does differ, so a comparison without a lookup would miss a saved write.
    cluster.network.block(node.id, relay.id);
    byte[] recreatedId = (ID + 0).getBytes(UTF_8);
    scheduler.await(sendEdit(relay, new Edit.Update(recreatedId, null, Content.TOMBSTONE)));
    node.disk.setCacheMissRate(1);
    cluster.network.heal();
    cluster.network.isolate(relay.id);
    scheduler.runUntil(() -> Scenario.getCopy(node).status().pendingCount() > 0);

    assertBarrierPasses();

    assertThat(Scenario.getCopy(node).getDigests())
        .hasSize(COLD_KEY_COUNT)
        .isEqualTo(Scenario.getCopy(peer).getDigests());
  }

  @Test
  void purgeOfATombstoneInAKnownEpochNeedsNoQuorumRead() {
    startCluster();
    byte[] id = ID.getBytes(UTF_8);
    Revision tombstone =
        scheduler
            .await(sendEdit(node, new Edit.Update(id, null, Content.TOMBSTONE)))
            .revisions()
            .getFirst();
    scheduler.runFor(Duration.ofSeconds(1));
    // A read names only the key, so it would be the first message with the key but not the id.
    String key =
        new String(
            ByteBuffer.allocate(8).putLong(cluster.getDatabase().computeKey(id).high()).array(),
            ISO_8859_1);
    List<String> messages = new ArrayList<>();
    cluster.network.setFilter((_, _, message) -> messages.add(new String(message, ISO_8859_1)));

    assertThat(scheduler.await(sendEdit(node, new Edit.PurgeAll(id, 0))).revisions())
        .containsExactly(tombstone);

    assertThat(messages)
        .filteredOn(message -> message.contains(key))
        .first()
        .asString()
        .contains(ID);
  }

  @Test
  void purgeOfATombstoneNeedsOnlyTheReadThatResolvesItsEpoch() {
    startCluster();
    byte[] id = ID.getBytes(UTF_8);
    EditResult deletion =
        scheduler.await(sendEdit(node, new Edit.Update(id, null, Content.TOMBSTONE)));
    scheduler.runFor(Duration.ofSeconds(1));
    List<Integer> methodIds = new ArrayList<>();
    cluster.network.setFilter((_, _, message) -> methodIds.add(Scenario.getMethodId(message)));

    assertThat(scheduler.await(sendEdit(node, new Edit.PurgeAll(id))).revisions())
        .isEqualTo(deletion.revisions());

    // Of the document methods 0 to 3, it calls one digest read, and one proposal on each peer.
    assertThat(methodIds)
        .filteredOn(methodId -> methodId >= 0 && methodId <= 3)
        .containsExactly(0, 1, 1);
  }

  private void startCluster() {
    Worker.Config small = ClusterConfig.createSingleShard(scheduler.createRandom()).worker();
    ReplicationConfig replication =
        new ReplicationConfig(
            Duration.ofSeconds(10),
            Duration.ofMillis(200),
            8,
            12,
            ReplicationConfig.DEFAULT.expiry());
    cluster =
        new SimulatedCluster(
            scheduler,
            new ClusterConfig(
                3,
                1,
                1,
                4,
                WriteRouting.LOCAL_COPY,
                new Worker.Config(small.store(), replication, small.index())),
            null);
    node = cluster.nodes.getFirst();
    scheduler.runUntil(() -> cluster.findDivergence() == null);
  }

  private void assertBarrierPasses() {
    SimulatedCopy copy = Scenario.getCopy(node);
    List<ShardId> passedShards =
        scheduler.await(
            node.call(
                () -> copy.worker().getReplication().getBarrier().await(List.of(copy.getShard()))));
    assertThat(passedShards).containsExactly(copy.getShard());
  }

  private CompletableFuture<EditResult> sendEdit(SimulatedNode coordinator, Edit edit) {
    return coordinator.call(() -> coordinator.getDocuments().edit(cluster.getDatabase(), edit));
  }
}
