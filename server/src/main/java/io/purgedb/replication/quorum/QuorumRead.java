package io.purgedb.replication.quorum;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.HedgeTimer;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ReplicaSet;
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
public final class QuorumRead implements HedgeTimer.Operation {
  private static final long MAX_BUSY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private final QuorumContext context;
  private final ReplicaSet replicaSet;
  private final DocumentKey key;
  private final byte[] id;
  private final Detail detail;
  private final long startNanos;
  private final int[] order;
  private final boolean acceptsPriorState;
  private final CompletableFuture<Document> result = new CompletableFuture<>();
  private final @Nullable ReadResponse[] responses;
  private int requestCount;
  private int outcomeCount;
  private boolean isRepairing;

  private QuorumRead(
      QuorumContext context,
      ReplicaSet replicaSet,
      DocumentKey key,
      byte[] id,
      Detail detail,
      long startNanos) {
    this.context = context;
    this.replicaSet = replicaSet;
    this.key = key;
    this.id = id;
    this.detail = detail;
    this.startNanos = startNanos;
    this.order = replicaSet.getLocalFirstOrder(startNanos);
    // Two copies sync an edit at different times, so prior states need a third copy to agree with.
    this.acceptsPriorState =
        detail == Detail.LEAVES && replicaSet.isPreferred(order[order.length - 1], startNanos);
    this.responses = new ReadResponse[order.length];
  }

  /** Returns a state that is durable on a quorum. {@code startNanos} is the current time. */
  public static CompletableFuture<Document> start(
      QuorumContext context,
      ReplicaSet replicaSet,
      DocumentKey key,
      byte[] id,
      boolean needsFullHistory,
      long startNanos) {
    Detail detail = needsFullHistory ? Detail.FULL_HISTORY : Detail.LEAVES;
    QuorumRead read = new QuorumRead(context, replicaSet, key, id, detail, startNanos);
    if (!replicaSet.isResponsive(read.order[read.order.length / 2])
        && replicaSet.isMajorityDown()) {
      // A repair asks no unresponsive copy, so it fails quickly.
      read.startRepair();
      return read.result;
    }
    read.requestCount = Math.min(2, read.order.length);
    read.askCopy(0, detail);
    if (read.order.length > 1) {
      read.askCopy(1, Detail.DIGEST);
      context.hedgeTimer().watch(read, startNanos);
    }
    return read.result;
  }

  @Override
  public boolean isFinished() {
    return isRepairing || result.isDone();
  }

  @Override
  public void onHedgeDelay() {
    if (requestCount < order.length && replicaSet.isResponsive(order[requestCount])) {
      askCopy(requestCount++, detail);
    } else if (countResponses() >= 2 && !isAwaitingResponsiveCopy()) {
      startRepair();
    }
    context.hedgeTimer().watch(this, context.loop().getNanos());
  }

  private void askCopy(int rank, Detail requestedDetail) {
    int copyIndex = order[rank];
    context.handleOutcome(
        context
            .rpc()
            .call(
                replicaSet.getNodeId(copyIndex),
                QuorumProtocol.READ,
                new ReadRequest(replicaSet.getShard(), key, requestedDetail, acceptsPriorState),
                QuorumProtocol.TIMEOUT_NANOS),
        response -> {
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
    if (requestCount < order.length
        && replicaSet.isPreferred(order[requestCount], context.loop().getNanos())) {
      askCopy(requestCount++, detail);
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
    new ReadRepair(context, replicaSet, key, id, startNanos, result).start();
  }
}
