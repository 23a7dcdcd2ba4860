package io.purgedb.replication.quorum;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.Revision;
import io.purgedb.model.ShardId;
import io.purgedb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Runs a worker's purges of one document in sequence, and combines those that wait into one.
 * Concurrent ones would invalidate each other's proposals, and each would be evaluated again after
 * every other.
 */
public final class PurgeQueue {
  private record QueueKey(ShardId shard, DocumentKey key) {}

  private record Waiter(
      EditProtocol.Request request,
      List<Revision> revisions,
      CompletableFuture<EditProtocol.Response> response) {}

  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_BATCH_REVISION_COUNT = 1000;

  private final EventLoop loop;
  private final Function<EditProtocol.Request, CompletableFuture<EditProtocol.Response>> admission;
  private final Map<QueueKey, Queue<Waiter>> waitersByKey = new HashMap<>();

  public PurgeQueue(
      EventLoop loop,
      Function<EditProtocol.Request, CompletableFuture<EditProtocol.Response>> admission) {
    this.loop = loop;
    this.admission = admission;
  }

  /**
   * Starts {@code request}, whose edit is {@code purge}, once the earlier purges of its document
   * have succeeded, or one failed.
   */
  public CompletableFuture<EditProtocol.Response> submitPurge(
      EditProtocol.Request request, Edit.Purge purge) {
    QueueKey key = new QueueKey(request.shard(), request.key());
    boolean isFirst = !waitersByKey.containsKey(key);
    Queue<Waiter> waiters = waitersByKey.computeIfAbsent(key, _ -> new ArrayDeque<>(0));
    Waiter waiter = new Waiter(request, purge.revisions(), new CompletableFuture<>());
    if (isFirst) {
      runBatch(key, waiters, List.of(waiter));
    } else {
      waiters.add(waiter);
      loop.schedule(
          QUEUE_TIMEOUT_NANOS,
          () -> {
            if (waiters.remove(waiter)) {
              admitSeparately(waiter);
            }
          });
    }
    return waiter.response();
  }

  private void runBatch(QueueKey key, Queue<Waiter> waiters, List<Waiter> batch) {
    admitBatch(batch).whenComplete((_, failure) -> releaseWaiters(key, waiters, failure != null));
  }

  /** A failure releases all {@code waiters}, so that their timeouts do not accumulate. */
  private void releaseWaiters(QueueKey key, Queue<Waiter> waiters, boolean hasFailed) {
    if (hasFailed || waiters.isEmpty()) {
      waitersByKey.remove(key);
      waiters.forEach(this::admitSeparately);
      waiters.clear();
    } else {
      List<Waiter> batch = removeBatch(waiters);
      loop.execute(() -> runBatch(key, waiters, batch));
    }
  }

  /** An earlier attempt changes the status of a refusal, so its request is not combined. */
  private static List<Waiter> removeBatch(Queue<Waiter> waiters) {
    Waiter first = waiters.remove();
    List<Waiter> batch = new ArrayList<>(List.of(first));
    int revisionCount = first.revisions().size();
    while (!first.request().mayBeStored() && !waiters.isEmpty()) {
      revisionCount += waiters.element().revisions().size();
      if (revisionCount > MAX_BATCH_REVISION_COUNT || waiters.element().request().mayBeStored()) {
        break;
      }
      batch.add(waiters.remove());
    }
    return batch;
  }

  private void admitSeparately(Waiter waiter) {
    loop.execute(() -> admitBatch(List.of(waiter)));
  }

  private CompletableFuture<?> admitBatch(List<Waiter> batch) {
    return CompletableFuture.completedFuture(
            batch.size() == 1 ? batch.getFirst().request() : combineRequests(batch))
        .thenCompose(admission)
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                handleFailure(batch, failure);
              } else if (batch.size() > 1 && response instanceof EditProtocol.Saved saved) {
                distributeResult(batch, saved.result());
              } else {
                batch.forEach(waiter -> waiter.response().complete(response));
              }
            });
  }

  /** A 4xx status means that nothing was stored, and may apply to only one of the requests. */
  private void handleFailure(List<Waiter> batch, Throwable failure) {
    if (batch.size() > 1
        && DatabaseException.unwrap(failure) instanceof DatabaseException error
        && error.getStatus() < 500) {
      batch.forEach(this::admitSeparately);
    } else {
      batch.forEach(waiter -> waiter.response().completeExceptionally(failure));
    }
  }

  private static EditProtocol.Request combineRequests(List<Waiter> batch) {
    EditProtocol.Request first = batch.getFirst().request();
    List<Revision> revisions =
        batch.stream().flatMap(waiter -> waiter.revisions().stream()).distinct().toList();
    return new EditProtocol.Request(
        first.shard(),
        first.key(),
        new Edit.Purge(first.edit().id(), revisions),
        first.requestId(),
        first.assumption(),
        first.mayBeStored(),
        batch.stream().mapToLong(waiter -> waiter.request().holdVersion()).max().orElseThrow(),
        batch.stream().mapToLong(waiter -> waiter.request().fenceVersion()).min().orElseThrow());
  }

  /** Reports each removed leaf to the first request that names it, or else to the first request. */
  private static void distributeResult(List<Waiter> batch, EditResult result) {
    Map<Revision, Integer> indexByRevision = new HashMap<>();
    List<List<Revision>> purgedByIndex = new ArrayList<>();
    for (Waiter waiter : batch) {
      for (Revision revision : waiter.revisions()) {
        indexByRevision.putIfAbsent(revision, purgedByIndex.size());
      }
      purgedByIndex.add(new ArrayList<>());
    }
    for (Revision leaf : result.revisions()) {
      purgedByIndex.get(indexByRevision.getOrDefault(leaf, 0)).add(leaf);
    }
    for (int index = 0; index < batch.size(); index++) {
      EditResult ownResult = new EditResult(purgedByIndex.get(index), result.remaining());
      batch.get(index).response().complete(new EditProtocol.Saved(ownResult));
    }
  }
}
