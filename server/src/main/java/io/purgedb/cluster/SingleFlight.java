package io.purgedb.cluster;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs an asynchronous action for many callers, one run at a time. Belongs to one event loop. */
final class SingleFlight<T> {
  private final Supplier<CompletableFuture<T>> action;
  private CompletableFuture<?> activeRun = CompletableFuture.completedFuture(null);
  private @Nullable CompletableFuture<T> nextRun;

  SingleFlight(Supplier<CompletableFuture<T>> action) {
    this.action = action;
  }

  /** Returns the result of a run that starts no earlier than this call. */
  CompletableFuture<T> requestRun() {
    if (nextRun != null) {
      return nextRun;
    }
    if (activeRun.isDone()) {
      return startRun();
    }
    nextRun = activeRun.handle((_, _) -> true).thenCompose(_ -> startRun());
    return nextRun;
  }

  private CompletableFuture<T> startRun() {
    nextRun = null;
    CompletableFuture<T> run = action.get();
    activeRun = run;
    return run;
  }
}
