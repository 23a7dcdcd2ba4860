package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.coordinator.document.ReadWindow;
import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import io.purgedb.model.ShardId;
import io.purgedb.rule.PartlyHashedSelectors;
import io.purgedb.rule.RuleSelector;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.selector.Selector;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks and counts what an order would purge, without any effect. Thread-safe. */
record OrderPlanner(
    EventLoop loop, OrderRecords records, RulePreparer preparer, BatchService batches) {
  /**
   * An order to store.
   *
   * @param feedIdsByKey the ids that no copy can supply to the purge feed, without those that an
   *     earlier order erases. It is empty if the feed has a consumer
   * @param feedIds those ids if the feed has a consumer, for the {@link FeedIdLogger}
   */
  record Plan(OrderRequest request, Map<DocumentKey, String> feedIdsByKey, List<String> feedIds) {}

  /** A target and the state of its id. */
  record Candidate(Target target, IdState state, boolean hasEarlierOrder) {
    boolean isMatch() {
      return state.state() == IdState.State.LIVE || state.state() == IdState.State.DELETED;
    }

    boolean isUnknown() {
      return state.state() == IdState.State.UNKNOWN;
    }
  }

  /** The number of a selector's matches, and some or all of them. */
  private record MatchCount(long count, List<RulePreparer.Match> matches) {
    boolean isComplete() {
      return matches.size() == count;
    }
  }

  private static final int SAMPLE_COUNT = 100;

  /** Returns {@link OrderRequest#selector}. Throws status 400 if hashes cannot express it. */
  static String formatRuleSelector(DatabaseInfo database, Selector selector, boolean isLeavesOnly) {
    return new String(
        isLeavesOnly
            ? selector.getJson()
            : RuleSelector.hashSelector(selector, database.hashKey()).json(),
        UTF_8);
  }

  CompletableFuture<List<Candidate>> readCandidates(List<String> ids) {
    return ReadWindow.mapDocuments(
        records.queries().getDocumentService(),
        records.database(),
        ids.stream().map(id -> id.getBytes(UTF_8)).toList(),
        false,
        (index, document) ->
            new Candidate(
                Target.createForDocument(document),
                IdState.describeDocument(ids.get(index), document, records.database().getHolds()),
                !document.covers().orderIds().isEmpty()));
  }

  /** Fails with status 400 if the order is known to fail. */
  CompletableFuture<Plan> planOrder(String orderId, ErasureService.Order order) {
    return switch (order.scope()) {
      case ErasureService.IdScope scope -> planIdOrder(orderId, order, scope.ids());
      case ErasureService.SelectorScope scope -> planSelectorOrder(orderId, order, scope);
    };
  }

  /** {@code previewId} has the form of an order's id. */
  CompletableFuture<ErasureService.DryRun> previewOrder(
      String previewId, ErasureService.Scope scope) {
    return switch (scope) {
      case ErasureService.IdScope(List<String> ids, _) ->
          readCandidates(ids)
              .thenCompose(candidates -> offloadTask(() -> describeCandidates(candidates)));
      case ErasureService.SelectorScope selection ->
          offloadTask(() -> formatRuleSelector(selection))
              .thenCompose(_ -> previewSelector(previewId, selection));
    };
  }

  private CompletableFuture<Plan> planIdOrder(
      String orderId, ErasureService.Order order, List<String> ids) {
    return readCandidates(ids)
        .thenCompose(candidates -> offloadTask(() -> createIdPlan(orderId, order, candidates)));
  }

  private Plan createIdPlan(
      String orderId, ErasureService.Order order, List<Candidate> candidates) {
    List<String> unknownIds = listIds(candidates, Candidate::isUnknown);
    unknownIds.forEach(OrderPlanner::requireNoPadding);
    if (order.previewToken() != null) {
      checkPreview(order, describeCandidates(candidates));
    }
    List<String> ids = listIds(candidates, _ -> true);
    SortedSet<Integer> shards = new TreeSet<>(List.of(records.getRequestShard(orderId)));
    candidates.forEach(each -> shards.add(records.database().getShard(each.target.key()).index()));
    OrderRecord.Submission submission =
        new OrderRecord.Submission(
            orderId,
            order.reference(),
            order.user(),
            Receipt.Kind.IDS,
            false,
            order.isStanding(),
            OrderIds.formatCreationTime(orderId),
            (long) unknownIds.size(),
            null,
            ids.stream().anyMatch(id -> id.startsWith(Document.DESIGN_PREFIX)),
            List.copyOf(shards),
            hashPartition(order.scope()),
            digestPartition(orderId, order.scope()),
            false,
            records.database().getShardCount(),
            null);
    long matchedCount = candidates.stream().filter(Candidate::isMatch).count();
    OrderRequest request =
        new OrderRequest(
            OrderRecord.createAccepted(submission, candidates.size(), matchedCount),
            candidates.stream().map(this::createStoredTarget).toList(),
            null,
            0,
            records.deriveDigestKey(orderId).multiplyIds(BigInteger.ONE, ids),
            records.computeDatabaseInstance(),
            records.database().getHolds().getVersion());
    List<Candidate> feedCandidates =
        candidates.stream().filter(each -> !each.isMatch() && !each.hasEarlierOrder).toList();
    boolean hasConsumer =
        records.database().properties().keySet().stream()
            .anyMatch(name -> name.startsWith(MetadataCommand.SetConsumer.PROPERTY_PREFIX));
    return hasConsumer
        ? new Plan(request, Map.of(), listIds(feedCandidates, _ -> true))
        : new Plan(
            request,
            feedCandidates.stream()
                .collect(Collectors.toMap(each -> each.target.key(), each -> each.state.id())),
            List.of());
  }

  private Target createStoredTarget(Candidate candidate) {
    return !candidate.isMatch()
        ? candidate.target.withRoutingBits(records.database().hashKey(), candidate.state.id())
        : candidate.target;
  }

  private CompletableFuture<Plan> planSelectorOrder(
      String orderId, ErasureService.Order order, ErasureService.SelectorScope scope) {
    CompletableFuture<Void> previewCheck =
        order.previewToken() == null
            ? completedFuture(null)
            : previewOrder(orderId, scope).thenAccept(preview -> checkPreview(order, preview));
    return previewCheck
        .thenCompose(_ -> offloadTask(() -> createSelectorRequest(orderId, order, scope)))
        .thenCompose(
            request ->
                checkMatches(request, scope)
                    .thenApply(_ -> new Plan(request, Map.of(), List.of())));
  }

  static List<Integer> listSelectorShards(
      OrderRecords records, String orderId, @Nullable HashedPartition partition) {
    IntStream shards =
        partition == null
            ? IntStream.range(0, records.database().getShardCount())
            : IntStream.concat(
                partition.listShards().stream().mapToInt(Integer::intValue),
                IntStream.of(records.getRequestShard(orderId)));
    return shards.sorted().distinct().boxed().toList();
  }

  private OrderRequest createSelectorRequest(
      String orderId, ErasureService.Order order, ErasureService.SelectorScope scope) {
    HashedPartition partition = hashPartition(scope);

    OrderRecord.Submission submission =
        new OrderRecord.Submission(
            orderId,
            order.reference(),
            order.user(),
            Receipt.Kind.SELECTOR,
            scope.isLeavesOnly(),
            order.isStanding(),
            OrderIds.formatCreationTime(orderId),
            0L,
            records.deriveDigestKey(orderId).digestSelector(scope.selector()),
            false,
            listSelectorShards(records, orderId, partition),
            partition,
            digestPartition(orderId, scope),
            false,
            records.database().getShardCount(),
            null);
    return new OrderRequest(
            OrderRecord.createAccepted(submission, 0, 0),
            List.of(),
            formatRuleSelector(scope),
            scope.maxMatchCount(),
            BigInteger.ONE,
            records.computeDatabaseInstance(),
            records.database().getHolds().getVersion())
        .withPreviewToken(order.previewToken());
  }

  /** Fails with status 400 if the scan refuses the order within the timeout of {@code scope}. */
  private CompletableFuture<?> checkMatches(
      OrderRequest request, ErasureService.SelectorScope scope) {
    return batches
        .scanOrder(records.database(), request.createScanRequest(), scope.countTimeout())
        .thenCompose(
            failure -> {
              if (failure.isEmpty()) {
                return completedFuture(null);
              }
              // The scan knows only the hashes of the path. A count fails with its names.
              CompletableFuture<?> count =
                  OrderFailures.isArrayPathError(failure.get())
                      ? countMatches(request.order().getId(), scope, 0)
                      : completedFuture(null);
              return count.thenCompose(_ -> CompletableFuture.failedFuture(failure.get()));
            });
  }

  /** Scans a second time if the first scan lacks matches of an order within its bound. */
  private CompletableFuture<ErasureService.DryRun> previewSelector(
      String id, ErasureService.SelectorScope scope) {
    long maxCount = Math.min(scope.maxMatchCount(), ErasureService.MAX_TARGET_COUNT);
    return countMatches(id, scope, SAMPLE_COUNT)
        .thenCompose(
            first ->
                first.isComplete() || first.count > maxCount
                    ? completedFuture(first)
                    : countMatches(id, scope, (int) maxCount))
        .thenCompose(
            found ->
                offloadTask(
                    () -> describeMatches(found, found.isComplete() && found.count <= maxCount)));
  }

  private ErasureService.DryRun describeMatches(MatchCount found, boolean isWithinBound) {
    List<String> ids = found.matches.stream().map(RulePreparer.Match::id).toList();
    return new ErasureService.DryRun(
        found.count,
        found.count,
        isWithinBound
            ? found.matches.stream().filter(each -> each.unheldVersion() < 0).count()
            : null,
        ids.stream().limit(SAMPLE_COUNT).toList(),
        List.of(),
        isWithinBound ? computePreviewToken(ids) : null);
  }

  private ErasureService.DryRun describeCandidates(List<Candidate> candidates) {
    List<String> matchedIds = listIds(candidates, Candidate::isMatch);
    return new ErasureService.DryRun(
        candidates.size(),
        matchedIds.size(),
        candidates.stream().filter(each -> each.state.legalHolds() != null).count(),
        matchedIds.stream().limit(SAMPLE_COUNT).toList(),
        listIds(candidates, Candidate::isUnknown),
        computePreviewToken(matchedIds));
  }

  private String computePreviewToken(List<String> matchedIds) {
    return computePreviewToken(records.database(), records.computeDatabaseInstance(), matchedIds);
  }

  /** Returns a value that identifies {@code databaseInstance} and the set {@code matchedIds}. */
  static String computePreviewToken(
      DatabaseInfo database, @Nullable String databaseInstance, List<String> matchedIds) {
    return DigestKey.deriveForOrder(database.hashKey(), "preview of " + databaseInstance)
        .digestIdSet(matchedIds);
  }

  /**
   * Fails with status 409 if {@code order} has a token that differs from that of {@code preview}.
   */
  private static void checkPreview(ErasureService.Order order, ErasureService.DryRun preview) {
    if (order.previewToken() != null && !order.previewToken().equals(preview.previewToken())) {
      throw DatabaseException.createConflict(OrderFailures.PREVIEW_OUTDATED);
    }
  }

  /** Each shard returns up to {@code maxMatchCount + 1} of its matches. */
  private CompletableFuture<MatchCount> countMatches(
      String id, ErasureService.SelectorScope scope, int maxMatchCount) {
    DatabaseInfo database = records.database();
    ScanRequest request =
        new ScanRequest(
            id,
            formatRuleSelector(database, scope.selector(), true),
            true,
            maxMatchCount,
            hashPartition(scope),
            database.getHolds().getVersion());
    List<RulePreparer.Candidate> candidates = List.of(request.createCandidate());
    return Futures.collectAll(
            IntStream.range(0, database.getShardCount())
                .filter(request::includesShard)
                .mapToObj(
                    index -> preparer.countMatches(new ShardId(database.id(), index), candidates))
                .toList())
        .thenApply(OrderPlanner::summarizeCounts);
  }

  private static MatchCount summarizeCounts(List<RulePreparer.Result> results) {
    long matchCount = 0;
    for (RulePreparer.Result result : results) {
      if (!result.failures().isEmpty()) {
        throw result.failures().values().iterator().next();
      }
      matchCount += result.matchCounts().values().iterator().next();
    }
    return new MatchCount(
        matchCount, results.stream().flatMap(result -> result.matches().stream()).toList());
  }

  private @Nullable HashedPartition hashPartition(ErasureService.Scope scope) {
    return HashedPartition.fromPartition(records.database(), scope.partition());
  }

  private @Nullable String digestPartition(String orderId, ErasureService.Scope scope) {
    Partition partition = scope.partition();
    return partition == null
        ? null
        : records.deriveDigestKey(orderId).digestPartition(partition.name());
  }

  private String formatRuleSelector(ErasureService.SelectorScope scope) {
    DatabaseInfo database = records.database();
    return formatRuleSelector(
        database,
        scope.isLeavesOnly()
            ? PartlyHashedSelectors.hashEqualities(
                scope.selector(), database.hashKey(), database.getShardCount())
            : scope.selector(),
        scope.isLeavesOnly());
  }

  /** Completes on the loop. */
  private <T> CompletableFuture<T> offloadTask(Callable<T> task) {
    return completedFuture(task)
        .thenComposeAsync(loop::offload, next -> loop.execute(WorkClass.WRITE, next));
  }

  private static List<String> listIds(List<Candidate> candidates, Predicate<Candidate> isIncluded) {
    return candidates.stream().filter(isIncluded).map(each -> each.state.id()).toList();
  }

  static void requireNoPadding(String unknownId) {
    if (!IdPadding.stripPadding(unknownId).equals(unknownId)) {
      throw DatabaseException.createBadRequest(
          "The id `"
              + unknownId
              + "` matches no document, and has enclosing quotes or white space.");
    }
  }
}
