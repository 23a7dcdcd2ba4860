package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.FeatureLevelCommands;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The purge consumers of a primary that becomes a standby. */
final class DemotedConsumerTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void consumerOfTheFormerPrimaryDelaysNoOrder(int level) {
    StandbyFixture fixture = new StandbyFixture(1);
    MetadataService metadata = fixture.east.cluster.metadata;
    metadata.submit(FeatureLevelCommands.createLevelChange(metadata.getCurrent(), level)).join();
    long databaseId = fixture.east.cluster.getDatabase().id();
    metadata.submit(new MetadataCommand.SetConsumer(databaseId, "search", 1, true)).join();
    fixture.east.saveBody("record", "patient");
    fixture.addStandby();

    fixture.west.runCommand(standbys -> standbys.promoteStandby(NAME));
    String orderId = fixture.west.submitOrder(new ErasureService.IdScope(List.of("record")));

    assertThat(fixture.west.waitForState(orderId, Receipt.State.ERASED).state())
        .isEqualTo(Receipt.State.ERASED);
    assertThat(
            metadata
                .getCurrent()
                .getDatabase(databaseId)
                .properties()
                .containsKey("purge_consumer/search"))
        .isEqualTo(level == 5);
  }
}
