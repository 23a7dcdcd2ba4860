package io.purgedb.transport;

import io.netty.buffer.ByteBuf;
import io.purgedb.runtime.Callback;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call that awaits its response. As a task, it passes that response to the caller. */
final class OutgoingCall<R> implements Runnable {
  final int nodeId;
  final WorkClass workClass;
  final Callback<R> callback;
  final CallTimeout timeout;

  private final Codec<R> responseCodec;
  private final Consumer<R> onInterim;
  private @Nullable R response;

  OutgoingCall(
      int nodeId,
      WorkClass workClass,
      Codec<R> responseCodec,
      Callback<R> callback,
      Consumer<R> onInterim,
      CallTimeout timeout) {
    this.nodeId = nodeId;
    this.workClass = workClass;
    this.responseCodec = responseCodec;
    this.callback = callback;
    this.onInterim = onInterim;
    this.timeout = timeout;
  }

  /** Returns the task that passes the interim response in {@code message} to the caller. */
  Runnable decodeInterimResponse(ByteBuf message) {
    R interim = responseCodec.reader().apply(message);
    return () -> onInterim.accept(interim);
  }

  /** As {@link #decodeInterimResponse}, for the final response. */
  Runnable decodeResponse(ByteBuf message) {
    response = responseCodec.reader().apply(message);
    return this;
  }

  @Override
  public void run() {
    callback.onSuccess(Objects.requireNonNull(response));
  }
}
