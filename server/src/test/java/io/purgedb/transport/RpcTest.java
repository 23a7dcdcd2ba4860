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

class RpcTest {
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
