package io.purgedb.bench.engine;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.Future;
import io.purgedb.bench.driver.Driver;
import io.purgedb.bench.workload.OperationSource;
import io.purgedb.bench.workload.RequestClass;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Runs phases, one at a time, on a set of workers. */
public final class Engine implements AutoCloseable {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** A phase is abandoned this long after its last success, or after its expected end. */
  private static final int STALL_TIMEOUT_SECONDS = 120;

  /** Receives the measurements of each second, and of the fraction that ends the phase. */
  @FunctionalInterface
  public interface IntervalListener {
    void onInterval(int secondIndex, Measurements interval);
  }

  private final EventLoopGroup eventLoops;
  private final List<LoadWorker> workers = new ArrayList<>();
  private final int endpointCount;
  private final int connectionCount;

  /**
   * Opens at least {@code minConnectionCount} connections, equally many per thread and endpoint.
   * With {@code hasOpenLoop}, it opens as many for each {@link RequestClass}.
   */
  public Engine(
      Driver driver,
      int threadCount,
      int minConnectionCount,
      Duration requestTimeout,
      boolean hasOpenLoop) {
    List<RequestClass> classes =
        hasOpenLoop ? List.of(RequestClass.values()) : List.of(RequestClass.READ);
    eventLoops = new MultiThreadIoEventLoopGroup(threadCount, EpollIoHandler.newFactory());
    endpointCount = driver.getEndpointNames().size();
    int countPerEndpoint = Math.ceilDiv(minConnectionCount, threadCount * endpointCount);
    connectionCount = countPerEndpoint * threadCount * endpointCount;
    for (int index = 0; index < threadCount; index++) {
      LoadWorker worker = new LoadWorker(driver, eventLoops.next(), threadCount, countPerEndpoint);
      workers.add(worker);
      worker.getEventLoop().execute(() -> worker.openConnections(classes, requestTimeout));
    }
  }

  public int getConnectionCount() {
    return connectionCount;
  }

  /**
   * Runs a phase until {@code source} is exhausted and every outcome is known.
   *
   * @param expectedSeconds the duration of a timed phase, or 0
   * @throws IOException if the phase stalls
   */
  public void runPhase(
      OperationSource source, int maxInFlightCount, int expectedSeconds, IntervalListener listener)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    int workerInFlightCount = Math.ceilDiv(maxInFlightCount, workers.size());
    for (LoadWorker worker : workers) {
      worker.getEventLoop().execute(() -> worker.startPhase(source, workerInFlightCount));
    }
    int deadlineSecond = expectedSeconds + STALL_TIMEOUT_SECONDS;
    for (int second = 0; ; second++) {
      boolean isFinished = awaitPhaseEnd(startNanos + (second + 1) * INTERVAL_NANOS);
      Measurements interval = collectMeasurements();
      listener.onInterval(second, interval);
      if (isFinished && (second + 1 >= expectedSeconds || source.isStopped())) {
        return;
      }
      if (expectedSeconds == 0 && interval.getSuccessCount() > 0) {
        deadlineSecond = second + STALL_TIMEOUT_SECONDS;
      }
      if (second >= deadlineSecond) {
        throw new IOException(
            "requests were still unanswered or unresolved after " + STALL_TIMEOUT_SECONDS + " s");
      }
    }
  }

  /** Returns false if the phase is still running at {@code deadlineNanos}. */
  private boolean awaitPhaseEnd(long deadlineNanos) throws InterruptedException {
    while (true) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        return false;
      }
      if (!callWorkers(LoadWorker::isPhaseFinished).contains(false)) {
        return true;
      }
      TimeUnit.NANOSECONDS.sleep(Math.min(deadlineNanos - System.nanoTime(), POLL_INTERVAL_NANOS));
    }
  }

  private Measurements collectMeasurements() {
    Measurements total = new Measurements(endpointCount);
    callWorkers(worker -> worker.swapMeasurements(new Measurements(endpointCount)))
        .forEach(total::add);
    return total;
  }

  private <T> List<T> callWorkers(Function<LoadWorker, T> function) {
    List<Future<T>> futures =
        workers.stream()
            .map(worker -> worker.getEventLoop().submit(() -> function.apply(worker)))
            .toList();
    return futures.stream().map(future -> future.syncUninterruptibly().getNow()).toList();
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
