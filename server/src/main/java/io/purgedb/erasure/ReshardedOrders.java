package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.HiddenIds;
import io.purgedb.model.RegistryRecords;
import io.purgedb.model.RuleId;
import io.purgedb.model.ShardId;
import io.purgedb.model.ShardSplit;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleTarget;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the unfinished orders of a frozen database continue in its complete copy with more shards,
 * which does not serve yet. Idempotent.
 */
public final class ReshardedOrders {
  /** Writes to the copy. The keys and shards are those of the frozen database. */
  public interface CopyWriter {
    /** Returns the state that the frozen database has for {@code key}. */
    CompletableFuture<Document> readState(DocumentKey key);

    /** Stores {@code change} of the state that the frozen database has for {@code key}. */
    CompletableFuture<?> storeChange(DocumentKey key, UnaryOperator<Document> change);

    CompletableFuture<?> storeRules(int shardIndex, List<Rule> rules);
  }

  private static final int PAGE_SIZE = 256;

  private final OrderResources resources;
  private final OrderRecords source;
  private final OrderRecords copy;
  private final CopyWriter writer;

  private final StepLimiter coverSteps;

  ReshardedOrders(
      OrderResources resources, OrderRecords source, OrderRecords copy, CopyWriter writer) {
    this.resources = resources;
    this.source = source;
    this.copy = copy;
    this.writer = writer;
    coverSteps = new StepLimiter(resources.loop(), PAGE_SIZE);
  }

  /** Converts the orders below {@code beforeId}, or all if that is null. */
  CompletableFuture<Void> convertOrders(@Nullable String beforeId) {
    return source
        .listUnfinishedJobs(beforeId, PAGE_SIZE)
        .thenApply(names -> names.stream().map(OrderIds::getPrefix).distinct().toList())
        .thenCompose(
            orderIds ->
                orderIds.isEmpty()
                    ? completedFuture(null)
                    : Futures.awaitAll(orderIds.stream().map(this::convertOrder).toList())
                        .thenCompose(_ -> convertOrders(orderIds.getLast())));
  }

  /** A request is stored before its record. */
  private CompletableFuture<Void> convertOrder(String orderId) {
    return source
        .findRecord(orderId)
        .thenCompose(
            order ->
                order.isEmpty() || order.get().isRunning()
                    ? convertRunningOrder(orderId)
                    : convertSavedOrder(order.get()));
  }

  /**
   * Unlike a restore, a reshard returns no match of a saved {@code leaves_only} order, and loses no
   * retained target.
   */
  private CompletableFuture<Void> convertSavedOrder(OrderRecord order) {
    return (order.submission().isLeavesOnly() || order.retainsTargets())
            && order.phase() instanceof OrderRecord.Saved saved
            && source.computeDatabaseInstance().equals(saved.databaseInstance())
        ? replaceBody(
            HiddenIds.createId(RegistryRecords.RECEIPT_PREFIX + order.getId()),
            order.withPhase(saved.withDatabaseInstance(copy.computeDatabaseInstance())))
        : completedFuture(null);
  }

  private CompletableFuture<Void> convertRunningOrder(String orderId) {
    return source
        .findRequest(orderId)
        .thenCompose(
            request ->
                request
                    .filter(each -> each.createSplit(source.database()).isIdentity())
                    .map(this::convertRequest)
                    .orElse(completedFuture(null)));
  }

  /** An order without a decision has had no effect, and scans again. */
  private CompletableFuture<Void> convertRequest(OrderRequest request) {
    String orderId = request.order().getId();
    return source
        .findDecision(orderId)
        .thenCompose(
            decision ->
                decision.map(each -> convertDecision(request, each)).orElse(completedFuture(true)))
        .thenCompose(
            canContinue ->
                canContinue
                    ? convertTargets(request)
                        .thenCompose(
                            targets ->
                                replaceBody(
                                    OrderRecords.createRequestId(orderId),
                                    request.convertRequest(copy.database(), targets)))
                    : completedFuture(null));
  }

  /**
   * Returns the targets with their new keys. The stored documents go first, and the one counted key
   * of each absent id last, as {@link OrderRequest#countPurgedTargets} expects.
   */
  private CompletableFuture<List<Target>> convertTargets(OrderRequest request) {
    ShardSplit split = request.createSplit(copy.database());
    List<List<Target>> keyLists = new ArrayList<>();
    return Futures.runInSequence(
            Target.groupBySize(request.targets()),
            group ->
                Futures.collectAll(
                        group.stream()
                            .map(target -> convertTarget(request, split, target))
                            .toList())
                    .thenAccept(keyLists::addAll))
        .thenApply(
            _ ->
                Stream.of(
                        keyLists.stream().filter(keys -> keys.size() == 1).map(List::getFirst),
                        keyLists.stream().flatMap(keys -> keys.stream().skip(1)),
                        keyLists.stream().filter(keys -> keys.size() > 1).map(List::getFirst))
                    .flatMap(targets -> targets)
                    .toList());
  }

  /** A stored document has its id, and every child has the covers of a purged target. */
  private CompletableFuture<List<Target>> convertTarget(
      OrderRequest request, ShardSplit split, Target target) {
    return writer
        .readState(target.key())
        .thenApply(
            state ->
                state.leaves().isEmpty()
                        && !state.covers().orderIds().contains(request.order().getRuleId())
                    ? target.listSuccessors(split)
                    : List.of(target.withKey(split.convertState(state).getFirst().key())));
  }

  /**
   * Only some shards may have applied the decision. The others block no write in the copy, so they
   * must have it before they serve. Returns false for the decision of a predecessor of the frozen
   * database, which lacks the matches that a restore has added.
   */
  private CompletableFuture<Boolean> convertDecision(OrderRequest request, Decision decision) {
    return isDecidedInSource(request)
        .thenCompose(
            isDecided ->
                isDecided
                    ? new RuleChanges(
                            source.database(),
                            List.of(request),
                            Map.of(decision.orderId(), decision))
                        .applyDecisions(this::storeCoversAndRules)
                        .thenCompose(
                            _ ->
                                replaceBody(
                                    OrderRecords.createDecisionId(decision.orderId()),
                                    decision.toAppliedDecision(
                                        request.createSplit(copy.database()))))
                        .thenApply(_ -> true)
                    : completedFuture(false));
  }

  private CompletableFuture<Boolean> isDecidedInSource(OrderRequest request) {
    if (source.computeDatabaseInstance().equals(request.databaseInstance())) {
      return completedFuture(true);
    }
    List<RuleId> ruleIds = List.of(request.order().getRuleId());
    return Futures.concatenateAll(
            request.order().submission().listRuleShards().stream()
                .map(index -> new ShardId(source.database().id(), index))
                .map(shard -> resources.rules().readRules(shard, ruleIds))
                .toList())
        .thenApply(rules -> rules.stream().anyMatch(BatchPreparer::isEnforced));
  }

  private CompletableFuture<Void> storeCoversAndRules(
      ShardId shard, List<RuleTarget> targets, List<Rule> rules) {
    return Futures.awaitAll(targets.stream().map(this::storeCover).toList())
        .thenCompose(_ -> writer.storeRules(shard.index(), rules))
        .thenRun(() -> {});
  }

  private CompletableFuture<?> storeCover(RuleTarget target) {
    return coverSteps.submitStep(
        () -> writer.storeChange(target.key(), state -> state.applyCovers(target.createCovers())));
  }

  private CompletableFuture<Void> replaceBody(byte[] id, Object body) {
    return writer
        .storeChange(
            source.database().computeKey(id), state -> OrderRecords.replaceBodies(state, body))
        .thenRun(() -> {});
  }
}
