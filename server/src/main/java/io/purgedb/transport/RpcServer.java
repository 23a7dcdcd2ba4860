package io.purgedb.transport;

import static io.purgedb.transport.MessageSender.FAILURE;
import static io.purgedb.transport.MessageSender.INTERIM_RESPONSE;
import static io.purgedb.transport.MessageSender.LARGE_REQUEST_RECEIVED;
import static io.purgedb.transport.MessageSender.LARGE_RESPONSE_SENT;
import static io.purgedb.transport.MessageSender.RESPONSE;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.QueryTicket;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.transport.Rpc.Handler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls that an {@link Rpc} serves: their handlers, queueing, shedding and cancellation. */
final class RpcServer {
  private record Registration<Q, R>(Method<Q, R> method, Handler<Q, R> handler) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(RpcServer.class);

  private final EventLoop loop;
  private final MessageSender sender;
  private final PeerTable peers;
  private final BacklogNotices backlogs;
  private final WorkerRelay relay;
  private final int localNodeId;
  private final int workerCount;
  private final @Nullable Registration<?, ?>[] registrations = new Registration<?, ?>[256];

  RpcServer(
      EventLoop loop,
      MessageSender sender,
      PeerTable peers,
      BacklogNotices backlogs,
      WorkerRelay relay,
      int localNodeId,
      int workerCount) {
    this.loop = loop;
    this.sender = sender;
    this.peers = peers;
    this.backlogs = backlogs;
    this.relay = relay;
    this.localNodeId = localNodeId;
    this.workerCount = workerCount;
  }

  <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {
    if (registrations[method.id()] != null) {
      throw new IllegalStateException("method " + method.id() + " is already registered");
    }
    registrations[method.id()] = new Registration<>(method, handler);
  }

  /** Serves the request in {@code message}, whose kind and call id have been read. */
  void receiveRequest(PeerState peer, long callId, boolean isLarge, ByteBuf message) {
    int methodId = message.readUnsignedByte();
    WorkClass workClass = WorkClass.fromIndex(message.readByte());
    if (isLarge) {
      sender.sendEmptyMessage(peer.nodeId, LARGE_REQUEST_RECEIVED, callId);
    }
    if (peer.admitRequest(workClass, callId, isLarge)) {
      dispatchRequest(getRegistration(methodId), peer, callId, workClass, message);
    }
  }

  <Q, R> CompletableFuture<R> callLocalHandler(
      Method<Q, R> method, Q request, long callId, Consumer<R> onInterim) {
    CompletableFuture<R> response = invokeHandler(method, localNodeId, request, onInterim);
    BacklogMonitor monitor = backlogs.findMonitor(method, request);
    if (monitor != null) {
      long arrivalNanos = loop.getNanos();
      WorkClass workClass = loop.getWorkClass();
      monitor.startCall(localNodeId, callId, workClass, arrivalNanos);
      response.whenComplete(
          (_, failure) -> monitor.finishCall(workClass, arrivalNanos, failure == null));
    }
    return response;
  }

  <Q, R> CompletableFuture<R> invokeHandler(
      Method<Q, R> method, int sourceNodeId, Q request, Consumer<R> sendInterim) {
    if (sourceNodeId != localNodeId && peers.getPeer(sourceNodeId).isFenced) {
      return CompletableFuture.failedFuture(RpcClient.createNoResponseError(localNodeId));
    }
    @SuppressWarnings("unchecked") // A method id has one pair of types.
    Registration<Q, R> registration = (Registration<Q, R>) getRegistration(method.id());
    return invoke(registration, sourceNodeId, request, sendInterim);
  }

  private <Q, R> void dispatchRequest(
      Registration<Q, R> local, PeerState peer, long callId, WorkClass workClass, ByteBuf message) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(message.readUnsignedShort());
    int callerWorkerCount = message.readUnsignedByte();
    Method<Q, R> method = local.method();
    Registration<Q, R> registration =
        callerWorkerCount == workerCount
            ? local
            : new Registration<>(
                method, relay.createHandler(method, Rpc.getCallerIndex(callId), callerWorkerCount));
    Q request = method.requestCodec().reader().apply(message);
    IncomingCall<Q, R> call = new IncomingCall<>(peer, callId, workClass, registration);
    if (method.isCancellable()) {
      call.enableCancellation(backlogs.findMonitor(method, request));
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
        backlogMonitor.startCall(peer.nodeId, callId, workClass, arrivalNanos);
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
        Rpc.cancelCall(handlerResult);
      }
    }

    private void finishRequest(boolean isAnswered) {
      if (!isFinished && registration.method().isCancellable()) {
        peer.cancelActionsByCallId.remove(callId);
        if (monitor != null) {
          monitor.finishCall(workClass, arrivalNanos, isAnswered);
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
      onFailure(Rpc.createShedError("Node " + localNodeId + " is overloaded."));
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
