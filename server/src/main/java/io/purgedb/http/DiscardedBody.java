package io.purgedb.http;

import io.netty.buffer.ByteBuf;

/** Reads the body of a refused request to its end, and then sends the refusal. */
final class DiscardedBody extends BodyReceiver {
  private final Runnable sendRefusal;
  private boolean isRefusalSent;

  DiscardedBody(int maxSizeBytes, Runnable sendRefusal) {
    super(maxSizeBytes);
    this.sendRefusal = sendRefusal;
  }

  @Override
  boolean isReady() {
    return true;
  }

  @Override
  void consume(ByteBuf content, boolean isLast) {
    if (isLast) {
      finishBody();
    }
  }

  @Override
  void abort(Throwable cause) {
    finishBody();
  }

  private void finishBody() {
    if (!isRefusalSent) {
      isRefusalSent = true;
      sendRefusal.run();
    }
  }
}
