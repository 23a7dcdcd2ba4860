package io.purgedb.system.harness;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.Map;

/**
 * Reserves TCP ports, also while their nodes are stopped. A reservation is a UDP socket with the
 * same number, so it excludes other test processes and ends with this one.
 */
final class PortReservations {
  private static final Map<Integer, DatagramSocket> SOCKETS_BY_PORT = new HashMap<>();

  private PortReservations() {}

  /** Reserves all of {@code ports}, or none if one is reserved or in use. */
  static synchronized boolean tryReservePorts(int[] ports) {
    Map<Integer, DatagramSocket> sockets = new HashMap<>();
    try {
      for (int port : ports) {
        sockets.put(port, new DatagramSocket(port, InetAddress.getLoopbackAddress()));
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      }
    } catch (IOException _) {
      sockets.values().forEach(DatagramSocket::close);
      return false;
    }
    SOCKETS_BY_PORT.putAll(sockets);
    return true;
  }

  static synchronized void releasePort(int port) {
    DatagramSocket socket = SOCKETS_BY_PORT.remove(port);
    if (socket != null) {
      socket.close();
    }
  }
}
