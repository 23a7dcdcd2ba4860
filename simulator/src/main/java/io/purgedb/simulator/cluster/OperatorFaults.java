package io.purgedb.simulator.cluster;

import io.purgedb.runtime.Futures;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.storage.log.SyncMarker;
import io.purgedb.testing.SimulatedFileSystem;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The mistakes of an operator, each corrected after a few seconds. None destroys a second copy of a
 * saved change, so every promise must hold, even while several nodes run on wrong directories.
 */
final class OperatorFaults {
  private static final long MAX_DURATION_NANOS = Duration.ofSeconds(12).toNanos();

  /** The time in which a started node records a loss and answers its peers. */
  private static final long DETECTION_NANOS = Duration.ofSeconds(1).toNanos();

  /** Above the delay of any message. */
  private static final long MESSAGE_LIFETIME_NANOS = Duration.ofSeconds(10).toNanos();

  private final SimulatedCluster cluster;
  private final DamageLimit damageLimit;
  private final SplittableRandom random;
  private long detectionDeadlineNanos;
  private boolean hasUncorrectedMistake;

  OperatorFaults(SimulatedCluster cluster, DamageLimit damageLimit) {
    this.cluster = cluster;
    this.damageLimit = damageLimit;
    random = cluster.scheduler.createRandom();
  }

  /** Returns whether a power loss could now remove the only evidence of a double loss. */
  boolean dependsOnMarkers() {
    return cluster.scheduler.getNanos() < detectionDeadlineNanos;
  }

  boolean hasUncorrectedMistake() {
    return hasUncorrectedMistake;
  }

  /** Starts one or more nodes on empty mount points. */
  void unmountDirectories(SimulatedNode node) {
    mountWrongDirectories(selectNodes(node), SimulatedNode::unmountDirectory);
  }

  /** Copies the directories of one or more nodes, and later starts them on the copies. */
  void startOnCopiedDirectories(SimulatedNode node, Consumer<Runnable> scheduleAfterOutage) {
    List<SimulatedNode> nodes = selectNodes(node);
    List<SimulatedFileSystem.Snapshot> copies =
        nodes.stream().map(each -> each.disk.createSnapshot()).toList();
    // A later commit on each store makes the copies provably old.
    List<CompletableFuture<Void>> commits = new ArrayList<>();
    for (SimulatedNode each : nodes) {
      commits.add(
          each.call(
              () ->
                  CompletableFuture.allOf(
                      each.getWorkers().stream()
                          .map(
                              worker -> {
                                worker.getStore().setAttribute("copied", new byte[1]);
                                return worker.getStore().awaitSync();
                              })
                          .toArray(CompletableFuture[]::new))));
    }
    Futures.collectAll(commits)
        .thenRun(
            () ->
                scheduleAfterOutage.accept(
                    () ->
                        mountWrongDirectories(
                            nodes,
                            each -> each.mountOtherDirectory(copies.get(nodes.indexOf(each))))));
  }

  /** Gives two nodes each other's directory, on which neither may start. */
  void swapDirectories(SimulatedNode node) {
    List<SimulatedNode> nodes =
        List.of(node, cluster.nodes.get((node.id + 1) % cluster.nodes.size()));
    List<SimulatedFileSystem.Snapshot> directories =
        nodes.stream().map(each -> each.disk.createSnapshot()).toList();
    mountWrongDirectories(
        nodes, each -> each.mountOtherDirectory(directories.get(1 - nodes.indexOf(each))));
  }

  /** Moves a node to another machine, and then starts it on the former one again. */
  void returnToFormerMachine(SimulatedNode node) {
    if (hasFixedTopology() && tryStartMistake(Event.FORMER_MACHINE, List.of(node))) {
      Runnable moveBack = node.moveToOtherMachine();
      scheduleCorrection(
          0,
          () -> {
            cluster.coverage.record(Event.OLD_DISK);
            moveBack.run();
            // The node counts as recovered until a peer shows it the later incarnation.
            damageLimit.recordLatentDamage();
          });
    }
  }

  /** Declares a node lost that is only cut off. If that succeeds, the node has to rejoin empty. */
  void declareRunningNodeLost(SimulatedNode node) {
    if (!hasFixedTopology() || !tryStartMistake(Event.WRONG_DECLARATION, List.of(node))) {
      return;
    }
    node.markLost();
    cluster.network.isolate(node.id);
    cluster
        .nodes
        .get(random.nextInt(cluster.nodes.size()))
        .callAdmin(admin -> admin.declareLost(node.id, false))
        .whenComplete(
            (result, failure) -> {
              cluster.trace("declare-lost", node, result, failure);
              cluster.network.heal();
              scheduleCorrection(
                  MESSAGE_LIFETIME_NANOS,
                  () -> {
                    cluster.coverage.record(Event.EMPTY_DISK);
                    node.rejoinWithEmptyDisk();
                  });
            });
  }

  private void mountWrongDirectories(List<SimulatedNode> nodes, Consumer<SimulatedNode> mount) {
    if ((nodes.size() > 1 && !nodes.stream().allMatch(this::hasCompleteMarkers))
        || !tryStartMistake(Event.UNMOUNTED_DIRECTORY, nodes)) {
      return;
    }
    cluster.coverage.record(Event.OLD_DISK);
    nodes.forEach(mount);
    if (nodes.size() > 1) {
      detectionDeadlineNanos = cluster.scheduler.getNanos() + DETECTION_NANOS;
      nodes.forEach(node -> node.disk.cancelFaults());
      nodes.forEach(SimulatedNode::start);
    }
    scheduleCorrection(
        DETECTION_NANOS,
        () -> {
          cluster.coverage.record(Event.OLD_DISK);
          nodes.forEach(SimulatedNode::remountDirectory);
        });
  }

  /** Returns whether every store of {@code node} has been marked complete since it opened. */
  private boolean hasCompleteMarkers(SimulatedNode node) {
    return node.hasRecovered()
        && IntStream.range(0, cluster.config.getWorkerCount(node.id))
            .mapToObj(index -> node.disk.openMarker(Path.of("/data/worker" + index, "store")))
            .allMatch(marker -> new SyncMarker(marker).isComplete());
  }

  /** Returns {@code node} and up to two others. A move in between would make a second loss real. */
  private List<SimulatedNode> selectNodes(SimulatedNode node) {
    return IntStream.range(0, hasFixedTopology() ? random.nextInt(1, 4) : 1)
        .mapToObj(offset -> cluster.nodes.get((node.id + offset) % cluster.nodes.size()))
        .toList();
  }

  private boolean hasFixedTopology() {
    return cluster.config.spareNodeCount() == 0;
  }

  private boolean tryStartMistake(Event event, List<SimulatedNode> nodes) {
    if (!damageLimit.tryReserve(nodes)) {
      return false;
    }
    hasUncorrectedMistake = true;
    cluster.coverage.record(event);
    cluster.trace(event, nodes);
    return true;
  }

  private void scheduleCorrection(long minDelayNanos, Runnable correction) {
    cluster.scheduler.schedule(
        minDelayNanos + random.nextLong(MAX_DURATION_NANOS >> random.nextInt(5)),
        () -> {
          cluster.trace("the operator corrects the mistake");
          correction.run();
          damageLimit.release();
          hasUncorrectedMistake = false;
        });
  }
}
