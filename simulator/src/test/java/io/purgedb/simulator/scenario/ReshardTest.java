package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.selectBody;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.RestoreRules;
import io.purgedb.cluster.lifecycle.DatabaseState;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Edit;
import io.purgedb.model.Leaf;
import io.purgedb.model.Partition;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class ReshardTest {
  @SeededTest
  void reshardsUnderLoadAndFaultsLoseNoSavedChange(long seed) {
    StandbyFixture fixture = createFixture(seed, false);
    Region region = fixture.east;
    SequentialClients clients = new SequentialClients(fixture);
    clients.startClients("document", () -> region);
    CompletableFuture<Void> faults = region.injectFaults(4);
    for (int shardCount : List.of(4, 16)) {
      fixture.scheduler.runFor(Duration.ofMillis(fixture.random.nextInt(3000)));
      reshardDatabase(fixture, shardCount);
    }
    fixture.waitUntil(faults::isDone);
    clients.stopClients();

    clients.checkDocuments(region);
  }

  @SeededTest
  void reshardKeepsPurgesOrdersAndHolds(long seed) {
    StandbyFixture fixture = createFixture(seed, true);
    Region region = fixture.east;
    List<String> ids = IntStream.range(0, 8).mapToObj(index -> "p" + index + ":purged").toList();
    List<Edit> pushes = new ArrayList<>();
    for (String id : ids) {
      region.saveBody(id, "purged");
      Leaf leaf = region.readState(id).getWinner();
      pushes.add(new Edit.Replicate(id.getBytes(UTF_8), leaf.getPath(1), leaf.content()));
      region.purgeDocument(id);
    }
    region.saveBody("p:held", "retained");
    region.placeHold("p:held");
    String heldOrderId = region.submitOrder(selectBody("retained"));
    List<String> orderIds =
        List.of(
            region.submitOrder(new ErasureService.IdScope(List.of("p:erased"))),
            region.submitOrder(selectBody("match").withPartition(new Partition("q"))));
    orderIds.forEach(id -> region.waitForState(id, Receipt.State.ERASED));
    region.waitForState(heldOrderId, Receipt.State.HELD);

    reshardDatabase(fixture, 4);
    fixture.scheduler.runFor(Duration.ofSeconds(15));
    reshardDatabase(fixture, 8);

    pushes.forEach(
        push -> assertThatThrownBy(() -> region.saveEdit(push)).hasMessageContaining("purged"));
    assertThatThrownBy(() -> region.saveBody("p:erased", "new"))
        .hasMessageContaining(orderIds.get(0));
    assertThatThrownBy(() -> region.saveBody("q:new", "match"))
        .hasMessageContaining(orderIds.get(1));
    orderIds.forEach(region::releaseOrder);
    region.saveBody("p:erased", "new");
    region.saveBody("q:new", "match");
    assertThat(region.readBodies("p:held")).containsExactly("retained");
    region.releaseHold();
    assertThat(region.waitForState(heldOrderId, Receipt.State.ERASED).purgedCount()).isEqualTo(1);
    assertThat(region.readBodies("p:held")).isEmpty();
  }

  @Test
  void secondReshardKeepsRetainedTargets() {
    StandbyFixture fixture = createFixture(1, false);
    Region region = fixture.east;
    List<String> ids = IntStream.range(0, 80).mapToObj(index -> "held" + index).toList();
    ids.forEach(id -> region.saveBody(id, "retained"));
    region.placeHold(ids.toArray(String[]::new));
    region.waitForState(region.submitOrder(new ErasureService.IdScope(ids)), Receipt.State.HELD);

    for (int shardCount : List.of(4, 8)) {
      reshardDatabase(fixture, shardCount);
      fixture.scheduler.runFor(Duration.ofSeconds(15));
    }

    List<String> lostIds = ids.stream().filter(id -> region.readBodies(id).isEmpty()).toList();
    assertThat(lostIds).isEmpty();
    assertThatThrownBy(
            () ->
                region.runRequest(
                    services ->
                        services
                            .backups()
                            .getRestores()
                            .beginReshard(services.getDatabase(), 24, "other")))
        .hasMessageContaining("powers of two");
  }

  private static StandbyFixture createFixture(long seed, boolean isPartitioned) {
    StandbyFixture fixture = new StandbyFixture(seed);
    InMemoryMetadataService metadata = fixture.east.cluster.metadata;
    metadata.submit(new MetadataCommand.DeleteDatabase(StandbyFixture.NAME)).join();
    metadata
        .submit(new MetadataCommand.CreateDatabase(StandbyFixture.NAME, 2, isPartitioned))
        .join();
    return fixture;
  }

  /** Repeats the command if a fault makes it fail. */
  private static void reshardDatabase(StandbyFixture fixture, int shardCount) {
    InMemoryMetadataService metadata = fixture.east.cluster.metadata;
    fixture.pollUntil(
        () -> {
          List<DatabaseInfo> staging = RestoreRules.listStagingDatabases(metadata.getCurrent());
          if (staging.isEmpty()) {
            String instanceId = Long.toString(fixture.random.nextLong());
            fixture.east.runRequest(
                services ->
                    services
                        .backups()
                        .getRestores()
                        .beginReshard(services.getDatabase(), shardCount, instanceId)
                        .exceptionally(_ -> null));
          } else if (staging.getFirst().getState() instanceof DatabaseState.RestoreFailed) {
            RestoreRules.discardStagingDatabase(metadata, staging.getFirst());
          }
          return fixture.east.cluster.getDatabase().getShardCount() == shardCount;
        });
  }
}
