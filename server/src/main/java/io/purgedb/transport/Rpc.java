package io.purgedb.transport;

import static io.purgedb.transport.MessageSender.BACKLOG_NOTICE;
import static io.purgedb.transport.MessageSender.CANCELLATION;
import static io.purgedb.transport.MessageSender.FAILURE;
import static io.purgedb.transport.MessageSender.INTERIM_RESPONSE;
import static io.purgedb.transport.MessageSender.LARGE_REQUEST_RECEIVED;
import static io.purgedb.transport.MessageSender.LARGE_RESPONSE_SENT;
import static io.purgedb.transport.MessageSender.PING;
import static io.purgedb.transport.MessageSender.PONG;
import static io.purgedb.transport.MessageSender.REQUEST;
import static io.purgedb.transport.MessageSender.RESPONSE;
import static io.purgedb.transport.MessageSender.TRANSFER_ECHO;
import static io.purgedb.transport.MessageSender.TRANSFER_PROBE;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.runtime.scheduler.WorkClass;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remote calls over a {@link Network}, with timeouts and a {@link FailureDetector}. A request runs
 * at most once. A call fails with a {@link DatabaseException}: the handler's, or one with status
 * 503 if the outcome is unknown.
 *
 * <p>The handler and the completion of a call run in the work class of its caller. {@link
 * MessageSender} has the format of the messages.
 */
public final class Rpc implements Network.Listener {
  /** Serves one method. {@code sendInterim} sends a response ahead of the final one. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(int sourceNodeId, Q request, Consumer<R> sendInterim);
  }

  private record Registration<Q, R>(Method<Q, R> method, Handler<Q, R> handler) {}

  private static final String SHED_ERROR = "node_overloaded";
  private static final Logger LOGGER = LoggerFactory.getLogger(Rpc.class);
  private static final int WORKER_INDEX_SHIFT = 56;
  private static final long SWEEP_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  final EventLoop loop;
  private final int workerIndex;
  private final int workerCount;
  private final WorkerRelay relay;
  private final Network network;
  private final FailureDetector detector;
  private final int localNodeId;
  private final PeerState localState;
  private final MessageSender sender;
  private final @Nullable Registration<?, ?>[] registrations = new Registration<?, ?>[256];
  private final Long2ObjectMap<OutgoingCall<?>> pendingCalls = new Long2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<PeerState> peers = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<BacklogMonitor> monitorsByMethodId = new Int2ObjectOpenHashMap<>();

  /** By method id, when the last backlog notice of any node expires. */
  private final Int2LongMap backlogEndNanosByMethodId = new Int2LongOpenHashMap();

  private BooleanSupplier sendsCancellations = () -> false;
  private BooleanSupplier sendsBacklogNotices = () -> false;
  private Set<Integer> fencedNodeIds = Set.of();
  private long nextCallId;
  private boolean isSweepScheduled;

  public Rpc(EventLoop loop, Network network) {
    this(loop, network, 0, 1);
  }

  public Rpc(EventLoop loop, Network network, int workerIndex, int workerCount) {
    this.workerIndex = workerIndex;
    this.workerCount = workerCount;
    this.relay = new WorkerRelay(loop);
    this.loop = loop;
    this.network = network;
    this.sender = new MessageSender(network, workerCount);
    this.detector =
        new FailureDetector(nodeId -> sender.sendEmptyMessage(nodeId, PING, nextCallId));
    this.localNodeId = network.getLocalNodeId();
    this.localState = new PeerState(localNodeId);
    // A random start keeps a response to an earlier process from matching a call of this one.
    this.nextCallId =
        ((long) workerIndex << WORKER_INDEX_SHIFT)
            | (loop.getRandom().nextLong() >>> (Byte.SIZE + 1));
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

  /** Sets when the messages of cancellable methods are sent, which need feature level 6. */
  public void enableCallControl(
      BooleanSupplier sendsCancellations, BooleanSupplier sendsBacklogNotices) {
    this.sendsCancellations = sendsCancellations;
    this.sendsBacklogNotices = sendsBacklogNotices;
  }

  /** Returns whether {@link #getBackloggedNodes} has any node. */
  public boolean hasBackloggedNode(Method<?, ?> method) {
    return isBeforeEnd(backlogEndNanosByMethodId, method.id());
  }

  /** Returns the nodes, the local one included, on which the calls of {@code method} queue. */
  public BitSet getBackloggedNodes(Method<?, ?> method) {
    BitSet nodeIds = new BitSet();
    if (hasBackloggedNode(method)) {
      for (PeerState peer : peers.values()) {
        nodeIds.set(peer.nodeId, isBeforeEnd(peer.backlogEndNanosByMethodId, method.id()));
      }
      nodeIds.set(localNodeId, isBeforeEnd(localState.backlogEndNanosByMethodId, method.id()));
    }
    return nodeIds;
  }

  private boolean isBeforeEnd(Int2LongMap endNanosByMethodId, int methodId) {
    return endNanosByMethodId.containsKey(methodId)
        && loop.getNanos() - endNanosByMethodId.get(methodId) < 0;
  }

  private void recordBacklogNotice(PeerState peer, int methodId) {
    long endNanos = loop.getNanos() + BacklogMonitor.NOTICE_VALIDITY_NANOS;
    peer.backlogEndNanosByMethodId.put(methodId, endNanos);
    backlogEndNanosByMethodId.put(methodId, endNanos);
  }

  /** Returns null for a request that does not queue with new requests, or if notices are off. */
  private <Q> @Nullable BacklogMonitor findMonitor(Method<Q, ?> method, Q request) {
    if (!method.isCancellable()
        || !method.isSheddable().test(request)
        || !sendsBacklogNotices.getAsBoolean()) {
      return null;
    }
    return monitorsByMethodId.computeIfAbsent(method.id(), this::createMonitor);
  }

  private BacklogMonitor createMonitor(int methodId) {
    return new BacklogMonitor(
        loop,
        workerCount,
        (nodeId, callId) -> {
          if (nodeId == localNodeId) {
            recordBacklogNotice(localState, methodId);
          } else {
            sender.sendBacklogNotice(nodeId, callId, methodId);
          }
        });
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
    if (registrations[method.id()] != null) {
      throw new IllegalStateException("method " + method.id() + " is already registered");
    }
    registrations[method.id()] = new Registration<>(method, handler);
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
    if (nodeId == localNodeId) {
      return callLocalHandler(method, request, onInterim);
    }
    CompletableFuture<R> response = new CompletableFuture<>();
    long callId = nextCallId;
    callPeer(nodeId, method, request, timeoutNanos, Callback.createForFuture(response), onInterim);
    if (method.isCancellable()) {
      response.whenComplete((_, _) -> abandonCall(callId));
    }
    return response;
  }

  private <Q, R> CompletableFuture<R> callLocalHandler(
      Method<Q, R> method, Q request, Consumer<R> onInterim) {
    CompletableFuture<R> response = invokeHandler(method, localNodeId, request, onInterim);
    BacklogMonitor monitor = findMonitor(method, request);
    if (monitor != null) {
      long arrivalNanos = loop.getNanos();
      monitor.startCall(localNodeId, nextCallId, arrivalNanos);
      response.whenComplete((_, failure) -> monitor.finishCall(arrivalNanos, failure == null));
    }
    return response;
  }

  private void abandonCall(long callId) {
    OutgoingCall<?> call = pendingCalls.remove(callId);
    if (call != null && sendsCancellations.getAsBoolean()) {
      sender.sendCancellation(call.nodeId, callId, call.workClass);
    }
  }

  /** As {@link #call}, without a future. {@code callback} may run before this method returns. */
  public <Q, R> void startCall(
      int nodeId, Method<Q, R> method, Q request, long timeoutNanos, Callback<R> callback) {
    if (nodeId == localNodeId) {
      Futures.attachCallback(loop, call(nodeId, method, request, timeoutNanos), callback);
    } else {
      callPeer(nodeId, method, request, timeoutNanos, callback, _ -> {});
    }
  }

  private <Q, R> void callPeer(
      int nodeId,
      Method<Q, R> method,
      Q request,
      long timeoutNanos,
      Callback<R> callback,
      Consumer<R> onInterim) {
    long callId = nextCallId++;
    PeerState peer = getPeer(nodeId);
    WorkClass workClass = loop.getWorkClass();
    boolean isQueued =
        !peer.isFenced
            && sender.sendRequest(nodeId, callId, workClass, method, request, timeoutNanos);
    long nowNanos = loop.getNanos();
    detector.recordCall(peer, nowNanos);
    scheduleSweep();
    if (!isQueued) {
      callback.onFailure(createNoResponseError(nodeId));
      return;
    }
    OutgoingCall<R> call =
        new OutgoingCall<>(
            nodeId,
            workClass,
            method.responseCodec(),
            callback,
            onInterim,
            new CallTimeout(timeoutNanos, nowNanos));
    if (sender.wasLastMessageLarge()) {
      startTransfer(call, callId, false);
    }
    pendingCalls.put(callId, call);
  }

  private void startTransfer(OutgoingCall<?> call, long callId, boolean isResponse) {
    call.timeout.startTransfer(
        new CallTimeout.Transfer(
            isResponse,
            () -> network.getTransferProgress(call.nodeId),
            () -> sender.sendProbeMessage(call.nodeId, TRANSFER_PROBE, callId, isResponse)));
  }

  /**
   * Sends no request to {@code nodeIds} and drops their messages, so that they appear to be down.
   * If the set has the local node, that applies to all other nodes.
   */
  public void setFencedNodeIds(Set<Integer> nodeIds) {
    if (!nodeIds.equals(fencedNodeIds)) {
      LOGGER.info("Fenced nodes, which are removed or declared lost: {}", nodeIds);
      fencedNodeIds = nodeIds;
      peers.values().forEach(this::updateFence);
    }
  }

  /** Returns false while {@code nodeId} is disconnected or silent. Only a hint for routing. */
  public boolean isResponsive(int nodeId) {
    return nodeId == localNodeId || !getPeer(nodeId).isUnresponsive;
  }

  /** Returns false while {@code nodeId} is disconnected, or silent for too long to be only busy. */
  public boolean isReachable(int nodeId) {
    return nodeId == localNodeId || !getPeer(nodeId).isUnreachable;
  }

  /**
   * Returns whether {@code nodeId} has been unreachable for so long that waiting for it is futile.
   */
  public boolean isDown(int nodeId) {
    return nodeId != localNodeId && getPeer(nodeId).isDown;
  }

  /**
   * Returns whether {@code nodeId} was down so recently that other nodes should be preferred. If
   * all peers were, the outage was this node's.
   */
  public boolean hasJustReturned(int nodeId, long nowNanos) {
    return nodeId != localNodeId
        && FailureDetector.wasRecentlyDown(getPeer(nodeId), nowNanos)
        && !peers.values().stream()
            .allMatch(peer -> FailureDetector.wasRecentlyDown(peer, nowNanos));
  }

  @Override
  public void onMessage(int sourceNodeId, ByteBuf message) {
    PeerState peer = getPeer(sourceNodeId);
    if (peer.isFenced) {
      return;
    }
    FailureDetector.recordMessage(peer);
    boolean isLarge = message.readableBytes() >= Network.LARGE_MESSAGE_BYTES;
    int kind = message.markReaderIndex().readByte();
    long callId = message.readLong();
    boolean isFromCaller =
        kind == REQUEST || kind == PING || kind == TRANSFER_PROBE || kind == CANCELLATION;
    if (!isFromCaller && getCallerIndex(callId) != workerIndex) {
      relay.relayResponse(getCallerIndex(callId), sourceNodeId, message.resetReaderIndex());
      return;
    }
    switch (kind) {
      case REQUEST -> {
        int methodId = message.readUnsignedByte();
        WorkClass workClass = WorkClass.fromIndex(message.readByte());
        if (isLarge) {
          sender.sendEmptyMessage(sourceNodeId, LARGE_REQUEST_RECEIVED, callId);
        }
        if (peer.admitRequest(workClass, callId, isLarge)) {
          receiveRequest(getRegistration(methodId), peer, callId, workClass, message);
        }
      }
      case PING -> sender.sendEmptyMessage(sourceNodeId, PONG, callId);
      case PONG -> {}
      case CANCELLATION -> peer.cancelActionsByCallId.getOrDefault(callId, () -> {}).run();
      case BACKLOG_NOTICE ->
          recordBacklogNotice(peer, MessageSender.METHOD_ID_CODEC.reader().apply(message));
      case TRANSFER_PROBE ->
          sender.sendProbeMessage(sourceNodeId, TRANSFER_ECHO, callId, message.readBoolean());
      default -> receiveResponse(kind, callId, message);
    }
  }

  @Override
  public void onDisconnect(int nodeId) {
    PeerState peer = getPeer(nodeId);
    FailureDetector.recordDisconnect(peer, loop.getNanos());
    scheduleSweep();
    failCalls(call -> call.nodeId == nodeId);
    List.copyOf(peer.cancelActionsByCallId.values()).forEach(Runnable::run);
  }

  private void receiveResponse(int kind, long callId, ByteBuf message) {
    OutgoingCall<?> call =
        kind == RESPONSE || kind == FAILURE
            ? pendingCalls.remove(callId)
            : pendingCalls.get(callId);
    if (call == null) {
      return;
    }
    switch (kind) {
      case FAILURE -> failCall(call, MessageSender.FAILURE_CODEC.reader().apply(message));
      case LARGE_REQUEST_RECEIVED -> call.timeout.finishTransfer(false, loop.getNanos());
      case LARGE_RESPONSE_SENT -> startTransfer(call, callId, true);
      case TRANSFER_ECHO -> call.timeout.finishTransfer(message.readBoolean(), loop.getNanos());
      // Until a proposer has applied its change, reads of that document need a repair.
      case INTERIM_RESPONSE -> loop.runAs(call.workClass, call.decodeInterimResponse(message));
      default -> dispatchTask(call.workClass, call.decodeResponse(message));
    }
  }

  private void failCall(OutgoingCall<?> call, DatabaseException error) {
    dispatchTask(call.workClass, () -> call.callback.onFailure(error));
  }

  private void dispatchTask(WorkClass workClass, Runnable task) {
    if (workClass.runsOnArrival()) {
      loop.runAs(workClass, task);
    } else {
      loop.execute(workClass, task);
    }
  }

  private <Q, R> void receiveRequest(
      Registration<Q, R> local, PeerState peer, long callId, WorkClass workClass, ByteBuf message) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(message.readUnsignedShort());
    int callerWorkerCount = message.readUnsignedByte();
    Method<Q, R> method = local.method();
    Registration<Q, R> registration =
        callerWorkerCount == workerCount
            ? local
            : new Registration<>(
                method, relay.createHandler(method, getCallerIndex(callId), callerWorkerCount));
    Q request = method.requestCodec().reader().apply(message);
    IncomingCall<Q, R> call = new IncomingCall<>(peer, callId, workClass, registration);
    if (method.isCancellable()) {
      call.enableCancellation(findMonitor(method, request));
    }
    if (workClass.runsOnArrival()) {
      loop.runAs(workClass, () -> call.runHandler(request));
      return;
    }
    // No request waits longer than its caller, which bounds the queue of a copy that lags.
    long deadlineNanos = loop.getNanos() + timeoutNanos;
    Runnable task =
        () -> {
          if (loop.getNanos() - deadlineNanos >= 0) {
            call.shedRequest();
          } else {
            call.runHandler(request);
          }
        };
    if (!method.isSheddable().test(request)) {
      loop.execute(workClass, task);
    } else if (loop.isOverloaded(workClass)) {
      call.shedRequest();
    } else {
      loop.executeRequest(workClass, task);
    }
  }

  static int getCallerIndex(long callId) {
    return (int) (callId >>> WORKER_INDEX_SHIFT);
  }

  <Q, R> CompletableFuture<R> invokeHandler(
      Method<Q, R> method, int sourceNodeId, Q request, Consumer<R> sendInterim) {
    if (sourceNodeId != localNodeId && getPeer(sourceNodeId).isFenced) {
      return CompletableFuture.failedFuture(createNoResponseError(localNodeId));
    }
    @SuppressWarnings("unchecked") // A method id has one pair of types.
    Registration<Q, R> registration = (Registration<Q, R>) getRegistration(method.id());
    return invoke(registration, sourceNodeId, request, sendInterim);
  }

  private static <Q, R> CompletableFuture<R> invoke(
      Registration<Q, R> registration, int sourceNodeId, Q request, Consumer<R> sendInterim) {
    try {
      return registration.handler().handle(sourceNodeId, request, sendInterim);
    } catch (DatabaseException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  private Registration<?, ?> getRegistration(int methodId) {
    Registration<?, ?> registration = registrations[methodId];
    if (registration == null) {
      throw new IllegalStateException("method " + methodId + " is not registered");
    }
    return registration;
  }

  private PeerState getPeer(int nodeId) {
    PeerState peer = peers.get(nodeId);
    if (peer == null) {
      peer = new PeerState(nodeId);
      updateFence(peer);
      peers.put(nodeId, peer);
    }
    return peer;
  }

  private void updateFence(PeerState peer) {
    peer.isFenced = fencedNodeIds.contains(peer.nodeId) || fencedNodeIds.contains(localNodeId);
  }

  private void scheduleSweep() {
    if (!isSweepScheduled) {
      isSweepScheduled = true;
      loop.schedule(SWEEP_PERIOD_NANOS, this::sweep);
    }
  }

  /** Fails overdue calls and probes silent nodes. */
  private void sweep() {
    isSweepScheduled = false;
    long nowNanos = loop.getNanos();
    boolean hasSilentPeer = detector.checkPeers(peers.values(), nowNanos);
    if (hasSilentPeer || !pendingCalls.isEmpty()) {
      scheduleSweep();
    }
    failCalls(call -> call.timeout.checkExpiry(nowNanos));
  }

  private void failCalls(Predicate<OutgoingCall<?>> predicate) {
    List<OutgoingCall<?>> failedCalls = new ArrayList<>();
    pendingCalls.values().removeIf(call -> predicate.test(call) && failedCalls.add(call));
    for (OutgoingCall<?> call : failedCalls) {
      failCall(call, createNoResponseError(call.nodeId));
    }
  }

  private static DatabaseException createNoResponseError(int nodeId) {
    return DatabaseException.createUnavailable("Node " + nodeId + " did not respond.");
  }

  /** A request that this node has received. It sends the outcome of its handler. */
  private final class IncomingCall<Q, R> implements Callback<R> {
    private final PeerState peer;
    private final long callId;
    private final WorkClass workClass;
    private final Registration<Q, R> registration;
    private @Nullable CompletableFuture<R> handlerResult;
    private @Nullable BacklogMonitor monitor;
    private long arrivalNanos;
    private boolean isFinished;

    IncomingCall(
        PeerState peer, long callId, WorkClass workClass, Registration<Q, R> registration) {
      this.peer = peer;
      this.callId = callId;
      this.workClass = workClass;
      this.registration = registration;
    }

    void enableCancellation(@Nullable BacklogMonitor backlogMonitor) {
      peer.cancelActionsByCallId.put(callId, this::cancelRequest);
      monitor = backlogMonitor;
      if (backlogMonitor != null) {
        arrivalNanos = loop.getNanos();
        backlogMonitor.startCall(peer.nodeId, callId, arrivalNanos);
      }
    }

    void runHandler(Q request) {
      if (peer.isFenced) {
        finishRequest(false);
      } else if (!isFinished) {
        handlerResult = invoke(registration, peer.nodeId, request, this::sendInterimResponse);
        Futures.attachCallback(loop, handlerResult, this);
      }
    }

    private void cancelRequest() {
      if (handlerResult == null) {
        onFailure(QueryTicket.createCancellationError());
      } else {
        cancelCall(handlerResult);
      }
    }

    private void finishRequest(boolean isAnswered) {
      if (!isFinished && registration.method().isCancellable()) {
        peer.cancelActionsByCallId.remove(callId);
        if (monitor != null) {
          monitor.finishCall(arrivalNanos, isAnswered);
        }
      }
      isFinished = true;
    }

    @Override
    public void onSuccess(R response) {
      finishRequest(true);
      if (!sendMessage(RESPONSE, registration.method().responseCodec(), response)) {
        onFailure(
            DatabaseException.createUnavailable(
                "Node "
                    + localNodeId
                    + " could not send its response: the queue is full, or the response is too large."));
      } else if (sender.wasLastMessageLarge()) {
        sender.sendEmptyMessage(peer.nodeId, LARGE_RESPONSE_SENT, callId);
      }
    }

    @Override
    public void onFailure(DatabaseException error) {
      finishRequest(false);
      sendMessage(FAILURE, MessageSender.FAILURE_CODEC, error);
    }

    void shedRequest() {
      if (isFinished) {
        return;
      }
      if (monitor != null) {
        monitor.sendNotices();
      }
      onFailure(createShedError("Node " + localNodeId + " is overloaded."));
    }

    private void sendInterimResponse(R response) {
      sendMessage(INTERIM_RESPONSE, registration.method().responseCodec(), response);
    }

    private <T> boolean sendMessage(int kind, Codec<T> codec, T body) {
      try {
        return sender.sendMessage(
            peer.nodeId, kind, callId, registration.method().id(), workClass, codec, body);
      } catch (RuntimeException defect) {
        // A halt would stop every copy that the caller tries. No state has changed.
        LOGGER.error(
            "A response of method {} could not be encoded", registration.method().id(), defect);
        return false;
      }
    }
  }
}
