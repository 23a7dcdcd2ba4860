package io.purgedb.coordinator.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.purgedb.cluster.InMemoryMetadataService;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.cluster.MetadataService;
import io.purgedb.model.DatabaseException;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LostQuorumCheckTest {
  private final InMemoryMetadataService cluster = new InMemoryMetadataService(5);
  private final List<Integer> holderIds = cluster.createDatabase("db", 1).placement().getFirst();
  private Duration fenceDelay = Duration.ofMinutes(1);
  private final MetadataService metadata =
      (MetadataService)
          Proxy.newProxyInstance(
              MetadataService.class.getClassLoader(),
              new Class<?>[] {MetadataService.class},
              (_, method, arguments) ->
                  method.getName().equals("computeFenceDelay")
                      ? CompletableFuture.completedFuture(fenceDelay)
                      : method.invoke(cluster, arguments));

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
  void oneRemovedHolderIsNoQuorum() {
    cluster
        .submit(new MetadataCommand.ChangeNodes(List.of(), holderIds.subList(0, 1), true))
        .join();

    assertThat(checkLossOfTwoHolders()).isCompleted();
  }

  private CompletableFuture<Void> checkLossOfTwoHolders() {
    return LostQuorumCheck.checkLeasesExpired(
        metadata, List.of(new ShardLoss("db", 0, holderIds.subList(0, 2), List.of())));
  }
}
