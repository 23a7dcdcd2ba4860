package io.purgedb.runtime.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.TimeUnit;

/**
 * From Linux 6.12, a thread with a shorter time slice gets a busy core sooner, but no larger share.
 */
final class TimeSlices {
  private static final long SHORT_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(300);
  private static final long SYS_SCHED_SETATTR = 314;
  private static final long SYS_SCHED_GETATTR = 315;
  private static final int SCHED_OTHER = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  // The layout of struct sched_attr.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long FLAGS_OFFSET = 8;
  private static final long RUNTIME_OFFSET = 24;

  private TimeSlices() {}

  /** Applies to the calling thread only, and does nothing where the kernel refuses it. */
  static void requestShortSlice() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      if (Libc.trySchedulerCall(SYS_SCHED_GETATTR, attributes, ATTRIBUTES_BYTES)
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
        Libc.trySchedulerCall(SYS_SCHED_SETATTR, attributes, 0);
      }
    }
  }
}
