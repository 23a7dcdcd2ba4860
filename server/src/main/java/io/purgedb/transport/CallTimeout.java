package io.purgedb.transport;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The timeout of one remote call. It does not expire while a large request or response of the call
 * is in transit on a connection that makes progress: a retry would only queue behind that message.
 *
 * <p>The progress may be that of other messages. Each extension therefore sends a probe, which the
 * peer echoes, and which queues behind the large message. An echo proves that the message is no
 * longer in transit, and ends the extensions.
 */
final class CallTimeout {
  /**
   * A large message in transit. For {@code getProgress} see {@link Network#getTransferProgress}.
   */
  record Transfer(boolean isResponse, LongSupplier getProgress, Runnable sendProbe) {}

  private final long timeoutNanos;
  private long deadlineNanos;

  private @Nullable Transfer transfer;
  private long lastProgress;

  CallTimeout(long timeoutNanos, long nowNanos) {
    this.timeoutNanos = timeoutNanos;
    deadlineNanos = nowNanos + timeoutNanos;
  }

  void startTransfer(Transfer started) {
    transfer = started;
    lastProgress = started.getProgress().getAsLong();
  }

  /** Restarts the timeout, so that the handler of a large request has all of it. */
  void finishTransfer(boolean isResponse, long nowNanos) {
    if (transfer != null && transfer.isResponse() == isResponse) {
      transfer = null;
      deadlineNanos = nowNanos + timeoutNanos;
    }
  }

  /** Returns whether the call has timed out, after extending the deadline for any progress. */
  boolean checkExpiry(long nowNanos) {
    if (nowNanos - deadlineNanos >= 0
        && transfer != null
        && transfer.getProgress().getAsLong() != lastProgress) {
      lastProgress = transfer.getProgress().getAsLong();
      transfer.sendProbe().run();
      deadlineNanos = nowNanos + timeoutNanos;
    }
    return nowNanos - deadlineNanos >= 0;
  }
}
