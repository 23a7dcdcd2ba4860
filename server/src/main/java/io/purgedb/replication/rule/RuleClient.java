package io.purgedb.replication.rule;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.replication.copy.QuorumContext;
import io.purgedb.replication.copy.Refusals;
import io.purgedb.replication.copy.ReplicaSet;
import io.purgedb.replication.copy.Vote;
import io.purgedb.replication.rule.RuleProtocol.ApplyRequest;
import io.purgedb.replication.rule.RuleProtocol.IdRequest;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleSelector;
import io.purgedb.rule.RuleTarget;
import io.purgedb.runtime.Futures;
import io.purgedb.transport.Method;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Sends the {@link RuleProtocol} to all copies of one shard. Failures have status 503. */
public record RuleClient(QuorumContext context, ReplicaSet replicaSet) {
  private static final int PAGE_TARGET_COUNT = 256;
  private static final int PAGE_RULE_COUNT = 256;
  private static final int PAGE_SELECTOR_BYTES = 512 << 10;

  /**
   * Completes once two copies have synced the covers of {@code targets}, and then {@code rules}.
   */
  public CompletableFuture<Void> applyRules(List<RuleTarget> targets, List<Rule> rules) {
    return addSavedSelectors(rules)
        .thenCompose(
            completeRules ->
                awaitQuorum(
                    copyIndex ->
                        applyPages(
                            copyIndex, RuleProtocol.ANY_INCARNATION, targets, completeRules)));
  }

  /** Only its selector tells a copy that a release follows an Apply, which it may have missed. */
  private CompletableFuture<List<Rule>> addSavedSelectors(List<Rule> rules) {
    Map<RuleId, Rule> rulesById = new LinkedHashMap<>();
    rules.forEach(rule -> rulesById.merge(rule.id(), rule, Rule::mergeRule));
    List<RuleId> releasedIds =
        rules.stream()
            .filter(rule -> rule.phase() == RulePhase.RELEASED)
            .filter(rule -> rule.selector() instanceof RuleSelector.None)
            .map(Rule::id)
            .toList();
    return releasedIds.isEmpty()
        ? completedFuture(rules)
        : readRules(releasedIds)
            .thenAccept(
                saved -> saved.forEach(rule -> rulesById.merge(rule.id(), rule, Rule::mergeRule)))
            .thenApply(_ -> List.copyOf(rulesById.values()));
  }

  private CompletableFuture<Vote> applyPages(
      int copyIndex, int incarnation, List<RuleTarget> targets, List<Rule> rules) {
    int targetCount = Math.min(targets.size(), PAGE_TARGET_COUNT);
    int ruleCount = targetCount < targets.size() ? 0 : computePageRuleCount(rules);
    ApplyRequest request =
        new ApplyRequest(
            replicaSet.getShard(),
            incarnation,
            targets.subList(0, targetCount),
            rules.subList(0, ruleCount));
    return callCopy(copyIndex, RuleProtocol.APPLY, request)
        .thenComposeAsync(
            vote ->
                targetCount == targets.size() && ruleCount == rules.size()
                    ? completedFuture(vote)
                    : applyPages(
                        copyIndex,
                        vote.getIncarnation(),
                        targets.subList(targetCount, targets.size()),
                        rules.subList(ruleCount, rules.size())),
            context.loop());
  }

  private static int computePageRuleCount(List<Rule> rules) {
    int ruleCount = 0;
    for (long sizeBytes = 0;
        ruleCount < Math.min(rules.size(), PAGE_RULE_COUNT) && sizeBytes < PAGE_SELECTOR_BYTES;
        ruleCount++) {
      sizeBytes += rules.get(ruleCount).selector().json().length;
    }
    return ruleCount;
  }

  /** Returns the merged states of the rules {@code ruleIds} on a quorum, ordered by id. */
  public CompletableFuture<List<Rule>> readRules(List<RuleId> ruleIds) {
    Map<RuleId, Rule> rulesById = new TreeMap<>();
    return awaitQuorum(copyIndex -> readPages(copyIndex, ruleIds, rulesById))
        .thenApply(_ -> List.copyOf(rulesById.values()));
  }

  /** Completes with the vote of the first page, which is the one that a peer voids first. */
  private CompletableFuture<Vote> readPages(
      int copyIndex, List<RuleId> ruleIds, Map<RuleId, Rule> rulesById) {
    return callCopy(copyIndex, RuleProtocol.READ, new IdRequest(replicaSet.getShard(), ruleIds))
        .thenCompose(
            page -> {
              page.rules().forEach(rule -> rulesById.merge(rule.id(), rule, Rule::mergeRule));
              return page.idCount() == ruleIds.size()
                  ? completedFuture(page.vote())
                  : readPages(copyIndex, ruleIds.subList(page.idCount(), ruleIds.size()), rulesById)
                      .thenApply(_ -> page.vote());
            });
  }

  /** Completes once every copy has run {@link ViolationSweep#dropViolations}. */
  public CompletableFuture<Void> enforceOnAllCopies(List<RuleId> ruleIds) {
    IdRequest request = new IdRequest(replicaSet.getShard(), ruleIds);
    return Futures.awaitAll(
        IntStream.range(0, replicaSet.getCopyCount())
            .mapToObj(copyIndex -> callCopy(copyIndex, RuleProtocol.ENFORCE, request))
            .toList());
  }

  /** Runs {@code operation} for every copy index, and completes when its votes form a quorum. */
  private CompletableFuture<Void> awaitQuorum(IntFunction<CompletableFuture<Vote>> operation) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    List<Vote> votes = new ArrayList<>();
    List<DatabaseException> errors = new ArrayList<>();
    int copyCount = replicaSet.getCopyCount();
    Runnable failIfImpossible =
        () -> {
          if (errors.size() > copyCount / 2 || votes.size() + errors.size() == copyCount) {
            result.completeExceptionally(
                DatabaseException.createUnavailable(
                    "Shard "
                        + replicaSet.getShard()
                        + " has no quorum. "
                        + (errors.isEmpty()
                            ? "A copy lost its disk."
                            : errors.getLast().getReason())));
          }
        };
    for (int copyIndex = 0; copyIndex < copyCount; copyIndex++) {
      context.handleOutcome(
          operation.apply(copyIndex),
          vote -> {
            if (vote.completesQuorum(votes)) {
              result.complete(null);
            }
            votes.add(vote);
            failIfImpossible.run();
          },
          error -> {
            errors.add(error);
            failIfImpossible.run();
          });
    }
    return result;
  }

  private <Q, R> CompletableFuture<R> callCopy(int copyIndex, Method<Q, R> method, Q request) {
    int nodeId = replicaSet.getNodeId(copyIndex);
    return context.rpc().isReachable(nodeId)
        ? context.rpc().call(nodeId, method, request, RuleProtocol.TIMEOUT_NANOS)
        : CompletableFuture.failedFuture(Refusals.createUnresponsive(nodeId));
  }
}
