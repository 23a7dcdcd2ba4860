package io.purgedb.http;

import io.purgedb.runtime.linux.EpollEventLoop;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The loops that serve the connections of one worker. Sockets and HTTP are a third of a worker's
 * time, and each refusal costs as much as the socket calls of a read. Another thread adds wake-ups,
 * so a connection uses one only while the worker needs that time. See journal/admission.md.
 *
 * @param overflow serves the other connections while requests are shed, or {@code needsHeadroom}
 * @param refusal serves connections whose requests are shed, so that they delay no others
 * @param needsHeadroom whether the worker has more than its usual work for each request of the
 *     cluster; called on any thread. See journal/failover-headroom.md.
 */
public record HttpLoops(
    EpollEventLoop worker,
    EpollEventLoop overflow,
    EpollEventLoop refusal,
    BooleanSupplier needsHeadroom) {
  /** Creates loops whose threads start with their first connection. */
  public static HttpLoops create(
      EpollEventLoop worker, boolean hasSpareCore, BooleanSupplier needsHeadroom) {
    return new HttpLoops(
        worker,
        hasSpareCore ? createLoop("http-overflow", worker) : worker,
        createLoop("http-refusal", worker),
        needsHeadroom);
  }

  /** Returns the loop for a connection that load shedding has assigned to {@code assignedLoop}. */
  EpollEventLoop selectLoop(EpollEventLoop assignedLoop) {
    return assignedLoop == worker && needsHeadroom.getAsBoolean() ? overflow : assignedLoop;
  }

  public Stream<EpollEventLoop> streamLoops() {
    return Stream.of(worker, overflow, refusal).distinct();
  }

  /** Closes all loops but {@link #worker}. */
  void closeOwnLoops() {
    streamLoops().skip(1).forEach(EpollEventLoop::close);
  }

  private static EpollEventLoop createLoop(String name, EpollEventLoop worker) {
    return new EpollEventLoop(name, worker::halt, worker.getMemoryBudget(), worker.getCpuBudget());
  }
}
