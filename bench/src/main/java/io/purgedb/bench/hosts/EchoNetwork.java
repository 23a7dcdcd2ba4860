package io.purgedb.bench.hosts;

import io.purgedb.bench.report.Echo;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;

/** Answers the echoes of other machines, and measures echoes to them, on daemon threads. */
final class EchoNetwork implements AutoCloseable {
  private static final Duration ECHO_INTERVAL = Duration.ofMillis(50);

  /** A later answer is a failure, so that a machine that is cut off does not set the p99. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  final Recorder latencyMicros = new Recorder(2);
  final AtomicLong failureCount = new AtomicLong();

  private final ServerSocket listener = new ServerSocket();

  EchoNetwork() throws IOException {}

  void startListening(InetSocketAddress address) throws IOException {
    listener.setReuseAddress(true);
    listener.bind(address);
    startThread(this::acceptConnections);
  }

  void startSending(InetSocketAddress address) {
    startThread(() -> sendEchoes(address));
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().daemon().name("echo").start(task);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        startThread(() -> answerEchoes(socket));
      }
    } catch (IOException _) {
      // The listener is closed, or the senders count the failures.
    }
  }

  private static void answerEchoes(Socket socket) {
    try (socket) {
      Echo.answerEchoes(socket);
    } catch (IOException _) {
      // The sender counts the failure, and connects again.
    }
  }

  private void sendEchoes(InetSocketAddress address) {
    while (!listener.isClosed()) {
      try (Socket socket = new Socket()) {
        socket.connect(address, (int) TIMEOUT.toMillis());
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        Echo.sendEchoes(socket, ECHO_INTERVAL, latencyMicros);
      } catch (IOException _) {
        failureCount.incrementAndGet();
        LockSupport.parkNanos(TIMEOUT.toNanos());
      }
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
