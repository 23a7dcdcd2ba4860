package io.purgedb.script.process;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.purgedb.model.DatabaseException;
import io.purgedb.script.Script;
import io.purgedb.script.ScriptResult;
import io.purgedb.script.ScriptRunner;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts child processes on demand, and ends them when they are idle. */
public final class ScriptProcessPool implements ScriptRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScriptProcessPool.class);
  private static final int MAX_PROCESS_COUNT = 6;

  private static final long MAX_IDLE_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** The pool of this JVM. */
  public static final ScriptProcessPool INSTANCE = new ScriptProcessPool();

  private final Semaphore processPermits = new Semaphore(MAX_PROCESS_COUNT, true);
  private final LoadingCache<Script.Use, Semaphore> permitsByUse =
      Caffeine.newBuilder()
          .weakValues()
          .build(_ -> new Semaphore(Script.Use.MAX_RUNNING_COUNT, true));

  /** The most recently used one is last. */
  private final ArrayDeque<ScriptProcess> idleProcesses = new ArrayDeque<>();

  private boolean isExpiryScheduled;

  private ScriptProcessPool() {}

  @Override
  public List<ScriptResult> callPrefix(Script script, List<byte[]> inputs) {
    Semaphore usePermits = permitsByUse.get(script.getUse());
    usePermits.acquireUninterruptibly();
    processPermits.acquireUninterruptibly();
    try {
      return callWithRetry(script, inputs);
    } catch (IOException failure) {
      LOGGER.warn("A JavaScript process failed: {}", failure.toString());
      throw DatabaseException.createUnavailable("The process that runs JavaScript failed.");
    } finally {
      processPermits.release();
      usePermits.release();
    }
  }

  /** A call exceeds the memory limit only if it does so alone in a new process. */
  private List<ScriptResult> callWithRetry(Script script, List<byte[]> inputs) throws IOException {
    ScriptProcess idle = takeIdleProcess();
    ScriptProcess process = idle != null && idle.isAlive() ? idle : new ScriptProcess();
    List<ScriptResult> results = new ArrayList<>(callProcess(process, script, inputs));
    if (ScriptHost.isMemoryFailure(results.getLast())) {
      results.removeLast();
      results.addAll(callProcess(new ScriptProcess(), script, List.of(inputs.get(results.size()))));
    }
    return results;
  }

  private List<ScriptResult> callProcess(ScriptProcess process, Script script, List<byte[]> inputs)
      throws IOException {
    boolean isReusable = false;
    try {
      List<ScriptResult> results = process.callPrefix(script, inputs);
      isReusable = !ScriptHost.endsProcess(results.getLast());
      return results;
    } finally {
      if (isReusable) {
        addIdleProcess(process);
      } else {
        process.killProcess();
      }
    }
  }

  private synchronized @Nullable ScriptProcess takeIdleProcess() {
    return idleProcesses.pollLast();
  }

  private synchronized void addIdleProcess(ScriptProcess process) {
    idleProcesses.add(process);
    if (!isExpiryScheduled) {
      expireIdleProcesses();
    }
  }

  private synchronized void expireIdleProcesses() {
    while (!idleProcesses.isEmpty() && idleProcesses.getFirst().getIdleNanos() >= MAX_IDLE_NANOS) {
      idleProcesses.removeFirst().killProcess();
    }
    isExpiryScheduled = !idleProcesses.isEmpty();
    if (isExpiryScheduled) {
      ForkJoinPool.commonPool().schedule(this::expireIdleProcesses, 1, TimeUnit.MINUTES);
    }
  }
}
