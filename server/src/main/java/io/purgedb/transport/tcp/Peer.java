package io.purgedb.transport.tcp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The outbound queue and the connections of one channel to one other node.
 *
 * <ul>
 *   <li>Without a connection, the first message starts a connection attempt and waits for it.
 *   <li>After a failed attempt the node is unreachable: {@link #send} refuses messages at once,
 *       while attempts repeat until either side has connected.
 *   <li>If both sides connect at the same time, both send on the connection that the lower node id
 *       opened, so that TCP acknowledgements travel with the replies. The other one stays idle.
 * </ul>
 */
final class Peer {
  /** A message of any permitted size is accepted while less than this is queued. */
  static final int MAX_QUEUED_BYTES = 64 << 20;

  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final Logger LOGGER = LoggerFactory.getLogger(Peer.class);

  private final TcpNetwork network;
  private final int nodeId;
  private final Deque<ByteBuf> frames = new ArrayDeque<>();
  private long queuedBytes;
  private @Nullable Connection openedConnection;
  private @Nullable Connection acceptedConnection;
  private boolean isFlushRequested;

  /** True during a connection attempt and the delay before the next one. */
  private boolean isConnecting;

  private @Nullable String unreachableReason;

  Peer(TcpNetwork network, int nodeId) {
    this.network = network;
    this.nodeId = nodeId;
  }

  boolean send(Consumer<ByteBuf> encoder) {
    Connection connection = findConnection();
    if (connection == null && !isConnecting) {
      connect();
    }
    long freeBytes = connection == null ? MAX_QUEUED_BYTES : connection.getFreeQueueBytes();
    if (unreachableReason != null || queuedBytes >= freeBytes) {
      return false;
    }
    if (frames.isEmpty() || Frame.isFull(frames.getLast())) {
      frames.add(Frame.allocate());
    }
    if (!isFlushRequested) {
      isFlushRequested = true;
      network.requestFlush(this);
    }
    ByteBuf frame = frames.getLast();
    int startIndex = frame.writerIndex();
    boolean isAppended = Frame.appendMessage(frame, encoder);
    queuedBytes += frame.writerIndex() - startIndex;
    return isAppended;
  }

  void flush() {
    isFlushRequested = false;
    Connection connection = findConnection();
    if (connection != null && !frames.isEmpty()) {
      queuedBytes = 0;
      while (!frames.isEmpty()) {
        connection.write(frames.remove());
      }
      connection.flush();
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

  void deliverMessage(ByteBuf message) {
    try {
      network.getListener().onMessage(nodeId, message);
    } catch (Throwable failure) {
      network.getLoop().halt(failure);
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
      unreachableReason = reason;
      reportMessageLoss();
    }
    network.getLoop().schedule(RECONNECT_DELAY_NANOS, this::reconnect);
  }

  private @Nullable Connection findConnection() {
    boolean isOpenedPreferred = network.getLocalNodeId() < nodeId;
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
    InetSocketAddress address = network.getTransport().findAddress(nodeId);
    if (address == null) {
      unreachableReason = "no address";
    } else {
      isConnecting = true;
      ClientHandshake.connect(network, this, nodeId, address);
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
      queuedBytes = 0;
      while (!frames.isEmpty()) {
        frames.remove().release();
      }
    }
    network.getLoop().execute(() -> network.getListener().onDisconnect(nodeId));
  }

  private void logEvent(String event) {
    LOGGER.info("node {}, channel {}: {}", nodeId, network.getChannelIndex(), event);
  }
}
