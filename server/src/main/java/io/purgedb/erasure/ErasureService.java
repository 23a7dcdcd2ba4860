package io.purgedb.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.admin.AdminJson;
import io.purgedb.admin.WorkerParts;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.document.DocumentCoordinator;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.coordinator.rule.NodeRulePreparer;
import io.purgedb.coordinator.rule.RuleCoordinator;
import io.purgedb.coordinator.rule.RulePreparer;
import io.purgedb.coordinator.rule.RuleStore;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Partition;
import io.purgedb.rule.HoldSet;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.selector.Selector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Accepts and releases erasure orders, and returns their receipts. Thread-safe. */
public final class ErasureService {
  /**
   * An order to submit.
   *
   * @param isStanding whether it refuses writes until {@link #releaseOrder}
   * @param previewToken if not null, the order fails unless this is its {@link DryRun#previewToken}
   */
  public record Order(
      Scope scope,
      String reference,
      String user,
      boolean isStanding,
      @Nullable String previewToken) {
    public Order(Scope scope, String reference, String user, boolean isStanding) {
      this(scope, reference, user, isStanding, null);
    }
  }

  /** The documents that an order applies to. */
  public sealed interface Scope {
    /**
     * Returns the only partition that the order applies to, and through which its receipt is
     * visible.
     */
    @Nullable Partition partition();
  }

  /** Distinct ids, which are purged whether or not they exist. */
  public record IdScope(List<String> ids, @Nullable Partition partition) implements Scope {
    /** Throws status 403 for an id outside {@code partition}. */
    public IdScope {
      if (partition != null
          && !ids.stream().map(id -> id.getBytes(UTF_8)).allMatch(partition::containsId)) {
        throw DatabaseException.createForbidden(
            "Each of `ids` must start with `" + partition.name() + ":`.");
      }
    }

    public IdScope(List<String> ids) {
      this(ids, null);
    }
  }

  /**
   * The documents, other than design and local documents, of which any leaf matches.
   *
   * @param selector a result of {@link Selector#parseExact}
   * @param maxMatchCount with more matches, the order purges nothing
   * @param isLeavesOnly see {@link Receipt#leavesOnly}
   * @param countTimeout how long the submission counts them; a longer count runs in the background
   */
  public record SelectorScope(
      Selector selector,
      long maxMatchCount,
      boolean isLeavesOnly,
      Duration countTimeout,
      @Nullable Partition partition)
      implements Scope {
    public SelectorScope(
        Selector selector, long maxMatchCount, boolean isLeavesOnly, Duration countTimeout) {
      this(selector, maxMatchCount, isLeavesOnly, countTimeout, null);
    }

    public SelectorScope(Selector selector, long maxMatchCount, boolean isLeavesOnly) {
      this(selector, maxMatchCount, isLeavesOnly, Duration.ofSeconds(5));
    }

    public SelectorScope(Selector selector) {
      this(selector, DEFAULT_MAX_MATCH_COUNT, false);
    }

    public SelectorScope withPartition(@Nullable Partition newPartition) {
      return new SelectorScope(selector, maxMatchCount, isLeavesOnly, countTimeout, newPartition);
    }
  }

  /**
   * What an order would do. The counts are those of {@link Receipt}.
   *
   * @param retainedCount null if the matches exceed the order's bound
   * @param unknownIds the ids that have no revision and were never purged
   * @param previewToken identifies the database and the matches; null like {@code retainedCount}
   */
  public record DryRun(
      long targetCount,
      long matchedCount,
      @Nullable Long retainedCount,
      List<String> sampleIds,
      List<String> unknownIds,
      @Nullable String previewToken) {}

  public static final long DEFAULT_MAX_MATCH_COUNT = 1000;

  /** The targets of one order are stored in one document. */
  public static final int MAX_TARGET_COUNT = 200_000;

  private final EventLoop loop;
  private final DocumentService documents;
  private final QueryService queries;
  private final ErasureWorker worker;
  private final RulePreparer preparer;
  private final OrderScheduler scheduler;
  private final ReferenceIndex references = new ReferenceIndex();

  /**
   * Starts the search for orders to resume.
   *
   * @param workers all those of this node, in order
   * @param documents stores the orders and receipts, so it must not validate or rewrite documents
   */
  public ErasureService(
      List<ErasureWorker> workers, DocumentService documents, QueryService queries) {
    this(workers, documents, queries, MatchListener.NONE);
  }

  public ErasureService(
      List<ErasureWorker> workers,
      DocumentService documents,
      QueryService queries,
      MatchListener matchListener) {
    this(
        workers,
        documents,
        queries,
        matchListener,
        UnaryOperator.identity(),
        UnaryOperator.identity());
  }

  /** The decorators let a simulation observe and delay the steps on each shard. */
  public ErasureService(
      List<ErasureWorker> workers,
      DocumentService documents,
      QueryService queries,
      UnaryOperator<RuleStore> storeDecorator,
      UnaryOperator<RulePreparer> preparerDecorator) {
    this(workers, documents, queries, MatchListener.NONE, storeDecorator, preparerDecorator);
  }

  private ErasureService(
      List<ErasureWorker> workers,
      DocumentService documents,
      QueryService queries,
      MatchListener matchListener,
      UnaryOperator<RuleStore> storeDecorator,
      UnaryOperator<RulePreparer> preparerDecorator) {
    this.documents = documents;
    this.queries = queries;
    worker = workers.getFirst();
    loop = worker.parts.loop();
    AdminJson.prepareType(OrderRequest.class);
    AdminJson.prepareType(BatchState.Applying.class);
    List<WorkerParts> parts = workers.stream().map(each -> each.parts).toList();
    MetadataService metadata = worker.parts.metadata();

    preparer = preparerDecorator.apply(new NodeRulePreparer(parts));
    DocumentCoordinator coordinator =
        new DocumentCoordinator(
            parts.stream().map(WorkerParts::replication).toList(), WriteRouting.LOCAL_COPY);
    OrderResources resources =
        new OrderResources(
            loop, storeDecorator.apply(new RuleCoordinator(coordinator)), matchListener);
    scheduler =
        new OrderScheduler(
            resources,
            new BatchService(worker.parts, worker.jobs, resources, preparer, this::openRecords),
            worker.jobs,
            new ClusterAudit(parts, metadata),
            this::openRecords);
    worker.scheduler = scheduler;
    worker.jobs.addSource(OrderScheduler.JOB_KIND, scheduler);
    loop.execute(new DroppedDatabaseAudit(parts, metadata)::scheduleAudits);
  }

  /**
   * {@code document} must be a receipt by {@link io.purgedb.model.RegistryRecords#isReceipt}, with
   * all bodies.
   */
  public static Receipt parseReceipt(Document document) {
    return Receipt.describeOrder(OrderRecords.parseRecord(document));
  }

  public LinkedOrders getLinkedOrders() {
    return new LinkedOrders(scheduler, this::openRecords);
  }

  /** Submits a standing order. */
  public CompletableFuture<Receipt> submitOrder(
      DatabaseInfo database, Scope scope, String reference, String user) {
    return submitOrder(database, new Order(scope, reference, user, true));
  }

  /** Returns the first receipt once the order is durable. After status 503 it may still run. */
  public CompletableFuture<Receipt> submitOrder(DatabaseInfo database, Order order) {
    // An overloaded copy sheds or delays every other class. The purges run in the write class.
    return completedFuture(openRecords(database))
        .thenComposeAsync(records -> storeOrder(records, order), createExecutor(WorkClass.CONTROL));
  }

  /** Counts the matches of {@code scope}, and stores nothing. */
  public CompletableFuture<DryRun> previewOrder(DatabaseInfo database, Scope scope) {
    return completedFuture(createPlanner(openRecords(database)))
        .thenComposeAsync(planner -> planner.previewOrder(generateOrderId(), scope), loop);
  }

  /**
   * Ends the refusal of writes, and returns the receipt. It changes no order that is not standing.
   * Fails with status 409 while the order is running. After status 503 it may still take effect.
   */
  public CompletableFuture<Receipt> releaseOrder(
      DatabaseInfo database, String orderId, String user) {
    OrderRecords records = openRecords(database);
    return readReleasableRecord(records, orderId)
        .thenComposeAsync(
            order ->
                order.needsRelease()
                    ? LinkedOrders.checkOriginalReleased(records, order)
                        .thenComposeAsync(
                            _ -> RuleGapRepair.repairBeforeRelease(scheduler, records, order), loop)
                        .thenComposeAsync(
                            _ ->
                                records.requestRelease(
                                    orderId,
                                    new OrderRecord.Release(user, OrderRecord.formatTime(loop))),
                            loop)
                        .thenCompose(_ -> scheduler.runRelease(records, orderId))
                    // Release 0.5.0 could lose a recorded release in a forced promotion.
                    : order.release() == null
                        ? completedFuture(null)
                        : scheduler.resources.releaseRule(database, order).thenRun(() -> {}),
            loop)
        .thenCompose(_ -> readReceipt(database, orderId));
  }

  /**
   * As {@link #readReceipt}, after any {@link LostRecordRepair} that the release needs. Fails with
   * status 409 like {@link #releaseOrder}.
   */
  public CompletableFuture<Receipt> readReceiptForRelease(DatabaseInfo database, String orderId) {
    return readReleasableRecord(openRecords(database), orderId)
        .thenCompose(_ -> readReceipt(database, orderId));
  }

  private CompletableFuture<OrderRecord> readReleasableRecord(
      OrderRecords records, String orderId) {
    return readRecord(records, orderId)
        .exceptionallyCompose(
            failure ->
                DatabaseException.hasStatus(failure, 404) && OrderIds.isValid(orderId)
                    ? new LostRecordRepair(scheduler.resources, records, orderId).restoreRecord()
                    : failedFuture(failure))
        .thenApply(
            order -> {
              if (order.isRunning()) {
                throw DatabaseException.createConflict(
                    "The order is running. Release it once it is saved.");
              }
              return order;
            });
  }

  /** See {@link PreparedOrderBarrier}. */
  CompletableFuture<Void> awaitPreparedOrders(DatabaseInfo database) {
    return new PreparedOrderBarrier(scheduler.resources, openRecords(database)).awaitOrders();
  }

  /** Purges the targets that saved orders retain only under released holds. */
  CompletableFuture<Void> purgeRetainedTargets(DatabaseInfo database) {
    OrderRecords records = openRecords(database);
    HoldSet holds = database.getHolds();
    ReceiptFilter filter = new ReceiptFilter(null, Set.of(Receipt.State.SAVED, Receipt.State.HELD));
    return records
        .findOrders(null, filter, Integer.MAX_VALUE, new ArrayList<>())
        .thenCompose(
            orders ->
                Futures.awaitAll(
                    orders.stream()
                        .filter(
                            order ->
                                order.getRetention().holdNames().stream()
                                    .anyMatch(name -> holds.findHold(name) == null))
                        .map(
                            order ->
                                new RetentionJob(scheduler.resources, records, order.getId())
                                    .purgeTargets(order))
                        .toList()));
  }

  /** Makes a restored order unfinished, which a registry export does not record, and runs it. */
  public CompletableFuture<Void> resumeOrder(DatabaseInfo database, String orderId) {
    OrderRecords records = openRecords(database);
    return readRecord(records, orderId)
        .thenCompose(records::markUnfinished)
        .thenRunAsync(() -> scheduler.resumeJob(database, orderId), loop);
  }

  /** Fails with status 503 while the repair runs. Call it again until it succeeds. */
  public CompletableFuture<Void> repairRule(DatabaseInfo database, RuleGap gap) {
    return new RuleGapRepair(scheduler, openRecords(database), gap).repairRule();
  }

  public RestoredOrders openRestoredOrders(DatabaseInfo staging) {
    return new RestoredOrders(openRecords(staging));
  }

  /** See {@link ReshardedOrders}. */
  public CompletableFuture<Void> convertOrders(
      DatabaseInfo source, DatabaseInfo copy, ReshardedOrders.CopyWriter writer) {
    return new ReshardedOrders(scheduler.resources, openRecords(source), openRecords(copy), writer)
        .convertOrders(null);
  }

  /** Fails with status 404 unless {@code partition} is null or that of the order. */
  public CompletableFuture<Void> checkPartition(
      DatabaseInfo database, String orderId, @Nullable Partition partition) {
    HashedPartition expected = HashedPartition.fromPartition(database, partition);
    return expected == null
        ? completedFuture(null)
        : readRecord(openRecords(database), orderId)
            .thenAccept(
                order -> {
                  HashedPartition actual = order.submission().partition();
                  if (actual == null || actual.hash() != expected.hash()) {
                    throw OrderRecords.createNoOrderError();
                  }
                });
  }

  /** Fails with status 404 if the order does not exist. */
  public CompletableFuture<Receipt> readReceipt(DatabaseInfo database, String orderId) {
    OrderRecords records = openRecords(database);
    return readRecord(records, orderId)
        .thenApply(order -> order.applyLossMarker(records.getLossMarkerSinceDemotion()))
        .thenCompose(order -> createReceipts(database, List.of(order)))
        .thenApply(List::getFirst);
  }

  /** Returns up to {@code limit} receipts that precede the order {@code beforeId}, newest first. */
  public CompletableFuture<List<Receipt>> listReceipts(
      DatabaseInfo database, @Nullable String beforeId, ReceiptFilter filter, int limit) {
    if (beforeId != null && !OrderIds.isValid(beforeId)) {
      throw DatabaseException.createBadRequest("`before` must be the id of an erasure order.");
    }
    OrderRecords records = openRecords(database);
    String reference = filter.reference();
    // The orders of a partition and the open ones have lists of their own.
    boolean scansAllOrders = filter.partition() == null && !filter.acceptsOnlyOpenOrders();
    return (reference != null && scansAllOrders
            ? references.findOrders(records, beforeId, reference, filter, limit, new ArrayList<>())
            : records.findOrders(beforeId, filter, limit, new ArrayList<>()))
        .thenCompose(orders -> createReceipts(database, orders));
  }

  public CompletableFuture<List<IdState>> readIdStates(DatabaseInfo database, List<String> ids) {
    return createPlanner(openRecords(database))
        .readCandidates(ids)
        .thenApply(candidates -> candidates.stream().map(OrderPlanner.Candidate::state).toList());
  }

  public CompletableFuture<List<OrderBacklog>> summarizeBacklog() {
    return CompletableFuture.supplyAsync(scheduler::summarizeBacklog, loop);
  }

  private CompletableFuture<Receipt> storeOrder(OrderRecords records, Order order) {
    String orderId = generateOrderId();
    scheduler.reserveOrder(
        records.database(),
        orderId,
        order.scope instanceof IdScope ? Receipt.Kind.IDS : Receipt.Kind.SELECTOR);
    return completedFuture(createPlanner(records))
        .thenCompose(planner -> planner.planOrder(orderId, order))
        .thenCompose(
            plan ->
                new FeedIdLogger(documents, records.database())
                    .logIds(plan.feedIds())
                    .thenApply(_ -> plan))
        .thenComposeAsync(
            plan -> records.createOrder(plan.request()).thenApply(_ -> plan),
            createExecutor(WorkClass.CONTROL))
        .whenCompleteAsync(
            (plan, failure) -> {
              if (failure != null) {
                scheduler.cancelReservation(orderId);
              } else {
                scheduler.startOrder(records, orderId, plan);
              }
            },
            createExecutor(WorkClass.WRITE))
        .thenApply(plan -> Receipt.describeOrder(plan.request().order()));
  }

  /** Replaces the stored obligations of saved orders by those of their owners' last audits. */
  private CompletableFuture<List<Receipt>> createReceipts(
      DatabaseInfo database, List<OrderRecord> orders) {
    List<String> savedIds =
        orders.stream()
            .filter(order -> order.phase() instanceof OrderRecord.Saved)
            .map(OrderRecord::getId)
            .toList();
    return completedFuture(savedIds)
        .thenComposeAsync(_ -> worker.queryObligations(database.id(), savedIds), loop)
        .thenApply(
            obligationsByOrder ->
                orders.stream()
                    .map(order -> replaceObligations(order, obligationsByOrder.get(order.getId())))
                    .map(Receipt::describeOrder)
                    .toList());
  }

  private static OrderRecord replaceObligations(
      OrderRecord order, @Nullable List<Obligation> owed) {
    return owed != null && order.phase() instanceof OrderRecord.Saved saved
        ? order.withPhase(saved.withFindings(owed, saved.unerasedDisks()))
        : order;
  }

  private static CompletableFuture<OrderRecord> readRecord(OrderRecords records, String orderId) {
    return OrderIds.isValid(orderId)
        ? records.readRecord(orderId)
        : failedFuture(OrderRecords.createNoOrderError());
  }

  private String generateOrderId() {
    return OrderIds.generateId(loop, worker.parts.rpc().getLocalNodeId());
  }

  private Executor createExecutor(WorkClass workClass) {
    return task -> loop.execute(workClass, task);
  }

  private OrderPlanner createPlanner(OrderRecords records) {
    return new OrderPlanner(loop, records, preparer, scheduler.batches);
  }

  private OrderRecords openRecords(DatabaseInfo database) {
    return new OrderRecords(database, documents, queries);
  }
}
