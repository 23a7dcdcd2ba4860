package io.purgedb.erasure;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.TaskLimiter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A {@link TaskLimiter} for steps that are submitted and complete on any thread. */
final class StepLimiter {
  private final EventLoop loop;
  private final TaskLimiter limiter;

  StepLimiter(EventLoop loop, int maxRunningCount) {
    this.loop = loop;
    limiter = new TaskLimiter(maxRunningCount);
  }

  /** Starts {@code step} on the loop, and completes there. */
  <T> CompletableFuture<T> submitStep(Supplier<CompletableFuture<T>> step) {
    return completedFuture(step)
        .thenComposeAsync(
            _ -> limiter.submitTask(() -> step.get().whenCompleteAsync((_, _) -> {}, loop)), loop);
  }
}
