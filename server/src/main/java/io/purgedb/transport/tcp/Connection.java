package io.purgedb.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One authenticated socket. It decodes frames and detects a peer that has stopped responding.
 *
 * <p>A side that receives bytes and has no message to send answers with a heartbeat, so a side that
 * has sent messages always expects bytes back. An idle connection carries no traffic. The timeout
 * counts checks instead of time, so a pause of this process does not close its connections.
 */
final class Connection extends ByteToMessageDecoder {
  static final long PROGRESS_CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MAX_UNANSWERED_CHECK_COUNT = 8;

  /** Reading pauses while other loops have yet to handle this much of what the socket delivered. */
  private static final int MAX_UNDELIVERED_BYTES = 16 << 20;

  private final Peer peer;
  private final AtomicLong undeliveredBytes = new AtomicLong();
  private final Channel socket;
  private String closeReason = "closed by the peer";
  private boolean isHeartbeatDue;
  private boolean isAwaitingResponse;
  private int unansweredCheckCount;

  Connection(Peer peer, Channel socket) {
    this.peer = peer;
    this.socket = socket;
  }

  /** Takes ownership of the finished {@code frame}, and queues it until {@link #flush}. */
  void write(ByteBuf frame) {
    socket.write(frame, socket.voidPromise());
    isHeartbeatDue = false;
    isAwaitingResponse = true;
  }

  void flush() {
    socket.flush();
  }

  /**
   * Returns how many more bytes the socket's queue accepts, up to {@link Peer#MAX_QUEUED_BYTES}.
   */
  long getFreeQueueBytes() {
    return socket.bytesBeforeUnwritable();
  }

  void checkProgress() {
    // A full queue refuses the messages that would set isAwaitingResponse.
    if ((isAwaitingResponse || getFreeQueueBytes() < Peer.MAX_QUEUED_BYTES / 2)
        && ++unansweredCheckCount > MAX_UNANSWERED_CHECK_COUNT) {
      long timeoutNanos = MAX_UNANSWERED_CHECK_COUNT * PROGRESS_CHECK_PERIOD_NANOS;
      close("no response within " + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms");
    } else if (isHeartbeatDue && socket.isWritable()) {
      isHeartbeatDue = false;
      socket.writeAndFlush(Frame.finish(Frame.allocate(0)), socket.voidPromise());
    }
  }

  void close(String reason) {
    closeReason = reason;
    socket.close();
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unusedOutput) {
    peer.recordRead();
    isAwaitingResponse = false;
    unansweredCheckCount = 0;
    if (!socket.isOpen()) {
      input.skipBytes(input.readableBytes());
      return;
    }
    ByteBuf payload = Frame.readPayload(input);
    if (payload == null) {
      isHeartbeatDue = true;
      return;
    }
    TcpNetwork network = peer.lane.transport.getNetwork(payload.readUnsignedByte());
    if (payload.isReadable()) {
      isHeartbeatDue = true;
      if (network.loop.getNettyLoop().inEventLoop()) {
        network.deliverMessages(peer.nodeId, payload);
      } else {
        // A slice would share memory that the decoder may reallocate.
        deliverOnOtherLoop(network, payload.copy());
      }
    }
  }

  private void deliverOnOtherLoop(TcpNetwork network, ByteBuf messages) {
    int sizeBytes = messages.readableBytes();
    if (undeliveredBytes.addAndGet(sizeBytes) >= MAX_UNDELIVERED_BYTES) {
      updateAutoRead();
    }
    network.loop.execute(
        WorkClass.CONTROL,
        () -> {
          network.deliverMessages(peer.nodeId, messages);
          messages.release();
          if (undeliveredBytes.getAndAdd(-sizeBytes) >= MAX_UNDELIVERED_BYTES) {
            peer.lane.loop.execute(this::updateAutoRead);
          }
        });
  }

  /** The superclass would request another read although reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (socket.config().isAutoRead()) {
      super.channelReadComplete(context);
    }
  }

  private void updateAutoRead() {
    socket.config().setAutoRead(undeliveredBytes.get() < MAX_UNDELIVERED_BYTES);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause.toString());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    peer.detachConnection(this, closeReason);
  }
}
