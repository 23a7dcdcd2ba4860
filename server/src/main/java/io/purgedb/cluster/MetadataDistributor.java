package io.purgedb.cluster;

import io.netty.buffer.ByteBuf;
import io.purgedb.cluster.raft.Codecs;
import io.purgedb.runtime.EventLoop;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Copies committed states between the caches of all nodes, outside Raft. The node that submitted a
 * command pushes the result, and every node polls the voters in turn for what it missed.
 */
final class MetadataDistributor {
  private static final Method<ClusterMetadata, Boolean> PUSH =
      new Method<>(66, MetadataCodec.STATE, Codecs.EMPTY);
  private static final Method<Long, Optional<ClusterMetadata>> POLL =
      new Method<>(
          67,
          new Codec<>(ByteBuf::writeLong, ByteBuf::readLong),
          Codecs.createOptional(MetadataCodec.STATE));
  private static final long POLL_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final long CALL_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /** Long enough to reconnect to a node that has just restarted. */
  private static final long UNRESPONSIVE_TIMEOUT_NANOS = Duration.ofMillis(750).toNanos();

  private final EventLoop loop;
  private final Rpc rpc;
  private final MetadataCache cache;
  private final SingleFlight<Void> broadcasts = new SingleFlight<>(this::pushToAllNodes);
  private long pollCount;
  private boolean hasPollSucceeded;
  private boolean hasLastPollFailed;

  MetadataDistributor(EventLoop loop, Rpc rpc, MetadataCache cache) {
    this.loop = loop;
    this.rpc = rpc;
    this.cache = cache;
    rpc.register(PUSH, state -> cache.advanceTo(state).thenApply(_ -> true));
    rpc.register(
        POLL,
        knownVersion ->
            CompletableFuture.completedFuture(
                Optional.of(cache.getCurrent()).filter(state -> state.version() > knownVersion)));
  }

  /** Completes once every node has this node's current state, or has timed out. Never fails. */
  CompletableFuture<Void> broadcastState() {
    return broadcasts.requestRun();
  }

  /** Completes once every node that answers has the newest state of all of them. Never fails. */
  CompletableFuture<Void> synchronizeAllNodes() {
    ClusterMetadata current = cache.getCurrent();
    return CompletableFuture.allOf(
            current.nodes().keySet().stream()
                .map(
                    nodeId ->
                        rpc.call(nodeId, POLL, current.version(), POLL_PERIOD_NANOS)
                            .thenCompose(state -> cache.advanceTo(state.orElse(current))))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .thenCompose(_ -> broadcastState());
  }

  /** Polls the next voter, and schedules the next poll. */
  void pollVoter() {
    ClusterMetadata current = cache.getCurrent();
    int localNodeId = rpc.getLocalNodeId();
    List<Integer> voterIds =
        current.nodes().values().stream()
            // After a failure any node may help, because the cached voters may have been removed.
            .filter(node -> node.id() != localNodeId && (node.isVoter() || hasLastPollFailed))
            .map(NodeInfo::id)
            .toList();
    if (voterIds.isEmpty()) {
      return;
    }
    int voterId = voterIds.get(Math.floorMod(localNodeId + pollCount++, voterIds.size()));
    rpc.call(voterId, POLL, current.version(), CALL_TIMEOUT_NANOS)
        .whenComplete(
            (state, failure) -> {
              hasLastPollFailed = failure != null;
              if (failure == null) {
                hasPollSucceeded = true;
                state.ifPresent(cache::advanceTo);
              }
            });
    boolean isStarting = current.version() == 0 || !hasPollSucceeded;
    loop.schedule(isStarting ? RETRY_DELAY_NANOS : POLL_PERIOD_NANOS, this::pollVoter);
  }

  /** Sends {@code state} to one node, once. */
  CompletableFuture<Boolean> pushState(int nodeId, ClusterMetadata state) {
    return rpc.call(nodeId, PUSH, state, POLL_PERIOD_NANOS);
  }

  private CompletableFuture<Void> pushToAllNodes() {
    ClusterMetadata state = cache.getCurrent();
    return CompletableFuture.allOf(
        state.nodes().keySet().stream()
            .map(nodeId -> pushWithTimeout(nodeId, state))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> pushWithTimeout(int nodeId, ClusterMetadata state) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    pushUntilDone(nodeId, state, completion);
    loop.schedule(
        UNRESPONSIVE_TIMEOUT_NANOS,
        () -> {
          if (!rpc.isResponsive(nodeId)) {
            completion.complete(null);
          }
        });
    loop.schedule(CALL_TIMEOUT_NANOS, () -> completion.complete(null));
    return completion;
  }

  private void pushUntilDone(
      int nodeId, ClusterMetadata state, CompletableFuture<Void> completion) {
    if (completion.isDone()) {
      return;
    }
    pushState(nodeId, state)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                completion.complete(null);
              } else {
                loop.schedule(RETRY_DELAY_NANOS, () -> pushUntilDone(nodeId, state, completion));
              }
            });
  }
}
