package io.purgedb.http.query;

import io.purgedb.coordinator.changes.ChangeFeed;
import io.purgedb.http.BodySource;
import io.purgedb.http.JsonWriter;
import io.purgedb.http.RequestResources;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The body of a change feed that waits or sends heartbeats. It reads a batch only when the client
 * can take it. All methods run on the connection's loop.
 */
final class TimedFeedStream implements BodySource {
  /**
   * When a feed ends, and what it sends while it has no rows.
   *
   * @param rowsToAwait the feed waits for changes while it has sent fewer rows than this
   * @param heartbeatMillis the interval of newlines, or 0 for none
   * @param timeoutMillis the feed ends once it has had no row for this long
   */
  record Policy(long rowsToAwait, long heartbeatMillis, long timeoutMillis) {}

  /** A busy longpoll gets its rows within this time, and then takes one socket write. */
  private static final long MAX_HEAD_DELAY_MILLIS = 1000;

  private final ScheduledExecutorService loop;
  private final RequestResources resources;
  private final ChangeFeed feed;
  private final ChangesFormat format;
  private final Policy policy;

  /** The rendered rows that the connection has not read. */
  private JsonWriter writer = new JsonWriter(0);

  private @Nullable CompletableFuture<byte[]> pendingRead;
  private @Nullable Future<?> heartbeatTimer;

  /** The batch or wait in progress, and the timer that ends that wait. */
  private @Nullable CompletableFuture<?> operation;

  private @Nullable Future<?> changeWait;
  private @Nullable Future<?> timeoutTimer;
  private @Nullable Throwable failure;
  private long lastRowNanos = System.nanoTime();
  private boolean hasSentBytes;
  private boolean isComplete;
  private boolean isStopping;

  TimedFeedStream(
      ScheduledExecutorService loop,
      RequestResources resources,
      ChangeFeed feed,
      ChangesFormat format,
      Policy policy) {
    this.loop = loop;
    this.resources = resources;
    this.feed = feed;
    this.format = format;
    this.policy = policy;
  }

  @Override
  public boolean isFeed() {
    return policy.rowsToAwait() > 0;
  }

  @Override
  public boolean isExhausted() {
    return isComplete && writer.getSizeBytes() == 0;
  }

  @Override
  public CompletableFuture<byte[]> readChunk() {
    CompletableFuture<byte[]> read = new CompletableFuture<>();
    pendingRead = read;
    advanceFeed();
    long delayMillis =
        Math.min(
            policy.heartbeatMillis() > 0 ? policy.heartbeatMillis() : Long.MAX_VALUE,
            defersHead() ? MAX_HEAD_DELAY_MILLIS : Long.MAX_VALUE);
    if (!read.isDone() && delayMillis < Long.MAX_VALUE) {
      heartbeatTimer = loop.schedule(this::sendHeartbeat, delayMillis, TimeUnit.MILLISECONDS);
    }
    return read;
  }

  @Override
  public void close() {
    pendingRead = null;
    cancelFuture(heartbeatTimer);
    cancelFuture(timeoutTimer);
    cancelFuture(operation);
  }

  /** Ends the feed as its timeout would. */
  void stopWaiting() {
    isStopping = true;
    cancelFuture(changeWait);
  }

  private void advanceFeed() {
    if (pendingRead == null) {
      return;
    }
    if (failure != null) {
      pendingRead.completeExceptionally(failure);
    } else if (!isComplete && operation == null && feed.isFinished() && hasAwaitedRows()) {
      // The trailer shares a chunk with the last rows.
      waitOrFinish();
    } else if ((writer.getSizeBytes() > 0 && !defersHead()) || isComplete) {
      sendChunk(writer.takeBytes());
      if (format.isContinuous()) {
        // An idle feed must not retain the buffer of its largest batch.
        writer = new JsonWriter(0);
      }
    } else if (operation == null && !feed.isFinished()) {
      // Each batch queues behind those of the other feeds.
      resources.releaseBatch();
      startOperation(
          resources.reserveBatch().thenComposeAsync(_ -> renderBatch(), resources), _ -> {});
    } else if (operation == null) {
      waitOrFinish();
    }
  }

  /**
   * A future that has waited for memory may be in the old generation. If it held the rows, they
   * would survive until the next major collection.
   */
  private CompletableFuture<Void> renderBatch() {
    return feed.readBatch().thenAcceptAsync(this::writeRows, resources);
  }

  private void waitOrFinish() {
    long remainingNanos =
        TimeUnit.MILLISECONDS.toNanos(policy.timeoutMillis()) - (System.nanoTime() - lastRowNanos);
    writeRows(List.of());
    if (hasAwaitedRows() || remainingNanos <= 0 || isStopping) {
      if (!feed.startSkippedPass()) {
        format.writeTrailer(writer, feed);
        writer.endLine();
        isComplete = true;
      }
    } else {
      resources.releaseBatch();
      CompletableFuture<ChangeFeed.Wakeup> wait = feed.awaitChanges();
      changeWait = wait;
      if (policy.timeoutMillis() < Long.MAX_VALUE) {
        timeoutTimer =
            loop.schedule(() -> wait.cancel(false), remainingNanos, TimeUnit.NANOSECONDS);
      }
      startOperation(wait, wakeup -> writeRows(feed.resume(wakeup)));
      if (!hasSentBytes && writer.getSizeBytes() == 0) {
        // The response head goes with the first chunk, and clients wait for it.
        writer.endLine();
      }
    }
    advanceFeed();
  }

  private boolean defersHead() {
    return !hasSentBytes && !format.isContinuous() && feed.hasSkippedPass();
  }

  private boolean hasAwaitedRows() {
    return feed.getRowCount() >= policy.rowsToAwait();
  }

  private <T> void startOperation(CompletableFuture<T> future, Consumer<T> onResult) {
    operation = future;
    future
        .thenAcceptAsync(onResult, resources)
        .whenCompleteAsync(
            (_, cause) -> {
              operation = null;
              changeWait = null;
              failure = future.isCancelled() ? null : cause;
              cancelFuture(timeoutTimer);
              advanceFeed();
            },
            resources);
  }

  private void writeRows(List<ChangeFeed.Row> rows) {
    format.writeRows(writer, rows);

    if (!rows.isEmpty()) {
      lastRowNanos = System.nanoTime();
    }
  }

  /** A row with attachments may be partly sent, so its rest replaces the heartbeat. */
  private void sendHeartbeat() {
    sendChunk(writer.getSizeBytes() > 0 ? writer.takeBytes() : format.formatHeartbeat());
  }

  private void sendChunk(byte[] chunk) {
    CompletableFuture<byte[]> read = pendingRead;
    pendingRead = null;
    hasSentBytes = true;
    cancelFuture(heartbeatTimer);
    if (read != null) {
      read.complete(chunk);
    }
  }

  private static void cancelFuture(@Nullable Future<?> future) {
    if (future != null) {
      future.cancel(false);
    }
  }
}
