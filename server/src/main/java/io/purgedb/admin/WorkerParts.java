package io.purgedb.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DatabaseTable;
import io.purgedb.cluster.MetadataService;
import io.purgedb.index.IndexManager;
import io.purgedb.model.ShardId;
import io.purgedb.replication.Replication;
import io.purgedb.replication.copy.CopyStatus;
import io.purgedb.runtime.EventLoop;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The parts of one worker that operators inspect. Use them on {@code loop}. */
public record WorkerParts(
    EventLoop loop,
    Rpc rpc,
    Store store,
    Replication replication,
    IndexManager indexes,
    MetadataService metadata) {

  /** Calls the same worker of {@code nodeId}. Thread-safe. */
  public <Q, R> CompletableFuture<R> call(
      int nodeId, Method<Q, R> method, Q request, long timeoutNanos) {
    return completedFuture(request)
        .thenComposeAsync(_ -> rpc.call(nodeId, method, request, timeoutNanos), loop);
  }

  /** Returns the copies of the databases that exist in the cached metadata. */
  List<LocalCopy> listCopies() {
    return listCopies(replication.getCopyStatuses());
  }

  List<LocalCopy> listCopies(List<CopyStatus> statuses) {
    if (statuses.isEmpty()) {
      return List.of();
    }
    DatabaseTable databases = metadata.getCurrent().databases();
    List<LocalCopy> copies = new ArrayList<>();
    for (CopyStatus status : statuses) {
      DatabaseInfo database = databases.findById(status.shard().databaseId());
      ShardStore copy = store.findShard(status.shard());
      if (database != null && copy != null) {
        copies.add(new LocalCopy(database, copy, status));
      }
    }
    return copies;
  }

  @Nullable LocalCopy findCopy(ShardId shard) {
    ShardStore copy = store.findShard(shard);
    CopyStatus status = replication.findCopyStatus(shard);
    DatabaseInfo database = metadata.getCurrent().databases().findById(shard.databaseId());
    if (database != null && copy != null && status != null) {
      return new LocalCopy(database, copy, status);
    }
    return null;
  }
}
