package io.purgedb.cluster;

import static io.purgedb.cluster.SimulatedMetadataGroup.assertUnavailable;
import static io.purgedb.cluster.SimulatedMetadataGroup.startGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.model.DatabaseException;
import io.purgedb.testing.KnownBugs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two holders of a shard are removed as lost while they run. The voters are the nodes 0 to 4. */
final class FenceTest {
  private static final int NODE_COUNT = 12;

  private final SimulatedMetadataGroup group = startGroup(NODE_COUNT);
  private final DatabaseInfo database = group.createDatabase(0, "db").databases().get("db");
  private final List<List<Integer>> nonVoterSets =
      database.placement().stream()
          .map(ids -> ids.stream().sorted().toList())
          .filter(ids -> ids.getFirst() > 4)
          .distinct()
          .toList();
  private final List<Integer> lostIds = nonVoterSets.getFirst().subList(0, 2);

  @Test
  void isolatedPairHasNoLeaseOnceTheDelayHasPassed() {
    isolateNodes(lostIds);
    removeLostNodes();
    group.scheduler.runFor(Duration.ofSeconds(20));
    assertThat(takeLease(lostIds.getFirst()).databases()).containsKey("db");

    group.scheduler.runFor(computeFenceDelay());

    assertThat(computeFenceDelay()).isZero();
    lostIds.forEach(nodeId -> assertUnavailable(() -> takeLease(nodeId)));
  }

  @Test
  void delayDoesNotStartWhileAWholeReplicaSetIsIsolatedWithThePair() {
    isolateNodes(Stream.concat(lostIds.stream(), nonVoterSets.getLast().stream()).toList());
    removeLostNodes();
    group.scheduler.runFor(MetadataService.MEMBERSHIP_TIMEOUT.plusMinutes(1));

    assertThat(takeLease(lostIds.getFirst()).databases()).containsKey("db");
    assertThatThrownBy(this::computeFenceDelay).hasMessageContaining("No remaining holder");
  }

  @Test
  void pairServesThroughAShortOutageAfterALongIdleTime() {
    group.scheduler.runFor(MetadataService.MEMBERSHIP_TIMEOUT);
    isolateNodes(lostIds);
    group.scheduler.runFor(MetadataService.MEMBERSHIP_TIMEOUT.minusMinutes(1));

    assertThat(takeLease(lostIds.getFirst()).databases()).containsKey("db");
  }

  @Test
  void revocationFailsWhileThePairMayHaveALease() {
    isolateNodes(lostIds);
    removeLostNodes();
    MetadataCommand revocation =
        new MetadataCommand.SetDatabaseProperty(
            database.id(), DatabaseInfo.SECURITY_PROPERTY, "{}");

    assertUnavailable(() -> group.submit(0, revocation));
    assertThat(takeLease(lostIds.getFirst()).getDatabase(database.id()).properties()).isEmpty();

    group.scheduler.runFor(computeFenceDelay());
    group.submit(0, revocation);
    assertThat(LostQuorums.listNodeIds(group.readLatest(1), database)).isEmpty();
  }

  @Test
  void removalTakesEffectOnlyOnceThePairHasNoLease() {
    isolateNodes(lostIds);
    requestRemoval();
    group.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(takeLease(lostIds.getFirst()).databases()).containsKey("db");
    assertThat(group.readLatest(0).listDepartedNodeIds()).isEmpty();
    assertUnavailable(this::revokeRights);

    group.scheduler.runUntil(
        () -> !group.services[0].getCurrent().listDepartedNodeIds().isEmpty(),
        MetadataService.MEMBERSHIP_TIMEOUT.plusMinutes(1));

    lostIds.forEach(nodeId -> assertUnavailable(() -> takeLease(nodeId)));
    assertThat(group.readLatest(0).listDepartedNodeIds()).containsExactlyElementsOf(lostIds);
    assertThat(LostQuorums.listNodeIds(group.readLatest(0), database)).isEmpty();
  }

  @Test
  void pairThatReturnsBeforeItsRemovalTakesEffectIsNotLost() {
    isolateNodes(lostIds);
    requestRemoval();
    assertThat(group.services[0].listFencedNodeIds()).containsExactlyElementsOf(lostIds);

    group.network.heal();
    group.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(group.services[0].listFencedNodeIds()).isEmpty();
    assertThat(lostIds.stream().map(group.readLatest(0)::getNode))
        .allMatch(node -> node.state() == NodeInfo.State.LEAVING);
  }

  @Test
  void onlyTheSecondOfTwoRemovalsIsDelayed() {
    isolateNodes(lostIds);

    lostIds.forEach(nodeId -> requestRemoval(List.of(nodeId)));

    assertThat(group.readLatest(0).listDepartedNodeIds()).containsExactly(lostIds.getFirst());
    assertThat(PendingLosses.listNodeIds(group.readLatest(0))).containsExactly(lostIds.getLast());
  }

  @Test
  void oneOfTwoConcurrentRemovalsIsDelayed() {
    isolateNodes(lostIds);

    IntStream.of(0, 1)
        .mapToObj(
            index ->
                PendingLosses.changeNodes(
                    group.services[index],
                    new MetadataCommand.ChangeNodes(List.of(), List.of(lostIds.get(index)), true)))
        .toList()
        .forEach(group.scheduler::await);

    assertThat(group.readLatest(0).listDepartedNodeIds()).hasSize(1);
    assertThat(PendingLosses.listNodeIds(group.readLatest(0))).hasSize(1);
  }

  @Test
  void removalThatOverlapsADeclarationWaitsForTheLease() {
    isolateNodes(lostIds);
    int declaredId = lostIds.getLast();

    // The removal starts after the release of the declaration's lock, and before its commit.
    assertThat(listQuorumsOfDeclaration(declaredId)).isEmpty();
    group.scheduler.await(group.services[0].declareLost(declaredId));
    assertThat(LostDisks.isDeclared(group.services[0].getCurrent(), declaredId)).isFalse();
    requestRemoval(List.of(lostIds.getFirst()));
    group.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(takeLease(declaredId).databases()).containsKey("db");
    ClusterMetadata state = group.readLatest(0);
    assertThat(group.services[0].listFencedNodeIds()).containsExactlyElementsOf(lostIds);
    assertThat(state.hasDeparted(lostIds.getFirst()) && LostDisks.isDeclared(state, declaredId))
        .as("both losses have taken effect while the pair has a lease")
        .isFalse();
  }

  @Test
  void pairHasNoLeaseOnceItsSecondDeclarationIsPermitted() {
    isolateNodes(lostIds);
    assertThat(computeDeclarationDelay(lostIds.getFirst())).isZero();
    group.scheduler.await(group.services[0].declareLost(lostIds.getFirst()));
    assertThat(listQuorumsOfDeclaration(lostIds.getLast())).containsKey("db");
    group.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(takeLease(lostIds.getLast()).databases()).containsKey("db");

    group.scheduler.runFor(computeDeclarationDelay(lostIds.getLast()));

    assertThat(computeDeclarationDelay(lostIds.getLast())).isZero();
    lostIds.forEach(nodeId -> assertUnavailable(() -> takeLease(nodeId)));
  }

  @Test
  void declarationDoesNotWaitIfTheNodeKnewTheFenceOfItsPeerOrWasDeclaredBefore() {
    group.killNode(lostIds.getFirst());
    declareLost(lostIds.getFirst());
    group.killNode(lostIds.getLast());

    lostIds.forEach(nodeId -> assertThat(listQuorumsOfDeclaration(nodeId)).isEmpty());
  }

  @Test
  void votersResumeDuringTheWaitOfADeclarationAndTheNodeCanReturn() {
    IntStream.range(0, NODE_COUNT).forEach(group::losePower);
    List<Integer> survivorIds =
        IntStream.range(0, NODE_COUNT).filter(id -> !lostIds.contains(id)).boxed().toList();
    survivorIds.forEach(group::startNode);
    group.scheduler.runFor(Duration.ofSeconds(5));
    survivorIds.forEach(
        id -> group.scheduler.await(group.services[id].declareLost(lostIds.getFirst())));
    assertUnavailable(() -> computeDeclarationDelay(lostIds.getLast()));

    survivorIds.forEach(
        id -> group.scheduler.await(group.services[id].releaseVoter(lostIds.getLast())));
    group.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(computeDeclarationDelay(lostIds.getLast())).isPositive();
    group.startNode(lostIds.getLast());
    group.scheduler.runFor(Duration.ofSeconds(10));
    assertThat(takeLease(lostIds.getLast()).databases()).containsKey("db");
  }

  @Test
  void expectedFailureDeclaredMajorityOfTheVotersHasNoLease() {
    SimulatedMetadataGroup small = startGroup(3);
    DatabaseInfo held = small.createDatabase(0, "db").databases().get("db");
    small.network.isolate(0);
    for (int nodeId : List.of(1, 2)) {
      assertThat(LostQuorums.listQuorumsOfDeclaration(small.services[0], nodeId)).isEmpty();
      small.scheduler.await(small.services[0].declareLost(nodeId));
    }
    small.scheduler.runFor(MetadataService.MEMBERSHIP_TIMEOUT.plusMinutes(1));

    KnownBugs.expectFailure(
        "K6",
        () ->
            assertUnavailable(() -> small.scheduler.await(small.services[1].readFromQuorum(held))));
  }

  @Test
  void revocationFailsAfterAPairWasReplacedUnderTheSameIds() {
    lostIds.forEach(group::killNode);
    lostIds.forEach(this::declareLost);
    lostIds.forEach(this::startEmptyNode);

    assertUnavailable(this::revokeRights);

    group.scheduler.runFor(computeFenceDelay());
    revokeRights();
  }

  @Test
  void successorDoesNotConfirmForAMachineWhosePeerLacksItsDeclaration() {
    isolateNodes(List.of(lostIds.getLast()));
    group.killNode(lostIds.getFirst());
    declareLost(lostIds.getFirst());
    startEmptyNode(lostIds.getFirst());

    assertUnavailable(this::revokeRights);

    group.network.heal();
    group.scheduler.runFor(Duration.ofSeconds(5));
    isolateNodes(List.of(lostIds.getLast()));
    revokeRights();
  }

  @Test
  void successiveReplacementsAreNoLostQuorum() {
    for (int nodeId : lostIds) {
      group.killNode(nodeId);
      declareLost(nodeId);
      startEmptyNode(nodeId);
    }

    revokeRights();
  }

  @Test
  void probeReachesALostNodeUntilItIsStopped() {
    removeLostNodes();
    int nodeId = lostIds.getFirst();
    assertThat(group.scheduler.await(group.services[0].probeNode(nodeId))).isTrue();

    group.killNode(nodeId);

    assertThat(group.scheduler.await(group.services[0].probeNode(nodeId))).isFalse();
  }

  @Test
  void noDelayFencesAMajorityOfTheVoters() {
    assertThatThrownBy(
            () ->
                group.scheduler.await(
                    group.services[0].computeFenceDelay(database, Set.of(1, 2, 3))))
        .matches(failure -> DatabaseException.hasStatus(failure, 409))
        .hasMessageContaining("--confirm-stopped");
  }

  @Test
  void metadataKeepsTheHostOfARemovedNode() {
    group.submit(0, new MetadataCommand.DeleteDatabase("db"));
    String host = group.readLatest(0).nodes().get(lostIds.getFirst()).host();

    removeLostNodes();

    assertThat(FormerDisks.getRemovedHosts(group.readLatest(0)))
        .containsEntry(lostIds.getFirst(), host);
  }

  /** First lets every node validate its cache. */
  private void isolateNodes(List<Integer> nodeIds) {
    group.scheduler.runFor(Duration.ofSeconds(5));
    IntStream.range(0, NODE_COUNT)
        .filter(otherId -> !nodeIds.contains(otherId))
        .forEach(otherId -> nodeIds.forEach(nodeId -> group.network.block(nodeId, otherId)));
  }

  private void removeLostNodes() {
    group.submit(0, new MetadataCommand.ChangeNodes(List.of(), lostIds, true));
  }

  private void requestRemoval() {
    requestRemoval(lostIds);
  }

  private void requestRemoval(List<Integer> nodeIds) {
    group.scheduler.await(
        PendingLosses.changeNodes(
            group.services[0], new MetadataCommand.ChangeNodes(List.of(), nodeIds, true)));
  }

  private void declareLost(int nodeId) {
    group.scheduler.await(group.services[0].declareLost(nodeId));
    group.scheduler.runFor(Duration.ofSeconds(10));
  }

  private void startEmptyNode(int nodeId) {
    group.replaceDisk(nodeId);
    group.startNode(nodeId);
    group.scheduler.runFor(Duration.ofSeconds(10));
  }

  private void revokeRights() {
    group.submit(
        0,
        new MetadataCommand.SetDatabaseProperty(
            database.id(), DatabaseInfo.SECURITY_PROPERTY, "{}"));
  }

  private Duration computeFenceDelay() {
    return group.scheduler.await(
        group.services[0].computeFenceDelay(database, Set.copyOf(lostIds)));
  }

  private Map<String, Set<Integer>> listQuorumsOfDeclaration(int nodeId) {
    return LostQuorums.listQuorumsOfDeclaration(group.services[0], nodeId);
  }

  private Duration computeDeclarationDelay(int nodeId) {
    return group.scheduler.await(
        LostQuorums.computeMaxDelay(group.services[0], listQuorumsOfDeclaration(nodeId)));
  }

  private ClusterMetadata takeLease(int nodeId) {
    return group.scheduler.await(group.services[nodeId].readFromQuorum(database));
  }
}
