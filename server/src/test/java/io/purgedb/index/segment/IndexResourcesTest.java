package io.purgedb.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.testing.Scheduler;
import org.junit.jupiter.api.Test;

class IndexResourcesTest {
  private static final int FEEDER_COUNT = 4;
  private static final int BATCHES_PER_FEEDER = 100;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop = scheduler.createProcess("node").createLoop();
  private final IndexResources resources = new IndexResources(loop, null, IndexConfig.DEFAULT);
  private int batchCount;
  private int maxPrecedingBatchCount;

  @Test
  void aBacklogDelaysAnotherTaskOfItsClassByOneTurn() {
    for (int index = 0; index < FEEDER_COUNT; index++) {
      loop.execute(() -> queueBatches(BATCHES_PER_FEEDER));
    }
    scheduler.runUntil(() -> batchCount == FEEDER_COUNT * BATCHES_PER_FEEDER);

    assertThat(maxPrecedingBatchCount).isLessThanOrEqualTo(2 * FEEDER_COUNT);
  }

  /** Each batch also queues a task that counts the batches that run before it. */
  private void queueBatches(int remainingCount) {
    resources
        .queueTask(WorkClass.QUERY)
        .thenRun(
            () -> {
              int startCount = ++batchCount;
              loop.execute(
                  () ->
                      maxPrecedingBatchCount =
                          Math.max(maxPrecedingBatchCount, batchCount - startCount));
              if (remainingCount > 1) {
                queueBatches(remainingCount - 1);
              }
            });
  }
}
