package io.purgedb.coordinator.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.find.FindRequest;
import io.purgedb.runtime.Futures;
import io.purgedb.selector.Aggregation;
import io.purgedb.selector.JsonTrees;
import io.purgedb.selector.Selector;
import io.purgedb.testing.SimulatedEventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ConcurrentAggregationTest {
  private static final int DOCUMENT_COUNT = 1200;

  private final QueryCluster cluster = new QueryCluster(1, 64);

  @Test
  void largeAggregationsFinishInTurnInsteadOfAllGrowingAtOnce() {
    createDocuments(Duration.ofMillis(10));
    long startNanos = cluster.scheduler.getNanos();

    List<Long> durations =
        cluster
            .await(Futures.collectAll(Stream.generate(this::startAggregation).limit(12).toList()))
            .stream()
            .map(endNanos -> endNanos - startNanos)
            .sorted()
            .toList();

    assertThat(durations.getFirst()).isLessThan(durations.getLast() * 3 / 5);
  }

  @Test
  void aggregationsThatWaitTooLongAreRefusedAsAnOverload() {
    createDocuments(Duration.ofMillis(90));
    List<CompletableFuture<Long>> runs = Stream.generate(this::startAggregation).limit(20).toList();
    cluster.scheduler.runUntil(() -> runs.stream().allMatch(CompletableFuture::isDone));

    assertThat(runs).anyMatch(Futures::isSuccessful);
    assertThat(runs)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .isNotEmpty()
        .allSatisfy(run -> assertThat(run.exceptionNow()).hasMessageContaining("are overloaded"));
  }

  private void createDocuments(Duration batchDuration) {
    cluster.write(QueryCluster.createIds("x".repeat(450), DOCUMENT_COUNT), "{\"text\":\"word\"}");
    // The regular expression makes each batch an offloaded task.
    ((SimulatedEventLoop) cluster.getWorkers(0).getFirst().getLoop())
        .getProcess()
        .setOffloadInterceptor(
            (_, submission) -> cluster.scheduler.schedule(batchDuration.toNanos(), submission));
  }

  /** Completes with the time at which all groups have arrived. */
  private CompletableFuture<Long> startAggregation() {
    Aggregation aggregation = new Aggregation(parseJson("{\"group_by\":[\"_id\"]}"));
    Selector selector = Selector.parse(parseJson("{\"text\":{\"$regex\":\"word\"}}"));
    return cluster
        .getQueries(0)
        .openFind(
            cluster.getDatabase(),
            new FindRequest(null, selector, List.of(), List.of(), true, null, 0, Long.MAX_VALUE))
        .thenCompose(reader -> reader.aggregateMatches(aggregation))
        .thenApply(
            rows -> {
              rows.forEach(aggregation::addEncodedRows);
              assertThat(aggregation.formatRows()).hasSize(DOCUMENT_COUNT);
              return cluster.scheduler.getNanos();
            });
  }

  private static JsonNode parseJson(String text) {
    return JsonTrees.parse(text.getBytes(UTF_8));
  }
}
