package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.document.DocumentService;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.selector.Selector;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Accepts erasure orders and returns their receipts. Thread-safe. */
public final class ErasureService {
  /** The documents that an order applies to. */
  public sealed interface Scope {}

  /** Distinct ids, which are purged whether or not they exist. */
  public record IdScope(List<String> ids) implements Scope {}

  /** The documents, other than design documents, of which any leaf matches. */
  public record SelectorScope(Selector selector) implements Scope {}

  /** What an order would do. The counts are those of {@link Receipt}. */
  public record DryRun(long targetCount, long matchedCount, List<String> sampleIds) {}

  private static final int SAMPLE_COUNT = 100;
  private static final Pattern ORDER_ID = Pattern.compile("[0-9a-f]{28}");

  private final EventLoop loop;
  private final DocumentService documents;
  private final QueryService queries;
  private final OrderScheduler scheduler;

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
    scheduler =
        new OrderScheduler(
            workers.stream().map(worker -> worker.parts).toList(),
            workers.getFirst().coordinatedOrderIds,
            this::openRecords);
    loop.execute(scheduler::scheduleSearch);
  }

  /** Returns the first receipt once the order is durable. After status 503 it may still run. */
  public CompletableFuture<Receipt> submitOrder(
      DatabaseInfo database, Scope scope, String reference) {
    OrderRecords records = openRecords(database);
    return CompletableFuture.supplyAsync(this::allocateOrderId, loop)
        .thenCompose(orderId -> planOrder(records, orderId, scope, reference))
        .thenCompose(records::createOrder)
        .thenApplyAsync(
            receipt -> {
              scheduler.startOrder(records, receipt.id());
              return receipt;
            },
            loop);
  }

  /** Counts the matches of {@code scope}, and stores nothing. */
  public CompletableFuture<DryRun> previewOrder(DatabaseInfo database, Scope scope) {
    TargetFinder finder = new TargetFinder(database, queries);
    return switch (scope) {
      case IdScope(List<String> ids) ->
          finder
              .readCandidates(ids, null)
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
                        matchedIds.stream().limit(SAMPLE_COUNT).toList());
                  });
      case SelectorScope(Selector selector) ->
          finder
              .openScan(selector, "0")
              .thenCompose(
                  scan -> countMatches(finder, scan, selector, new DryRun(0, 0, List.of())));
    };
  }

  /** Fails with status 404 if the order does not exist. */
  public CompletableFuture<Receipt> readReceipt(DatabaseInfo database, String orderId) {
    return ORDER_ID.matcher(orderId).matches()
        ? openRecords(database).readReceipt(orderId)
        : failedFuture(OrderRecords.createNoOrderError());
  }

  /** Returns up to {@code limit} receipts that precede the order {@code beforeId}, newest first. */
  public CompletableFuture<List<Receipt>> listReceipts(
      DatabaseInfo database, @Nullable String beforeId, int limit) {
    if (beforeId != null && !ORDER_ID.matcher(beforeId).matches()) {
      throw DatabaseException.createBadRequest("`before` must be the id of an erasure order.");
    }
    return openRecords(database).listReceipts(beforeId, limit);
  }

  private OrderRecords openRecords(DatabaseInfo database) {
    return new OrderRecords(database, documents, queries);
  }

  /** The id starts with the time, so that receipts sort by age. */
  private String allocateOrderId() {
    scheduler.checkCapacity();
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(loop.getEpochMillis(), 12)
        + hex.toHexDigits(loop.getRandom().nextLong());
  }

  private CompletableFuture<Order> planOrder(
      OrderRecords records, String orderId, Scope scope, String reference) {
    DatabaseInfo database = records.database();
    int shardCount = database.getShardCount();
    String createdAt = Receipt.formatTime(loop);
    Function<IntStream, Receipt> receiptFactory =
        shards ->
            new Receipt(
                orderId,
                reference,
                scope instanceof IdScope ? Receipt.Kind.IDS : Receipt.Kind.SELECTOR,
                Receipt.State.RUNNING,
                createdAt,
                null,
                null,
                0,
                0,
                0,
                IntStream.concat(shards, IntStream.of(records.getOrderShard(orderId)))
                    .distinct()
                    .sorted()
                    .boxed()
                    .toList(),
                List.of(),
                null);
    return switch (scope) {
      case SelectorScope(Selector selector) ->
          completedFuture(
              new Order(
                  receiptFactory.apply(IntStream.range(0, shardCount)),
                  List.of(),
                  new String(selector.getJson(), UTF_8),
                  "0",
                  null));
      case IdScope(List<String> ids) ->
          new TargetFinder(database, queries)
              .readCandidates(ids, null)
              .thenComposeAsync(
                  candidates ->
                      loop.offload(
                          () -> {
                            Receipt receipt =
                                receiptFactory.apply(
                                    ids.stream()
                                        .mapToInt(
                                            id ->
                                                database
                                                    .computeKey(id.getBytes(UTF_8))
                                                    .getShardIndex(shardCount)));
                            long matchedCount =
                                candidates.stream().filter(TargetFinder.Candidate::isMatch).count();
                            return new Order(
                                receipt.withCounts(ids.size(), matchedCount, 0),
                                candidates.stream().map(TargetFinder.Candidate::target).toList(),
                                null,
                                "0",
                                null);
                          }),
                  loop);
    };
  }

  private static CompletableFuture<DryRun> countMatches(
      TargetFinder finder, ChangeFeed scan, Selector selector, DryRun total) {
    if (scan.isFinished()) {
      return completedFuture(total);
    }
    return finder
        .readMatches(scan, selector)
        .thenCompose(
            targets -> {
              long count = total.matchedCount() + targets.size();
              List<String> sampleIds =
                  Stream.concat(total.sampleIds().stream(), targets.stream().map(Target::id))
                      .limit(SAMPLE_COUNT)
                      .toList();
              return countMatches(finder, scan, selector, new DryRun(count, count, sampleIds));
            });
  }
}
