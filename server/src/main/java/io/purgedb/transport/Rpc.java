package io.purgedb.transport;

import static io.purgedb.transport.MessageSender.BACKLOG_NOTICE;
import static io.purgedb.transport.MessageSender.CANCELLATION;
import static io.purgedb.transport.MessageSender.PING;
import static io.purgedb.transport.MessageSender.PONG;
import static io.purgedb.transport.MessageSender.REQUEST;
import static io.purgedb.transport.MessageSender.TRANSFER_ECHO;
import static io.purgedb.transport.MessageSender.TRANSFER_PROBE;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.QueryTicket;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Remote calls over a {@link Network}, with timeouts and a {@link FailureDetector}. A request runs
 * at most once. A call fails with a {@link DatabaseException}: the handler's, or one with status
 * 503 if the outcome is unknown.
 *
 * <p>The handler and the completion of a call run in the work class of its caller. {@link
 * MessageSender} has the format of the messages, {@link RpcClient} makes the calls, and {@link
 * RpcServer} serves them.
 */
public final class Rpc implements Network.Listener {
  /** Serves one method. {@code sendInterim} sends a response ahead of the final one. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(int sourceNodeId, Q request, Consumer<R> sendInterim);
  }

  private static final String SHED_ERROR = "node_overloaded";
  private static final int WORKER_INDEX_SHIFT = 56;

  final EventLoop loop;
  final RpcServer server;
  private final int workerIndex;
  private final WorkerRelay relay;
  private final Network network;
  private final int localNodeId;
  private final MessageSender sender;
  private final PeerTable peers;
  private final BacklogNotices backlogs;
  private final RpcClient client;

  public Rpc(EventLoop loop, Network network) {
    this(loop, network, 0, 1);
  }

  public Rpc(EventLoop loop, Network network, int workerIndex, int workerCount) {
    this.workerIndex = workerIndex;
    this.relay = new WorkerRelay(loop);
    this.loop = loop;
    this.network = network;
    this.sender = new MessageSender(network, workerCount);
    this.localNodeId = network.getLocalNodeId();
    this.peers = new PeerTable(localNodeId);
    this.backlogs = new BacklogNotices(loop, sender, peers, localNodeId, workerCount);
    this.server = new RpcServer(loop, sender, peers, backlogs, relay, localNodeId, workerCount);
    // A random start keeps a response to an earlier process from matching a call of this one.
    long firstCallId =
        ((long) workerIndex << WORKER_INDEX_SHIFT)
            | (loop.getRandom().nextLong() >>> (Byte.SIZE + 1));
    this.client = new RpcClient(loop, network, sender, peers, firstCallId);
    network.setListener(this);
  }

  /** Lets the {@code workers} of one node, in their order, serve nodes of another worker count. */
  public static void connectWorkers(List<Rpc> workers) {
    workers.forEach(worker -> worker.relay.workers = workers);
  }

  /** Returns the error for a call that an overloaded node refuses before it has any effect. */
  public static DatabaseException createShedError(String reason) {
    return new DatabaseException(503, SHED_ERROR, reason);
  }

  /** Returns whether {@code error} proves that the call had no effect on an overloaded node. */
  public static boolean isShed(DatabaseException error) {
    return error.getError().equals(SHED_ERROR);
  }

  /**
   * Fails {@code response}, the future of a call of a cancellable method, unless it is complete.
   * The future of its handler then fails too, or the handler does not start.
   */
  public static void cancelCall(CompletableFuture<?> response) {
    if (!response.isDone()) {
      response.completeExceptionally(QueryTicket.createCancellationError());
    }
  }

  /** Sets when this worker sends the notices for {@link #getBackloggedNodes}. */
  public void enableBacklogNotices(BooleanSupplier condition) {
    backlogs.sendsBacklogNotices = condition;
  }

  /** Returns whether {@link #getBackloggedNodes} has any node. */
  public boolean hasBackloggedNode(Method<?, ?> method) {
    return backlogs.hasBackloggedNode(method);
  }

  /** Returns the nodes, the local one included, on which the calls of {@code method} queue. */
  public BitSet getBackloggedNodes(Method<?, ?> method) {
    return backlogs.getBackloggedNodes(method);
  }

  /** Measures the new queries that this worker serves, while it sends backlog notices. */
  public QueryQueueMeter getQueryQueueMeter() {
    return backlogs.queryQueue;
  }

  public LeaseFence getLeaseFence() {
    return sender.leaseFence;
  }

  /** Shares the fence of the node. Call it before the first message. */
  public void setLeaseFence(LeaseFence leaseFence) {
    sender.leaseFence = leaseFence;
  }

  public MessageCounters getCounters() {
    return sender.counters;
  }

  /** See {@link Network#countSocketWrites}. */
  public long countSocketWrites() {
    return network.countSocketWrites();
  }

  public int getLocalNodeId() {
    return localNodeId;
  }

  public <Q, R> void register(Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    register(method, (_, request, _) -> handler.apply(request));
  }

  public <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {
    server.register(method, handler);
  }

  public <Q, R> CompletableFuture<R> call(
      int nodeId, Method<Q, R> method, Q request, long timeoutNanos) {
    return call(nodeId, method, request, timeoutNanos, _ -> {});
  }

  /**
   * Calls {@code method} on {@code nodeId}. A call to the local node runs the handler at once and
   * has no timeout. Interim responses may be lost or repeated.
   */
  public <Q, R> CompletableFuture<R> call(
      int nodeId, Method<Q, R> method, Q request, long timeoutNanos, Consumer<R> onInterim) {
    return nodeId == localNodeId
        ? server.callLocalHandler(method, request, client.getNextCallId(), onInterim)
        : client.call(nodeId, method, request, timeoutNanos, onInterim);
  }

  /** As {@link #call}, without a future. {@code callback} may run before this method returns. */
  public <Q, R> void startCall(
      int nodeId, Method<Q, R> method, Q request, long timeoutNanos, Callback<R> callback) {
    if (nodeId == localNodeId) {
      Futures.attachCallback(loop, call(nodeId, method, request, timeoutNanos), callback);
    } else {
      client.callPeer(nodeId, method, request, timeoutNanos, callback, _ -> {});
    }
  }

  /**
   * Sends no request to {@code nodeIds} and drops their messages, so that they appear to be down.
   * If the set has the local node, that applies to all other nodes.
   */
  public void setFencedNodeIds(Set<Integer> nodeIds) {
    peers.setFencedNodeIds(nodeIds);
  }

  /** Returns false while {@code nodeId} is disconnected or silent. Only a hint for routing. */
  public boolean isResponsive(int nodeId) {
    return nodeId == localNodeId || !peers.getPeer(nodeId).isUnresponsive;
  }

  /** Returns false while {@code nodeId} is disconnected, or silent for too long to be only busy. */
  public boolean isReachable(int nodeId) {
    return nodeId == localNodeId || !peers.getPeer(nodeId).isUnreachable;
  }

  /**
   * Returns whether {@code nodeId} has been unreachable for so long that waiting for it is futile.
   */
  public boolean isDown(int nodeId) {
    return nodeId != localNodeId && peers.getPeer(nodeId).isDown;
  }

  /**
   * Returns whether {@code nodeId} was down so recently that other nodes should be preferred. If
   * most peers were, the outage was that of this node or its zone.
   */
  public boolean hasJustReturned(int nodeId, long nowNanos) {
    return nodeId != localNodeId
        && FailureDetector.wasRecentlyDown(peers.getPeer(nodeId), nowNanos)
        && 2
                * peers.getAll().stream()
                    .filter(peer -> FailureDetector.wasRecentlyDown(peer, nowNanos))
                    .count()
            <= peers.getAll().size();
  }

  /**
   * Returns whether a node that was down has just answered. After a partition each connection
   * returns by itself, within the period of its attempts, so the others may be about to follow.
   */
  public boolean hasReturningPeer() {
    long nowNanos = loop.getNanos();
    return peers.getAll().stream()
        .anyMatch(peer -> !peer.isDown && FailureDetector.wasRecentlyDown(peer, nowNanos));
  }

  @Override
  public void onMessage(int sourceNodeId, ByteBuf message) {
    PeerState peer = peers.getPeer(sourceNodeId);
    if (peer.isFenced) {
      return;
    }
    FailureDetector.recordMessage(peer);
    boolean isLarge = message.readableBytes() >= Network.LARGE_MESSAGE_BYTES;
    int kind = message.markReaderIndex().readByte();
    long callId = message.readLong();
    if ((kind & MessageSender.FENCE_FLAG) != 0) {
      kind &= ~MessageSender.FENCE_FLAG;
      sender.leaseFence.raiseTo(Encoding.readVarLong(message));
    }
    boolean isFromCaller =
        kind == REQUEST || kind == PING || kind == TRANSFER_PROBE || kind == CANCELLATION;
    if (!isFromCaller && getCallerIndex(callId) != workerIndex) {
      relay.relayResponse(getCallerIndex(callId), sourceNodeId, message.resetReaderIndex());
      return;
    }
    switch (kind) {
      case REQUEST -> server.receiveRequest(peer, callId, isLarge, message);
      case PING -> sender.sendEmptyMessage(sourceNodeId, PONG, callId);
      case PONG -> {}
      case CANCELLATION -> peer.cancelActionsByCallId.getOrDefault(callId, () -> {}).run();
      case BACKLOG_NOTICE ->
          backlogs.recordBacklogNotice(peer, MessageSender.METHOD_ID_CODEC.reader().apply(message));
      case TRANSFER_PROBE ->
          sender.sendProbeMessage(sourceNodeId, TRANSFER_ECHO, callId, message.readBoolean());
      default -> client.receiveResponse(kind, callId, message);
    }
  }

  @Override
  public void onDisconnect(int nodeId) {
    PeerState peer = peers.getPeer(nodeId);
    FailureDetector.recordDisconnect(peer, loop.getNanos());
    client.failCallsTo(nodeId);
    List.copyOf(peer.cancelActionsByCallId.values()).forEach(Runnable::run);
  }

  static int getCallerIndex(long callId) {
    return (int) (callId >>> WORKER_INDEX_SHIFT);
  }
}
