package io.purgedb.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ScriptQueueTest {
  @Test
  void slowViewsOfOneDatabaseDelayNoOtherDatabase() {
    Scheduler scheduler = new Scheduler(1);
    ScriptQueue queue =
        new ScriptQueue(scheduler.createProcess("node").createLoop(), (_, _) -> List.of());
    for (int index = 0; index < 40; index++) {
      Script map = new Script(1, Script.Kind.MAP, "view" + index, Script.NO_MODULES);
      var _ = queue.submitTask(map, CompletableFuture<Void>::new);
    }
    scheduler.runFor(Duration.ofSeconds(1));

    Script validation = new Script(2, Script.Kind.VALIDATION, "", Script.NO_MODULES);
    CompletableFuture<Boolean> call =
        queue.submitTask(validation, () -> CompletableFuture.completedFuture(true));
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(call).isCompletedWithValue(true);
  }
}
