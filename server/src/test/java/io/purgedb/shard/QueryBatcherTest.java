package io.purgedb.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class QueryBatcherTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("worker").createLoop();
  private final QueryBatcher batcher = new QueryBatcher(loop);

  @Test
  void consecutiveQueriesStartAtOnceAlsoAfterAFailure() {
    assertThat(submitClockQuery()).isCompleted();
    assertThat(
            batcher.<Long>submitQuery(
                () -> {
                  throw new IllegalStateException("the query failed");
                }))
        .isCompletedExceptionally();
    assertThat(submitClockQuery()).isCompleted();
  }

  @Test
  void overlappingQueriesStartTogetherWithoutWaitingForTheRunningOne() {
    CompletableFuture<Long> running = batcher.submitQuery(CompletableFuture::new);
    long submittedNanos = loop.getNanos();
    CompletableFuture<Long> first = submitClockQuery();
    scheduler.runFor(Duration.ofNanos(1));
    CompletableFuture<Long> second = submitClockQuery();

    assertThat(first).isNotDone();
    assertThat(scheduler.await(first) - submittedNanos).isLessThan(2 * QueryBatcher.INTERVAL_NANOS);
    assertThat(second).isCompleted();
    assertThat(running).isNotDone();
  }

  @Test
  void batchesContinueOnlyWhileTheyHaveSeveralQueries() {
    CompletableFuture<Long> running = new CompletableFuture<>();
    batcher.submitQuery(() -> running);
    submitClockQuery();
    CompletableFuture<Long> second = submitClockQuery();
    running.complete(0L);
    scheduler.await(second);

    CompletableFuture<Long> single = submitClockQuery();
    assertThat(single).isNotDone();
    scheduler.await(single);
    assertThat(submitClockQuery()).isCompleted();
  }

  @Test
  void waitingQueryKeepsItsWorkClass() {
    batcher.submitQuery(CompletableFuture<Long>::new);
    CompletableFuture<WorkClass> startClass = new CompletableFuture<>();
    loop.execute(
        WorkClass.QUERY,
        () ->
            batcher.submitQuery(
                () -> CompletableFuture.completedFuture(startClass.complete(loop.getWorkClass()))));

    assertThat(scheduler.await(startClass)).isEqualTo(WorkClass.QUERY);
  }

  private CompletableFuture<Long> submitClockQuery() {
    return batcher.submitQuery(() -> CompletableFuture.completedFuture(loop.getNanos()));
  }
}
