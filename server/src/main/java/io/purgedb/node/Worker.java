package io.purgedb.node;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.IndexDefinition;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.admin.AdminWorker;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.coordinator.query.QueryWorker;
import io.purgedb.index.IndexConfig;
import io.purgedb.index.IndexManager;
import io.purgedb.replication.Replication;
import io.purgedb.replication.ReplicationConfig;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.FileSystem;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.storage.StoreConfig;
import io.purgedb.storage.segment.SegmentStore;
import io.purgedb.transport.Network;
import io.purgedb.transport.Rpc;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Wires the store, replication and indexes of the shards that one event loop owns. It reaches the
 * outside only through the given interfaces, so the simulator runs it unchanged.
 */
public final class Worker {
  /** The settings of a worker's parts. */
  public record Config(StoreConfig store, ReplicationConfig replication, IndexConfig index) {
    public static final Config DEFAULT =
        new Config(StoreConfig.DEFAULT, ReplicationConfig.DEFAULT, IndexConfig.DEFAULT);
  }

  private final EventLoop loop;
  private final Rpc rpc;
  private final Store store;
  private final Replication replication;
  private final IndexManager indexManager;
  private final QueryWorker queryWorker;
  private final AdminWorker adminWorker;

  /** Opens the worker's files in {@code directory} and starts it. Blocks; call it on the loop. */
  public Worker(
      EventLoop loop,
      FileSystem fileSystem,
      Network network,
      MetadataService metadataService,
      Path directory,
      int workerIndex,
      int workerCount,
      Config config)
      throws IOException {
    this.loop = loop;
    store = SegmentStore.open(loop, fileSystem, directory.resolve("store"), config.store());
    rpc = new Rpc(loop, network);
    indexManager = new IndexManager(loop, fileSystem, directory.resolve("indexes"), config.index());
    replication =
        new Replication(
            loop, rpc, store, metadataService, workerIndex, workerCount, config.replication());
    queryWorker =
        new QueryWorker(
            loop, rpc, store, replication.getBarrier(), replication, indexManager, metadataService);
    adminWorker =
        new AdminWorker(
            new WorkerParts(loop, rpc, store, replication, indexManager, metadataService));
    replication.start(this::updateIndexes);
  }

  public EventLoop getLoop() {
    return loop;
  }

  public Rpc getRpc() {
    return rpc;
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

  public AdminWorker getAdminWorker() {
    return adminWorker;
  }

  public QueryWorker getQueryWorker() {
    return queryWorker;
  }

  /** Returns why this worker cannot serve all of its shards, if it cannot. */
  public Optional<String> findUnavailabilityReason() {
    return replication.findUnavailabilityReason();
  }

  public CompletableFuture<Void> close() {
    return indexManager.close().thenCompose(_ -> store.close());
  }

  private void updateIndexes(ClusterMetadata metadata) {
    Map<Long, List<IndexDefinition>> indexesByDatabase = new HashMap<>();
    for (DatabaseInfo database : metadata.databases().values()) {
      indexesByDatabase.put(database.id(), database.indexes());
    }
    Map<ShardStore, List<IndexDefinition>> copies = new LinkedHashMap<>();
    for (ShardStore copy : store.getShards()) {
      List<IndexDefinition> indexes = indexesByDatabase.get(copy.getShard().databaseId());
      if (indexes != null) {
        copies.put(copy, indexes);
      }
    }
    indexManager.setCopies(copies);
  }
}
