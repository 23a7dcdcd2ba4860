package io.purgedb.bench.workload;

import io.purgedb.bench.check.Operation;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The operations of one phase. */
public interface OperationSource {
  /** Returns the next operation, or null once the phase has no more. */
  @Nullable Operation createOperation(RandomGenerator random, long nowNanos);

  /** Returns the arrivals of each class of an open loop, or an empty map for a closed loop. */
  default Map<RequestClass, ArrivalSource> createArrivalSources() {
    return Map.of();
  }

  /** Returns whether a timed phase has ended before its duration. */
  default boolean isStopped() {
    return false;
  }
}
