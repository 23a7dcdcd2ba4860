package io.purgedb.node;

import com.sun.management.UnixOperatingSystemMXBean;
import io.purgedb.admin.AdminWorker;
import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.MetadataService;
import io.purgedb.cluster.StoreIdentity;
import io.purgedb.coordinator.fanout.QueryWorker;
import io.purgedb.coordinator.feed.ConsumerCheckpoints;
import io.purgedb.coordinator.feed.ConsumerMoveGuard;
import io.purgedb.coordinator.feed.FeedSource;
import io.purgedb.coordinator.job.JobRunner;
import io.purgedb.erasure.ErasureFields;
import io.purgedb.erasure.ErasureWorker;
import io.purgedb.erasure.FieldPreparation;
import io.purgedb.index.IndexManager;
import io.purgedb.index.analysis.FieldAnalyzer;
import io.purgedb.index.feed.IndexCheckpoint;
import io.purgedb.index.segment.DirectoryEraser;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.model.FeatureLevels;
import io.purgedb.replication.Replication;
import io.purgedb.replication.copy.CopyUpdate;
import io.purgedb.replication.copy.ReplicationConfig;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.WitnessDirectory;
import io.purgedb.rule.FieldSet;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.encryption.DirectoryEncryption;
import io.purgedb.runtime.io.FileSystem;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.PurgeCheckpoint;
import io.purgedb.storage.ReplacedDirectory;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.segment.SegmentStore;
import io.purgedb.transport.Network;
import io.purgedb.transport.Rpc;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Wires the store, replication and indexes of the shards that one event loop owns. It reaches the
 * outside only through the given interfaces, so the simulator runs it unchanged.
 */
public final class Worker {
  /** The settings of a worker's parts. */
  public record Config(StoreConfig store, ReplicationConfig replication, IndexConfig index) {
    public static final Config DEFAULT =
        new Config(StoreConfig.DEFAULT, ReplicationConfig.DEFAULT, IndexConfig.DEFAULT);

    Config withHeapBytes(long workerHeapBytes) {
      return new Config(store, replication, index.withHeapBytes(workerHeapBytes));
    }

    /** Returns these limits for one of {@code workerCount} that share the process's open files. */
    Config withDescriptorShare(int workerCount) {
      long descriptorCount =
          ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount();
      return new Config(
          store.withDescriptorCount(descriptorCount / workerCount),
          replication,
          index.withDescriptorCount(descriptorCount / workerCount));
    }
  }

  /** What the consumer checkpoints of a copy depend on. */
  private record ConsumerInput(
      long integrityId, boolean isServing, Map<String, String> databaseProperties) {}

  /** Why a node that has yet to be added, has been removed or was declared lost is unavailable. */
  public static final String NOT_A_MEMBER = "The node is not a member of the cluster.";

  /**
   * Three small nodes scan a database of this size in half a second. See journal/field-index.md.
   */
  private static final long MAX_SCAN_BYTES = 256 << 20;

  /** A scan spends as much time on a key as on this many bytes of content. */
  private static final long SCAN_BYTES_PER_KEY = 2048;

  private static final String FIELD_INDEX_CONSUMER =
      PurgeCheckpoint.INDEX_PREFIX + IndexCheckpoint.formatIndexId(IndexManager.FIELD_INDEX);

  private final EventLoop loop;
  private final FileSystem fileSystem;
  private final Path indexDirectory;
  private final MetadataService metadataService;
  private final Rpc rpc;
  private final Store store;
  private final Replication replication;
  private final IndexManager indexManager;
  private final QueryWorker queryWorker;
  private final AdminWorker adminWorker;
  private final WorkerParts parts;
  private final JobRunner jobRunner;
  private final ErasureWorker erasureWorker;
  private final FieldPreparation fieldPreparation;
  private final StoreRegistration registration;
  private final Map<ShardStore, ConsumerInput> consumerInputs = new HashMap<>();
  private @Nullable ClusterMetadata appliedMetadata;

  /** Opens the worker's files in {@code directory} and starts it. Blocks; call it on the loop. */
  public Worker(
      EventLoop loop,
      FileSystem fileSystem,
      DirectoryEncryption encryption,
      Network network,
      MetadataService metadataService,
      Path directory,
      @Nullable WitnessDirectory witnessDirectory,
      int workerIndex,
      int workerCount,
      Config config)
      throws IOException {
    this.loop = loop;
    this.fileSystem = fileSystem;
    this.metadataService = metadataService;
    indexDirectory = directory.resolve("indexes");
    long directoryId =
        DataDirectory.checkWorkerDirectory(
            fileSystem, directory, network.getLocalNodeId(), workerIndex);
    encryption.setPermit(() -> metadataService.getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7));
    store =
        SegmentStore.open(
            loop,
            fileSystem,
            encryption,
            directory.resolve("store"),
            config.store(),
            this::hasIntactPeers);
    encryption.storeKey();
    ReplacedDirectory.checkDirectoryId(store, fileSystem.openMarker(directory), directoryId);
    rpc = new Rpc(loop, network, workerIndex, workerCount);
    rpc.setLeaseFence(metadataService.getLeaseFence());
    indexManager =
        new IndexManager(
            loop, encryption.wrapFileSystem(fileSystem), indexDirectory, config.index());
    replication =
        new Replication(
            loop, rpc, store, metadataService, workerIndex, workerCount, config.replication());
    indexManager.enableSegmentTransfer(replication.createSegmentPeers());
    queryWorker = new QueryWorker(loop, rpc, store, replication, indexManager, metadataService);
    parts = new WorkerParts(loop, rpc, store, replication, indexManager, metadataService);
    adminWorker = new AdminWorker(parts);
    jobRunner = new JobRunner(parts);
    erasureWorker = new ErasureWorker(parts, jobRunner);
    fieldPreparation = new FieldPreparation(parts);
    replication.getExpiry().setBuildProgress(indexManager::countPendingBuildChanges);
    new FeedSource(parts).registerMethods();
    replication.getMoveDriver().setConsumerGuard(new ConsumerMoveGuard(parts));
    registration =
        new StoreRegistration(
            loop,
            store,
            metadataService,
            new StoreIdentity(
                rpc.getLocalNodeId(), workerIndex, ReplacedDirectory.computeInstanceId(store)));
    replication.start(witnessDirectory, this::updateCopies);
    loop.runAs(
        WorkClass.MAINTENANCE,
        () -> loop.scheduleRepeatedly(config.index().pollIntervalNanos(), this::addFieldIndexes));
  }

  private boolean hasIntactPeers() {
    return replication != null && replication.hasIntactPeers();
  }

  public EventLoop getLoop() {
    return loop;
  }

  public Store getStore() {
    return store;
  }

  public Replication getReplication() {
    return replication;
  }

  public IndexManager getIndexManager() {
    return indexManager;
  }

  public WorkerParts getParts() {
    return parts;
  }

  public JobRunner getJobRunner() {
    return jobRunner;
  }

  public ErasureWorker getErasureWorker() {
    return erasureWorker;
  }

  public AdminWorker getAdminWorker() {
    return adminWorker;
  }

  public QueryWorker getQueryWorker() {
    return queryWorker;
  }

  /** Returns why this worker cannot serve all of its shards, if it cannot. */
  public Optional<String> findUnavailabilityReason() {
    return findUnavailabilityReason(false);
  }

  /** With {@code ignoresLostQuorums}, a shard whose majority is unreachable gives no reason. */
  public Optional<String> findUnavailabilityReason(boolean ignoresLostQuorums) {
    int nodeId = rpc.getLocalNodeId();
    return metadataService.getCurrent().nodes().containsKey(nodeId)
            && !metadataService.listFencedNodeIds().contains(nodeId)
        ? replication.findUnavailabilityReason(ignoresLostQuorums)
        : Optional.of(NOT_A_MEMBER);
  }

  /** Returns whether the metadata names this store, and no other one is known. */
  boolean hasOriginalDirectory() {
    return registration.isRegistered() && !ReplacedDirectory.isRecorded(store);
  }

  /** Returns whether the worker has no copy, and no file holds the data of a former one. */
  public CompletableFuture<Boolean> hasErasedAllCopies() {
    if (!store.getShards().isEmpty() || store.isCompacting()) {
      return CompletableFuture.completedFuture(false);
    }
    return loop.offload(
        () -> DirectoryEraser.listIndexDirectories(fileSystem, indexDirectory).isEmpty());
  }

  public CompletableFuture<Void> close() {
    return indexManager.close().thenCompose(_ -> store.close());
  }

  /**
   * Returns whether {@code copy} has the field index, or may build it because an order has named
   * fields or a scan would take too long. A build must not take the disk reserve from purges.
   */
  private boolean needsFieldIndex(DatabaseInfo database, ShardStore copy) {
    long scanBytes = copy.getStatistics().liveBytes() + SCAN_BYTES_PER_KEY * copy.getOrdinalCount();
    return copy.getPurgeLog().findCheckpoint(FIELD_INDEX_CONSUMER) != null
        || (store.hasSpaceForWrites()
            && (scanBytes * database.getShardCount() > MAX_SCAN_BYTES
                || !ErasureFields.listFields(database).pathHashes().isEmpty()));
  }

  /** Adds the field index to the busy copies that have grown, or that lacked the space. */
  private void addFieldIndexes() {
    ClusterMetadata metadata = appliedMetadata;
    if (metadata == null || !store.hasSpaceForWrites()) {
      return;
    }

    List<ShardCopy> grownCopies =
        replication.listBusyShards().stream()
            .map(replication::findCopy)
            .filter(Objects::nonNull)
            .filter(copy -> !indexManager.hasIndex(copy.store, IndexManager.FIELD_INDEX))
            .filter(
                copy ->
                    needsFieldIndex(metadata.getDatabase(copy.getShard().databaseId()), copy.store))
            .toList();
    if (!grownCopies.isEmpty()) {
      updateCopies(new CopyUpdate(metadata, grownCopies, List.of(), false));
    }
  }

  /** Updates the consumers and indexes of the copies in {@code update}. */
  private void updateCopies(CopyUpdate update) {
    for (ShardCopy dropped : update.droppedCopies()) {
      consumerInputs.remove(dropped.store);
      indexManager.removeIndexes(dropped.store);
    }

    ClusterMetadata metadata = update.metadata();
    appliedMetadata = metadata;
    Map<ShardStore, List<IndexDefinition>> copies = new LinkedHashMap<>();
    Set<ShardStore> firstCopies = new HashSet<>();
    Map<Long, FieldAnalyzer> fieldAnalyzers = new HashMap<>();
    for (ShardCopy updated : update.copies()) {
      ShardStore copy = Objects.requireNonNull(store.findShard(updated.getShard()));
      DatabaseInfo database = metadata.getDatabase(copy.getShard().databaseId());
      ConsumerInput input =
          new ConsumerInput(
              copy.getIntegrityId(), database.getState().isServing(), database.properties());
      FieldSet fields = ErasureFields.listFields(database);
      if (!fields.pathHashes().isEmpty()) {
        updated.rules.getFieldHistory().trackIfEmpty(fields);
        fieldPreparation.checkCopy(updated);
      }
      indexManager.setFieldAnalyzer(
          copy,
          needsFieldIndex(database, copy)
              ? fieldAnalyzers.computeIfAbsent(
                  database.id(), _ -> new FieldAnalyzer(database.hashKey()))
              : null);
      if (!input.equals(consumerInputs.put(copy, input))) {
        ConsumerCheckpoints.updateCopy(copy, database);
      }
      copies.put(
          copy,
          database.isPartitioned()
              ? Stream.concat(database.indexes().stream(), Stream.of(IndexDefinition.TOMBSTONES))
                  .toList()
              : database.indexes());
      if (database.hasFirstCopyOn(copy.getShard().index(), rpc.getLocalNodeId())) {
        firstCopies.add(copy);
      }
    }

    if (update.isComplete()) {
      consumerInputs.keySet().retainAll(copies.keySet());
      indexManager.setCopies(copies, firstCopies::contains);
    } else {
      indexManager.updateCopies(copies, firstCopies::contains);
    }
    registration.setAppliedState(metadata);
  }
}
