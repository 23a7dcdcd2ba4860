package io.purgedb.storage.log;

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

  long getEndPosition() {
    return position + buffer.writerIndex();
  }

  void reset(long newPosition, UnaryOperator<ByteBuf> clearBuffer) {
    buffer = clearBuffer.apply(buffer);
    position = newPosition;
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
