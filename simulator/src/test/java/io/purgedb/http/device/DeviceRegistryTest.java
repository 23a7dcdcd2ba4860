package io.purgedb.http.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.cluster.MetadataCommand;
import io.purgedb.erasure.ErasureService;
import io.purgedb.erasure.Receipt;
import io.purgedb.model.Partition;
import io.purgedb.node.Worker;
import io.purgedb.pipeline.EditPipeline;
import io.purgedb.pipeline.LocalDocumentWriter;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

final class DeviceRegistryTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler, ClusterConfig.createSingleShard(scheduler.createRandom()), null);
  private final SimulatedNode node = cluster.nodes.getFirst();

  /** An order that awaits a handover can be released before it is saved. */
  @Test
  void noDeviceHasConfirmedAnOrderThatIsNotSaved() {
    DatabaseInfo database =
        runRequest(
                () -> node.metadata.submit(new MetadataCommand.CreateDatabase("clinics", 1, true)))
            .findServingDatabase("clinics");
    DeviceRegistry devices =
        new DeviceRegistry(
            node.getQueries(),
            new EditPipeline(
                node.getDocuments(),
                scheduler::getNanos,
                List.of(new LocalDocumentWriter(scheduler::getNanos))));
    ErasureService erasures =
        new ErasureService(
            node.getWorkers().stream().map(Worker::getErasureWorker).toList(),
            node.getDocuments(),
            node.getQueries());
    Partition partition = new Partition("c1");
    Instant start = runRequest(() -> devices.startCheck(database, partition, "tablet"));
    runRequest(
        () -> devices.confirmCheck(database, partition, "tablet", start).thenApply(_ -> true));
    ErasureService.Scope scope = new ErasureService.IdScope(List.of("c1:a"), partition);
    Receipt running = runRequest(() -> erasures.submitOrder(database, scope, "test", "admin"));

    long count = runRequest(() -> devices.countUnconfirmed(database, running, _ -> true));

    assertThat(count).isEqualTo(1);
  }

  private <T> T runRequest(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result = node.call(request);
    scheduler.runUntil(result::isDone, Duration.ofMinutes(1));
    return result.join();
  }
}
