package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.index.IndexManager;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.replication.copy.CopyRules;
import io.purgedb.replication.copy.FieldHistory;
import io.purgedb.rule.RuleSet;
import io.purgedb.rule.Term;
import io.purgedb.rule.TermCondition;
import io.purgedb.storage.ShardStore;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides which files of a copy must be rewritten for some saved orders. Use it on the worker's
 * loop.
 */
record ErasurePlanner(WorkerParts parts) {
  /**
   * What is left to do once the eraser has passed the copy's purge records.
   *
   * @param indexOrdinals the documents whose former states must leave the indexes, or null for all
   * @param indexRewriteListener must run after the rewrite of the indexes
   * @param logRewriteListener must run after that of the log, which follows; null if the log needs
   *     none
   * @param hasSelector whether an order has a selector in the shard, whose unused chunks may then
   *     belong to a match
   */
  record Plan(
      @Nullable IntSet indexOrdinals,
      Runnable indexRewriteListener,
      @Nullable Runnable logRewriteListener,
      boolean hasSelector) {
    /**
     * A store rewrites its log for a dropped copy by itself, and every pass of an index removes
     * one.
     */
    static final Plan FORMER_COPY = new Plan(IntSet.of(), () -> {}, null, false);
  }

  /** {@code copy} must have applied the purges of {@code group}. */
  CompletableFuture<Plan> planErasure(ShardStore copy, OrderGroup group) {
    CopyRules rules = parts.replication().findRules(copy.getShard());
    if (rules == null) {
      throw DatabaseException.createUnavailable(
          "The copy of shard " + copy.getShard() + " was removed.");
    }
    FieldHistory history = rules.getFieldHistory();
    List<RuleId> ruleIds = group.findRuleIds(copy.getShard().index());
    if (ruleIds == null) {
      return completedFuture(planFullRewrite(copy, history, group));
    }
    RuleSet ruleSet = rules.getRuleSet();
    TermCondition.AnyOf matches =
        new TermCondition.AnyOf(
            ruleIds.stream()
                .filter(id -> ruleSet.findPhase(id) != RulePhase.CANCELLED)
                .map(ruleSet::getTermCondition)
                .toList());
    if (matches.operands().isEmpty()) {
      return completedFuture(planIndexRewrite(history, matches, IntList.of(), false));
    }
    TermCondition complete = matches.restrictToPaths(history::isComplete);
    if (complete.isUniversal()) {
      return completedFuture(planFullRewrite(copy, history, group));
    }
    IndexManager indexes = parts.indexes();
    // The audit repeats this step while the index is far behind, which costs less than a rewrite.
    CompletableFuture<Void> catchUp =
        indexes.findStatus(copy, IndexManager.FIELD_INDEX) == null
            ? completedFuture(null)
            : indexes.getQueries().awaitCurrent(copy, IndexManager.FIELD_INDEX);
    return catchUp
        .thenCompose(
            _ ->
                indexes
                    .getQueries()
                    .findCandidates(
                        copy,
                        matches.restrictToPaths(
                            path -> path == Term.PARTITION_PATH || history.isComplete(path))))
        .thenCompose(
            ordinals ->
                ordinals == null || !(ordinals.isEmpty() || parts.store().hasSpaceForWrites())
                    ? completedFuture(planFullRewrite(copy, history, group))
                    : eraseHistories(copy, rules, ordinals)
                        .thenApply(
                            _ ->
                                complete.equals(complete.restrictToPaths(history::isComplete))
                                    ? planIndexRewrite(history, complete, ordinals, true)
                                    : planFullRewrite(copy, history, group)));
  }

  /**
   * These documents have the values of a selector without matching it, so an earlier revision may
   * match.
   */
  private CompletableFuture<Void> eraseHistories(
      ShardStore copy, CopyRules rules, IntList ordinals) {
    CompletableFuture<Void> last = completedFuture(null);
    for (DocumentKey key : ordinals.intStream().mapToObj(copy::getKey).toList()) {
      last =
          last.thenComposeAsync(
              _ -> {
                parts.replication().getRestoreProtocol().recordRewrite(copy, key);
                return rules.eraseHistory(parts.store(), key);
              },
              parts.loop());
    }
    return last;
  }

  private static Plan planIndexRewrite(
      FieldHistory history, TermCondition condition, IntList candidates, boolean hasSelector) {
    IntSet ordinals = history.findUnerasedOrdinals(condition);
    if (ordinals == null) {
      return new Plan(null, history.startIndexRewrite(), null, hasSelector);
    }
    ordinals.addAll(candidates);
    return new Plan(ordinals, () -> {}, null, hasSelector);
  }

  private Plan planFullRewrite(ShardStore copy, FieldHistory history, OrderGroup group) {
    DatabaseInfo database = parts.metadata().getCurrent().getDatabase(copy.getShard().databaseId());
    return new Plan(
        null,
        history.startIndexRewrite(),
        group.includesSuperseded()
            ? history.startTracking(ErasureFields.listFields(database))
            : null,
        group.includesSuperseded());
  }
}
