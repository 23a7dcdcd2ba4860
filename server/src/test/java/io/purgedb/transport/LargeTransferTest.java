package io.purgedb.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.Encoding;
import io.purgedb.runtime.scheduler.WorkClass;
import io.purgedb.testing.Scheduler;
import io.purgedb.testing.SimulatedEventLoop;
import io.purgedb.testing.SimulatedNetwork;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls whose request or response needs longer than their timeout to cross the network. */
class LargeTransferTest {
  private static final Codec<byte[]> BYTES = new Codec<>(Encoding::writeBytes, Encoding::readBytes);
  private static final Method<byte[], byte[]> METHOD =
      new Method<>(MethodId.PROPOSE_EDITS, BYTES, BYTES);
  private static final byte[] LARGE_BODY = new byte[Network.LARGE_MESSAGE_BYTES];
  private static final byte[] SMALL_BODY = {};
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final Rpc client = createRpc(0);
  private final Rpc server = createRpc(1);
  private boolean isProgressing = true;
  private boolean isQueueFull;
  private boolean isSendingCatchUpMessage;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transferThatProgressesDoesNotTimeOut(boolean isRequestLarge) {
    CompletableFuture<byte[]> call = startSlowCall(isRequestLarge);
    network.releaseHeldMessages();
    assertThat(scheduler.await(call)).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transferThatStallsTimesOut(boolean isRequestLarge) {
    CompletableFuture<byte[]> call = startSlowCall(isRequestLarge);
    isProgressing = false;
    scheduler.runFor(TIMEOUT.multipliedBy(3));
    assertThat(call).isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostMessageTimesOutWhileOtherTransfersProgress(boolean isRequestLarge) {
    server.register(METHOD, _ -> completedFuture(isRequestLarge ? SMALL_BODY : LARGE_BODY));
    network.setFilter((_, _, message) -> message.length < LARGE_BODY.length);
    CompletableFuture<byte[]> call =
        client.call(1, METHOD, isRequestLarge ? LARGE_BODY : SMALL_BODY, TIMEOUT.toNanos());
    scheduler.runFor(TIMEOUT.multipliedBy(3));
    assertThat(call).isCompletedExceptionally();
  }

  @Test
  void probeOfTheRequestDoesNotEndTheTransferOfTheResponse() {
    CompletableFuture<byte[]> response = new CompletableFuture<>();
    server.register(METHOD, _ -> response);
    holdLargeMessageConnection();
    CompletableFuture<byte[]> call = client.call(1, METHOD, LARGE_BODY, TIMEOUT.toNanos());
    scheduler.runFor(TIMEOUT.multipliedBy(3));
    network.releaseHeldMessages();
    holdLargeMessageConnection();
    scheduler.runFor(Duration.ofMillis(10));
    network.holdMessagesUnless((_, _, _) -> true);
    network.delayMessagesUnless(
        (_, _, message) -> message.length < LARGE_BODY.length, TIMEOUT.multipliedBy(10));
    response.complete(LARGE_BODY);
    scheduler.runFor(Duration.ofMillis(10));
    network.releaseHeldMessages();
    holdLargeMessageConnection();
    scheduler.runFor(TIMEOUT.multipliedBy(5));
    assertThat(call).isNotDone();
    assertThat(scheduler.await(call)).isEqualTo(LARGE_BODY);
  }

  @Test
  void handlerThatHangsTimesOutWhileOtherTransfersProgress() {
    server.register(METHOD, _ -> new CompletableFuture<>());
    CompletableFuture<byte[]> call = client.call(1, METHOD, LARGE_BODY, TIMEOUT.toNanos());
    scheduler.runFor(TIMEOUT.plusSeconds(1));
    assertThat(call).isCompletedExceptionally();
  }

  @Test
  void responseThatCannotBeSentFailsTheCallAtOnce() {
    server.register(
        METHOD,
        _ -> {
          isQueueFull = true;
          return completedFuture(LARGE_BODY);
        });
    CompletableFuture<byte[]> call = client.call(1, METHOD, SMALL_BODY, TIMEOUT.toNanos());
    scheduler.runUntil(call::isDone);
    assertThat(call.exceptionNow()).hasMessageContaining("could not send its response");
  }

  private CompletableFuture<byte[]> startSlowCall(boolean isRequestLarge) {
    server.register(METHOD, _ -> completedFuture(isRequestLarge ? SMALL_BODY : LARGE_BODY));
    holdLargeMessageConnection();
    CompletableFuture<byte[]> call =
        client.call(1, METHOD, isRequestLarge ? LARGE_BODY : SMALL_BODY, TIMEOUT.toNanos());
    scheduler.runFor(TIMEOUT.multipliedBy(10));
    assertThat(call).isNotDone();
    return call;
  }

  /** Holds the large messages, and those that {@link Network} queues behind them. */
  private void holdLargeMessageConnection() {
    network.holdMessagesUnless(
        (_, _, message) -> message.length < LARGE_BODY.length && !isSendingCatchUpMessage);
  }

  private Rpc createRpc(int nodeId) {
    SimulatedEventLoop loop = scheduler.createLoop();
    Network endpoint = network.createEndpoint(nodeId, 0, loop);
    return new Rpc(
        loop,
        new Network() {
          @Override
          public int getLocalNodeId() {
            return nodeId;
          }

          @Override
          public void setListener(Network.Listener listener) {
            endpoint.setListener(listener);
          }

          @Override
          public boolean send(int targetNodeId, WorkClass workClass, Consumer<ByteBuf> encoder) {
            boolean isRefused = isQueueFull;
            isQueueFull = false;
            isSendingCatchUpMessage = workClass == WorkClass.CATCH_UP;
            return !isRefused && endpoint.send(targetNodeId, workClass, encoder);
          }

          @Override
          public long getTransferProgress(int peerNodeId) {
            return isProgressing ? scheduler.getNanos() : 0;
          }
        });
  }
}
