package io.purgedb.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outbound queue and the connections of one lane to one other node. Other threads may only send
 * and read the counters.
 *
 * <ul>
 *   <li>Without a connection, the first message starts a connection attempt and waits for it.
 *   <li>After a failed attempt the node is unreachable: messages are refused at once, while
 *       attempts repeat until either side has connected.
 *   <li>If both sides connect at the same time, both send on the connection that the lower node id
 *       opened, so that TCP acknowledgements travel with the replies. The other one stays idle.
 * </ul>
 */
final class Peer {
  /** A message of any permitted size is accepted while less than this is queued. */
  static final int MAX_QUEUED_BYTES = 64 << 20;

  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final Logger LOGGER = LoggerFactory.getLogger(Peer.class);

  final Lane lane;
  final int nodeId;
  private final Queue<ByteBuf> frames = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();
  private final AtomicBoolean isFlushRequested = new AtomicBoolean();
  private volatile @Nullable Connection openedConnection;
  private volatile @Nullable Connection acceptedConnection;
  private volatile @Nullable String unreachableReason;
  private long socketWriteCount;

  /** True during a connection attempt and the delay before the next one. */
  private boolean isConnecting;

  Peer(Lane lane, int nodeId) {
    this.lane = lane;
    this.nodeId = nodeId;
  }

  boolean acceptsMessages() {
    Connection connection = findConnection();
    long freeBytes = connection == null ? MAX_QUEUED_BYTES : connection.getFreeQueueBytes();
    return unreachableReason == null && queuedBytes.get() < freeBytes;
  }

  /** Takes ownership of the finished {@code frame}. */
  void sendFrame(ByteBuf frame) {
    queuedBytes.addAndGet(frame.readableBytes());
    frames.add(frame);
    if (isFlushRequested.compareAndSet(false, true)) {
      lane.requestFlush(this);
    }
  }

  void recordRead() {
    readCount.incrementAndGet();
  }

  long getReadCount() {
    return readCount.get();
  }

  long getSocketWriteCount() {
    return socketWriteCount;
  }

  /** Returns the number of frames that were queued. */
  int flush() {
    isFlushRequested.set(false);
    int frameCount = frames.size();
    if (frameCount == 0) {
      return 0;
    }
    Connection connection = findConnection();
    if (connection != null) {
      drainFrames(connection::write);
      socketWriteCount++;
      connection.flush();
    } else if (unreachableReason != null) {
      reportMessageLoss();
    } else if (!isConnecting) {
      connect();
    }
    return frameCount;
  }

  private void drainFrames(Consumer<ByteBuf> consumer) {
    for (ByteBuf frame = frames.poll(); frame != null; frame = frames.poll()) {
      int sizeBytes = frame.readableBytes();
      consumer.accept(frame);
      queuedBytes.addAndGet(-sizeBytes);
    }
  }

  void checkProgress() {
    if (openedConnection != null) {
      openedConnection.checkProgress();
    }
    if (acceptedConnection != null) {
      acceptedConnection.checkProgress();
    }
  }

  void attachAcceptedSocket(Channel socket) {
    Connection previous = acceptedConnection;
    acceptedConnection = new Connection(this, socket);
    startConnection(socket, acceptedConnection);
    if (previous != null) {
      previous.close("replaced by a new connection");
    }
  }

  void attachOpenedSocket(Channel socket) {
    isConnecting = false;
    openedConnection = new Connection(this, socket);
    startConnection(socket, openedConnection);
  }

  // Connections are identified by reference.
  @SuppressWarnings("ReferenceEquality")
  void detachConnection(Connection connection, String reason) {
    if (connection == openedConnection) {
      openedConnection = null;
    } else if (connection == acceptedConnection) {
      acceptedConnection = null;
    }
    logEvent("connection lost: " + reason);
    reportMessageLoss();
  }

  void handleConnectFailure(String reason) {
    if (findConnection() == null) {
      if (!reason.equals(unreachableReason)) {
        logEvent("unreachable: " + reason);
      }
      boolean wasReachable = unreachableReason == null;
      unreachableReason = reason;
      // A later attempt loses no message, and must not fail the calls on another lane.
      if (wasReachable) {
        reportMessageLoss();
      }
    }
    lane.loop.schedule(RECONNECT_DELAY_NANOS, this::reconnect);
  }

  private @Nullable Connection findConnection() {
    boolean isOpenedPreferred = lane.transport.getNodeId() < nodeId;
    return acceptedConnection == null || (isOpenedPreferred && openedConnection != null)
        ? openedConnection
        : acceptedConnection;
  }

  private void reconnect() {
    isConnecting = false;
    if (findConnection() == null) {
      connect();
    }
  }

  private void connect() {
    InetSocketAddress address = lane.transport.findAddress(nodeId);
    isConnecting = true;
    if (address == null) {
      handleConnectFailure("no address");
    } else {
      ClientHandshake.connect(lane, this, nodeId, address);
    }
  }

  private void startConnection(Channel socket, Connection connection) {
    if (unreachableReason != null) {
      logEvent("connected");
      unreachableReason = null;
    }
    socket.pipeline().addLast(connection);
    flush();
  }

  private void reportMessageLoss() {
    if (findConnection() == null) {
      drainFrames(ByteBuf::release);
    }
    lane.transport.listNetworks(lane).forEach(channel -> channel.reportDisconnect(nodeId));
  }

  private void logEvent(String event) {
    LOGGER.info("node {}, lane {}: {}", nodeId, lane.index, event);
  }
}
