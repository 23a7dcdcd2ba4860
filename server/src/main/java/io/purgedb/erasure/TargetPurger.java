package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.FeatureLevels;
import io.purgedb.model.HeldLeaf;
import io.purgedb.model.RuleId;
import io.purgedb.model.RulePhase;
import io.purgedb.model.ShardId;
import io.purgedb.rule.DeferredTargets;
import io.purgedb.rule.HoldSet;
import io.purgedb.rule.LegalHold;
import io.purgedb.rule.Rule;
import io.purgedb.rule.RuleAdmission;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.Futures;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Purges the targets of one order by edits, which the copies refuse under a legal hold. Every call
 * is idempotent. Thread-safe.
 *
 * @param databaseInstance identifies the database that accepted or saved the order; null if unknown
 */
record TargetPurger(
    OrderResources resources,
    OrderRecords records,
    OrderRecord order,
    @Nullable String databaseInstance) {
  /**
   * A target that the holds {@code holdNames} cover.
   *
   * @param retainingId the other order that retains it as one of its {@link MissingTargets}
   */
  private record HeldTarget(DocumentKey key, List<String> holdNames, @Nullable RuleId retainingId) {
    HeldTarget(DocumentKey key, List<String> holdNames) {
      this(key, holdNames, null);
    }
  }

  private static final int MAX_CONCURRENT_SHARD_COUNT = 4;

  TargetPurger(OrderResources resources, OrderRecords records, OrderRecord order) {
    this(
        resources,
        records,
        order,
        order.phase() instanceof OrderRecord.Saved saved ? saved.databaseInstance() : null);
  }

  /** Throws status 503 if this node lacks a hold that preceded {@code request}. */
  static TargetPurger createForRequest(
      OrderResources resources, OrderRecords records, OrderRequest request) {
    if (records.computeDatabaseInstance().equals(request.databaseInstance())
        && records.queries().getMetadata().getCurrent().version() < request.getHoldVersion()) {
      throw DatabaseException.createUnavailable("The node lacks a change of the legal holds.");
    }
    return new TargetPurger(
        resources,
        records,
        request.order().withShardCount(records.database().getShardCount()),
        request.databaseInstance());
  }

  /**
   * Purges each of {@code targets}, or saves it among the {@link DeferredTargets} of the order's
   * rule in its shard. Returns whether it deferred any.
   */
  CompletableFuture<Boolean> purgeOrDeferTargets(
      List<Target> targets, Map<DocumentKey, String> feedIdsByKey) {
    return createMissingTargets()
        .selectKeysToDefer(targets)
        .thenCompose(
            missingKeys ->
                purgeTargets(
                        targets.stream().filter(each -> !missingKeys.contains(each.key())).toList(),
                        feedIdsByKey)
                    .thenCompose(held -> deferTargets(missingKeys, held)));
  }

  private CompletableFuture<Boolean> deferTargets(
      Set<DocumentKey> missingKeys, List<HeldTarget> held) {
    // A copy of release 0.6.0 admits the next purge of a target that another order retains.
    Stream<DocumentKey> unprotectedKeys =
        hasLevel7()
            ? Stream.empty()
            : held.stream().filter(target -> target.retainingId != null).map(HeldTarget::key);
    return deferKeys(unprotectedKeys, DeferredTargets::createMissing)
        .thenCompose(
            _ ->
                deferKeys(
                    Stream.concat(
                        missingKeys.stream().sorted(), held.stream().map(HeldTarget::key)),
                    keys -> DeferredTargets.fromKeys(keys.stream())))
        .thenApply(_ -> !missingKeys.isEmpty() || !held.isEmpty());
  }

  private MissingTargets createMissingTargets() {
    return new MissingTargets(resources, records, order, records.isRestoredFrom(databaseInstance));
  }

  private boolean hasLevel7() {
    return records.queries().getMetadata().getCurrent().hasFeatureLevel(FeatureLevels.LEVEL_7);
  }

  /**
   * Purges the deferred targets that no hold covers, and counts the others, which then refuse
   * writes until their purge. Those include the {@link MissingTargets}. A shard that fails keeps no
   * other from its purges.
   */
  CompletableFuture<OrderRecord.Retention> purgeDeferredTargets() {
    StepLimiter limiter = new StepLimiter(resources.loop(), MAX_CONCURRENT_SHARD_COUNT);
    MissingTargets missing = createMissingTargets();
    return Futures.concatenateAll(
            order.submission().listRuleShards().stream()
                .map(index -> limiter.submitStep(() -> purgeDeferredTargets(index, missing)))
                .toList())
        .thenCompose(
            refused ->
                purgeKeys(missing.listUnusedKeys())
                    .thenCompose(
                        _ ->
                            deferKeys(
                                missing.listKeysToMark().stream(), DeferredTargets::createMissing))
                    .thenApply(
                        _ -> {
                          List<HeldTarget> held = new ArrayList<>(refused);
                          missing
                              .collectHoldNames()
                              .forEach((key, names) -> held.add(new HeldTarget(key, names)));
                          return createRetention(held, missing);
                        }));
  }

  private CompletableFuture<List<HeldTarget>> purgeKeys(List<DocumentKey> keys) {
    return purgeTargets(keys.stream().map(key -> new Target(key, null, null)).toList(), Map.of());
  }

  private OrderRecord.Retention createRetention(List<HeldTarget> held, MissingTargets missing) {
    List<String> names =
        held.stream().flatMap(target -> target.holdNames.stream()).distinct().sorted().toList();
    ClusterMetadata state = records.queries().getMetadata().getCurrent();
    HoldSet holds = state.getCurrentState(records.database()).getHolds();
    boolean hasOnlyHashedHolds =
        names.stream()
            .map(holds::findHold)
            .allMatch(hold -> hold != null && !hold.scope().hasPlainSelector());
    boolean hasAllNames =
        held.stream()
            .allMatch(target -> target.holdNames.size() < LegalHold.MAX_REPORTED_NAME_COUNT);
    return new OrderRecord.Retention(
        held.stream().map(target -> target.key.low()).distinct().count(),
        names,
        null,
        hasOnlyHashedHolds ? true : null,
        missing.createFindings(name -> hasAllNames && !names.contains(name)));
  }

  private CompletableFuture<List<HeldTarget>> purgeDeferredTargets(
      int shardIndex, MissingTargets missing) {
    ShardId shard = new ShardId(records.database().id(), shardIndex);
    return readDeferredTargets(shard, order.getRuleId())
        .thenCompose(
            deferred ->
                missing
                    .classifyTargets(deferred)
                    .thenCompose(leaves -> saveHeldLeaves(shard, deferred, leaves))
                    .thenCompose(
                        _ ->
                            purgeKeys(
                                deferred.keys().stream()
                                    .filter(key -> !missing.isMissing(key))
                                    .toList())))
        .thenCompose(held -> resolveRetainingOrders(shard, held));
  }

  private CompletableFuture<DeferredTargets> readDeferredTargets(ShardId shard, RuleId ruleId) {
    return resources
        .rules()
        .readRules(shard, List.of(ruleId))
        .thenApply(
            rules ->
                rules.stream()
                    .reduce(Rule::mergeRule)
                    .map(Rule::deferredTargets)
                    .orElse(DeferredTargets.NONE)
                    .selectShard(shard.index(), records.database().getShardCount()));
  }

  /** Also makes the {@code deferred} targets refuse writes until their purge. */
  private CompletableFuture<Void> saveHeldLeaves(
      ShardId shard, DeferredTargets deferred, List<HeldLeaf> newLeaves) {
    List<HeldLeaf> leaves = hasLevel7() ? newLeaves : List.of();
    return deferred.isEmpty() || (deferred.outlastsRelease() && leaves.isEmpty())
        ? completedFuture(null)
        : saveDeferredTargets(
            shard, new DeferredTargets(deferred.keys(), true).withHeldLeaves(leaves.stream()));
  }

  /**
   * Gives each target that another order retains the leaves and holds of that order. Its purge is
   * repeated after the read of those, because they may follow the other order's purge.
   */
  private CompletableFuture<List<HeldTarget>> resolveRetainingOrders(
      ShardId shard, List<HeldTarget> held) {
    Map<RuleId, List<DocumentKey>> keysByOrderId = new TreeMap<>();
    List<HeldTarget> resolved = new ArrayList<>();
    for (HeldTarget target : held) {
      if (target.retainingId == null) {
        resolved.add(target);
      } else {
        keysByOrderId.computeIfAbsent(target.retainingId, _ -> new ArrayList<>()).add(target.key);
      }
    }
    return Futures.runInSequence(
            List.copyOf(keysByOrderId.entrySet()),
            entry ->
                copyHeldLeaves(shard, entry.getKey(), entry.getValue())
                    .thenCompose(_ -> repeatPurges(entry.getKey(), entry.getValue()))
                    .thenAccept(resolved::addAll))
        .thenApply(_ -> resolved);
  }

  private CompletableFuture<List<HeldTarget>> repeatPurges(
      RuleId retainingId, List<DocumentKey> keys) {
    return records
        .findRecord(retainingId.toString())
        .thenApply(other -> other.map(each -> each.getRetention().holdNames()).orElse(List.of()))
        .thenCompose(
            names ->
                purgeKeys(keys)
                    .thenApply(
                        held ->
                            held.stream()
                                .map(
                                    target ->
                                        retainingId.equals(target.retainingId)
                                            ? new HeldTarget(target.key, names)
                                            : target)
                                .toList()));
  }

  private CompletableFuture<Void> copyHeldLeaves(
      ShardId shard, RuleId retainingId, List<DocumentKey> keys) {
    return readDeferredTargets(shard, retainingId)
        .thenCompose(
            targets ->
                saveHeldLeaves(
                    shard,
                    new DeferredTargets(keys, true),
                    targets.withKeys(keys.stream()).heldLeaves()));
  }

  private CompletableFuture<Void> saveDeferredTargets(ShardId shard, DeferredTargets targets) {
    Rule rule = new Rule(order.getRuleId(), RulePhase.ENFORCED, new RuleSelector.None());
    return resources
        .rules()
        .applyRules(shard, List.of(), List.of(rule.withDeferredTargets(targets)));
  }

  /**
   * Adds {@code keys} to the rule's deferred targets, as {@code createTargets} of each shard's
   * keys.
   */
  private CompletableFuture<Void> deferKeys(
      Stream<DocumentKey> keys, Function<List<DocumentKey>, DeferredTargets> createTargets) {
    Map<ShardId, List<DocumentKey>> keysByShard =
        keys.collect(
            Collectors.groupingBy(
                records.database()::getShard, LinkedHashMap::new, Collectors.toList()));
    return Futures.awaitAll(
        keysByShard.entrySet().stream()
            .map(
                entry -> saveDeferredTargets(entry.getKey(), createTargets.apply(entry.getValue())))
            .toList());
  }

  private CompletableFuture<List<HeldTarget>> purgeTargets(
      List<Target> targets, Map<DocumentKey, String> feedIdsByKey) {
    List<HeldTarget> held = new ArrayList<>();
    CompletableFuture<Void> lastGroup = completedFuture(null);
    for (List<Target> group : Target.groupBySize(targets)) {
      lastGroup =
          lastGroup.thenCompose(_ -> purgeGroup(group, feedIdsByKey)).thenAccept(held::addAll);
    }
    return lastGroup.thenApply(_ -> held);
  }

  private CompletableFuture<List<HeldTarget>> purgeGroup(
      List<Target> group, Map<DocumentKey, String> feedIdsByKey) {
    DatabaseInfo database = records.getCurrentDatabase();
    DocumentService documents = records.queries().getDocumentService();
    return Futures.concatenateAll(
        group.stream()
            .map(
                target ->
                    documents
                        .edit(
                            database,
                            target.createPurge(
                                feedIdsByKey.getOrDefault(target.key(), ""), order.getRuleId()))
                        .handle(
                            (_, failure) ->
                                failure == null
                                    ? List.<HeldTarget>of()
                                    : List.of(parseRefusal(target, failure))))
            .toList());
  }

  /** Only a hold, or an order that retains the target, refuses a purge with status 403. */
  private static HeldTarget parseRefusal(Target target, Throwable failure) {
    DatabaseException.requireStatus(failure, 403);
    String reason = ((DatabaseException) DatabaseException.unwrap(failure)).getReason();
    return new HeldTarget(
        target.key(), LegalHold.parseRefusal(reason), RuleAdmission.parseRetentionRefusal(reason));
  }
}
