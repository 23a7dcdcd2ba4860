package io.purgedb.transport.tcp;

import io.purgedb.runtime.linux.EpollEventLoop;
import io.purgedb.runtime.scheduler.WorkClass;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one event loop, one to each node that it exchanges frames with. Thread-safe.
 *
 * <p>Frames from the lane's own loop are written at once. Those from other loops are written in
 * rounds, and the next round waits in proportion to the frames of this one. An idle node therefore
 * adds no delay, and a busy one has a bounded packet rate. See journal/transport.md.
 */
final class Lane {
  private static final long DELAY_PER_FRAME_NANOS = TimeUnit.MICROSECONDS.toNanos(160);

  /** The bound of the delay rises from the first to the second with the sockets of a round. */
  private static final long MIN_BOUND_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long MAX_BOUND_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  final TcpTransport transport;
  final int index;
  final EpollEventLoop loop;
  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Queue<Peer> unflushedPeers = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isRoundScheduled = new AtomicBoolean();

  Lane(TcpTransport transport, int index, EpollEventLoop loop) {
    this.transport = transport;
    this.index = index;
    this.loop = loop;
    loop.execute(
        () ->
            loop.scheduleRepeatedly(
                Connection.PROGRESS_CHECK_PERIOD_NANOS,
                () -> peers.values().forEach(Peer::checkProgress)));
  }

  /** Returns null if {@code nodeId} has no address and has never connected. */
  @Nullable Peer findPeer(int nodeId) {
    return transport.findAddress(nodeId) != null ? getOrCreatePeer(nodeId) : peers.get(nodeId);
  }

  Peer getOrCreatePeer(int nodeId) {
    return peers.computeIfAbsent(nodeId, _ -> new Peer(this, nodeId));
  }

  long countSocketWrites() {
    return peers.values().stream().mapToLong(Peer::getSocketWriteCount).sum();
  }

  void requestFlush(Peer peer) {
    if (loop.getNettyLoop().inEventLoop()) {
      peer.flush();
      return;
    }
    unflushedPeers.add(peer);
    scheduleRound();
  }

  private void scheduleRound() {
    if (!isRoundScheduled.get() && isRoundScheduled.compareAndSet(false, true)) {
      loop.execute(WorkClass.CONTROL, this::runRound);
    }
  }

  private void runRound() {
    int socketCount = unflushedPeers.size();
    long startNanos = loop.getNanos();
    int frameCount = 0;
    for (int count = 0; count < socketCount; count++) {
      frameCount += unflushedPeers.remove().flush();
    }
    if (socketCount > 0) {
      long boundNanos =
          Math.clamp(socketCount * DELAY_PER_FRAME_NANOS, MIN_BOUND_NANOS, MAX_BOUND_NANOS);
      long nextNanos = startNanos + Math.min(frameCount * DELAY_PER_FRAME_NANOS, boundNanos);
      loop.schedule(nextNanos - loop.getNanos(), this::runRound);
    } else {
      isRoundScheduled.set(false);
      if (!unflushedPeers.isEmpty()) {
        scheduleRound();
      }
    }
  }
}
