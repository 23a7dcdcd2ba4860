package io.purgedb.replication.quorum;

import static io.purgedb.model.DocumentCodec.readKey;
import static io.purgedb.model.DocumentCodec.readKeyedDocument;
import static io.purgedb.model.DocumentCodec.readShard;
import static io.purgedb.model.DocumentCodec.writeKey;
import static io.purgedb.model.DocumentCodec.writeKeyedDocument;
import static io.purgedb.model.DocumentCodec.writeShard;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Encoding;
import io.purgedb.model.ShardId;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.runtime.Callback;
import io.purgedb.transport.Codec;
import io.purgedb.transport.Method;
import io.purgedb.transport.MethodId;
import io.purgedb.transport.PeerHealth;
import io.purgedb.transport.Rpc;
import io.purgedb.transport.WorkerRouting;

/**
 * Forwards a read from a node without a copy to one copy, which runs the {@link QuorumRead} inside
 * its replica set, where messages share packets. If that copy is slow or fails, the node reads from
 * the other two directly, which takes one round trip instead of two.
 */
final class ForwardedRead implements PeerHealth.Watcher, Callback<Document> {
  /** {@code id} is for the purge record that a repair may append. */
  record Request(ShardId shard, DocumentKey key, byte[] id, boolean needsFullHistory) {}

  /** {@code document} is durable on a quorum, whether or not the responding copy is stale. */
  record Response(boolean isStale, Document document) {}

  static final Method<Request, Response> METHOD =
      new Method<Request, Response>(
              MethodId.FORWARD_READ,
              new Codec<>(ForwardedRead::writeRequest, ForwardedRead::readRequest),
              new Codec<>(
                  (buffer, response) ->
                      writeKeyedDocument(
                          buffer.writeBoolean(response.isStale()), response.document()),
                  buffer -> new Response(buffer.readBoolean(), readKeyedDocument(buffer))))
          .asSheddable()
          .withRouting(WorkerRouting.toOwner(Request::shard));

  private final QuorumContext context;
  private final PeerHealth health;
  private final ReplicaSet replicaSet;
  private final Request request;
  private final int[] order;
  private final long startNanos;
  private final Callback<Document> callback;
  private boolean isComplete;
  private boolean isHedged;

  /** {@code order} has the copy indexes, starting with the target. */
  ForwardedRead(
      QuorumContext context,
      ReplicaSet replicaSet,
      Request request,
      int[] order,
      long nowNanos,
      Callback<Document> callback) {
    this.callback = callback;
    this.context = context;
    this.health = context.getForwardingHealth();
    this.replicaSet = replicaSet;
    this.request = request;
    this.order = order;
    this.startNanos = nowNanos;
  }

  void start() {
    int nodeId = replicaSet.getNodeId(order[0]);
    health.recordRequest(nodeId, startNanos);
    context
        .rpc()
        .startCall(
            nodeId,
            METHOD,
            request,
            QuorumProtocol.TIMEOUT_NANOS,
            Callback.create(this::receiveResponse, this::receiveError));
    health.watch(this, startNanos);
  }

  /** Takes the first outcome of the forwarded call and of its hedge. */
  @Override
  public void onSuccess(Document document) {
    if (!isComplete) {
      isComplete = true;
      callback.onSuccess(document);
    }
  }

  @Override
  public void onFailure(DatabaseException error) {
    if (!isComplete) {
      isComplete = true;
      callback.onFailure(error);
    }
  }

  @Override
  public boolean isFinished() {
    return isHedged || isComplete;
  }

  @Override
  public void onHedgeDelay() {
    boolean hasOtherQuorum = replicaSet.isResponsive(order[1]) && replicaSet.isResponsive(order[2]);
    long nowNanos = context.loop().getNanos();
    if (!replicaSet.isUsable(order[0])
        || (hasOtherQuorum
            && health.shouldHedge(replicaSet.getNodeId(order[0]), nowNanos - startNanos, true))) {
      readDirectly();
    } else {
      health.watch(this, nowNanos);
    }
  }

  private void receiveResponse(Response response) {
    long nowNanos = context.loop().getNanos();
    health.recordResponse(replicaSet.getNodeId(order[0]), nowNanos - startNanos, nowNanos);
    if (response.isStale()) {
      replicaSet.avoidCopy(order[0], nowNanos);
    }
    onSuccess(response.document());
  }

  private void receiveError(DatabaseException error) {
    replicaSet.avoidCopy(order[0], context.loop().getNanos());
    if (isFinished()) {
      return;
    }
    if ((Rpc.isShed(error) || Refusals.isFinal(error)) && !health.tryAcquireHedge()) {
      onFailure(error);
    } else {
      readDirectly();
    }
  }

  private void readDirectly() {
    isHedged = true;
    int[] hedgeOrder = {order[1], order[2], order[0]};
    new QuorumRead(context, replicaSet, request, hedgeOrder, startNanos, this)
        .start(context.loop().getNanos());
  }

  private static void writeRequest(ByteBuf buffer, Request request) {
    writeShard(buffer, request.shard());
    writeKey(buffer, request.key());
    Encoding.writeBytes(buffer, request.id());
    buffer.writeBoolean(request.needsFullHistory());
  }

  private static Request readRequest(ByteBuf buffer) {
    return new Request(
        readShard(buffer), readKey(buffer), Encoding.readBytes(buffer), buffer.readBoolean());
  }
}
