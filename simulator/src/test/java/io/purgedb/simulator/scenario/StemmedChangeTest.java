package io.purgedb.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.replication.copy.SyncProtocol;
import io.purgedb.replication.sync.ConfirmationProtocol;
import io.purgedb.shard.ChangeFilter;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.history.KnownRevision;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed lists no unsaved leaf that the peers' stem version drops during its confirmation. */
class StemmedChangeTest {
  private static final int UPDATE_COUNT = 12;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void feedOmitsALeafThatNoCopyKeeps(boolean dropsLeafBeforeFetch) {
    Scenario scenario = new Scenario(1);
    SimulatedNode holder = scenario.third;
    DatabaseInfo database = scenario.simulation.cluster.getDatabase();
    KnownRevision saved = scenario.saveUpdate(scenario.first, null);
    KnownRevision unsaved =
        scenario.storeOnThirdOnly(scenario.createUpdate(Scenario.ID, saved)).revision;
    scenario.network.setFilter(
        (_, targetId, message) ->
            targetId != holder.id || Scenario.getMethodId(message) != SyncProtocol.PULL.id());
    scenario.network.heal();
    scenario.runForSeconds(6);
    scenario.network.holdMessagesUnless(
        (_, _, message) -> Scenario.getMethodId(message) != ConfirmationProtocol.CONFIRM.id());
    ChangeFeed.Options options = new ChangeFeed.Options("0", 10, 1, false, ChangeFilter.NONE);
    CompletableFuture<List<ChangeFeed.Row>> feed =
        holder.call(
            () ->
                holder
                    .getQueries()
                    .openChanges(database, options)
                    .thenCompose(ChangeFeed::readBatch));
    scenario.scheduler.runUntil(scenario.network::hasHeldMessages);

    // The holder receives none of the updates, and its query is not hedged to another copy.
    scenario.network.setFilter(
        (sourceId, targetId, message) ->
            Scenario.getMethodId(message) == ConfirmationProtocol.CONFIRM.id()
                || (sourceId != holder.id && targetId != holder.id));
    for (int index = 0; index < UPDATE_COUNT; index++) {
      saved = scenario.saveUpdate(scenario.first, saved);
    }
    scenario.network.setFilter((_, _, _) -> true);
    if (dropsLeafBeforeFetch) {
      scenario.readLeaves(holder);
      scenario.scheduler.runFor(Duration.ofMillis(5));
    }
    scenario.network.holdMessagesUnless((_, _, _) -> true);
    scenario.network.releaseHeldMessages();

    assertThat(scenario.scheduler.await(feed))
        .extracting(row -> row.document().getWinner().revision())
        .isNotEmpty()
        .doesNotContain(unsaved.revision);
    scenario.assertConvergesTo(saved);
  }
}
