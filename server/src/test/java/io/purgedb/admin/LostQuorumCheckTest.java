package io.purgedb.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.LostQuorums;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.coordinator.query.QueryCluster;
import io.purgedb.model.DatabaseException;
import io.purgedb.node.Worker;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LostQuorumCheckTest {
  private final InMemoryMetadataService cluster = new InMemoryMetadataService(5);
  private final List<Integer> holderIds = cluster.createDatabase("db", 1).placement().getFirst();
  private Duration fenceDelay = Duration.ofMinutes(1);
  private final MetadataService metadata = addFenceDelay(cluster);

  private MetadataService addFenceDelay(MetadataService delegate) {
    return (MetadataService)
        Proxy.newProxyInstance(
            MetadataService.class.getClassLoader(),
            new Class<?>[] {MetadataService.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "computeFenceDelay" -> CompletableFuture.completedFuture(fenceDelay);
                  case "probeNode" ->
                      CompletableFuture.completedFuture(arguments[0].equals(holderIds.getFirst()));
                  default -> method.invoke(delegate, arguments);
                });
  }

  @Test
  void declarationOfASecondHolderWaitsForTheLeaseOrAConfirmation() {
    QueryCluster nodes = new QueryCluster(9, 3);
    MetadataService shared = nodes.getQueries(0).getMetadata();
    List<Integer> pairIds =
        shared.getCurrent().databases().get("patients").placement().stream()
            .filter(ids -> ids.stream().allMatch(id -> id > 4))
            .findFirst()
            .orElseThrow()
            .subList(0, 2);
    AdminService admin =
        new AdminService(
            nodes.getWorkers(0).stream().map(Worker::getAdminWorker).toList(),
            addFenceDelay(shared));
    pairIds.forEach(nodes.network::isolate);
    shared.submit(new MetadataCommand.ChangeNodes(List.of(), pairIds.subList(0, 1), true)).join();

    assertThat(nodes.awaitFailure(admin.declareLost(pairIds.getLast(), true)).getError())
        .isEqualTo(LostQuorums.FENCE_PENDING);

    assertThat(nodes.await(admin.declareLost(pairIds.getLast(), true, true)).warning()).isNotNull();
    fenceDelay = Duration.ZERO;
    assertThat(nodes.await(admin.declareLost(pairIds.getLast(), true)).warning()).isNotNull();
  }

  @Test
  void removalDoesNotCommitBetweenTheCheckAndTheCommitOfADeclaration() {
    QueryCluster nodes = new QueryCluster(9, 3);
    AdminWorker worker = nodes.getWorkers(2).getFirst().getAdminWorker();
    MetadataService shared = nodes.getQueries(0).getMetadata();
    nodes.network.isolate(0);
    nodes.network.isolate(7);
    CompletableFuture<Boolean> declaration = new CompletableFuture<>();
    CompletableFuture<?> lock = DeclarationLock.runExclusively(worker, 1, 7, () -> declaration);
    nodes.scheduler.runFor(Duration.ofSeconds(1));

    CompletableFuture<?> removal =
        nodes
            .createAdminService(3)
            .changeNodes(new MetadataCommand.ChangeNodes(List.of(), List.of(0), true));
    nodes.scheduler.runFor(Duration.ofSeconds(10));

    assertThat(shared.getCurrent().listDepartedNodeIds()).isEmpty();
    declaration.complete(true);
    nodes.await(lock);
    nodes.await(removal);
    assertThat(shared.getCurrent().listDepartedNodeIds()).containsExactly(0);
    nodes.await(DeclarationLock.runExclusively(worker, 1, 7, () -> declaration));
  }

  @Test
  void lossOfTwoRemovedHoldersWaitsForTheirLeases() {
    cluster
        .submit(new MetadataCommand.ChangeNodes(List.of(), holderIds.subList(0, 2), true))
        .join();

    assertThatThrownBy(checkLossOfTwoHolders()::join)
        .matches(failure -> DatabaseException.hasStatus(failure, 503))
        .hasMessageContaining("--confirm-stopped");

    fenceDelay = Duration.ZERO;
    assertThat(checkLossOfTwoHolders()).isCompleted();
  }

  @Test
  void confirmationIsRefusedWhileALostNodeAnswers() {
    cluster
        .submit(new MetadataCommand.ChangeNodes(List.of(), holderIds.subList(0, 2), true))
        .join();

    assertThatThrownBy(
            LostQuorumCheck.checkStopped(
                    metadata, Map.of("db", Set.copyOf(holderIds.subList(0, 2))))
                ::join)
        .matches(failure -> DatabaseException.hasStatus(failure, 409));
    assertThat(LostQuorumCheck.checkStopped(metadata, Map.of("db", Set.of(holderIds.get(1)))))
        .isCompleted();
  }

  @Test
  void oneRemovedHolderIsNoQuorum() {
    cluster
        .submit(new MetadataCommand.ChangeNodes(List.of(), holderIds.subList(0, 1), true))
        .join();

    assertThat(checkLossOfTwoHolders()).isCompleted();
  }

  private CompletableFuture<Void> checkLossOfTwoHolders() {
    return LostQuorumCheck.checkLeasesExpired(
        metadata,
        LostQuorumCheck.listLostQuorums(
            metadata,
            List.of(new ShardLoss("db", 0, holderIds.subList(0, 2), List.of())),
            List.of()));
  }
}
