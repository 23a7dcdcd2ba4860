package io.purgedb.runtime.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Reads the size of a socket's receive queue, which Netty does not expose. */
public final class SocketQueues {
  private static final long FIONREAD = 0x541B;
  private static final ThreadLocal<MemorySegment> RESULT =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_INT));

  private SocketQueues() {}

  /** Returns the bytes that {@code descriptor} can read now, or 0 if the socket has failed. */
  public static int countUnreadBytes(int descriptor) {
    MemorySegment result = RESULT.get();
    return Libc.tryIoctl(descriptor, FIONREAD, result) ? result.get(JAVA_INT, 0) : 0;
  }
}
