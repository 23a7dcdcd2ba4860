package io.purgedb.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RpcTest {
  @ParameterizedTest
  @CsvSource({"2, true", "4, false"})
  void returningPeersAreAvoidedUnlessTheLocalZoneWasCutOff(int cutOffCount, boolean isAvoided) {
    Scheduler scheduler = new Scheduler(1);
    SimulatedNetwork network = new SimulatedNetwork(scheduler);
    Method<Long, Long> echo = new Method<>(MethodId.PROPOSE_EDITS, Codec.LONG, Codec.LONG);
    SimulatedEventLoop callerLoop = scheduler.createLoop();
    Rpc caller = new Rpc(callerLoop, network.createEndpoint(0, 0, callerLoop));
    for (int nodeId = 1; nodeId < 6; nodeId++) {
      SimulatedEventLoop loop = scheduler.createLoop();
      new Rpc(loop, network.createEndpoint(nodeId, 0, loop))
          .register(echo, request -> completedFuture(request));
      if (nodeId <= cutOffCount) {
        network.block(0, nodeId);
      }
      caller.call(nodeId, echo, 0L, Duration.ofSeconds(1).toNanos());
    }
    scheduler.runFor(Duration.ofSeconds(5));

    network.heal();
    scheduler.runUntil(() -> caller.isResponsive(1));

    assertThat(caller.hasJustReturned(1, callerLoop.getNanos())).isEqualTo(isAvoided);
  }

  @Test
  void responseThatCannotBeEncodedFailsOnlyItsCall() {
    Scheduler scheduler = new Scheduler(1);
    SimulatedNetwork network = new SimulatedNetwork(scheduler);
    SimulatedEventLoop callerLoop = scheduler.createProcess("caller").createLoop();
    SimulatedEventLoop calleeLoop = scheduler.createProcess("callee").createLoop();
    Codec<Long> narrowCodec =
        new Codec<>(
            (buffer, value) -> buffer.writeInt(Math.toIntExact(value)), ByteBuf::readUnsignedInt);
    Method<Long, Long> echo = new Method<>(MethodId.PROPOSE_EDITS, Codec.LONG, narrowCodec);
    new Rpc(calleeLoop, network.createEndpoint(1, 0, calleeLoop))
        .register(echo, request -> completedFuture(request));
    Rpc caller = new Rpc(callerLoop, network.createEndpoint(0, 0, callerLoop));

    long timeoutNanos = Duration.ofSeconds(2).toNanos();
    CompletableFuture<Long> invalid = caller.call(1, echo, Long.MAX_VALUE, timeoutNanos);
    CompletableFuture<Long> valid = caller.call(1, echo, 7L, timeoutNanos);
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(DatabaseException.hasStatus(invalid.exceptionNow(), 503)).isTrue();
    assertThat(valid).isCompletedWithValue(7L);
  }
}
