package io.purgedb.system.clinics;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Runs blocking clients concurrently. */
final class VirtualThreads {
  private VirtualThreads() {}

  /** Runs {@code task} for each index below {@code count}, each on its own thread. */
  static CompletableFuture<Void> startEach(int count, IntConsumer task) {
    return CompletableFuture.allOf(
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    CompletableFuture.runAsync(
                        () -> task.accept(index), Thread::startVirtualThread))
            .toArray(CompletableFuture<?>[]::new));
  }
}
