package io.purgedb.coordinator.job;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.admin.WorkerParts;
import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the jobs that this node owns. Use the runner of the first worker. Thread-safe. */
public final class JobRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobRunner.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int MAX_RETRY_COUNT = 4;

  private final EventLoop loop;
  private final Map<JobId, CompletableFuture<Void>> runsById = new HashMap<>();
  private final AbandonedJobSearch search;

  /** Registers the methods. Call it on the worker's loop. */
  public JobRunner(WorkerParts worker) {
    loop = worker.loop();
    search = new AbandonedJobSearch(worker, runsById::containsKey);
  }

  /** Includes the jobs of {@code kind} in the search for abandoned jobs. */
  public void addSource(String kind, JobSource source) {
    loop.execute(() -> search.addSource(kind, source));
  }

  /**
   * Tells every node that the database has or is about to have a job. Otherwise the search takes up
   * to 3 seconds for each 16 databases to find it.
   */
  public void announceDatabase(long databaseId) {
    loop.execute(() -> search.announceDatabase(databaseId));
  }

  /**
   * Runs {@code job} until a step has no effect, or joins this node's current run of {@code id}.
   * After status 503 it starts again from the stored state, a few times. Any other failure ends the
   * run, and the search resumes the job for as long as its source lists it.
   */
  public <S, F, E> CompletableFuture<Void> runJob(JobId id, JobStore<S> store, Job<S, F, E> job) {
    return completedFuture(id)
        .thenComposeAsync(
            _ -> runsById.computeIfAbsent(id, _ -> new Run<>(id, store, job).startRun()), loop);
  }

  private final class Run<S, F, E> {
    private final JobId id;
    private final JobStore<S> store;
    private final Job<S, F, E> job;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private int retryCount;

    Run(JobId id, JobStore<S> store, Job<S, F, E> job) {
      this.id = id;
      this.store = store;
      this.job = job;
    }

    CompletableFuture<Void> startRun() {
      search.announceDatabase(id.databaseId());
      loop.execute(this::startAttempt);
      return completion;
    }

    private void startAttempt() {
      continueAfter(
          store::acquireOwnership,
          ownership -> runStep(ownership.state(), null, ownership.fencingToken()));
    }

    private void runStep(S state, @Nullable E event, long fencingToken) {
      Job.Step<S, F> step = job.step(state, event);
      if (step.state().equals(state)) {
        runEffect(step, fencingToken);
        return;
      }
      continueAfter(
          () -> store.saveState(step.state(), fencingToken), _ -> runEffect(step, fencingToken));
    }

    private void runEffect(Job.Step<S, F> step, long fencingToken) {
      F effect = step.effect();
      if (effect == null) {
        runsById.remove(id);
        completion.complete(null);
      } else {
        continueAfter(
            () -> job.runEffect(effect, fencingToken),
            event -> runStep(step.state(), event, fencingToken));
      }
    }

    private <T> void continueAfter(
        Supplier<CompletableFuture<? extends T>> call, Consumer<T> continuation) {
      completedFuture(call)
          .thenCompose(Supplier::get)
          .thenAcceptAsync(continuation, loop)
          .exceptionallyAsync(
              failure -> {
                handleFailure(DatabaseException.unwrap(failure));
                return null;
              },
              loop);
    }

    private void handleFailure(Throwable cause) {
      if (DatabaseException.hasStatus(cause, 503) && retryCount++ < MAX_RETRY_COUNT) {
        loop.schedule(RETRY_DELAY_NANOS, this::startAttempt);
        return;
      }
      // The message of an unexpected exception could quote a document or a selector.
      LOGGER.warn(
          "The {} job {} of database {} is interrupted by {}",
          id.kind(),
          id.name(),
          id.databaseId(),
          cause instanceof DatabaseException error ? error.getError() : cause.getClass().getName());
      runsById.remove(id);
      completion.completeExceptionally(cause);
    }
  }
}
