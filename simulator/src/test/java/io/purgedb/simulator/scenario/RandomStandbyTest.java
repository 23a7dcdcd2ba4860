package io.purgedb.simulator.scenario;

import static io.purgedb.simulator.scenario.StandbyFixture.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.MetadataCommand;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.DatabaseException;
import io.purgedb.simulator.scenario.StandbyFixture.Region;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Promotes each cluster in turn, under load, while nodes and the link fail. */
final class RandomStandbyTest {
  @SeededTest
  void promotionsLoseNoSavedChange(long seed) {
    StandbyFixture fixture = new StandbyFixture(seed).addStandby();
    boolean mayForce = seed % 2 == 0;
    if (mayForce) {
      // After more edits than the limit, a handover leaves the standby's revision as a conflict.
      fixture
          .east
          .cluster
          .metadata
          .submit(new MetadataCommand.SetRevsLimit(fixture.east.cluster.getDatabase().id(), 1000))
          .join();
    }
    SequentialClients clients = new SequentialClients(fixture);
    for (int round = 0; round < 4; round++) {
      Region primary = fixture.getPrimary();
      Region standby = primary.getPeer();
      String secret = "secret" + round;
      primary.saveBody("target" + round, secret);
      clients.startClients("shared", fixture::getPrimary);
      fixture.lossRate = fixture.random.nextInt(3) * 0.02;
      CompletableFuture<Void> faults =
          CompletableFuture.allOf(primary.injectFaults(3), standby.injectFaults(3));
      fixture.scheduler.runFor(Duration.ofMillis(fixture.random.nextInt(3000)));
      String orderId =
          primary.submitOrder(
              fixture.random.nextBoolean()
                  ? StandbyFixture.selectBody(secret)
                  : new ErasureService.IdScope(List.of("target" + round)));
      fixture.scheduler.runFor(Duration.ofMillis(1L << fixture.random.nextInt(13)));

      boolean isForced = mayForce && fixture.random.nextInt(3) > 0;
      if (isForced) {
        clients.stopClients();
        standby.forcePromotion();
        // The shared documents may lack changes until the handover.
        clients.startClients("round" + round + "-", () -> standby);
      } else {
        promoteUntilSuccess(fixture, standby);
      }
      fixture.waitUntil(faults::isDone);
      fixture.lossRate = 0;
      fixture.waitForStandby();
      clients.stopClients();

      clients.checkDocuments(standby);
      fixture.pollUntil(() -> standby.readReceipt(orderId).erasedAt() != null);
      if (!isForced || standby.readReceipt(orderId).state() == Receipt.State.ERASED) {
        assertThat(standby.readReceipt(orderId).error()).isNull();
        assertThat(standby.readBodies("target" + round)).isEmpty();
        assertThat(primary.hasText(secret) || standby.hasText(secret)).isFalse();
      }
    }
  }

  /** A planned promotion is refused while a node of the primary is down. */
  private static void promoteUntilSuccess(StandbyFixture fixture, Region standby) {
    fixture.pollUntil(
        () ->
            standby.runRequest(
                services ->
                    services
                        .standbys()
                        .promoteStandby(NAME)
                        .thenApply(_ -> true)
                        .exceptionally(
                            failure -> {
                              DatabaseException.requireStatus(failure, 409);
                              return false;
                            })));
  }
}
