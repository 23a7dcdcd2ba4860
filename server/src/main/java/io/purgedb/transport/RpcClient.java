package io.purgedb.transport;

import static io.purgedb.transport.MessageSender.FAILURE;
import static io.purgedb.transport.MessageSender.INTERIM_RESPONSE;
import static io.purgedb.transport.MessageSender.LARGE_REQUEST_RECEIVED;
import static io.purgedb.transport.MessageSender.LARGE_RESPONSE_SENT;
import static io.purgedb.transport.MessageSender.PING;
import static io.purgedb.transport.MessageSender.RESPONSE;
import static io.purgedb.transport.MessageSender.TRANSFER_ECHO;
import static io.purgedb.transport.MessageSender.TRANSFER_PROBE;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The calls that an {@link Rpc} makes to other nodes: their ids, timeouts and responses. */
final class RpcClient {
  private static final long SWEEP_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final EventLoop loop;
  private final Network network;
  private final MessageSender sender;
  private final PeerTable peers;
  private final FailureDetector detector;
  private final Long2ObjectMap<OutgoingCall<?>> pendingCalls = new Long2ObjectLinkedOpenHashMap<>();

  private long nextCallId;
  private boolean isSweepScheduled;

  RpcClient(
      EventLoop loop, Network network, MessageSender sender, PeerTable peers, long firstCallId) {
    this.loop = loop;
    this.network = network;
    this.sender = sender;
    this.peers = peers;
    this.nextCallId = firstCallId;
    this.detector =
        new FailureDetector(nodeId -> sender.sendEmptyMessage(nodeId, PING, nextCallId));
  }

  long getNextCallId() {
    return nextCallId;
  }

  <Q, R> CompletableFuture<R> call(
      int nodeId, Method<Q, R> method, Q request, long timeoutNanos, Consumer<R> onInterim) {
    CompletableFuture<R> response = new CompletableFuture<>();
    long callId = nextCallId;
    callPeer(nodeId, method, request, timeoutNanos, Callback.createForFuture(response), onInterim);
    if (method.isCancellable()) {
      response.whenComplete((_, _) -> abandonCall(callId));
    }
    return response;
  }

  /** Fails the pending calls to {@code nodeId}, which has disconnected. */
  void failCallsTo(int nodeId) {
    scheduleSweep();
    failCalls(call -> call.nodeId == nodeId);
  }

  <Q, R> void callPeer(
      int nodeId,
      Method<Q, R> method,
      Q request,
      long timeoutNanos,
      Callback<R> callback,
      Consumer<R> onInterim) {
    long callId = nextCallId++;
    PeerState peer = peers.getPeer(nodeId);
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

  void receiveResponse(int kind, long callId, ByteBuf message) {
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

  static DatabaseException createNoResponseError(int nodeId) {
    return DatabaseException.createUnavailable("Node " + nodeId + " did not respond.");
  }

  private void abandonCall(long callId) {
    OutgoingCall<?> call = pendingCalls.remove(callId);
    if (call != null) {
      sender.sendCancellation(call.nodeId, callId, call.workClass);
    }
  }

  private void startTransfer(OutgoingCall<?> call, long callId, boolean isResponse) {
    call.timeout.startTransfer(
        new CallTimeout.Transfer(
            isResponse,
            () -> network.getTransferProgress(call.nodeId),
            () -> sender.sendProbeMessage(call.nodeId, TRANSFER_PROBE, callId, isResponse)));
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
    boolean hasSilentPeer = detector.checkPeers(peers.getAll(), nowNanos);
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
}
