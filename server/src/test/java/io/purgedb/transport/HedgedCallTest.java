package io.purgedb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.model.DatabaseException;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HedgedCallTest {
  private static final HedgePolicy POLICY = HedgePolicy.createFixed(Duration.ofMillis(100));

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedEventLoop loop = scheduler.createProcess("node").createLoop();
  private final Rpc rpc = new Rpc(loop, new SimulatedNetwork(scheduler).createEndpoint(0, 0, loop));
  private final PeerHealth health = new PeerHealth(rpc, POLICY);
  private final List<CompletableFuture<String>> attempts = new ArrayList<>();

  @Test
  void lateCallIsHedgedAndItsAnswerStillCounts() {
    CompletableFuture<String> result = startCall(1);
    scheduler.runFor(Duration.ofMillis(90));
    assertThat(attempts).hasSize(1);
    scheduler.runFor(Duration.ofMillis(60));
    assertThat(attempts).hasSize(2);

    attempts.getFirst().complete("first");

    assertThat(result).isCompletedWithValue("first");
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(attempts).hasSize(2);
  }

  @Test
  void hedgesStopAtTheBudget() {
    for (int index = 0; index < 100; index++) {
      startCall(1);
    }
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(attempts).hasSize(100 + POLICY.maxBurstCount());
  }

  @Test
  void unavailableNodeIsSkippedUntilEnoughNodesAnswer() {
    CompletableFuture<String> result = startCall(2);
    attempts.get(0).complete("first");
    attempts.get(1).completeExceptionally(DatabaseException.createUnavailable("down"));
    assertThat(result).isNotDone();

    attempts.get(2).complete("third");

    assertThat(result).isCompletedWithValue("third");
  }

  @Test
  void failsIfTooFewNodesAnswer() {
    CompletableFuture<String> result = startCall(2);
    attempts.get(0).completeExceptionally(DatabaseException.createUnavailable("down"));
    attempts.get(1).completeExceptionally(DatabaseException.createUnavailable("down"));
    attempts.get(2).complete("third");

    assertThat(result.exceptionNow()).hasMessageContaining("down");
  }

  @Test
  void clientErrorEndsTheCall() {
    CompletableFuture<String> result = startCall(1);
    attempts.getFirst().completeExceptionally(DatabaseException.createBadRequest("invalid"));

    assertThat(result.exceptionNow()).hasMessageContaining("invalid");
    assertThat(attempts).hasSize(1);
  }

  private CompletableFuture<String> startCall(int requiredCount) {
    return HedgedCall.callNodes(
        rpc,
        health,
        List.of(1, 2, 3),
        requiredCount,
        _ -> {
          attempts.add(new CompletableFuture<>());
          return attempts.getLast();
        });
  }
}
