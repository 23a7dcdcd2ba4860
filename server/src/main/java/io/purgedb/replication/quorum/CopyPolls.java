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
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Method;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;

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
    return Futures.awaitMatches(
        IntStream.range(0, replicaSet.getCopyCount())
            .filter(replicaSet::isUsable)
            .map(replicaSet::getNodeId)
            .mapToObj(
                nodeId -> context.rpc().call(nodeId, method, request, QuorumProtocol.TIMEOUT_NANOS))
            .toList(),
        isConfirmation,
        requiredCount);
  }
}
