package io.purgedb.replication.copy;

import io.purgedb.storage.Store;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * The witness's side of {@link RollbackWitnesses}. The store attribute {@code witness/<node
 * id>/<worker index>} holds the highest counter that a worker of another node has sent.
 */
final class WitnessService {
  /** A {@code counter} of 0 only reads. */
  record Request(int workerIndex, long counter) {}

  /** Returns the highest counter of the calling worker, once that is durable. */
  static final Method<Request, Long> RAISE_COUNTER =
      new Method<Request, Long>(
              MethodId.RAISE_WITNESS_COUNTER,
              new Codec<>(
                  (buffer, request) ->
                      buffer.writeByte(request.workerIndex()).writeLong(request.counter()),
                  buffer -> new Request(buffer.readUnsignedByte(), buffer.readLong())),
              Codec.LONG)
          .withRouting(WorkerRouting.toAnyWorker());

  private WitnessService() {}

  static void registerMethod(Rpc rpc, Store store) {
    rpc.register(RAISE_COUNTER, (nodeId, request, _) -> raiseCounter(store, nodeId, request));
  }

  static long readCounter(Store store, String attributeName) {
    byte[] saved = store.getAttribute(attributeName);
    return saved == null ? 0 : ByteBuffer.wrap(saved).getLong();
  }

  static void writeCounter(Store store, String attributeName, long counter) {
    store.setAttribute(attributeName, ByteBuffer.allocate(Long.BYTES).putLong(counter).array());
  }

  private static CompletableFuture<Long> raiseCounter(Store store, int nodeId, Request request) {
    String attributeName = "witness/" + nodeId + "/" + request.workerIndex();
    long counter = readCounter(store, attributeName);
    if (request.counter() > counter) {
      writeCounter(store, attributeName, request.counter());
    }
    return store.awaitSync().thenApply(_ -> Math.max(counter, request.counter()));
  }
}
