package io.purgedb.runtime.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/**
 * A monotonic clock that, unlike {@link System#nanoTime}, advances while the machine is suspended.
 */
public final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;
  private static final MethodHandle CLOCK_GETTIME =
      Libc.linkFunction(
          "clock_gettime",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
          Linker.Option.critical(true));

  private BootClock() {}

  /** Returns the nanoseconds since the machine booted. */
  public static long getNanos() {
    long[] secondsAndNanos = new long[2];
    int result;
    try {
      result =
          (int) CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(secondsAndNanos));
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call clock_gettime", failure);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime(CLOCK_BOOTTIME) returned " + result);
    }
    return TimeUnit.SECONDS.toNanos(secondsAndNanos[0]) + secondsAndNanos[1];
  }
}
