package io.purgedb.transport;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The timeout of one remote call. It does not expire while a large request or response of the call
 * is in transit on a connection that makes progress: a retry would only queue behind that message.
 */
final class CallTimeout {
  private final long timeoutNanos;
  private long deadlineNanos;

  /** See {@link Network#getTransferProgress}. Null unless a large message is in transit. */
  private @Nullable LongSupplier getProgress;

  private long lastProgress;

  CallTimeout(long timeoutNanos, long nowNanos) {
    this.timeoutNanos = timeoutNanos;
    deadlineNanos = nowNanos + timeoutNanos;
  }

  void startTransfer(LongSupplier getTransferProgress) {
    getProgress = getTransferProgress;
    lastProgress = getTransferProgress.getAsLong();
  }

  /** Gives the handler the whole timeout, once it has received the request. */
  void finishTransfer(long nowNanos) {
    getProgress = null;
    deadlineNanos = nowNanos + timeoutNanos;
  }

  /** Returns whether the call has timed out, after extending the deadline for any progress. */
  boolean checkExpiry(long nowNanos) {
    if (nowNanos - deadlineNanos >= 0
        && getProgress != null
        && getProgress.getAsLong() != lastProgress) {
      lastProgress = getProgress.getAsLong();
      deadlineNanos = nowNanos + timeoutNanos;
    }
    return nowNanos - deadlineNanos >= 0;
  }
}
