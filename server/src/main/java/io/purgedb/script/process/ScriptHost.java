package io.purgedb.script.process;

import io.purgedb.runtime.linux.CoreDumps;
import io.purgedb.runtime.linux.StackCanary;
import io.purgedb.script.Script;
import io.purgedb.script.ScriptResult;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.apache.commons.io.function.Uncheck;
import org.graalvm.polyglot.PolyglotException;
import org.jspecify.annotations.Nullable;

/** The main class of a child process. It enforces the limits, and ends with its standard input. */
public final class ScriptHost {
  static final int MAX_HEAP_MEBIBYTES = 384;

  /** CPU time, so that a busy machine aborts no call. */
  private static final long MAX_CALL_SECONDS = 5;

  /** A batch starts no further call after this time, or after this many bytes of results. */
  private static final long MAX_BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final long WATCHDOG_PERIOD_MILLIS = 200;

  private static final ScriptResult TIME_FAILURE =
      ScriptResult.createAborted("The function took over " + MAX_CALL_SECONDS + " s of CPU time.");
  private static final ScriptResult MEMORY_FAILURE =
      ScriptResult.createAborted(
          "The function needed over " + MAX_HEAP_MEBIBYTES + " MiB of memory.");

  private static final ScriptResult STACK_FAILURE =
      ScriptResult.createAborted("The function exhausted its stack.");

  private final DataInputStream requests =
      new DataInputStream(
          new BufferedInputStream(
              new FileInputStream(FileDescriptor.in), ScriptProtocol.BUFFER_BYTES));
  private final DataOutputStream responses =
      new DataOutputStream(
          new BufferedOutputStream(
              new FileOutputStream(FileDescriptor.out), ScriptProtocol.BUFFER_BYTES));
  private final StackCanary stackCanary = new StackCanary();
  private final ScriptEngine engine = new ScriptEngine();
  private final List<ScriptResult> results = new ArrayList<>();

  /** Is odd during a call. */
  private final AtomicLong callPhase = new AtomicLong();

  /** Is released so that an exhausted heap can still be reported. */
  private final AtomicReference<byte @Nullable []> heapReserve =
      new AtomicReference<>(new byte[1 << 20]);

  private ScriptHost() {}

  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler((_, _) -> Runtime.getRuntime().halt(1));
    CoreDumps.disableDumps();
    ScriptHost host = new ScriptHost();
    long threadId = Thread.currentThread().threadId();
    Thread.ofPlatform().daemon().start(() -> host.enforceTimeLimit(threadId));
    while (true) {
      host.runBatch(ScriptProtocol.readBatch(host.requests));
    }
  }

  static boolean endsProcess(ScriptResult result) {
    return isFailure(result, TIME_FAILURE) || isMemoryFailure(result);
  }

  static boolean isMemoryFailure(ScriptResult result) {
    return isFailure(result, MEMORY_FAILURE);
  }

  private static boolean isFailure(ScriptResult result, ScriptResult failure) {
    return result.status() == failure.status() && Arrays.equals(result.output(), failure.output());
  }

  private void runBatch(ScriptProtocol.Batch batch) throws IOException {
    long startNanos = System.nanoTime();
    long sizeBytes = 0;
    try {
      Function<byte[], ScriptResult> function = engine.getFunction(batch.script());
      for (byte[] input : batch.inputs()) {
        callPhase.incrementAndGet();
        ScriptResult result = function.apply(input);
        if (stackCanary.pollOverflow() && isIndexFunction(batch.script())) {
          result = STACK_FAILURE;
        }
        finishCall(result);
        sizeBytes += result.output().length;
        if (result.status() == ScriptResult.Status.ABORTED
            || sizeBytes > MAX_BATCH_BYTES
            || System.nanoTime() - startNanos > MAX_BATCH_NANOS) {
          break;
        }
      }
    } catch (OutOfMemoryError | PolyglotException exhaustion) {
      abortCall(callPhase.get(), MEMORY_FAILURE);
    }
    ScriptProtocol.writeResults(responses, results);
    results.clear();
  }

  /**
   * Every copy must get the same result from such a function. The depth that fits in the stack
   * depends on the JIT compiler, so a call has no result after an overflow, even if it catches the
   * error.
   */
  private static boolean isIndexFunction(Script script) {
    return script.kind() == Script.Kind.MAP || script.kind() == Script.Kind.REDUCE;
  }

  private synchronized void finishCall(ScriptResult result) {
    callPhase.incrementAndGet();
    results.add(result);
  }

  private void enforceTimeLimit(long threadId) {
    long watchedPhase = 0;
    CallUsage start = CallUsage.measureUsage(threadId);
    while (true) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(WATCHDOG_PERIOD_MILLIS));
      long phase = callPhase.get();
      try {
        CallUsage usage = CallUsage.measureUsage(threadId);
        if (phase != watchedPhase || phase % 2 == 0) {
          watchedPhase = phase;
          start = usage;
        } else if (usage.callerNanos() - start.callerNanos()
            > TimeUnit.SECONDS.toNanos(MAX_CALL_SECONDS)) {
          abortCall(phase, TIME_FAILURE);
        } else if (usage.isThrashingSince(start)) {
          abortCall(phase, MEMORY_FAILURE);
        }
      } catch (OutOfMemoryError _) {
        if (phase % 2 == 1) {
          abortCall(phase, MEMORY_FAILURE);
        }
      }
    }
  }

  /** Answers the batch and ends the process, unless the call of {@code phase} has finished. */
  private synchronized void abortCall(long phase, ScriptResult failure) {
    if (callPhase.get() == phase) {
      heapReserve.set(null);
      results.add(failure);
      Uncheck.run(() -> ScriptProtocol.writeResults(responses, results));
      Runtime.getRuntime().halt(1);
    }
  }
}
