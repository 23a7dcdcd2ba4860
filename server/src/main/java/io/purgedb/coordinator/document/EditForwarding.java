package io.purgedb.coordinator.document;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.quorum.DocumentReader;
import io.purgedb.replication.quorum.EditProtocol;
import io.purgedb.transport.PeerHealth;
import io.purgedb.transport.Rpc;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Hands one edit to a copy of its shard, and bypasses a copy that declines it or falls silent. */
final class EditForwarding implements PeerHealth.Watcher {
  static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A saturated copy falls silent briefly, and bypassing it then would double its set's work. */
  private static final long BYPASS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private final QuorumContext context;
  private final DocumentReader reader;
  private final ReplicaSet replicaSet;
  private final PeerHealth health;
  private final WriteRouting routing;
  private final DocumentKey key;
  private final long requestId;
  private final long holdVersion;
  private final AccessGrant grant;
  private final long startNanos;
  private final CompletableFuture<EditResult> result = new CompletableFuture<>();
  private Edit edit;
  private long assumption;
  private boolean mayBeStored;

  /** Identifies the attempt whose response counts. */
  private int attemptNumber;

  /** The copy of the attempt in flight, or -1. */
  private int targetIndex = -1;

  /** One bit for each copy index that failed since the last backoff. */
  private int failedCopies;

  /** That of the attempt in flight. */
  private long fenceVersion;

  private boolean isWatched;
  private long lastResponsiveNanos;

  EditForwarding(
      QuorumContext context,
      DocumentReader reader,
      ReplicaSet replicaSet,
      WriteRouting routing,
      DocumentKey key,
      Edit edit,
      long holdVersion,
      AccessGrant grant) {
    this.grant = context.hasLevel7() ? grant : AccessGrant.INTERNAL;
    this.context = context;
    this.reader = reader;
    this.replicaSet = replicaSet;
    this.health = context.getForwardingHealth();
    this.routing = routing;
    this.key = key;
    this.holdVersion = holdVersion;
    this.requestId = context.loop().getRandom().nextLong();
    this.edit =
        edit instanceof Edit.Update update && update.creationHash() != 0 && !context.hasLevel7()
            ? update.withoutCreationHash()
            : edit;
    this.startNanos = context.loop().getNanos();
    this.lastResponsiveNanos = startNanos;
  }

  CompletableFuture<EditResult> start() {
    sendTo(getOrder(startNanos)[0]);
    return result;
  }

  @Override
  public boolean isFinished() {
    return result.isDone();
  }

  @Override
  public void onHedgeDelay() {
    long nowNanos = context.loop().getNanos();
    if (targetIndex < 0 || replicaSet.isUsable(targetIndex)) {
      lastResponsiveNanos = nowNanos;
    } else if (nowNanos - lastResponsiveNanos >= BYPASS_DELAY_NANOS) {
      mayBeStored = true;
      bypassTarget(Refusals.createUnresponsive(replicaSet.getNodeId(targetIndex)));
    }
    context.getQuorumHealth().watch(this, nowNanos);
  }

  private int[] getOrder(long nowNanos) {
    return routing == WriteRouting.LOCAL_COPY
        ? replicaSet.getLocalFirstOrder(health, nowNanos)
        : replicaSet.getPlacementOrder(nowNanos);
  }

  private void sendTo(int copyIndex) {
    int attempt = ++attemptNumber;
    int nodeId = replicaSet.getNodeId(copyIndex);
    targetIndex = copyIndex;
    if (!replicaSet.isResponsive(copyIndex)) {
      bypassTarget(Refusals.createUnresponsive(nodeId));
      return;
    }
    fenceVersion = grant.getFenceVersion().getAsLong();
    if (isFenced()) {
      repeatAccessCheck(attempt, copyIndex);
      return;
    }
    boolean isRemote = nodeId != context.rpc().getLocalNodeId();
    long requestNanos = attempt == 1 ? startNanos : context.loop().getNanos();
    if (isRemote) {
      health.recordRequest(nodeId, requestNanos);
      if (!isWatched) {
        isWatched = true;
        context.getQuorumHealth().watch(this, requestNanos);
      }
    }
    EditProtocol.Request request =
        new EditProtocol.Request(
            replicaSet.getShard(),
            key,
            edit,
            requestId,
            assumption,
            mayBeStored,
            holdVersion,
            fenceVersion);
    context.handleOutcome(
        context.rpc().call(nodeId, EditProtocol.EDIT, request, TIMEOUT_NANOS),
        response -> {
          if (isRemote) {
            long nowNanos = context.loop().getNanos();
            health.recordResponse(nodeId, nowNanos - requestNanos, nowNanos);
          }
          receiveResponse(attempt, response);
        },
        error -> receiveError(attempt, error));
  }

  private boolean isFenced() {
    return context.rpc().getLeaseFence().isAbove(fenceVersion);
  }

  private void repeatAccessCheck(int attempt, int copyIndex) {
    context.handleOutcome(
        grant.repeatCheck().get().whenCompleteAsync((_, _) -> {}, context.loop()),
        _ -> {
          if (isCurrentAttempt(attempt)) {
            sendTo(copyIndex);
          }
        },
        error ->
            result.completeExceptionally(
                mayBeStored
                    ? DatabaseException.createUnavailable(
                        "The outcome of the request is unknown. " + error.getReason())
                    : error));
  }

  private void receiveResponse(int attempt, EditProtocol.Response response) {
    switch (response) {
      case EditProtocol.Saved(EditResult saved) -> result.complete(saved);
      case EditProtocol.Resend(long currentAssumption) -> {
        if (edit instanceof Edit.Update update && update.expectedPurgeState() != null) {
          checkPurgeState(attempt, currentAssumption, update);
        } else {
          resendEdit(attempt, currentAssumption);
        }
      }
    }
  }

  /**
   * The read follows the state that {@code currentAssumption} names, so it includes its purges. A
   * later purge invalidates that assumption. The first assumption holds only without any purge.
   */
  private void checkPurgeState(int attempt, long currentAssumption, Edit.Update update) {
    context.handleOutcome(
        reader.readDocument(replicaSet, key, edit.id(), false),
        document -> {
          DatabaseException conflict = update.findPurgeConflict(document);
          if (conflict == null) {
            resendEdit(attempt, currentAssumption);
          } else {
            receiveError(attempt, conflict);
          }
        },
        error -> receiveError(attempt, error));
  }

  private void resendEdit(int attempt, long currentAssumption) {
    if (!isCurrentAttempt(attempt)) {
      return;
    }
    assumption = currentAssumption;
    if (edit instanceof Edit.PurgeAll purge) {
      // Every attempt that can have an effect names this epoch.
      edit = new Edit.PurgeAll(edit.id(), Math.toIntExact(assumption), key, purge.orderId());
    }
    sendTo(targetIndex);
  }

  private boolean isCurrentAttempt(int attempt) {
    return attempt == attemptNumber && !result.isDone();
  }

  private void receiveError(int attempt, DatabaseException error) {
    if (!isCurrentAttempt(attempt)) {
      return;
    }
    if (error.getStatus() < 500) {
      result.completeExceptionally(error);
    } else if (Refusals.isFinal(error)) {
      result.completeExceptionally(DatabaseException.createUnavailable(error.getReason()));
    } else {
      mayBeStored |= !Refusals.isDefinite(error);
      if (isFenced()) {
        sendTo(targetIndex);
      } else {
        bypassTarget(error);
      }
    }
  }

  private void bypassTarget(DatabaseException cause) {
    long nowNanos = context.loop().getNanos();
    if (!Refusals.isBlocked(cause)) {
      replicaSet.avoidCopy(targetIndex, nowNanos);
    }
    failedCopies |= 1 << targetIndex;
    targetIndex = -1;
    attemptNumber++;
    for (int copyIndex : getOrder(nowNanos)) {
      if ((failedCopies & 1 << copyIndex) == 0 && replicaSet.isResponsive(copyIndex)) {
        retryOn(copyIndex, cause);
        return;
      }
    }
    failedCopies = 0;
    if (Refusals.isDiskFull(cause) || (Rpc.isShed(cause) && !context.retryPolicy().isBulk())) {
      result.completeExceptionally(cause);
    } else {
      retryOn(getOrder(nowNanos)[0], cause);
    }
  }

  private void retryOn(int copyIndex, DatabaseException cause) {
    context
        .retryPolicy()
        .retry(
            replicaSet,
            startNanos,
            cause,
            result,
            () -> {
              if (!result.isDone()) {
                sendTo(copyIndex);
              }
            });
  }
}
