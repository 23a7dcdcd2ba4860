package io.purgedb.replication.quorum;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.copy.Vote;
import io.purgedb.replication.quorum.QuorumProtocol.Detail;
import io.purgedb.replication.quorum.QuorumProtocol.MergeRequest;
import io.purgedb.replication.quorum.QuorumProtocol.ReadRequest;
import io.purgedb.replication.quorum.QuorumProtocol.ReadResponse;
import io.purgedb.transport.Method;
import io.purgedb.transport.PeerHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to merge the states of two copies and to make the result durable on two. A failed
 * attempt starts the next, until the request times out.
 */
final class ReadRepair implements PeerHealth.Watcher {
  private final QuorumContext context;
  private final ReplicaSet replicaSet;
  private final DocumentKey key;
  private final byte[] id;
  private final long startNanos;
  private final CompletableFuture<Document> result;
  private final List<ReadResponse> responses = new ArrayList<>();
  private final List<Vote> holders = new ArrayList<>();

  /** The number of unanswered calls to each copy. */
  private final int[] pendingCounts;

  private DatabaseException lastError = Refusals.createMismatch();
  private boolean isMerged;
  private boolean isAbandoned;
  private boolean hasRefusal;

  /** The request that each attempt sends, or null if it reads the state from two copies. */
  private @Nullable MergeRequest givenRequest;

  ReadRepair(
      QuorumContext context,
      ReplicaSet replicaSet,
      DocumentKey key,
      byte[] id,
      long startNanos,
      CompletableFuture<Document> result) {
    this.context = context;
    this.replicaSet = replicaSet;
    this.key = key;
    this.id = id;
    this.startNanos = startNanos;
    this.result = result;
    this.pendingCounts = new int[replicaSet.getCopyCount()];
  }

  /**
   * Completes once two copies have merged and synced the state of {@code request}. An attempt that
   * a copy has refused is not repeated.
   */
  static CompletableFuture<Document> storeOnQuorum(
      QuorumContext context, ReplicaSet replicaSet, MergeRequest request) {
    CompletableFuture<Document> result = new CompletableFuture<>();
    ReadRepair repair =
        new ReadRepair(
            context,
            replicaSet,
            request.document().key(),
            request.id(),
            context.loop().getNanos(),
            result);
    repair.givenRequest = request;
    repair.start();
    return result;
  }

  void start() {
    if (!replicaSet.hasReachableQuorum()) {
      // One copy's state completes nothing, and the requests of all coordinators would overload it.
      recordUnresponsiveCopy();
      retryIfStalled();
      return;
    }
    if (givenRequest != null) {
      storeMerged(givenRequest, List.of());
    } else {
      ReadRequest request =
          new ReadRequest(replicaSet.getShard(), key, Detail.REPAIR, false, ReadRequest.ANY_DIGEST);
      callCopies(QuorumProtocol.READ, request, this::receiveState, _ -> {});
    }
    context.getQuorumHealth().watch(this, context.loop().getNanos());
  }

  @Override
  public boolean isFinished() {
    return isAbandoned || result.isDone();
  }

  @Override
  public void onHedgeDelay() {
    retryIfStalled();
    context.getQuorumHealth().watch(this, context.loop().getNanos());
  }

  private void receiveState(ReadResponse response) {
    Document state = Objects.requireNonNull(response.document());
    if (response.vote().isSoleCopy()) {
      result.complete(state);
    }
    for (ReadResponse other : responses) {
      if (other.ruleDigest() != response.ruleDigest()) {
        lastError = Refusals.createRuleMismatch();
      }
      if (!isMerged && other.formsQuorumWith(response)) {
        isMerged = true;
        Document merged = state.merge(Objects.requireNonNull(other.document()));
        storeMerged(
            new MergeRequest(
                replicaSet.getShard(),
                merged,
                id,
                List.of(response.vote(), other.vote()),
                response.ruleDigest()),
            List.of(response, other));
        return;
      }
    }
    responses.add(response);
  }

  private void storeMerged(MergeRequest request, List<ReadResponse> sources) {
    Document merged = request.document();
    for (ReadResponse source : sources) {
      if (source.digest() == merged.computeDigest()) {
        addHolder(source.vote(), merged);
      }
    }
    if (!result.isDone()) {
      callCopies(
          QuorumProtocol.MERGE,
          request,
          response -> {
            if (response.isStored()) {
              addHolder(response.vote(), merged);
            } else {
              hasRefusal = true;
            }
          },
          error -> {
            if (Refusals.isDiskFull(error) && givenRequest == null) {
              holders.forEach(holder -> completeIfSaved(holder.copyIndex(), merged));
            }
          });
    }
  }

  /** A state needs no repair if the third copy synced it before it became unreachable. */
  private void completeIfSaved(int holderIndex, Document merged) {
    pendingCounts[holderIndex]++;
    callCopy(
        holderIndex,
        QuorumProtocol.CHECK_SAVED,
        new QuorumProtocol.StateRequest(replicaSet.getShard(), key, merged.computeDigest()),
        isSaved -> {
          if (isSaved) {
            result.complete(merged);
          }
        },
        _ -> {});
  }

  private void addHolder(Vote vote, Document merged) {
    if (vote.completesQuorum(holders)) {
      result.complete(merged);
    }
    holders.add(vote);
  }

  /** Returns the usable copies that are not yet holders of the merged state. */
  private List<Integer> listTargets() {
    recordUnresponsiveCopy();
    List<Integer> targets = new ArrayList<>();
    for (int copyIndex = 0; copyIndex < pendingCounts.length; copyIndex++) {
      int candidate = copyIndex;
      if (replicaSet.isUsable(copyIndex)
          && holders.stream().noneMatch(holder -> holder.copyIndex() == candidate)) {
        targets.add(copyIndex);
      }
    }
    return targets;
  }

  private <Q, R> void callCopies(
      Method<Q, R> method, Q request, Consumer<R> onResponse, Consumer<DatabaseException> onError) {
    List<Integer> targets = listTargets();
    targets.forEach(copyIndex -> pendingCounts[copyIndex]++);
    targets.forEach(copyIndex -> callCopy(copyIndex, method, request, onResponse, onError));
  }

  /** Requires that {@code pendingCounts} includes this call. */
  private <Q, R> void callCopy(
      int copyIndex,
      Method<Q, R> method,
      Q request,
      Consumer<R> onResponse,
      Consumer<DatabaseException> onError) {
    context.handleOutcome(
        context
            .rpc()
            .call(replicaSet.getNodeId(copyIndex), method, request, QuorumProtocol.TIMEOUT_NANOS),
        response -> {
          if (!isFinished()) {
            onResponse.accept(response);
          }
          finishCall(copyIndex);
        },
        error -> {
          lastError = error;
          if (!isFinished()) {
            onError.accept(error);
          }
          finishCall(copyIndex);
        });
  }

  private void recordUnresponsiveCopy() {
    for (int copyIndex = 0; copyIndex < pendingCounts.length; copyIndex++) {
      if (!replicaSet.isResponsive(copyIndex)) {
        lastError = Refusals.createUnresponsive(replicaSet.getNodeId(copyIndex));
      }
    }
  }

  private void finishCall(int copyIndex) {
    pendingCounts[copyIndex]--;
    retryIfStalled();
  }

  private void retryIfStalled() {
    for (int copyIndex = 0; copyIndex < pendingCounts.length; copyIndex++) {
      if (pendingCounts[copyIndex] > 0 && replicaSet.isUsable(copyIndex)) {
        return;
      }
    }
    if (hasRefusal && givenRequest != null) {
      result.completeExceptionally(Refusals.createMismatch());
    } else if (!isFinished()) {
      isAbandoned = true;
      ReadRepair next = new ReadRepair(context, replicaSet, key, id, startNanos, result);
      next.givenRequest = givenRequest;
      context.retryPolicy().retry(replicaSet, startNanos, lastError, result, next::start);
    }
  }
}
