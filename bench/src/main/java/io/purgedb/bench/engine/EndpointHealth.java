package io.purgedb.bench.engine;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Does the work of a load balancer for one event loop. It ejects an endpoint at which every read
 * has failed or been pending for a second, and admits it again after a successful read.
 */
final class EndpointHealth {
  private static final long EJECTION_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long PROBE_PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  private static final class State {
    /** Whether a read was sent after the last successful one ended. */
    boolean awaitsSuccess;

    long awaitStartNanos;
    boolean isEjected;
    long nextProbeNanos;
  }

  private final List<State> states;

  EndpointHealth(int endpointCount) {
    states = Stream.generate(State::new).limit(endpointCount).toList();
  }

  void recordReadSent(int endpointIndex, long nowNanos) {
    State state = states.get(endpointIndex);
    state.nextProbeNanos = nowNanos + PROBE_PERIOD_NANOS;
    if (!state.awaitsSuccess) {
      state.awaitsSuccess = true;
      state.awaitStartNanos = nowNanos;
    }
  }

  void recordReadSuccess(int endpointIndex) {
    State state = states.get(endpointIndex);
    state.awaitsSuccess = false;
    state.isEjected = false;
  }

  void ejectFailingEndpoints(long nowNanos) {
    for (State state : states) {
      state.isEjected =
          state.awaitsSuccess && nowNanos - state.awaitStartNanos > EJECTION_DELAY_NANOS;
    }
  }

  boolean isAdmitted(int endpointIndex) {
    return !states.get(endpointIndex).isEjected;
  }

  boolean isProbeDue(int endpointIndex, long nowNanos) {
    State state = states.get(endpointIndex);
    return state.isEjected && nowNanos - state.nextProbeNanos >= 0;
  }
}
