package io.purgedb.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes a request body to its handler, and reads from the socket only as fast as that does. */
final class StreamedBody extends BodyReceiver implements BodySource {
  private final HttpConnection connection;
  private final WorkClass workClass;
  private @Nullable CompletableFuture<byte[]> pendingRead;
  private @Nullable Throwable failure;
  private boolean isComplete;

  StreamedBody(int maxSizeBytes, HttpConnection connection, WorkClass workClass) {
    super(maxSizeBytes);
    this.connection = connection;
    this.workClass = workClass;
  }

  @Override
  public CompletableFuture<byte[]> readChunk() {
    CompletableFuture<byte[]> read = new CompletableFuture<>();
    connection.execute(workClass, () -> startRead(read));
    return read;
  }

  private void startRead(CompletableFuture<byte[]> read) {
    if (isComplete) {
      read.complete(new byte[0]);
    } else if (failure != null) {
      read.completeExceptionally(failure);
    } else {
      pendingRead = read;
      connection.processInbound();
    }
  }

  @Override
  boolean isReady() {
    return pendingRead != null;
  }

  @Override
  void consume(ByteBuf content, boolean isLast) {
    isComplete = isLast;
    if (isLast || content.isReadable()) {
      takePendingRead().complete(ByteBufUtil.getBytes(content));
    }
  }

  @Override
  void abort(Throwable cause) {
    failure = cause;
    if (pendingRead != null) {
      takePendingRead().completeExceptionally(cause);
    }
  }

  private CompletableFuture<byte[]> takePendingRead() {
    CompletableFuture<byte[]> read = Objects.requireNonNull(pendingRead);
    pendingRead = null;
    return read;
  }
}
