package io.purgedb.transport;

import io.purgedb.model.ShardId;
import io.purgedb.runtime.Futures;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Takes a request to the workers that must serve it, if its caller's node has another worker count.
 * With equal counts a shard has the same worker on both nodes, and no routing runs.
 */
@FunctionalInterface
public interface WorkerRouting<Q, R> {
  CompletableFuture<R> routeRequest(Q request, Workers<Q, R> workers);

  /** For a handler that uses no state of its worker, or that only first workers call. */
  static <Q, R> WorkerRouting<Q, R> toAnyWorker() {
    return (request, workers) ->
        workers.invoker.callWorker(workers.callerIndex % workers.workerCount, request);
  }

  static <Q, R> WorkerRouting<Q, R> toOwner(Function<Q, ShardId> getShard) {
    return (request, workers) ->
        workers.invoker.callWorker(
            getShard.apply(request).getWorkerIndex(workers.workerCount), request);
  }

  /** For a request that each worker of the caller sends. Each local worker serves one of them. */
  static <Q, R> WorkerRouting<Q, R> toCounterparts(Function<List<R>, R> mergeResponses) {
    return (request, workers) ->
        workers
            .callEach(index -> index % workers.callerWorkerCount == workers.callerIndex, request)
            .thenApply(mergeResponses);
  }

  /** For an idempotent request. The response is true if that of any worker is. */
  static <Q> WorkerRouting<Q, Boolean> toAllWorkers() {
    return (request, workers) ->
        workers.callEach(_ -> true, request).thenApply(results -> results.contains(true));
  }

  /** Runs the handler of a local worker, and completes on the loop that received the request. */
  @FunctionalInterface
  interface Invoker<Q, R> {
    CompletableFuture<R> callWorker(int workerIndex, Q request);
  }

  /** The local workers, as one request sees them. */
  record Workers<Q, R>(
      int workerCount, int callerIndex, int callerWorkerCount, Invoker<Q, R> invoker) {
    /** Sends each owner one request for its {@code items}. The keys are worker indexes. */
    public <T> CompletableFuture<Map<Integer, R>> callOwners(
        List<T> items, Function<T, ShardId> getShard, Function<List<T>, Q> createRequest) {
      Map<Integer, List<T>> itemsByWorker =
          items.stream()
              .collect(
                  Collectors.groupingBy(item -> getShard.apply(item).getWorkerIndex(workerCount)));
      Map<Integer, R> responses = new TreeMap<>();
      return Futures.collectAll(
              itemsByWorker.entrySet().stream()
                  .map(
                      entry ->
                          invoker
                              .callWorker(entry.getKey(), createRequest.apply(entry.getValue()))
                              .thenAccept(response -> responses.put(entry.getKey(), response)))
                  .toList())
          .thenApply(_ -> responses);
    }

    /** Returns the results of {@link #callOwners}, one per item, in the order of {@code items}. */
    public <T, U> List<U> orderResults(
        List<T> items,
        Function<T, ShardId> getShard,
        Map<Integer, R> responses,
        Function<R, List<U>> getResults) {
      Map<Integer, Iterator<U>> results = new TreeMap<>();
      responses.forEach(
          (index, response) -> results.put(index, getResults.apply(response).iterator()));
      return items.stream()
          .map(item -> results.get(getShard.apply(item).getWorkerIndex(workerCount)))
          .map(iterator -> Objects.requireNonNull(iterator).next())
          .toList();
    }

    private CompletableFuture<List<R>> callEach(IntPredicate isSelected, Q request) {
      return Futures.collectAll(
          IntStream.range(0, workerCount)
              .filter(isSelected)
              .mapToObj(index -> invoker.callWorker(index, request))
              .toList());
    }
  }
}
