package io.purgedb.runtime.linux;

import io.purgedb.runtime.io.DescriptorLimitException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a blocking call wait at the limit of open files, as it would for a slow disk. Most of its
 * callers can only stop the node after a failure.
 */
final class DescriptorWait {
  @FunctionalInterface
  interface Operation<T> {
    T runOperation() throws IOException;
  }

  /** A longer exhaustion is a leak or a wrong limit, which a restart may end. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private DescriptorWait() {}

  /** Repeats {@code operation} until it gets a descriptor, or throws after the timeout. */
  static <T> T runWithDescriptor(Operation<T> operation) throws IOException {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    while (true) {
      try {
        return operation.runOperation();
      } catch (FileSystemException failure) {
        if (!isDescriptorLimit(failure) || System.nanoTime() - deadlineNanos >= 0) {
          throw failure;
        }
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }

  private static boolean isDescriptorLimit(FileSystemException failure) {
    // The JDK reports the limit only in the text of the reason.
    return failure instanceof DescriptorLimitException
        || Libc.describesDescriptorLimit(String.valueOf(failure.getReason()));
  }
}
