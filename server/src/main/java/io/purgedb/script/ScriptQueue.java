package io.purgedb.script;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.purgedb.model.DatabaseException;
import io.purgedb.runtime.EventLoop;
import io.purgedb.runtime.TaskLimiter;
import io.purgedb.runtime.scheduler.CpuBudget.AccountId;
import io.purgedb.runtime.scheduler.CpuBudget.Purpose;
import io.purgedb.runtime.scheduler.TenantIds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the scripts of one event loop on its offload threads. Each script has its own queue, and a
 * slow one delays only the others of its {@link Script.Use}. Thread-safe; results complete on the
 * loop.
 */
public final class ScriptQueue {
  private record Call(byte[] input, long startNanos, CompletableFuture<ScriptResult> result) {}

  private static final int MAX_QUEUED_COUNT_PER_SCRIPT = 20_000;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final EventLoop loop;
  private final ScriptRunner runner;

  /** Leaves most offload threads to the disk. A write must not wait for the CPU budget. */
  private final TaskLimiter validationThreads = new TaskLimiter(16);

  private final Map<Script, TaskLimiter> limitersByScript = new HashMap<>();
  private final Map<Script.Use, TaskLimiter> limitersByUse = new HashMap<>();
  private final Map<Script, ArrayDeque<Call>> waitingCallsByScript = new HashMap<>();

  public ScriptQueue(EventLoop loop, ScriptRunner runner) {
    this.loop = loop;
    this.runner = runner;
  }

  public ScriptRunner getRunner() {
    return runner;
  }

  /** Runs {@code task}, which blocks in calls of {@code script}, on another thread. */
  public <T> CompletableFuture<T> offloadTask(Script script, Function<ScriptRunner, T> task) {
    return submitTask(script, () -> loop.offload(() -> task.apply(runner)));
  }

  /**
   * Starts {@code task}, which offloads calls of {@code script}, on the loop. Fails with status 503
   * if the queue of that script is too long.
   */
  public <T> CompletableFuture<T> submitTask(Script script, Supplier<CompletableFuture<T>> task) {
    return completedFuture(script)
        .thenComposeAsync(_ -> queueTask(script, loop.getNanos(), task), loop);
  }

  /** Calls {@code script} once, in one batch with the other calls that wait for it. */
  public CompletableFuture<ScriptResult> callScript(Script script, byte[] input) {
    Call call = new Call(input, loop.getNanos(), new CompletableFuture<>());
    loop.execute(() -> queueCall(script, call));
    return call.result;
  }

  private void queueCall(Script script, Call call) {
    ArrayDeque<Call> waiting =
        waitingCallsByScript.computeIfAbsent(script, _ -> new ArrayDeque<>());
    waiting.add(call);
    queueTask(script, call.startNanos, () -> runBatch(script, waiting))
        .whenComplete(
            (_, refusal) -> {
              if (refusal != null && waiting.remove(call)) {
                call.result.completeExceptionally(refusal);
              }
              if (waiting.isEmpty()) {
                waitingCallsByScript.remove(script, waiting);
              }
            });
  }

  private CompletableFuture<Void> runBatch(Script script, ArrayDeque<Call> waiting) {
    List<Call> batch = new ArrayList<>();
    for (long sizeBytes = 0; sizeBytes < MAX_BATCH_BYTES && !waiting.isEmpty(); ) {
      batch.add(waiting.remove());
      sizeBytes += batch.getLast().input.length;
    }
    if (batch.isEmpty()) {
      return completedFuture(null);
    }
    return loop.offload(() -> runner.callPrefix(script, batch.stream().map(Call::input).toList()))
        .handle(
            (results, failure) -> {
              for (int index = 0; index < batch.size(); index++) {
                if (failure != null) {
                  batch.get(index).result.completeExceptionally(failure);
                } else if (index < results.size()) {
                  batch.get(index).result.complete(results.get(index));
                } else {
                  queueCall(script, batch.get(index));
                }
              }
              return null;
            });
  }

  private <T> CompletableFuture<T> queueTask(
      Script script, long startNanos, Supplier<CompletableFuture<T>> task) {
    TaskLimiter limiter = limitersByScript.get(script);
    if (limiter != null && limiter.getQueuedCount() >= MAX_QUEUED_COUNT_PER_SCRIPT) {
      return refuseTask();
    }
    Supplier<CompletableFuture<T>> timedTask =
        () -> loop.getNanos() - startNanos > MAX_QUEUE_DELAY_NANOS ? refuseTask() : task.get();
    // A task that waited for a process of its use would block a thread that other uses need.
    return limitTask(
        limitersByScript,
        script,
        () -> limitTask(limitersByUse, script.getUse(), () -> chargeTask(script, timedTask)));
  }

  private <T> CompletableFuture<T> chargeTask(Script script, Supplier<CompletableFuture<T>> task) {
    return switch (script.kind()) {
      case MAP -> submitToBudget(Purpose.MAP_FUNCTION, script, task);
      case REDUCE -> submitToBudget(Purpose.REDUCE_FUNCTION, script, task);
      case FILTER -> submitToBudget(Purpose.FILTER_FUNCTION, script, task);
      case VALIDATION -> validationThreads.submitTask(task);
    };
  }

  private <T> CompletableFuture<T> submitToBudget(
      Purpose purpose, Script script, Supplier<CompletableFuture<T>> task) {
    AccountId accountId = new AccountId(purpose, TenantIds.encodeDatabase(script.databaseId()));
    return loop.getCpuBudget().submitTask(accountId, false, loop::executeHandoff, task);
  }

  private static <K, T> CompletableFuture<T> limitTask(
      Map<K, TaskLimiter> limiters, K key, Supplier<CompletableFuture<T>> task) {
    TaskLimiter limiter =
        limiters.computeIfAbsent(key, _ -> new TaskLimiter(Script.Use.MAX_RUNNING_COUNT));
    return limiter
        .submitTask(task)
        .whenComplete(
            (_, _) -> {
              if (limiter.isIdle() && limiter.getQueuedCount() == 0) {
                limiters.remove(key, limiter);
              }
            });
  }

  private static <T> CompletableFuture<T> refuseTask() {
    return CompletableFuture.failedFuture(
        DatabaseException.createUnavailable("Too many calls wait for a JavaScript function."));
  }
}
