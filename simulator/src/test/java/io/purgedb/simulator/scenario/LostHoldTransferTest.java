package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.NAME;
import static io.purgedb.simulator.scenario.StandbyFixture.selectBody;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.ClusterMetadata;
import io.purgedb.cluster.LegalHoldRules;
import io.purgedb.erasure.Receipt;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary loses a legal hold with its metadata, and the standby becomes the primary. */
final class LostHoldTransferTest {
  private final StandbyFixture fixture = new StandbyFixture(1);
  private final Region east = fixture.east;
  private final Region west = fixture.west;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orderKeepsItsTargetAfterAPromotion(boolean isForced) {
    east.saveBody("a", "first");
    fixture.addStandby();
    ClusterMetadata stateWithoutHold = east.cluster.metadata.getCurrent();
    east.placeHold("a");
    String orderId = east.submitOrder(selectBody("first"));
    east.waitForState(orderId, Receipt.State.HELD);
    east.cluster.metadata.acceptLossSince(stateWithoutHold);
    fixture.waitForStandby();

    if (isForced) {
      west.forcePromotion();
    } else {
      west.runCommand(standbys -> standbys.promoteStandby(NAME));
    }
    fixture.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(west.readBodies("a")).containsExactly("first");
    west.placeHold("a");
    west.releaseHold();
    fixture.pollUntil(() -> west.readBodies("a").isEmpty());
  }

  @Test
  void releaseAfterTheLossReachesTheStandby() {
    fixture.addStandby();
    east.cluster.metadata.acceptLossSince(east.cluster.metadata.getCurrent());
    east.placeHold("a");
    east.releaseHold();
    fixture.waitForStandby();

    west.runCommand(standbys -> standbys.promoteStandby(NAME));

    assertThat(isHoldLost("case")).isFalse();
    assertThat(isHoldLost("other")).isTrue();
  }

  @Test
  void rejoinHandsOverTheLoss() {
    fixture.addStandby();
    fixture.lossRate = 1;
    west.forcePromotion();
    east.cluster.metadata.acceptLossSince(east.cluster.metadata.getCurrent());

    fixture.healLink();
    fixture.waitForStandby();

    assertThat(isHoldLost("case")).isTrue();
  }

  private boolean isHoldLost(String name) {
    return LegalHoldRules.isHoldLost(west.cluster.metadata.getCurrent(), west.getDatabase(), name);
  }
}
