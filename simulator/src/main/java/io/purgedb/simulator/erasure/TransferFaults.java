package io.purgedb.simulator.erasure;

import io.purgedb.cluster.FeatureLevelCommands;
import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.index.feed.SegmentProtocol;
import io.purgedb.model.FeatureLevels;
import io.purgedb.replication.bulk.RecordProtocol;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.Messages;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One rebuild or move of a node with many documents. Its records and segments are delayed, while
 * their documents are purged, re-created and selected by orders, and while nodes crash.
 */
final class TransferFaults {
  private static final Duration FAULT_WINDOW = Duration.ofSeconds(6);

  /** One seed in this many starts the transfer at the previous feature level. */
  private static final int PREVIOUS_LEVEL_PERIOD = 6;

  private record Call(int callerId, long callId) {}

  private final SimulatedCluster cluster;
  private final OrderWorkload workload;
  private final SplittableRandom random;
  private final List<RecordedWrite> writes = new ArrayList<>();
  private final Set<Call> recordCalls = new HashSet<>();

  TransferFaults(SimulatedCluster cluster, OrderWorkload workload) {
    this.cluster = cluster;
    this.workload = workload;
    random = cluster.scheduler.createRandom();
  }

  /** Runs the scheduler until the faults have ended. */
  void runTransfer() {
    createDocuments();
    SimulatedNode replaced = cluster.nodes.get(pickMemberId());
    if (random.nextInt(PREVIOUS_LEVEL_PERIOD) == 0) {
      setFeatureLevel(FeatureLevels.LEVEL_7 - 1);
      scheduleAction(() -> setFeatureLevel(FeatureLevels.LEVEL_7));
    }
    delayRecords();
    SimulatedNode target = startTransfer(replaced);
    for (int count = random.nextInt(4, 24); count > 0; count--) {
      scheduleAction(this::changeDocument);
    }
    for (int count = random.nextInt(3); count > 0; count--) {
      scheduleAction(() -> injectFault(random.nextBoolean() ? target : workload.pickNode()));
    }
    workload.startRequests(30, FAULT_WINDOW.dividedBy(60));
    cluster.scheduler.runFor(FAULT_WINDOW);
    cluster.scheduler.runUntil(workload::hasSentAllRequests);
    cluster.trace("faults stop");
    cluster.network.delayMessagesUnless((_, _, _) -> true, Duration.ZERO);
    cluster.network.heal();
  }

  /** A third of the runs cut one node off meanwhile, so that the sources differ. */
  private void createDocuments() {
    for (int count = random.nextInt(4, 32); count > 0; count--) {
      String patient =
          writes.isEmpty() || random.nextBoolean() ? workload.createWord() : pickWrite().patient;
      writes.add(
          workload.startUpdate(workload.pickNode(), workload.createWord(), List.of(), patient));
      cluster.scheduler.runFor(Duration.ofMillis(5));
    }
    cluster.scheduler.runFor(Duration.ofSeconds(1));
    if (random.nextInt(3) == 0) {
      cluster.coverage.record(Event.PARTITION);
      cluster.network.isolate(pickMemberId());
      for (int count = random.nextInt(1, 8); count > 0; count--) {
        changeDocument();
        cluster.scheduler.runFor(Duration.ofMillis(100));
      }
      cluster.network.heal();
    }
  }

  private void delayRecords() {
    long mask = random.longs(2).reduce(0, (left, right) -> left | right);
    cluster.network.delayMessagesUnless(
        (sourceId, targetId, message) -> {
          if (Messages.getMethodId(message) == RecordProtocol.FETCH_RECORDS.id()) {
            cluster.coverage.record(Event.RECORD_REQUEST);
            recordCalls.add(new Call(sourceId, Messages.getCallId(message)));
            return (mask >>> (2 * targetId) & 1) != 0;
          }
          if (Messages.getMethodId(message) == SegmentProtocol.READ_CHUNK.id()) {
            return (mask >>> (32 + targetId) & 1) != 0;
          }
          return !Messages.isResponse(message)
              || !recordCalls.remove(new Call(targetId, Messages.getCallId(message)))
              || (mask >>> (2 * sourceId + 1) & 1) == 0;
        },
        Duration.ofMillis(125L << random.nextInt(5)));
  }

  /** Returns the node that receives the copies of {@code replaced}. */
  private SimulatedNode startTransfer(SimulatedNode replaced) {
    SimulatedNode spare =
        cluster.listUnfencedNodes().stream()
            .filter(node -> !cluster.metadata.getCurrent().nodes().containsKey(node.id))
            .findFirst()
            .orElse(null);
    if (spare == null) {
      cluster.trace("empty disk", replaced);
      replaced.eraseDisk();
      replaced.start();
      cluster.coverage.record(Event.EMPTY_DISK);
      return replaced;
    }
    NodeInfo added = new NodeInfo(spare.id, "", "n" + spare.id, 1, false);
    ChangeNodes command = new ChangeNodes(List.of(added), List.of(replaced.id), false);
    cluster.trace(command);
    cluster.metadata.submit(command).join();
    cluster.coverage.record(Event.MOVE);
    return spare;
  }

  private void changeDocument() {
    RecordedWrite write = pickWrite();
    workload.addSubjects(write);
    switch (random.nextInt(12)) {
      case 0 -> workload.startOrder(workload.pickNode(), write.patient);
      case 1, 2, 3, 4 -> workload.startPurge(workload.pickNode(), write.documentId);
      case 5, 6, 7 ->
          workload
              .startPurge(workload.pickNode(), write.documentId)
              .thenRun(
                  () ->
                      workload.startUpdate(
                          workload.pickNode(), write.documentId, List.of(), write.patient));
      default -> workload.startQuery(workload.pickNode(), write);
    }
  }

  private void injectFault(SimulatedNode node) {
    switch (random.nextInt(3)) {
      case 0 -> {
        node.crashProcess();
        node.start();
      }
      case 1 -> {
        node.cutPower();
        node.start();
      }
      default -> {
        cluster.coverage.record(Event.PARTITION);
        cluster.network.heal();
        cluster.network.isolate(node.id);
      }
    }
  }

  /** Most actions fall into the start of the window, when the records are in flight. */
  private void scheduleAction(Runnable action) {
    cluster.scheduler.schedule(
        random.nextLong(FAULT_WINDOW.toNanos() >> random.nextInt(4)), action);
  }

  private void setFeatureLevel(int level) {
    cluster
        .metadata
        .submit(FeatureLevelCommands.createLevelChange(cluster.metadata.getCurrent(), level))
        .join();
  }

  private int pickMemberId() {
    List<List<Integer>> placement = cluster.getDatabase().placement();
    List<Integer> nodeIds = placement.get(random.nextInt(placement.size()));
    return nodeIds.get(random.nextInt(nodeIds.size()));
  }

  private RecordedWrite pickWrite() {
    return writes.get(random.nextInt(writes.size()));
  }
}
