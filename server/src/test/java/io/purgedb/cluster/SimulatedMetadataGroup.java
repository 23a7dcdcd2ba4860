package io.purgedb.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.FeatureLevels;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEncryption;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedFileSystem;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.testing.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** The metadata services of a cluster, on simulated time, disks and network. */
final class SimulatedMetadataGroup {
  static final Path DIRECTORY = Path.of("/data/metadata");

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final SimulatedFileSystem[] disks;
  final SimulatedProcess[] processes;
  final MetadataService[] services;
  final SimulatedEncryption[] encryptions;
  Consumer<ClusterMetadata> listener = _ -> {};
  List<NodeInfo> members;

  SimulatedMetadataGroup(long seed, int nodeCount) {
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
    members = InMemoryMetadataService.createNodes(nodeCount, 0);
    disks = new SimulatedFileSystem[nodeCount];
    processes = new SimulatedProcess[nodeCount];
    services = new MetadataService[nodeCount];
    encryptions = new SimulatedEncryption[nodeCount];
    Arrays.setAll(encryptions, nodeId -> new SimulatedEncryption(seed, nodeId));
    IntStream.range(0, nodeCount).forEach(this::replaceDisk);
  }

  void startAllNodes() {
    IntStream.range(0, disks.length).filter(id -> !isRunning(id)).forEach(this::startNode);
  }

  void startNode(int nodeId) {
    processes[nodeId] = scheduler.createProcess("node" + nodeId);
    SimulatedEventLoop loop = processes[nodeId].createLoop();
    try {
      DirectoryEncryption encryption =
          encryptions[nodeId].openDirectory(disks[nodeId], Path.of("/"));
      encryptions[nodeId].addLateKey();
      RaftMetadataService service =
          RaftMetadataService.open(
              loop,
              network.createEndpoint(nodeId, 0, loop),
              encryption.wrapFileSystem(disks[nodeId]),
              DIRECTORY,
              members,
              scheduler.createRandom());
      services[nodeId] = service;
      encryption.setPermit(() -> service.hasReceivedLevel(FeatureLevels.LEVEL_7));
      encryption.storeKey();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    services[nodeId].addListener(listener);
  }

  boolean isRunning(int nodeId) {
    return processes[nodeId] != null && !processes[nodeId].isCrashed();
  }

  void killNode(int nodeId) {
    processes[nodeId].crash();
    disks[nodeId].crashProcess();
  }

  void losePower(int nodeId) {
    processes[nodeId].crash();
    disks[nodeId].losePower();
  }

  void replaceDisk(int nodeId) {
    disks[nodeId] = new SimulatedFileSystem(scheduler.createRandom());
  }

  ClusterMetadata submit(int nodeId, MetadataCommand command) {
    return scheduler.await(services[nodeId].submit(command));
  }

  ClusterMetadata createDatabase(int nodeId, String name) {
    return submit(nodeId, new MetadataCommand.CreateDatabase(name, 8));
  }

  ClusterMetadata readLatest(int nodeId) {
    return scheduler.await(services[nodeId].readLatest());
  }

  boolean acceptLoss(int nodeId) {
    return scheduler.await(services[nodeId].acceptLoss(null, false));
  }

  static SimulatedMetadataGroup startGroup(int nodeCount) {
    SimulatedMetadataGroup group = new SimulatedMetadataGroup(1, nodeCount);
    group.startAllNodes();
    return group;
  }

  static void assertUnavailable(ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            DatabaseException.class, failure -> assertThat(failure.getStatus()).isEqualTo(503));
  }
}
