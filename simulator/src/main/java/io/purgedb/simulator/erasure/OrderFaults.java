package io.purgedb.simulator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Leaf;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.sync.PrepareReplica;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.History;
import io.purgedb.testing.SimulatedFileSystem;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One order that meets an unsaved write on one copy, with a fault at a random step of its Prepare
 * and another after it is saved. Faults at random times almost never form such a chain.
 */
final class OrderFaults {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration QUERY_WINDOW = Duration.ofSeconds(3);

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final OrderHistory history;
  private final OrderWorkload workload;
  private final SplittableRandom random;
  private final String documentId;

  /** The node that stores the unsaved write, and the other two of its shard. */
  private final SimulatedNode holder;

  private final SimulatedNode first;
  private final SimulatedNode second;

  /** The one node that may lose its disk, and its state before the unsaved write. */
  private final SimulatedNode damagedNode;

  private final SimulatedFileSystem.Snapshot oldDisk;
  private int remainingStepCount;

  OrderFaults(SimulatedCluster cluster, OrderHistory history, OrderWorkload workload) {
    this.cluster = cluster;
    this.history = history;
    this.workload = workload;
    network = cluster.network;
    random = cluster.scheduler.createRandom();
    documentId = random.nextInt(4) == 0 ? workload.pickId() : workload.createWord();
    DatabaseInfo database = cluster.getDatabase();
    int shard = database.getShard(database.computeKey(documentId.getBytes(UTF_8))).index();
    List<Integer> nodeIds = new ArrayList<>(database.placement().get(shard));
    Collections.shuffle(nodeIds, random);
    holder = cluster.nodes.get(nodeIds.get(0));
    first = cluster.nodes.get(nodeIds.get(1));
    second = cluster.nodes.get(nodeIds.get(2));
    damagedNode = random.nextInt(3) == 0 ? holder : first;
    oldDisk = damagedNode.disk.createSnapshot();
  }

  /** Runs the scheduler until the faults have ended. */
  void runOrder() {
    RecordedWrite write = storeOnHolderOnly();
    if (damagedNode == holder && random.nextBoolean()) {
      startHolderOnOldDirectory();
    }
    if (random.nextInt(4) == 0) {
      workload.addSubjects(write);
    }
    interruptPrepare(write);
    if (write.savedTime == History.NEVER
        && !write.isRefused()
        && holder.disk.containsText(write.marker)
        && !first.disk.containsText(write.marker)) {
      cluster.coverage.record(Event.UNSAVED_MATCH_AFTER_ORDER);
    }
    injectFault();
    scheduleQueries(write);
    cluster.scheduler.schedule(random.nextLong(QUERY_WINDOW.toNanos()), this::changeLinks);
    cluster.scheduler.runFor(QUERY_WINDOW);
    cluster.scheduler.runUntil(workload::hasSentAllRequests);
    workload.addSubjects(write);
    stopFaults();
  }

  /** Some runs have none, because the repair of a read could hide a defect of anti-entropy. */
  private void scheduleQueries(RecordedWrite write) {
    for (int count = random.nextInt(3) * 8; count > 0; count--) {
      SimulatedNode node = random.nextBoolean() ? holder : workload.pickNode();
      cluster.scheduler.schedule(
          random.nextLong(QUERY_WINDOW.toNanos() >> random.nextInt(5)),
          () -> workload.startQuery(node, write));
    }
  }

  private RecordedWrite storeOnHolderOnly() {
    for (int count = random.nextInt(4); count > 0; count--) {
      updateDocument(workload.pickNode());
    }
    if (random.nextInt(3) == 0) {
      // The parent of the unsaved write is then on only two copies.
      isolateNode(random.nextBoolean() ? first : second);
      updateDocument(holder);
    }
    cluster.scheduler.runFor(Duration.ofSeconds(random.nextInt(3)));
    List<Leaf> leaves = cluster.scheduler.await(workload.readLeaves(holder, documentId));
    network.heal();
    network.setFilter(
        (sourceId, targetId, message) -> {
          if (Messages.isProposal(message) && targetId == holder.id) {
            cluster.coverage.record(Event.INTERRUPTED_EDIT);
            cluster.nodes.forEach(node -> network.blockOneWay(holder.id, node.id));
          }
          return !Messages.isFetch(message)
              && (!Messages.isProposal(message) || targetId == holder.id);
        });
    RecordedWrite write = workload.startUpdate(first, documentId, leaves, workload.createWord());
    cluster.scheduler.runFor(Duration.ofMillis(80));
    isolateNode(holder);
    restartNode(first);
    restartNode(second);
    network.setFilter((_, _, message) -> countPrepareStep(message));
    cluster.scheduler.runFor(Duration.ofMillis(100));
    return write;
  }

  private void updateDocument(SimulatedNode node) {
    workload.startUpdate(
        node,
        documentId,
        cluster.scheduler.await(workload.readLeaves(node, documentId)),
        workload.createWord());
    cluster.scheduler.runFor(Duration.ofMillis(100));
  }

  private void startHolderOnOldDirectory() {
    recordFault(Event.UNMOUNTED_DIRECTORY, holder);
    holder.mountOtherDirectory(oldDisk);
    holder.start();
    network.heal();
    cluster.scheduler.tryRunUntil(holder::hasRecovered, STEP_TIMEOUT);
  }

  /** Submits orders for {@code write} or its parent, and returns once they are saved. */
  private void interruptPrepare(RecordedWrite write) {
    remainingStepCount = random.nextInt(32 * cluster.config.shardCount());
    if (random.nextBoolean()) {
      network.setReordering(random.nextDouble(0.5), Duration.ofMillis(10L << random.nextInt(6)));
    }
    int firstOrderIndex = history.orders.size();
    RecordedWrite parent = history.findParent(write);
    if (parent == null || random.nextInt(6) > 0) {
      workload.startOrder(second, write.patient);
    }
    if (parent != null && random.nextInt(3) == 0) {
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(2) * 300L));
      workload.startOrder(second, parent.patient);
    }
    List<RecordedOrder> orders =
        List.copyOf(history.orders.subList(firstOrderIndex, history.orders.size()));
    if (random.nextInt(4) == 0) {
      scheduleQueries(write);
    }
    workload.startRequests(12, Duration.ofMillis(2L << random.nextInt(6)));
    cluster.scheduler.tryRunUntil(
        () -> orders.stream().allMatch(order -> order.savedTime != History.NEVER), STEP_TIMEOUT);
  }

  private boolean countPrepareStep(byte[] message) {
    if (Messages.getMethodId(message) == PrepareReplica.RUN_STEP.id()
        && --remainingStepCount == 0) {
      cluster.scheduler.schedule(0, this::injectFault);
    }
    return true;
  }

  /** Delays the pulls, or the fetches, of a random set of directed links. */
  private void delayAntiEntropy() {
    long mask = random.nextLong() & (random.nextBoolean() ? random.nextLong() : -1);
    network.delayMessagesUnless(
        (sourceId, targetId, message) -> {
          int methodId = Messages.getMethodId(message);
          boolean isFetch = Messages.isFetch(message);
          int bitIndex = 2 * (sourceId * cluster.config.nodeCount() + targetId) + (isFetch ? 1 : 0);
          return (!isFetch && methodId != SyncProtocol.PULL.id()) || (mask >>> bitIndex & 1) == 0;
        },
        Duration.ofMillis(125L << random.nextInt(5)));
  }

  private void injectFault() {
    changeLinks();
    SimulatedNode node = workload.pickNode();
    switch (random.nextInt(6)) {
      case 0 -> restartNode(node);
      case 1 -> {
        if (!holder.hasUnmountedDirectory()) {
          node.cutPower();
          node.start();
        }
      }
      case 2, 3 -> replaceDisk();
      default -> {}
    }
  }

  private void changeLinks() {
    // The calls that a partition has lost would otherwise stop the rounds until their timeout.
    for (SimulatedNode source : cluster.nodes) {
      cluster.nodes.stream()
          .filter(target -> target != source && network.isBlocked(source.id, target.id))
          .forEach(target -> network.disconnect(source.id, target.id));
    }
    network.heal();
    cluster.trace("heal");
    delayAntiEntropy();
    switch (random.nextInt(6)) {
      case 0 -> isolateNode(first);
      case 1 -> isolateNode(second);
      case 2 -> {
        recordFault(Event.PARTITION, holder, second);
        network.block(holder.id, second.id);
      }
      default -> {}
    }
  }

  private void replaceDisk() {
    recordFault(Event.OLD_DISK, damagedNode);
    if (damagedNode.hasUnmountedDirectory()) {
      damagedNode.remountDirectory();
    } else {
      damagedNode.restoreDisk(oldDisk);
    }
    damagedNode.start();
  }

  private void isolateNode(SimulatedNode node) {
    recordFault(Event.PARTITION, node);
    network.isolate(node.id);
  }

  private static void restartNode(SimulatedNode node) {
    node.crashProcess();
    node.start();
  }

  private void stopFaults() {
    cluster.trace("faults stop");
    network.setFilter((_, _, _) -> true);
    cluster.scheduler.runFor(Duration.ofMillis(1));
    network.delayMessagesUnless((_, _, _) -> true, Duration.ZERO);
    network.setReordering(0, Duration.ZERO);
    network.heal();
    if (holder.hasUnmountedDirectory()) {
      replaceDisk();
    }
  }

  private void recordFault(Event event, SimulatedNode... nodes) {
    cluster.coverage.record(event);
    cluster.trace(event, List.of(nodes));
  }
}
