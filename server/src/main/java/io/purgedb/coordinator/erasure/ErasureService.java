package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.proof.DigestKey;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.suppression.ErasedIds;
import io.purgedb.coordinator.suppression.SuppressionEntries;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.selector.Selector;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Accepts erasure orders and returns their receipts. Thread-safe. */
public final class ErasureService {
  /** The documents that an order applies to. */
  public sealed interface Scope {}

  /** Distinct ids, which are purged whether or not they exist. */
  public record IdScope(List<String> ids) implements Scope {}

  /**
   * The documents, other than design documents, of which any leaf matches.
   *
   * @param selector a result of {@link Selector#parseExact}
   * @param maxMatchCount with more matches, the order purges nothing
   * @param isLeavesOnly see {@link Receipt#leavesOnly}
   * @param countTimeout how long the submission counts them; a longer count runs in the background
   */
  public record SelectorScope(
      Selector selector, long maxMatchCount, boolean isLeavesOnly, Duration countTimeout)
      implements Scope {
    public SelectorScope(Selector selector, long maxMatchCount, boolean isLeavesOnly) {
      this(selector, maxMatchCount, isLeavesOnly, Duration.ofSeconds(5));
    }

    public SelectorScope(Selector selector) {
      this(selector, DEFAULT_MAX_MATCH_COUNT, false);
    }
  }

  /**
   * What an order would do. The counts are those of {@link Receipt}.
   *
   * @param unknownIds the ids that have no revision and were never purged
   */
  public record DryRun(
      long targetCount, long matchedCount, List<String> sampleIds, List<String> unknownIds) {}

  public static final long DEFAULT_MAX_MATCH_COUNT = 1000;

  private static final int SAMPLE_COUNT = 100;

  private final EventLoop loop;
  private final DocumentService documents;
  private final QueryService queries;
  private final OrderScheduler scheduler;
  private final ErasureWorker worker;
  private final MatchCounter counter;
  private final OrphanSearch search;

  /**
   * Starts the search for orders to resume.
   *
   * @param workers all those of this node, in order
   * @param documents stores the orders and receipts, so it must not validate or rewrite documents
   */
  public ErasureService(
      List<ErasureWorker> workers, DocumentService documents, QueryService queries) {
    this.loop = workers.getFirst().parts.loop();
    this.documents = documents;
    this.queries = queries;
    AdminJson.prepareType(Order.class);
    worker = workers.getFirst();
    counter = new MatchCounter(worker.parts, queries);
    scheduler = new OrderScheduler(workers.stream().map(each -> each.parts).toList(), counter);
    search = new OrphanSearch(worker, scheduler, this::openRecords);
    worker.coordinator = new ErasureWorker.Coordinator(scheduler, search, counter);
    loop.execute(search::scheduleSearch);
  }

  /** Returns the first receipt once the order is durable. After status 503 it may still run. */
  public CompletableFuture<Receipt> submitOrder(
      DatabaseInfo database, Scope scope, String reference, String user) {
    // An overloaded copy sheds or delays every other class. The purges run in the write class.
    return completedFuture(openRecords(database))
        .thenComposeAsync(
            records -> storeOrder(records, reserveOrder(database, scope), scope, reference, user),
            createExecutor(WorkClass.CONTROL));
  }

  private Executor createExecutor(WorkClass workClass) {
    return task -> loop.execute(workClass, task);
  }

  private String reserveOrder(DatabaseInfo database, Scope scope) {
    String orderId = OrderIds.generateId(loop, worker.parts.rpc().getLocalNodeId());
    scheduler.reserveOrder(orderId, getKind(scope));
    search.announceOrder(database);
    return orderId;
  }

  private CompletableFuture<Receipt> storeOrder(
      OrderRecords records, String orderId, Scope scope, String reference, String user) {
    return checkSuppression(records.database(), scope)
        .thenCompose(_ -> planOrder(records, orderId, scope, reference, user))
        .thenComposeAsync(records::createOrder, createExecutor(WorkClass.CONTROL))
        .whenCompleteAsync(
            (stored, failure) -> {
              if (failure == null) {
                scheduler.startOrder(records, stored);
              } else {
                scheduler.releaseOrder(orderId);
              }
            },
            createExecutor(WorkClass.WRITE))
        .thenApply(stored -> stored.order().receipt());
  }

  /** Counts the matches of {@code scope}, and stores nothing. */
  public CompletableFuture<DryRun> previewOrder(DatabaseInfo database, Scope scope) {
    TargetFinder finder = new TargetFinder(database, queries);
    return switch (scope) {
      case IdScope(List<String> ids) ->
          finder
              .readCandidates(ids)
              .thenApply(
                  candidates -> {
                    List<String> matchedIds =
                        candidates.stream()
                            .filter(TargetFinder.Candidate::isMatch)
                            .map(each -> each.target().id())
                            .toList();
                    return new DryRun(
                        ids.size(),
                        matchedIds.size(),
                        matchedIds.stream().limit(SAMPLE_COUNT).toList(),
                        listUnknownIds(candidates));
                  });
      case SelectorScope selection ->
          checkSuppression(database, scope)
              .thenCompose(
                  _ -> counter.countMatches(database, selection.selector(), "0", Long.MAX_VALUE))
              .thenApply(
                  matches ->
                      new DryRun(
                          matches.matchCount(),
                          matches.matchCount(),
                          matches.targets().stream().limit(SAMPLE_COUNT).map(Target::id).toList(),
                          List.of()));
    };
  }

  /** Fails with status 404 if the order does not exist. */
  public CompletableFuture<Receipt> readReceipt(DatabaseInfo database, String orderId) {
    return OrderIds.isValid(orderId)
        ? openRecords(database)
            .readReceipt(orderId)
            .thenCompose(receipt -> refreshObligations(database, List.of(receipt)))
            .thenApply(List::getFirst)
        : failedFuture(OrderRecords.createNoOrderError());
  }

  /** Returns up to {@code limit} receipts that precede the order {@code beforeId}, newest first. */
  public CompletableFuture<List<Receipt>> listReceipts(
      DatabaseInfo database, @Nullable String beforeId, ReceiptFilter filter, int limit) {
    if (beforeId != null && !OrderIds.isValid(beforeId)) {
      throw DatabaseException.createBadRequest("`before` must be the id of an erasure order.");
    }
    return openRecords(database)
        .findReceipts(beforeId, filter, limit, new ArrayList<>())
        .thenCompose(receipts -> refreshObligations(database, receipts));
  }

  /**
   * Replaces the stored obligations of saved orders by those of their coordinators' last audits,
   * and applies {@link Receipt#withReportedState}.
   */
  private CompletableFuture<List<Receipt>> refreshObligations(
      DatabaseInfo database, List<Receipt> receipts) {
    List<String> savedIds =
        receipts.stream()
            .filter(receipt -> receipt.state() == Receipt.State.SAVED)
            .map(Receipt::id)
            .toList();
    return completedFuture(savedIds)
        .thenComposeAsync(_ -> worker.queryAcceptingNodes(database.id(), savedIds, true), loop)
        .thenApply(
            obligationsByOrder ->
                receipts.stream()
                    .map(
                        receipt ->
                            replaceObligations(
                                receipt, obligationsByOrder.getOrDefault(receipt.id(), List.of())))
                    .map(Receipt::withReportedState)
                    .toList());
  }

  private Receipt replaceObligations(Receipt receipt, List<Obligation> owed) {
    return owed.isEmpty()
        ? receipt
        : receipt.withAudit(
            owed,
            Objects.requireNonNullElse(receipt.unerasedDisks(), List.of()),
            Receipt.formatTime(loop));
  }

  /** Runs a restored order, which the search for orders to resume may not find. */
  public CompletableFuture<Void> resumeOrder(DatabaseInfo database, String orderId) {
    return readReceipt(database, orderId)
        .thenRunAsync(
            () -> {
              scheduler.checkCapacity(Receipt.Kind.SELECTOR);
              search.announceOrder(database);
              scheduler.resumeOrder(openRecords(database), orderId);
            },
            loop);
  }

  /** Fails with status 400 if {@code scope} needs a suppression entry that cannot be stored. */
  private CompletableFuture<?> checkSuppression(DatabaseInfo database, Scope scope) {
    return scope instanceof SelectorScope selection && !selection.isLeavesOnly()
        ? new SuppressionEntries(loop, documents, database).checkSelector(selection.selector())
        : CompletableFuture.completedFuture(null);
  }

  public CompletableFuture<List<IdState>> readIdStates(DatabaseInfo database, List<String> ids) {
    return new TargetFinder(database, queries)
        .readCandidates(ids)
        .thenApply(candidates -> candidates.stream().map(TargetFinder.Candidate::state).toList());
  }

  public CompletableFuture<List<OrderBacklog>> summarizeBacklog() {
    return CompletableFuture.supplyAsync(scheduler::summarizeBacklog, loop);
  }

  /**
   * Returns an absent state for each target of the running orders by id that followed the backup
   * with {@code endNumber}. {@link ErasedIds} may not have them yet.
   */
  public CompletableFuture<List<Document>> listRunningTargets(DatabaseInfo staging, int endNumber) {
    List<Document> states = new ArrayList<>();
    return openRecords(staging)
        .visitOrders(
            null,
            order -> {
              if (order.selector() == null && endNumber <= order.computeLastBackupNumber()) {
                order
                    .targets()
                    .forEach(
                        target -> states.add(Document.createAbsent(target.computeKey(staging))));
              }
            })
        .thenApply(_ -> states);
  }

  private OrderRecords openRecords(DatabaseInfo database) {
    return new OrderRecords(database, documents, queries);
  }

  private static boolean namesDesignDocument(Scope scope) {
    return scope instanceof IdScope(List<String> ids)
        && ids.stream().anyMatch(id -> id.startsWith(Document.DESIGN_PREFIX));
  }

  private static Receipt.Kind getKind(Scope scope) {
    return scope instanceof IdScope ? Receipt.Kind.IDS : Receipt.Kind.SELECTOR;
  }

  private CompletableFuture<Order> planOrder(
      OrderRecords records, String orderId, Scope scope, String reference, String user) {
    DatabaseInfo database = records.database();
    int shardCount = database.getShardCount();
    DigestKey key = records.deriveDigestKey(orderId);
    String createdAt = Receipt.formatTime(loop);
    BiFunction<IntStream, Long, Receipt> receiptFactory =
        (shards, unknownCount) ->
            new Receipt(
                orderId,
                reference,
                user,
                getKind(scope),
                scope instanceof SelectorScope selection ? selection.isLeavesOnly() : null,
                Receipt.State.RUNNING,
                createdAt,
                null,
                null,
                0,
                0,
                0,
                unknownCount,
                null,
                scope instanceof SelectorScope selection
                    ? key.digestSelector(selection.selector())
                    : null,
                null,
                namesDesignDocument(scope) ? Boolean.TRUE : null,
                IntStream.concat(shards, IntStream.of(records.getOrderShard(orderId)))
                    .distinct()
                    .sorted()
                    .boxed()
                    .toList(),
                List.of(),
                List.of(),
                null);
    return switch (scope) {
      case SelectorScope selection ->
          checkMatchCount(
              database,
              selection,
              new Order(
                  receiptFactory.apply(IntStream.range(0, shardCount), 0L),
                  List.of(),
                  new String(selection.selector().getJson(), UTF_8),
                  "0",
                  null,
                  selection.maxMatchCount(),
                  true,
                  BigInteger.ONE,
                  records.computeDatabaseInstance(),
                  null,
                  null));
      case IdScope(List<String> ids) ->
          new TargetFinder(database, queries)
              .readCandidates(ids)
              .thenComposeAsync(
                  candidates ->
                      loop.offload(
                          () -> {
                            List<String> unknownIds = listUnknownIds(candidates);
                            unknownIds.forEach(ErasureService::requireNoPadding);
                            Receipt receipt =
                                receiptFactory.apply(
                                    ids.stream()
                                        .mapToInt(
                                            id ->
                                                database
                                                    .computeKey(id.getBytes(UTF_8))
                                                    .getShardIndex(shardCount)),
                                    (long) unknownIds.size());
                            long matchedCount =
                                candidates.stream().filter(TargetFinder.Candidate::isMatch).count();
                            return new Order(
                                receipt.withCounts(ids.size(), matchedCount, 0),
                                candidates.stream().map(TargetFinder.Candidate::target).toList(),
                                null,
                                "0",
                                null,
                                null,
                                false,
                                key.multiplyIds(BigInteger.ONE, ids),
                                records.computeDatabaseInstance(),
                                null,
                                null);
                          }),
                  createExecutor(WorkClass.WRITE));
    };
  }

  /** Fails with status 400 if the count exceeds the bound of {@code scope} before its timeout. */
  private CompletableFuture<Order> checkMatchCount(
      DatabaseInfo database, SelectorScope scope, Order order) {
    CompletableFuture<Order> timeout =
        completedFuture(order)
            .thenComposeAsync(_ -> loop.delay(scope.countTimeout().toNanos()), loop)
            .thenApply(_ -> order);
    return counter
        .countOrder(database, order)
        .thenApply(
            matches -> {
              if (matches.matchCount() > scope.maxMatchCount()) {
                throw new DatabaseException(
                    400, "too_many_matches", OrderPurger.formatLimitError(scope.maxMatchCount()));
              }
              return matches.applyTo(
                  order, openRecords(database).deriveDigestKey(order.receipt().id()));
            })
        .applyToEither(timeout, Function.identity());
  }

  private static List<String> listUnknownIds(List<TargetFinder.Candidate> candidates) {
    return candidates.stream()
        .filter(candidate -> candidate.state().state() == IdState.State.UNKNOWN)
        .map(candidate -> candidate.target().id())
        .toList();
  }

  private static void requireNoPadding(String unknownId) {
    if (!IdPadding.stripPadding(unknownId).equals(unknownId)) {
      throw DatabaseException.createBadRequest(
          "The id `"
              + unknownId
              + "` matches no document, and has enclosing quotes or white space.");
    }
  }
}
