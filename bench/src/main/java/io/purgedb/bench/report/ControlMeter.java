package io.purgedb.bench.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/**
 * Measures the delay that this machine adds without a database: the latency of an open loop of TCP
 * echoes over loopback, and the steal time. The echo runs on two threads of its own.
 */
public final class ControlMeter implements AutoCloseable {
  private static final Duration ECHO_INTERVAL = Duration.ofMillis(5);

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
  private CpuTicks previousTicks = CpuTicks.readTicks();

  public ControlMeter() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      client = new Socket(listener.getInetAddress(), listener.getLocalPort());
      server = listener.accept();
    }
    startThread("echo-server", () -> Echo.answerEchoes(server));
    startThread("echo-client", () -> Echo.sendEchoes(client, ECHO_INTERVAL, echoMicros));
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

  /** Returns the period since the previous call. */
  Interval sampleInterval() {
    CpuTicks ticks = CpuTicks.readTicks();
    Interval interval = new Interval();
    interval.echoMicros.add(echoMicros.getIntervalHistogram());
    interval.stealTicks = ticks.steal() - previousTicks.steal();
    interval.totalTicks = ticks.computeTotal() - previousTicks.computeTotal();
    previousTicks = ticks;
    return interval;
  }

  @Override
  public void close() throws IOException {
    try (server) {
      client.close();
    }
  }
}
