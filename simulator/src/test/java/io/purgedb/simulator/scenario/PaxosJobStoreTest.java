package io.purgedb.simulator.scenario;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.coordinator.job.JobStore;
import io.purgedb.coordinator.job.PaxosJobStore;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.Futures;
import io.purgedb.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Three nodes compete to extend one job's state while messages are lost and reordered. */
class PaxosJobStoreTest {
  private static final int ATTEMPT_COUNT = 60;

  /** The states on which some owner was allowed to act. */
  private final List<String> confirmedStates = new ArrayList<>();

  private ErasureFixture fixture;
  private int fencedCount;

  @SeededTest
  void everyConfirmedStateExtendsTheEarlierOnes(long seed) {
    fixture = new ErasureFixture(seed, 2);
    RandomGenerator random = fixture.scheduler.createRandom();
    fixture.network.setLossRate(0.002);
    fixture.network.setReordering(0.1, Duration.ofMillis(30));
    List<CompletableFuture<?>> owners = new ArrayList<>();
    for (SimulatedNode node : fixture.cluster.nodes.subList(0, 3)) {
      EventLoop loop = node.getWorkers().getFirst().getLoop();
      CompletableFuture<?> attempts = completedFuture(null);
      for (int index = 0; index < ATTEMPT_COUNT; index++) {
        long delayNanos = Duration.ofMillis(random.nextInt(400)).toNanos();
        String suffix = node.id + "." + index + ";";
        attempts =
            attempts
                .thenComposeAsync(_ -> loop.delay(delayNanos), loop)
                .thenCompose(_ -> extendState(node, suffix));
      }
      owners.add(attempts);
    }

    fixture.scheduler.runUntil(Futures.awaitAll(owners)::isDone, Duration.ofHours(1));

    owners.forEach(CompletableFuture::join);
    String longest = Collections.max(confirmedStates, Comparator.comparingInt(String::length));
    assertThat(confirmedStates).hasSizeGreaterThan(10).allMatch(longest::startsWith);
    assertThat(fencedCount).isPositive();
  }

  private CompletableFuture<?> extendState(SimulatedNode node, String suffix) {
    JobStore<String> store =
        new PaxosJobStore<>(
            node.getDocuments(), fixture.getDatabase(), "test", String.class, "", node.id);
    return store
        .acquireOwnership()
        .thenCompose(
            ownership -> {
              confirmedStates.add(ownership.state());
              String next = ownership.state() + suffix;
              return store
                  .saveState(next, ownership.fencingToken())
                  .thenRun(() -> confirmedStates.add(next));
            })
        .exceptionally(
            failure -> {
              if (!DatabaseException.hasStatus(failure, 503)) {
                DatabaseException.requireStatus(failure, 409);
                fencedCount++;
              }
              return null;
            });
  }
}
