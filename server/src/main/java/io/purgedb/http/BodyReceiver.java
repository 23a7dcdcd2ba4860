package io.purgedb.http;

import io.netty.buffer.ByteBuf;
import io.purgedb.model.DatabaseException;

/** Consumes the body of a request as it arrives, on the connection's loop. */
abstract class BodyReceiver {
  final int maxSizeBytes;
  private long receivedBytes;

  BodyReceiver(int maxSizeBytes) {
    this.maxSizeBytes = maxSizeBytes;
  }

  /** Throws status 413 if {@code sizeBytes} exceeds {@code maxSizeBytes}. */
  static void checkSize(long sizeBytes, int maxSizeBytes) {
    if (sizeBytes > maxSizeBytes) {
      throw DatabaseException.createTooLarge(
          "The request body exceeds the limit of " + maxSizeBytes + " bytes.");
    }
  }

  /** Copies {@code content}, or throws a {@link DatabaseException} at a limit. */
  final void receive(ByteBuf content, boolean isLast) {
    receivedBytes += content.readableBytes();
    checkSize(receivedBytes, maxSizeBytes);
    consume(content, isLast);
  }

  /** Returns whether {@link #receive} may be called now. */
  abstract boolean isReady();

  abstract void consume(ByteBuf content, boolean isLast);

  /** Reports that the rest of the body will not arrive. */
  void abort(Throwable cause) {}
}
