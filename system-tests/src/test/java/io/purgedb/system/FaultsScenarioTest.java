package io.purgedb.system;

import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Has its own class, so that {@code bin/test} can run it before most other clusters start. */
@Order(0)
@Tag("scenario")
class FaultsScenarioTest {
  @Test
  void scenarioPasses() {
    ScenarioTest.assertScenarioPasses(
        "faults --rounds=1 --seed=1 --moves --rewrites --rate=100 --documents=1000");
  }
}
