package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.model.Edit;
import io.purgedb.model.Revision;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.simulator.Simulation;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedCopy;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.EditRequest;
import io.purgedb.simulator.history.HistoryListener;
import io.purgedb.simulator.history.KnownRevision;
import io.purgedb.simulator.history.Observation;
import io.purgedb.simulator.workload.Contents;
import io.purgedb.simulator.workload.WorkloadClient;
import io.purgedb.storage.PurgeLog;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Blocking requests to one shard. The nodes are named after their copy index. */
final class Scenario implements HistoryListener {
  static final String ID = "patient4711zq";

  final Simulation simulation;
  final Scheduler scheduler;
  final SimulatedNetwork network;
  final WorkloadClient client;
  final SimulatedNode first;
  final SimulatedNode second;
  final SimulatedNode third;
  private final Contents contents;
  private List<KnownRevision> lastLeaves;

  Scenario(long seed) {
    this(seed, ClusterConfig::createSingleShard);
  }

  Scenario(long seed, Function<RandomGenerator, ClusterConfig> configFactory) {
    simulation = new Simulation(seed, configFactory, null);
    scheduler = simulation.scheduler;
    network = simulation.cluster.network;
    client = simulation.client;
    contents = new Contents(scheduler.createRandom());
    List<Integer> nodeIds = simulation.cluster.getDatabase().placement().getFirst();
    first = simulation.cluster.nodes.get(nodeIds.get(0));
    second = simulation.cluster.nodes.get(nodeIds.get(1));
    third = simulation.cluster.nodes.get(nodeIds.get(2));
    simulation.history.addListener(this);
    awaitEqualCopies();
  }

  /** Returns a scenario in which each coordinator forwards edits to the first copy. */
  static Scenario createWithForwarding(long seed) {
    return new Scenario(
        seed,
        random ->
            new ClusterConfig(
                3,
                1,
                1,
                4,
                WriteRouting.FIRST_COPY,
                ClusterConfig.createSingleShard(random).worker()));
  }

  @Override
  public void onObservation(Observation observation) {
    lastLeaves = observation.leaves();
  }

  Edit createUpdate(String id, KnownRevision parent) {
    return new Edit.Update(
        id.getBytes(UTF_8), parent == null ? null : parent.revision, contents.createContent(false));
  }

  /** Returns a {@code new_edits=false} write of a new child of {@code parent}, or of a new root. */
  Edit createBranch(KnownRevision parent) {
    List<Revision> path = new ArrayList<>(parent == null ? List.of() : getPath(parent));
    int generation = parent == null ? 1 : parent.revision.generation() + 1;
    path.addFirst(new Revision(generation, 0, simulation.history.advanceTime()));
    return new Edit.Replicate(ID.getBytes(UTF_8), path, contents.createContent(false));
  }

  static Edit createReplay(KnownRevision revision) {
    return new Edit.Replicate(ID.getBytes(UTF_8), getPath(revision), revision.content);
  }

  static Edit createPurge(KnownRevision... revisions) {
    return new Edit.Purge(
        revisions[0].request.edit.id(), Stream.of(revisions).map(known -> known.revision).toList());
  }

  /** Bypasses the pipeline, whose own quorum read would fail before a scripted proposal is sent. */
  EditRequest sendEdit(SimulatedNode node, Edit edit) {
    return scheduler.await(client.sendEdit(node, edit, SimulatedNode::getDocuments));
  }

  /** Returns the revision that a write stored, or null for a purge. */
  KnownRevision saveEdit(SimulatedNode node, Edit edit) {
    EditRequest request = sendEdit(node, edit);
    assertThat(request.status).as("status of %s", request).isEqualTo(201);
    return request.revision;
  }

  KnownRevision saveUpdate(SimulatedNode node, KnownRevision parent) {
    return saveEdit(node, createUpdate(ID, parent));
  }

  /** The third copy stores {@code edit}, but its responses are lost. It ends up isolated. */
  EditRequest storeOnThirdOnly(Edit edit) {
    awaitEqualCopies();
    return storeOnOnePeer(edit, third, second);
  }

  /** Sends {@code edit} to the first copy; only {@code peer} stores it. The third is isolated. */
  EditRequest storeOnOnePeer(Edit edit, SimulatedNode peer, SimulatedNode otherPeer) {
    network.isolate(otherPeer.id);
    network.blockOneWay(peer.id, first.id);
    EditRequest request = sendEdit(first, edit);
    assertThat(request.status).isEqualTo(503);
    assertThat(getCopy(peer).getDigests()).isNotEqualTo(getCopy(first).getDigests());
    network.heal();
    network.isolate(third.id);
    return request;
  }

  /** Creates and purges {@code count} other documents. */
  void savePurges(SimulatedNode node, int count) {
    for (int index = 0; index < count; index++) {
      String id = "other" + simulation.history.advanceTime() + "zq";
      saveEdit(node, createPurge(saveEdit(node, createUpdate(id, null))));
    }
  }

  /** Reads {@link #ID} once, and returns whether the node answered. */
  boolean tryRead(SimulatedNode node) {
    return scheduler.await(client.readDocument(node, simulation.history.getDocument(ID), true));
  }

  List<KnownRevision> readLeaves(SimulatedNode node) {
    assertThat(tryRead(node)).as("a read through %s succeeds", node).isTrue();
    return lastLeaves;
  }

  /** Expires the checkpoint that {@code node} keeps for {@code consumer}. */
  void expireCheckpoint(SimulatedNode node, String consumer) {
    SimulatedCopy copy = getCopy(node);
    scheduler.await(copy.worker().getReplication().expireCheckpoint(copy.getShard(), consumer));
  }

  /** Returns whether {@code message} starts a remote call; see {@link io.purgedb.transport.Rpc}. */
  static boolean isRequest(byte[] message) {
    return Messages.isRequest(message);
  }

  /** Returns the id of the method that {@code message} calls, or -1 if it is no request. */
  static int getMethodId(byte[] message) {
    return Messages.getMethodId(message);
  }

  static SimulatedCopy getCopy(SimulatedNode node) {
    return node.getCopies().getFirst();
  }

  static CopyStatus.State getState(SimulatedNode node) {
    return getCopy(node).status().state();
  }

  static PurgeLog getPurgeLog(SimulatedNode node) {
    return getCopy(node).store().getPurgeLog();
  }

  static boolean hasMarker(SimulatedNode node, KnownRevision revision) {
    return node.disk.containsText(KnownRevision.getMarker(revision.content));
  }

  /** Starts {@code node} and waits until it has opened its files. */
  void startNode(SimulatedNode node) {
    node.start();
    scheduler.runUntil(() -> !node.getCopies().isEmpty());
  }

  void runForSeconds(int seconds) {
    scheduler.runFor(Duration.ofSeconds(seconds));
  }

  void awaitEqualCopies() {
    scheduler.runUntil(() -> simulation.cluster.findDivergence() == null);
  }

  /**
   * Heals the network, runs the final checks, and checks the leaves through every unfenced node.
   */
  void assertConvergesTo(KnownRevision... expectedLeaves) {
    network.heal();
    simulation.checkConvergence();
    for (SimulatedNode node : simulation.cluster.listUnfencedNodes()) {
      assertThat(readLeaves(node)).containsExactlyInAnyOrder(expectedLeaves);
    }
  }

  private static List<Revision> getPath(KnownRevision revision) {
    return revision.getPath().stream().map(known -> known.revision).toList();
  }
}
