package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand.ChangeNodes;
import io.purgedb.cluster.NodeInfo;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.SimulatedFileSystem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Changes the witnesses of three holders, which restart and recover from single rollbacks. */
class RandomWitnessTest {
  private static final int STEP_COUNT = 30;
  private static final int SPARE_NODE_COUNT = 8;

  private final List<SimulatedNode> addedNodes = new ArrayList<>();
  private ErasureFixture fixture;
  private SplittableRandom random;
  private int nextNodeId = 3;

  @SeededTest
  void onlyACopyWhoseDiskWasJustRolledBackReportsALoss(long seed) {
    fixture = new ErasureFixture(seed, 1, SPARE_NODE_COUNT);
    random = fixture.scheduler.createRandom();
    List<SimulatedNode> holders = fixture.cluster.nodes.subList(0, 3);
    for (SimulatedNode node : holders) {
      node.crashProcess();
      node.witnessDisk = node.disk;
      fixture.restartNode(node.id);
    }
    List<SimulatedFileSystem.Snapshot> snapshots =
        new ArrayList<>(holders.stream().map(node -> node.disk.createSnapshot()).toList());

    for (int step = 0; step < STEP_COUNT; step++) {
      fixture.saveDocument("visit" + step, "{}");
      fixture.scheduler.runFor(Duration.ofMillis(random.nextInt(1200)));
      SimulatedNode holder = holders.get(random.nextInt(holders.size()));
      List<SimulatedNode> intactNodes = new ArrayList<>(holders);
      switch (random.nextInt(8)) {
        case 0 -> holder.crashProcess();
        case 1 -> {
          holders.forEach(SimulatedNode::cutPower);
          addedNodes.forEach(SimulatedNode::cutPower);
          addedNodes.forEach(SimulatedNode::start);
        }
        case 2 -> snapshots.set(holder.id, holder.disk.createSnapshot());
        case 3 -> {
          holder.cutPower();
          holder.restoreDisk(snapshots.get(holder.id));
          intactNodes.remove(holder);
        }
        case 4 -> {
          holder.eraseDisk();
          intactNodes.remove(holder);
        }
        default -> changeTopology();
      }
      holders.stream().filter(node -> !node.isRunning()).forEach(SimulatedNode::start);
      assertNoLossUntilRecovery(intactNodes, step);
    }
  }

  private void changeTopology() {
    if (nextNodeId < fixture.cluster.nodes.size()
        && (addedNodes.isEmpty() || random.nextInt(3) == 0)) {
      NodeInfo added = new NodeInfo(nextNodeId, "", "node" + nextNodeId, 1, false);
      fixture.cluster.metadata.submit(new ChangeNodes(List.of(added), List.of(), false)).join();
      addedNodes.add(fixture.getNode(nextNodeId++));
    } else if (!addedNodes.isEmpty()) {
      int removedId = addedNodes.remove(random.nextInt(addedNodes.size())).id;
      fixture.cluster.metadata.submit(new ChangeNodes(List.of(), List.of(removedId), true)).join();
    }
  }

  /** Checks the copies after every task, because a single false loss is repaired at once. */
  private void assertNoLossUntilRecovery(List<SimulatedNode> intactNodes, int step) {
    long endNanos = fixture.scheduler.getNanos() + Duration.ofSeconds(4).toNanos();
    fixture.scheduler.runUntil(
        () ->
            fixture.scheduler.getNanos() >= endNanos
                || intactNodes.stream().anyMatch(RandomWitnessTest::reportsLoss));
    assertThat(intactNodes)
        .as("the intact nodes in step %d", step)
        .noneMatch(RandomWitnessTest::reportsLoss);
    fixture.waitForEqualCopies();
  }

  private static boolean reportsLoss(SimulatedNode node) {
    return node.getCopies().stream().anyMatch(copy -> copy.status().hasLostState());
  }
}
