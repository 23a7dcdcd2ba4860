package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.simulator.cluster.Messages;
import java.util.ArrayList;
import java.util.List;

/** A shard has no spare copy during a recovery, so that does not run in the lowest work class. */
class RecoveryPriorityTest {
  /** See {@link io.purgedb.transport.Rpc}. */
  private static final int WORK_CLASS_OFFSET = 2 + Long.BYTES;

  @SeededTest
  void recoveryFetchesInTheClassOfQueries(long seed) {
    Scenario scenario = new Scenario(seed);
    scenario.third.cutPower();
    for (int index = 0; index < 100; index++) {
      scenario.saveEdit(scenario.first, scenario.createUpdate("other" + index + "zq", null));
    }
    List<WorkClass> fetchClasses = new ArrayList<>();
    scenario.network.setFilter(
        (_, _, message) -> {
          if (Messages.isFetch(message)) {
            fetchClasses.add(WorkClass.fromIndex(message[WORK_CLASS_OFFSET]));
          }
          return true;
        });
    scenario.startNode(scenario.third);
    scenario.scheduler.runUntil(scenario.third::hasRecovered);
    assertThat(fetchClasses).containsOnly(WorkClass.QUERY);
  }
}
