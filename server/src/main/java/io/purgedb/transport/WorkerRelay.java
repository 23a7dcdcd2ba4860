package io.purgedb.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Passes the messages of a node with another worker count from one local worker to the others. */
final class WorkerRelay {
  private final EventLoop loop;

  /** In worker order. Empty until the node has started. */
  volatile List<Rpc> workers = List.of();

  WorkerRelay(EventLoop loop) {
    this.loop = loop;
  }

  void relayResponse(int workerIndex, int sourceNodeId, ByteBuf message) {
    if (workerIndex < workers.size()) {
      Rpc caller = workers.get(workerIndex);
      ByteBuf copy = Unpooled.copiedBuffer(message);
      caller.loop.execute(() -> caller.onMessage(sourceNodeId, copy));
    }
  }

  /** Returns a handler that follows the {@link WorkerRouting} of {@code method}. */
  <Q, R> Rpc.Handler<Q, R> createHandler(
      Method<Q, R> method, int callerIndex, int callerWorkerCount) {
    return (sourceNodeId, request, sendInterim) -> {
      WorkerRouting<Q, R> routing = method.routing();
      if (routing == null || workers.isEmpty()) {
        throw DatabaseException.createUnavailable(
            routing == null
                ? "Method " + method.id() + " has no routing between different worker counts."
                : "The node is starting.");
      }
      return routing.routeRequest(
          request,
          new WorkerRouting.Workers<>(
              workers.size(),
              callerIndex,
              callerWorkerCount,
              (index, part) ->
                  callWorker(workers.get(index), method, sourceNodeId, part, sendInterim)));
    };
  }

  private <Q, R> CompletableFuture<R> callWorker(
      Rpc worker, Method<Q, R> method, int sourceNodeId, Q request, Consumer<R> sendInterim) {
    Consumer<R> relayInterim = interim -> loop.execute(() -> sendInterim.accept(interim));
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            _ -> worker.server.invokeHandler(method, sourceNodeId, request, relayInterim),
            worker.loop)
        .whenCompleteAsync((_, _) -> {}, loop);
  }
}
