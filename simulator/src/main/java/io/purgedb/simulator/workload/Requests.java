package io.purgedb.simulator.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.coordinator.range.RangeReader;
import io.purgedb.index.search.IdRange;
import io.purgedb.model.Content;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Document;
import io.purgedb.model.Edit;
import io.purgedb.shard.SearchHits;
import io.purgedb.simulator.cluster.Coverage.Event;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.InvariantViolation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends requests to the coordinator of a node. A future yields whether the request succeeded; a
 * read or query may only fail with a 5xx status.
 */
public record Requests(SimulatedCluster cluster) {
  /** Above the 60 seconds for which a query waits for a response that the network lost. */
  public static final Duration TIMEOUT = Duration.ofMinutes(3);

  static final String DESIGN_ID = "_design/search";
  static final int SEARCH_LIMIT = 200;
  private static final String INDEX_NAME = "text";

  public CompletableFuture<Boolean> createTextIndex(SimulatedNode node) {
    byte[] body = "{\"nouveau\":{\"text\":{\"fields\":[\"*\"]}}}".getBytes(UTF_8);
    Edit edit =
        new Edit.Update(DESIGN_ID.getBytes(UTF_8), null, new Content(false, body, new byte[0]));
    return sendRequest(
        node, () -> node.getClientDocuments().edit(cluster.getDatabase(), edit), _ -> {}, _ -> {});
  }

  public CompletableFuture<Boolean> listDocuments(
      SimulatedNode node, Consumer<List<Document>> onResult) {
    return sendQuery(
        node,
        Event.QUERY,
        () -> {
          RangeReader reader =
              requireNonNull(node.getQueries())
                  .openRange(cluster.getDatabase(), IdRange.ALL, 0, Long.MAX_VALUE, true);
          return readBatches(reader::isFinished, reader::readBatch, new ArrayList<>());
        },
        onResult);
  }

  /**
   * Passes up to {@code limit} rows after {@code token}, and the next token, to {@code onResult}.
   */
  public CompletableFuture<Boolean> readChanges(
      SimulatedNode node, String token, long limit, BiConsumer<List<Document>, String> onResult) {
    ChangeFeed.Options options = new ChangeFeed.Options(token, limit, 1, true);
    List<ChangeFeed.Row> rows = new ArrayList<>();
    return sendQuery(
        node,
        Event.QUERY,
        () ->
            requireNonNull(node.getQueries())
                .openChanges(cluster.getDatabase(), options)
                .thenCompose(
                    feed ->
                        readBatches(feed::isFinished, feed::readBatch, rows).thenApply(_ -> feed)),
        feed -> {
          String nextToken = new String(feed.formatToken(), UTF_8);
          cluster.trace(node, "feed token", nextToken, "after rows", rows.size());
          onResult.accept(rows.stream().map(ChangeFeed.Row::document).toList(), nextToken);
        });
  }

  /** Repeats {@code request} until it succeeds; fails after {@link #TIMEOUT}. */
  public void awaitSuccess(Supplier<CompletableFuture<Boolean>> request) {
    long deadlineNanos = cluster.scheduler.getNanos() + TIMEOUT.toNanos();
    while (!cluster.scheduler.await(request.get())) {
      if (cluster.scheduler.getNanos() > deadlineNanos) {
        throw new InvariantViolation("I6", "after " + TIMEOUT, "a request still fails");
      }
      cluster.scheduler.runFor(Duration.ofMillis(100));
    }
  }

  public CompletableFuture<Boolean> searchTerm(
      SimulatedNode node, String term, Consumer<SearchHits> onResult) {
    return sendQuery(
        node,
        Event.QUERY,
        () ->
            requireNonNull(node.getQueries())
                .search(cluster.getDatabase(), DESIGN_ID, INDEX_NAME, term, SEARCH_LIMIT, null),
        onResult);
  }

  private static <T> CompletableFuture<List<T>> readBatches(
      BooleanSupplier isFinished, Supplier<CompletableFuture<List<T>>> readBatch, List<T> rows) {
    if (isFinished.getAsBoolean()) {
      return CompletableFuture.completedFuture(rows);
    }
    return readBatch
        .get()
        .thenCompose(
            batch -> {
              rows.addAll(batch);
              return readBatches(isFinished, readBatch, rows);
            });
  }

  public <T> CompletableFuture<Boolean> sendQuery(
      SimulatedNode node,
      Event event,
      Supplier<CompletableFuture<T>> request,
      Consumer<T> onResult) {
    cluster.trace(node, event, "starts");
    return sendRequest(
        node,
        request,
        result -> {
          cluster.coverage.record(event);
          onResult.accept(result);
        },
        error -> {
          cluster.trace(node, event, error.getStatus(), error.getReason());
          checkUnavailable(node, error);
        });
  }

  /** Runs the callbacks outside the node's process, so that their exceptions end the run. */
  public <T> CompletableFuture<Boolean> sendRequest(
      SimulatedNode node,
      Supplier<CompletableFuture<T>> request,
      Consumer<T> onResult,
      Consumer<DatabaseException> onError) {
    CompletableFuture<Boolean> isSuccess = new CompletableFuture<>();
    node.call(request)
        .whenComplete(
            (result, failure) ->
                cluster.scheduler.schedule(
                    0,
                    () -> {
                      if (failure == null) {
                        onResult.accept(result);
                      } else if (DatabaseException.unwrap(failure)
                          instanceof DatabaseException error) {
                        onError.accept(error);
                      } else {
                        throw new AssertionError(
                            "a request to " + node + " failed: " + failure, failure);
                      }
                      isSuccess.complete(failure == null);
                    }));
    return isSuccess;
  }

  public static void checkUnavailable(SimulatedNode node, DatabaseException error) {
    if (error.getStatus() < 500) {
      throw new InvariantViolation("I3", node, "a valid request failed: " + error.getReason());
    }
  }
}
