package io.purgedb.replication.quorum;

import io.purgedb.model.Document;
import io.purgedb.model.Revision;
import io.purgedb.model.RuleId;
import io.purgedb.model.RuleRecords;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.copy.ShardCopy;
import io.purgedb.replication.copy.Vote;
import io.purgedb.replication.quorum.QuorumProtocol.AppliedQuery;
import io.purgedb.replication.quorum.QuorumProtocol.Detail;
import io.purgedb.replication.quorum.QuorumProtocol.ReadRequest;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleCodec;
import io.purgedb.transport.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** The questions that an edit asks every copy of its shard. A copy that fails confirms nothing. */
record CopyPolls(QuorumContext context, ReplicaSet replicaSet) {

  /** Returns whether a copy applied {@code revision} for the request with {@code requestId}. */
  CompletableFuture<Boolean> isAppliedOnAnyCopy(long requestId, Revision revision) {
    AppliedQuery query =
        new AppliedQuery(replicaSet.getShard(), AppliedRequests.computeTag(requestId, revision));
    return pollCopies(QuorumProtocol.QUERY_APPLIED, query, isApplied -> isApplied, 1);
  }

  /** Returns whether every copy has synced exactly the state {@code document}. */
  CompletableFuture<Boolean> isSyncedOnEveryCopy(Document document) {
    long digest = document.computeDigest();
    return pollCopies(
        QuorumProtocol.READ,
        new ReadRequest(
            replicaSet.getShard(), document.key(), Detail.DIGEST, false, ReadRequest.ANY_DIGEST),
        response -> response.digest() == digest,
        replicaSet.getCopyCount());
  }

  /**
   * Returns whether a quorum has the state of the rule {@code ruleId} that {@code copy} has now.
   */
  CompletableFuture<Boolean> isRuleCurrent(ShardCopy copy, RuleId ruleId) {
    Rule rule = copy.rules.getRuleSet().findRule(ruleId);
    long digest =
        rule == null ? Document.ABSENT_DIGEST : RuleCodec.encodeRecord(rule).computeDigest();
    Vote vote = copy.getVote();
    return pollCopies(
        QuorumProtocol.READ,
        new ReadRequest(
            replicaSet.getShard(),
            RuleRecords.computeKey(ruleId),
            Detail.DIGEST,
            false,
            ReadRequest.ANY_DIGEST),
        response -> response.digest() == digest && vote.completesQuorum(List.of(response.vote())),
        1);
  }

  private <Q, R> CompletableFuture<Boolean> pollCopies(
      Method<Q, R> method, Q request, Predicate<R> isConfirmation, int requiredCount) {
    CompletableFuture<Boolean> isConfirmed = new CompletableFuture<>();
    AtomicInteger missingCount = new AtomicInteger(requiredCount);
    List<CompletableFuture<Void>> calls = new ArrayList<>();
    for (int copyIndex = 0; copyIndex < replicaSet.getCopyCount(); copyIndex++) {
      if (replicaSet.isUsable(copyIndex)) {
        calls.add(
            context
                .rpc()
                .call(
                    replicaSet.getNodeId(copyIndex), method, request, QuorumProtocol.TIMEOUT_NANOS)
                .thenAccept(
                    response -> {
                      if (isConfirmation.test(response) && missingCount.decrementAndGet() == 0) {
                        isConfirmed.complete(true);
                      }
                    }));
      }
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> isConfirmed.complete(false));
    return isConfirmed;
  }
}
