package io.purgedb.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.epoll.EpollSocketChannel;
import io.purgedb.runtime.linux.SocketQueues;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates when the bytes of a connection reached its socket, so that an erasure order finds the
 * writes that preceded it. The kernel reports only the time of the last packet, so bytes that were
 * left unread count from when reading stopped. It is the first handler of its pipeline.
 */
final class ArrivalTracker extends ChannelDuplexHandler {
  /** The unread bytes before {@code endOffset} arrived after {@code startNanos}. */
  private record Backlog(long endOffset, long startNanos) {}

  /** The resolution of the times in {@code TCP_INFO}. */
  private static final long MAX_KERNEL_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Exceeds that resolution, so that a request that is read at once is never backdated. */
  private static final long MIN_UNREAD_NANOS = 5 * MAX_KERNEL_TICK_NANOS;

  private static final int MAX_BACKLOG_COUNT = 4;

  private final EpollSocketChannel channel;
  private final Deque<Backlog> backlogs = new ArrayDeque<>(0);
  private @Nullable LoopStallDetector stalls;
  private long readOffset;

  /** The earliest arrival of the bytes of the last read. */
  private long earliestNanos = System.nanoTime();

  /** The earliest arrival of the unread bytes that are in no backlog. */
  private long nextStartNanos = earliestNanos;

  /** A new connection waits in a {@link ReadStartQueue}. */
  private boolean isStopped = true;

  ArrivalTracker(EpollSocketChannel channel) {
    this.channel = channel;
  }

  @Override
  public void channelRegistered(ChannelHandlerContext context) {
    stalls = LoopStallDetector.getDetector(channel.eventLoop());
    context.fireChannelRegistered();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    while (!backlogs.isEmpty() && backlogs.getFirst().endOffset <= readOffset) {
      backlogs.removeFirst();
    }
    if (backlogs.isEmpty() && !isStopped && stalls != null) {
      nextStartNanos = stalls.estimatePreviousPollNanos(System.nanoTime());
    }
    earliestNanos = backlogs.isEmpty() ? nextStartNanos : backlogs.getFirst().startNanos;
    readOffset += ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
  }

  /** Enabling the channel's automatic reading calls this method. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (isStopped && channel.config().isAutoRead() && channel.isActive()) {
      isStopped = false;
      recordBacklog();
    }
    context.read();
  }

  void setReading(boolean isEnabled) {
    if (channel.config().isAutoRead() != isEnabled) {
      isStopped |= !isEnabled;
      channel.config().setAutoRead(isEnabled);
    }
  }

  /** Returns when the bytes of the current read arrived, or an earlier time if they waited. */
  long estimateArrivalNanos() {
    long nowNanos = System.nanoTime();
    long idleNanos =
        channel.isActive() ? TimeUnit.MILLISECONDS.toNanos(channel.tcpInfo().lastDataRecv()) : 0;
    long unreadNanos = Math.max(idleNanos, nowNanos - earliestNanos);
    return unreadNanos < MIN_UNREAD_NANOS
        ? nowNanos
        : nowNanos - unreadNanos - MAX_KERNEL_TICK_NANOS;
  }

  private void recordBacklog() {
    long nowNanos = System.nanoTime();
    long endOffset = readOffset + SocketQueues.countUnreadBytes(channel.fd().intValue());
    if (endOffset > (backlogs.isEmpty() ? readOffset : backlogs.getLast().endOffset)) {
      long startNanos =
          backlogs.size() < MAX_BACKLOG_COUNT ? nextStartNanos : backlogs.removeLast().startNanos;
      backlogs.add(new Backlog(endOffset, startNanos));
    }
    nextStartNanos = nowNanos;
  }
}
