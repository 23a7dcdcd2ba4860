package io.purgedb.replication.quorum;

import io.purgedb.model.Document;
import io.purgedb.replication.copy.HedgeTimer;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.QuorumContext.Hop;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.quorum.ForwardedRead.Request;
import io.purgedb.replication.quorum.QuorumProtocol.Detail;
import io.purgedb.replication.quorum.QuorumProtocol.ReadRequest;
import io.purgedb.replication.quorum.QuorumProtocol.ReadResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads a document from one copy and its digest from a second. The third is asked if one of them is
 * slow, fails or differs. If no two copies agree, a {@link ReadRepair} takes over.
 */
final class QuorumRead implements HedgeTimer.Operation {
  private static final long MAX_BUSY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private final QuorumContext context;
  private final ReplicaSet replicaSet;
  private final Hop hop;
  private final Request request;
  private final Detail detail;
  private final long startNanos;
  private final int[] order;
  private final boolean acceptsPriorState;
  private final CompletableFuture<Document> result = new CompletableFuture<>();
  private final @Nullable ReadResponse[] responses;
  private int requestCount;
  private int outcomeCount;
  private boolean isRepairing;

  /**
   * @param order the copy indexes in the order in which they are asked
   * @param startNanos the time from which the request timeout counts
   */
  QuorumRead(
      QuorumContext context, ReplicaSet replicaSet, Request request, int[] order, long startNanos) {
    this.context = context;
    this.replicaSet = replicaSet;
    this.hop = context.getQuorumHop();
    this.request = request;
    this.detail = request.needsFullHistory() ? Detail.FULL_HISTORY : Detail.LEAVES;
    this.startNanos = startNanos;
    this.order = order;
    // Two copies sync an edit at different times, so prior states need a third copy to agree with.
    this.acceptsPriorState = detail == Detail.LEAVES && isPreferred(order.length - 1, startNanos);
    this.responses = new ReadResponse[order.length];
  }

  /** Returns a state that is durable on a quorum. */
  static CompletableFuture<Document> start(
      QuorumContext context, ReplicaSet replicaSet, Request request) {
    long nowNanos = context.loop().getNanos();
    int[] order = replicaSet.getLocalFirstOrder(context.getQuorumHop().responseTimes(), nowNanos);
    return new QuorumRead(context, replicaSet, request, order, nowNanos).start(nowNanos);
  }

  CompletableFuture<Document> start(long nowNanos) {
    if (!replicaSet.isResponsive(order[order.length / 2]) && replicaSet.isMajorityDown()) {
      // A repair asks no unresponsive copy, so it fails quickly.
      startRepair();
      return result;
    }
    requestCount = Math.min(2, order.length);
    askCopy(0, detail, nowNanos);
    if (order.length > 1) {
      askCopy(1, Detail.DIGEST, nowNanos);
      hop.timer().watch(this, nowNanos);
    }
    return result;
  }

  @Override
  public boolean isFinished() {
    return isRepairing || result.isDone();
  }

  @Override
  public void onHedgeDelay() {
    long nowNanos = context.loop().getNanos();
    if (requestCount < order.length && replicaSet.isResponsive(order[requestCount])) {
      if (!replicaSet.isResponsive(order[0])
          || !replicaSet.isResponsive(order[1])
          || hop.timer().tryAcquireHedge()) {
        askCopy(requestCount++, detail, nowNanos);
      }
    } else if (countResponses() >= 2 && !isAwaitingResponsiveCopy()) {
      startRepair();
    }
    hop.timer().watch(this, nowNanos);
  }

  private boolean isPreferred(int rank, long nowNanos) {
    return replicaSet.isPreferred(order[rank], hop.responseTimes(), nowNanos);
  }

  private void askCopy(int rank, Detail requestedDetail, long requestNanos) {
    int copyIndex = order[rank];
    int nodeId = replicaSet.getNodeId(copyIndex);
    boolean isRemote = nodeId != context.rpc().getLocalNodeId();
    if (isRemote) {
      hop.responseTimes().recordRequest(nodeId, requestNanos);
    }
    ReadRequest message =
        new ReadRequest(request.shard(), request.key(), requestedDetail, acceptsPriorState);
    context.handleOutcome(
        context.rpc().call(nodeId, QuorumProtocol.READ, message, QuorumProtocol.TIMEOUT_NANOS),
        response -> {
          if (isRemote) {
            long nowNanos = context.loop().getNanos();
            hop.responseTimes().recordResponse(nodeId, requestNanos, nowNanos);
            hop.timer().recordLatency(nowNanos - requestNanos);
          }
          if (response.isStale()) {
            replicaSet.avoidCopy(copyIndex, context.loop().getNanos());
          }
          completeIfAgreed(response);
          responses[rank] = response;
          handleOutcome();
        },
        _ -> {
          replicaSet.avoidCopy(copyIndex, context.loop().getNanos());
          handleOutcome();
        });
  }

  private void completeIfAgreed(ReadResponse response) {
    if (response.vote().isSoleCopy()) {
      result.complete(response.document());
    }
    for (ReadResponse other : responses) {
      if (other != null
          && other.digest() == response.digest()
          && other.vote().formsQuorumWith(response.vote())) {
        result.complete(other.document() != null ? other.document() : response.document());
      }
    }
  }

  private void handleOutcome() {
    outcomeCount++;
    if (isFinished() || outcomeCount < requestCount) {
      return;
    }
    // A mismatch is usually a write that one copy has yet to receive, so the third copy settles it.
    if (requestCount < order.length && isPreferred(requestCount, context.loop().getNanos())) {
      askCopy(requestCount++, detail, context.loop().getNanos());
    } else {
      startRepair();
    }
  }

  /** A repair costs several reads, so a merely busy copy does not start one. */
  private boolean isAwaitingResponsiveCopy() {
    for (int rank = 0; rank < requestCount; rank++) {
      if (responses[rank] == null && replicaSet.isResponsive(order[rank])) {
        return context.loop().getNanos() - startNanos < MAX_BUSY_WAIT_NANOS;
      }
    }
    return false;
  }

  private int countResponses() {
    int count = 0;
    for (ReadResponse response : responses) {
      count += response != null ? 1 : 0;
    }
    return count;
  }

  private void startRepair() {
    isRepairing = true;
    new ReadRepair(context, replicaSet, request.key(), request.id(), startNanos, result).start();
  }
}
