package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.NAME;
import static io.purgedb.simulator.scenario.StandbyFixture.selectBody;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.erasure.Receipt;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import org.junit.jupiter.api.Test;

/** A failback keeps the database's id, and so the batch job of its selector orders. */
final class OrderAfterFailbackTest {
  @Test
  void selectorOrderPurgesAfterAFailback() {
    StandbyFixture fixture = new StandbyFixture(1);
    Region east = fixture.east;
    east.saveBody("a", "second");
    east.waitForState(east.submitOrder(selectBody("first")), Receipt.State.ERASED);
    fixture.addStandby();
    fixture.west.runCommand(standbys -> standbys.promoteStandby(NAME));
    fixture.waitForStandby();
    east.runCommand(standbys -> standbys.promoteStandby(NAME));

    String orderId = east.submitOrder(selectBody("second"));
    fixture.pollUntil(() -> east.readReceipt(orderId).erasedAt() != null);

    assertThat(east.readReceipt(orderId).error()).isNull();
    assertThat(east.readBodies("a")).isEmpty();
  }
}
