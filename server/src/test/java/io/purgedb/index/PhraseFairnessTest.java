package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.analysis.Query;
import io.purgedb.index.search.SearchResult;
import io.purgedb.runtime.EventLoop;
import io.purgedb.testing.SimulatedEventLoop;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PhraseFairnessTest {
  private static final int CANDIDATE_COUNT = 500;
  private static final Duration TASK_COST = Duration.ofMillis(1);

  private final IndexFixture fixture =
      new IndexFixture(1, IndexFixture.createConfig(1000, 1024, 0));
  private int yieldCheckCount;

  @Test
  void taskWaitsForOneSliceOfSixteenLongSearches() {
    SimulatedEventLoop loop = fixture.process.createLoop();
    fixture.await(fixture.manager.close());
    fixture.manager =
        new IndexManager(
            createYieldingLoop(loop), fixture.indexDisk, Path.of("/indexes"), fixture.config);
    fixture.setDefinitions(fixture.definitions);
    for (int index = 0; index < CANDIDATE_COUNT; index++) {
      fixture.write("id" + index, "J45.909");
    }
    fixture.waitUntilIdle();
    loop.setTaskCost(TASK_COST);
    List<CompletableFuture<SearchResult>> searches =
        Stream.generate(() -> fixture.startSearch(Query.parse("J45.909"), null, 1))
            .limit(16)
            .toList();
    fixture.scheduler.runFor(TASK_COST.multipliedBy(200));

    long startNanos = loop.getNanos();
    long runNanos = fixture.await(CompletableFuture.supplyAsync(loop::getNanos, loop));

    assertThat(Duration.ofNanos(runNanos - startNanos)).isLessThan(TASK_COST.multipliedBy(4));
    assertThat(searches).noneMatch(CompletableFuture::isDone);
    assertThat(searches).allMatch(each -> fixture.await(each).totalHitCount() == CANDIDATE_COUNT);
  }

  /** The simulated clock does not advance within a task, so no task would use up its quantum. */
  private EventLoop createYieldingLoop(EventLoop loop) {
    return (EventLoop)
        Proxy.newProxyInstance(
            EventLoop.class.getClassLoader(),
            new Class<?>[] {EventLoop.class},
            (_, method, arguments) ->
                method.getName().equals("shouldYield")
                    ? (Object) (++yieldCheckCount % 8 == 0)
                    : method.invoke(loop, arguments));
  }
}
