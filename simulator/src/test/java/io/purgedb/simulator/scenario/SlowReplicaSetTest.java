package io.purgedb.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.cluster.DatabaseInfo;
import io.purgedb.coordinator.document.WriteRouting;
import io.purgedb.erasure.ErasureService;
import io.purgedb.model.DatabaseException;
import io.purgedb.model.Edit;
import io.purgedb.model.EditResult;
import io.purgedb.model.HiddenIds;
import io.purgedb.node.Worker;
import io.purgedb.runtime.scheduler.ConcurrencyLimit;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.simulator.cluster.ClusterConfig;
import io.purgedb.simulator.cluster.SimulatedCluster;
import io.purgedb.simulator.cluster.SimulatedNode;
import io.purgedb.simulator.workload.Contents;
import io.purgedb.testing.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writes through one node of six, while the disks of the other replica set stall. */
class SlowReplicaSetTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          scheduler,
          new ClusterConfig(
              6,
              1,
              2,
              4,
              WriteRouting.LOCAL_COPY,
              ClusterConfig.createSingleShard(scheduler.createRandom()).worker()),
          null);
  private final SimulatedNode node = cluster.nodes.getFirst();
  private final Contents contents = new Contents(scheduler.createRandom());
  private int idCount;

  @Test
  void onlyWritesToTheSlowSetAreShed() {
    scheduler.runUntil(() -> cluster.findDivergence() == null);
    cluster.getDatabase().placement().stream()
        .filter(nodeIds -> !nodeIds.contains(node.id))
        .flatMap(List::stream)
        .forEach(id -> cluster.nodes.get(id).getProcess().setMaxOffloadDelay(Duration.ofHours(1)));
    List<CompletableFuture<EditResult>> slowWrites = new ArrayList<>();
    List<CompletableFuture<EditResult>> otherWrites = new ArrayList<>();
    List<CompletableFuture<?>> obligations = new ArrayList<>();
    ErasureService erasures =
        new ErasureService(
            node.getWorkers().stream().map(Worker::getErasureWorker).toList(),
            node.getDocuments(),
            node.getQueries());
    for (int millis = 0; millis < 1500; millis++) {
      slowWrites.add(sendCreate(createId(name -> name.getBytes(UTF_8), true)));
      if (millis % 50 == 0) {
        otherWrites.add(sendCreate(createId(name -> name.getBytes(UTF_8), false)));
        obligations.add(sendEdit(new Edit.PurgeAll(createId(name -> name.getBytes(UTF_8), true))));
        obligations.add(sendCreate(createId(HiddenIds::createId, true)));
        obligations.add(sendOrder(erasures, createId(name -> name.getBytes(UTF_8), true)));
      }
      scheduler.runFor(Duration.ofMillis(1));
    }

    assertThat(slowWrites)
        .filteredOn(write -> !isShed(write))
        .hasSizeBetween(ConcurrencyLimit.MIN_COUNT, ConcurrencyLimit.MAX_COUNT);
    assertThat(obligations).noneMatch(SlowReplicaSetTest::isShed);
    assertThat(otherWrites).allMatch(write -> scheduler.await(write).revisions().size() == 1);
  }

  private static boolean isShed(CompletableFuture<?> edit) {
    return edit.isCompletedExceptionally()
        && DatabaseException.unwrap(edit.exceptionNow()).getMessage().endsWith("are overloaded.");
  }

  private byte[] createId(Function<String, byte[]> encodeName, boolean isInSlowSet) {
    DatabaseInfo database = cluster.getDatabase();
    return Stream.generate(() -> encodeName.apply("document" + idCount++))
        .filter(
            id ->
                isInSlowSet
                    != database
                        .placement()
                        .get(database.getShard(database.computeKey(id)).index())
                        .contains(node.id))
        .findFirst()
        .orElseThrow();
  }

  private CompletableFuture<EditResult> sendCreate(byte[] id) {
    return sendEdit(new Edit.Update(id, null, contents.createContent(false)));
  }

  private CompletableFuture<EditResult> sendEdit(Edit edit) {
    return sendAsWrite(() -> node.getDocuments().edit(cluster.getDatabase(), edit));
  }

  private CompletableFuture<?> sendOrder(ErasureService erasures, byte[] id) {
    ErasureService.Scope scope = new ErasureService.IdScope(List.of(new String(id, UTF_8)));
    return sendAsWrite(() -> erasures.submitOrder(cluster.getDatabase(), scope, "case 1", "admin"));
  }

  private <T> CompletableFuture<T> sendAsWrite(Supplier<CompletableFuture<T>> request) {
    return node.call(
        () -> {
          WorkClass.WRITE.makeCurrent();
          return request.get();
        });
  }
}
