package io.purgedb.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.purgedb.admin.AdminService;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.coordinator.attachment.AttachmentService;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.EditCaller;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.DatabaseException;
import io.purgedb.node.ConfigException;
import io.purgedb.node.Worker;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.replication.copy.WitnessDirectory;
import io.purgedb.runtime.encryption.MissingKeyException;
import io.purgedb.runtime.io.Marker;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.storage.ShardStore;
import io.purgedb.testing.SimulatedEncryption;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedFileSystem;
import io.purgedb.testing.SimulatedProcess;
import io.purgedb.transport.Rpc;
import it.unimi.dsi.fastutil.objects.ReferenceLinkedOpenHashSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One machine: its disk, and the process that runs the production workers on it. */
public final class SimulatedNode {
  public final int id;
  public final SimulatedFileSystem disk;
  public final CachedMetadata metadata;
  public final SimulatedEncryption encryption;

  /** The volume of {@code witness_directory}, which no fault of {@link #disk} affects, or null. */
  public @Nullable SimulatedFileSystem witnessDisk;

  private final SimulatedCluster cluster;
  private final SimulatedFileSystem.Snapshot emptyDisk;
  private final List<Worker> workers = new ArrayList<>();
  private final ReferenceLinkedOpenHashSet<CompletableFuture<?>> pendingCalls =
      new ReferenceLinkedOpenHashSet<>();
  private SimulatedProcess process;
  private SimulatedEventLoop clientLoop;
  private @Nullable QueryService queries;
  private AttachmentService attachments;
  private EditPipeline pipeline;
  private Runnable crashListener = () -> {};
  private Runnable startListener = () -> {};
  private int unprovenDiskCount;

  /** The value of {@link #unprovenDiskCount} at the last return to a former machine. */
  private int restoredProofCount;

  private CompletableFuture<?> registryRead = CompletableFuture.completedFuture(null);
  private boolean isDeclaredLost;
  private boolean hasReplacedDisk;
  private @Nullable AdminService admin;

  /** The node's latest directory while it runs on another one, or null. */
  private SimulatedFileSystem.@Nullable Snapshot unmountedDirectory;

  @SuppressWarnings("NullAway.Init") // start() creates the process and its services.
  SimulatedNode(SimulatedCluster cluster, int id) {
    this.cluster = cluster;
    this.id = id;
    metadata = new CachedMetadata(cluster.metadata);
    disk = new SimulatedFileSystem(cluster.scheduler.createRandom());
    encryption = new SimulatedEncryption(cluster.scheduler.getSeed(), id);
    emptyDisk = disk.createSnapshot();
  }

  /**
   * Reads the registry files of {@code store}, unless such a read is running. A condition of {@code
   * runUntil} is evaluated after every task, so a read for each call would never let time advance.
   */
  void startRegistryRead(ShardStore store) {
    if (registryRead.isDone()) {
      registryRead = call(() -> store.readColdEntries(0, Integer.MAX_VALUE));
    }
  }

  /** Starts a new process, which opens its workers in its first task. */
  public void start() {
    cluster.trace("start", this);
    process = cluster.scheduler.createProcess(toString());
    process.setHaltHandler(this::handleHalt);
    process.addCrashListener(this::handleCrash);
    clientLoop = process.createLoop();
    clientLoop.execute(this::openWorkers);
  }

  public void crashProcess() {
    cluster.trace("crash", this);
    cluster.coverage.record(Event.PROCESS_CRASH);
    process.crash();
  }

  public void cutPower() {
    cluster.trace("power loss", this);
    cluster.coverage.record(Event.POWER_LOSS);
    process.crash();
    disk.losePower();
    unprovenDiskCount++;
  }

  /** Crashes the process and replaces its files. The marker stays. */
  public void restoreDisk(SimulatedFileSystem.Snapshot snapshot) {
    process.crash();
    disk.restore(snapshot);
    hasReplacedDisk = true;
  }

  public void eraseDisk() {
    restoreDisk(emptyDisk);
    unprovenDiskCount++;
  }

  /** Like {@link #restoreDisk}, but keeps the current directory for {@link #remountDirectory}. */
  public void mountOtherDirectory(SimulatedFileSystem.Snapshot other) {
    process.crash();
    unmountedDirectory = disk.createSnapshot();
    restoreDisk(other);
  }

  /** Leaves the node with an empty mount point. */
  public void unmountDirectory() {
    mountOtherDirectory(emptyDisk);
  }

  public void remountDirectory() {
    restoreDisk(requireNonNull(unmountedDirectory));
    discardUnmountedDirectory();
  }

  public void discardUnmountedDirectory() {
    unmountedDirectory = null;
  }

  public boolean hasUnmountedDirectory() {
    return unmountedDirectory != null;
  }

  /**
   * Crashes the node, and copies its directory to a machine without markers.
   *
   * @return an action that moves the node back, to markers that prove the former directory current
   */
  public Runnable moveToOtherMachine() {
    process.crash();
    SimulatedFileSystem.Snapshot formerDirectory = disk.createSnapshot();
    List<Runnable> steps = new ArrayList<>(List.of(() -> restoreDisk(formerDirectory)));
    for (int index = 0; index < cluster.config.getWorkerCount(id); index++) {
      Path directory = Path.of("/data/worker" + index, "store");
      for (int field : IntStream.range(0, Marker.FIELD_COUNT).toArray()) {
        long value = disk.openMarker(directory).get(field);
        disk.openMarker(directory).set(field, 0);
        steps.add(() -> disk.openMarker(directory).set(field, value));
      }
    }
    steps.add(() -> restoredProofCount = unprovenDiskCount);
    return () -> steps.forEach(Runnable::run);
  }

  /** Returns whether a fault has ever removed or damaged synced data of this node. */
  public boolean mayHaveLostData() {
    return hasReplacedDisk || disk.hasFlippedBit();
  }

  /** Ends a declaration as an operator does, with an empty directory. */
  public void rejoinWithEmptyDisk() {
    eraseDisk();
    isDeclaredLost = false;
    cluster.nodes.forEach(node -> node.metadata.withdrawDeclaration(id));
  }

  /** Runs an operator's request on this node. */
  public <T> CompletableFuture<T> callAdmin(Function<AdminService, CompletableFuture<T>> request) {
    return call(
        () -> {
          if (admin == null) {
            admin =
                new AdminService(workers.stream().map(Worker::getAdminWorker).toList(), metadata);
          }
          return CompletableFuture.completedFuture(admin).thenCompose(request);
        });
  }

  /** Returns whether {@code /_up} answers 200. */
  public boolean isUp() {
    return queries != null
        && workers.stream().allMatch(worker -> worker.findUnavailabilityReason().isEmpty());
  }

  /** Tells all running nodes that this one will not return. */
  public void declareLost() {
    isDeclaredLost = true;
    for (SimulatedNode survivor : cluster.nodes) {
      survivor.execute(
          () -> {
            survivor.metadata.declareLost(id);
            survivor.workers.forEach(worker -> worker.getReplication().declareLost(id));
          });
    }
  }

  /** Records that the metadata declares this node lost. */
  public void markLost() {
    isDeclaredLost = true;
  }

  public boolean isDeclaredLost() {
    return isDeclaredLost;
  }

  /** Returns how often the node lost all proof that its disk is current. */
  public int getUnprovenDiskCount() {
    return unprovenDiskCount;
  }

  /** Returns whether the node has left the machine on which it last lost its proof. */
  public boolean hasRestoredProof() {
    return restoredProofCount == unprovenDiskCount;
  }

  public boolean isRunning() {
    return !process.isCrashed();
  }

  /** Returns whether the node runs and all its copies serve. */
  public boolean hasRecovered() {
    long placedCount =
        cluster.getDatabase().placement().stream().filter(ids -> ids.contains(id)).count();
    ClusterMetadata state = cluster.metadata.getCurrent();
    // A copy that left this node has recovered only when its successor serves.
    boolean isHandingOver =
        cluster.getDatabase().moves().values().stream()
            .anyMatch(move -> move.isCutOver() && move.sourceNodeId() == id);
    return queries != null
        && !isHandingOver
        && !(isDeclaredLost && state.assignsCopiesTo(id))
        && metadata.getCurrent().version() == state.version()
        && getCopies().stream().filter(SimulatedCopy::isServing).count() == placedCount;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Returns the service that clients use, whose edits pass through the {@link EditPipeline}. */
  public DocumentService getClientDocuments() {
    return getClientDocuments(EditCaller.UNNAMED_ADMIN);
  }

  public DocumentService getClientDocuments(EditCaller caller) {
    return pipeline.bindCaller(caller);
  }

  /** Returns the service for the server's own edits. */
  public DocumentService getDocuments() {
    return requireNonNull(queries).getDocumentService();
  }

  public List<Worker> getWorkers() {
    return List.copyOf(workers);
  }

  /** Returns a service with chunks so small that every attachment has several. */
  public AttachmentService getAttachments() {
    return attachments;
  }

  /** Returns null until the node has started. */
  public @Nullable QueryService getQueries() {
    return queries;
  }

  public List<SimulatedCopy> getCopies() {
    List<SimulatedCopy> copies = new ArrayList<>();
    for (Worker worker : workers) {
      for (CopyStatus status : worker.getReplication().getCopyStatuses()) {
        copies.add(
            new SimulatedCopy(
                this, worker, requireNonNull(worker.getStore().findShard(status.shard())), status));
      }
    }
    return copies;
  }

  /** Runs {@code task} in the node's process, unless that crashes first. */
  public void execute(Runnable task) {
    clientLoop.execute(task);
  }

  /** Runs {@code request} in the node's process. A crash fails the result with status 503. */
  public <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> request) {
    if (!isRunning()) {
      return CompletableFuture.failedFuture(createCrashError());
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    pendingCalls.add(result);
    execute(
        () ->
            request
                .get()
                .whenComplete(
                    (value, failure) -> {
                      pendingCalls.remove(result);
                      if (failure == null) {
                        result.complete(value);
                      } else {
                        result.completeExceptionally(failure);
                      }
                    }));
    return result;
  }

  @Override
  public String toString() {
    return "node" + id;
  }

  /** {@code listener} runs in each later process, once its services exist. */
  public void setStartListener(Runnable listener) {
    startListener = listener;
  }

  void setCrashListener(Runnable listener) {
    crashListener = listener;
  }

  private void openWorkers() {
    ClusterConfig config = cluster.config;
    try {
      for (int index = 0; index < config.getWorkerCount(id); index++) {
        SimulatedEventLoop loop = process.createLoop();
        Path directory = Path.of("/data/worker" + index);
        workers.add(
            new Worker(
                loop,
                disk,
                encryption.openDirectory(disk, directory),
                cluster.network.createEndpoint(id, index, loop),
                metadata,
                directory,
                witnessDisk == null
                    ? null
                    : new WitnessDirectory(witnessDisk, Path.of("/witness"), Path.of("/metadata")),
                index,
                config.getWorkerCount(id),
                config.worker()));
      }
    } catch (IOException exception) {
      clientLoop.halt(exception);
      return;
    }
    Rpc.connectWorkers(workers.stream().map(worker -> worker.getParts().rpc()).toList());
    DocumentCoordinator documents =
        new DocumentCoordinator(
            workers.stream().map(Worker::getReplication).toList(), config.routing());
    attachments = new AttachmentService(documents, documents, new AttachmentService.Sizes(16, 128));
    queries =
        new QueryService(
            workers.stream().map(Worker::getQueryWorker).toList(), documents, metadata);
    pipeline =
        EditPipeline.createForNode(workers.getFirst().getLoop(), documents, queries, attachments);
    startListener.run();
  }

  private void handleCrash() {
    disk.crashProcess();
    metadata.removeListeners();
    workers.clear();
    queries = null;
    admin = null;
    List<CompletableFuture<?>> calls = List.copyOf(pendingCalls);
    pendingCalls.clear();
    calls.forEach(call -> call.completeExceptionally(createCrashError()));
    crashListener.run();
  }

  /** An injected I/O error or a wrong directory may stop a node. Any other cause is a defect. */
  private void handleHalt(Throwable failure) {
    cluster.trace("halt", this, failure);
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof SimulatedFileSystem.InjectedIoException
          || ((cause instanceof ConfigException || cause instanceof MissingKeyException)
              && hasUnmountedDirectory())) {
        return;
      }
    }
    cluster.scheduler.fail(new AssertionError("halt: " + failure, failure));
  }

  private DatabaseException createCrashError() {
    return DatabaseException.createUnavailable(this + " crashed");
  }
}
