package io.purgedb.coordinator.document;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.ShardId;
import io.purgedb.replication.Replication;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.ConcurrencyLimit;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request on its way to the worker that owns its shard, and through that worker's limits. */
abstract class ShardRequest<T> implements Runnable, Callback<T> {
  final CompletableFuture<T> result = new CompletableFuture<>();
  final Replication worker;

  private final ShardId shard;
  private final @Nullable ReplicaSetLimits limits;
  private @Nullable ConcurrencyLimit limit;
  private long startNanos;

  /** {@code limits} is null for a request that is never shed. */
  ShardRequest(Replication worker, ShardId shard, @Nullable ReplicaSetLimits limits) {
    this.worker = worker;
    this.shard = shard;
    this.limits = limits;
  }

  /** Runs on the worker's loop, and passes the outcome to this callback unless it throws. */
  abstract void startOperation(ReplicaSet replicaSet);

  void handleFailure(DatabaseException error) {
    result.completeExceptionally(error);
  }

  /** Queues the request on its worker. Thread-safe. */
  final CompletableFuture<T> submitRequest() {
    getLoop().execute(this);
    return result;
  }

  final EventLoop getLoop() {
    return worker.getContext().loop();
  }

  /** A write that counts in a limit waits among the loop's new requests. */
  @Override
  public final void run() {
    EventLoop loop = getLoop();
    ReplicaSet replicaSet;
    try {
      replicaSet = worker.getReplicaSet(shard);
      if (limits != null) {
        startNanos = loop.getNanos();
        limit = limits.startRequest(replicaSet, startNanos);
      }
    } catch (DatabaseException error) {
      onFailure(error);
      return;
    }
    if (limit != null && loop.getWorkClass() == WorkClass.WRITE) {
      loop.executeRequest(WorkClass.WRITE, () -> startOrFail(replicaSet));
    } else {
      startOrFail(replicaSet);
    }
  }

  @Override
  public final void onSuccess(T value) {
    leaveLimit();
    result.complete(value);
  }

  @Override
  public final void onFailure(DatabaseException error) {
    leaveLimit();
    handleFailure(error);
  }

  private void startOrFail(ReplicaSet replicaSet) {
    try {
      startOperation(replicaSet);
    } catch (DatabaseException error) {
      onFailure(error);
    }
  }

  private void leaveLimit() {
    if (limit != null) {
      limit.finishRequest(startNanos);
      limit = null;
    }
  }
}
