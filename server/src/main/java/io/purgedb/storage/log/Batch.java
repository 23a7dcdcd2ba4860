package io.purgedb.storage.log;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** The records from {@code position} that are not yet synced, and those who wait for them. */
final class Batch {
  /** A future that completes in the class of the work that waits for it. */
  record Waiter(WorkClass workClass, CompletableFuture<Void> future) {}

  final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  ByteBuf buffer = Log.createBuffer();
  long position;
  int recordCount;

  /** The records that are not those of maintenance. */
  int foregroundRecordCount;

  /** False until {@link #encryptRecords}: the buffer then holds plaintext only. */
  boolean isEncrypted;

  /** Encrypts the records that have a nonce. */
  void encryptRecords(SegmentView view) {
    for (int offset = 0; offset < buffer.writerIndex(); ) {
      LogRecord record =
          requireNonNull(
              RecordFormat.parseUnverified(
                  buffer.array(), offset, buffer.writerIndex() - offset, position + offset, null));
      if (record.hasNonce()) {
        RecordFormat.encryptRecord(record, view.keys, view.salt);
      }
      offset += record.getSizeBytes();
    }
    isEncrypted = true;
  }

  long getEndPosition() {
    return position + buffer.writerIndex();
  }

  void reset(long newPosition, UnaryOperator<ByteBuf> clearBuffer) {
    buffer = clearBuffer.apply(buffer);
    position = newPosition;
    isEncrypted = false;
    recordCount = 0;
    foregroundRecordCount = 0;
  }

  /** Completes the first waiter, and those of its class that follow it directly. */
  void completeWaitersOfFirstClass() {
    WorkClass workClass = waiters.element().workClass();
    while (!waiters.isEmpty() && waiters.element().workClass() == workClass) {
      waiters.remove().future().complete(null);
    }
  }

  CompletableFuture<Void> addWaiter() {
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    waiters.add(new Waiter(WorkClass.getCurrent(), waiter));
    return waiter;
  }
}
