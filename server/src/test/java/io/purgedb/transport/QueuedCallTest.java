package io.purgedb.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedNetwork;
import io.purgedb.testing.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call that cannot be shed, such as a proposal, in the queue of a node that lags. */
class QueuedCallTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "3, 0"})
  void callRunsOnlyWithinItsTimeout(int queuedSeconds, int expectedRunCount) {
    Scheduler scheduler = new Scheduler(1);
    SimulatedNetwork network = new SimulatedNetwork(scheduler);
    SimulatedEventLoop callerLoop = scheduler.createProcess("caller").createLoop();
    SimulatedProcess callee = scheduler.createProcess("callee");
    SimulatedEventLoop calleeLoop = callee.createLoop();
    // A request is decoded when it arrives, and is then queued.
    Codec<Long> pausingCodec =
        new Codec<>(
            Codec.LONG.writer(),
            buffer -> {
              callee.pause();
              return buffer.readLong();
            });
    Method<Long, Boolean> method =
        new Method<>(MethodId.PROPOSE_EDITS, pausingCodec, Codec.BOOLEAN);
    List<Long> servedRequests = new ArrayList<>();
    new Rpc(calleeLoop, network.createEndpoint(1, 0, calleeLoop))
        .register(method, request -> completedFuture(servedRequests.add(request)));
    Rpc caller = new Rpc(callerLoop, network.createEndpoint(0, 0, callerLoop));

    callerLoop.execute(
        WorkClass.WRITE, () -> caller.call(1, method, 7L, Duration.ofSeconds(2).toNanos()));
    scheduler.runFor(Duration.ofSeconds(queuedSeconds));
    callee.resume();
    scheduler.runFor(Duration.ofSeconds(1));

    assertThat(servedRequests).hasSize(expectedRunCount);
  }
}
