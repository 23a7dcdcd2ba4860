package io.purgedb.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.index.search.SearchResult;
import io.purgedb.index.segment.IndexConfig;
import io.purgedb.runtime.scheduler.WorkClass;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The background work that a search must not wait for. */
class IndexLagTest {
  @Test
  void copyWithoutSearchesDefersFewChanges() {
    IndexFixture fixture = new IndexFixture(1, IndexConfig.DEFAULT);
    fixture.setDefinitions(List.of());
    fixture.firstShards = List.of();
    fixture.setDefinitions(List.of(IndexFixture.DEFINITION));
    for (int round = 0; round < 3; round++) {
      for (int index = 0; index < 300; index++) {
        fixture.write(round + "-" + index, "word");
      }

      fixture.scheduler.runFor(Duration.ofMillis(1500));

      assertThat(fixture.getStatus(IndexFixture.TEXT_INDEX).pendingChangeCount())
          .isLessThanOrEqualTo(256);
    }
  }

  @Test
  void searchDoesNotWaitForTheFlushesOfTwoIndexes() {
    IndexFixture fixture = new IndexFixture(1, IndexFixture.createConfig(200, 1 << 20, 1000));
    fixture.setDefinitions(List.of(IndexFixture.DEFINITION, IndexFixture.createDefinition(8, "*")));
    fixture.waitUntilIdle();
    // Each buffer is frozen with a little over half of the budget.
    fixture.storeDisk.setCacheMissRate(0);
    fixture.process.setOffloadInterceptor(
        (workClass, task) -> {
          if (workClass != WorkClass.MAINTENANCE) {
            task.run();
          }
        });
    int documentCount = 200;
    for (int index = 0; index < documentCount; index++) {
      fixture.write("id" + index, "word ".repeat(550));
      fixture.await(fixture.manager.getQueries().awaitCurrent(fixture.copy, 8));
      fixture.await(
          fixture.manager.getQueries().awaitCurrent(fixture.copy, IndexFixture.TEXT_INDEX));
    }
    fixture.write("last", "word");

    CompletableFuture<SearchResult> search = fixture.startSearch("word");
    fixture.scheduler.runFor(Duration.ofSeconds(1));

    assertThat(search).isDone();
    assertThat(search.join().totalHitCount()).isEqualTo(documentCount + 1);
  }
}
