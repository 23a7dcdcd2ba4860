package io.purgedb.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.DatabaseException;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.log.LogSegmentFiles;
import io.purgedb.storage.registry.RegistryFormat;
import io.purgedb.testing.SimulatedFileSystem;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.testing.SimulatedProcess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Injects random faults. The seed also selects which kinds occur and how often. See {@link
 * DamageLimit} for the loss of synced data.
 */
public final class FaultInjector {
  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final SplittableRandom random;
  private final List<Consumer<SimulatedNode>> faults = new ArrayList<>();
  private final Map<SimulatedNode, List<SimulatedFileSystem.Snapshot>> snapshots = new HashMap<>();
  private final long meanGapNanos;
  private final DamageLimit damageLimit = new DamageLimit();
  private final TopologyFaults topologyFaults;
  private final OperatorFaults operatorFaults;

  private boolean isStopped;

  public FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    network = cluster.network;
    random = cluster.scheduler.createRandom();
    topologyFaults = new TopologyFaults(cluster, damageLimit::tryDamage);
    operatorFaults = new OperatorFaults(cluster, damageLimit);
    meanGapNanos = Duration.ofMillis(150L << random.nextInt(4)).toNanos();
    List<Consumer<SimulatedNode>> kinds =
        List.of(
            this::isolateNode,
            this::blockLinks,
            this::degradeNetwork,
            this::delayEditMessages,
            this::interruptEditAndPurge,
            this::pauseNode,
            this::slowDisk,
            this::crashNode,
            this::crashInFileOperation,
            this::cutPowerOfAllNodes,
            this::restoreOldDisk,
            this::replaceDisk,
            operatorFaults::unmountDirectories,
            node -> operatorFaults.startOnCopiedDirectories(node, this::scheduleAfterOutage),
            operatorFaults::swapDirectories,
            operatorFaults::returnToFormerMachine,
            operatorFaults::declareRunningNodeLost,
            this::flipBit,
            this::tearBlocksInPowerLoss,
            this::fillDisk,
            this::failFileOperation,
            this::jumpClock,
            this::expireCheckpoint,
            this::compactNode);
    for (Consumer<SimulatedNode> kind : kinds) {
      for (int weight = random.nextInt(-1, 3); weight > 0; weight--) {
        faults.add(kind);
      }
    }
    faults.add(this::isolateNode);
  }

  public void start() {
    for (SimulatedNode node : cluster.nodes) {
      node.setCrashListener(() -> scheduleAfterOutage(() -> restartNode(node)));
      snapshots.put(node, new ArrayList<>(List.of(node.disk.createSnapshot())));
    }
    scheduleNextFault();
    topologyFaults.start();
    cluster.metadata.addListener(_ -> scheduleDiskLossDuringMove());
  }

  /** Ends all faults and restarts the nodes that are down. It may run the scheduler. */
  public void stop() {
    isStopped = true;
    topologyFaults.stop();
    cluster.trace("faults stop");
    network.heal();
    network.releaseHeldMessages();
    removeFilter();
    restoreNetworkQuality();
    for (SimulatedNode node : cluster.nodes) {
      // A node that refuses its directory would otherwise restart without end at one instant.
      node.setCrashListener(
          () ->
              cluster.scheduler.schedule(
                  node.hasUnmountedDirectory() ? meanGapNanos : 0, () -> restartNode(node)));
      node.disk.cancelFaults();
      node.getProcess().resume();
      node.getProcess().setMaxOffloadDelay(Duration.ofMillis(2));
      restartNode(node);
    }
    cluster.scheduler.runUntil(() -> !operatorFaults.hasUncorrectedMistake());
  }

  private void scheduleNextFault() {
    schedule(
        random.nextLong(2 * meanGapNanos),
        () -> {
          SimulatedNode node = pickElement(cluster.nodes);
          if (node.isRunning() && !operatorFaults.dependsOnMarkers()) {
            pickElement(faults).accept(node);
          }
          scheduleNextFault();
        });
  }

  private void isolateNode(SimulatedNode node) {
    recordFault(Event.PARTITION, node);
    network.isolate(node.id);
    scheduleAfterOutage(this::healNetwork);
  }

  private void blockLinks(SimulatedNode node) {
    SimulatedNode peer = pickElement(cluster.nodes);
    if (peer != node) {
      boolean isOneWay = random.nextBoolean();
      recordFault(Event.PARTITION, node, isOneWay ? "to" : "and", peer);
      network.blockOneWay(node.id, peer.id);
      if (!isOneWay) {
        network.blockOneWay(peer.id, node.id);
        network.disconnect(node.id, peer.id);
      }
      scheduleAfterOutage(this::healNetwork);
    }
  }

  private void healNetwork() {
    cluster.trace("heal");
    network.heal();
  }

  private void degradeNetwork(SimulatedNode node) {
    cluster.trace("network degrades");
    network.setLossRate(random.nextDouble(0.05) * random.nextInt(2));
    network.setDuplicationRate(random.nextDouble(0.2));
    network.setReordering(random.nextDouble(0.3), Duration.ofMillis(20L << random.nextInt(8)));
    scheduleAfterOutage(this::restoreNetworkQuality);
  }

  private void restoreNetworkQuality() {
    network.setLossRate(0);
    network.setDuplicationRate(0);
    network.setReordering(0, Duration.ZERO);
  }

  /**
   * Fails the connections of some edits, proposals and merges. Their senders try again, and half of
   * these messages arrive after an outage, when the client may long have its response.
   */
  private void delayEditMessages(SimulatedNode unused) {
    int period = 2 << random.nextInt(3);
    network.holdMessagesUnless(
        (sourceId, targetId, message) -> {
          if (!Messages.isStepOfEdit(message) || random.nextInt(period) != 0) {
            return true;
          }
          boolean isHeld = random.nextBoolean();
          recordFault(
              Event.DELAYED_EDIT, sourceId, targetId, Messages.getMethodId(message), isHeld);
          schedule(
              random.nextLong(Duration.ofMillis(5).toNanos()),
              () -> network.disconnect(sourceId, targetId));
          return !isHeld;
        });
    // The later edits must succeed, so that the held ones find another state.
    scheduleAfterOutage(
        () -> {
          network.holdMessagesUnless((_, _, _) -> true);
          schedule(random.nextLong(Duration.ofSeconds(4).toNanos()), network::releaseHeldMessages);
        });
  }

  /**
   * Leaves the next proposal that {@code holder} receives on that node only, and cuts it off until
   * a purge starts its second phase.
   */
  private void interruptEditAndPurge(SimulatedNode holder) {
    network.setFilter(
        (sourceId, targetId, message) -> {
          if (Messages.isProposal(message) && targetId == holder.id) {
            recordFault(Event.INTERRUPTED_EDIT, sourceId, holder);
            cluster.nodes.forEach(node -> network.blockOneWay(holder.id, node.id));
            schedule(
                Duration.ofMillis(1).toNanos(),
                () -> {
                  network.isolate(holder.id);
                  if (cluster.nodes.get(sourceId).isRunning()) {
                    cluster.nodes.get(sourceId).crashProcess();
                  }
                  isolateSenderOfSecondPhase();
                });
          }
          return !Messages.isProposal(message) || targetId == holder.id;
        });
    schedule(Duration.ofMillis(200).toNanos(), this::isolateSenderOfSecondPhase);
  }

  private void isolateSenderOfSecondPhase() {
    network.setFilter(
        (sourceId, _, message) -> {
          if (Messages.isSecondPhase(message)) {
            removeFilter();
            healNetwork();
            isolateNode(cluster.nodes.get(sourceId));
          }
          return true;
        });
  }

  private void removeFilter() {
    network.setFilter((_, _, _) -> true);
  }

  private void pauseNode(SimulatedNode node) {
    recordFault(Event.PAUSE, node);
    SimulatedProcess process = node.getProcess();
    process.pause();
    scheduleAfterOutage(process::resume);
  }

  private void slowDisk(SimulatedNode node) {
    cluster.trace("slow disk", node);
    SimulatedProcess process = node.getProcess();
    process.setMaxOffloadDelay(Duration.ofMillis(20L << random.nextInt(6)));
    scheduleAfterOutage(() -> process.setMaxOffloadDelay(Duration.ofMillis(2)));
  }

  private void crashNode(SimulatedNode node) {
    if (random.nextBoolean()) {
      node.crashProcess();
    } else {
      node.cutPower();
    }
  }

  private void crashInFileOperation(SimulatedNode node) {
    node.disk.crashAtOperation(random.nextInt(1, 20), () -> crashNode(node));
  }

  /** A torn overwrite damages synced records beside the erased one, like a flipped bit. */
  private void tearBlocksInPowerLoss(SimulatedNode node) {
    node.disk.crashAtOperation(
        random.nextInt(1, 20),
        () -> {
          if (!operatorFaults.dependsOnMarkers() && damageLimit.tryDamage(node)) {
            recordFault(Event.TORN_BLOCK, node);
            damageLimit.recordLatentDamage();
            node.disk.tearUnsyncedBlocks(
                LogSegmentFiles.getBlockBytes(cluster.config.worker().store()));
            node.cutPower();
          } else {
            node.crashProcess();
          }
        });
  }

  private void cutPowerOfAllNodes(SimulatedNode unused) {
    cluster.nodes.forEach(SimulatedNode::cutPower);
  }

  private void restoreOldDisk(SimulatedNode node) {
    List<SimulatedFileSystem.Snapshot> nodeSnapshots = requireNonNull(snapshots.get(node));
    if (random.nextBoolean() && damageLimit.tryDamage(node)) {
      recordDiskLoss(Event.OLD_DISK, node);
      crashNode(node);
      node.restoreDisk(pickElement(nodeSnapshots));
      topologyFaults.rollBackMetadata(node);
    } else if (!node.hasUnmountedDirectory()) {
      cluster.trace("snapshot", node);
      nodeSnapshots.add(node.disk.createSnapshot());
    }
  }

  private void replaceDisk(SimulatedNode node) {
    if (damageLimit.tryDamage(node)) {
      recordDiskLoss(Event.EMPTY_DISK, node);
      crashNode(node);
      node.eraseDisk();
      topologyFaults.rollBackMetadata(node);
    }
  }

  /** Most moves end before the next fault at a random time. */
  private void scheduleDiskLossDuringMove() {
    schedule(
        random.nextLong(Duration.ofMillis(200).toNanos()),
        () -> {
          SimulatedNode node = pickElement(cluster.nodes);
          if (isPartOfMove(node) && node.isRunning() && !operatorFaults.dependsOnMarkers()) {
            switch (random.nextInt(6)) {
              case 0 -> replaceDisk(node);
              case 1 -> restoreOldDisk(node);
              case 2 -> operatorFaults.unmountDirectories(node);
              default -> {}
            }
          }
        });
  }

  private boolean isPartOfMove(SimulatedNode node) {
    DatabaseInfo database = cluster.getDatabase();
    return database.moves().entrySet().stream()
        .anyMatch(
            move ->
                move.getValue().sourceNodeId() == node.id
                    || move.getValue().targetNodeId() == node.id
                    || database.placement().get(move.getKey()).contains(node.id));
  }

  private void recordDiskLoss(Event event, SimulatedNode node) {
    recordFault(event, node);
    if (isPartOfMove(node)) {
      cluster.coverage.record(Event.DISK_LOSS_DURING_MOVE);
    }
  }

  private void flipBit(SimulatedNode node) {
    // Damage to both copies of a key is the loss of the disk, which is another fault.
    List<Path> paths =
        node.disk.listAllFiles().stream().filter(path -> !path.endsWith("key.1")).toList();
    List<Path> registryPaths = paths.stream().filter(RegistryFormat::isRegistryFile).toList();
    if (!registryPaths.isEmpty() && random.nextInt(3) == 0) {
      flipRegistryBit(node, pickElement(registryPaths));
      return;
    }
    Path path = pickElement(paths);
    byte[] content = node.disk.readAllBytes(path);
    // Most of a pre-written file is zeros, so prefer the used part.
    int usedLength = content.length;
    while (usedLength > 0 && content[usedLength - 1] == 0) {
      usedLength--;
    }
    if (usedLength > 0 && damageLimit.tryDamage(node)) {
      flipBitAt(node, path, random.nextInt(usedLength));
    }
  }

  /** Most of a small registry file is padding, so this damages the start of a page. */
  private void flipRegistryBit(SimulatedNode node, Path path) {
    int startOffset = node.disk.getContentOffset(path);
    int pageCount = (node.disk.readAllBytes(path).length - startOffset) / RegistryFormat.PAGE_BYTES;
    if (pageCount > 1 && damageLimit.tryDamage(node)) {
      int page = random.nextBoolean() ? 1 : random.nextInt(pageCount);
      flipBitAt(node, path, startOffset + page * RegistryFormat.PAGE_BYTES + random.nextInt(16));
    }
  }

  private void flipBitAt(SimulatedNode node, Path path, int offset) {
    recordFault(Event.BIT_FLIP, node, path, offset);
    damageLimit.recordLatentDamage();
    node.disk.flipBit(path, offset);
  }

  private void fillDisk(SimulatedNode node) {
    recordFault(Event.FULL_DISK, node);
    node.disk.setCapacityBytes(node.disk.getUsedBytes() + random.nextInt(32 << 10));
    scheduleAfterOutage(
        () -> node.disk.setCapacityBytes(SimulatedFileSystem.UNLIMITED_CAPACITY_BYTES));
  }

  private void failFileOperation(SimulatedNode node) {
    recordFault(Event.IO_ERROR, node);
    node.disk.failAtOperation(random.nextInt(1, 20));
  }

  private void jumpClock(SimulatedNode node) {
    recordFault(Event.CLOCK_JUMP, node);
    node.getProcess().jumpWallClock(Duration.ofHours(random.nextInt(-48, 48)));
    node.getProcess().jumpMonotonicClock(Duration.ofSeconds(random.nextInt(2) * 30L));
  }

  private void expireCheckpoint(SimulatedNode node) {
    for (SimulatedCopy copy : node.getCopies()) {
      PurgeCheckpoint checkpoint = pickElement(copy.store().getPurgeLog().getCheckpoints());
      cluster.trace("expire", checkpoint.consumer(), "of", copy);
      node.execute(
          () -> {
            try {
              copy.worker()
                  .getReplication()
                  .expireCheckpoint(copy.getShard(), checkpoint.consumer());
            } catch (DatabaseException refusal) {
              cluster.trace("expiry refused:", refusal.getReason());
            }
          });
    }
  }

  private void compactNode(SimulatedNode node) {
    cluster.trace("compact", node);
    node.execute(() -> requireNonNull(node.getQueries()).startCompaction(cluster.getDatabase()));
  }

  private void restartNode(SimulatedNode node) {
    if (!node.isRunning()) {
      node.encryption.addLateKey();
      node.start();
    }
  }

  private void recordFault(Event event, Object... details) {
    cluster.coverage.record(event);
    cluster.trace(event, List.of(details));
  }

  /** Runs {@code task} after 0 to 4 seconds; short delays are the most frequent. */
  private void scheduleAfterOutage(Runnable task) {
    schedule(random.nextLong(Duration.ofSeconds(4).toNanos() >> random.nextInt(6)), task);
  }

  private void schedule(long delayNanos, Runnable task) {
    cluster.scheduler.schedule(
        delayNanos,
        () -> {
          if (!isStopped) {
            task.run();
          }
        });
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
