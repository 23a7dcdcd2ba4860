package io.purgedb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowPeerTest {
  private static final Codec<Integer> CODEC = new Codec<>(ByteBuf::writeInt, ByteBuf::readInt);
  private static final Method<Integer, Integer> ECHO = new Method<>(0, CODEC, CODEC);
  private static final Duration STEP = Duration.ofMillis(15);

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final List<Rpc> nodes = IntStream.range(0, 3).mapToObj(this::createNode).toList();
  private final Rpc caller = nodes.getFirst();

  @Test
  void marksOnlyNodeThatAnswersLate() {
    runCalls(List.of(1, 2), List.of(2));

    assertThat(caller.isSlow(1)).isFalse();
    assertThat(caller.isSlow(2)).isTrue();
    assertThat(caller.isResponsive(2)).isTrue();
  }

  @Test
  void marksNoNodeIfAllAnswerLate() {
    runCalls(List.of(1, 2), List.of(1, 2));

    assertThat(caller.isSlow(1)).isFalse();
    assertThat(caller.isSlow(2)).isFalse();
  }

  @Test
  void keepsProbingSlowNodeThatGetsNoCalls() {
    runCalls(List.of(1, 2), List.of(2));
    runCalls(List.of(1), List.of(2));
    assertThat(caller.isSlow(2)).isTrue();

    runCalls(List.of(1), List.of());
    assertThat(caller.isSlow(2)).isFalse();
  }

  /** Calls {@code targetIds} at each step, and delays the responses of {@code lateIds} by one. */
  private void runCalls(List<Integer> targetIds, List<Integer> lateIds) {
    for (int step = 0; step < 100; step++) {
      network.holdMessagesUnless((sourceId, _, _) -> !lateIds.contains(sourceId));
      targetIds.forEach(id -> caller.call(id, ECHO, id, Duration.ofSeconds(1).toNanos()));
      scheduler.runFor(STEP);
      network.releaseHeldMessages();
    }
  }

  private Rpc createNode(int nodeId) {
    SimulatedEventLoop loop = scheduler.createLoop();
    Rpc rpc = new Rpc(loop, network.createEndpoint(nodeId, 0, loop));
    rpc.register(ECHO, CompletableFuture::completedFuture);
    return rpc;
  }
}
