package io.purgedb.shard;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.replication.Replication;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.storage.ShardStore;
import io.purgedb.storage.Store;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Both sides of the call that waits for the next change of a copy, for one worker. The response is
 * only a hint to read again, so it needs no barrier.
 */
public final class ChangeNotifier {
  /** The latest {@code sequence} of a copy that the caller knows. */
  record Head(ShardId shard, long sequence) {
    static Head read(ByteBuf buffer) {
      return new Head(
          new ShardId(Encoding.readVarLong(buffer), Encoding.readVarInt(buffer)),
          buffer.readLong());
    }

    static void write(ByteBuf buffer, Head head) {
      Encoding.writeVarLong(buffer, head.shard.databaseId());
      Encoding.writeVarLong(buffer, head.shard.index());
      buffer.writeLong(head.sequence);
    }
  }

  /** A copy that is cut off from its peers gets no changes, which only the next read reveals. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The response is whether a copy has changed. */
  private static final Method<List<Head>, Boolean> METHOD =
      new Method<>(
              MethodId.AWAIT_CHANGES,
              Codec.createForList(Head::write, Head::read),
              new Codec<Boolean>(ByteBuf::writeBoolean, ByteBuf::readBoolean))
          .withRouting(ChangeNotifier::routeToOwners);

  private final EventLoop loop;
  private final Rpc rpc;
  private final Store store;
  private final Map<ShardId, List<CompletableFuture<Boolean>>> waitsByShard = new HashMap<>();

  public ChangeNotifier(EventLoop loop, Rpc rpc, Store store, Replication replication) {
    this.loop = loop;
    this.rpc = rpc;
    this.store = store;
    rpc.register(METHOD, this::awaitLocalChange);
    replication.setChangeListener(this::completeWaits);
  }

  /**
   * Completes when the issuer of one of {@code heads}, which are positions by shard index, has a
   * later change, is unreachable, or has had no change for {@link #MAX_WAIT_NANOS}. It never fails.
   */
  public CompletableFuture<?> awaitChange(
      DatabaseInfo database, BitSet shards, IntFunction<ShardPosition> heads) {
    Map<Integer, List<Head>> headsByNode = new TreeMap<>();
    shards.stream()
        .forEach(
            shard -> {
              ShardPosition head = heads.apply(shard);
              headsByNode
                  .computeIfAbsent(
                      database.placement().get(shard).get(head.issuer()), _ -> new ArrayList<>())
                  .add(new Head(new ShardId(database.id(), shard), head.getIssuerSequence()));
            });
    CompletableFuture<Void> change = new CompletableFuture<>();
    headsByNode.forEach(
        (nodeId, nodeHeads) ->
            rpc.call(nodeId, METHOD, nodeHeads, 3 * MAX_WAIT_NANOS / 2)
                .whenComplete((_, _) -> change.complete(null)));
    return change;
  }

  private static CompletableFuture<Boolean> routeToOwners(
      List<Head> heads, WorkerRouting.Workers<List<Head>, Boolean> workers) {
    return CompletableFuture.anyOf(
            heads.stream()
                .collect(
                    Collectors.groupingBy(head -> head.shard.getWorkerIndex(workers.workerCount())))
                .entrySet()
                .stream()
                .map(group -> workers.invoker().callWorker(group.getKey(), group.getValue()))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(Boolean.class::cast);
  }

  private CompletableFuture<Boolean> awaitLocalChange(List<Head> heads) {
    for (Head head : heads) {
      ShardStore copy = store.findShard(head.shard);
      if (copy == null || copy.getUpdateSequence() != head.sequence) {
        return CompletableFuture.completedFuture(true);
      }
    }
    CompletableFuture<Boolean> wait = new CompletableFuture<>();
    heads.forEach(
        head -> waitsByShard.computeIfAbsent(head.shard, _ -> new ArrayList<>()).add(wait));
    loop.schedule(MAX_WAIT_NANOS, () -> wait.complete(false));
    // The listener runs in the middle of a write, so the response is a task of its own.
    WorkClass workClass = loop.getWorkClass();
    return wait.whenCompleteAsync(
        (_, _) -> removeCompletedWaits(heads), task -> loop.execute(workClass, task));
  }

  private void removeCompletedWaits(List<Head> heads) {
    for (Head head : heads) {
      waitsByShard.computeIfPresent(
          head.shard,
          (_, waits) ->
              waits.removeIf(CompletableFuture::isDone) && waits.isEmpty() ? null : waits);
    }
  }

  private void completeWaits(ShardId shard) {
    List<CompletableFuture<Boolean>> waits =
        waitsByShard.isEmpty() ? null : waitsByShard.remove(shard);
    if (waits != null) {
      waits.forEach(wait -> wait.complete(true));
    }
  }
}
