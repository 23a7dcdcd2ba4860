package io.purgedb.bench.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/**
 * Measures the delay that this machine adds without a database: the latency of an open loop of TCP
 * echoes over loopback, and the steal time. The echo runs on two threads of its own.
 */
public final class ControlMeter implements AutoCloseable {
  private static final long ECHO_INTERVAL_NANOS = Duration.ofMillis(5).toNanos();
  private static final int ECHO_BYTES = 1_500;

  /** Steal is the last of the disjoint times in the first line of {@code /proc/stat}. */
  private static final int STEAL_INDEX = 7;

  /** The measurements of a period. Ticks are sums over all processors. */
  static final class Interval {
    private final Histogram echoMicros = new Histogram(2);
    private long stealTicks;
    private long totalTicks;

    void addInterval(Interval other) {
      echoMicros.add(other.echoMicros);
      stealTicks += other.stealTicks;
      totalTicks += other.totalTicks;
    }

    RunResult.Control createResult() {
      return new RunResult.Control(
          RunResult.Latency.fromHistogram(echoMicros),
          100.0 * stealTicks / Math.max(totalTicks, 1));
    }
  }

  private interface SocketTask {
    void runTask() throws IOException;
  }

  private final SingleWriterRecorder echoMicros = new SingleWriterRecorder(2);
  private final Socket client;
  private final Socket server;
  private long[] previousTicks = readTicks();

  public ControlMeter() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      client = new Socket(listener.getInetAddress(), listener.getLocalPort());
      server = listener.accept();
    }
    client.setTcpNoDelay(true);
    server.setTcpNoDelay(true);
    startThread("echo-server", () -> server.getInputStream().transferTo(server.getOutputStream()));
    startThread("echo-client", this::sendEchoes);
  }

  private void startThread(String name, SocketTask task) {
    Thread.ofPlatform()
        .daemon()
        .name(name)
        .start(
            () -> {
              try {
                task.runTask();
              } catch (IOException exception) {
                if (!client.isClosed()) {
                  throw new UncheckedIOException("the echo control failed", exception);
                }
              }
            });
  }

  private void sendEchoes() throws IOException {
    byte[] message = new byte[ECHO_BYTES];
    for (long dueNanos = System.nanoTime(); !client.isClosed(); dueNanos += ECHO_INTERVAL_NANOS) {
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      client.getOutputStream().write(message);
      if (client.getInputStream().readNBytes(message, 0, ECHO_BYTES) == ECHO_BYTES) {
        echoMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
      }
    }
  }

  /** Returns the period since the previous call. */
  Interval sampleInterval() {
    long[] ticks = readTicks();
    Interval interval = new Interval();
    interval.echoMicros.add(echoMicros.getIntervalHistogram());
    interval.stealTicks = ticks[STEAL_INDEX] - previousTicks[STEAL_INDEX];
    interval.totalTicks = Arrays.stream(ticks).sum() - Arrays.stream(previousTicks).sum();
    previousTicks = ticks;
    return interval;
  }

  private static long[] readTicks() {
    try {
      String[] fields = Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1);
      return Arrays.stream(fields, 1, STEAL_INDEX + 2).mapToLong(Long::parseLong).toArray();
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read /proc/stat", exception);
    }
  }

  @Override
  public void close() throws IOException {
    try (server) {
      client.close();
    }
  }
}
