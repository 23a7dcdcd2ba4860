package io.purgedb.runtime.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A zeroed range near the limit of the creating thread's stack, which every stack overflow
 * overwrites. It detects an overflow whose {@link StackOverflowError} a library has caught.
 */
public final class StackCanary {
  /** Exceeds the JVM's guard and shadow zones, in which no frame is written. */
  private static final long LIMIT_DISTANCE_BYTES = 256 << 10;

  private static final int SIZE_BYTES = 4096;
  private static final MemorySegment ZEROS = MemorySegment.ofArray(new byte[SIZE_BYTES]);

  /** Exceeds {@code sizeof(pthread_attr_t)}. */
  private static final int ATTRIBUTE_WORD_COUNT = 16;

  private final MemorySegment range;

  @SuppressWarnings("restricted")
  public StackCanary() {
    range =
        MemorySegment.ofAddress(findStackLimit() + LIMIT_DISTANCE_BYTES).reinterpret(SIZE_BYTES);
    range.fill((byte) 0);
  }

  /** Returns whether the stack has reached the range since the last call. */
  public boolean pollOverflow() {
    boolean isOverwritten = range.mismatch(ZEROS) >= 0;
    if (isOverwritten) {
      range.fill((byte) 0);
    }
    return isOverwritten;
  }

  /** Returns the lowest address of the current thread's stack. */
  private static long findStackLimit() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(JAVA_LONG, ATTRIBUTE_WORD_COUNT);
      MemorySegment address = arena.allocate(JAVA_LONG);
      long thread =
          (long) Libc.linkFunction("pthread_self", FunctionDescriptor.of(JAVA_LONG)).invokeExact();
      checkResult(
          (int)
              linkWithStatus("pthread_getattr_np", JAVA_LONG, ADDRESS)
                  .invokeExact(thread, attributes));
      checkResult(
          (int)
              linkWithStatus("pthread_attr_getstack", ADDRESS, ADDRESS, ADDRESS)
                  .invokeExact(attributes, address, arena.allocate(JAVA_LONG)));
      checkResult((int) linkWithStatus("pthread_attr_destroy", ADDRESS).invokeExact(attributes));
      return address.get(JAVA_LONG, 0);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot read the stack bounds of the thread", failure);
    }
  }

  private static MethodHandle linkWithStatus(String name, MemoryLayout... parameters) {
    return Libc.linkFunction(name, FunctionDescriptor.of(JAVA_INT, parameters));
  }

  private static void checkResult(int errorNumber) {
    if (errorNumber != 0) {
      throw new IllegalStateException("a pthread function returned " + errorNumber);
    }
  }
}
