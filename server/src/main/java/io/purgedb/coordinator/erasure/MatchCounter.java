package io.purgedb.coordinator.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.admin.AdminJson;
import io.purgedb.coordinator.admin.WorkerParts;
import io.purgedb.coordinator.query.QueryService;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.selector.Selector;
import io.purgedb.transport.Method;
import io.purgedb.transport.WorkerRouting;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Counts the matches of selectors, and purges nothing. All nodes send the counts of a database to
 * the same node, which runs those that arrive during one {@link SharedScan} in the next. That node
 * keeps no durable state, and any other can replace it.
 */
final class MatchCounter {
  /**
   * A count of the matches after the position {@code since}, which ends above {@code
   * maxMatchCount}.
   *
   * @param id the count starts after the first request with this id, and later ones share its
   *     result
   */
  record Request(
      String id,
      String databaseName,
      long databaseId,
      String selector,
      String since,
      long maxMatchCount) {}

  /** {@code matches} is null if the count is still running. */
  record PollResult(@Nullable Matches matches) {}

  /**
   * A short scan does not wait for a full one, nor a bounded count for one that may read every
   * document.
   */
  private record QueueKey(long databaseId, boolean isFullScan, boolean isBounded) {}

  static final Method<Request, PollResult> POLL_COUNT =
      AdminJson.createMethod(111, Request.class, PollResult.class)
          .withRouting(WorkerRouting.toAnyWorker());

  private static final long POLL_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final WorkerParts worker;
  private final EventLoop loop;
  private final QueryService queries;
  private final Map<String, CompletableFuture<Matches>> resultsById = new HashMap<>();

  /** Has an entry while a scan of that queue is running. */
  private final Map<QueueKey, List<SharedScan.Count>> queues = new HashMap<>();

  MatchCounter(WorkerParts worker, QueryService queries) {
    this.worker = worker;
    this.loop = worker.loop();
    this.queries = queries;
  }

  /** Counts all matches of an order. Repeated calls share one count while it runs. Thread-safe. */
  CompletableFuture<Matches> countOrder(DatabaseInfo database, Order order) {
    return sendRequest(
        database,
        new Request(
            database.id() + "/" + order.receipt().id(),
            database.name(),
            database.id(),
            Objects.requireNonNull(order.selector()),
            "0",
            order.resolveMatchLimit()));
  }

  /** Counts the matches after {@code since} in a scan that starts after the call. Thread-safe. */
  CompletableFuture<Matches> countMatches(
      DatabaseInfo database, Selector selector, String since, long maxMatchCount) {
    return completedFuture(new String(selector.getJson(), UTF_8))
        .thenComposeAsync(
            json ->
                sendRequest(
                    database,
                    new Request(
                        OrderIds.generateId(loop, worker.rpc().getLocalNodeId()),
                        database.name(),
                        database.id(),
                        json,
                        since,
                        maxMatchCount)),
            loop);
  }

  /** Tries the holders of one shard in order, and then this node. */
  private CompletableFuture<Matches> sendRequest(DatabaseInfo database, Request request) {
    CompletableFuture<Matches> result = new CompletableFuture<>();
    pollNode(
        database.placement().get((int) (database.id() % database.getShardCount())),
        0,
        request,
        result);
    return result;
  }

  private void pollNode(
      List<Integer> nodeIds, int nodeIndex, Request request, CompletableFuture<Matches> result) {
    boolean isLastNode = nodeIndex == nodeIds.size();
    int nodeId = isLastNode ? worker.rpc().getLocalNodeId() : nodeIds.get(nodeIndex);
    worker
        .call(nodeId, POLL_COUNT, request, 2 * POLL_NANOS)
        .whenComplete(
            (answer, failure) -> {
              if (failure == null && answer.matches() != null) {
                result.complete(answer.matches());
              } else if (failure == null) {
                pollNode(nodeIds, nodeIndex, request, result);
              } else if (DatabaseException.hasStatus(failure, 503) && !isLastNode) {
                pollNode(nodeIds, nodeIndex + 1, request, result);
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  CompletableFuture<PollResult> answerPoll(Request request) {
    CompletableFuture<Matches> result = resultsById.get(request.id());
    if (result == null) {
      result = completedFuture(request).thenCompose(this::enqueueCount);
      resultsById.put(request.id(), result);
      // The result must outlast the gap between two polls.
      result.whenComplete(
          (_, _) -> loop.schedule(POLL_NANOS, () -> resultsById.remove(request.id())));
    }
    return result
        .thenApply(PollResult::new)
        .applyToEither(
            loop.delay(POLL_NANOS).thenApply(_ -> new PollResult(null)), Function.identity());
  }

  private CompletableFuture<Matches> enqueueCount(Request request) {
    DatabaseInfo database = worker.metadata().getCurrent().databases().get(request.databaseName());
    if (database == null || database.id() != request.databaseId()) {
      throw DatabaseException.createUnavailable(
          "The node has no database with the id " + request.databaseId() + ".");
    }
    SharedScan.Count count =
        new SharedScan.Count(
            Selector.parseExact(request.selector().getBytes(UTF_8)),
            request.since(),
            request.maxMatchCount());
    QueueKey key =
        new QueueKey(
            database.id(),
            request.since().equals("0"),
            request.maxMatchCount() <= Matches.MAX_TARGET_COUNT);
    queues
        .computeIfAbsent(
            key,
            _ -> {
              scheduleNextScan(key, database);
              return new ArrayList<>();
            })
        .add(count);
    return count.result;
  }

  private void scheduleNextScan(QueueKey key, DatabaseInfo database) {
    loop.execute(
        key.isFullScan() ? WorkClass.MAINTENANCE : WorkClass.QUERY,
        () -> runNextScan(key, database));
  }

  /** Runs the queued counts that start at the same position as the oldest. */
  private void runNextScan(QueueKey key, DatabaseInfo database) {
    List<SharedScan.Count> queue = Objects.requireNonNull(queues.get(key));
    if (queue.isEmpty()) {
      queues.remove(key);
      return;
    }
    String since = queue.getFirst().since;
    List<SharedScan.Count> counts =
        queue.stream().filter(count -> count.since.equals(since)).toList();
    queue.removeIf(count -> count.since.equals(since));
    SharedScan.runScan(loop, new TargetFinder(database, queries), counts, since)
        .thenRun(() -> scheduleNextScan(key, database));
  }
}
