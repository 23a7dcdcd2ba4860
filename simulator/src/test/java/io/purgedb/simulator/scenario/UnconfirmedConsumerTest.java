package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.ConsumerMirrors;
import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.DeletionRules;
import io.purgedb.cluster.FeatureLevelCommands;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A receipt names each external consumer that may not have received its purges. */
final class UnconfirmedConsumerTest {
  private static final String NAME = "warehouse";

  private ErasureFixture fixture;

  @ParameterizedTest
  @ValueSource(ints = {6, 7})
  void receiptNamesAnExpiredConsumer(int level) {
    fixture = new ErasureFixture(1, 2);
    MetadataService metadata = fixture.cluster.metadata;
    metadata.submit(FeatureLevelCommands.createLevelChange(metadata.getCurrent(), level)).join();
    fixture.runForSeconds(1);
    registerConsumer();
    String orderId = submitOrder("a");
    fixture.runForSeconds(20);
    assertThat(readReceipt(orderId).state()).isEqualTo(Receipt.State.SAVED);

    for (int nodeId = 0; nodeId < 3; nodeId++) {
      fixture.expireCheckpoints(nodeId, "external/" + NAME);
    }

    assertThat(waitForErasure(orderId).unconfirmedConsumers()).containsExactly(NAME);
  }

  @Test
  void receiptsNameARemovedConsumerUntilItHasReseeded() {
    fixture = new ErasureFixture(1, 2);
    registerConsumer();
    String firstId = submitOrder("a");
    fixture.callFeed(0, feed -> feed.unregisterConsumer(fixture.getDatabase(), NAME));
    assertThat(waitForErasure(firstId).unconfirmedConsumers()).containsExactly(NAME);
    assertThat(waitForErasure(submitOrder("b")).unconfirmedConsumers()).containsExactly(NAME);

    String cursor = registerConsumer();
    assertThat(listDetachedConsumers()).containsExactly(NAME);
    String laterId = submitOrder("c");
    for (int second = 0; second < 10; second++) {
      cursor = consumeBatch(cursor);
      fixture.runForSeconds(1);
    }

    assertThat(waitForErasure(laterId).unconfirmedConsumers()).isNull();
    assertThat(readReceipt(firstId).unconfirmedConsumers()).containsExactly(NAME);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void receiptOmitsADestroyedConsumer(boolean isRegistered) {
    fixture = new ErasureFixture(1, 2);
    registerConsumer();
    if (!isRegistered) {
      fixture.callFeed(0, feed -> feed.unregisterConsumer(fixture.getDatabase(), NAME));
    }

    fixture.callFeed(0, feed -> feed.confirmDestruction(fixture.getDatabase(), NAME));

    assertThat(waitForErasure(submitOrder("a")).unconfirmedConsumers()).isNull();
  }

  @Test
  void promotedStandbyNamesTheConsumersOfTheFormerPrimary() {
    StandbyFixture clusters = new StandbyFixture(1);
    MetadataService metadata = clusters.east.cluster.metadata;
    long databaseId = clusters.east.cluster.getDatabase().id();
    metadata.submit(new MetadataCommand.SetConsumer(databaseId, NAME, 1, true)).join();
    metadata
        .submit(
            new MetadataCommand.SetDatabaseProperty(
                databaseId, ConsumerMirrors.formatPropertyName(NAME), "1"))
        .join();
    clusters.east.saveBody("record", "patient");
    clusters.addStandby();

    clusters.west.runCommand(standbys -> standbys.promoteStandby(StandbyFixture.NAME));
    String orderId = clusters.west.submitOrder(new ErasureService.IdScope(List.of("record")));

    assertThat(clusters.west.waitForState(orderId, Receipt.State.ERASED).unconfirmedConsumers())
        .containsExactly(NAME);
  }

  @Test
  void receiptInTheRegistryOfADeletedDatabaseNamesItsConsumer() {
    fixture = new ErasureFixture(1, 2);
    registerConsumer();
    String orderId = submitOrder("a");
    fixture.runForSeconds(20);
    SuppressionFixture requests = new SuppressionFixture(fixture.cluster);
    fixture.cluster.nodes.forEach(
        node -> requests.erasureServices.put(node.getQueries(), fixture.services.get(node.id)));
    String name = requests.deleteDatabase().name();
    fixture.runForSeconds(120);

    DatabaseInfo retained = DeletionRules.findRetained(fixture.cluster.metadata.getCurrent(), name);
    Receipt receipt = fixture.callErasures(0, service -> service.readReceipt(retained, orderId));
    assertThat(receipt.state()).isEqualTo(Receipt.State.ERASED);
    assertThat(receipt.unconfirmedConsumers()).containsExactly(NAME);
  }

  private String registerConsumer() {
    return fixture.callFeed(0, feed -> feed.registerConsumer(fixture.getDatabase(), NAME));
  }

  private List<String> listDetachedConsumers() {
    return ConsumerMirrors.listDetachedNames(fixture.getDatabase());
  }

  private String consumeBatch(String cursor) {
    String next =
        fixture
            .callFeed(0, feed -> feed.readBatch(fixture.getDatabase(), NAME, cursor, 100))
            .cursor();
    fixture.callFeed(0, feed -> feed.commitCheckpoint(fixture.getDatabase(), NAME, next));
    return next;
  }

  private String submitOrder(String id) {
    fixture.saveDocument(id, "{}");
    return fixture
        .callErasures(
            0,
            service ->
                service.submitOrder(
                    fixture.getDatabase(),
                    new ErasureService.IdScope(List.of(id)),
                    "case",
                    "admin"))
        .id();
  }

  private Receipt readReceipt(String orderId) {
    return fixture.callErasures(0, service -> service.readReceipt(fixture.getDatabase(), orderId));
  }

  private Receipt waitForErasure(String orderId) {
    fixture.runForSeconds(30);
    Receipt receipt = readReceipt(orderId);
    assertThat(receipt.state()).isEqualTo(Receipt.State.ERASED);
    return receipt;
  }
}
