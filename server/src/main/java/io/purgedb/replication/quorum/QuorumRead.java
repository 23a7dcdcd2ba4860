package io.purgedb.replication.quorum;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.QuorumContext.RepairKey;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.quorum.ForwardedRead.Request;
import io.purgedb.replication.quorum.QuorumProtocol.Detail;
import io.purgedb.replication.quorum.QuorumProtocol.ReadRequest;
import io.purgedb.replication.quorum.QuorumProtocol.ReadResponse;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.SingleFlight;
import io.purgedb.transport.HedgePolicy;
import io.purgedb.transport.PeerHealth;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads a document from one copy and its digest from a second. The third is asked if one of them is
 * slow, fails or differs.
 *
 * <p>Two copies sync an edit at different times. So if no two agree, each of the first two is asked
 * for the other's state, which it returns after its sync. Only then a {@link ReadRepair} takes
 * over.
 */
final class QuorumRead implements PeerHealth.Watcher {
  private static final long MAX_BUSY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private final QuorumContext context;
  private final ReplicaSet replicaSet;
  private final PeerHealth health;
  private final Request request;
  private final Detail detail;
  private final long startNanos;
  private final SingleFlight<RepairKey, Document> repairs;
  private final long repairSequence;
  private final int[] order;
  private final Callback<Document> callback;

  /** The response of each rank in {@code order}, followed by those of the second round. */
  private final @Nullable ReadResponse[] responses;

  private int requestCount;
  private int pendingCount;
  private boolean isSecondRoundStarted;

  /** Only a read that has outlasted the hedge delay times its local call. */
  private boolean isLate;

  private boolean isRepairing;
  private boolean isComplete;

  /**
   * @param order the copy indexes in the order in which they are asked
   * @param startNanos the time from which the request timeout counts
   */
  QuorumRead(
      QuorumContext context,
      ReplicaSet replicaSet,
      Request request,
      int[] order,
      long startNanos,
      Callback<Document> callback) {
    this.callback = callback;
    this.context = context;
    this.replicaSet = replicaSet;
    this.health = context.getQuorumHealth();
    this.request = request;
    this.detail = request.needsFullHistory() ? Detail.FULL_HISTORY : Detail.LEAVES;
    this.startNanos = startNanos;
    this.repairs = context.getRepairs();
    this.repairSequence = repairs.getSequence();
    this.order = order;
    this.responses = new ReadResponse[2 * order.length];
  }

  /** Passes a state that is durable on a quorum to {@code callback}. */
  static void start(
      QuorumContext context, ReplicaSet replicaSet, Request request, Callback<Document> callback) {
    long nowNanos = context.loop().getNanos();
    int[] order = replicaSet.getLocalFirstOrder(context.getQuorumHealth(), nowNanos);
    new QuorumRead(context, replicaSet, request, order, nowNanos, callback).start(nowNanos);
  }

  static CompletableFuture<Document> start(
      QuorumContext context, ReplicaSet replicaSet, Request request) {
    CompletableFuture<Document> result = new CompletableFuture<>();
    start(context, replicaSet, request, Callback.createForFuture(result));
    return result;
  }

  void start(long nowNanos) {
    if (!replicaSet.isResponsive(order[order.length / 2]) && replicaSet.isMajorityDown()) {
      // A repair asks no unresponsive copy, so it fails quickly.
      startRepair();
      return;
    }
    requestCount = Math.min(2, order.length);
    pendingCount = requestCount;
    sendRequest(0, detail, ReadRequest.ANY_DIGEST, nowNanos);
    if (order.length > 1) {
      sendRequest(1, Detail.DIGEST, ReadRequest.ANY_DIGEST, nowNanos);
      health.watch(this, nowNanos);
    }
  }

  @Override
  public boolean isFinished() {
    return isRepairing || isComplete;
  }

  @Override
  public void onHedgeDelay() {
    isLate = true;
    long nowNanos = context.loop().getNanos();
    if (requestCount < order.length && replicaSet.isResponsive(order[requestCount])) {
      // A copy that has just returned would answer late and differ, and the read would wait for it.
      boolean isWorthwhile = isPreferred(requestCount, nowNanos) || !isPreferred(1, nowNanos);
      if (health.shouldHedge(getAwaitedNodeId(), nowNanos - startNanos, isWorthwhile)) {
        askNextCopy(nowNanos);
      }
    } else if (countResponses() >= 2 && !isAwaitingResponsiveCopy()) {
      startRepair();
    }
    health.watch(this, nowNanos);
  }

  /** Returns a silent one of the first two nodes, or else one that has not answered. */
  private int getAwaitedNodeId() {
    boolean awaitsFirst =
        !replicaSet.isResponsive(order[0])
            || (responses[0] == null && replicaSet.isResponsive(order[1]));
    return replicaSet.getNodeId(order[awaitsFirst ? 0 : 1]);
  }

  private boolean isPreferred(int rank, long nowNanos) {
    return replicaSet.isPreferred(order[rank], health, nowNanos);
  }

  private void askNextCopy(long nowNanos) {
    pendingCount++;
    sendRequest(requestCount++, detail, ReadRequest.ANY_DIGEST, nowNanos);
  }

  private void sendRequest(
      int responseIndex, Detail requestedDetail, long priorDigest, long requestNanos) {
    int copyIndex = order[responseIndex % order.length];
    int nodeId = replicaSet.getNodeId(copyIndex);
    boolean isTimed = responseIndex < order.length && nodeId != context.rpc().getLocalNodeId();
    if (isTimed) {
      health.recordRequest(nodeId, requestNanos);
    }
    ReadRequest message =
        new ReadRequest(
            request.shard(), request.key(), requestedDetail, detail == Detail.LEAVES, priorDigest);
    context
        .rpc()
        .startCall(
            nodeId,
            QuorumProtocol.READ,
            message,
            QuorumProtocol.TIMEOUT_NANOS,
            new CopyCall(responseIndex, copyIndex, isTimed, requestNanos));
  }

  private void completeIfAgreed(ReadResponse response) {
    if (response.vote().isSoleCopy()) {
      completeRead(response.document());
    }
    for (ReadResponse other : responses) {
      if (other != null && other.digest() == response.digest() && other.formsQuorumWith(response)) {
        completeRead(other.document() != null ? other.document() : response.document());
      }
    }
  }

  /** Only the second copy is asked for a digest, so one of two copies returned {@code document}. */
  private void completeRead(@Nullable Document document) {
    if (!isComplete) {
      isComplete = true;
      callback.onSuccess(Objects.requireNonNull(document));
    }
  }

  private void failRead(DatabaseException error) {
    if (!isComplete) {
      isComplete = true;
      callback.onFailure(error);
    }
  }

  private void handleOutcome() {
    if (--pendingCount > 0 || isFinished()) {
      return;
    }
    long nowNanos = context.loop().getNanos();
    ReadResponse first = responses[0];
    ReadResponse second = responses[1];
    // A mismatch is usually a write that one copy has yet to sync, so the third copy settles it.
    if (requestCount < order.length && isPreferred(requestCount, nowNanos)) {
      askNextCopy(nowNanos);
    } else if (!isSecondRoundStarted
        && detail == Detail.LEAVES
        && first != null
        && second != null) {
      isSecondRoundStarted = true;
      pendingCount = 2;
      sendRequest(order.length, detail, second.digest(), nowNanos);
      if (!isFinished()) {
        sendRequest(order.length + 1, Detail.DIGEST, first.digest(), nowNanos);
      }
      // An avoided copy may have saved an edit whose proposal still waits on one of the others.
      if (!isFinished() && requestCount < order.length && replicaSet.isResponsive(order[2])) {
        sendRequest(order.length + 2, detail, ReadRequest.ANY_DIGEST, nowNanos);
      }
    } else {
      startRepair();
    }
  }

  /**
   * A repair costs several reads, so a merely busy copy does not start one. Without a third copy,
   * nor does the second round, because a repair would wait for the same sync.
   */
  private boolean isAwaitingResponsiveCopy() {
    boolean isAwaiting = false;
    for (int rank = 0; rank < requestCount; rank++) {
      isAwaiting |= responses[rank] == null && replicaSet.isUsable(order[rank]);
    }
    boolean isAwaitingSync =
        isSecondRoundStarted && replicaSet.isUsable(order[0]) && replicaSet.isUsable(order[1]);
    return (isAwaitingSync && requestCount < order.length)
        || ((isAwaiting || isAwaitingSync)
            && context.loop().getNanos() - startNanos < MAX_BUSY_WAIT_NANOS);
  }

  private int countResponses() {
    int count = 0;
    for (ReadResponse response : responses) {
      count += response != null ? 1 : 0;
    }
    return count;
  }

  /** A repair transfers full histories, so the reads of a hot document share one. */
  private void startRepair() {
    isRepairing = true;
    Futures.attachCallback(
        context.loop(),
        repairs.joinOperation(
            new RepairKey(request.shard(), request.key()),
            repairSequence,
            repaired ->
                new ReadRepair(
                        context, replicaSet, request.key(), request.id(), startNanos, repaired)
                    .start()),
        Callback.create(this::completeRead, this::failRead));
  }

  private final class CopyCall implements Callback<ReadResponse> {
    private final int responseIndex;
    private final int copyIndex;
    private final boolean isTimed;
    private final long requestNanos;

    CopyCall(int responseIndex, int copyIndex, boolean isTimed, long requestNanos) {
      this.responseIndex = responseIndex;
      this.copyIndex = copyIndex;
      this.isTimed = isTimed;
      this.requestNanos = requestNanos;
    }

    @Override
    public void onSuccess(ReadResponse response) {
      if (isTimed) {
        long nowNanos = context.loop().getNanos();
        health.recordResponse(replicaSet.getNodeId(copyIndex), nowNanos - requestNanos, nowNanos);
      } else if (isLate) {
        health.recordBacklog(
            replicaSet.getNodeId(copyIndex),
            context.loop().getNanos() - requestNanos,
            HedgePolicy.ADAPTIVE_STALL_DELAY.toNanos());
      }
      if (response.isStale()) {
        replicaSet.avoidCopy(copyIndex, context.loop().getNanos());
      }
      completeIfAgreed(response);
      responses[responseIndex] = response;
      finishCall();
    }

    @Override
    public void onFailure(DatabaseException error) {
      if (!Refusals.isBlocked(error)) {
        replicaSet.avoidCopy(copyIndex, context.loop().getNanos());
      }
      finishCall();
    }

    /** The second round does not wait for the third copy. */
    private void finishCall() {
      if (responseIndex < order.length + 2) {
        handleOutcome();
      }
    }
  }
}
