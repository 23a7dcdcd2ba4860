package io.purgedb.bench.report;

import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.ValueRecorder;

/** Both ends of a bare TCP echo. Each method blocks until its socket is closed or fails. */
public final class Echo {
  private static final int MESSAGE_BYTES = 1_500;

  private Echo() {}

  public static void answerEchoes(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    socket.getInputStream().transferTo(socket.getOutputStream());
  }

  /** An open loop: each latency starts at the time at which its message was due. */
  public static void sendEchoes(Socket socket, Duration interval, ValueRecorder latencyMicros)
      throws IOException {
    socket.setTcpNoDelay(true);
    byte[] message = new byte[MESSAGE_BYTES];
    for (long dueNanos = System.nanoTime(); !socket.isClosed(); dueNanos += interval.toNanos()) {
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      socket.getOutputStream().write(message);
      if (socket.getInputStream().readNBytes(message, 0, MESSAGE_BYTES) < MESSAGE_BYTES) {
        throw new EOFException("the echo server closed the connection");
      }
      latencyMicros.recordValue((System.nanoTime() - dueNanos) / 1000);
    }
  }
}
