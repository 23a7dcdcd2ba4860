package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.MetadataCommand;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Document;
import io.purgedb.model.DocumentKey;
import io.purgedb.model.Partition;
import io.purgedb.model.Routing;
import io.purgedb.model.ShardSplit;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Orders of every kind are at every step when a reshard freezes their database. */
final class ReshardedOrderTest {
  private static final int ORDER_COUNT = 48;
  private static final int TARGET_COUNT = 3;

  private StandbyFixture fixture;
  private Region region;

  @SeededTest
  void reshardFailsNoOrder(long seed) {
    startCluster(seed);
    IntStream.range(0, ORDER_COUNT)
        .forEach(index -> listIds(index).forEach(id -> region.saveBody(id, "patient" + index)));
    region.saveBody("p0:other", "retained");
    beginReshard();
    List<CompletableFuture<Receipt>> submissions = new ArrayList<>();
    for (int index = 0; index < ORDER_COUNT; index++) {
      ErasureService.Scope scope = createScope(index);
      String reference = Integer.toString(index);
      submissions.add(
          fixture.callWithRetries(
              () -> region,
              services ->
                  services.erasures().submitOrder(services.getDatabase(), scope, reference, "")));
      fixture.scheduler.runFor(Duration.ofMillis(fixture.random.nextInt(20)));
    }
    fixture.waitUntil(() -> submissions.stream().allMatch(CompletableFuture::isDone));
    fixture.waitUntil(() -> region.cluster.getDatabase().getShardCount() == 8);
    fixture.pollUntil(
        () -> region.listReceipts().stream().allMatch(each -> each.erasedAt() != null));

    // A submission that got status 503 may have run too, and then shares the matches.
    List<Receipt> receipts = region.listReceipts();
    assertThat(receipts).extracting(Receipt::error).containsOnlyNulls();
    for (int index = 0; index < ORDER_COUNT; index++) {
      String reference = Integer.toString(index);
      String body = "patient" + index;
      assertThat(receipts.stream().filter(each -> each.reference().equals(reference)))
          .anyMatch(each -> each.purgedCount() == TARGET_COUNT)
          .allMatch(each -> each.purgedCount() <= TARGET_COUNT);
      for (String id : listIds(index)) {
        assertThat(region.readBodies(id)).isEmpty();
        assertThatThrownBy(() -> region.saveBody(id, "new")).hasMessageContaining("order");
      }
      if (createScope(index) instanceof ErasureService.SelectorScope scope
          && !scope.isLeavesOnly()) {
        String id = "p" + index + ":new";
        assertThatThrownBy(() -> region.saveBody(id, body)).hasMessageContaining("order");
      }
    }
    assertThat(region.readBodies("p0:other")).containsExactly("retained");
  }

  @SeededTest
  void reshardKeepsALeavesOnlyOrderHeld(long seed) {
    startCluster(seed);
    listIds(2).forEach(id -> region.saveBody(id, "patient2"));
    region.placeHold(listIds(2).getFirst());
    String orderId = region.submitOrder(createScope(2));
    region.waitForState(orderId, Receipt.State.HELD);

    beginReshard();
    fixture.waitUntil(() -> region.cluster.getDatabase().getShardCount() == 8);
    fixture.scheduler.runFor(Duration.ofSeconds(15));

    assertThat(region.readReceipt(orderId).state()).isEqualTo(Receipt.State.HELD);
    region.releaseHold();
    assertThat(region.readBodies(listIds(2).getFirst())).isEmpty();
    region.waitForState(orderId, Receipt.State.ERASED);
  }

  @Test
  void resumedOrderPurgesOneKeyOfEachTarget() {
    startCluster(1);
    List<String> ids = IntStream.range(0, 600).mapToObj(index -> "p" + index + ":a").toList();
    String storedId = ids.getLast();
    region.saveBody(storedId, "patient");
    DocumentKey formerKey = region.readState(storedId).key();
    byte[] hashKey = region.cluster.getDatabase().hashKey();
    String orderId = region.submitOrder(new ErasureService.IdScope(ids));
    // No node searches for abandoned orders in the first seconds after its start.
    region.cluster.nodes.forEach(SimulatedNode::crashProcess);
    region.cluster.nodes.forEach(SimulatedNode::start);
    beginReshard();
    fixture.waitUntil(() -> region.cluster.getDatabase().getShardCount() == 8);
    assertThat(region.readBodies(storedId)).as("the order is unfinished").isNotEmpty();

    assertThat(region.waitForState(orderId, Receipt.State.ERASED).purgedCount())
        .isEqualTo(ids.size());

    for (String id : ids) {
      assertThatThrownBy(() -> region.saveBody(id, "new")).hasMessageContaining(orderId);
    }
    assertThat(new ShardSplit(hashKey, 2, 8).listNewKeys(formerKey))
        .filteredOn(key -> !readState(key).covers().isEmpty())
        .containsExactly(region.readState(storedId).key());
    List<DocumentKey> coveredAbsentKeys =
        new ShardSplit(hashKey, 2, 8)
            .listNewKeys(Routing.computeKey(hashKey, 2, ids.get(598).getBytes(UTF_8))).stream()
                .filter(key -> !readState(key).covers().isEmpty())
                .toList();
    assertThat(coveredAbsentKeys).hasSize(1);
  }

  private Document readState(DocumentKey key) {
    return region.runRequest(
        services ->
            services.backups().getContext().writer().readState(services.getDatabase(), key));
  }

  private void startCluster(long seed) {
    fixture = new StandbyFixture(seed);
    region = fixture.east;
    region.cluster.metadata.submit(new MetadataCommand.DeleteDatabase(StandbyFixture.NAME)).join();
    region
        .cluster
        .metadata
        .submit(new MetadataCommand.CreateDatabase(StandbyFixture.NAME, 2, true))
        .join();
  }

  private void beginReshard() {
    region.runRequest(
        services -> services.backups().getRestores().beginReshard(services.getDatabase(), 8, "a"));
  }

  private static List<String> listIds(int orderIndex) {
    return IntStream.range(0, TARGET_COUNT)
        .mapToObj(each -> "p" + orderIndex + ":" + each)
        .toList();
  }

  private static ErasureService.Scope createScope(int index) {
    ErasureService.SelectorScope scope = StandbyFixture.selectBody("patient" + index);
    return switch (index % 4) {
      case 0 -> new ErasureService.IdScope(listIds(index));
      case 1 -> scope;
      case 2 -> new ErasureService.SelectorScope(scope.selector(), TARGET_COUNT, true);
      default -> scope.withPartition(new Partition("p" + index));
    };
  }
}
