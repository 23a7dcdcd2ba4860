package io.purgedb.transport;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
 * <p>The handler and the completion of a call run in the work class of its caller.
 *
 * <p>A message is a kind byte and a 64-bit call id, whose highest byte is the caller's worker
 * index. A request adds the method id, the work class, the timeout in milliseconds, the caller's
 * worker count and its body, a response its body, and a failure its status, error and reason. Two
 * notices without a body, a probe and its echo control the {@link CallTimeout} of a call with a
 * large message.
 */
public final class Rpc implements Network.Listener {
  /** Serves one method. {@code sendInterim} sends a response ahead of the final one. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    CompletableFuture<R> handle(int sourceNodeId, Q request, Consumer<R> sendInterim);
  }

  private record Registration<Q, R>(Method<Q, R> method, Handler<Q, R> handler) {}

  private record PendingCall<R>(
      int nodeId,
      WorkClass workClass,
      Codec<R> responseCodec,
      CompletableFuture<R> future,
      Consumer<R> onInterim,
      CallTimeout timeout) {
    Runnable decodeCompletion(ByteBuf message, boolean isFinal) {
      R response = responseCodec.reader().apply(message);
      return isFinal ? () -> future.complete(response) : () -> onInterim.accept(response);
    }
  }

  /** A request that this node has received. */
  private record IncomingCall(PeerState peer, long callId, int methodId, WorkClass workClass) {}

  private static final String SHED_ERROR = "node_overloaded";
  private static final Logger LOGGER = LoggerFactory.getLogger(Rpc.class);
  private static final int REQUEST = 0;
  private static final int RESPONSE = 1;
  private static final int INTERIM_RESPONSE = 2;
  private static final int FAILURE = 3;
  private static final int PING = 4;
  private static final int PONG = 5;
  private static final int LARGE_REQUEST_RECEIVED = 6;
  private static final int LARGE_RESPONSE_SENT = 7;
  private static final int TRANSFER_PROBE = 8;
  private static final int TRANSFER_ECHO = 9;
  private static final int WORKER_INDEX_SHIFT = 56;
  private static final long SWEEP_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  final EventLoop loop;
  private final int workerIndex;
  private final int workerCount;
  private final WorkerRelay relay;
  private final Network network;
  private final FailureDetector detector;
  private final int localNodeId;
  private final MessageCounters counters = new MessageCounters();
  private final @Nullable Registration<?, ?>[] registrations = new Registration<?, ?>[256];
  private final Long2ObjectMap<PendingCall<?>> pendingCalls = new Long2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<PeerState> peers = new Int2ObjectOpenHashMap<>();
  private Set<Integer> fencedNodeIds = Set.of();
  private long nextCallId;
  private boolean isSweepScheduled;
  private boolean wasLastMessageLarge;

  public Rpc(EventLoop loop, Network network) {
    this(loop, network, 0, 1);
  }

  public Rpc(EventLoop loop, Network network, int workerIndex, int workerCount) {
    this.workerIndex = workerIndex;
    this.workerCount = workerCount;
    this.relay = new WorkerRelay(loop);
    this.loop = loop;
    this.network = network;
    this.detector = new FailureDetector(nodeId -> sendEmpty(nodeId, PING, nextCallId));
    this.localNodeId = network.getLocalNodeId();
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

  /** Returns whether {@code error} proves that an overloaded node did not run the handler. */
  public static boolean isShed(DatabaseException error) {
    return error.getError().equals(SHED_ERROR);
  }

  public MessageCounters getCounters() {
    return counters;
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
      return invokeHandler(method, nodeId, request, onInterim);
    }
    long callId = nextCallId++;
    PeerState peer = getPeer(nodeId);
    WorkClass workClass = loop.getWorkClass();
    boolean isQueued =
        !peer.isFenced
            && sendMessage(
                nodeId,
                method.id(),
                workClass,
                buffer -> {
                  buffer.writeByte(REQUEST).writeLong(callId).writeByte(method.id());
                  buffer
                      .writeByte(workClass.getIndex())
                      .writeShort(Math.clamp(timeoutNanos / 1_000_000, 1, 0xFFFF))
                      .writeByte(workerCount);
                  method.requestCodec().writer().accept(buffer, request);
                });
    long nowNanos = loop.getNanos();
    detector.recordCall(peer, nowNanos);
    scheduleSweep();
    if (!isQueued) {
      return CompletableFuture.failedFuture(createNoResponseError(nodeId));
    }
    PendingCall<R> call =
        new PendingCall<>(
            nodeId,
            workClass,
            method.responseCodec(),
            new CompletableFuture<>(),
            onInterim,
            new CallTimeout(timeoutNanos, nowNanos));
    if (wasLastMessageLarge) {
      startTransfer(call, callId, false);
    }
    pendingCalls.put(callId, call);
    return call.future();
  }

  private void startTransfer(PendingCall<?> call, long callId, boolean isResponse) {
    call.timeout()
        .startTransfer(
            new CallTimeout.Transfer(
                isResponse,
                () -> network.getTransferProgress(call.nodeId()),
                () -> sendProbeMessage(call.nodeId(), TRANSFER_PROBE, callId, isResponse)));
  }

  /** Its work class queues it behind the large messages to {@code nodeId}. */
  private void sendProbeMessage(int nodeId, int kind, long callId, boolean isResponse) {
    sendMessage(
        nodeId,
        MessageCounters.PING_ID,
        WorkClass.CATCH_UP,
        buffer -> buffer.writeByte(kind).writeLong(callId).writeBoolean(isResponse));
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
    boolean isFromCaller = kind == REQUEST || kind == PING || kind == TRANSFER_PROBE;
    if (!isFromCaller && getCallerIndex(callId) != workerIndex) {
      relay.relayResponse(getCallerIndex(callId), sourceNodeId, message.resetReaderIndex());
      return;
    }
    switch (kind) {
      case REQUEST -> {
        int methodId = message.readUnsignedByte();
        WorkClass workClass = WorkClass.fromIndex(message.readByte());
        if (isLarge) {
          sendEmpty(sourceNodeId, LARGE_REQUEST_RECEIVED, callId);
        }
        if (peer.admitRequest(workClass, callId, isLarge)) {
          serve(
              getRegistration(methodId),
              new IncomingCall(peer, callId, methodId, workClass),
              message);
        }
      }
      case PING -> sendEmpty(sourceNodeId, PONG, callId);
      case PONG -> {}
      case TRANSFER_PROBE ->
          sendProbeMessage(sourceNodeId, TRANSFER_ECHO, callId, message.readBoolean());
      default -> receiveResponse(kind, callId, message);
    }
  }

  @Override
  public void onDisconnect(int nodeId) {
    PeerState peer = getPeer(nodeId);
    FailureDetector.recordDisconnect(peer, loop.getNanos());
    scheduleSweep();
    failCalls(call -> call.nodeId() == nodeId);
  }

  private void receiveResponse(int kind, long callId, ByteBuf message) {
    PendingCall<?> call =
        kind == RESPONSE || kind == FAILURE
            ? pendingCalls.remove(callId)
            : pendingCalls.get(callId);
    if (call == null) {
      return;
    }
    switch (kind) {
      case FAILURE ->
          failCall(
              call,
              new DatabaseException(
                  message.readShort(), Encoding.readString(message), Encoding.readString(message)));
      case LARGE_REQUEST_RECEIVED -> call.timeout().finishTransfer(false, loop.getNanos());
      case LARGE_RESPONSE_SENT -> startTransfer(call, callId, true);
      case TRANSFER_ECHO -> call.timeout().finishTransfer(message.readBoolean(), loop.getNanos());
      // Until a proposer has applied its change, reads of that document need a repair.
      case INTERIM_RESPONSE -> loop.runAs(call.workClass(), call.decodeCompletion(message, false));
      default -> dispatchTask(call.workClass(), call.decodeCompletion(message, true));
    }
  }

  private void failCall(PendingCall<?> call, DatabaseException error) {
    dispatchTask(call.workClass(), () -> call.future().completeExceptionally(error));
  }

  private void dispatchTask(WorkClass workClass, Runnable task) {
    if (workClass.runsOnArrival()) {
      loop.runAs(workClass, task);
    } else {
      loop.execute(workClass, task);
    }
  }

  private <Q, R> void serve(Registration<Q, R> local, IncomingCall call, ByteBuf message) {
    WorkClass workClass = call.workClass();
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(message.readUnsignedShort());
    int callerWorkerCount = message.readUnsignedByte();
    Registration<Q, R> registration =
        callerWorkerCount == workerCount
            ? local
            : new Registration<>(
                local.method(),
                relay.createHandler(
                    local.method(), getCallerIndex(call.callId()), callerWorkerCount));
    Q request = registration.method().requestCodec().reader().apply(message);
    if (workClass.runsOnArrival()) {
      loop.runAs(workClass, () -> runHandler(registration, call, request));
      return;
    }
    // No request waits longer than its caller, which bounds the queue of a copy that lags.
    long deadlineNanos = loop.getNanos() + timeoutNanos;
    Runnable task =
        () -> {
          if (loop.getNanos() - deadlineNanos >= 0) {
            shedRequest(call);
          } else {
            runHandler(registration, call, request);
          }
        };
    if (!registration.method().isSheddable().test(request)) {
      loop.execute(workClass, task);
    } else if (loop.isOverloaded(workClass)) {
      shedRequest(call);
    } else {
      loop.executeRequest(workClass, task);
    }
  }

  private void shedRequest(IncomingCall call) {
    sendFailure(
        call, new DatabaseException(503, SHED_ERROR, "Node " + localNodeId + " is overloaded."));
  }

  private <Q, R> void runHandler(Registration<Q, R> registration, IncomingCall call, Q request) {
    if (call.peer().isFenced) {
      return;
    }
    Codec<R> codec = registration.method().responseCodec();
    invoke(
            registration,
            call.peer().nodeId,
            request,
            interim -> sendResponse(call, INTERIM_RESPONSE, codec, interim))
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                sendResponse(call, RESPONSE, codec, response);
              } else {
                sendFailure(call, DatabaseException.unwrap(failure));
              }
            });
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

  private <R> void sendResponse(IncomingCall call, int kind, Codec<R> codec, R response) {
    boolean isQueued =
        sendMessage(
            call.peer().nodeId,
            call.methodId(),
            call.workClass(),
            buffer ->
                codec.writer().accept(buffer.writeByte(kind).writeLong(call.callId()), response));
    if (kind == RESPONSE && !isQueued) {
      sendFailure(
          call,
          DatabaseException.createUnavailable(
              "Node "
                  + localNodeId
                  + " could not send its response: the queue is full, or the response is too large."));
    } else if (kind == RESPONSE && wasLastMessageLarge) {
      sendEmpty(call.peer().nodeId, LARGE_RESPONSE_SENT, call.callId());
    }
  }

  private void sendFailure(IncomingCall call, Throwable failure) {
    if (!(failure instanceof DatabaseException exception)) {
      LOGGER.error("A handler failed", failure);
      loop.halt(failure);
      return;
    }
    sendMessage(
        call.peer().nodeId,
        call.methodId(),
        call.workClass(),
        buffer -> {
          buffer.writeByte(FAILURE).writeLong(call.callId()).writeShort(exception.getStatus());
          Encoding.writeString(buffer, exception.getError());
          Encoding.writeString(buffer, exception.getReason());
        });
  }

  private void sendEmpty(int nodeId, int kind, long callId) {
    sendMessage(
        nodeId,
        MessageCounters.PING_ID,
        WorkClass.CONTROL,
        buffer -> buffer.writeByte(kind).writeLong(callId));
  }

  private boolean sendMessage(
      int nodeId, int methodId, WorkClass workClass, Consumer<ByteBuf> encoder) {
    return network.send(
        nodeId,
        workClass,
        buffer -> {
          int startIndex = buffer.writerIndex();
          encoder.accept(buffer);
          int sizeBytes = buffer.writerIndex() - startIndex;
          counters.recordMessage(methodId, sizeBytes);
          wasLastMessageLarge = sizeBytes >= Network.LARGE_MESSAGE_BYTES;
        });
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
    failCalls(call -> call.timeout().checkExpiry(nowNanos));
  }

  private void failCalls(Predicate<PendingCall<?>> predicate) {
    List<PendingCall<?>> failedCalls = new ArrayList<>();
    pendingCalls.values().removeIf(call -> predicate.test(call) && failedCalls.add(call));
    for (PendingCall<?> call : failedCalls) {
      failCall(call, createNoResponseError(call.nodeId()));
    }
  }

  private static DatabaseException createNoResponseError(int nodeId) {
    return DatabaseException.createUnavailable("Node " + nodeId + " did not respond.");
  }
}
