package io.purgedb.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.EventLoop;
import io.purgedb.testing.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BatchPacerTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("worker").createLoop();
  private final List<String> events = new ArrayList<>();

  @Test
  void urgentWorkStartsAtOnceAndYieldsAfterItsLimit() {
    BatchPacer pacer = new BatchPacer(loop, 8, null);
    loop.execute(() -> events.add("other"));
    runTurn(pacer, "first");
    runTurn(pacer, "second");
    CompletableFuture<Void> last = runTurn(pacer, "third");
    assertThat(events).containsExactly("first", "second");
    scheduler.await(last);
    assertThat(events).containsExactly("first", "second", "other", "third");
  }

  @Test
  void backgroundBatchesOfOneTaskShareItsLimit() {
    BatchPacer pacer = new BatchPacer(loop, 8, new BatchPacer(loop, 8, null));
    List<Integer> limits = new ArrayList<>();
    CompletableFuture<Void> last = null;
    for (int count = 0; count < 3; count++) {
      last =
          pacer
              .awaitTurn()
              .thenRun(
                  () -> {
                    limits.add(pacer.getBatchLimit());
                    pacer.countDocuments(4, false);
                  });
    }
    assertThat(limits).isEmpty();
    scheduler.await(last);
    assertThat(limits).containsExactly(8, 3, 8);
  }

  @Test
  void backgroundWorkYieldsToUrgentWorkWithoutStarving() {
    BatchPacer urgent = new BatchPacer(loop, 4, null);
    BatchPacer background = new BatchPacer(loop, 4, urgent);
    for (int count = 0; count < 2000; count++) {
      runTurn(background, "background");
    }
    CompletableFuture<Void> last = null;
    for (int count = 0; count < 2000; count++) {
      last = runTurn(urgent, "urgent");
    }
    scheduler.await(last);
    assertThat(events.stream().filter("background"::equals).count()).isBetween(1L, 250L);
  }

  private CompletableFuture<Void> runTurn(BatchPacer pacer, String name) {
    return pacer
        .awaitTurn()
        .thenRun(
            () -> {
              events.add(name);
              pacer.countDocuments(4, false);
            });
  }
}
