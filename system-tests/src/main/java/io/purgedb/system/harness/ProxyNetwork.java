package io.purgedb.system.harness;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * A TCP proxy for each ordered pair of nodes, each on its own loopback address.
 *
 * <p>A blocked link behaves like packet loss under TCP: neither side gets an error or sees a close,
 * and what was sent arrives late if the connection is still open when the link heals.
 */
public final class ProxyNetwork implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 * 1024;
  private static final int BLOCKED_POLL_MILLIS = 50;

  /**
   * The first 12 bytes of a connection between nodes end with the id of the node that opened it.
   */
  private static final int HANDSHAKE_PREFIX_BYTES = 12;

  private record Link(int senderIndex, int receiverIndex) {}

  private final List<InetSocketAddress> listenAddresses = new CopyOnWriteArrayList<>();
  private final Set<Closeable> openSockets = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Duration> delayBySenderIndex = new ConcurrentHashMap<>();
  private volatile Set<Link> blockedLinks = Set.of();

  ProxyNetwork(List<InetSocketAddress> listenAddresses) {
    listenAddresses.forEach(this::addNode);
  }

  /** Starts the proxies between the node with the next index and all earlier ones. */
  void addNode(InetSocketAddress listenAddress) {
    int nodeIndex = listenAddresses.size();
    listenAddresses.add(listenAddress);
    for (int peerIndex = 0; peerIndex < nodeIndex; peerIndex++) {
      startProxy(new Link(nodeIndex, peerIndex));
      startProxy(new Link(peerIndex, nodeIndex));
    }
  }

  /**
   * Starts a proxy to {@code targetIndex} for all nodes, and returns its address. Running nodes
   * learn only one address of an added node, so this proxy reads the source from the handshake.
   */
  InetSocketAddress startSharedProxy(int targetIndex) {
    InetSocketAddress address =
        new InetSocketAddress(
            "127.2.0." + (targetIndex + 1), listenAddresses.get(targetIndex).getPort());
    startProxy(address, source -> relaySharedConnection(source, targetIndex));
    return address;
  }

  /** Returns the address at which node {@code sourceIndex} reaches node {@code targetIndex}. */
  InetSocketAddress getAddress(int sourceIndex, int targetIndex) {
    InetSocketAddress target = listenAddresses.get(targetIndex);
    return sourceIndex == targetIndex
        ? target
        : new InetSocketAddress("127.1." + sourceIndex + "." + (targetIndex + 1), target.getPort());
  }

  /** Blocks the bytes from {@code senderIndex} to {@code receiverIndex}, on any connection. */
  public synchronized void blockOneWay(int senderIndex, int receiverIndex) {
    Set<Link> links = new HashSet<>(blockedLinks);
    links.add(new Link(senderIndex, receiverIndex));
    blockedLinks = links;
  }

  /** Delays all bytes that the node sends from now on, without limiting their rate. */
  public void setSendDelay(int senderIndex, Duration delay) {
    delayBySenderIndex.put(senderIndex, delay);
  }

  public void blockBothWays(int firstIndex, int secondIndex) {
    blockOneWay(firstIndex, secondIndex);
    blockOneWay(secondIndex, firstIndex);
  }

  /** Blocks all traffic between the given nodes and the others. */
  public void isolateNodes(List<Integer> nodeIndexes) {
    for (int otherIndex = 0; otherIndex < listenAddresses.size(); otherIndex++) {
      if (!nodeIndexes.contains(otherIndex)) {
        for (int nodeIndex : nodeIndexes) {
          blockBothWays(nodeIndex, otherIndex);
        }
      }
    }
  }

  public synchronized void healPair(int firstIndex, int secondIndex) {
    Set<Link> links = new HashSet<>(blockedLinks);
    links.remove(new Link(firstIndex, secondIndex));
    links.remove(new Link(secondIndex, firstIndex));
    blockedLinks = links;
    notifyAll();
  }

  public synchronized void healLinks() {
    blockedLinks = Set.of();
    notifyAll();
  }

  @Override
  public void close() {
    openSockets.forEach(this::closeSocket);
    healLinks();
  }

  private void startProxy(Link link) {
    startProxy(
        getAddress(link.senderIndex(), link.receiverIndex()),
        source -> relayConnection(source, link, new byte[0]));
  }

  private void startProxy(InetSocketAddress address, Consumer<Socket> relay) {
    try {
      ServerSocket server = new ServerSocket();
      openSockets.add(server);
      server.bind(address);
      Thread.startVirtualThread(() -> acceptConnections(server, relay));
    } catch (IOException exception) {
      close();
      throw new UncheckedIOException(exception);
    }
  }

  private void acceptConnections(ServerSocket server, Consumer<Socket> relay) {
    try {
      while (true) {
        Socket source = server.accept();
        openSockets.add(source);
        Thread.ofPlatform().daemon().start(() -> relay.accept(source));
      }
    } catch (IOException exception) {
      if (!server.isClosed()) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  private void relaySharedConnection(Socket source, int targetIndex) {
    byte[] prefix = new byte[HANDSHAKE_PREFIX_BYTES];
    try {
      new DataInputStream(source.getInputStream()).readFully(prefix);
    } catch (IOException _) {
      closeSocket(source);
      return;
    }
    int sourceIndex = ByteBuffer.wrap(prefix).getInt(prefix.length - Integer.BYTES);
    relayConnection(source, new Link(sourceIndex, targetIndex), prefix);
  }

  /** {@code prefix} holds the bytes that were already read from {@code source}. */
  private void relayConnection(Socket source, Link link, byte[] prefix) {
    Link reverseLink =
        new Link(/* senderIndex= */ link.receiverIndex(), /* receiverIndex= */ link.senderIndex());
    Socket target = new Socket();
    openSockets.add(target);
    try {
      byte[] earlyBytes = readWhileBlocked(source, link);
      target.connect(listenAddresses.get(link.receiverIndex()));
      target.getOutputStream().write(prefix);
      target.getOutputStream().write(earlyBytes);
    } catch (EOFException _) {
      // A connection attempt that ended while its link was blocked never reaches the target.
      closeSocket(source);
      closeSocket(target);
      return;
    } catch (IOException _) {
      // The target is down. The source learns that over the reverse link.
      waitUntilUnblocked(reverseLink);
      closeSocket(source);
      closeSocket(target);
      return;
    }
    Thread.ofPlatform().daemon().start(() -> copyBytes(target, source, reverseLink));
    copyBytes(source, target, link);
  }

  /** Returns what a new connection sends until its link is unblocked. */
  private byte[] readWhileBlocked(Socket source, Link link) throws IOException {
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    source.setSoTimeout(BLOCKED_POLL_MILLIS);
    while (blockedLinks.contains(link)) {
      try {
        source.getInputStream().transferTo(received);
        throw new EOFException("the source closed its connection on " + link);
      } catch (SocketTimeoutException _) {
        // The source is still waiting.
      }
    }
    source.setSoTimeout(0);
    return received.toByteArray();
  }

  private void copyBytes(Socket sender, Socket receiver, Link link) {
    byte[] buffer = new byte[BUFFER_BYTES];
    // Its thread starts with the first delayed write, and closing it waits for the last one.
    try (ExecutorService delayedWriter =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory())) {
      receiver.setTcpNoDelay(true);
      for (int count; (count = sender.getInputStream().read(buffer)) >= 0; ) {
        waitUntilUnblocked(link);
        Duration delay = delayBySenderIndex.get(link.senderIndex());
        if (delay == null) {
          receiver.getOutputStream().write(buffer, 0, count);
        } else {
          byte[] bytes = Arrays.copyOf(buffer, count);
          long dueNanos = System.nanoTime() + delay.toNanos();
          delayedWriter.execute(() -> writeWhenDue(receiver, bytes, dueNanos));
        }
      }
    } catch (IOException _) {
      // A reset ends the connection like a close.
    }
    waitUntilUnblocked(link);
    closeSocket(sender);
    closeSocket(receiver);
  }

  private void writeWhenDue(Socket receiver, byte[] bytes, long dueNanos) {
    Polling.sleepFor(Duration.ofNanos(dueNanos - System.nanoTime()));
    try {
      receiver.getOutputStream().write(bytes);
    } catch (IOException _) {
      closeSocket(receiver);
    }
  }

  private void waitUntilUnblocked(Link link) {
    if (blockedLinks.isEmpty()) {
      return;
    }
    synchronized (this) {
      while (blockedLinks.contains(link)) {
        try {
          wait();
        } catch (InterruptedException exception) {
          throw new IllegalStateException(
              "proxy thread of " + link + " was interrupted", exception);
        }
      }
    }
  }

  private void closeSocket(Closeable socket) {
    openSockets.remove(socket);
    try {
      socket.close();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
