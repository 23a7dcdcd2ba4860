package io.purgedb.runtime.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class EpollEventLoopTest {
  private final CompletableFuture<Throwable> haltCause = new CompletableFuture<>();
  private final EpollEventLoop loop = new EpollEventLoop("test", haltCause::complete);

  @AfterEach
  void closeLoop() {
    loop.close();
  }

  private <T> CompletableFuture<T> startOnLoop(Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.supplyAsync(task, loop).thenCompose(future -> future);
  }

  @Test
  void runsEndOfIterationTasksAfterQueuedTasks() throws Exception {
    assertThat(recordTaskOrder(TimeUnit.HOURS.toNanos(1)))
        .containsExactly("first", "second", "end of iteration");
  }

  @Test
  void endsAnIterationWhenItsQuantumExpires() throws Exception {
    assertThat(recordTaskOrder(0)).containsExactly("end of iteration", "first", "second");
  }

  private List<String> recordTaskOrder(long taskQuantumNanos) throws Exception {
    List<String> order = new ArrayList<>();
    CountDownLatch pendingTasks = new CountDownLatch(4);
    Consumer<String> recordTask =
        name -> {
          order.add(name);
          pendingTasks.countDown();
        };
    try (EpollEventLoop limited =
        new EpollEventLoop("test", haltCause::complete, taskQuantumNanos)) {
      limited.execute(
          () -> {
            limited.executeAfterIteration(
                () -> {
                  recordTask.accept("end of iteration");
                  limited.schedule(1000, pendingTasks::countDown);
                });
            limited.execute(() -> recordTask.accept("first"));
            limited.execute(() -> recordTask.accept("second"));
          });
      pendingTasks.await();
    }
    return order;
  }

  @Test
  void runsOffloadedTasksElsewhereAndCompletesOnTheLoop() throws Exception {
    Supplier<Boolean> isOnLoop = () -> loop.getNettyLoop().inEventLoop();
    assertThat(
            startOnLoop(
                    () ->
                        loop.offload(isOnLoop::get)
                            .thenApply(wasOnLoop -> List.of(wasOnLoop, isOnLoop.get())))
                .get())
        .containsExactly(false, true);
  }

  @Test
  void passesTheFailureOfAnOffloadedTaskToItsFuture() {
    IOException failure = new IOException("expected");
    CompletableFuture<Object> future =
        startOnLoop(
            () ->
                loop.offload(
                    () -> {
                      throw failure;
                    }));
    assertThatThrownBy(future::get).hasCause(failure);
    assertThat(haltCause).isNotDone();
  }

  @Test
  void limitsConcurrentOffloadedTasks() throws Exception {
    int limit = EpollEventLoop.MAX_RUNNING_OFFLOAD_COUNT;
    CountDownLatch saturation = new CountDownLatch(limit);
    AtomicInteger runningCount = new AtomicInteger();
    List<CompletableFuture<Integer>> futures = new ArrayList<>();
    for (int index = 0; index < 4 * limit; index++) {
      futures.add(
          startOnLoop(
              () ->
                  loop.offload(
                      () -> {
                        int count = runningCount.incrementAndGet();
                        saturation.countDown();
                        saturation.await();
                        Thread.sleep(20);
                        runningCount.decrementAndGet();
                        return count;
                      })));
    }
    assertThat(futures.stream().mapToInt(CompletableFuture::join).max()).hasValue(limit);
  }

  @Test
  void haltsWhenATaskThrows() throws Exception {
    RuntimeException defect = new IllegalStateException("expected");
    loop.execute(
        () -> {
          throw defect;
        });
    assertThat(haltCause.get()).isSameAs(defect);
  }
}
