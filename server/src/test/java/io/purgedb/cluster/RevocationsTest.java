package io.purgedb.cluster;

import static io.purgedb.cluster.SimulatedMetadataGroup.assertUnavailable;
import static io.purgedb.cluster.SimulatedMetadataGroup.startGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.transport.LeaseFence;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The confirmations that a revocation needs while a shard moves from the nodes 3, 4, 5 to 6. */
final class RevocationsTest {
  private final SimulatedMetadataGroup group = startGroup(7);
  private final ClusterMetadata created =
      group.submit(0, new MetadataCommand.CreateDatabase("first", 1));
  private final Move move = new Move(1, 0, 2, 5, 6, false);
  private final DatabaseInfo unmoved =
      created
          .databases()
          .get("first")
          .withPlacement(List.of(List.of(3, 4, 5)), List.of(0), new TreeMap<>());
  private final DatabaseInfo preCopying = unmoved.withMoves(new TreeMap<>(Map.of(0, move)));
  private final DatabaseInfo cutOver = preCopying.withCutOver(move);

  @Test
  void needsAMajorityOfThePlacementBeforeACutOver() {
    // Nodes 3 and 5 may have missed the cut-over too, and then still serve the shard.
    assertUnavailable(() -> awaitRevocation(cutOver, cutOver, Set.of(0, 1, 2, 4, 6)));
  }

  @Test
  void needsAMajorityOfThePlacementAfterAConcurrentCutOver() {
    assertUnavailable(() -> awaitRevocation(preCopying, cutOver, Set.of(0, 1, 2, 4, 5)));
    assertUnavailable(() -> awaitRevocation(unmoved, cutOver, Set.of(0, 1, 2, 4, 5)));
  }

  @Test
  void needsNeitherTheSourceNorTheTargetOfAMove() {
    long startNanos = group.scheduler.getNanos();
    awaitRevocation(cutOver, cutOver, Set.of(0, 1, 2, 3, 4));
    assertThat(group.scheduler.getNanos() - startNanos)
        .isGreaterThan(MetadataService.ACCESS_LEASE.toNanos());
  }

  @Test
  void logoutOfTheAdministratorNeedsAMajorityOfEveryShard() {
    assertUnavailable(() -> awaitLogout(Set.of(0, 1, 2, 3)));
    awaitLogout(Set.of(0, 1, 2, 3, 4));
  }

  @Test
  void onlyTheFirstRevocationAfterARemovalWaitsForTheLeaseOfThatNode() {
    SimulatedMetadataGroup cluster = startGroup(4);
    cluster.submit(0, new MetadataCommand.ChangeNodes(List.of(), List.of(3), false));
    cluster.submit(0, new MetadataCommand.ConfirmErasure(3));
    ClusterMetadata state = cluster.createDatabase(0, "db");
    assertThat(state.removedNodeIds()).containsExactly(3);
    long databaseId = state.databases().get("db").id();

    for (boolean isFirst : List.of(true, false)) {
      long startNanos = cluster.scheduler.getNanos();
      cluster.submit(
          0,
          new MetadataCommand.SetDatabaseProperty(
              databaseId, DatabaseInfo.SECURITY_PROPERTY, "{}"));
      long durationNanos = cluster.scheduler.getNanos() - startNanos;
      assertThat(durationNanos > MetadataService.ACCESS_LEASE.toNanos()).isEqualTo(isFirst);
    }
  }

  private void awaitLogout(Set<Integer> confirmedIds) {
    awaitCommand(
        new MetadataCommand.SetClusterProperty("admin_logouts-0", null, "{}"),
        unmoved,
        unmoved,
        confirmedIds);
  }

  private void awaitRevocation(
      DatabaseInfo previous, DatabaseInfo current, Set<Integer> confirmedIds) {
    awaitCommand(
        new MetadataCommand.SetDatabaseProperty(current.id(), DatabaseInfo.SECURITY_PROPERTY, "{}"),
        previous,
        current,
        confirmedIds);
  }

  private void awaitCommand(
      MetadataCommand command,
      DatabaseInfo previous,
      DatabaseInfo current,
      Set<Integer> confirmedIds) {
    group.scheduler.await(
        new Revocations(new LeaseFence(), () -> CompletableFuture.completedFuture(confirmedIds))
            .awaitEffect(
                group.scheduler.createProcess("submitter").createLoop(),
                command,
                createState(previous),
                createState(current),
                confirmedIds));
  }

  private ClusterMetadata createState(DatabaseInfo database) {
    return created.withDatabases(new TreeMap<>(Map.of(database.name(), database)));
  }
}
